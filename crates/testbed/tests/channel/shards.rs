//! A channel in shards does what one in one piece does.

use std::path::Path;

use quiet_mesh_core::{Place, RadioRate, Time};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::{Address, PublicFleet};
use quiet_mesh_testbed::channel::Config;

use crate::fixture::*;
use crate::toy::Station;

const SHARDS: usize = 3;

/// Each shard has four stations of the line.
fn start(
    dir: &Path,
    fleet: PublicFleet,
    clock: Clock,
) -> (Vec<Config>, Vec<Running>, Vec<Station>) {
    let folder = |shard| dir.join(format!("shard-{shard}"));
    let of_shard = |shard| Config {
        shards: (0..SHARDS).map(|it| Address::Unix(folder(it))).collect(),
        shard,
        clock,
        ..config(&folder(shard))
    };
    let configs = Vec::from_iter((0..SHARDS).map(of_shard));
    let mut shards = Vec::from_iter(configs.iter().map(Running::start));
    let start = |id| station_of(fleet, &configs[usize::from(id / 4)], id);
    let stations = (0..STATIONS).map(start).collect();
    for (shard, ids) in shards.iter_mut().zip(everyone().chunks(4)) {
        shard.await_stations(ids);
    }
    await_peers(&mut shards);
    (configs, shards, stations)
}

fn await_peers(shards: &mut [Running]) {
    for shard in shards {
        eventually(|| {
            shard
                .control
                .status()
                .unwrap()
                .absent_shards
                .is_empty()
                .then_some(())
        });
    }
}

fn play_to(shards: &mut [Running], time: Time) {
    shards
        .iter_mut()
        .for_each(|it| it.control.hold_at(time).unwrap());
    shards.iter_mut().for_each(|it| it.play_to(time));
}

#[test]
fn shards_give_the_simulators_states_and_tap_though_a_station_drives_across_them() {
    for fleet in [toy_fleet(), crate::fence::fleet(RadioRate::REFERENCE)] {
        let (dir, expected) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (configs, mut shards, stations) = start(dir.path(), fleet, Clock::Virtual);
        let (slot, place) = (fleet.timing.slots_per_run, Place { x_m: 5.0, y_m: 1.0 });
        play_to(&mut shards, Time::At { run: 0, slot });
        for shard in &mut shards {
            shard.control.move_stations(&[(11, place)]).unwrap();
        }
        play_to(&mut shards, Time::At { run: 1, slot });

        let toys = reference_for(
            fleet.timing,
            &configs[0],
            2,
            expected.path(),
            |time, air| {
                if time == at(1, 0) {
                    air.move_station(11, place);
                }
            },
        );
        for (station, toy) in stations.iter().zip(toys) {
            // One near a border is also asked for frames that nobody turns out to hear.
            station.toy().spoken.retain(|it| toy.spoken.contains(it));
            assert!(*station.toy() == toy);
        }
        let mut rows = Vec::from_iter(configs.iter().flat_map(|it| tap_rows(&it.tap_dir, 1)));
        let mut whole = tap_rows(expected.path(), 1);
        for it in [&mut rows, &mut whole] {
            it.sort_by_key(|row| (row.slot, row.post));
        }
        assert!(rows.len() > 100 && rows == whole);

        let stray = station_of(fleet, &configs[0], 7);
        assert!(eventually(|| stray.refusal()).contains("another shard"));
        shards.into_iter().for_each(Running::stop);
    }
}

#[test]
fn the_others_go_on_without_a_shard_and_it_catches_up() {
    for clock in [Clock::Virtual, Clock::Real] {
        let dir = tempfile::tempdir().unwrap();
        let (configs, mut shards, stations) = start(dir.path(), toy_fleet(), clock);
        shards
            .iter_mut()
            .for_each(|it| it.control.hold_at(at(1, 5)).unwrap());
        assert!(shards[1].control.wait_until(at(0, 9), LONG).unwrap());
        shards.remove(1).stop();
        play_to(&mut shards, at(1, 5));

        shards.insert(1, Running::start(&configs[1]));
        shards[1].await_stations(&[4, 5, 6, 7]);
        await_peers(&mut shards);
        play_to(&mut shards, deadline(1));
        // A toy panics if its time goes back.
        assert!(
            stations
                .iter()
                .all(|s| s.toy().times.last() == Some(&deadline(1)))
        );
        assert!(
            stations
                .iter()
                .all(|s| s.toy().spoken.last().unwrap().0 > at(1, 5))
        );
        shards.into_iter().for_each(Running::stop);
    }
}
