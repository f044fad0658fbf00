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
    let is_lost = |tile: &[Place; 4]| {
        let middle = between(tile[0], tile[2], 0.5);
        !fence.is_served(middle, |it| is_up[it]) && fence.is_served(middle, |_| true)
    };
    let mut tiles = if unheard.is_empty() {
        Vec::new()
    } else {
        tiles(scenario)
    };
    tiles.retain(is_lost);
    tiles.into_flattened()
}

/// Tiles along the ground's lines. With no ground, one under each rover.
fn tiles(scenario: &Scenario) -> Vec<[Place; 4]> {
    let side_m = scenario.range_m / TILES_PER_RANGE;
    let Some(ground) = &scenario.ground else {
        let tile = |id: StationId| {
            let Place { x_m, y_m } = scenario.stations[usize::from(id)].place;
            [(-0.5, -0.5), (0.5, -0.5), (0.5, 0.5), (-0.5, 0.5)].map(|(x, y)| Place {
                x_m: x_m + x * side_m,
                y_m: y_m + y * side_m,
            })
        };
        return scenario.rovers().into_iter().map(tile).collect();
    };
    let mut tiles = Vec::new();
    for piece in ground.lines.iter().flat_map(|line| line.windows(2)) {
        let (from, to) = (piece[0].place, piece[1].place);
        let (length_m, width_m) = (
            from.distance(to),
            piece[0].width_m.midpoint(piece[1].width_m),
        );
        let [steps, lanes] = [length_m, width_m].map(|it| (it / side_m).ceil() as u32);
        let corner = |(step, lane): (u32, u32)| {
            let centre = between(from, to, f64::from(step) / f64::from(steps));
            let aside = (f64::from(lane) / f64::from(lanes) - 0.5) * width_m / length_m;
            Place {
                x_m: centre.x_m - (to.y_m - from.y_m) * aside,
                y_m: centre.y_m + (to.x_m - from.x_m) * aside,
            }
        };
        let cells = (0..steps).flat_map(|step| (0..lanes).map(move |lane| (step, lane)));
        tiles.extend(
            cells.map(|(a, b)| [(a, b), (a + 1, b), (a + 1, b + 1), (a, b + 1)].map(corner)),
        );
    }
    tiles
}

fn between(from: Place, to: Place, share: f64) -> Place {
    Place {
        x_m: from.x_m + (to.x_m - from.x_m) * share,
        y_m: from.y_m + (to.y_m - from.y_m) * share,
    }
}
