//! The floor on which no rover is invited, for want of relays.

use quiet_mesh_core::fence::timetable::Layout;
use quiet_mesh_core::{Place, StationId, Upkeep};
use quiet_mesh_scenario::Scenario;

/// The floor is tried in tiles, this many to a rover's range.
const TILES_PER_RANGE: f64 = 8.0;

/// The four corners of each tile that only the whole fence serves.
pub(super) fn corners(scenario: &Scenario, fence: &Layout, upkeep: &Upkeep) -> Vec<Place> {
    let down = upkeep.down.iter().map(|it| it.station);
    let unheard: Vec<StationId> = down.chain(upkeep.cut_off.iter().copied()).collect();
    let service = fence.service(&unheard);
    let side_m = scenario.range_m / TILES_PER_RANGE;
    let square = |Place { x_m, y_m }| {
        [(-0.5, -0.5), (0.5, -0.5), (0.5, 0.5), (-0.5, 0.5)].map(|(x, y)| Place {
            x_m: x_m + x * side_m,
            y_m: y_m + y * side_m,
        })
    };
    let lost = scenario
        .floor_tiles(side_m)
        .into_iter()
        .filter(|&it| service.is_lost(it));
    lost.flat_map(square).collect()
}
