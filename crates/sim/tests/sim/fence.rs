//! Whole runs on a fence.

use std::sync::Arc;

use quiet_mesh_core::{
    Catalog, Census, Change, Decision, FenceChoices, FleetError, Input, MemoryStore, PhaseKind,
    Role, RowSize, Run, Stall, Stated, StationId, Timing,
};
use quiet_mesh_scenario::{RadioProfile, Scenario, generate};
use quiet_mesh_sim::{Sim, on_frames, player};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

pub fn canyon(rovers: usize, length_m: f64, camp: usize) -> Scenario {
    let mut scenario = generate::fenced_canyon(rovers, length_m, 1);
    generate::scatter(&mut scenario, camp, 1);
    scenario
}

/// The same with the fence of 11 colours, which bears 14% being down.
pub fn dense(mut scenario: Scenario) -> Scenario {
    scenario.stations.retain(|it| it.role == Role::Rover);
    scenario.relays.thin = Some(false);
    scenario.lay_fence().unwrap();
    scenario
}

/// Each rover's tally is near the top of its range, and has its id in it.
pub fn fleet(scenario: &Scenario) -> Sim {
    fleet_with_voters(scenario, |_| true)
}

/// The same where only some of the fixed stations vote, as while a fence grows.
pub fn fleet_with_voters(scenario: &Scenario, votes: impl Fn(&StationId) -> bool) -> Sim {
    let mut setup = player::setup(scenario, Arc::new(Census), 1).unwrap();
    let link = setup.fleet.link();
    let link = link.clone().fenced(link.voters().filter(votes));
    setup.fleet = setup.fleet.in_epoch(link);
    let mut sim = Sim::new(&setup);
    for id in scenario.rovers() {
        sim.submit(id, 0, &Input::new("tally", Change::Add(tally(id))));
    }
    sim
}

fn tally(id: StationId) -> u32 {
    u32::MAX - 1_000_003 * u32::from(id)
}

pub fn decision(sim: &Sim, id: StationId, run: Run) -> Option<Decision> {
    sim.outcome(id, run).unwrap()?.decision
}

/// Plays a run that all of `rovers` must commit with their exact sum.
pub fn counted(sim: &mut Sim, rovers: &[StationId]) -> Decision {
    let run = sim.play_run(&mut ());
    let first = decision(sim, rovers[0], run).expect("it commits");
    assert!(
        rovers
            .iter()
            .all(|&id| decision(sim, id, run).as_ref() == Some(&first))
    );
    let sum: u64 = rovers.iter().map(|&id| u64::from(tally(id))).sum();
    assert_eq!(
        (&first.result["count"], &first.result["sum"]),
        (&json!(rovers.len()), &json!(sum))
    );
    first
}

/// Plays on until the next block is of this kind.
pub fn play_until(sim: &mut Sim, kind: PhaseKind) {
    let timing = sim.fleet().timing().clone();
    while timing.block_at(sim.next_block().1).unwrap().kind != kind {
        sim.step(&mut ());
    }
}

/// From the west.
pub fn relays(scenario: &Scenario) -> Vec<StationId> {
    scenario.west_to_east(Role::Relay)
}

#[test]
fn the_main_job_fits_its_air_time_on_the_reference_radio_and_the_slow_radios() {
    let thin = canyon(800, 30_000.0, 1);
    assert!(thin.stations.len() <= 1_000 && Timing::of(&thin.class).air_seconds() <= 1.26);
    let mut class = dense(thin).class;
    // With one crossing, and no more room for claims.
    let short = quiet_mesh_core::Class {
        period_s: 5,
        ..class.clone()
    };
    assert!(Timing::of(&short).air_seconds() <= 1.05);
    for (radio, air_s, with_retries_s) in [
        ("reference", 1.03, 2.5),
        ("802.15.4", 17.7, 51.0),
        ("sx1262-sf5", 79.0, 210.0),
    ] {
        class.radio = RadioProfile::named(radio).unwrap().radio;
        class.validate().unwrap();
        let timing = Timing::of(&class);
        let (air, retries) = (timing.air_seconds(), timing.retry_seconds());
        assert!(air <= air_s, "{radio}: {air}");
        assert!(air + retries <= with_retries_s, "{radio}: {retries}");
        assert!((timing.deadline_seconds() - air - retries - 3.25).abs() < 1e-9);
    }
}

#[test]
fn a_long_fence_counts_everyone_however_long_its_radio_takes_to_turn_round() {
    let mut scenario = canyon(60, 30_000.0, 1);
    for turnaround in [2, 5, 12, 64] {
        scenario.class.radio.turnaround_slots = turnaround;
        scenario.fit_fence().unwrap();
        counted(&mut fleet(&scenario), &Vec::from_iter(0..60));
    }
}

#[test]
fn a_fence_is_refused_on_a_radio_so_slow_that_an_invited_rover_could_leave_its_covers() {
    let fleet = fleet(&canyon(40, 1_000.0, 1)).fleet().clone();
    let mut class = fleet.class().clone();
    class.radio.bits_per_s /= 1_000;
    let (roles, layout) = (fleet.roles().to_vec(), fleet.fence().unwrap().clone());
    let slow = quiet_mesh_core::Fleet::fenced(class, 0, roles, Arc::new(Census), layout);
    assert!(matches!(slow, Err(FleetError::Travel { .. })));
}

/// A fleet's run numbers follow from its period, so one whose run only just fitted must keep it.
#[test]
fn a_period_with_no_time_for_full_rows_gets_short_ones_and_then_no_room_for_salts() {
    let mut scenario = canyon(200, 4_000.0, 1);
    scenario.class.stated = Some(Stated::period(3));
    let cuts: [fn(FenceChoices) -> bool; 2] =
        [|it| it.row_size == RowSize::Short, |it| it.lacks_salts];
    for (is_cut, (bytes_a_rover, runs)) in cuts.into_iter().zip([(5, 2), (2, 3)]) {
        let class = &mut scenario.class;
        let room = |class: &quiet_mesh_core::Class| class.timetable().unwrap().load().proposal_len;
        let before = room(class);
        while !is_cut(class.choices().fence.unwrap()) {
            class.save_ms += 1;
        }
        class.validate().unwrap();
        assert_eq!(room(class), before - bytes_a_rover * 200);
        assert_eq!(runs_to_recover(&scenario, 0, 7), runs);
    }
}

#[test]
#[should_panic(expected = "they have none")]
fn known_issue_rows_have_a_check_however_full_the_period_is() {
    let mut class = canyon(200, 4_000.0, 1).class;
    (class.stated, class.save_ms) = (Some(Stated::period(3)), 1_100);
    let size = class.choices().fence.unwrap().row_size;
    assert_eq!(size, RowSize::Full, "they have none");
}

#[test]
fn a_save_gets_the_time_of_two_syncs_unless_that_would_change_the_period() {
    let mut class = canyon(40, 2_000.0, 40).class;
    class.save_ms = 5_000;
    assert!(Timing::of(&class).air_seconds() < 2.0);
    // The long period also has room for a whole save after the beacon.
    for (period_s, save_s, silent_s) in [(600, 10, 32.5), (20, 5, 15.0)] {
        class.period_s = period_s;
        let timing = Timing::of(&class);
        let seconds = [timing.period_ns, timing.save_ns()].map(|ns| ns / 1_000_000_000);
        assert_eq!(seconds, [period_s, save_s]);
        assert!((timing.deadline_seconds() - timing.air_seconds() - silent_s).abs() < 1e-9);
    }
}

/// Release 0.4.0 counted such a card, since it saved no entry.
#[test]
fn a_run_that_fills_its_period_shares_its_silence_evenly_among_the_three_saves() {
    let mut class = canyon(40, 2_000.0, 40).class;
    for (save_ms, period_s) in [(5_000, 14), (5_000, 15), (800, 3), (1_250, 4)] {
        (class.save_ms, class.stated) = (save_ms, Some(Stated::period(period_s)));
        class.validate().unwrap();
        let timing = Timing::of(&class);
        assert_eq!(
            timing.period_ns,
            period_s * 1_000_000_000,
            "{}",
            timing.air_seconds()
        );
        let first_ns = timing.block(0).slot_ns + timing.block(2).slot_ns;
        assert_eq!(first_ns, timing.save_ns(), "the entry's save is cut");
        let least_ns = save_ms * 5 / 6 * 1_000_000;
        assert!(timing.save_ns() >= least_ns, "{timing:?}");
    }
}

#[test]
fn a_new_fleet_takes_a_period_that_holds_its_saves_and_its_shared_blobs() {
    let mut scenario = canyon(24, 1_000.0, 1);
    scenario.impairments.channel = quiet_mesh_scenario::Channel::Sinr;
    scenario.lay_fence().unwrap();
    scenario.class.period_s = 1;
    for save_ms in (50..700).step_by(50) {
        scenario.class.save_ms = save_ms;
        let choices = scenario.class.choices();
        let fence = choices.fence.unwrap();
        assert!(choices.save_ms >= save_ms && fence.shares_blobs && !fence.lacks_salts);
    }
}

#[test]
fn a_stated_timetable_is_played_as_it_stands_and_nonsense_is_refused() {
    let mut scenario = canyon(40, 2_000.0, 40);
    let chosen = Timing::of(&scenario.class);
    scenario.class.state();
    assert_eq!(Timing::of(&scenario.class), chosen);
    let class = scenario.class.clone();
    let with = |change: fn(&mut u64, &mut u64, &mut FenceChoices)| {
        let (mut class, mut period_s, mut it) = (class.clone(), 600, class.choices());
        change(&mut period_s, &mut it.save_ms, it.fence.as_mut().unwrap());
        class.stated = Some(Stated {
            period_s,
            choices: Some(it),
        });
        class
    };
    for (class, words) in [
        (
            with(|period_s, _, _| *period_s = 0),
            "`timetable.period_s` is 0",
        ),
        (
            with(|period_s, _, _| *period_s = 3),
            "a period of 3 s for life",
        ),
        (
            with(|_, save_ms, _| *save_ms = 249),
            "`timetable.save_ms` is 249",
        ),
        (with(|_, _, it| it.body_lens[0] = 20), "no run"),
        (with(|_, _, it| it.body_lens[1] = usize::MAX), "no run"),
        (with(|_, _, it| it.beacon_slots = usize::MAX), "no run"),
        (with(|_, _, it| it.beacon_len = 1), "no run"),
    ] {
        let refusal = class.validate().unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
    }
    scenario.class = with(|_, save_ms, it| (*save_ms, it.body_lens) = (700, [200, 150]));
    let mut sim = fleet(&scenario);
    let timing = sim.fleet().timing();
    let spread = timing.phases().find(|it| it.kind == PhaseKind::Spread);
    assert_eq!(
        (timing.save_ns(), spread.unwrap().frame_len),
        (700_000_000, 158)
    );
    counted(&mut sim, &scenario.rovers());
}

/// Release 0.4.0 gave each of its two saves `save_ms`.
#[test]
#[should_panic(expected = "three saves do not fit")]
fn known_issue_a_run_that_fills_its_period_gives_each_save_the_time_of_one_sync() {
    let mut class = canyon(40, 2_000.0, 40).class;
    (class.save_ms, class.stated) = (5_000, Some(Stated::period(15)));
    let save_s = Timing::of(&class).save_ns() / 1_000_000_000;
    assert!(save_s >= 5, "three saves do not fit");
}

#[test]
fn a_camp_of_forty_is_counted_and_the_relays_that_are_down_are_named() {
    let scenario = canyon(40, 2_000.0, 40);
    let mut sim = fleet(&scenario);
    assert_eq!(
        counted(&mut sim, &scenario.rovers()).result["relays_down"],
        json!([])
    );
    let mut down = [1, 17].map(|it| relays(&scenario)[it]);
    down.sort();
    down.iter().for_each(|&id| sim.crash(id));
    let decision = counted(&mut sim, &scenario.rovers());
    assert_eq!(decision.result["relays_down"], json!(down));
    assert_eq!(decision.excluded, [0; 0]);
}

#[test]
fn a_rover_is_counted_although_its_listener_dies_after_the_echo() {
    let scenario = canyon(40, 2_000.0, 1);
    for rover in (0..40).step_by(5) {
        let mut sim = fleet(&scenario);
        let reservation = loop {
            sim.step(&mut ());
            if let Some(&(listener, ..)) = sim.node(rover).unwrap().reservations().first() {
                break listener;
            }
        };
        sim.crash(scenario.fence().unwrap().stations[usize::from(reservation)].id);
        counted(&mut sim, &scenario.rovers());
    }
}

#[test]
fn a_relay_that_was_moved_is_named() {
    assert_moves_are_named(&[(5, 100.0), (0, 100.0), (0, 40.0), (5, 30.0)]);
}

#[test]
#[should_panic(expected = "8 m after 5 runs")]
fn known_issue_so_is_one_that_has_moved_by_less_than_its_fix_s_error() {
    assert_moves_are_named(&[(5, 8.0)]);
}

#[test]
fn its_fix_names_it_at_once_from_just_beyond_its_survey_s_bound() {
    let scenario = canyon(20, 2_000.0, 1);
    for moved in [9, 12, 13].map(|it| relays(&scenario)[it]) {
        for (moved_m, named) in [(20.0, vec![moved]), (8.0, vec![moved]), (4.9, vec![])] {
            let mut sim = fleet(&scenario);
            let mut place = scenario.stations[usize::from(moved)].place;
            place.y_m += moved_m;
            sim.medium().move_station(moved, place);
            let down = &counted(&mut sim, &scenario.rovers()).result["relays_down"];
            assert_eq!(*down, json!(named), "{moved_m} m");
        }
    }
}

#[test]
fn two_listeners_that_slide_off_are_named_alone_and_serve_again_once_they_are_back() {
    let scenario = canyon(12, 600.0, 1);
    let (mut sim, mut listeners) = (fleet(&scenario), relays(&scenario));
    listeners.retain(|&id| scenario.stations[usize::from(id)].colour.is_some());
    let moved = &mut listeners[1..3];
    moved.sort_unstable();
    (0..4).for_each(|_| _ = sim.play_run(&mut ()));
    for (moved_m, named) in [(60.0, &*moved), (0.0, &[])] {
        for &id in &*moved {
            let mut place = scenario.stations[usize::from(id)].place;
            place.y_m += moved_m;
            sim.medium().move_station(id, place);
        }
        for _ in 0..12 {
            sim.play_run(&mut ());
            let mut all = scenario.ids_of(Role::Relay);
            all.retain(|&id| sim[id].node.has_moved());
            assert_eq!(all, named);
        }
    }
    counted(&mut sim, &scenario.rovers());
}

#[test]
fn on_a_fence_with_no_covers_a_fix_shuts_no_cell() {
    let mut scenario = canyon(20, 2_000.0, 1);
    scenario.stations.truncate(20);
    scenario.impairments.channel = quiet_mesh_scenario::Channel::Sinr;
    scenario.lay_fence().unwrap();
    let mut sim = fleet(&scenario);
    for id in relays(&scenario) {
        let mut place = scenario.stations[usize::from(id)].place;
        place.y_m += 8.0;
        sim.medium().move_station(id, place);
    }
    assert_eq!(
        counted(&mut sim, &scenario.rovers()).result["relays_down"],
        json!([])
    );
}

/// Each case is the runs before a move, and its metres. The fixes are too poor to show any.
fn assert_moves_are_named(cases: &[(usize, f64)]) {
    let mut scenario = canyon(20, 2_000.0, 1);
    scenario.impairments.position_error_m = 1e6;
    let mut listeners = relays(&scenario).split_off(12);
    listeners.retain(|&id| scenario.stations[usize::from(id)].colour.is_some());
    for &(first_runs, moved_m) in cases {
        for &moved in &listeners[..2] {
            let (mut sim, mut place) = (
                fleet(&scenario),
                scenario.stations[usize::from(moved)].place,
            );
            // Across the floor, where a listener's own paths hardly change.
            place.y_m += moved_m;
            (0..first_runs).for_each(|_| _ = sim.play_run(&mut ()));
            sim.medium().move_station(moved, place);
            (0..12).for_each(|_| _ = sim.play_run(&mut ()));
            let down = &counted(&mut sim, &scenario.rovers()).result["relays_down"];
            assert_eq!(*down, json!([moved]), "{moved_m} m after {first_runs} runs");
        }
    }
}

#[test]
fn a_missed_result_arrives_although_every_relay_has_lost_power_since() {
    let scenario = canyon(40, 2_000.0, 1);
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    counted(&mut sim, &rovers);
    sim.pause(0);
    let missed = counted(&mut sim, &rovers[1..]);
    relays(&scenario)
        .into_iter()
        .for_each(|id| sim.restart(id).unwrap());
    sim.resume(0);
    for _ in 0..4 {
        counted(&mut sim, &rovers);
    }
    assert_eq!(
        sim.node(0).unwrap().learned(1, &sim[0].store).unwrap(),
        Some(missed)
    );
}

#[test]
fn after_an_abort_a_rover_knows_how_many_were_heard_and_how_far() {
    let scenario = canyon(60, 4_000.0, 1);
    let (mut sim, relays) = (fleet(&scenario), relays(&scenario));
    let (kept, lost) = relays.split_at(relays.len() / 3);
    lost.iter().for_each(|&id| sim.crash(id));
    let run = sim.play_run(&mut ());
    let report = |id| sim.node(id).unwrap().status().last_run.unwrap();
    let reports = Vec::from_iter(scenario.rovers().into_iter().map(report));
    assert!(
        scenario
            .rovers()
            .iter()
            .all(|&id| decision(&sim, id, run).is_none())
    );
    assert!(reports.iter().any(|it| it.stall == Some(Stall::NoRollCall)));
    let told = reports
        .iter()
        .find(|it| it.stall == Some(Stall::TooFewRelays))
        .unwrap();
    assert_eq!(told.relays_heard, Some(kept.len()));
    assert!((1..60).contains(&told.rovers_heard.unwrap()));
    let down = told.relays_down.iter().flatten();
    assert_eq!(
        down.filter(|it| relays.contains(it)).count(),
        relays.len() - kept.len()
    );
}

/// A fleet whose state is that of so many `sites`, whether or not its class has room for that.
pub fn cramped(scenario: &Scenario, sites: StationId) -> Sim {
    let algorithm = Catalog::default().resolve(&["census".into(), "sites".into()]);
    let mut sim = Sim::new(&player::setup(scenario, algorithm.unwrap(), 1).unwrap());
    (0..sites)
        .for_each(|id| _ = sim.submit(id, 0, &Input::new("site", Change::Set(1 + u32::from(id)))));
    sim
}

/// Restarts every rover, wipes one in `wiped`, and gives each one more. Returns the runs until all count.
fn runs_to_recover(scenario: &Scenario, sites: StationId, wiped: StationId) -> Run {
    let mut sim = cramped(scenario, sites);
    let (rovers, rng) = (scenario.rovers(), &mut SmallRng::seed_from_u64(1));
    let tallies = Vec::from_iter(rovers.iter().map(|&id| {
        let tally = rng.random::<u32>() & !1;
        sim.submit(id, 0, &Input::add(tally));
        let priority = Change::Set(rng.random_range(0..128));
        sim.submit(id, 0, &Input::new("priority", priority));
        u64::from(tally)
    }));
    (0..2).for_each(|_| _ = sim.play_run(&mut ()));
    for &id in &rovers {
        sim.crash(id);
        if id % wiped == 0 {
            sim[id].store = MemoryStore::default();
        }
        sim.restart(id).unwrap();
        sim.tell_time(id);
        sim.submit(id, 0, &Input::add(1));
    }
    let all_count = (1..10).find(|_| {
        let run = sim.play_run(&mut ());
        let first = decision(&sim, 0, run).expect("it commits");
        assert!((rovers.iter()).all(|&id| decision(&sim, id, run).as_ref() == Some(&first)));
        let members = Vec::from_iter(rovers.iter().filter(|id| !first.excluded.contains(id)));
        let sum: u64 = members.iter().map(|&&id| tallies[id as usize] + 1).sum();
        let season_sum = tallies.iter().sum::<u64>() + members.len() as u64;
        assert_eq!(
            [&first.result["sum"], &first.result["season_sum"]],
            [sum, season_sum]
        );
        first.excluded.is_empty()
    });
    all_count.expect("every claim is granted in the end")
}

#[test]
fn a_proposal_that_is_cut_for_length_puts_claims_off_and_loses_no_input() {
    let mut scenario = canyon(200, 4_000.0, 1);
    // A longer one has time for a longer proposal.
    scenario.class.period_s = 10;
    assert_eq!(runs_to_recover(&scenario, 0, 7), 2);
    assert_eq!(runs_to_recover(&scenario, 150, 7), 2);
    assert!(runs_to_recover(&scenario, 175, 2) > 2, "nothing was cut");
}

/// Stations of two versions must not read each other's frames wrongly. If this changes, raise the
/// core's `FRAME_LAYOUT` too.
#[test]
fn the_frames_of_two_runs_are_pinned() {
    let mut sim = Sim::new(&player::setup(&canyon(12, 1_000.0, 1), Arc::new(Census), 1).unwrap());
    let mut frames = blake3::Hasher::new();
    for run in 0..2 {
        sim.submit(3, run, &Input::new("tally", Change::Add(1_000)));
        sim.play_run(&mut on_frames(|_, it| _ = frames.update(it)));
        assert_eq!(
            decision(&sim, 0, run).unwrap().result["sum"],
            1_000 * (run + 1)
        );
    }
    assert_eq!(&frames.finalize().to_hex()[..16], "1c9ff5e60273bf91");
}
