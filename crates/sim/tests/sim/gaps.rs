//! Gaps in a fence, and what still crosses them.

use std::collections::BTreeMap;
use std::f64::consts::PI;

use quiet_mesh_core::{Ground, GroundPoint, PhaseKind, Place, Role, StationId, quorum_of};
use quiet_mesh_scenario::{RadioProfile, Scenario, generate};
use quiet_mesh_sim::air::Service;
use serde_json::json;

use crate::fence::{canyon, counted, decision, fleet, fleet_with_voters, play_until};
use crate::roots::impair;

fn at((x_m, y_m): (f64, f64)) -> Place {
    Place { x_m, y_m }
}

pub fn fenced(
    lines: &[&[(f64, f64)]],
    width_m: f64,
    rovers: &[(f64, f64)],
    radio: &str,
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
    scenario.lay_fence().unwrap();
    scenario
}

/// The relays whose places `are_struck`.
fn struck(scenario: &Scenario, are_struck: impl Fn(Place) -> bool) -> Vec<StationId> {
    let mut relays = scenario.ids_of(Role::Relay);
    relays.retain(|&id| are_struck(scenario.stations[usize::from(id)].place));
    assert_ne!(relays, [0; 0]);
    relays
}

/// Plays a run without the relays that are `down`, which it must name. Every rover must be counted.
fn counted_without(scenario: &Scenario, down: &[StationId]) {
    let (mut sim, rovers) = (fleet(scenario), scenario.rovers());
    counted(&mut sim, &rovers);
    down.iter().for_each(|&id| sim.crash(id));
    assert_eq!(
        counted(&mut sim, &rovers).result["relays_down"],
        json!(down)
    );
}

#[test]
fn entries_go_round_a_gap_in_a_side_canyon_of_a_ring() {
    let ring = (0..=36).map(|it| (f64::from(it) * PI / 18.0).sin_cos());
    let decimetres = |share: f64| (13_000.0 * share).round() / 10.0;
    let ring = Vec::from_iter(ring.map(|(y, x)| (decimetres(x), decimetres(y))));
    let in_side_canyon = (0..8).map(|it| (f64::from(100 * it - 200), 0.0));
    let rovers = Vec::from_iter(ring[2..34].iter().copied().chain(in_side_canyon));
    let lines = [&ring[..], &[(-1_300.0, 0.0), (1_300.0, 0.0)]];
    let scenario = fenced(&lines, 100.0, &rovers, "lr2021");
    let gap = struck(&scenario, |it| it.distance(at((1_000.0, 0.0))) < 200.0);
    counted_without(&scenario, &gap);
}

/// If the far side took the entries that it overhears, it would draft a proposal of its own.
#[test]
fn a_break_that_is_heard_across_one_way_gives_one_proposal() {
    let west = (0..8).map(|it| (f64::from(100 + 100 * it), 0.0));
    let east = (0..4).map(|it| (f64::from(6_500 + 100 * it), 0.0));
    let rovers = Vec::from_iter(west.chain(east));
    let scenario = fenced(&[&[(0.0, 0.0), (7_000.0, 0.0)]], 100.0, &rovers, "lr2021");
    for (break_m, is_west_heard) in [
        (2_500.0, true),
        (4_500.0, true),
        (4_500.0, false),
        (2_500.0, false),
    ] {
        let is_west = |id: StationId| scenario.stations[usize::from(id)].place.x_m < break_m;
        // The side with most relays has the quorum.
        let cut_off = Vec::from_iter(if break_m > 3_500.0 { 8..12 } else { 0..8 });
        let mut sim = fleet(&scenario);
        counted(&mut sim, &scenario.rovers());
        impair(&mut sim, &scenario, |from, to| {
            f64::from(is_west(from) != is_west(to) && is_west(from) != is_west_heard)
        });
        for _ in 0..8 {
            let run = sim.play_run(&mut ());
            for id in scenario.rovers() {
                let excluded = decision(&sim, id, run).map(|it| it.excluded);
                let is_right =
                    (excluded.as_ref()).map_or(cut_off.contains(&id), |it| *it == cut_off);
                assert!(
                    is_right,
                    "{break_m} {is_west_heard}: rover {id}, run {run}: {excluded:?}"
                );
            }
        }
    }
}

/// Four rovers stand at the near end of the second of two stretches of floor.
fn counted_beside_a_gap(colours: Option<u8>) {
    let west = (0..16).map(|it| (f64::from(100 + 60 * it), 0.0));
    let rovers = Vec::from_iter(west.chain((0..4).map(|it| (f64::from(2_205 + 5 * it), -7.0))));
    let lines = [
        &[(0.0, 0.0), (1_200.0, 0.0)][..],
        &[(2_200.0, 0.0), (3_400.0, 0.0)],
    ];
    let mut scenario = fenced(&lines, 40.0, &rovers, "nrf54l15-pa");
    scenario.relays.colours = colours;
    scenario.lay_fence().unwrap();
    let listeners = scenario.stations.iter().filter(|it| it.colour.is_some());
    let own_m =
        (listeners.map(|it| it.place.x_m).filter(|&it| it > 2_000.0)).fold(f64::MAX, f64::min);
    let gap = struck(&scenario, |it| (1.0..490.0).contains(&(it.x_m - own_m)));
    counted_without(&scenario, &gap);
}

#[test]
fn rovers_beside_a_gap_are_counted_under_the_covers_from_beyond_it() {
    counted_beside_a_gap(Some(15));
}

/// A short floor's listeners stand so close that eleven colours come round just beyond the gap, so this takes a plea.
#[test]
fn so_they_are_with_the_default_colours() {
    counted_beside_a_gap(None);
}

/// Two canyons of 1.5 km cross, and five rovers stand in the northern arm.
#[test]
fn rovers_are_counted_at_a_junction() {
    let arms =
        [0.0_f64, 1.57, 3.15, 4.71].map(|it| [(0.0, 0.0), (750.0 * it.cos(), 750.0 * it.sin())]);
    let rovers = [90.0, 120.0, 150.0, 180.0, 210.0].map(|y_m| (0.0, y_m));
    let lines = arms.each_ref().map(|it| &it[..]);
    counted_without(&fenced(&lines, 100.0, &rovers, "reference"), &[]);
}

#[test]
fn eight_runs_bring_every_battery_level_to_every_rover_with_a_quorum_or_without() {
    let scenario = canyon(12, 5_000.0, 1);
    let (mut sim, relays) = (fleet(&scenario), scenario.ids_of(Role::Relay));
    for (rovers, shift) in [(12, 0), (3, 4)] {
        (rovers..12).for_each(|id| sim.crash(id));
        // The first relay has no link estimate.
        let mut levels = BTreeMap::new();
        for (nth, &id) in relays[1..].iter().enumerate() {
            let (percent, told) = [(0, 0), (4, 0), (5, 5), (99, 95), (100, 100)][(nth + shift) % 5];
            sim[id].node.set_battery(Some(percent));
            levels.insert(id, told);
        }
        let mut heard = vec![BTreeMap::new(); rovers.into()];
        for _ in 0..8 {
            sim.play_run(&mut ());
            for (id, heard) in (0..).zip(&mut heard) {
                heard.extend(sim.node(id).unwrap().status().last_run.unwrap().batteries);
            }
        }
        heard.iter().for_each(|it| assert_eq!(*it, levels));
    }
}

/// Who is to blame for the rovers that a flood has cost.
#[derive(Debug, PartialEq)]
enum Blame {
    /// No link passes it, and they are on a side that has no quorum.
    Break,
    Protocol,
}

/// Floods each stretch of `listeners` in turn. Returns, for those that leave most rovers with reservations, the
/// first listener of each after which one of those rovers was not counted, or not told.
fn floods_that_cost_rovers(
    scenario: &Scenario,
    listeners: usize,
    step: usize,
) -> Vec<(usize, Blame)> {
    let mut all = scenario.west_to_east(Role::Relay);
    all.retain(|&id| scenario.stations[usize::from(id)].colour.is_some());
    let mut tried = 0;
    let costs_rovers = |(first, down): (usize, &[StationId])| {
        // A flood that takes the quorum stops every run, so then the vote is with the relays that are left.
        let relays = scenario.ids_of(Role::Relay).len();
        let leaves_quorum = relays - down.len() >= quorum_of(relays);
        let mut sim = fleet_with_voters(scenario, |id| leaves_quorum || !down.contains(id));
        down.iter().for_each(|&id| sim.crash(id));
        play_until(&mut sim, PhaseKind::Blobs);
        let mut admitted = scenario.rovers();
        admitted.retain(|&id| !sim[id].node.reservations().is_empty());
        let (run, is_quorum) = (
            sim.play_run(&mut ()),
            admitted.len() >= quorum_of(scenario.rovers().len()),
        );
        tried += usize::from(is_quorum);
        let is_counted =
            |&id: &StationId| decision(&sim, id, run).is_some_and(|it| !it.excluded.contains(&id));
        let (fence, mesh) = (scenario.fence().unwrap(), scenario.mesh());
        let is_up = |id| !down.contains(&id);
        let piece = Service::new(&fence, &mesh).best_piece(&admitted, is_up, |_, _| true);
        let is_break = piece.relays.len() + down.len() < relays;
        let is_owed = piece.relays.len() >= sim.fleet().quorum();
        let blame = match is_break && (!is_owed || piece.rovers.iter().all(is_counted)) {
            true => Blame::Break,
            false => Blame::Protocol,
        };
        (is_quorum && !admitted.iter().all(is_counted)).then_some((first, blame))
    };
    let floods = all.windows(listeners).enumerate().step_by(step);
    let costly = Vec::from_iter(floods.filter_map(costs_rovers));
    assert!(tried >= 3, "too few floods leave most rovers a cell");
    costly
}

/// The root reaches nearly all of such a fence, so a detour once gave it every slot, and it heard nobody.
#[test]
fn a_flood_on_a_short_fence_costs_no_rover_that_has_entered() {
    for (length_m, listeners) in [(2_200.0, 8), (3_000.0, 9), (4_000.0, 11)] {
        let costly = floods_that_cost_rovers(&canyon(30, length_m, 1), listeners, 1);
        assert_eq!(costly, [], "{length_m} m");
    }
}

/// The waves cannot take so long a proposal past so wide a gap, so these rows must come in by a detour.
#[test]
fn rows_come_in_from_both_ends_of_a_detour() {
    assert_eq!(floods_that_cost_rovers(&canyon(300, 4_000.0, 1), 14, 2), []);
    let mut scenario = generate::fenced_canyon(600, 8_000.0, 2);
    generate::scatter(&mut scenario, 1, 2);
    assert_eq!(floods_that_cost_rovers(&scenario, 10, 2), []);
}

#[test]
fn a_flood_of_two_kilometres_costs_only_the_rovers_that_it_cuts_off() {
    let scenario = canyon(300, 8_000.0, 1);
    // Nearly all of the widest part the fence.
    for listeners in [13, 15, 17] {
        let costly = floods_that_cost_rovers(&scenario, listeners, 4);
        let is_break = |it: &(usize, Blame)| it.1 == Blame::Break;
        assert!(costly.iter().all(is_break), "{listeners}: {costly:?}");
    }
}
