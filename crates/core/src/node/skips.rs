//! The run numbers that changes of epoch have skipped.
//!
//! The operator cannot know them: a first run is numbered above those of every epoch that the fleet may be
//! in. A station sees which its own calendars leave out, but may have missed an epoch that played them.

use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::Node;
use crate::chain::Epoch;
use crate::storage::store::encode;
use crate::{Numbering, Record, Run};

/// [`Record::Skips`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Skips {
    pub sure: Numbering,
    /// The last numbers that the station has left out, if the fleet may have played them. They are among the
    /// sure ones too if only a fleet that was late for the epoch can have.
    unproven: Option<Range<Run>>,
}

impl Skips {
    /// The numbering that committed runs have borne out.
    fn proven(&self) -> Numbering {
        let mut numbering = self.sure.clone();
        (self.unproven.iter()).for_each(|it| numbering.forget_from(it.start));
        numbering
    }

    /// The numbering, if the fleet has left out all that the station has.
    pub fn likely(&self) -> Numbering {
        let mut numbering = self.sure.clone();
        numbering.skip(self.unproven.clone().unwrap_or_default());
        numbering
    }
}

impl Numbering {
    /// That of a stopped station.
    pub fn load(store: &dyn crate::Store) -> Result<Self, crate::StoreError> {
        let skips: Option<Skips> = crate::storage::store::load(store, Record::Skips)?;
        Ok(skips.unwrap_or_default().proven())
    }
}

impl Node {
    /// The numbers that the station knows no run to have had.
    pub fn proven_numbering(&self) -> Numbering {
        self.skips.proven()
    }

    /// The same, and those that it has just left out, unless it may have missed an epoch.
    pub fn numbering(&self) -> &Numbering {
        &self.skips.sure
    }

    /// Notes the numbers between its epoch and the `next`, which is no later one after a wrong clock.
    pub(super) fn note_skip(&mut self, next: &Epoch) {
        let (own, mut skips) = (self.fleet.link(), self.skips.clone());
        skips.sure.forget_from(next.start.run);
        skips.unproven.take_if(|it| it.end > next.start.run);
        let numbers = own.start.run_at(&next.start).max(own.start.run)..next.start.run;
        if let Some(numbers) = self.left_out_by_lateness(next) {
            skips.unproven = Some(numbers);
        } else if next.number > own.number && !numbers.is_empty() {
            // The fleet was in this epoch, and another had either no number or no time to come between.
            let snapshot = self.account.snapshot.header();
            let is_sure = snapshot
                .filter(|it| it.epoch == own.number)
                .is_some_and(|it| {
                    next.number == own.number + 1 || own.start.ns_of(it.run + 1) == next.start.ns
                });
            // An epoch that comes late may find the fleet to have played on.
            if is_sure && self.has_kept_below(numbers.start) {
                skips.sure.skip(numbers.clone());
            }
            skips.unproven = Some(numbers);
        }
        self.save_skips(skips);
    }

    /// The numbers of a quicker calendar that went by while the fleet was still in this one.
    fn left_out_by_lateness(&self, next: &Epoch) -> Option<Range<Run>> {
        let own = self.fleet.link();
        let last = self.now.max(self.saved_at())?.run()?;
        let numbers = last + 1..next.start.next_run(own.start.ns_of(last) + 1);
        let was_late = own.start.ns_of(self.last_run_with_quorum()?) >= next.start.ns;
        (next.number > own.number && was_late && !numbers.is_empty()).then_some(numbers)
    }

    /// The last run that a quorum is known to have played in this epoch. A station that has just come back
    /// has no snapshot of it, and nor has any if that run aborted.
    fn last_run_with_quorum(&self) -> Option<Run> {
        let headers = [
            self.account.snapshot.header().copied(),
            self.last_commits[0],
        ];
        let own = (headers.into_iter().flatten()).filter(|it| it.epoch == self.fleet.epoch());
        let heard = (self.carrier.as_ref().and_then(|it| it.last_report()))
            .filter(|it| it.stall.is_none() || it.rovers_heard >= Some(it.rovers_needed));
        own.map(|it| it.run).chain(heard.map(|it| it.run)).max()
    }

    /// Takes the word of a committed `run` that none lies between it and the one that it `follows`.
    pub(super) fn prove_skip(&mut self, run: Run, follows: Run) {
        let mut skips = self.skips.clone();
        let is_between = |it: &mut Range<Run>| follows < it.end && it.end <= run;
        let proven = skips.unproven.take_if(is_between);
        skips.sure.skip(proven.unwrap_or_default());
        // The fleet may have left the old epoch later than this station.
        skips.sure.note_played(follows);
        if skips != self.skips {
            (self.carrier.iter_mut()).for_each(|it| it.hold_numbering(&skips.sure));
            self.save_skips(skips);
        }
    }

    fn save_skips(&mut self, skips: Skips) {
        if skips != self.skips {
            self.account
                .saver
                .save_record(encode(Record::Skips, &skips));
            self.skips = skips;
        }
    }
}
