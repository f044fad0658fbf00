//! Which change of the fleet a proposal names. That takes force once the proposal has committed.
//!
//! Two commands of one epoch never both commit. A quorum has saved the first, so every later proposal of that
//! epoch builds on one that names it, and has an entrant that keeps the name from being dropped.

use super::{Disk, Entrant, Epoch, Header, Named};
use crate::StationId;

/// The command that a proposer holds, as it stands in one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Candidate {
    /// As the first proposal to name it would.
    pub named: Named,
    /// Whether this run may still be that one.
    pub is_in_time: bool,
    /// Whether this run may commit without beginning it, though an earlier one may have committed it unheard.
    /// See [`Successor::deferred_through`](crate::change::Successor::deferred_through).
    pub may_be_deferred: bool,
}

impl Header {
    /// The change that takes force once it has committed.
    pub fn begins(&self) -> Option<Named> {
        self.command.filter(|it| !it.is_deferred)
    }

    /// Whether the rovers may be voting already. Its run then has no members and no result.
    pub fn is_void(&self) -> bool {
        self.command
            .is_some_and(|it| it.ends_fence && it.since < self.run)
    }
}

impl Epoch {
    /// Settles what a `header` names that was [drafted](Self::draft) on `base`. The `voters` have entered, and
    /// those that `hold` the `offered` command could vote for it.
    #[must_use]
    pub fn name_command(
        &self,
        mut header: Header,
        base: Option<&Header>,
        voters: &[Entrant],
        offered: Option<Candidate>,
        hold: impl Fn(StationId) -> bool,
    ) -> Header {
        // If it cannot have committed, no run need wait for it. Its last holder may be gone.
        let may_have_committed = |named: &Named| {
            let has_not_voted = |it: &&Entrant| match it.disk {
                Disk::Sound => it.snapshot.is_none_or(|it| it.run < named.since),
                // A run that names a command matters, so a vote for it is in the mark.
                Disk::Behind { idle_from } => idle_from <= named.since,
                Disk::Unmarked => false,
            };
            !header.is_quorum(self, voters.iter().filter(has_not_voted).map(|it| it.id))
        };
        // Posts may hear a change begin, so none rides on a proposal that needs a rover's word.
        let is_voters_own = base.is_none_or(|base| {
            base.voters.is_fixed == header.voters.is_fixed
                && voters
                    .iter()
                    .any(|it| it.snapshot == Some(self.version(base)))
        });
        let sound = voters.iter().filter(|it| it.disk == Disk::Sound);
        let is_held = || header.is_quorum(self, sound.map(|it| it.id).filter(|&it| hold(it)));
        let new = offered.filter(|it| it.is_in_time && is_voters_own && is_held());
        let deferrable = offered.filter(|it| it.may_be_deferred);
        let has_holders =
            || header.is_quorum(self, voters.iter().map(|it| it.id).filter(|&it| hold(it)));
        // A voter that it shuts out holds no keys of it, and may be needed for a quorum.
        let kept = header.command.filter(may_have_committed).map(|it| Named {
            is_deferred: deferrable.is_some_and(|own| own.named.serial == it.serial)
                && !has_holders(),
            ..it
        });
        header.command = kept.or(new.map(|it| it.named));
        header.idle_from.take_if(|_| header.command.is_some());
        header
    }
}
