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
        fleet.run(&format!("fleet stolen fleet {GONE} --via fleet/station-0"));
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
fn the_first_start_after_an_upgrade_puts_the_book_beside_the_identity() {
    let mut fleet = Fleet::unpacked("fenced-fleet-of-0.9.0");
    fleet.switch_on(0);
    fleet.stations.clear();
    let fleet_id = fleet.roster("fleet").fleet_id.unwrap();
    let file = |name| FileVolume(fleet.dir().join("fleet/station-0").join(name));
    let store = || DiskStore::open(file("state/store.redb"), &fleet_id).unwrap();
    let book = store().get(Record::Book).unwrap().unwrap();
    fleet.erase("fleet/station-0/state");
    let recovered = store().with_log(file("identity/own-entry")).unwrap();
    assert!(recovered.get(Record::Book).unwrap() == Some(book));
}
