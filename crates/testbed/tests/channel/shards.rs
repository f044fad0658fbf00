//! A channel in shards does what one in one piece does.

use quiet_mesh_core::{Place, RadioRate, Slot, Time};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::{Address, PublicFleet, Spot};
use quiet_mesh_scenario::Channel::{Collisions, Sinr};
use quiet_mesh_testbed::channel::Config;

use crate::fixture::*;
use crate::toy::Station;

const SHARDS: usize = 3;

/// Each shard has four stations of the line.
pub fn start(
    fleet: PublicFleet,
    adjust: impl Fn(&mut Config),
) -> (Vec<Site>, Vec<Running>, Vec<Station>) {
    let configs = configs(adjust);
    let mut shards = Vec::from_iter(configs.iter().map(Running::start));
    let start = |id| station_of(&fleet, &configs[usize::from(id / 4)], id);
    let stations = (0..STATIONS).map(start).collect();
    for (shard, ids) in shards.iter_mut().zip(everyone().chunks(4)) {
        shard.await_stations(ids);
    }
    if configs.iter().all(|it| it.shards == configs[0].shards) {
        await_peers(&mut shards);
    }
    (configs, shards, stations)
}

pub fn await_peers(shards: &mut [Running]) {
    for shard in shards {
        eventually(|| shard.status().absent_shards.is_empty().then_some(()));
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
    let fenced = crate::fence::fleet(RadioRate::REFERENCE);
    for (fleet, channel) in [
        (toy_fleet(), Collisions),
        (toy_fleet(), Sinr),
        (fenced, Collisions),
    ] {
        let (configs, mut shards, stations) =
            start(fleet.clone(), |it| it.mesh.impairments.channel = channel);
        let (slot, place) = (fleet.timing.slots_per_run, Place { x_m: 5.0, y_m: 1.0 });
        play_to(&mut shards, Time::At { run: 0, slot });
        for shard in &mut shards {
            shard.control.move_stations(&[(11, place)]).unwrap();
        }
        play_to(&mut shards, Time::At { run: 1, slot });

        let (toys, expected) = reference_for(&fleet.timing, &configs[0], 2, |time, air| {
            if time == at(1, 0) {
                air.move_station(11, place);
            }
        });
        for (station, toy) in stations.iter().zip(toys) {
            // One near a border is also asked for frames that nobody turns out to hear.
            station.toy().spoken.retain(|it| toy.spoken.contains(it));
            assert!(*station.toy() == toy);
        }
        let mut rows = Vec::from_iter(configs.iter().flat_map(|it| tap_rows(it, 1)));
        let mut whole = tap_rows(&expected, 1);
        for it in [&mut rows, &mut whole] {
            it.sort_by_key(|row| (row.slot, row.post));
        }
        assert!(rows.len() > 100 && rows == whole);

        let stray = station_of(&fleet, &configs[0], 7);
        assert!(eventually(|| stray.refusal()).contains("another shard"));
    }
}

#[test]
fn the_others_go_on_without_a_shard_and_it_catches_up() {
    for clock in [Clock::Virtual, Clock::Real] {
        let (configs, mut shards, stations) = start(toy_fleet(), |it| it.clock = clock);
        shards
            .iter_mut()
            .for_each(|it| it.control.hold_at(at(1, 5)).unwrap());
        assert!(shards[1].control.wait_until(at(0, 9), LONG).unwrap());
        shards.remove(1);
        play_to(&mut shards, at(1, 5));

        shards.insert(1, Running::start(&configs[1]));
        shards[1].await_stations(&[4, 5, 6, 7]);
        await_peers(&mut shards);
        play_to(&mut shards, deadline(1));
        // A toy panics if its time goes back.
        assert!(are_at(&stations, deadline(1)));
        assert!(
            stations
                .iter()
                .all(|s| s.toy().spoken.last().unwrap().0 > at(1, 5))
        );
    }
}

#[test]
fn one_shard_that_has_gone_on_alone_costs_the_others_no_block() {
    let (configs, mut shards, stations) = start(toy_fleet(), |_| {});
    play_to(&mut shards, at(0, 5));
    shards.drain(..2);
    play_to(&mut shards, at(2, 30));
    shards.extend(configs[..2].iter().map(Running::start));
    shards[1].await_stations(&[0]);
    await_peers(&mut shards);
    play_to(&mut shards, at(2, 30));
    play_to(&mut shards, deadline(2));
    assert!(stations[0].toy().times.contains(&at(0, 20)));
}

#[test]
fn a_station_that_the_scenario_lacks_is_heard_from_its_spot_at_any_shard() {
    let mut smaller = toy_fleet();
    smaller.timing.stations -= 1;
    let configs = configs(|it| it.mesh.stations.truncate(11));
    let mut shards = Vec::from_iter(configs.iter().map(Running::start));
    let mut field = |fleet: PublicFleet, last| {
        let shard = |id| usize::from(id + 1) / 4 % SHARDS;
        let start = |id: u16| {
            let (place, range_m) = (config().mesh.stations[11], 25.0);
            let address = Address::of_channel(&configs[shard(id)].dir);
            let driver = (address, Some(Spot { place, range_m }));
            let station = Station::start(driver, id, fleet.clone(), Time::BeforeFirstRun);
            shards[shard(id)].await_stations(&[id]);
            station
        };
        Vec::from_iter((0..=last).map(start))
    };
    drop(field(smaller, 10));
    let stations = field(toy_fleet(), 11);
    // A restarted shard is in touch only once it has had the news.
    for shard in [1, 2] {
        shards.remove(1);
        shards.push(Running::start(&configs[shard]));
        shards[2].await_stations(&everyone()[4 * shard - 1..][..4]);
    }
    await_peers(&mut shards);
    play_to(&mut shards, deadline(0));
    let (toys, _) = reference(&config(), 1);
    for (station, toy) in stations.iter().zip(toys) {
        assert_eq!(station.toy().heard, toy.heard);
    }
}

#[test]
fn a_dead_shards_relay_plays_out_the_cells_of_its_roll_call() {
    let fleet = crate::fence::fleet(RadioRate::REFERENCE);
    // The post is the first shard's, and hears only a relay of the second.
    let raise_mast = |config: &mut Config| {
        config.mesh.posts[0] = Place {
            x_m: 0.0,
            y_m: 90.0,
        };
        config.mesh.ranges_m =
            Vec::from_iter((0..STATIONS).map(|id| if id == 4 { 100.0 } else { 25.0 }));
    };
    let (configs, mut shards, _stations) = start(fleet.clone(), raise_mast);
    let [_, cells] = crate::fence::first_pledge(&fleet.timing);
    let in_run_0 = |slot| Time::At { run: 0, slot };
    play_to(&mut shards, in_run_0(cells.start));
    shards.remove(1);
    play_to(&mut shards, in_run_0(fleet.timing.slots_per_run));
    drop(shards);

    let (_, expected) = reference_for(&fleet.timing, &configs[0], 1, |_, _| {});
    let heard = |dir: &Config, until| {
        let rows = tap_rows(dir, 0).into_iter().filter(|row| row.post == 0);
        Vec::from_iter(
            rows.map(|row| row.slot)
                .filter(|it| (cells.start..until).contains(it)),
        )
    };
    let faultless = heard(&expected, cells.end);
    assert!(faultless.len() > 10);
    assert_eq!(heard(&configs[0], Slot::MAX), faultless);
}

#[test]
fn the_others_reach_a_hold_where_a_shard_that_died_in_the_cells_resumes() {
    let fleet = crate::fence::fleet(RadioRate::REFERENCE);
    let (configs, mut shards, _stations) = start(fleet.clone(), |_| {});
    let [_, cells] = crate::fence::first_pledge(&fleet.timing);
    let in_run_0 = |slot| Time::At { run: 0, slot };
    play_to(&mut shards, in_run_0(cells.start));
    shards.remove(1);
    shards.insert(1, Running::start(&configs[1]));
    shards[1].await_stations(&[4, 5, 6, 7]);
    await_peers(&mut shards);
    let resumed_at = shards[1].status().time;
    assert!(resumed_at >= in_run_0(cells.end));
    play_to(&mut shards, resumed_at);
    assert!(shards.iter_mut().all(|it| it.status().time == resumed_at));
}

#[test]
fn posts_hear_no_cells_while_their_shard_lacks_covers_that_another_counts_on() {
    let fleet = crate::fence::fleet(RadioRate::REFERENCE);
    for is_cut in [true, false] {
        // The last shard reaches the first and not the second. Post 2 is its own.
        let (configs, mut shards, _stations) = start(fleet.clone(), |config| {
            if is_cut && config.shard == 2 {
                config.shards[1] = Address::Unix(config.dir.join("nowhere"));
            }
        });
        for (shard, absent) in shards.iter_mut().zip([0, 1, 1]) {
            let absent = absent * usize::from(is_cut);
            quiet_mesh_testing::wait_until(|| shard.status().absent_shards.len() == absent);
        }
        play_to(
            &mut shards,
            Time::At {
                run: 0,
                slot: fleet.timing.slots_per_run,
            },
        );
        drop(shards);
        let rows = tap_rows(&configs[2], 0);
        let is_in_cells = |row: &Row| fleet.timing.block_at(row.slot).unwrap().kind.opens_cells();
        assert_eq!(rows.iter().any(is_in_cells), !is_cut);
        assert!(!rows.iter().all(is_in_cells));
    }
}

pub fn configs(adjust: impl Fn(&mut Config)) -> Vec<Site> {
    let mut sites = Vec::from_iter((0..SHARDS).map(|_| config()));
    let shards = Vec::from_iter(sites.iter().map(|it| Address::Unix(it.dir.clone())));
    for (shard, site) in sites.iter_mut().enumerate() {
        (site.shards, site.shard) = (shards.clone(), shard);
        adjust(site);
    }
    sites
}
