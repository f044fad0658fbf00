//! The floor on which a rover must be silent, for want of relays.

use quiet_mesh_core::{FenceMap, Place, StationId, Upkeep};
use quiet_mesh_scenario::Scenario;

/// The floor is tried in tiles, this many to a rover's range.
const TILES_PER_RANGE: f64 = 8.0;

/// The four corners of each tile that only the whole fence serves.
pub(super) fn corners(scenario: &Scenario, fence: &FenceMap, upkeep: &Upkeep) -> Vec<Place> {
    let down = upkeep.down.iter().map(|it| it.station);
    let unheard: Vec<StationId> = down.chain(upkeep.cut_off.iter().copied()).collect();
    let is_up = Vec::from_iter(
        fence
            .fence()
            .relays
            .iter()
            .map(|it| !unheard.contains(&it.id)),
    );
    if unheard.is_empty() {
        return Vec::new();
    }
    let is_lost = |&middle: &Place| {
        !fence.is_served(middle, |it| is_up[it]) && fence.is_served(middle, |_| true)
    };
    let side_m = scenario.range_m / TILES_PER_RANGE;
    let square = |Place { x_m, y_m }| {
        [(-0.5, -0.5), (0.5, -0.5), (0.5, 0.5), (-0.5, 0.5)].map(|(x, y)| Place {
            x_m: x_m + x * side_m,
            y_m: y_m + y * side_m,
        })
    };
    let lost = scenario.floor_tiles(side_m).into_iter().filter(is_lost);
    lost.flat_map(square).collect()
}
