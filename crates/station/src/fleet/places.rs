//! Keeps a fence that was laid again from losing the places which it gives to retired ids.

use anyhow::{Result, ensure};
use quiet_mesh_core::{Role, StationId};

use super::{Roster, RosterChanges};

impl Roster {
    /// The `changes` that fill every place of this fence, less those that they retire themselves.
    ///
    /// `plan` reads only the scenario, which may still list stations that `last` has retired. The fence
    /// that the fleet already plays does without them, but a new one has been checked only as a whole.
    pub(super) fn staff_fence(
        &self,
        last: &Roster,
        changes: &RosterChanges,
    ) -> Result<RosterChanges> {
        let [places, played] =
            [self, last].map(|it| it.fence.as_ref().map_or(&[][..], |it| &it.stations));
        let is_vacant = |id: &StationId| {
            last.role(*id) == Role::Retired
                && !changes.reinstate.contains(id)
                && !changes.retire.contains(id)
        };
        let mut vacant = Vec::from_iter(places.iter().map(|it| it.id).filter(is_vacant));
        let mut changes = changes.clone();
        if last.lost_cover().is_some() {
            // The crew puts up every relay anew. Lost hardware gets no key from an epoch that goes by hand.
            (changes.reinstate).extend(vacant.extract_if(.., |id| self.role(*id) == Role::Relay));
        }
        let is_as_played =
            (places.iter()).all(|it| last.role(it.id) == Role::Retired || played.contains(it));
        let vacant = Vec::from_iter(vacant.iter().map(|id| format!("id:{id}"))).join(",");
        ensure!(
            vacant.is_empty() || is_as_played,
            "the fence has changed, and counts on stations that are retired. Say --reinstate {vacant} if hardware stands in their places, or mark them `retired` in stations.csv and run `plan` again"
        );
        Ok(changes)
    }
}
