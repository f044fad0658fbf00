//! Epochs that `provision --after` makes and `rekey` gives to some of the stations.

use quiet_mesh_client::{Fate, Submission};
use quiet_mesh_station::{OperatorFolder, RosterChanges, Secret, announce};
use serde_json::{Value, json};

use crate::common::run;
use crate::fleet::{Fleet, ROVERS};
use crate::succession::AIR;

impl Fleet {
    fn takes_inputs(&self, id: usize) -> bool {
        let line = format!("submit fleet/station-{id} --add 0");
        run(self.dir(), &line).status.success()
    }
}

/// The added rovers are switched on before the first step is made, while it waits, or never.
#[test]
fn a_doubling_is_undone_in_two_steps_that_lose_no_run() {
    for on_before in [1, 4, u64::MAX] {
        let mut fleet = Fleet::huddled();
        fleet.change_scenario(|it| {
            it.stations = [&it.stations[..]; 2].concat();
            (it.class.stations, it.class.max_degree) = (2 * ROVERS, 2 * ROVERS);
        });
        fleet.make("wrong", "fleet", 1, AIR);
        fleet.give(0..ROVERS, "wrong/announcement --catch-up");
        fleet.start_channel("virtual");
        for run in 1..=16 {
            for id in (ROVERS..2 * ROVERS).filter(|_| run == on_before) {
                fleet.field_hardware(id, "wrong");
                fleet.start_station(id);
            }
            (0..ROVERS).for_each(|id| {
                fleet.await_epoch(id, 1 + u32::from(run >= 9) + u32::from(run >= 16))
            });
            if run == 4 {
                let line = "provision mesh --out all --after wrong --first-run 9 --retire";
                fleet.refuses(&format!("{line} 8,9,10,11,12,13,14,15"), "keep 1 more");
                fleet.make(
                    "most",
                    "wrong",
                    9,
                    "--over-the-air --retire 9,10,11,12,13,14,15",
                );
                fleet.give([0], "most");
            } else if run == 11 {
                let line = "provision mesh --out rest --after most --first-run 16 --over-the-air --retire 8";
                fleet.refuses(line, "--via");
                fleet.run(&format!("{line} --via fleet/station-0"));
                fleet.give([0], "rest");
            }
            fleet.play_through(run);
            assert_eq!(fleet.result(0, run)["sum"], 255, "run {run} of {on_before}");
        }
    }
}

#[test]
fn a_rover_that_a_later_epoch_retires_stays_with_the_fleet_until_then_and_no_longer() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 12, AIR);
    fleet.give([0, 4], "first");
    fleet.play(1..=12);
    fleet.make("second", "first", 18, "--over-the-air --retire 4");
    fleet.give([0], "second");
    fleet.play(13..=17);
    assert_eq!(fleet.result(4, 17)["count"], ROVERS);
    fleet.play(18..=19);
    assert!(!fleet.takes_inputs(4));
    fleet.restart(4);
    assert!(!fleet.takes_inputs(4) && fleet.takes_inputs(5));
    assert_eq!(fleet.status(4)["epoch"], 1);
    fleet.make("third", "second", 500, AIR);
    fleet.refuses(
        "rekey fleet/station-4 --from third/announcement --catch-up",
        "retired",
    );
    fleet.restart(4);
    assert!(!fleet.takes_inputs(4));
}

#[test]
fn rovers_that_the_fleet_went_on_without_wait_for_the_epoch_that_reinstates_them() {
    let mut fleet = Fleet::huddled();
    fleet.make(
        "without",
        "fleet",
        2,
        "--retire 3,4,5,6,7 --without-old-quorum",
    );
    fleet.make("with", "without", 5, "--reinstate 3,4,5,6,7");
    (0..3).for_each(|id| drop(fleet.stations.remove(&id)));
    fleet.give(3..ROVERS, "with");
    fleet.restart(3);
    fleet.play(1..=3);
    assert_eq!(fleet.result(3, 3), Value::Null);
    assert!(fleet.alarms(4).contains("waits for epoch 2"));
}

#[test]
fn a_station_that_knows_that_it_has_missed_a_ground_is_silent_until_it_has_it() {
    let mut fleet = Fleet::provision("apertures");
    fleet.start("virtual");
    let ground = "line,x_m,y_m,width_m\n0,0,0,50\n0,660,0,50\n";
    std::fs::write(fleet.dir().join("mesh/ground.csv"), ground).unwrap();
    fleet.make("missed", "fleet", 1, AIR);
    // Up to 0.15.0 a later epoch left the ground out, if every station seemed to have followed.
    let mut roster: serde_json::Value =
        serde_json::from_str(&fleet.dir.read("missed/roster.json")).unwrap();
    roster["ledger"]["moved"].take();
    fleet.write("missed/roster.json", &roster.to_string());
    let missed = OperatorFolder::open(&fleet.dir().join("missed")).unwrap();
    let changes = RosterChanges::default();
    let (mut later, site) = (missed.roster.clone(), missed.site().unwrap());
    later.not_before = 2;
    let (later, out) = (
        later.after(&missed.roster, &changes).unwrap(),
        fleet.dir().join("later"),
    );
    announce(
        &out,
        &missed,
        &later,
        site.as_ref(),
        Secret::Random,
        &changes,
    )
    .unwrap();
    fleet.stations.retain(|&id, _| id == 0);
    fleet.refuses("rekey fleet/station-0 --from later --catch-up", "missed");
    fleet.play(0..=2);
    assert!(!fleet.tap(1).is_empty() && fleet.tap(2).is_empty());
    fleet.give([0], "missed --catch-up");
    fleet.await_epoch(0, 2);
    fleet.play(3..=4);
    assert!(!fleet.tap(4).is_empty());
}

#[test]
fn a_statistic_of_the_priority_is_added_and_keeps_every_priority() {
    let mut fleet = Fleet::huddled();
    fleet.run("submit fleet/station-2 --field priority --set 127");
    fleet.change_scenario(|it| it.algorithms.push("max:priority".into()));
    fleet.make("next", "fleet", 10, AIR);
    fleet.give([0], "next");
    fleet.play(1..=9);
    (0..ROVERS).for_each(|id| fleet.await_epoch(id, 1));
    fleet.restart(2);
    fleet.play(10..=12);
    let result = fleet.result(0, 12);
    assert_eq!(
        json!([result["sum"], result["max:priority"]["value"]]),
        json!([255, 127])
    );
    fleet.make("last", "next", 30, AIR);
    fleet.give([0], "last");
}

#[test]
fn an_epoch_that_is_forced_on_one_relay_does_not_cut_the_fence() {
    let fleet = Fleet::counted_fence();
    fleet.play(1..=1);
    fleet.make("now", "fleet", 1, AIR);
    for id in [0, ROVERS] {
        let line = format!("rekey fleet/station-{id} --from now --catch-up");
        fleet.refuses(&line, "do not have this epoch");
    }
    fleet.erase("now");
    fleet.make("soon", "fleet", 3, AIR);
    let line = format!("rekey fleet/station-{ROVERS} --from soon --catch-up");
    fleet.run(&line);
    fleet.play(2..=20);
    let mut others = fleet.stations.keys().filter(|&&id| id != ROVERS);
    assert!(others.all(|&id| fleet.status(id)["epoch"] == fleet.status(0)["epoch"]));
    assert!((2..=20).all(|run| fleet.result(4, run)["count"].as_u64() >= Some(7)));
}

#[test]
fn an_epoch_that_is_forced_after_the_last_deadline_stays_at_one_relay_and_commits_if_all_get_it() {
    let fleet = Fleet::counted_fence();
    fleet.make("now", "fleet", 1, AIR);
    fleet.give([ROVERS], "now --catch-up");
    fleet.play(1..=12);
    assert!((1..=12).all(|run| fleet.result(4, run)["count"].as_u64() >= Some(7)));
    let mut others = fleet.stations.keys().filter(|&&id| id != ROVERS);
    assert!(others.all(|&id| fleet.status(id)["epoch"] == 0));
    fleet.make("next", "now", 13, AIR);
    fleet.give(0..fleet.stations.len(), "next --catch-up");
    (0..fleet.stations.len()).for_each(|id| fleet.await_epoch(id, 2));
    fleet.play(13..=13);
    assert_eq!(fleet.result(4, 13)["sum"], 255);
}

#[test]
fn an_epoch_that_is_forced_on_nearly_all_reaches_the_rest_once_it_has_committed() {
    let fleet = Fleet::counted_fence();
    fleet.make("soon", "fleet", 2, AIR);
    let told = fleet.stations.keys().copied().filter(|&id| id != 4);
    fleet.give(told, "soon --catch-up");
    fleet.play_until(1..40, |_| fleet.status(4)["epoch"] == 1);
}

#[test]
fn a_stopped_relay_that_is_forced_into_an_epoch_draws_no_neighbour_after_it() {
    let mut fleet = Fleet::counted_fence();
    assert_eq!(force_on_a_stopped_relay(&mut fleet, ROVERS, 1, 7), [0]);
}

#[test]
fn an_epoch_that_is_forced_on_a_stopped_relay_does_not_spread_part_of_the_way() {
    let mut fleet = Fleet::empty();
    fleet.run("generate canyon --length 4000 --stations 80 --faults 0 --out mesh");
    fleet.run("provision mesh --out fleet");
    fleet.start("virtual");
    fleet.play(0..=0);
    assert_eq!(force_on_a_stopped_relay(&mut fleet, 80, 2, 76), [1]);
}

/// Returns the epochs that the other stations end in.
fn force_on_a_stopped_relay(
    fleet: &mut Fleet,
    relay: usize,
    first_run: u64,
    members: u64,
) -> Vec<Value> {
    fleet.make("soon", "fleet", first_run, AIR);
    fleet.stations.remove(&relay);
    fleet.give([relay], "soon --catch-up");
    fleet.start_station(relay);
    for run in 1..=20 {
        fleet.play_through(run);
        let count = fleet.result(4, run)["count"].as_u64();
        assert!(
            count >= Some(members),
            "the fleet is split in run {run}: {count:?}"
        );
    }
    let others = fleet.stations.keys().filter(|&&id| id != relay);
    let mut epochs = Vec::from_iter(others.map(|&id| fleet.status(id)["epoch"].take()));
    epochs.dedup();
    epochs
}

#[test]
fn with_no_fence_an_epoch_that_is_too_soon_begins_late_and_splits_nothing() {
    for options in ["soon", "soon --catch-up"] {
        let mut fleet = Fleet::provision("one-speaker");
        fleet.count_each();
        fleet.make("soon", "fleet", 2, AIR);
        fleet.give([0], options);
        fleet.play_until(1..14, |run| {
            assert!(
                fleet.result(4, run)["count"].as_u64() >= Some(7),
                "run {run}"
            );
            (0..ROVERS).all(|id| fleet.status(id)["last_commit"]["epoch"] == 1)
        });
    }
}

#[test]
fn a_fleet_that_was_caught_up_passes_its_epoch_on_to_those_whom_its_quorum_needs() {
    let fleet = Fleet::counted_fence();
    fleet.make("soon", "fleet", 2, AIR);
    let told = fleet
        .stations
        .keys()
        .copied()
        .filter(|&id| id >= ROVERS / 2);
    fleet.give(told, "soon --catch-up");
    fleet.play_until(1..40, |run| {
        run > 1 && fleet.result(7, run)["count"] == ROVERS
    });
}

#[test]
fn an_abort_tells_how_many_rovers_an_earlier_roster_needs() {
    let mut fleet = Fleet::provision("one-speaker");
    fleet.count_each();
    // Its five rovers have a quorum of four, and the fleet's eight one of five.
    fleet.make("next", "fleet", 1, "--retire 5 6 7");
    fleet.stations.retain(|id, _| !(4..ROVERS).contains(id));
    fleet.give(fleet.stations.keys().copied(), "next");
    fleet.await_all_in(1);
    fleet.play(1..=2);
    let report = crate::common::json(fleet.dir(), "result fleet/station-0 --run 2 --wait");
    let told = ["rovers_heard", "rovers_needed"].map(|it| &report["abort"][it]);
    assert_eq!(told, [4, 5]);
}

#[test]
fn a_station_that_was_off_for_two_epochs_by_hand_joins_the_second() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 2, "");
    fleet.give(0..ROVERS, "first");
    fleet.stations.remove(&7);
    fleet.play(1..=2);
    fleet.make("second", "first", 4, "");
    fleet.give(0..ROVERS, "second");
    fleet.play(3..=4);
    fleet.start_station(7);
    fleet.await_epoch(7, 2);
    fleet.play_until(5..9, |run| fleet.result(0, run)["sum"] == 255);
}

#[test]
fn on_apertures_two_runs_are_enough_for_a_forced_epoch() {
    let mut fleet = Fleet::provision("apertures");
    fleet.count_each();
    fleet.make("soon", "fleet", 3, AIR);
    fleet.give([0], "soon --catch-up");
    fleet.play(1..=3);
    assert!((0..ROVERS).all(|id| fleet.status(id)["epoch"] == 1));
}

/// Rover 3 takes 500 out of reach, and is replaced through run `last`. Then its hardware is given the id
/// again. Returns the first run with it back.
fn give_an_id_back(last: u64, [before, meanwhile]: [fn(&Fleet); 2]) -> (Fleet, u64) {
    let mut fleet = Fleet::huddled();
    fleet.run("steer air cut 3");
    let client = fleet.client(3);
    let receipt = client
        .submit(&Submission::add(500).key("k"))
        .unwrap()
        .receipt;
    std::fs::write(fleet.dir().join("receipt"), json!(receipt).to_string()).unwrap();
    before(&fleet);
    fleet.play(1..=1);
    fleet.stations.remove(&3);
    fleet.run("steer air heal");
    fleet.make("wrong", "fleet", 6, "--over-the-air --replace 3");
    fleet.give([0], "wrong");
    fleet.play(2..=5);
    fleet.rename("fleet/station-3", "original");
    fleet.rename("wrong/station-3", "fleet/station-3");
    fleet.tell_in_force(3, "wrong");
    fleet.start_station(3);
    fleet.play(6..=last.min(8));
    meanwhile(&fleet);
    fleet.play(9..=last);
    assert_eq!(fleet.result(0, last)["count"] == ROVERS, last > 6);
    let alarms = fleet.alarms(3);
    assert!(alarms.contains("or this is new hardware"), "{alarms}");

    fleet.stations.remove(&3);
    fleet.rename("fleet/station-3", "replacement");
    fleet.rename("original", "fleet/station-3");
    fleet.make("right", "wrong", 14, "--over-the-air --replace 3");
    fleet.give([0], "right");
    fleet.play(last + 1..=13);
    fleet.give([3], "right/station-3");
    fleet.start_station(3);
    let run = fleet.play_until(14..20, |run| fleet.result(0, run)["count"] == ROVERS);
    (fleet, run)
}

#[test]
fn a_rover_whose_replacement_was_never_counted_keeps_its_uncounted_input() {
    let (fleet, run) = give_an_id_back(6, [|_| (); 2]);
    let sum = &fleet.result(0, run)["sum"];
    assert_eq!(sum, 755, "the original's input is dropped");
}

#[test]
fn a_rover_whose_replacement_was_counted_has_its_uncounted_input_sent_again() {
    let (fleet, run) = give_an_id_back(9, [|_| (); 2]);
    assert_eq!(fleet.result(0, run)["sum"], 255);
    let alarms = fleet.alarms(3);
    assert!(alarms.contains("has dropped 1 of") && !alarms.contains("wiped"));
    let client = fleet.client(3);
    let receipt = serde_json::from_slice(&std::fs::read(fleet.dir().join("receipt")).unwrap());
    let tracked = client.track(&receipt.unwrap(), Some("k"), 0, Default::default());
    assert_eq!(tracked.unwrap().fate, Fate::Unknown { run });
    let mut again = Submission::add(500).key("k");
    assert!(client.submit(&again).is_err());
    again.replaces = Some(1);
    assert!(client.submit(&again).is_err());
    fleet.run("dropped fleet/station-3 --resend --other replacement");
    fleet.play(run + 1..=run + 1);
    assert_eq!(fleet.result(0, run + 1)["sum"], 755);
    assert_eq!(fleet.status(3)["alarms"], json!([]));
}

#[test]
fn a_dropped_correction_that_nothing_covers_holds_up_no_later_input() {
    fn correct(fleet: &Fleet, key: &str) {
        let tally = &fleet.status(3)["input"][0]["value"];
        fleet.run(&format!(
            "submit fleet/station-3 --add -{tally} --key {key}"
        ));
    }
    let before = |fleet: &Fleet| {
        correct(fleet, "fix");
        fleet.run("submit fleet/station-3 --add 1 --key later");
    };
    let meanwhile = |fleet: &Fleet| correct(fleet, "fix-again");
    let (fleet, _) = give_an_id_back(9, [before, meanwhile]);
    let output = run(
        fleet.dir(),
        "dropped fleet/station-3 --json --resend --other replacement",
    );
    let rows: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    let steps = Value::from_iter(rows.iter().map(|it| it["now"].clone()));
    assert_eq!(steps, json!(["resent", "refused", "resent"]));
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn one_command_sends_dropped_inputs_again_so_that_each_counts_once() {
    let before = |fleet: &Fleet| {
        fleet.run("submit fleet/station-3 --add 1000 --key resent");
        fleet.client(3).submit(&Submission::add(2000)).unwrap();
    };
    let meanwhile = |fleet: &Fleet| {
        fleet.copy("fleet/station-3", "early-copy");
        fleet.run("submit fleet/station-3 --add 1000 --key resent");
    };
    let (mut fleet, joined) = give_an_id_back(9, [before, meanwhile]);
    fleet.restart(3);
    let dropped = |options: &str| {
        let output = run(
            fleet.dir(),
            format!("dropped fleet/station-3 --json {options}").trim_end(),
        );
        let rows: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
        let rows = rows
            .iter()
            .map(|it| json!([it["key"], it["add"], it["now"]]));
        (Value::from_iter(rows), output.status.success())
    };
    let listed = json!([
        ["k", 500, "listed"],
        ["resent", 1000, "listed"],
        [null, 2000, "listed"]
    ]);
    assert_eq!(dropped(""), (listed, false));
    assert!(fleet.alarms(3).contains("has dropped 3 of"));
    fleet.refuses("dropped fleet/station-3 --resend", "--other");
    for other in ["fleet/station-2", "fleet/station-3"] {
        fleet.refuses(
            &format!("dropped fleet/station-3 --resend --other {other}"),
            "another machine",
        );
    }

    // A copy from before the replacement's last run may lack a key that was counted.
    let (rows, _) = dropped("--resend --other early-copy");
    assert!(
        rows.as_array().unwrap().iter().all(|it| it[2] == "doubted"),
        "{rows}"
    );

    // Only the replacement's log can show what was sent there, and only by a key.
    let checked = "--resend --other replacement";
    let done = json!([
        ["k", 500, "resent"],
        ["resent", 1000, "counted-elsewhere"],
        [null, 2000, "doubted"]
    ]);
    assert_eq!(dropped(checked), (done, false));
    assert_eq!(dropped(checked), (json!([[null, 2000, "doubted"]]), false));
    assert_eq!(
        dropped("--resend --unchecked"),
        (json!([[null, 2000, "resent"]]), true)
    );
    assert_eq!(dropped("--resend --unchecked"), (json!([]), true));
    assert_eq!(
        dropped("--resend --unchecked --key k --key resent"),
        (json!([]), true)
    );
    fleet.refuses("dropped fleet/station-3 --key typo", "is listed");
    fleet.play(joined + 1..=joined + 2);
    // Its own client comes back to it too.
    fleet.run("submit fleet/station-3 --add 500 --key k --wait");
    assert_eq!(fleet.result(0, joined + 2)["sum"], 255 + 3500);
    assert_eq!(fleet.status(3)["alarms"], json!([]));
}
