//! Fleets whose stores are all lost or put back, beside intact identities.

use quiet_mesh_core::{Record, Store};
use quiet_mesh_station::{DiskStore, FileVolume};

use crate::fleet::{Fleet, ROVERS};

const GONE: usize = ROVERS - 1;

#[test]
fn a_retired_rover_s_tally_outlives_every_store() {
    for has_backups in [true, false] {
        let mut fleet = Fleet::counted_fence();
        let store = |id| format!("fleet/station-{id}/state/store.redb");
        for id in 0..ROVERS {
            fleet.result(id, 0);
            fleet.stations.remove(&id);
            fleet.copy(&store(id), &format!("backup-{id}"));
            fleet.start_station(id);
        }
        fleet.run(&format!("submit fleet/station-{GONE} --add 1000"));
        fleet.play(1..=2);
        fleet.run(&format!(
            "fleet stolen fleet {GONE} --via fleet/station-0 --no-wait"
        ));
        fleet.stations.remove(&GONE);
        fleet.play(3..=7);
        (0..GONE).for_each(|id| assert_eq!(fleet.result(id, 7)["season_sum"], 1255));

        let ids = Vec::from_iter(std::mem::take(&mut fleet.stations).into_keys());
        for id in 0..GONE {
            match has_backups {
                true => fleet.copy(&format!("backup-{id}"), &store(id)),
                false => fleet.erase(&format!("fleet/station-{id}/state")),
            }
        }
        ids.into_iter().for_each(|id| fleet.start_station(id));
        for run in 8..=9 {
            fleet.play_through(run);
            let result = fleet.result(0, run);
            assert_eq!(result["season_sum"], 1255, "run {run}");
            assert_eq!(result["follows"], run - 1);
        }
        assert_eq!(fleet.result(0, 9)["count"], GONE);
    }
}

#[test]
fn the_first_start_after_an_upgrade_puts_the_snapshot_beside_the_identity() {
    let mut fleet = Fleet::unpacked("fenced-fleet-of-0.9.0");
    fleet.switch_on(0);
    fleet.stations.clear();
    let fleet_id = fleet.roster("fleet").fleet_id.unwrap();
    let file = |name| FileVolume(fleet.dir().join("fleet/station-0").join(name));
    let store = || DiskStore::open(file("state/store.redb"), &fleet_id).unwrap();
    let snapshot = store().get(Record::Snapshot).unwrap().unwrap();
    fleet.erase("fleet/station-0/state");
    let recovered = store().with_log(file("identity/own-entry")).unwrap();
    assert!(recovered.get(Record::Snapshot).unwrap() == Some(snapshot));
}

/// One rover is off, so the fleet cannot wait for all.
#[test]
fn stores_that_are_lost_between_two_epochs_stop_no_run() {
    let mut fleet = Fleet::counted_fence();
    fleet.make("next", "fleet", 5, crate::succession::AIR);
    fleet.give([0], "next");
    fleet.play(1..=4);
    fleet.await_all_in(1);
    fleet.stations.remove(&GONE);
    for id in 3..GONE {
        fleet.stations.remove(&id);
        fleet.erase(&format!("fleet/station-{id}/state"));
        fleet.start_station(id);
    }
    fleet.play(5..=8);
    assert_eq!(fleet.result(0, 8)["count"], GONE);
    assert_eq!(fleet.result(0, 8)["season_sum"], 255);
}

#[test]
fn with_no_fence_a_recovery_waits_for_no_added_rover_that_is_still_off() {
    let mut fleet = Fleet::huddled();
    fleet.write("new.csv", "x_m,y_m\n30,5\n");
    assert!(fleet.change("add fleet new.csv")["first_run"].as_u64() <= Some(4));
    fleet.play(1..=4);
    (4..ROVERS).for_each(|id| drop(fleet.stations.remove(&id)));
    fleet.play_through(5);
    for id in 4..ROVERS {
        fleet.erase(&format!("fleet/station-{id}/state"));
        fleet.start_station(id);
    }
    fleet.play(6..=9);
    assert_eq!(fleet.result(0, 9)["count"], ROVERS);
}
