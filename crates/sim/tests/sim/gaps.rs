//! Gaps in a fence, and what still crosses them.

use std::f64::consts::PI;

use quiet_mesh_core::{Direction, FenceMap, Ground, GroundPoint, Place, StationId};
use quiet_mesh_scenario::{FenceLayout, RadioProfile, Scenario, generate};

use crate::fence::{counted, decision, fleet};

fn at((x_m, y_m): (f64, f64)) -> Place {
    Place { x_m, y_m }
}

fn fenced(
    lines: &[&[(f64, f64)]],
    width_m: f64,
    rovers: &[(f64, f64)],
    (layout, radio): (FenceLayout, &str),
) -> Scenario {
    let places = rovers.iter().copied().map(at);
    let mut scenario = Scenario::new(generate::class(rovers.len()), 250.0, places);
    let point = |&it| GroundPoint {
        place: at(it),
        width_m,
    };
    let lines = lines.iter().map(|it| it.iter().map(point).collect());
    let lines = lines.collect();
    scenario.set_ground(Some(Ground { lines }));
    scenario.class.radio = RadioProfile::named(radio).unwrap().radio;
    scenario.lay_fence(layout).unwrap();
    scenario
}

fn relay_at(map: &FenceMap, place: (f64, f64)) -> usize {
    let away_m = |&relay: &usize| map.place(relay).distance(at(place));
    let relays = 0..map.shape().relays;
    (relays.min_by(|a, b| away_m(a).total_cmp(&away_m(b)))).unwrap()
}

/// Plays a run without the relays that are `down`, in which every rover must be counted.
fn counted_without(scenario: &Scenario, map: &FenceMap, down: &[usize]) -> Vec<StationId> {
    let (mut sim, rovers) = (fleet(scenario), scenario.rovers());
    counted(&mut sim, &rovers);
    (down.iter()).for_each(|&it| sim.crash(map.fence().relays[it].id));
    let decision = counted(&mut sim, &rovers);
    serde_json::from_value(decision.result["relays_down"].clone()).unwrap()
}

#[test]
fn entries_go_round_a_gap_that_is_heard_across_one_way() {
    let ring = (0..=36).map(|it| (f64::from(it) * PI / 18.0).sin_cos());
    let decimetres = |share: f64| (13_000.0 * share).round() / 10.0;
    let ring = Vec::from_iter(ring.map(|(y, x)| (decimetres(x), decimetres(y))));
    let in_side_canyon = (0..8).map(|it| (f64::from(100 * it - 200), 0.0));
    let rovers = Vec::from_iter(ring[2..34].iter().copied().chain(in_side_canyon));
    let lines = [&ring[..], &[(-1_300.0, 0.0), (1_300.0, 0.0)]];
    let scenario = fenced(&lines, 100.0, &rovers, (FenceLayout::Sides, "lr2021"));
    let map = scenario.fence_map().unwrap().unwrap();
    let [far, near, rival] =
        [(888.0, -160.0), (1_125.0, -160.0), (1_245.0, 50.0)].map(|it| relay_at(&map, it));
    let turn = |relay| map.turn(relay, Direction::Inward);
    assert_eq!(turn(far), turn(rival), "the case needs a collision");
    assert!(map.can_answer(near, far) && !map.can_answer(far, near));

    let gap = [
        (981.0, 160.0),
        (888.0, 50.0),
        (1_007.0, -50.0),
        (1_105.0, 50.0),
        (1_125.0, 160.0),
    ];
    let gap = gap.map(|it| relay_at(&map, it));
    assert_eq!(counted_without(&scenario, &map, &gap).len(), gap.len());
}

/// If the far side took the entries that it overhears, it would draft a motion of its own.
#[test]
fn a_break_that_is_heard_across_one_way_gives_one_motion() {
    let west = (0..5).map(|it| (f64::from(100 + 200 * it), 0.0));
    let at_break = [(2_772.0, 43.0), (2_766.0, 23.0), (2_733.0, -22.0)];
    let east = (0..4).map(|it| (f64::from(3_500 + 100 * it), 0.0));
    let rovers = Vec::from_iter(west.chain(at_break).chain(east));
    let lines = [
        &[(0.0, 0.0), (1_500.0, 0.0)][..],
        &[(2_500.0, 0.0), (4_000.0, 0.0)],
    ];
    let scenario = fenced(&lines, 100.0, &rovers, (FenceLayout::Sides, "lr2021"));
    let map = scenario.fence_map().unwrap().unwrap();
    let [near, far] = [(2_630.0, -50.0), (2_868.0, -50.0)].map(|it| relay_at(&map, it));
    assert!(map.can_answer(near, far) && !map.can_answer(far, near));

    let mut sim = fleet(&scenario);
    counted(&mut sim, &scenario.rovers());
    for place in [(2_680.0, 50.0), (2_749.0, -160.0)] {
        sim.crash(map.fence().relays[relay_at(&map, place)].id);
    }
    for _ in 0..8 {
        let run = sim.play_run(&mut ());
        for id in scenario.rovers() {
            let excluded = decision(&sim, id, run).map(|it| it.excluded);
            assert_eq!(excluded, Some(vec![8, 9, 10, 11]), "rover {id}, run {run}");
        }
    }
}

/// Two stretches of floor. Four rovers stand by the first listener of the eastern one.
fn two_stretches() -> Scenario {
    let west = (0..16).map(|it| (f64::from(100 + 60 * it), 0.0));
    let rovers = Vec::from_iter(west.chain((0..4).map(|it| (f64::from(2_205 + 5 * it), -7.0))));
    let lines = [
        &[(0.0, 0.0), (1_200.0, 0.0)][..],
        &[(2_200.0, 0.0), (3_400.0, 0.0)],
    ];
    fenced(&lines, 40.0, &rovers, (FenceLayout::Floor, "nrf54l15-pa"))
}

#[test]
fn one_relay_that_is_down_hides_no_live_guard_from_a_rover() {
    let scenario = two_stretches();
    let map = scenario.fence_map().unwrap().unwrap();
    let down = relay_at(&map, (2_481.0, 155.0));
    assert_eq!(counted_without(&scenario, &map, &[down]).len(), 1);
}

#[test]
#[should_panic(expected = "the owed rovers are silent")]
fn known_issue_a_rover_speaks_under_live_guards_beyond_a_break() {
    let scenario = two_stretches();
    let map = scenario.fence_map().unwrap().unwrap();
    let (listener, fix) = (relay_at(&map, (2_200.0, 0.0)), scenario.stations[19].place);
    let is_beyond = |relay: usize| map.place(relay).x_m > 2_490.0;
    let mut down = Vec::from_iter(0..map.shape().relays);
    down.retain(|&it| map.place(it).x_m > 2_300.0 && !is_beyond(it));
    let may_speak = |is_up: &dyn Fn(usize) -> bool| map.speaking_range(listener, fix, is_up);
    assert!(may_speak(&|it| !down.contains(&it)).is_some());
    assert!(may_speak(&|it| !down.contains(&it) && !is_beyond(it)).is_none());

    let mut sim = fleet(&scenario);
    (down.iter()).for_each(|&it| sim.crash(map.fence().relays[it].id));
    let run = sim.play_run(&mut ());
    let excluded = decision(&sim, 0, run).expect("it commits").excluded;
    assert!(excluded.is_empty(), "the owed rovers are silent");
}
