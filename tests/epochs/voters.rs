//! Who has the vote, as a fleet is upgraded, chooses among its relays, and loses or gains its fence.

use std::fs;
use std::ops::Range;

use quiet_mesh_core::{Role, ScheduleKind};
use quiet_mesh_station::Folder;
use quiet_mesh_testing::wait_until;
use serde_json::{Value, json};

use crate::common::process::Process;
use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};

impl Fleet {
    fn stop(&mut self, ids: Range<usize>) {
        self.stations.retain(|id, _| !ids.contains(id));
    }

    /// The `count` and `season_sum` that rover 0 tells of `run`, or why that aborted.
    fn census(&self, run: u64) -> Value {
        self.play_through(run);
        let report = json!(self.client(0).run(run).unwrap());
        match &report["result"] {
            Value::Null => report["abort"]["reason"].clone(),
            result => json!([result["count"], result["season_sum"]]),
        }
    }

    fn take_fence_out_of_scenario(&self) {
        self.change_scenario(|it| {
            for relay in &mut it.stations[ROVERS..] {
                (relay.role, relay.duty, relay.colour) = (Role::Retired, None, None);
            }
            (it.class.schedule, it.class.fence) = (ScheduleKind::OneSpeaker, None);
        });
    }

    fn voters(&self) -> Value {
        self.status(0)["last_commit"]["voters"].take()
    }
}

/// `fleet-of-0.14.0.sh` played it through run 16, which counted 255. Rovers 1 and 2 have taken 21,000 since.
#[test]
fn the_relays_of_0_14_0_get_the_vote_from_its_rovers() {
    let mut fleet = Fleet::unpacked("fleet-of-0.14.0");
    fleet.start_channel("virtual");
    // The last relay is dead, and the others restart before they have seen a run.
    let (all, relay) = (0..fleet.scenario().stations.len() - 1, ROVERS);
    all.clone().for_each(|id| fleet.switch_on(id));
    all.clone().for_each(|id| fleet.await_epoch(id, 4));
    (relay..all.end).for_each(|id| fleet.restart(id));
    assert_eq!(fleet.status(relay)["voting"], "votes");
    fleet.stop(3..7);
    assert_eq!([17, 18].map(|run| fleet.census(run)), ["too-few-rovers"; 2]);
    // Unpacked folders are copies, so it takes all of them.
    (3..7).for_each(|id| fleet.start_station(id));
    assert_eq!(
        [19, 20].map(|run| fleet.census(run)),
        [json!([0, 255]), json!([8, 21_255])]
    );
    assert_eq!(fleet.result(0, 19)["follows"], 16);
    assert_eq!(fleet.voters()["is_fixed"], true);
    fleet.stop(1..ROVERS);
    assert_eq!(fleet.census(21), json!([1, 21_255]));
}

#[test]
fn a_relay_says_that_it_is_behind_and_votes_only_once_it_has_saved_its_mark() {
    let mut fleet = in_the_field();
    let (relay, root) = (ROVERS, fleet.dir().join("fleet"));
    let folder = Folder::of(&root, relay as u16);
    let standing = |fleet: &Fleet| {
        let metrics = fleet.client(relay).metrics().unwrap();
        let gauge = |name| metrics.contains(&format!("quiet_mesh_{name}{{station=\"{relay}\"}} 1"));
        let has_alarm = fleet.alarms(relay).contains("no quorum");
        json!([
            fleet.status(relay)["voting"],
            gauge("voting"),
            gauge("behind"),
            has_alarm
        ])
    };
    let sound = json!(["votes", true, false, false]);
    assert_eq!(standing(&fleet), sound);
    fleet.stop(relay..relay + 1);
    // The second start must still know.
    folder.wipe().unwrap();
    (0..2).for_each(|_| fleet.restart(relay));
    assert_eq!(standing(&fleet), json!(["behind", false, true, true]));
    // From now on every run needs it.
    let quorum = fleet.status(0)["quorum"].as_u64().unwrap() as usize;
    fleet.stop(relay + quorum..usize::MAX);
    assert_eq!(
        (fleet.census(2)[1].take(), standing(&fleet)),
        (json!(255), sound)
    );

    // Its mark stands in for the second copy.
    fleet.stop(relay..relay + 1);
    let log = folder.path().join("identity/own-entry");
    fs::remove_file(&log)
        .and_then(|()| fs::create_dir(&log))
        .unwrap();
    fleet.start_station(relay);
    assert_eq!(fleet.census(3)[1], 255);
    assert!(fleet.alarms(relay).contains("own-entry is not up to date"));
    fs::remove_dir(log).unwrap();

    fleet.stop(relay..relay + 1);
    fleet.start_station(relay);
    let mark = folder.path().join("identity/mark");
    fs::remove_file(&mark)
        .and_then(|()| fs::create_dir(&mark))
        .unwrap();
    assert_eq!(fleet.census(4), "too-few-votes");
    assert_eq!(standing(&fleet), json!(["cannot-save", false, false, true]));
}

#[test]
fn a_fence_whose_disks_all_go_back_at_night_says_so_and_goes_on_from_any_rover_of_the_last_shift() {
    for is_wiped in [false, true] {
        let mut fleet = in_the_field();
        let relays = ROVERS..fleet.stations.len();
        // A station that runs may rename a file under the copy.
        fleet.stations.values().for_each(Process::pause);
        fleet.copy("fleet", "old");
        fleet.stations.values().for_each(Process::resume);
        fleet.run("submit fleet/station-7 --add 1000");
        fleet.play_through(2);
        fleet.stop(0..ROVERS);
        fleet.play(3..=4);
        fleet.stop(relays.clone());
        for id in relays.clone() {
            let [old, own] =
                ["old", "fleet"].map(|it| Folder::of(&fleet.dir().join(it), id as u16));
            own.wipe().unwrap();
            if !is_wiped {
                own.roll_back(&old.store()).unwrap();
                let [from, to] = [old, own].map(|it| it.path().join("identity/own-entry"));
                fs::copy(from, to).unwrap();
            }
            fleet.start_station(id);
        }
        fleet.play(5..=6);
        assert_eq!(fleet.status(ROVERS)["voting"], "behind");
        assert!(fleet.alarms(ROVERS).contains("no quorum"));
        fleet.start_station(0);
        assert_eq!(fleet.census(7), json!([1, 1255]), "wiped: {is_wiped}");
        assert_eq!(fleet.result(0, 7)["follows"], 2);
    }
}

#[test]
fn one_whose_last_run_only_a_dead_rover_has_is_forced_on() {
    let mut fleet = in_the_field();
    let (relays, root) = (ROVERS..fleet.stations.len(), fleet.dir().join("fleet"));
    fleet.stop(0..7);
    fleet.play_through(2);
    fleet.stop(7..relays.end);
    (relays.clone()).for_each(|id| Folder::of(&root, id as u16).wipe().unwrap());
    (0..7).chain(relays).for_each(|id| fleet.start_station(id));
    assert_eq!(fleet.census(3), "too-few-disks");
    assert!(
        fleet.alarms(0).contains("among them [7]"),
        "{}",
        fleet.alarms(0)
    );
    // With no rover on, it must not go on from nothing.
    fleet.stop(0..7);
    fleet.run(&format!("fleet force fleet --via fleet/station-{ROVERS}"));
    fleet.play(4..=7);
    assert_eq!(fleet.status(ROVERS)["epoch"], 1);
    (0..7).for_each(|id| fleet.start_station(id));
    fleet.play_until(8..14, |run| fleet.result(0, run)["count"] == 7);
    assert_eq!(
        json!(fleet.client(0).latest_run().unwrap())["result"]["season_sum"],
        255
    );
}

#[test]
fn a_lost_operator_key_costs_no_run_that_only_the_relays_hold() {
    let mut fleet = in_the_field();
    fleet.stop(0..7);
    fleet.run("submit fleet/station-7 --add 1000");
    fleet.play(2..=3);
    fleet.stop(7..ROVERS);
    fs::remove_file(fleet.dir().join("fleet/operator-key")).unwrap();
    let rovers_go = |from: &str, to: &str| {
        for id in 0..ROVERS {
            let [from, to] = [from, to].map(|it| fleet.dir().join(format!("{it}/station-{id}")));
            fs::rename(from, to).unwrap();
        }
    };
    let line = "provision mesh --out next --after fleet --first-run 6 --retire 7";
    fs::create_dir(fleet.dir().join("field")).unwrap();
    rovers_go("fleet", "field");
    fleet.refuses(line, "only a rover has the key");
    rovers_go("field", "fleet");
    fleet.run(line);
    fleet.give((0..7).chain(fleet.stations.keys().copied()), "next");
    fleet.play(4..=7);
    fleet.start_station(0);
    assert_eq!(fleet.census(8), json!([1, 1255]));
}

#[test]
fn no_relay_whose_files_are_gone_holds_up_a_theft() {
    let fleet = in_the_field();
    // The root is among them.
    let (middle, mut run) = (ROVERS.midpoint(fleet.stations.len()), 2);
    for relay in middle - 1..=middle + 1 {
        fleet.erase(&format!("fleet/station-{relay}/identity"));
    }
    let due = fleet.change("stolen fleet 7")["first_run"]
        .as_u64()
        .unwrap();
    while run <= due {
        fleet.play_through(run);
        run += 1;
    }
    assert_eq!(fleet.status(0)["epoch"], 1);
}

#[test]
fn a_change_chooses_which_relays_vote() {
    let mut fleet = in_the_field();
    let (relays, chosen) = (ROVERS..fleet.stations.len(), ROVERS..ROVERS + 4);
    fleet.refuses(
        &format!("fleet voters fleet 8,9,3 {VIA}"),
        "does not stand in the fence",
    );
    let line = format!("fleet voters fleet 8,9,10,11 {VIA} --wait --json");
    let mut command = Process::start(fleet.dir(), &line, "log");
    wait_until(|| fleet.dir.read("log").contains("Waiting"));
    let run = 4;
    fleet.play(2..=run);
    assert!(command.0.try_wait().unwrap().is_none());
    fleet.play_through(run + 1);
    assert!(command.0.wait().unwrap().success());
    assert!(fleet.dir.read("log").contains("\"stage\":\"in-force\""));
    assert_eq!(
        fleet.voters(),
        json!({"epoch": 1, "is_fixed": true, "quorum": 3})
    );
    assert_eq!(fleet.status(chosen.end)["voting"], "no-vote");
    // The choice outlasts other changes.
    let run = fleet.see_through(run + 2, &fleet.change("retire fleet 7"));
    fleet.stop(ROVERS..ROVERS + 2);
    assert_eq!(fleet.census(run + 1), "too-few-relays");
    (ROVERS..ROVERS + 2).for_each(|id| fleet.start_station(id));
    assert_eq!(fleet.census(run + 2), json!([7, 255]));
    let run = fleet.see_through(run + 3, &fleet.change("voters fleet --all"));
    fleet.play_through(run + 1);
    fleet.stop(ROVERS..ROVERS + 2);
    assert_eq!(fleet.census(run + 2)[1], 255);
    assert_eq!(fleet.status(0)["voters"], relays.len());
}

#[test]
fn no_epoch_by_hand_takes_the_fence_away_and_then_waits_for_every_rover() {
    let mut fleet = in_the_field();
    fleet.stop(7..8);
    fleet.take_fence_out_of_scenario();
    let line = format!("provision mesh --out next --after fleet {VIA} --first-run 4 --unfenced");
    fleet.refuses(&line, "`fleet apply --unfenced`");
    fleet.run(&format!("{line} --without-old-quorum"));
    fleet.give(0..7, "next");
    fleet.stop(ROVERS..usize::MAX);
    fleet.play(2..=4);
    assert_eq!(fleet.census(5), json!([7, 255]));
}

#[test]
fn a_fleet_loses_its_fence_and_gains_another_with_a_rover_away() {
    let mut fleet = in_the_field();
    fleet.stop(7..8);
    let fenced = fleet.scenario();
    fleet.take_fence_out_of_scenario();
    let is_in = |fleet: &Fleet, epoch: u32| fleet.status(0)["last_commit"]["epoch"] == epoch;
    fleet.change("apply fleet mesh --unfenced");
    let run = fleet.play_until(2..10, |_| is_in(&fleet, 1));
    assert_eq!(fleet.voters(), json!({"epoch": 1, "quorum": 5}));
    assert_eq!(fleet.census(run + 1), json!([7, 255]));

    fleet.stop(ROVERS..usize::MAX);
    fleet.change_scenario(|it| *it = fenced.clone());
    let relays = Vec::from_iter((ROVERS..fenced.stations.len()).map(|it| it.to_string())).join(",");
    let first_run = run + 3;
    fleet.run(&format!("provision mesh --out next --after fleet/epoch-1 {VIA} --first-run {first_run} --reinstate {relays}"));
    fleet.give(0..7, "next");
    fleet.play_through(first_run - 1);
    for id in ROVERS..fenced.stations.len() {
        fleet.field_hardware(id, "next");
        fleet.switch_on(id);
    }
    fleet.await_all_in(2);
    let run = fleet.play_until(first_run..first_run + 3, |_| is_in(&fleet, 2));
    fleet.stop(1..7);
    assert_eq!(fleet.census(run + 1), json!([1, 255]));
}
