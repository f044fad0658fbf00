//! Which of an epoch's fixed stations vote. One that does not has a gap in its membership.

use anyhow::{Result, ensure};
use quiet_mesh_core::StationId;
use quiet_mesh_core::chain::Membership;

use super::roster::Roster;

impl Roster {
    pub(super) fn fixed_memberships(&self) -> Vec<(StationId, Membership)> {
        let stations = self.fence.iter().flat_map(|it| &it.stations);
        stations.map(|it| (it.id, self.membership(it.id))).collect()
    }

    /// The fixed stations that have no vote.
    pub fn non_voters(&self) -> Vec<StationId> {
        let all = self.fixed_memberships().into_iter();
        Vec::from_iter(all.filter(|it| !it.1.includes(self.epoch)).map(|it| it.0))
    }

    /// Gives the vote to the `chosen` alone, or to all if those are none. With no choice, only the places that had
    /// no vote in the `last` epoch have none.
    pub(super) fn choose_voters(
        &mut self,
        last: &Roster,
        chosen: Option<&[StationId]>,
    ) -> Result<()> {
        let [were, are] =
            [last, self].map(|it| Vec::from_iter(it.fixed_memberships().iter().map(|it| it.0)));
        for &id in chosen.unwrap_or_default() {
            ensure!(
                are.contains(&id),
                "{} does not stand in the fence, so it cannot vote",
                self.describe(id)
            );
        }
        let had_none = last.non_voters();
        for &id in &are {
            let has_none = chosen.map_or(had_none.contains(&id), |it| {
                !it.is_empty() && !it.contains(&id)
            });
            // A rover that is parked from now on was none of the earlier voters.
            let has_roamed =
                !were.is_empty() && !were.contains(&id) && self.joined_in(id) < self.epoch;
            let start = if has_roamed {
                last.floor.epoch
            } else {
                last.epoch + 1
            };
            if has_roamed || has_none {
                let gap = self.gaps.entry(id).or_default();
                *gap = gap.and(start, self.epoch + u32::from(has_none));
            }
        }
        ensure!(
            are.is_empty() || self.non_voters().len() < are.len(),
            "no voter would be left: first give others the vote with `fleet voters`"
        );
        Ok(())
    }
}
