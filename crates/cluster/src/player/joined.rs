//! Who was owed a commit.

use quiet_mesh_check::joined_to_quorum;
use quiet_mesh_core::{Run, StationId};

use super::Player;
use crate::stage::Stage;

/// A link that loses more than this is not counted on.
const MAX_LOSS: f64 = 0.5;

impl<S: Stage> Player<'_, S> {
    /// The rovers that were on the air for all of `run`, and joined to a quorum of such rovers.
    pub(super) fn joined(&self, run: Run) -> Vec<StationId> {
        if self.air_lost {
            return Vec::new();
        }
        let scenario = &self.show.scenario;
        let mut mesh = scenario.mesh_at(run);
        if let Some(links) = &mut mesh.links {
            links.retain(|link| link.loss <= MAX_LOSS);
        }
        let near_its_place = |index: usize| {
            let places = scenario.places.as_ref();
            places.is_none_or(|it| it[index].distance(mesh.stations[index]) <= scenario.drift_m)
        };
        let mut steady = scenario.rovers();
        steady.retain(|&id| self.conditions[usize::from(id)].steady && near_its_place(id.into()));

        let hearers = mesh.hearers();
        let mut cuts = self.sides(&self.cuts_of_run);
        cuts.iter_mut().for_each(|side| side.sort_unstable());
        let has = |ids: &[StationId], id| ids.binary_search(&id).is_ok();
        let links = (0..)
            .zip(&hearers)
            .flat_map(|(a, hearers)| hearers.iter().map(move |&b| (a, b)))
            .filter(|&(a, b)| a < b && has(&hearers[usize::from(b)], a))
            .filter(|&(a, b)| cuts.iter().all(|side| has(side, a) == has(side, b)));
        joined_to_quorum(self.show.setup.fleet.rovers(), &steady, links)
    }
}
