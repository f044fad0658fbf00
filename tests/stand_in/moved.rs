//! Relays that a scenario moves.

use quiet_mesh_core::Role;
use quiet_mesh_scenario::Scenario;

use crate::common::Scratch;

#[test]
fn a_relay_that_the_scenario_moves_must_be_named() {
    let dir = Scratch::new();
    dir.says(
        "generate canyon --stations 30 --runs 5 --faults 0 --moves 0 --seed 1 --out mesh",
        &[],
    );
    let scenario = Scenario::load(dir.join("mesh")).unwrap();
    let mut moves = "run,station,x_m,y_m\n".to_owned();
    for &id in &scenario.ids_of(Role::Relay)[2..6] {
        let place = scenario.stations[usize::from(id)].place;
        moves += &format!("1,{id},{},{}\n", place.x_m, place.y_m + 20.0);
    }
    dir.write("mesh/moves.csv", &moves);
    dir.says("simulate mesh --seed 1 --out out", &[]);
    dir.says("check out", &["down 16 of 16", "PASS"]);
}
