//! Generated meshes and the fences round them.

mod canyons;
mod fences;
mod generators;
mod kits;
mod placer;

use quiet_mesh_core::{Ground, GroundPoint, Place};
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_scenario::geometry::place as at;

/// A winding canyon, after a change.
fn winding(stations: usize, change: impl FnOnce(&mut CanyonRecipe)) -> CanyonRecipe {
    let mut recipe = CanyonRecipe::new(stations);
    recipe.winding = true;
    change(&mut recipe);
    recipe
}

fn rectangle([west, south]: [f64; 2], [east, north]: [f64; 2]) -> Vec<Place> {
    let corners = [[west, south], [east, south], [east, north], [west, north]];
    corners.map(at).into()
}

/// A floor that is 100 m wide.
fn ground(lines: &[&[[f64; 2]]]) -> Ground {
    let width_m = 100.0;
    let point = |place| GroundPoint { place, width_m };
    let line = |points: &&[[f64; 2]]| points.iter().map(|&it| point(at(it))).collect();
    let lines = lines.iter().map(line).collect();
    Ground { lines }
}

fn straight(from_m: f64, to_m: f64) -> Ground {
    ground(&[&[[from_m, 0.0], [to_m, 0.0]]])
}
