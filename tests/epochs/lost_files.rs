//! Stations that have lost files of their epoch.

use std::fs;

use quiet_mesh_testing::wait_until;

use crate::fleet::{Fleet, ROVERS};

#[test]
fn a_station_that_has_lost_its_epoch_takes_a_new_one_by_hand_and_keeps_its_other_files() {
    let mut fleet = Fleet::huddled();
    let identity = |fleet: &Fleet, id| fleet.dir().join(format!("fleet/station-{id}/identity"));
    // Rovers 1 and 2 go on running.
    for id in [3, 4, 5] {
        fleet.stations.remove(&id);
    }
    for (id, file) in [(1, "station.json"), (3, "keys"), (5, "station.json")] {
        fs::remove_file(identity(&fleet, id).join("epoch-0").join(file)).unwrap();
    }
    for id in [2, 4] {
        fs::remove_dir_all(identity(&fleet, id).join("epoch-0")).unwrap();
    }
    assert!(fleet.alarms(1).contains("give it a new epoch by hand"));

    fleet.make("next", "fleet", 4, "");
    fleet.refuses("rekey fleet/station-3 --from next", "epoch by hand");
    fleet.refuses(
        "rekey fleet/station-1 --from next/station-2",
        "is station 1",
    );
    for (id, words) in [
        (3, "is station 3"),
        (4, "to station 4"),
        (5, "to station 5"),
    ] {
        fleet.refuses(
            &format!("rekey fleet/station-{id} --from next/station-6"),
            words,
        );
    }
    fleet.run("provision mesh --out other --unfenced");
    fleet.refuses(
        "rekey fleet/station-4 --from other/station-4",
        "another fleet",
    );
    for id in 0..ROVERS {
        fleet.give([id], &format!("next/station-{id}"));
        assert!(identity(&fleet, id).join("own-entry").exists());
    }
    fleet.run("submit fleet/station-1 --add 1000");
    fleet.play(1..=2);
    assert_eq!(fleet.result(0, 2)["count"], ROVERS - 3);
    wait_until(|| [1, 2].map(|id| fleet.alarms(id)) == ["[]"; 2]);
    fleet.play_through(3);
    fleet.await_all_in(1);
    for id in [3, 4, 5] {
        fleet.start_station(id);
        fleet.await_epoch(id, 1);
    }
    fleet.play_until(4..10, |run| fleet.result(0, run)["sum"] == 1255);
    assert!((0..ROVERS).all(|id| !identity(&fleet, id).join("epoch-0").exists()));
}

#[test]
fn a_running_station_does_not_begin_the_epoch_that_mended_it_if_a_later_one_supersedes_that() {
    let fleet = Fleet::huddled();
    let card = "fleet/station-3/identity/epoch-0/station.json";
    fs::remove_file(fleet.dir().join(card)).unwrap();
    for (out, after, first_run) in [("early", "fleet", 3), ("late", "early", 6)] {
        fleet.make(out, after, first_run, "");
        (0..ROVERS).for_each(|id| fleet.give([id], &format!("{out}/station-{id}")));
    }
    for run in 1..=7 {
        fleet.play_through(run);
        assert_eq!(fleet.result(0, run)["count"], ROVERS, "run {run}");
    }
    assert_eq!(fleet.status(3)["epoch"], 2);
}

#[test]
fn a_stopped_relay_that_has_lost_its_card_takes_no_other_station_s_folder() {
    let fleet = Fleet::fenced(&["census"]);
    let relay = format!("fleet/station-{ROVERS}");
    fs::remove_file(
        fleet
            .dir()
            .join(&relay)
            .join("identity/epoch-0/station.json"),
    )
    .unwrap();
    fleet.make("next", "fleet", 4, "");
    for other in [0, ROVERS + 1] {
        let line = format!("rekey {relay} --from next/station-{other}");
        fleet.refuses(&line, &format!("this is station {ROVERS}"));
    }
    fleet.give([ROVERS], &format!("next/station-{ROVERS}"));
}

/// One rover is off, so the fleet cannot wait for all.
#[test]
fn rovers_that_got_an_epoch_while_stopped_count_in_it_though_their_stores_are_lost() {
    let mut fleet = Fleet::counted_fence();
    fleet.play(1..=2);
    (0..8).for_each(|id| drop(fleet.result(id, 2)));
    fleet.make("next", "fleet", 3, "");
    let all = 0..fleet.stations.len();
    (3..8).for_each(|id| drop(fleet.stations.remove(&id)));
    fleet.give(all, "next");
    fleet.await_all_in(1);
    for id in 3..7 {
        fleet.erase(&format!("fleet/station-{id}/state"));
        fleet.start_station(id);
    }
    fleet.play_until(3..7, |run| fleet.result(0, run)["count"] == 7);
}
