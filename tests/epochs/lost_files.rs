//! Stations that have lost files of their epoch.

use std::fs;

use quiet_mesh_testing::wait_until;

use crate::fleet::{Fleet, ROVERS};

#[test]
fn a_station_that_has_lost_its_epoch_takes_a_new_one_by_hand_and_keeps_its_other_files() {
    let mut fleet = Fleet::huddled();
    let identity = |fleet: &Fleet, id| fleet.dir().join(format!("fleet/station-{id}/identity"));
    // Rovers 1 and 2 go on running.
    for id in [3, 4] {
        fleet.stations.remove(&id);
    }
    for (id, file) in [(1, "station.json"), (3, "keys")] {
        fs::remove_file(identity(&fleet, id).join("epoch-0").join(file)).unwrap();
    }
    for id in [2, 4] {
        fs::remove_dir_all(identity(&fleet, id).join("epoch-0")).unwrap();
    }
    let alarms = |fleet: &Fleet, id| fleet.status(id)["alarms"].to_string();
    assert!(alarms(&fleet, 1).contains("give it a new epoch by hand"));

    fleet.make("next", "fleet", 4, "");
    fleet.refuses("rekey fleet/station-3 --from next", "epoch by hand");
    fleet.refuses(
        "rekey fleet/station-1 --from next/station-2",
        "is station 1",
    );
    fleet.refuses(
        "rekey fleet/station-3 --from next/station-4",
        "is station 3",
    );
    for id in 0..ROVERS {
        fleet.give([id], &format!("next/station-{id}"));
        assert!(identity(&fleet, id).join("own-entry").exists());
    }
    fleet.run("submit fleet/station-1 --add 1000");
    fleet.play(1..=2);
    assert_eq!(fleet.result(0, 2)["count"], ROVERS - 2);
    wait_until(|| [1, 2].map(|id| alarms(&fleet, id)) == ["[]"; 2]);
    fleet.play_through(3);
    (fleet.stations.keys()).for_each(|&id| fleet.await_epoch(id, 1));
    for id in [3, 4] {
        fleet.start_station(id);
        fleet.await_epoch(id, 1);
    }
    fleet.play_until(4..10, |run| fleet.result(0, run)["sum"] == 1255);
    assert!((0..ROVERS).all(|id| !identity(&fleet, id).join("epoch-0").exists()));
}
