//! The keys that went with another log. Only a date tells a repeat of one from a new key, so for as long as keys
//! are promised, the log takes no undated input that the row may have. Where [a list](super::loss) has outlived
//! that log, it refuses just the keys on that, for good.

use alloc::boxed::Box;

use serde::{Deserialize, Serialize};

use super::follow::Sight;
use super::keeper::Keeper;
use super::makeup::Makeup;
use super::records::Logged;
use super::standing::Standing;
use super::{Log, Stamp};
use crate::algorithms::{Values, by_field};
use crate::{Change, FieldKind, Refusal, Run};

/// What the gaps of the last day may hold.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct Forgotten {
    /// The commit that showed the last of them.
    pub noticed: Run,
    /// When its keys were sent.
    pub lapse: Lapse,
    /// No addition whose key is gone was greater. With the greatest number, corrections may be among them.
    /// For a reading, any but 0 says that it has been set.
    #[serde(with = "by_field")]
    pub amounts: Values,
    /// Whether the log knows which keys they are.
    pub is_listed: bool,
}

/// The tallies of another copy of the log, whose keys this one has taken over.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct Inherited {
    /// Their season.
    pub season: u32,
    /// As its last row had them.
    #[serde(with = "by_field")]
    pub values: Values,
}

/// The runs in which a key may have been sent that the station's log lacks. A client whose notes have a sending
/// from between the two has not lost them along with the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lapse {
    /// The run that was next at the log's last write before the loss. None if the loss left it empty.
    pub after: Option<Run>,
    /// The latest date of such a key.
    pub until: Stamp,
}

impl Lapse {
    /// Whether a sending with this `date` is from within it.
    pub fn has(self, date: Stamp) -> bool {
        self.after < Some(date.run) && self.until.covers(date)
    }
}

impl Log {
    /// Notes what the row of a gap may have beyond the log's own. Call it before the log takes that row.
    pub(super) fn forget_keys(&mut self, sight: &Sight, until: Stamp) {
        // A key that came in the row's season may be waiting to go on into the next.
        let is_of_season =
            |season| season == sight.season && sight.row.name.run >= sight.season_from;
        let inherited = self.inherited.take().filter(|it| is_of_season(it.season));
        let earlier = self.forgotten.take().filter(|_| is_of_season(self.season));
        let is_listed = self.listed.is_some() && earlier.as_ref().is_none_or(|it| it.is_listed);
        let (row, mut amounts) = (
            sight.row.values,
            earlier.map(|it| it.amounts).unwrap_or_default(),
        );
        for (field, amount) in amounts.iter_mut().enumerate().take(self.fields.len()) {
            let own = self.base[field] * u32::from(is_of_season(self.season));
            let known = own.max(inherited.as_ref().map_or(0, |it| it.values[field]));
            *amount = match Makeup::of(sight.row.makeup, field) {
                _ if self.fields[field].kind == FieldKind::Reading => row[field].max(*amount),
                _ if self.fields[field].kind == FieldKind::Memo => 0,
                _ if !sight.has_makeup => u32::MAX,
                Makeup::Totals => *amount,
                Makeup::Additions => amount.saturating_add(row[field].saturating_sub(known)),
                Makeup::Corrected | Makeup::Mixed => u32::MAX,
            };
        }
        let (noticed, after) = (sight.run, self.resumed_from);
        let lapse = Lapse { after, until };
        self.forgotten = (amounts != Values::default()).then(|| {
            Box::new(Forgotten {
                noticed,
                lapse,
                amounts,
                is_listed,
            })
        });
    }

    /// Whether the row has keys that the log lacks, or may turn out to.
    pub(crate) fn has_forgotten_keys(&self) -> bool {
        self.forgotten.is_some() || self.loss.is_some()
    }

    /// Whether the row may have this `change` to `field`, under a key from `since` on of which the log knows nothing.
    pub(super) fn may_have_forgotten(&self, since: Stamp, field: usize, change: Change) -> bool {
        let forgotten = self
            .forgotten
            .as_ref()
            .filter(|it| !it.is_listed && self.is_within_watermark(since));
        forgotten.is_some_and(|it| match change {
            Change::Add(amount) => (1..=it.amounts[field]).contains(&amount),
            Change::Subtract(_) => it.amounts[field] == u32::MAX,
            Change::Set(_) | Change::Clear | Change::Total { .. } => false,
        })
    }
}

impl Keeper {
    /// Whether a row may have an earlier sending of an `input` that came with no date. One that the log lists for
    /// another copy has never been held against a gap.
    pub(super) fn may_have_had_key(&self, input: &Logged) -> bool {
        (input.key_since).is_some_and(|it| self.log.is_within_watermark(it))
    }

    /// Refuses a `change` to `field` whose key can have been sent from `since` on, if a row may have it. A lost log
    /// is known to have had it from run `lost` on. While the log knows of a loss, it acknowledges nothing that its
    /// recovery may have to drop.
    pub(super) fn check_undated(
        &self,
        (since, lost): (Stamp, Option<Run>),
        field: usize,
        change: Change,
    ) -> Result<(), Refusal> {
        let log = &self.log;
        let lapse = (log.loss.as_ref())
            .filter(|it| lost.is_some() || !it.is_listed() && matches!(change, Change::Add(1..)))
            .and_then(|_| self.lapse(None, false));
        let is_in_row = |run| log.is_within_watermark(since.not_before(Some(run)));
        let is_forgotten = log.may_have_forgotten(since, field, change);
        // Only once it has recovered can a client tell from the lapse whether its notes vouch for the key.
        if is_forgotten && self.standing.term().is_some() || lost.is_some_and(is_in_row) {
            Err(Refusal::Undated)
        } else if is_forgotten || lapse.is_some_and(|it| it.until.covers(since)) {
            Err(Refusal::AwaitsRow)
        } else {
            Ok(())
        }
    }

    /// When any key that it lacks was sent. One that has yet to recover may turn out to lack some from before it
    /// started. If it `is_stale`, it has yet to save that it did so, in the run that is `now` under way.
    pub fn lapse(&self, now: Option<Run>, is_stale: bool) -> Option<Lapse> {
        let started = match self.standing {
            _ if is_stale => now,
            Standing::Claimant {
                since, term: None, ..
            } => since.or(now),
            _ => return self.log.forgotten.as_ref().map(|it| it.lapse),
        };
        let epoch = match self.is_newcomer() {
            true => self.log.joined - 1,
            false => self.fleet.epoch(),
        };
        let (after, run) = (self.log.resumed_from, started.unwrap_or(0));
        let until = Stamp { epoch, run };
        Some(Lapse { after, until })
    }
}
