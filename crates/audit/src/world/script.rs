//! The faults and moves that a scenario scripts.

use quiet_mesh_core::{Place, StationId};
use quiet_mesh_scenario::{Fault, Move, Scenario};

/// Gives two meshes inside one fence the faults and moves of the fence that either has. Posts can
/// hear which relays are down, and that says nothing of the rovers. Returns whether those differed.
pub fn share_fence_faults(a: &mut Scenario, b: &mut Scenario) -> bool {
    if !a.has_fence() || a.fence() != b.fence() {
        return false;
    }
    let runs = a.runs.max(b.runs);
    let scripts = [&*b, &*a].map(fence_script);
    let differed = scripts[0] != scripts[1];
    for (mesh, (faults, moves)) in [a, b].into_iter().zip(scripts) {
        mesh.runs = runs;
        mesh.faults.extend(faults);
        mesh.moves.extend(moves);
        mesh.moves.sort_by_key(|it| it.run);
    }
    differed
}

/// A scenario's faults and moves, as far as they touch its fence.
pub(super) fn fence_script(scenario: &Scenario) -> (Vec<Fault>, Vec<Move>) {
    let is_in_fence = |id: &StationId| scenario.stations[usize::from(*id)].is_in_fence();
    let (mut faults, mut moves) = (scenario.faults.clone(), scenario.moves.clone());
    (faults.iter_mut()).for_each(|it| it.stations.retain(is_in_fence));
    faults.retain(|it| !it.stations.is_empty());
    moves.retain(|it| is_in_fence(&it.station));
    (faults, moves)
}

/// The rovers that drive, nearest to `place` first.
pub(crate) fn nearest_rovers(scenario: &Scenario, place: Place) -> Vec<StationId> {
    let distance = |&id: &StationId| scenario.stations[usize::from(id)].place.distance(place);
    let mut rovers = scenario.free_rovers();
    rovers.sort_by(|a, b| distance(a).total_cmp(&distance(b)));
    rovers
}
