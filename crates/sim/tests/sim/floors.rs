//! Floors that lie apart, and the line of guards that joins them.

use std::collections::BTreeSet;

use quiet_mesh_core::{Role, StationId};
use quiet_mesh_scenario::{Colours, Scenario};
use serde_json::json;

use crate::fence::{counted, decision, fleet, fleet_with_voters, relays};
use crate::gaps::fenced;
use crate::roots::impair;

/// Floors of 900 m that begin at these places, with twelve rovers on each.
pub fn floors(starts: &[(f64, f64)], radio: &str) -> Scenario {
    let lines = Vec::from_iter(starts.iter().map(|&(x, y)| [(x, y), (x + 900.0, y)]));
    let rovers = |&(x, y): &(f64, f64)| (0..12).map(move |it| (x + f64::from(30 + 75 * it), y));
    let rovers = Vec::from_iter(starts.iter().flat_map(rovers));
    let lines = Vec::from_iter(lines.iter().map(|it| &it[..]));
    fenced(&lines, 120.0, &rovers, radio)
}

#[test]
fn every_run_counts_the_rovers_of_floors_that_lie_far_apart() {
    let pairs = [7e3, 13e3, 16e3, 23e3, 40e3].map(|it| vec![(0.0, 0.0), (it, 0.0)]);
    let three = vec![(0.0, 0.0), (6e3, 3e3), (22e3, -4e3)];
    for starts in pairs.into_iter().chain([three]) {
        for radio in ["reference", "lr2021"] {
            println!("{starts:?} on {radio}");
            let scenario = floors(&starts, radio);
            let mut sim = fleet(&scenario);
            (0..4).for_each(|_| _ = counted(&mut sim, &scenario.rovers()));
        }
    }
}

#[test]
fn a_guard_between_two_floors_is_named_as_down_only_if_it_is() {
    let scenario = floors(&[(0.0, 0.0), (8e3, 0.0)], "lr2021");
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    assert_eq!(counted(&mut sim, &rovers).result["relays_down"], json!([]));
    let is_between = |&id: &StationId| (3e3..6e3).contains(&scenario.station(id).place.x_m);
    for guard in relays(&scenario).into_iter().filter(is_between) {
        sim.crash(guard);
        let result = counted(&mut sim, &rovers).result;
        assert_eq!(result["relays_down"], json!([guard]));
        let upkeep = sim.fleet().fence().unwrap().upkeep(&[guard]);
        assert_eq!((upkeep.down.len(), upkeep.cut_off.len()), (1, 0));
        sim.restart(guard).unwrap();
    }
}

#[test]
fn floors_that_lie_far_apart_are_counted_although_a_tenth_of_all_frames_are_lost() {
    let scenario = floors(&[(0.0, 0.0), (16e3, 0.0)], "lr2021");
    let mut sim = fleet(&scenario);
    impair(&mut sim, &scenario, |_, _| 0.1);
    (0..8).for_each(|_| _ = counted(&mut sim, &scenario.rovers()));
}

#[test]
fn a_guard_between_two_floors_tells_its_battery_level() {
    for apart_m in [7e3, 8e3, 9e3, 13e3] {
        let scenario = floors(&[(0.0, 0.0), (apart_m, 0.0)], "reference");
        let (mut sim, relays) = (fleet(&scenario), scenario.ids_of(Role::Relay));
        (relays.iter()).for_each(|&id| sim[id].node.set_battery(Some(50)));
        let mut heard = BTreeSet::new();
        for _ in 0..8 {
            sim.play_run(&mut ());
            let batteries = sim.node(0).unwrap().status().last_run.unwrap().batteries;
            heard.extend(batteries.into_iter().map(|it| it.0));
        }
        assert_eq!(Vec::from_iter(heard), relays, "{apart_m}");
    }
}

#[test]
fn a_floor_is_counted_beside_another_whose_relays_are_all_down() {
    let rovers = Vec::from_iter((0..40).map(|it| (f64::from(50 + 100 * it), 0.0)));
    let mut scenario = fenced(&[&[(0.0, 0.0), (4e3, 0.0)]], 100.0, &rovers, "reference");
    let (standing, lines) = (
        scenario.stations.len(),
        &mut scenario.ground.as_mut().unwrap().lines,
    );
    lines.push(lines[0].clone());
    lines[1].iter_mut().for_each(|it| it.place.y_m = 500.0);
    scenario.grow_fence(Colours::Shared).unwrap();
    let mut sim = fleet_with_voters(&scenario, |&id| usize::from(id) < standing);
    (standing..scenario.stations.len()).for_each(|id| sim.cut_power(id as StationId));
    (0..3).for_each(|_| _ = counted(&mut sim, &scenario.rovers()));
}

/// The root is then in the far half, which the old floor only just hears.
#[test]
fn so_it_is_while_a_side_canyon_is_fenced_from_its_far_end() {
    let rovers = Vec::from_iter((0..15).map(|it| (f64::from(50 + 100 * it), 0.0)));
    let mut scenario = fenced(
        &[&[(0.0, 0.0), (1_500.0, 0.0)]],
        100.0,
        &rovers,
        "reference",
    );
    let (standing, lines) = (
        scenario.stations.len(),
        &mut scenario.ground.as_mut().unwrap().lines,
    );
    lines.push(lines[0].clone());
    (
        lines[1][0].place.x_m,
        lines[1][1].place.x_m,
        lines[1][1].place.y_m,
    ) = (750.0, 750.0, 3e3);
    scenario.grow_fence(Colours::Shared).unwrap();
    for reached in standing..scenario.stations.len() {
        let mut sim = fleet_with_voters(&scenario, |&id| usize::from(id) < standing);
        (reached..scenario.stations.len()).for_each(|id| sim.cut_power(id as StationId));
        let run = sim.play_run(&mut ());
        assert!(
            (0..15).any(|id| decision(&sim, id, run).is_some_and(|it| it.excluded.len() < 8)),
            "it commits"
        );
    }
}
