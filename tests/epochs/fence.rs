//! Epochs that travel on cells.

use quiet_mesh_core::{Place, Record, Role, Store};
use quiet_mesh_scenario::Station;
use quiet_mesh_station::{DiskStore, FileVolume, Folder};
use quiet_mesh_testing::wait_until;
use serde_json::json;

use crate::fleet::{Fleet, ROVERS};

const FIRST_RUN: u64 = 16;

/// Retires these `stations` via station `id`, and returns the first run that the command names.
fn retire_at_the_earliest(fleet: &Fleet, id: usize, stations: &str) -> u64 {
    let line = format!("fleet retire fleet {stations} --via fleet/station-{id}");
    crate::common::json(fleet.dir(), &line)["first_run"]
        .as_u64()
        .unwrap()
}

#[test]
fn an_epoch_goes_from_one_rover_to_every_relay_and_reaches_those_that_were_away() {
    let mut fleet = Fleet::counted_fence();
    let spare = fleet.stations.len() - 1;
    let (away, replaced) = ([6, spare], ROVERS);
    away.iter().for_each(|id| drop(fleet.stations.remove(id)));
    fleet.announce(FIRST_RUN, &format!("--retire 3 --replace {replaced}"));
    fleet.play_until(1..FIRST_RUN - 1, |_| fleet.lacking() == json!(away));
    fleet.play_through(FIRST_RUN - 1);
    fleet.field_hardware(replaced, "next");
    fleet.tell_in_force(replaced, "next");
    fleet.start_station(replaced);
    let staying = fleet.stations.keys().filter(|&&id| id != 3);
    staying.for_each(|&id| fleet.await_epoch(id, 1));
    fleet.play_through(FIRST_RUN);
    let result = fleet.result(0, FIRST_RUN);
    assert_eq!(result["sum"], 255 - 8 - 64);
    assert_eq!(result["relays_down"], json!([spare]));

    away.iter().for_each(|&id| fleet.start_station(id));
    fleet.play_until(FIRST_RUN + 1..FIRST_RUN + 12, |run| {
        let result = fleet.result(0, run);
        result["sum"] == 255 - 8 && result["relays_down"] == json!([])
    });
    assert!(fleet.result(3, FIRST_RUN).is_null());
    for &id in fleet.stations.keys() {
        let store = Folder::of(&fleet.dir().join("fleet"), id as u16).store();
        let store =
            DiskStore::open(FileVolume(store), &fleet.roster("fleet").fleet_id.unwrap()).unwrap();
        for record in [Record::Snapshot, Record::Input(0), Record::Outcome(0)] {
            assert_eq!(
                store.get(record).unwrap().is_some(),
                id < ROVERS,
                "a relay keeps no input"
            );
        }
    }
}

#[test]
fn an_announcement_enters_the_fence_in_two_runs_however_many_orders_wait() {
    let mut fleet = Fleet::fenced(&["census", "orders"]);
    fleet.start("virtual");
    fleet.play_through(1);
    fleet.announce(FIRST_RUN, "");
    for run in 2..4 {
        for id in 0..ROVERS {
            fleet.run(&format!("order fleet/station-{id} go-{run}"));
        }
        fleet.play_through(run);
    }
    let has_it = |id| !fleet.status(id)["next_epoch"].is_null();
    wait_until(|| (ROVERS..fleet.stations.len()).any(has_it));
}

/// This radio's blobs hold little more than the longest orders.
#[test]
fn a_long_announcement_is_in_time_although_its_rover_has_long_orders_waiting() {
    let mut fleet = Fleet::empty();
    fleet.run("generate canyon --stations 100 --length 1500 --faults 0 --out drawn");
    fleet.run("plan drawn --radio 802.15.4 --runs 0 --out mesh");
    fleet.change_scenario(|it| {
        it.algorithms.push("orders".into());
        // A run that is cut short has no room for both, so its orders always wait.
        (it.class.period_s, it.class.save_ms) = (3_600, 10_000);
    });
    fleet.run("provision mesh --out fleet");
    let (lost, staying): (Vec<_>, Vec<_>) =
        (0..fleet.scenario().stations.len()).partition(|id| *id < 100 && id % 5 % 2 == 1);
    fleet.start_channel("virtual");
    staying.iter().for_each(|&id| fleet.start_station(id));
    fleet.play(0..=1);
    let mut noise = blake3::Hasher::new().finalize_xof();
    for _ in 0..20 {
        let mut bytes = [0; 250];
        noise.fill(&mut bytes);
        fleet.run(&format!("order fleet/station-0 {}", hex::encode(bytes)));
    }
    let lost = Vec::from_iter(lost.iter().map(usize::to_string)).join(" ");
    let first_run = retire_at_the_earliest(&fleet, 0, &lost);
    let has_it = |&id: &usize| !fleet.status(id)["next_epoch"].is_null();
    fleet.play_until(2..first_run - 1, |_| staying.iter().all(has_it));
}

#[test]
fn every_run_carries_an_order_while_an_announcement_spreads() {
    let mut fleet = Fleet::fenced(&["census", "orders"]);
    fleet.start("virtual");
    fleet.play_through(1);
    let carries_orders = |run| {
        fleet.run(&format!("order fleet/station-0 --to 1 go-{run}"));
        fleet.play_through(run);
        !fleet.result(0, run)["orders"][0].is_null()
    };
    assert!((2..4).all(carries_orders));
    fleet.announce(FIRST_RUN, "");
    assert!((4..12).all(carries_orders), "only some runs carry an order");
}

#[test]
fn one_epoch_doubles_the_rovers_and_changes_the_ground() {
    let mut fleet = crate::field::in_the_field();
    let before = fleet.scenario().stations.len();
    fleet.change_scenario(|scenario| {
        let place = |id| Place {
            x_m: 700.0 + 50.0 * id as f64,
            y_m: 0.0,
        };
        let added = (0..ROVERS).map(|id| Station::new(place(id), Role::Rover));
        scenario.stations.extend(added);
        scenario.class.stations = before + ROVERS;
        scenario.ground.as_mut().unwrap().lines[0][1].place.x_m = 1_100.0;
        scenario.extend_fence().unwrap();
    });
    fleet.announce(FIRST_RUN, "");
    fleet.play_until(2..FIRST_RUN - 1, |_| fleet.lacking() == json!([]));
    fleet.play_through(FIRST_RUN - 1);
    let after = fleet.scenario().stations.len();
    assert!(after > before + ROVERS);
    // The stand-in's mesh has grown.
    fleet.start_channel("virtual");
    for id in before..after {
        fleet.field_hardware(id, "next");
        fleet.tell_in_force(id, "next");
        fleet.start_station(id);
    }
    (0..after).for_each(|id| fleet.await_epoch(id, 1));
    fleet.run(&format!("submit fleet/station-{before} --add 1000"));
    fleet.play_until(FIRST_RUN..FIRST_RUN + 4, |run| {
        let result = fleet.result(0, run);
        assert_eq!(result["follows"], run - 1);
        result["sum"] == 1255 && result["count"] == 2 * ROVERS
    });
}

#[test]
fn a_relay_that_hears_no_other_says_so_and_keeps_its_slots() {
    let mut fleet = Fleet::fenced(&["census"]);
    let relays = Vec::from_iter(ROVERS..fleet.scenario().stations.len());
    // The only post is in range of the first relay, which for five runs is the only one that is up.
    fleet.change_scenario(|it| {
        it.posts.truncate(1);
        it.posts[0].place = it.stations[ROVERS].place;
    });
    fleet.start_channel("virtual");
    fleet.start_station(ROVERS);
    fleet.await_epoch(ROVERS, 0);
    fleet.play_through(4);
    let frames = [1, 3, 4].map(|run| fleet.tap(run).len());
    assert!(frames.iter().all(|&it| it > 10), "{frames:?}");
    assert!(fleet.alarms(ROVERS).contains("hears no other relay"));

    // Then all are alone, and find each other.
    for id in (0..ROVERS).chain(relays[1..].iter().copied()) {
        fleet.start_station(id);
        fleet.await_epoch(id, 0);
    }
    for &id in &relays {
        let east_m = 5_000 * id;
        fleet.run(&format!("steer air move {id} {east_m} 0"));
    }
    fleet.play_through(8);
    for &id in &relays {
        let Place { x_m, y_m } = fleet.scenario().stations[id].place;
        fleet.run(&format!("steer air move {id} -- {x_m} {y_m}"));
    }
    fleet.play_through(10);
    let result = fleet.result(0, 10);
    assert_eq!(result["relays_down"], json!([]));
    assert_eq!(result["count"], ROVERS);
}

#[test]
fn a_retired_rovers_tally_is_corrected_by_a_station_that_takes_its_id() {
    let mut fleet = Fleet::counted_fence();
    fleet.stations.remove(&3);
    fleet.announce(FIRST_RUN, "--retire 3");
    fleet.play_through(FIRST_RUN);
    assert_eq!(fleet.result(0, FIRST_RUN)["season_sum"], 255);
    fleet.rename("next", "last");
    let run = 2 * FIRST_RUN;
    fleet.make("next", "last", run, "--over-the-air --reinstate 3");
    fleet.give([0], "next/announcement");
    fleet.play_through(run - 1);
    fleet.field_hardware(3, "next");
    fleet.tell_in_force(3, "next");
    fleet.start_station(3);
    fleet.await_epoch(3, 2);
    fleet.play_through(run + 1);
    let correction = "submit fleet/station-3 --add -7 --key glitch";
    assert!(fleet.run(correction).contains("no run has counted it yet"));
    fleet.play_through(run + 2);
    let repeat = fleet.run(correction);
    assert!(
        repeat.contains(&format!("run {} counted it", run + 2)),
        "{repeat}"
    );
    fleet.play_through(run + 3);
    assert_eq!(fleet.result(0, run + 3)["season_sum"], 255 - 7);
}

#[test]
fn a_new_season_starts_from_nothing_and_keeps_the_old_results() {
    let fleet = Fleet::counted_fence();
    fleet.announce(FIRST_RUN, "--new-season");
    fleet.play_through(FIRST_RUN - 1);
    fleet.await_all_in(1);
    fleet.run("submit fleet/station-2 --add 7");
    fleet.play_through(FIRST_RUN + 2);
    let result = fleet.result(0, FIRST_RUN + 2);
    assert_eq!(
        [&result["count"], &result["sum"], &result["season_sum"]],
        [ROVERS, 7, 7]
    );
    assert_eq!(fleet.result(0, FIRST_RUN - 1)["season_sum"], 255);
    assert_eq!(fleet.status(0)["season"], 1);
}

#[test]
fn an_order_that_never_arrives_keeps_no_announcement_at_base_camp() {
    let mut fleet = Fleet::fenced(&["census", "orders"]);
    fleet.start("virtual");
    fleet.stations.remove(&3);
    fleet.announce(FIRST_RUN, "--retire 3");
    fleet.play_until(0..FIRST_RUN - 1, |run| {
        fleet.run(&format!("order fleet/station-0 --to 3 return-{run}"));
        fleet.lacking() == json!([])
    });
}

#[test]
fn the_first_run_that_a_command_names_is_in_time_on_a_thinned_fence_with_orders_waiting() {
    let mut fleet = Fleet::empty();
    fleet.run("generate canyon --stations 100 --faults 0 --out mesh");
    fleet.change_scenario(|it| it.algorithms.push("orders".into()));
    fleet.run("provision mesh --out fleet");
    let places = Vec::from_iter(fleet.scenario().stations.iter().map(|it| it.place));
    let nearest = |ids: std::ops::Range<usize>, x_m: f64| {
        ids.min_by_key(|&id| places[id].distance(Place { x_m, y_m: 50.0 }).to_bits())
            .unwrap()
    };
    // The fence hangs on one relay in two places.
    let necks = [1125.0, 2625.0].map(|x_m| nearest(100..places.len(), x_m));
    let is_down = |id: usize| {
        let is_by = |&neck: &usize| neck != id && places[neck].distance(places[id]) < 230.0;
        id >= 100 && necks.iter().any(is_by)
    };
    fleet.start_channel("virtual");
    (0..places.len())
        .filter(|&id| !is_down(id))
        .for_each(|id| fleet.start_station(id));
    for id in 0..100 {
        fleet.run(&format!(
            "submit fleet/station-{id} --add {}",
            u32::MAX - 1_000_003 * id
        ));
    }
    fleet.play(0..=1);

    let (west, east) = (nearest(0..100, -1e4), nearest(0..100, 1e4));
    let first_run = retire_at_the_earliest(&fleet, west, &east.to_string());
    for (id, text) in (0..100).flat_map(|id| ["a", "b"].map(|it| (id, it.repeat(200)))) {
        let (to, last_run) = ((id + 12) % 100, first_run - 1);
        fleet.run(&format!(
            "order fleet/station-{id} {text} --to {to} --last-run {last_run}"
        ));
    }
    fleet.play(2..=first_run);
    // Those that the thinned fence does not serve are no members, but they commit too.
    let result = fleet.result(west, first_run);
    assert!(!result.is_null());
    for id in (0..100).filter(|&id| id != east) {
        assert_eq!(fleet.result(id, first_run), result, "rover {id}");
    }
}
