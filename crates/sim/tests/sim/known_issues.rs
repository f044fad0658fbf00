//! What a fence still gives away, or leaves out.

use quiet_mesh_core::StationId;
use quiet_mesh_scenario::{Channel, Scenario, Shadows};
use quiet_mesh_sim::air::Medium;
use quiet_mesh_sim::{Sim, on_frames};

use crate::fence::{canyon, decision, fleet, relays};
use crate::fleets::order;
use crate::roots::{impair, served};

/// The slots of a run in which each post hears a frame.
fn tap(sim: &mut Sim) -> Vec<(u64, u16)> {
    let mut tap = Vec::new();
    sim.play_run(&mut on_frames(|it, _| {
        tap.extend(it.posts.iter().map(|&post| (it.slot, post)));
    }));
    tap
}

/// Plays a run, and returns how many rovers commit it as members.
fn members(sim: &mut Sim, scenario: &Scenario) -> usize {
    let run = sim.play_run(&mut ());
    let is_member =
        |id: &StationId| decision(sim, *id, run).is_some_and(|it| !it.excluded.contains(id));
    scenario.rovers().into_iter().filter(is_member).count()
}

#[test]
#[should_panic(expected = "posts hear the sender")]
fn known_issue_a_short_period_hides_an_order_s_sender_where_powers_add() {
    let mut scenario = canyon(24, 1_000.0, 1);
    scenario.impairments.channel = Channel::Sinr;
    scenario.lay_fence().unwrap();
    (scenario.class.stated, scenario.class.save_ms) =
        (Some(quiet_mesh_core::Stated::period(1)), 200);
    let [quiet, sending] = [None, Some(7)].map(|sender| {
        let (mut sim, mut mesh) = (crate::fenced_orders::start(&mut scenario), scenario.mesh());
        mesh.posts = mesh.stations[..24].to_vec();
        *sim.medium() = Medium::new(mesh, 0);
        sender.inspect(|&id| sim.order(id, order("a", Some(0), 20)).unwrap());
        tap(&mut sim)
    });
    assert!(quiet == sending, "posts hear the sender");
}

#[test]
#[should_panic(expected = "posts hear a rover of 1500 m")]
fn known_issue_a_freed_rover_that_keeps_its_mast_is_not_heard() {
    let scenario = canyon(12, 1_000.0, 1);
    for range_m in [250.0, 1_500.0] {
        let (mut sim, mut mesh) = (fleet(&scenario), scenario.mesh());
        mesh.ranges_m[0] = range_m;
        let post =
            |nth| quiet_mesh_scenario::geometry::shifted(mesh.stations[0], 1_450.0, f64::from(nth));
        mesh.posts = (0..44).map(post).collect();
        *sim.medium() = Medium::new(mesh, 0);
        sim.play_run(&mut on_frames(|it, _| {
            assert!(
                it.speaker != 0 || it.posts.is_empty(),
                "posts hear a rover of {range_m} m"
            );
        }));
    }
}

#[test]
#[should_panic(expected = "off the floor")]
fn known_issue_a_parked_rover_is_given_a_place_on_the_floor() {
    let mut scenario = canyon(12, 1_500.0, 1);
    scenario.stations.truncate(12);
    scenario.park(3);
    scenario.lay_fence().unwrap();
    let off_m = scenario.stations[3].place.y_m.abs();
    assert!(off_m <= 50.0, "it is {off_m} m off the floor");
}

#[test]
#[should_panic(expected = "too few are served")]
fn known_issue_a_fence_serves_99_in_100_with_a_bad_batch_down() {
    use rand::{Rng, SeedableRng};

    let (scenario, mut rng) = (
        canyon(120, 7_500.0, 1),
        rand::rngs::SmallRng::seed_from_u64(0),
    );
    let draw = |_| {
        let mut down = relays(&scenario);
        down.retain(|_| rng.random_bool(0.145));
        served(&scenario, &down).len()
    };
    let served: usize = (0..200).map(draw).sum();
    assert!(served >= 2 * 99 * 120, "too few are served: {served}");
}

#[test]
#[should_panic(expected = "too few count")]
fn known_issue_a_fence_that_was_not_sounded_counts_all_in_its_first_run() {
    let mut scenario = canyon(60, 3_750.0, 1);
    let mut sim = fleet(&scenario);
    (scenario.impairments.shadowing, scenario.impairments.shadows) = (0.15, Shadows::Pairs);
    impair(&mut sim, &scenario, |_, _| 0.0);
    assert_eq!(members(&mut sim, &scenario), 60, "too few count");
}

#[test]
#[should_panic(expected = "too few count")]
fn known_issue_a_fence_follows_a_daily_drift_of_3_db() {
    let scenario = canyon(40, 3_750.0, 1);
    let mut sim = fleet(&scenario);
    relays(&scenario)
        .into_iter()
        .skip(10)
        .step_by(20)
        .for_each(|id| sim.crash(id));
    impair(&mut sim, &scenario, |_, _| 0.1);
    let lossy = sim.medium().mesh().clone();
    let play = |run: u32| {
        let mut mesh = lossy.clone();
        for id in relays(&scenario) {
            let wave = |run| (f64::from(id) + std::f64::consts::TAU * f64::from(run) / 144.0).sin();
            mesh.ranges_m[usize::from(id)] *=
                quiet_mesh_core::fence::range_ratio(3.0 * (wave(run) - wave(0)));
        }
        *sim.medium() = Medium::new(mesh, 0);
        members(&mut sim, &scenario)
    };
    let members: usize = (0..36).map(play).sum();
    assert!(100 * members >= 99 * 36 * 40, "too few count: {members}");
}
