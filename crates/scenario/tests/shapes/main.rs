//! Generated meshes and the fences round them.

mod canyons;
mod fences;
mod generators;

use quiet_mesh_scenario::generate::CanyonRecipe;

/// A winding canyon, after a change.
fn winding(stations: usize, change: impl FnOnce(&mut CanyonRecipe)) -> CanyonRecipe {
    let mut recipe = CanyonRecipe::new(stations);
    recipe.winding = true;
    change(&mut recipe);
    recipe
}
