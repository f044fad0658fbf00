//! One change at a time: a command waits for another, and no theft is lost to a rival.

use std::{fs, thread};

use quiet_mesh_testing::{eventually, wait_until};
use serde_json::{Value, json};

use crate::common::process::Process;
use crate::common::run;
use crate::field::{VIA, in_a_dense_field, in_the_field};
use crate::fleet::{Fleet, ROVERS};
use crate::succession::AIR;

impl Fleet {
    /// Plays from `next_run` until a command has ended. Returns what it told last, and the last run.
    pub fn change_while_playing(&self, next_run: u64, line: &str) -> (Value, u64) {
        let line = format!("fleet {line} {VIA} --json");
        let mut command = Process::start(self.dir(), &line, "change.log");
        self.await_sight_by(&mut command, "change.log");
        let run = self.play_until(next_run..next_run + 400, |_| {
            self.await_sight_by(&mut command, "change.log")
        });
        let said = self.dir.read("change.log");
        assert!(command.0.wait().unwrap().success(), "{said}");
        let mut told = said.lines().rev().map(serde_json::from_str);
        (told.find_map(Result::ok).unwrap(), run)
    }

    /// Returns true once a `command` has ended, or false once its `log` says that it waits for what station 0 has yet to do.
    fn await_sight_by(&self, command: &mut Process, log: &str) -> bool {
        eventually(|| {
            let (status, said) = (self.status(0), self.dir.read(log));
            let last = said.lines().rfind(|it| it.starts_with("Waiting"));
            let (next, own) = (&status["next_epoch"]["epoch"], &status["epoch"]);
            let uncommitted = Some(own).filter(|&it| *it != status["last_commit"]["epoch"]);
            let reasons = [
                format!("epoch {next} "),
                format!("in epoch {} yet", uncommitted.unwrap_or(next)),
                format!("run {} did not", status["last_run"]),
            ];
            let waits = last.is_some_and(|last| reasons.iter().any(|it| last.contains(it)));
            (command.0.try_wait().unwrap().map(|_| true)).or(waits.then_some(false))
        })
    }
}

#[test]
fn a_theft_takes_three_runs_though_the_next_commits_another_change() {
    for (other, via) in [("replace fleet 5", 0), ("add fleet new.csv", ROVERS)] {
        let mut fleet = in_the_field();
        fleet.write("new.csv", "x_m,y_m\n10,0\n");
        let other = fleet.change(other);
        fleet.play_through(2);
        let line = format!("fleet stolen fleet 3 --via fleet/station-{via} --json --no-wait");
        let mut theft = Process::start(fleet.dir(), &line, "log");
        wait_until(|| fleet.dir.read("log").contains("Waiting"));
        fs::remove_file(fleet.dir().join(format!("fleet/station-{via}/api.sock"))).unwrap();
        wait_until(|| fleet.client(via).status().is_ok());
        fleet.play_through(3);
        assert!(theft.0.wait().unwrap().success());
        assert!(fleet.dir.read("log").contains("\"repeat\":false"));
        fleet.see_through(4, &other);
        fleet.play_through(5);
        assert_eq!(fleet.status(0)["last_commit"]["epoch"], 2);
        assert!(fleet.result(3, 5).is_null() && fleet.result(0, 5)["sum"] == 255 - 8);
    }
}

#[test]
fn thefts_that_are_reported_between_two_runs_take_force_together() {
    let mut fleet = in_the_field();
    fleet.change("stolen fleet 3");
    fleet.change("stolen fleet 4");
    let last = fleet.change(&format!("stolen fleet {ROVERS}"));
    let again = fleet.change("stolen fleet 3");
    assert_eq!(
        [&again["repeat"], &again["epoch"]],
        [&json!(true), &last["epoch"]]
    );
    let run = fleet.see_through(2, &last);
    assert_eq!(
        (run, &fleet.result(7, run)["sum"]),
        (4, &json!(255 - 8 - 16))
    );
}

#[test]
fn a_theft_races_no_change_that_another_station_is_about_to_hand_in() {
    for other in ["replace fleet 4", "stolen fleet 4 --no-wait"] {
        let fleet = in_the_field();
        fleet.run(&format!("fleet {other} --via fleet/station-1"));
        let (theft, _) = fleet.change_while_playing(2, "stolen fleet 3 --no-wait");
        fleet.play(4..=5);
        assert_eq!(fleet.status(0)["last_commit"]["epoch"], 2);
        assert!(
            fleet
                .roster("fleet/epoch-2")
                .is_child_of(&fleet.roster("fleet/epoch-1")),
            "{theft}"
        );
    }
}

#[test]
#[should_panic(expected = "the theft is slow")]
fn known_issue_such_a_theft_takes_three_runs() {
    let fleet = in_the_field();
    fleet.run("fleet replace fleet 4 --via fleet/station-1");
    let (theft, _) = fleet.change_while_playing(2, "stolen fleet 3 --no-wait");
    assert!(theft["first_run"] == 4, "the theft is slow");
}

#[test]
fn nor_one_that_has_spread_late() {
    let fleet = in_the_field();
    fleet.run("fleet stolen fleet 4 --via fleet/station-1 --no-wait");
    fleet.run("steer air cut 1");
    fleet.play(2..=4);
    fleet.run("steer air heal");
    fleet.play_through(5);
    wait_until(|| fleet.status(0)["next_epoch"]["epoch"] == 1);
    fleet.change_while_playing(6, "stolen fleet 3 --no-wait");
    fleet.play(7..=8);
    assert_eq!(fleet.result(0, 8)["sum"], 255 - 8 - 16);
}

#[test]
fn a_theft_is_no_repeat_of_a_replacement_and_shuts_the_spare_out_too() {
    for id in [3, ROVERS] {
        let fleet = in_the_field();
        fleet.change(&format!("replace fleet {id}"));
        let (theft, _) = fleet.change_while_playing(2, &format!("stolen fleet {id}"));
        assert_eq!(theft["repeat"], false);
        assert!(!fleet.opens(&format!("fleet/epoch-1/station-{id}"), "fleet/epoch-2"));
    }
}

#[test]
fn the_theft_of_a_retired_rover_makes_no_epoch() {
    let fleet = in_the_field();
    fleet.make("without", "fleet", 4, "--over-the-air --retire 3");
    fleet.give([0], "without");
    fleet.play(2..=5);
    let told = fleet.change("stolen fleet 3 --wait");
    assert_eq!(
        json!([told["epoch"], told["stage"]]),
        json!([1, "in-force"])
    );
}

#[test]
fn commands_that_overlap_keep_each_other_s_changes() {
    let fleet = in_the_field();
    let run = thread::scope(|scope| {
        let change = |line| fleet.run(&format!("fleet {line} {VIA}"));
        let lines = ["stolen fleet 3", "retire fleet 4 --wait", "stolen fleet 5"];
        let commands = lines.map(|it| scope.spawn(move || change(it)));
        fleet.play_until(2..40, |_| {
            let have_ended = || commands.iter().all(|it| it.is_finished());
            let is_busy = |it: Value| {
                !it["next_epoch"].is_null() || it["last_commit"]["epoch"] != it["epoch"]
            };
            wait_until(|| have_ended() || is_busy(fleet.status(0)));
            have_ended() && fleet.status(0)["next_epoch"].is_null()
        })
    });
    fleet.play_through(run + 1);
    assert_eq!(fleet.result(0, run + 1)["sum"], 255 - 8 - 16 - 32);
}

#[test]
fn a_theft_is_signed_again_if_a_run_spreads_its_rival_before_it_is_handed_over() {
    for other in ["stolen fleet 5", "retire fleet 5"] {
        let fleet = in_the_field();
        fleet.change(other);
        // The command has chosen to go ahead by the time that it waits for this folder.
        let out = fleet.dir().canonicalize().unwrap().join("fleet/epoch-2");
        fs::create_dir(&out).unwrap();
        let folder = fs::File::open(&out).unwrap();
        folder.lock().unwrap();
        let mut theft = Process::start(
            fleet.dir(),
            &format!("fleet stolen fleet 3 {VIA} --no-wait"),
            "log",
        );
        wait_until(|| {
            let open = fs::read_dir(format!("/proc/{}/fd", theft.0.id())).unwrap();
            (open.flatten()).any(|it| it.path().read_link().is_ok_and(|it| it == out))
        });
        theft.pause();
        fleet.play_through(2);
        folder.unlock().unwrap();
        theft.resume();
        wait_until(|| fleet.dir.read("log").contains("passes it on"));
        fleet.play_until(3..12, |run| {
            fleet.await_sight_by(&mut theft, "log");
            fleet.result(0, run)["sum"] == 255 - 8 - 32
        });
        assert!(theft.0.wait().unwrap().success());
    }
}

#[test]
fn a_change_that_another_station_was_given_is_not_undone_by_the_next() {
    let fleet = in_the_field();
    fleet.run("fleet stolen fleet 3 --via fleet/station-7 --no-wait");
    fleet.change_while_playing(2, "retire fleet 4");
    assert_eq!(fleet.roster("fleet/epoch-2").retired, [3, 4]);
}

#[test]
fn a_theft_goes_ahead_of_a_distant_change_and_says_that_this_is_dropped() {
    let mut fleet = in_the_field();
    fleet.make("season", "fleet", 60, "--over-the-air --new-season");
    fleet.give([0], "season");
    fleet.refuses(&format!("fleet replace fleet 3 {VIA}"), "due with run 60");
    let theft = fleet.change("stolen fleet 3");
    assert!(theft["crew"].to_string().contains("is dropped"), "{theft}");
    let run = fleet.see_through(2, &theft);
    assert_eq!(fleet.result(0, run)["season_sum"], 255);
    assert!(fleet.status(0)["next_epoch"].is_null());
}

#[test]
fn a_theft_signs_the_change_that_it_has_overtaken_again_and_that_is_made_once() {
    for (other, expected) in [
        ("season fleet", json!([1, [3]])),
        ("retire fleet 5", json!([0, [3, 5]])),
        ("replace fleet 3", json!([0, [3]])),
    ] {
        let fleet = in_the_field();
        fleet.change(other);
        let line = format!("fleet stolen fleet 3 {VIA} --json");
        let mut theft = Process::start(fleet.dir(), &line, "log");
        wait_until(|| fleet.dir.read("log").contains("Waiting"));
        fleet.play(2..=4);
        assert!(theft.0.wait().unwrap().success());
        assert_eq!(fleet.result(0, 4)["sum"], 255 - 8);
        let said = fleet.dir.read("log");
        let last: Value = serde_json::from_str(said.lines().last().unwrap()).unwrap();
        assert_eq!(
            json!([last["epoch"], last["stage"]]),
            json!([2, "in-force"])
        );
        fleet.play(5..=7);
        if other == "season fleet" {
            fleet.refuses(&format!("fleet {other} {VIA}"), "has taken force");
        }
        let status = fleet.change("status fleet");
        assert_eq!(
            json!([status["season"], status["retired"]]),
            expected,
            "{said}"
        );
    }
}

#[test]
fn so_does_its_repeat_if_it_was_stopped_or_it_says_that_the_change_has_lapsed() {
    for (last, season, words) in [(4, 1, "gave way"), (30, 0, "so repeat its command")] {
        let fleet = in_the_field();
        fleet.change("season fleet");
        let line = format!("fleet stolen fleet 3 {VIA}");
        let theft = Process::start(fleet.dir(), &line, "log");
        wait_until(|| fleet.dir.read("log").contains("Waiting"));
        drop(theft);
        fleet.play(2..=last);
        let mut repeat = Process::start(fleet.dir(), &line, "again");
        assert!(repeat.0.wait().unwrap().success());
        let said = fleet.dir.read("again");
        assert!(said.contains(words), "{said}");
        fleet.play(last + 1..=last + 3);
        assert_eq!(fleet.change("status fleet")["season"], season);
    }
}

#[test]
#[should_panic(expected = "the change is dropped")]
fn known_issue_so_does_a_theft_that_does_not_wait() {
    let fleet = in_the_field();
    fleet.change("season fleet");
    fleet.change("stolen fleet 3");
    fleet.play(2..=8);
    assert_eq!(fleet.result(0, 8)["count"], 7);
    let season = fleet.change("status fleet")["season"].take();
    assert_eq!(season, 1, "the change is dropped");
}

#[test]
fn a_theft_goes_ahead_of_a_retirement_that_is_due_with_the_same_run() {
    let mut fleet = in_the_field();
    fleet.announce(4, "--retire 5");
    let run = fleet.see_through(2, &fleet.change("stolen fleet 3"));
    fleet.play_through(run + 1);
    assert_eq!(fleet.result(5, run + 1)["sum"], 255 - 8);
}

#[test]
fn a_theft_that_waits_signs_before_the_other_commands_that_wait() {
    let fleet = in_the_field();
    fleet.change("rename fleet 1 Ada");
    fleet.play_through(2);
    let waiting = |line: &str, log: &str| {
        let command = Process::start(fleet.dir(), &format!("fleet {line} {VIA}"), log);
        wait_until(|| fleet.dir.read(log).contains("Waiting"));
        command
    };
    let _season = waiting("season fleet", "season.log");
    let mut theft = waiting("stolen fleet 3", "theft.log");
    // It is never seen again.
    theft.0.kill().unwrap();
    fleet.play(3..=5);
    assert_eq!(fleet.result(0, 5)["sum"], 255 - 8);
    assert_eq!(fleet.roster("fleet/epoch-2").retired, [3]);
}

#[test]
fn a_theft_that_loses_beyond_a_break_is_signed_again() {
    let fleet = in_the_field();
    fleet.back_up("other/fleet");
    let line = format!("fleet stolen other/fleet 3 {VIA} --wait");
    let mut loser = Process::start(fleet.dir(), &line, "log");
    wait_until(|| fleet.dir.read("log").contains("is due with"));
    fleet.run("steer air cut 0");
    fleet.run("fleet stolen fleet 4 --via fleet/station-7 --no-wait");
    fleet.play(2..=5);
    fleet.run("steer air heal");
    let run = fleet.play_until(6..30, |_| {
        fleet.await_sight_by(&mut loser, "log");
        fleet.status(0)["last_commit"]["epoch"] == 2
    });
    assert!(
        loser.0.wait().unwrap().success(),
        "{}",
        fleet.dir.read("log")
    );
    assert_eq!(fleet.result(0, run)["sum"], 255 - 8 - 16);
}

#[test]
fn a_long_move_that_a_theft_goes_ahead_of_is_signed_again() {
    let fleet = in_the_field();
    fleet.write("ground.csv", "x_m,y_m\n0,0\n7000,0\n");
    let line = format!("fleet move fleet --ground ground.csv {VIA} --wait");
    let mut command = Process::start(fleet.dir(), &line, "log");
    wait_until(|| fleet.dir.read("log").contains("is due with"));
    let spare = format!("fleet/epoch-1/station-{}", fleet.stations.len());
    fleet.copy(&spare, "void");
    assert_eq!(fleet.change("stolen fleet 3")["first_run"], 4);
    fleet.play(2..=4);
    assert_eq!(fleet.result(0, 4)["sum"], 255 - 8);
    wait_until(|| fleet.status(0)["next_epoch"]["epoch"] == 3);
    fleet.play_until(5..40, |_| fleet.status(0)["last_commit"]["epoch"] == 3);
    assert!(command.0.wait().unwrap().success());
    let [first, again] = ["fleet/epoch-1", "fleet/epoch-3"].map(|it| fleet.roster(it));
    assert_eq!((again.fence, again.retired), (first.fence, vec![3]));
    assert!(!fleet.has(&spare) && !fleet.opens("void", "fleet/epoch-3"));
}

#[test]
fn no_change_is_made_over_the_air_while_a_round_by_hand_waits() {
    let fleet = in_the_field();
    fleet.make("hand", "fleet", 6, "");
    fleet.give(1..fleet.stations.len(), "hand");
    fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "goes by hand");
    fleet.give([0], "hand");
    fleet.play(2..=6);
    assert_eq!(fleet.change("stolen fleet 3")["epoch"], 2);
}

#[test]
fn a_theft_by_hand_brings_a_distant_round_forward() {
    let fleet = in_the_field();
    fleet.make("hand", "fleet", 500, "");
    fleet.give(0..fleet.stations.len(), "hand");
    fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "provision --after");
    fleet.make("sooner", "hand", 3, "--retire 3");
    fleet.give((0..fleet.stations.len()).filter(|&it| it != 3), "sooner");
    fleet.play(2..=4);
    assert_eq!(fleet.result(0, 4)["sum"], 255 - 8);
}

#[test]
fn a_rover_that_is_cut_off_takes_no_change() {
    for fleet in [Fleet::huddled(), in_the_field()] {
        fleet.run("steer air cut 0");
        fleet.play_through(2);
        assert!(fleet.result(0, 2).is_null());
        for wait in ["--no-wait", "--wait"] {
            fleet.refuses(&format!("fleet stolen fleet 3 {VIA} {wait}"), "cut off");
        }
        fleet.run("fleet stolen fleet 3 --via fleet/station-1 --no-wait");
    }
}

#[test]
fn a_rover_that_was_retired_by_its_role_is_replaced() {
    let mut fleet = in_the_field();
    fleet.change_scenario(|it| it.stations[3].role = quiet_mesh_core::Role::Retired);
    fleet.announce(4, "");
    fleet.play(2..=4);
    let run = fleet.see_through(5, &fleet.change("replace fleet 3"));
    fleet.play_until(run + 1..run + 4, |run| fleet.result(0, run)["sum"] == 255);
}

#[test]
fn a_rover_is_stolen_by_the_name_that_the_change_under_way_gives_it() {
    let fleet = in_the_field();
    fleet.write("new.csv", "name,x_m,y_m\nAda,300,5\n");
    fleet.change("add fleet new.csv");
    let (theft, _) = fleet.change_while_playing(2, "stolen fleet Ada");
    assert_eq!(theft["changes"]["retired"], json!([fleet.stations.len()]));
}

#[test]
fn a_theft_via_a_station_that_the_change_under_way_retires_changes_nothing() {
    let fleet = in_the_field();
    fleet.make("planned", "fleet", 500, &format!("{AIR} --retire 0"));
    fleet.give([1], "planned");
    fleet.play_until(2..9, |_| fleet.alarms(0).contains("cannot join"));
    let output = run(fleet.dir(), &format!("fleet stolen fleet 3 {VIA}"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("--via another"));
    assert!(!fleet.has("fleet/epoch-2"));
}

impl Fleet {
    /// The exit status of `fleet status` for that copy of the operator's folder.
    fn status_code(&self, copy: &str) -> Option<i32> {
        let output = run(self.dir(), &format!("fleet status {copy} {VIA}"));
        output.status.code()
    }
}

#[test]
fn a_theft_that_has_lost_fails_the_status_until_the_next_change_carries_it() {
    let fleet = in_the_field();
    fleet.back_up("other/fleet");
    fleet.run("fleet stolen other/fleet 6 --via fleet/station-5 --no-wait");
    fleet.run("steer air cut 5");
    fleet.change("stolen fleet 7");
    assert_eq!(fleet.status_code("fleet"), Some(1));
    fleet.play(2..=4);
    assert_eq!(
        ["fleet", "other/fleet"].map(|it| fleet.status_code(it)),
        [0, 1].map(Some)
    );
    assert_eq!(fleet.change("status other/fleet")["stolen"], json!([6]));
    let rename = fleet.change("rename other/fleet 1 Ada");
    assert_eq!(rename["changes"]["retired"], json!([6]));
    fleet.play(5..=7);
    assert_eq!(fleet.status_code("other/fleet"), Some(0));
    assert!(fleet.result(6, 7).is_null());
}

#[test]
fn a_theft_via_a_station_that_has_just_woken_names_the_hardware_of_today() {
    let mut fleet = in_the_field();
    fleet.stations.remove(&1);
    let run = fleet.see_through(2, &fleet.change("replace fleet 3"));
    fleet.switch_on(1);
    fleet.refuses(
        "fleet stolen fleet 3 --via fleet/station-1",
        "is listed as stolen",
    );
    let run = fleet.see_through(run + 1, &fleet.change("season fleet"));
    assert!(fleet.result(3, run).is_null());
}

#[test]
fn a_theft_does_not_race_a_change_that_a_repeat_has_given_to_a_second_station() {
    let fleet = in_the_field();
    fleet.change("season fleet");
    fleet.run("fleet season fleet --via fleet/station-4");
    let (theft, _) = fleet.change_while_playing(2, "stolen fleet 3 --no-wait");
    let roster = fleet.roster(theft["out"].as_str().unwrap());
    assert_eq!((roster.season, roster.retired), (1, vec![3]));
}

#[test]
fn a_theft_outlives_the_replacement_that_it_waits_behind() {
    let fleet = in_the_field();
    fleet.change("replace fleet 3");
    fleet.copy("fleet/epoch-1/station-3", "spare");
    fleet.change("stolen fleet 3");
    let last = fleet.change("stolen fleet 5");
    assert!(!fleet.opens("spare", last["out"].as_str().unwrap()));
    fleet.play(2..=4);
    assert_eq!(fleet.result(0, 4)["sum"], 255 - 8 - 32);
}

#[test]
fn a_round_by_hand_bars_changes_wherever_its_keys_are_and_a_late_one_gives_way_to_a_theft() {
    let fleet = in_the_field();
    fleet.make("stick/keys", "fleet", 4, "");
    fleet.refuses(&format!("fleet season fleet {VIA}"), "goes by hand");
    fleet.play(2..=4);
    fleet.refuses(&format!("fleet season fleet {VIA}"), "goes by hand");
    fleet.change("stolen fleet 3");
    fleet.play(5..=7);
    assert_eq!(fleet.change("season fleet")["epoch"], 3);
}

#[test]
fn a_fence_that_cannot_commit_takes_no_change_that_posts_would_notice() {
    let mut fleet = in_a_dense_field();
    let quorum = fleet.status(0)["quorum"].as_u64().unwrap() as usize;
    fleet.stations.retain(|&id, _| id < ROVERS + quorum - 1);
    fleet.play_through(2);
    let via = format!("--via fleet/station-{ROVERS}");
    fleet.refuses(&format!("fleet season fleet {via}"), "did not commit");
    fleet.run(&format!("fleet stolen fleet 3 {via} --no-wait"));
}

#[test]
fn no_command_hands_in_a_change_that_is_long_overdue() {
    let mut fleet = in_the_field();
    fleet.run("fleet season fleet --via fleet/station-5");
    fleet.stations.remove(&5);
    fleet.play(2..=28);
    fleet.result(0, 28);
    fleet.restart(0);
    let run = fleet.see_through(29, &fleet.change("retire fleet 5"));
    assert_eq!(fleet.result(0, run)["season_sum"], 255);
}

#[test]
fn nor_a_forced_vote_that_the_fleet_has_done_without() {
    let mut fleet = in_the_field();
    let gone = (ROVERS + fleet.stations.len()) / 2..fleet.stations.len();
    fleet.stations.retain(|id, _| !gone.contains(id));
    fleet.play_through(2);
    fleet.run(&format!("fleet force fleet --via fleet/station-{ROVERS}"));
    fleet.stations.remove(&ROVERS);
    gone.for_each(|id| fleet.start_station(id));
    let run = fleet.play_until(3..9, |run| !fleet.result(0, run).is_null());
    let run = fleet.see_through(run + 1, &fleet.change("stolen fleet 3"));
    assert!(fleet.result(3, run).is_null());
}

#[test]
fn a_theft_is_not_done_while_an_epoch_that_brings_the_hardware_can_take_force() {
    let fleet = in_the_field();
    fleet.make("stick/keys", "fleet", 4, "--replace 3");
    fleet.refuses(
        &format!("fleet stolen fleet 3 --joined 1 {VIA}"),
        "goes by hand",
    );
    assert_eq!(fleet.status_code("fleet"), Some(1));
    fleet.give(
        fleet.stations.keys().copied().filter(|&id| id != 3),
        "stick/keys",
    );
    fleet.play(2..=4);
    assert_eq!(fleet.status_code("stick/keys"), Some(1));
    assert_eq!(
        fleet.change("season stick/keys")["changes"]["retired"],
        json!([3])
    );
}

#[test]
fn a_theft_of_hardware_that_never_was_is_refused() {
    let mut fleet = in_the_field();
    let run = fleet.see_through(2, &fleet.change("season fleet"));
    fleet.see_through(run + 1, &fleet.change("replace fleet 3"));
    fleet.refuses(
        &format!("fleet stolen fleet 3 --joined 1 {VIA}"),
        "is from epoch 2",
    );
}

#[test]
fn a_theft_that_was_signed_with_no_list_is_still_owed() {
    let fleet = in_the_field();
    fleet.run("fleet stolen fleet 3 --via fleet/station-5 --no-wait");
    fleet.erase("fleet/stolen");
    assert_eq!(fleet.status_code("fleet"), Some(1));
}

#[test]
fn no_old_report_of_a_theft_shuts_out_the_hardware_that_has_mended_it() {
    let mut fleet = in_the_field();
    fleet.back_up("other/fleet");
    fleet.refuses(
        "fleet stolen other/fleet 3 --via nowhere",
        "is listed as stolen",
    );
    let killed = Process::start(fleet.dir(), &format!("fleet stolen fleet 3 {VIA}"), "log");
    wait_until(|| fleet.dir.read("log").contains("Waiting"));
    drop(killed);
    fleet.play(2..=4);
    fleet.see_through(5, &fleet.change("replace fleet 3"));
    fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "say --joined 2");
    fleet.refuses(
        &format!("fleet season other/fleet {VIA}"),
        "did not know of",
    );
    fs::remove_file(fleet.dir().join("other/fleet/stolen/3")).unwrap();
    assert_eq!(
        fleet.change("season other/fleet")["changes"]["retired"],
        json!([])
    );
}

#[test]
fn the_status_takes_no_epoch_for_in_force_that_no_run_has_committed() {
    let fleet = in_the_field();
    fleet.refuses("fleet stolen fleet 3 --via nowhere", "is listed as stolen");
    fleet.make("keys", "fleet", 3, "");
    fleet.give([0], "keys");
    fleet.play(2..=4);
    wait_until(|| fleet.status(0)["epoch"] == 1);
    assert_eq!(fleet.status_code("keys"), Some(1));
}

#[test]
fn a_change_that_its_station_gave_up_and_that_commits_after_all_is_not_made_again() {
    let fleet = in_the_field();
    fleet.back_up("other/fleet");
    fleet.run("fleet season fleet --via fleet/station-4");
    let mut repeat = Process::start(
        fleet.dir(),
        &format!("fleet season fleet {VIA} --wait"),
        "log",
    );
    wait_until(|| fleet.dir.read("log").contains("Waiting"));
    // The rival's number is higher.
    fleet.make("other/draft", "other/fleet", 4, AIR);
    fleet.erase("other/draft");
    fleet.make("other/rival", "other/fleet", 4, AIR);
    fleet.give([0], "other/rival");
    wait_until(|| fleet.dir.read("log").contains("given epoch 1 up"));
    fleet.run("steer air cut 0");
    fleet.play(2..=3);
    fleet.run("steer air heal");
    fleet.play_until(4..400, |_| repeat.0.try_wait().unwrap().is_some());
    let epochs = ["fleet/epoch-2", "fleet/epoch-3"];
    assert!(!epochs.iter().any(|it| fleet.has(it)) && fleet.status(4)["season"] == 1);
}

#[test]
fn a_repeat_waits_for_a_played_run_however_long_the_rest() {
    let mut fleet = in_the_field();
    fleet.change_scenario(|it| it.class.period_s *= 12);
    fleet.see_through(2, &fleet.change("retire fleet 3"));
    fleet.change("apply fleet mesh");
    fleet.play(5..=12);
    fleet.result(0, 12);
    fleet.restart(0);
    let mut repeat = Process::start(fleet.dir(), &format!("fleet stolen fleet 3 {VIA}"), "log");
    wait_until(|| fleet.dir.read("log").contains("Waiting"));
    fleet.play(13..=24);
    assert!(repeat.0.wait().unwrap().success());
    assert_eq!(fleet.dir.read("log").matches("Waiting").count(), 1);
}

#[test]
fn a_theft_with_no_station_is_not_pinned_to_hardware_that_never_joined() {
    let fleet = in_the_field();
    fleet.make("draft", "fleet", 4, "--over-the-air --replace 3");
    fleet.refuses("fleet stolen fleet 3 --via nowhere", "is listed as stolen");
    assert_eq!(
        fleet.change("season fleet")["changes"]["retired"],
        json!([3])
    );
}
