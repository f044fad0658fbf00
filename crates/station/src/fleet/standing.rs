//! Which epoch is in force and which is next. It follows from what a station's folder holds, and
//! not from the order in which that came.

use quiet_mesh_core::{Run, StationId};

use super::Roster;

/// How a station stands among the epochs that it has keys for.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Standing {
    /// The place of the epoch that begins next, among those that wait.
    pub next: Option<usize>,
    /// The place of the one that was made last, unless the refused one is later still.
    pub latest: Option<usize>,
    /// The run from which the fleet goes on without the station, until any next epoch.
    pub silent_from: Option<Run>,
}

/// `in_force` is the latest epoch that station `id` has entered, or else its earliest. It has keys for
/// those that are `waiting`, and none for the `refused` one.
pub(super) fn standing(
    id: StationId,
    in_force: &Roster,
    waiting: &[&Roster],
    refused: Option<&Roster>,
) -> Standing {
    let refused = refused.filter(|it| it.made() > in_force.made());
    let places = || 0..waiting.len();
    let held = places().max_by_key(|&it| waiting[it].made());
    let latest = held.filter(|&it| refused.is_none_or(|no| no.made() <= waiting[it].made()));
    let Some(last) = latest.map(|it| waiting[it]).or(refused) else {
        return Standing {
            next: None,
            latest: None,
            silent_from: None,
        };
    };
    let on_the_way = places().filter(|&it| waiting[it].leads_to(last));
    let step = on_the_way.min_by_key(|&it| waiting[it].epoch);
    // Those who went on without it did not ask for its vote, so it may be of a second quorum.
    let is_reinstated = latest.is_some()
        && !last.has_stayed_since(in_force.epoch, id)
        && last.oldest_that_counts() > in_force.epoch;
    let is_counted = |it: &Roster| last.old_quorums.iter().any(|old| old.0 == it.epoch);
    let refused = refused.filter(|it| latest.is_none() || is_counted(it));
    Standing {
        next: step.or(latest),
        latest,
        silent_from: match is_reinstated && step.is_none() {
            true => Some(0),
            false => refused.map(|it| it.first_run),
        },
    }
}

impl Roster {
    /// Whether `later` leaves this epoch to begin, rather than superseding it. It does if it says that
    /// this one has committed, or the operator has said that it has begun. So did every epoch of 0.1.3,
    /// which kept a queue.
    pub(super) fn leads_to(&self, later: &Roster) -> bool {
        let has_begun = self.has_begun && later.may_follow(self.epoch);
        let is_counted_on =
            later.committed_epoch() == Some(self.epoch) || has_begun || later.issued_ms == 0;
        is_counted_on && self.epoch < later.epoch && self.first_run < later.first_run
    }

    /// Whether this epoch allows for the fleet being in `epoch` until it begins.
    pub(super) fn may_follow(&self, epoch: u32) -> bool {
        self.old_quorums.iter().any(|it| it.0 == epoch) || self.takes_back(epoch)
    }

    /// The latest epoch before this one that it knows to have committed.
    pub(super) fn committed_epoch(&self) -> Option<u32> {
        let oldest = self.old_quorums.first().map(|it| it.0);
        oldest.filter(|_| !self.supersedes_oldest)
    }

    /// The earliest epoch that may have committed the run before this one's first.
    fn oldest_that_counts(&self) -> u32 {
        self.old_quorums.first().map_or(self.epoch, |it| it.0)
    }
}
