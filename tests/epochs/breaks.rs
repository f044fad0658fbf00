//! Changes that meet a break of the fence, a night or a rest.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use quiet_mesh_core::{PhaseKind, Time};
use quiet_mesh_radio::control::Control;
use quiet_mesh_testing::{LONG, wait_until};
use serde_json::json;

use crate::common::process::Process;
use crate::field::in_the_field;
use crate::fleet::{Fleet, ROVERS};

/// It stays with most of the fence.
const RELAY: usize = ROVERS + 6;

/// A rover that is added moves the runs to another part of the period.
#[test]
fn a_shift_that_was_off_for_any_changes_is_counted_in_its_first_run() {
    let (theft, add) = ("stolen fleet 3 --no-wait", "add fleet new.csv");
    for changes in [&[theft][..], &[add], &[add, theft, "add fleet more.csv"]] {
        let (mut fleet, mut run) = (in_the_field(), 2);
        fleet.write("new.csv", "x_m,y_m\n10,0\n");
        fleet.write("more.csv", &format!("x_m,y_m\n{}", "20,0\n".repeat(30)));
        fleet.run("submit fleet/station-7 --add 1000");
        // Rover 0 is only paused.
        fleet.stations.retain(|id, _| !(1..ROVERS).contains(id));
        let mut air = Control::connect(&fleet.dir().join("air"), LONG).unwrap();
        air.set_stopped(&[0], true).unwrap();
        for change in changes {
            let line = format!("fleet {change} --via fleet/station-{RELAY}");
            let told = crate::common::json(fleet.dir(), &line);
            let first_run = told["first_run"].as_u64().unwrap();
            fleet.play(run..=first_run);
            run = first_run + 1;
        }
        air.set_stopped(&[0], false).unwrap();
        (1..ROVERS).for_each(|id| fleet.switch_on(id));
        (0..ROVERS).for_each(|id| fleet.await_epoch(id, 0));
        // Its next start passes no deadline.
        wait_until(|| fleet.status(7)["last_run"] == run - 1);
        fleet.restart(7);
        fleet.await_epoch(7, 0);
        fleet.play_through(run);
        let sum = 1255 - 8 * u64::from(changes.contains(&theft));
        assert_eq!(fleet.result(0, run)["sum"], sum, "{changes:?}");
    }
}

/// Rover 7 has missed epoch 1. Its card takes most of the time that the class allows a sync, and it loses power late in
/// `run`. Returns its syncs.
fn catch_up_and_lose_power(fleet: &mut Fleet, run: u64) -> String {
    fleet.start_station(7);
    let pid = fleet.stations[&7].0.id();
    let line = format!(
        "-f -y -o syncs -etrace=fsync,fdatasync -einject=fsync,fdatasync:delay_exit=400000 -p {pid}"
    );
    let mut strace = Command::new("strace");
    strace.args(line.split(' ')).current_dir(fleet.dir());
    let mut strace = Process(strace.stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(strace.0.stderr.take().unwrap()).lines();
    assert!(said.next().unwrap().unwrap().contains("attached"));

    let timing = quiet_mesh_core::Timing::of(&fleet.roster("fleet/epoch-1").class);
    let is_late = |&it: &u64| timing.block_at(it).unwrap().kind == PhaseKind::VoterEntries;
    let slot = (0..).find(is_late).unwrap();
    let mut air = Control::connect(&fleet.dir().join("air"), LONG).unwrap();
    air.hold_at(Time::At { run, slot }).unwrap();
    assert!(air.wait_until(Time::At { run, slot }, LONG).unwrap());
    fleet.stations.remove(&7);
    strace.0.wait().unwrap();
    let syncs = std::fs::read_to_string(fleet.dir().join("syncs")).unwrap();
    assert!(!fleet.has("fleet/station-7/identity/epoch-1"));
    syncs
}

#[test]
fn a_rover_that_has_missed_a_change_makes_one_save_before_it_enters_and_restarts_in_that_epoch() {
    let mut fleet = in_the_field();
    fleet.run("submit fleet/station-7 --add 1000");
    fleet.stations.remove(&7);
    let change = fleet.change("season fleet");
    let run = fleet.see_through(2, &change) + 1;
    let syncs = catch_up_and_lose_power(&mut fleet, run);
    assert_eq!(syncs.matches("sync(").count(), 2, "{syncs}");
    fleet.run("bind fleet/station-7 --moved");

    fleet.start_station(7);
    assert_eq!(fleet.status(7)["epoch"], 1);
    fleet.play(run..=run + 1);
    let sums = [run, run + 1].map(|it| fleet.result(0, it)["sum"].take());
    assert_eq!(sums, [1000, 1000]);
}

/// The change adds a field, so the store makes no sense in the epoch before.
#[test]
fn a_folder_whose_epoch_only_its_store_names_is_read_in_that_and_takes_the_next_by_hand() {
    let mut fleet = in_the_field();
    fleet.stations.remove(&7);
    fleet.change_scenario(|it| it.algorithms.push("max".into()));
    let run = fleet.see_through(2, &fleet.change("apply fleet mesh")) + 1;
    catch_up_and_lose_power(&mut fleet, run);

    // That it gets so far shows that the log has opened.
    let line = "dropped fleet/station-0 --resend --other fleet/station-7";
    fleet.refuses(line, "another machine");
    assert!(!fleet.has("fleet/station-7/identity/epoch-1"));

    fleet.play_through(run);
    fleet.make("hand", "fleet/epoch-1", run + 2, "");
    fleet.give(fleet.stations.keys().copied().chain([7]), "hand");
    fleet.start_station(7);
    fleet.play(run + 1..=run + 3);
    assert_eq!(fleet.result(7, run + 3)["sum"], 255);
}

#[test]
fn an_added_rover_is_counted_in_its_epoch_s_first_run() {
    for has_restarted in [false, true] {
        let mut fleet = in_the_field();
        fleet.write("new.csv", "x_m,y_m\n10,0\n");
        let change = fleet.change("add fleet new.csv");
        let id = fleet.stations.len();
        fleet.field_hardware(id, change["out"].as_str().unwrap());
        fleet.start_station(id);
        has_restarted.then(|| fleet.restart(id));
        let run = change["first_run"].as_u64().unwrap();
        fleet.play(2..=run);
        assert_eq!(fleet.result(0, run)["count"], ROVERS + 1);
    }
}

/// The far side is longer than a relay's reach.
#[test]
fn the_first_run_after_a_mending_counts_the_side_that_has_missed_a_change() {
    let mut fleet = Fleet::empty();
    let rovers = String::from_iter((0..12).map(|it| format!("{},0\n", 250 + 500 * it)));
    fleet.write("rovers.csv", &format!("x_m,y_m\n{rovers}"));
    fleet.write("floor.csv", "x_m,y_m,width_m\n0,0,100\n6000,0,100\n");
    fleet.run("plan rovers.csv --range 250 --ground floor.csv --runs 0 --out mesh");
    fleet.run("provision mesh --out fleet");
    fleet.start("virtual");
    fleet.play(0..=1);
    let stations = fleet.scenario().stations;
    let (far, near): (Vec<_>, Vec<_>) =
        (0..stations.len()).partition(|&id| stations[id].place.x_m < 2_400.0);
    let far = Vec::from_iter(far.iter().map(usize::to_string));
    fleet.run(&format!("steer air cut {}", far.join(" ")));
    fleet.play(2..=3);
    let via = near[near.len() / 2];
    fleet.run(&format!("fleet season fleet --via fleet/station-{via}"));
    let run = 1 + fleet.play_until(4..10, |_| fleet.status(via)["last_commit"]["epoch"] == 1);
    fleet.run("steer air heal");
    fleet.play_through(run);
    let result = fleet.result(near[0], run);
    assert_eq!(
        json!([result["count"], result["relays_down"]]),
        json!([12, []])
    );
}

#[test]
fn an_add_begins_on_the_side_with_the_relays_and_the_other_follows_after_a_heal() {
    let (fleet, west, east) = broken();
    fleet.write("new.csv", "x_m,y_m\n100,0\n");
    fleet.run(&format!(
        "fleet add fleet new.csv --via fleet/station-{west}"
    ));
    fleet.play(4..=8);
    assert_eq!(
        [east, west].map(|id| fleet.status(id)["epoch"].take()),
        [0, 1]
    );
    fleet.run("steer air heal");
    fleet.play_until(9..21, |run| {
        let result = fleet.result(east, run);
        result["count"] == 16 && result["relays_down"] == json!([])
    });
}

#[test]
fn a_resting_fleet_is_silent_between_its_runs_counts_every_input_and_reports_a_theft() {
    let mut fleet = in_the_field();
    fleet.change_scenario(|it| it.class.period_s = 1800);
    assert_eq!(fleet.change("apply fleet mesh")["first_run"], 4);
    fleet.play(2..=4);
    fleet.run("submit fleet/station-2 --add 1000");
    fleet.play(5..=9);
    for run in 4..=9 {
        let is_played = run % 3 == 0;
        assert_eq!(fleet.tap(run).is_empty(), !is_played, "run {run}");
        let report = json!(fleet.client(5).run(run).unwrap());
        let told = json!([report["status"], report["result"]["sum"]]);
        let due = if is_played {
            json!(["committed", 1255])
        } else {
            json!(["no-record", null])
        };
        assert_eq!(told, due, "run {run}");
    }
    fleet.restart(5);
    fleet.await_epoch(5, 1);
    let export = fleet.run("result fleet/station-0 fleet/station-5 --all --csv");
    assert_eq!(
        (export.lines().count(), export.matches("committed").count()),
        (7, 6),
        "{export}"
    );
    assert!(
        fleet
            .run("status fleet/station-0 --metrics")
            .contains("runs_aborted_total{station=\"0\"} 0")
    );
    fleet.change("stolen fleet 3");
    fleet.play(10..=18);
    let sums = [12, 15, 18].map(|run| fleet.result(5, run)["sum"].take());
    assert_eq!(sums, [1255, 1255, 1255 - 8]);
}

/// After run 3. Returns a relay of the west, which has a quorum, and a rover of the east.
fn broken() -> (Fleet, usize, usize) {
    let mut fleet = Fleet::empty();
    fleet.run("generate canyon --stations 16 --length 800 --faults 0 --out mesh");
    fleet.run("provision mesh --out fleet");
    fleet.start("virtual");
    fleet.play(0..=1);
    let stations = fleet.scenario().stations;
    let mut row = Vec::from_iter(0..stations.len());
    row.sort_by(|&a, &b| stations[a].place.x_m.total_cmp(&stations[b].place.x_m));
    let quorum = quiet_mesh_core::quorum_of(stations.len() - 16);
    let relay = *row.iter().filter(|&&id| id >= 16).nth(quorum).unwrap();
    let west = row.iter().take_while(|&&id| id != relay).chain([&relay]);
    fleet.run(&format!(
        "steer air cut {}",
        Vec::from_iter(west.map(usize::to_string)).join(" ")
    ));
    fleet.play(2..=3);
    let rover = *row.iter().rfind(|&&id| id < 16).unwrap();
    assert!(fleet.result(rover, 3).is_null());
    (fleet, relay, rover)
}

#[test]
fn a_theft_on_one_side_of_a_break_and_a_rival_on_the_other_end_in_one_epoch() {
    let (fleet, west, east) = broken();
    fleet.run("provision mesh --out rival --after fleet --over-the-air --first-run 6");
    fleet.give([east], "rival");
    fleet.run(&format!(
        "fleet stolen fleet {} --via fleet/station-{west} --no-wait",
        east ^ 1
    ));
    fleet.play(4..=7);
    assert_eq!(
        [east, west].map(|id| fleet.status(id)["epoch"].take()),
        [0, 2]
    );
    fleet.run("steer air heal");
    fleet.play_until(8..20, |run| fleet.result(east, run)["count"] == 15);
}

/// Forces the vote on the small side, and returns the forced epoch's first run.
fn force_the_east(fleet: &Fleet) -> u64 {
    let stations = fleet.scenario().stations;
    let x_m = |&id: &usize| stations[id].place.x_m as i64;
    let relay = (16..stations.len()).max_by_key(x_m).unwrap();
    let line = format!("fleet force fleet --via fleet/station-{relay}");
    let forced = crate::common::json(fleet.dir(), &line);
    forced["first_run"].as_u64().unwrap()
}

#[test]
#[should_panic(expected = "the run has two results")]
fn known_issue_a_vote_that_is_forced_beside_a_quorum_gives_no_run_two_results() {
    let (fleet, _, east) = broken();
    let stations = fleet.scenario().stations;
    let west = (0..16).min_by_key(|&id| stations[id].place.x_m as i64);
    let run = force_the_east(&fleet) + 1;
    fleet.play(4..=run);
    let [west, east] = [west.unwrap(), east].map(|id| fleet.result(id, run));
    assert!(
        west.is_null() || east.is_null() || west == east,
        "the run has two results"
    );
}

#[test]
fn a_vote_that_is_forced_beside_a_quorum_raises_an_alarm_as_the_sides_meet() {
    for is_west_off in [false, true] {
        let (mut fleet, west, east) = broken();
        let stations = fleet.scenario().stations;
        let x_m = |id: usize| stations[id].place.x_m;
        let (western, eastern): (Vec<_>, Vec<_>) =
            (0..stations.len()).partition(|&id| x_m(id) <= x_m(west));
        fleet.run(&format!("submit fleet/station-{} --add 5", western[0]));
        fleet.play_through(4);
        (fleet.stations).retain(|id, _| !is_west_off || eastern.contains(id));
        let first_run = force_the_east(&fleet);
        let last_run = first_run + 1;
        fleet.play(5..=last_run);
        fleet.run("steer air heal");
        (western.iter().filter(|_| is_west_off)).for_each(|&id| fleet.start_station(id));
        let run = fleet.play_until(last_run + 1..last_run + 20, |run| {
            fleet.result(east, run)["count"] == 16
        });
        assert_eq!(fleet.result(east, run)["season_sum"], 5);
        let alarm = format!("forced from run {first_run}, but the earlier voters went on");
        for id in [western[0], west] {
            let alarms = fleet.alarms(id);
            assert_eq!(alarms.contains(&alarm), !is_west_off, "{id}: {alarms}");
        }
    }
}

#[test]
fn the_hardware_of_a_change_that_has_lost_hears_that_it_is_shut_out() {
    let mut fleet = in_the_field();
    fleet.run("provision mesh --out lost --after fleet --over-the-air --first-run 40 --replace 5");
    fleet.give([0], "lost");
    fleet.play(2..=3);
    fleet.change("stolen fleet 3");
    fleet.stations.remove(&5);
    fleet.field_hardware(5, "lost");
    fleet.start_station(5);
    fleet.play(4..=10);
    for _ in 0..2 {
        assert!(fleet.alarms(5).contains("has lost to"));
        fleet.restart(5);
    }
}

#[test]
fn a_change_that_a_rover_has_kept_while_it_was_off_gives_way_to_a_theft() {
    let mut fleet = in_the_field();
    let safe = "--out stale --after fleet --over-the-air --first-run 4";
    fleet.run(&format!("provision mesh {safe}"));
    fleet.give([5], "stale");
    fleet.stations.remove(&5);
    fleet.play(2..=5);
    fleet.change("stolen fleet 3");
    fleet.start_station(5);
    fleet.play(6..=9);
    assert_eq!(fleet.result(0, 9)["sum"], 255 - 8);
}

/// Rover 6 holds the first as a command, and rover 7 has heard of neither.
#[test]
fn rovers_that_are_two_epochs_behind_are_counted_at_once_beside_relays_that_are_one_behind() {
    let mut fleet = in_the_field();
    fleet.stations.remove(&7);
    let first = fleet.change("stolen fleet 3");
    fleet.play_through(2);
    fleet.stations.remove(&6);
    let run = fleet.see_through(3, &first);
    let stale = ROVERS + 1..ROVERS + 3;
    fleet.stations.retain(|id, _| !stale.contains(id));
    fleet.change("stolen fleet 4");
    fleet.play(run + 1..=run + 2);
    stale.chain(6..8).for_each(|id| fleet.start_station(id));
    fleet.play_through(run + 3);
    let result = fleet.result(0, run + 3);
    assert_eq!(
        json!([result["sum"], result["relays_down"]]),
        json!([255 - 8 - 16, []])
    );
}

#[test]
fn a_fence_that_loses_its_power_at_any_point_of_the_vote_on_a_change_commits_the_next_run() {
    use quiet_mesh_core::PhaseKind::{Count, Decision, Delivery};
    for kind in [Count, Decision, Delivery] {
        let mut fleet = in_the_field();
        fleet.change("stolen fleet 3");
        fleet.play_through(2);
        let timing = quiet_mesh_core::Timing::of(&fleet.roster("fleet").class);
        let slot = (0..).find(|&it| timing.block_at(it).unwrap().kind == kind);
        let (run, slot) = (3, slot.unwrap());
        let mut air = Control::connect(&fleet.dir().join("air"), LONG).unwrap();
        let time = quiet_mesh_core::Time::At { run, slot };
        assert!(
            air.hold_at(time)
                .and_then(|_| air.wait_until(time, LONG))
                .unwrap()
        );
        (ROVERS..fleet.stations.len()).for_each(|id| fleet.restart(id));
        fleet.play(3..=5);
        assert_eq!(fleet.result(0, 4)["season_sum"], 255, "{kind:?}");
        assert_eq!(fleet.result(0, 5)["sum"], 255 - 8, "{kind:?}");
    }
}

/// The small side of a break holds a change that no run has committed. One of its relays is told to catch up with
/// that, and starts again once its folder has been `altered`. Returns the epoch that a rover there is then in.
fn epoch_beside_a_relay_that_caught_up(alter: fn(&std::path::Path)) -> serde_json::Value {
    let (mut fleet, west, east) = broken();
    let line = format!("fleet season fleet --via fleet/station-{west}");
    crate::common::json(fleet.dir(), &line);
    // The large side never commits it either.
    fleet.stations.remove(&west);
    let stations = fleet.scenario().stations;
    let apart_m = |id: &usize| stations[*id].place.distance(stations[east].place) as i64;
    let relay = (16..stations.len()).min_by_key(apart_m).unwrap();
    fleet.give([east], "fleet/epoch-1/announcement");
    fleet.give([relay], "fleet/epoch-1/announcement --catch-up");
    fleet.play(4..=6);
    fleet.await_epoch(relay, 1);
    fleet.stations.remove(&relay);
    alter(
        &fleet
            .dir()
            .join(format!("fleet/station-{relay}/identity/epoch-1")),
    );
    fleet.start_station(relay);
    fleet.play(7..=12);
    fleet.status(east)["epoch"].take()
}

fn forget_the_visit(epoch: &std::path::Path) {
    std::fs::remove_file(epoch.join("caught-up")).unwrap();
}

#[test]
fn a_relay_sends_no_beacon_of_an_epoch_whose_commit_it_has_no_record_of() {
    assert_eq!(epoch_beside_a_relay_that_caught_up(forget_the_visit), 0);
}

#[test]
#[should_panic(expected = "it has begun")]
fn known_issue_a_thief_who_forges_that_record_starts_no_change_beyond_a_break() {
    let epoch = epoch_beside_a_relay_that_caught_up(|epoch| {
        forget_the_visit(epoch);
        std::fs::write(epoch.join("confirmed"), []).unwrap();
    });
    assert_eq!(epoch, 0, "it has begun");
}
