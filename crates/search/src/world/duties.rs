//! What no client can see: that a run has one proposal, and is decided by a quorum's votes, each for what is on a disk.

use std::collections::BTreeSet;

use quiet_mesh_check::quorum_of;
use quiet_mesh_core::{Run, StationId, Time};

use super::World;
use crate::Drive;

/// What the stations have shown in one run.
#[derive(Default)]
pub(super) struct Duties {
    run: Run,
    proposal: Option<u64>,
    /// Those that have been seen with a proposal, which a station never changes.
    holders: BTreeSet<StationId>,
    voters: BTreeSet<StationId>,
}

impl<D: Drive> World<D> {
    /// Call it after every block.
    pub(super) fn watch_duties(&mut self) {
        let Time::At { run, slot } = self.sim.time() else {
            return;
        };
        let duties = &mut self.duties;
        if duties.run != run {
            (*duties, duties.run) = (Duties::default(), run);
        }
        let (fleet, mut decided_at) = (self.sim.fleet(), None);
        let mut newly_voted = Vec::new();
        for id in 0..fleet.roles().len() as StationId {
            let Some(node) = self.sim.node(id) else {
                continue;
            };
            let status = node.status();
            if status.time.and_then(Time::run) != Some(run) {
                continue;
            }
            newly_voted.extend((status.voted && duties.voters.insert(id)).then_some(id));
            decided_at = decided_at.or(status.decided.then_some(id));
            if (slot == fleet.timing().cutoff_slot || !duties.holders.contains(&id))
                && let Some(proposal) = node.proposal_digest()
            {
                duties.holders.insert(id);
                if *duties.proposal.get_or_insert(proposal) != proposal {
                    self.witness.flaw(id, "holds a second proposal");
                }
            }
        }
        // With no fence, that vote is only the endorsement, which comes before the save.
        for id in newly_voted {
            if self.does_fence_vote() && self.held_by(id) < Some(run) {
                self.witness.flaw(id, "voted for what its disk lacks");
            }
        }
        if let Some(id) = decided_at.filter(|_| !self.has_a_quorum_voted()) {
            self.witness.flaw(id, "decided on too few votes");
        }
    }

    /// A part with no quorum may say who was heard there. That is true, and never comes with a commit.
    pub(super) fn watch_heard(&mut self, rover: StationId, run: Run) {
        let report = self.sim.node(rover).and_then(|it| it.status().last_run);
        let Some(report) = report.filter(|it| it.run == run && !it.heard.is_empty()) else {
            return;
        };
        self.witness.count("lists of who was heard", true);
        let was_up = |&id: &StationId| {
            self.rovers.contains(&id) && self.dossiers[usize::from(id)].up_in == Some(run)
        };
        if !report.heard.iter().all(was_up) || report.stall.is_none() {
            self.witness
                .flaw(rover, "told a false list of who was heard");
        }
    }

    /// With no fence, added rovers may still be in their crates, so a smaller roster may keep the vote until a run has counted them all.
    fn has_a_quorum_voted(&self) -> bool {
        if self.does_fence_vote() {
            let votes = (self.relays.iter()).filter(|it| self.duties.voters.contains(it));
            return votes.count() >= quorum_of(self.relays.len());
        }
        let (since, now) = self.epochs.last().expect("one is first");
        for (first_run, fleet) in self.epochs.iter().rev() {
            let is_added = |&id: &StationId| now.is_rover(id) && !fleet.is_rover(id);
            let have_come =
                || (self.decisions.range(since..)).any(|it| !it.1.excluded.iter().any(is_added));
            let voters = self.duties.voters.iter().filter(|&&id| fleet.is_rover(id));
            let votes = voters.count();
            if votes >= fleet.quorum() && (votes >= now.quorum() || !have_come()) {
                return true;
            }
            if (self.decisions.range(first_run..)).any(|it| it.1.excluded.is_empty()) {
                break;
            }
        }
        false
    }
}
