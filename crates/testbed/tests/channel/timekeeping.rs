//! The channel finds its time again, and keeps the real clock's beat.
//!
//! A loaded machine makes anything late, so these hold the clock to lower bounds and to readings.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use quiet_mesh_core::{Run, StationId, Time};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::{self, FromStation};
use quiet_mesh_radio::{Address, PublicFleet};
use quiet_mesh_testbed::channel::Config;

use crate::fixture::*;
use crate::shards;
use crate::toy::Station;

const SECOND_NS: u64 = 1_000_000_000;

/// The toy fleet, whose runs take a second, with another period from `first_run` on.
fn with_period(before: PublicFleet, period_s: u64, first_run: Run) -> PublicFleet {
    let mut fleet = before.clone();
    fleet.timing.period_ns = period_s * SECOND_NS;
    let change = before.timing.period_ns as i64 - fleet.timing.period_ns as i64;
    fleet.shift_ns += first_run as i64 * change;
    fleet
}

fn every(period_s: u64) -> PublicFleet {
    with_period(toy_fleet(), period_s, 0)
}

fn real(config: &mut Config) {
    (config.clock, config.hold) = (Clock::Real, false);
}

fn real_config() -> Site {
    let mut config = config();
    real(&mut config);
    config
}

fn knowing(config: &Config, id: StationId, latest: Time, decided: Option<Run>) -> Station {
    let address = Address::of_channel(&config.dir);
    Station::remembering(address, id, toy_fleet(), (latest, decided), None)
}

/// A station that saw run 0 end, which `began` then by its own computer.
fn timed(config: &Config, id: StationId, fleet: PublicFleet, began: Option<Instant>) -> Station {
    let address = Address::of_channel(&config.dir);
    Station::remembering(address, id, fleet, (deadline(0), None), began)
}

#[test]
fn one_station_that_knows_a_decision_keeps_a_restored_majority_from_playing_it_again() {
    // A decision of another fleet, or of a run that the channel has played, shows nothing.
    let other = PublicFleet {
        id: [2; 32],
        ..toy_fleet()
    };
    for (fleet, decided, seen, expected) in [
        (toy_fleet(), 4, 5, 5),
        (toy_fleet(), 4, 830_000, 4),
        (toy_fleet(), 1, 5, 1),
        (other, 4, 5, 1),
    ] {
        let config = config();
        let mut channel = Running::start(&config);
        let _restored =
            Vec::from_iter((1..STATIONS).map(|id| knowing(&config, id, deadline(1), Some(1))));
        channel.await_stations(&everyone()[1..]);
        let address = Address::of_channel(&config.dir);
        let sound = Station::remembering(address, 0, fleet, (deadline(seen), Some(decided)), None);
        match seen == expected {
            true => channel.await_stations(&[0]),
            false => drop(eventually(|| sound.refusal())),
        }
        assert_eq!(channel.status().time, deadline(expected));
    }
}

#[test]
fn an_empty_folder_takes_the_time_with_half_of_the_roster_retired_or_down() {
    for (retired, patience) in [(6, LONG), (0, Duration::from_secs(1))] {
        let mut config = config();
        (config.retired, config.patience) = ((STATIONS - retired..STATIONS).collect(), patience);
        let mut channel = Running::start(&config);
        let _up = Vec::from_iter((0..6).map(|id| knowing(&config, id, deadline(3), None)));
        channel.await_stations(&everyone()[..6]);
        assert_eq!(channel.status().time, deadline(3));
    }
}

#[test]
fn one_wrong_clock_does_not_move_even_a_deserted_channel() {
    let mut config = config();
    config.patience = Duration::from_millis(1);
    let mut channel = Running::start(&config);
    let _wrong = knowing(&config, 0, deadline(20), None);
    eventually(|| channel.status().refusals.pop().filter(|it| it.times > 3));
    assert_eq!(channel.status().time, Time::BeforeFirstRun);
}

#[test]
fn a_restarted_channel_needs_no_station_to_move_its_clock() {
    let config = config();
    let (mut channel, stations) = Running::with_stations(&config);
    channel.play_to(at(0, 7));
    drop(stations);
    drop(channel);
    let mut channel = Running::start(&config);
    channel.play_to(at(1, 3));
}

#[test]
fn a_stranger_that_reaches_a_restarted_channel_first_does_not_end_the_run() {
    let config = config();
    let (mut channel, stations) = Running::with_stations(&config);
    channel.play_to(at(0, 7));
    drop(channel);
    let frozen = Vec::from_iter(stations.iter().map(Station::freeze));
    let stranger = PublicFleet {
        id: [2; 32],
        fingerprint: [2; 32],
        ..toy_fleet()
    };
    let (started, mut channel) = (Instant::now(), Running::start(&config));
    let _stranger = station_of(&stranger, &config, 0);
    std::thread::sleep(Duration::from_millis(300));
    // After 2 s it is all the fleet that there is.
    assert!(channel.status().time == at(0, 7) || started.elapsed() > Duration::from_secs(2));
    drop(frozen);
}

#[test]
fn a_restart_starts_no_run_early_whether_or_not_the_folder_is_kept() {
    for is_kept in [true, false] {
        let (started, mut config) = (Instant::now(), real_config());
        let (channel, stations) = Running::with_fleet(&config, &every(4));
        stations[0].first_told(deadline(0));
        drop(channel);
        if !is_kept {
            std::fs::remove_file(config.dir.join("clock.json")).unwrap();
            config.tap_dir = config.dir.join("second-tap");
        }
        let _channel = Running::start(&config);
        assert!(stations[0].first_told(at(1, 0)).1 - started >= Duration::from_secs(4));
    }
}

#[test]
fn a_run_whose_deadline_passed_during_a_restart_ends_at_once() {
    let config = real_config();
    let (channel, stations) = Running::with_fleet(&config, &every(600));
    stations[0].first_told(at(0, 1));
    drop(channel);
    std::thread::sleep(Duration::from_millis(2500));
    let mut channel = Running::start(&config);
    assert_eq!(channel.status().time, deadline(0));
    stations[0].first_told(deadline(0));
}

#[test]
fn a_lone_channel_that_was_dead_plays_none_of_the_runs_that_went_by() {
    let config = real_config();
    let (mut channel, stations) = Running::with_stations(&config);
    stations[0].first_told(at(0, 1));
    let last = channel.status().time.run().unwrap();
    drop(channel);
    std::thread::sleep(Duration::from_nanos(4 * toy_fleet().timing.period_ns));
    let mut channel = Running::start(&config);
    assert!(channel.status().time >= deadline(last + 3));
}

#[test]
fn a_real_clock_with_an_empty_folder_goes_by_most_of_the_stations_computers() {
    // Runs are a second long and 20 s apart, and the stations were last on the air in run 0.
    for (ahead, down, expected) in [(0, 0, 2), (5, 0, 2), (12, 0, 5), (1, 9, 2)] {
        let (started, mut config) = (Instant::now(), real_config());
        config.patience = Duration::from_secs(if down > 0 { 2 } else { 60 });
        let mut channel = Running::start(&config);
        let start = |id| {
            let ago = Duration::from_secs(if id < ahead { 103 } else { 43 });
            let (address, known) = (Address::of_channel(&config.dir), (deadline(0), Some(0)));
            Station::remembering(address, id, every(20), known, Some(started - ago))
        };
        let stations = Vec::from_iter((0..STATIONS - down).map(start));
        for station in &stations {
            for run in 1..=expected {
                assert!(station.first_told(at(run, 0)).0 >= deadline(run));
            }
        }
        let now = channel.status().time;
        assert!(now <= deadline(expected + (started.elapsed().as_secs() + 3) / 20));
    }
}

#[test]
fn a_station_that_has_timed_no_run_is_told_no_old_time_for_coming_first() {
    let (started, mut config) = (Instant::now(), real_config());
    config.patience = Duration::from_secs(120);
    let mut channel = Running::start(&config);
    // It takes most of the roster to show the channel that the fleet has run.
    let first = Vec::from_iter((0..8).map(|id| timed(&config, id, every(20), None)));
    quiet_mesh_testing::wait_until(|| channel.status().time >= deadline(0));
    let began = Some(started - Duration::from_secs(103));
    let _others = Vec::from_iter((8..STATIONS).map(|id| timed(&config, id, every(20), began)));
    assert!(first[0].first_told(at(0, 0)).0 >= deadline(5));
}

#[test]
fn a_clock_that_the_stations_reckon_to_be_in_mid_run_plays_no_more_of_that_run() {
    let config = real_config();
    let _channel = Running::start(&config);
    let began = Some(Instant::now() - Duration::from_millis(40_100));
    let stations = Vec::from_iter((0..STATIONS).map(|id| timed(&config, id, every(20), began)));
    assert!(stations[0].first_told(at(1, 0)).0 >= deadline(2));
}

#[test]
fn a_lost_clock_that_too_few_have_played_still_goes_by_the_others_computers() {
    let (started, mut config) = (Instant::now(), real_config());
    config.patience = Duration::from_millis(300);
    config.relays = (0..7).collect();
    let mut channel = Running::start(&config);
    let start = |id, began| timed(&config, id, every(2), began);
    let early = Vec::from_iter((0..8).map(|id| start(id, None)));
    early[0].first_told(at(1, 1));
    let began = Some(started - Duration::from_secs(1000));
    let _late = Vec::from_iter((8..STATIONS).map(|id| start(id, began)));
    channel.await_stations(&everyone());
    assert!(channel.status().time >= deadline(499));
}

#[test]
fn a_restart_leaves_a_clock_lost_until_most_rovers_have_played() {
    for (playing, is_lost) in [(8, true), (10, false)] {
        let (started, mut config) = (Instant::now(), real_config());
        config.patience = Duration::from_millis(300);
        config.relays = (0..7).collect();
        let mut channel = Running::start(&config);
        let start = |id, began| timed(&config, id, every(2), began);
        let early = Vec::from_iter((0..playing).map(|id| start(id, None)));
        channel.await_stations(&Vec::from_iter(0..playing));
        let run = channel.status().time.next_run();
        early[0].first_told(at(run, 2));
        drop(channel);
        let mut channel = Running::start(&config);
        channel.await_stations(&Vec::from_iter(0..playing));
        let began = Some(started - Duration::from_secs(1000));
        let _late = Vec::from_iter((playing..STATIONS).map(|id| start(id, began)));
        channel.await_stations(&everyone());
        assert_eq!(channel.status().time >= deadline(499), is_lost);
    }
}

#[test]
fn a_shard_whose_only_rover_has_played_does_not_vouch_for_a_lost_clock() {
    let adjust = |config: &mut Config| {
        real(config);
        (config.patience, config.relays) = (Duration::from_millis(300), (0..7).collect());
    };
    let configs = shards::configs(adjust);
    let mut shards = Vec::from_iter(configs.iter().map(Running::start));
    let start = |id: StationId, began| timed(&configs[usize::from(id / 4)], id, every(2), began);
    let early = Vec::from_iter((0..8).map(|id| start(id, None)));
    shards[1].await_stations(&[7]);
    early[7].first_told(at(shards[1].status().time.next_run() + 1, 1));
    let began = Some(Instant::now() - Duration::from_secs(1000));
    let _late = Vec::from_iter((8..STATIONS).map(|id| start(id, began)));
    shards[2].await_stations(&[8, 9, 10, 11]);
    assert!(shards[2].status().time >= deadline(499));
}

#[test]
fn shards_with_one_rover_each_find_a_lost_time_together() {
    for (knowing, is_found) in [(3, true), (2, true), (1, false)] {
        let adjust = |config: &mut Config| {
            real(config);
            config.relays = (0..STATIONS).filter(|id| id % 4 > 0).collect();
        };
        let configs = shards::configs(adjust);
        let mut shards = Vec::from_iter(configs.iter().map(Running::start));
        let began = Instant::now() - Duration::from_secs(1000);
        let start = |id: StationId| {
            let began = (id.is_multiple_of(4) && id / 4 < knowing).then_some(began);
            timed(&configs[usize::from(id / 4)], id, every(2), began)
        };
        let stations = Vec::from_iter((0..STATIONS).map(start));
        for rover in stations.iter().step_by(4) {
            assert_eq!(rover.first_told(deadline(4)).0 >= deadline(499), is_found);
        }
        assert_eq!(shards[2].status().time >= deadline(499), is_found);
    }
}

#[test]
fn the_computers_of_a_shard_with_an_empty_folder_do_not_move_the_shards_that_keep_time() {
    let (mut configs, mut shards, mut stations) = shards::start(every(600), real);
    stations[0].first_told(deadline(0));
    shards.remove(2);
    stations.truncate(8);
    std::fs::remove_dir_all(&configs[2].dir).unwrap();
    configs[2].patience = Duration::from_secs(60);
    let began = Some(Instant::now() - Duration::from_secs(1500));
    let start = |id| timed(&configs[2], id, every(600), began);
    let _wrong = Vec::from_iter((8..STATIONS).map(start));
    shards.push(Running::start(&configs[2]));
    shards[2].await_stations(&[8, 9, 10, 11]);
    assert_eq!(shards[2].status().time, deadline(0));
}

#[test]
fn stations_that_come_late_from_the_epoch_before_do_not_multiply_the_run() {
    for is_restarted_between in [false, true] {
        let (started, config, old) = (Instant::now(), real_config(), every(600));
        let (channel, stations) = Running::with_fleet(&config, &old);
        stations[0].first_told(at(0, 1));
        drop((channel, stations));
        age_anchor(&config.dir, 700);
        let visit = |fleet| {
            let stations = all_of(fleet, &config);
            stations.iter().for_each(|it| _ = it.first_told(at(11, 0)));
        };
        let (mut channel, new) = (Running::start(&config), with_period(old.clone(), 10, 1));
        visit(&new);
        visit(&old);
        if is_restarted_between {
            drop(channel);
            channel = Running::start(&config);
        }
        visit(&new);
        let time = channel.status().time;
        let latest = deadline(13 + started.elapsed().as_secs() / 10);
        assert!(time <= latest, "{time:?}");
    }
}

/// Makes it as if the channel of this folder had been dead for so much longer.
fn age_anchor(dir: &Path, seconds: u64) {
    let path = dir.join("clock.json");
    let mut mark: serde_json::Value = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    let saved_at = &mut mark["anchor"]["at"]["secs_since_epoch"];
    *saved_at = (saved_at.as_u64().unwrap() - seconds).into();
    std::fs::write(path, mark.to_string()).unwrap();
}

#[test]
fn an_epochs_first_run_starts_by_its_period_and_its_shift() {
    let old = every(3);
    let mut new = with_period(old.clone(), 2, 1);
    new.shift_ns += SECOND_NS as i64;
    let (started, config) = (Instant::now(), real_config());
    let (mut channel, stations) = Running::with_fleet(&config, &old);
    channel.control.hold_at(deadline(0)).unwrap();
    stations[0].first_told(deadline(0));
    drop(stations);
    let stations = all_of(&new, &config);
    channel.await_stations(&everyone());
    channel.control.release().unwrap();
    assert!(stations[0].first_told(at(1, 0)).1 - started >= Duration::from_secs(4));
}

/// Its stations have been told the time since, and have gone.
fn dead_for_900_s() -> (Site, Running) {
    let config = real_config();
    let (channel, stations) = Running::with_stations(&config);
    stations[0].first_told(at(0, 1));
    drop(channel);
    age_anchor(&config.dir, 900);
    let channel = Running::start(&config);
    stations[0].first_told(deadline(500));
    drop(stations);
    (config, channel)
}

#[test]
fn a_channel_that_was_dead_while_a_longer_period_began_does_not_wait_for_it_to_catch_up() {
    let (config, mut channel) = dead_for_900_s();
    let new = with_period(toy_fleet(), 2, 2);
    let stations = all_of(&new, &config);
    channel.await_stations(&everyone());
    stations[0].first_told(at(channel.status().time.next_run(), 0));
}

#[test]
fn a_clock_that_was_moved_up_for_one_period_starts_the_next_no_sooner_than_it_is_due() {
    let (config, mut channel) = dead_for_900_s();
    let (started, long) = (Instant::now(), with_period(toy_fleet(), 6, 2));
    let start = |fleet| all_of(&fleet, &config);
    let stations = start(long.clone());
    stations[0].first_told(deadline(500));
    let run = channel.status().time.next_run();
    stations[0].first_told(deadline(run));
    drop(stations);
    // Runs take a second, so 5 s of rest come before that run, and 6 s later the next.
    let stations = start(with_period(long, 2, run + 1));
    let (_, when) = stations[0].first_told(at(run + 1, 0));
    assert!(when - started >= Duration::from_millis(10_900));
}

#[test]
fn a_shard_that_was_dead_while_a_longer_period_began_reads_what_the_others_do() {
    let (configs, mut shards, stations) = shards::start(toy_fleet(), real);
    stations[8].first_told(at(0, 1));
    shards.remove(2);
    drop(stations);
    let new = with_period(toy_fleet(), 600, shards[0].status().time.next_run());
    let start = |id| station_of(&new, &configs[usize::from(id / 4)], id);
    let _changed = Vec::from_iter((0..8).map(start));
    shards[0].await_stations(&[0, 1, 2, 3]);
    shards[1].await_stations(&[4, 5, 6, 7]);
    std::thread::sleep(Duration::from_nanos(5 * toy_fleet().timing.period_ns));
    let mut shard = Running::start(&configs[2]);
    eventually(|| (shard.status().time == shards[0].status().time).then_some(()));
}

#[test]
fn a_restarted_shard_reads_what_the_others_do_between_runs() {
    for (stopped_at, is_kept) in [(at(0, 1), true), (at(0, 1), false), (deadline(0), true)] {
        let (mut configs, mut shards, stations) = shards::start(every(600), real);
        stations[4].first_told(stopped_at);
        shards.remove(1);
        stations[0].first_told(deadline(0));
        if !is_kept {
            std::fs::remove_dir_all(&configs[1].dir).unwrap();
            configs[1].tap_dir = configs[1].dir.join("second-tap");
        }
        shards.insert(1, Running::start(&configs[1]));
        shards[1].await_stations(&[4, 5, 6, 7]);
        shards::await_peers(&mut shards);
        assert_eq!(stations[4].first_told(deadline(0)).0, deadline(0));
        std::thread::sleep(Duration::from_millis(300));
        assert!(shards.iter_mut().all(|it| it.status().time == deadline(0)));
    }
}

#[test]
fn a_shard_that_was_dead_for_runs_counts_them_out_and_plays_none_of_them() {
    let (configs, mut shards, stations) = shards::start(toy_fleet(), real);
    stations[4].first_told(at(0, 1));
    let last = shards[1].status().time.run().unwrap() + 4;
    shards.remove(1);
    stations[0].first_told(deadline(last));
    let mut shard = Running::start(&configs[1]);
    assert!(shard.status().time.run() >= Some(last - 1));
    for run in last - 2..last {
        assert_eq!(stations[4].first_told(at(run, 0)).0, deadline(run));
    }
}

#[test]
fn a_shard_with_an_empty_folder_and_one_station_learns_the_time_from_the_others() {
    let (mut configs, mut shards, mut stations) = shards::start(toy_fleet(), |it| it.hold = false);
    stations[4].first_told(deadline(2));
    shards.remove(1);
    stations.drain(5..8);
    std::fs::remove_dir_all(&configs[1].dir).unwrap();
    configs[1].patience = Duration::from_secs(1);
    let mut shard = Running::start(&configs[1]);
    shard.await_stations(&[4]);
}

#[test]
fn a_shard_that_keeps_an_old_period_does_not_run_the_clock_away() {
    for is_manned in [false, true] {
        let old = every(4);
        let (new, started) = (with_period(old.clone(), 2, 1), Instant::now());
        let (configs, _shards, mut stations) = shards::start(old, real);
        stations[0].first_told(deadline(0));
        stations.drain(..if is_manned { 8 } else { 12 });
        let start = |id| station_of(&new, &configs[usize::from(id / 4)], id);
        let changed = Vec::from_iter((0..8).map(start));
        let (time, when) = changed[0].first_told(at(4, 0));
        assert!((when - started).as_secs() >= 2 + 2 * time.run().unwrap());
    }
}

/// Connects as `shard`, whose clock reads block 9.
fn pose_as(shard: usize, to: &Config, fleet: PublicFleet, air: Option<Duration>) -> UnixStream {
    let mut peer = UnixStream::connect(to.dir.join(Address::SOCKET)).unwrap();
    let mut bytes = Vec::new();
    wire::encode(&FromStation::Shard(wire::VERSION, shard, 3), &mut bytes);
    // A beat. It is not alone, has stations and is not lost, and it has no rovers, and reckons, awaits and has changed nothing.
    let beat = (0u8, fleet, at(0, 9), air, None::<()>, true, false);
    wire::encode(&(beat, 0u16, None::<()>, false, [0u8; 3]), &mut bytes);
    peer.write_all(&bytes).unwrap();
    peer
}

#[test]
fn a_shard_does_not_wait_for_an_offer_that_was_lost_with_a_connection() {
    let configs = shards::configs(|it| it.patience = 100 * LONG);
    let (mut shard, _own) = (Running::start(&configs[0]), station(&configs[0], 0));
    shard.await_stations(&[0]);
    let [mut offers, _waits] = [1, 2].map(|it| pose_as(it, &configs[0], toy_fleet(), None));
    let mut bytes = Vec::new();
    // An offer with no plans, no pledges and nothing missed.
    wire::encode(
        &(1u8, at(0, 9), toy_fleet().fingerprint, [0u8; 3]),
        &mut bytes,
    );
    offers.write_all(&bytes).unwrap();
    shards::await_peers(std::slice::from_mut(&mut shard));
    shard.play_to(at(0, 1));
}

#[test]
fn a_shards_message_that_is_out_of_range_closes_only_its_connection() {
    let (configs, mut shards, stations) = shards::start(toy_fleet(), real);
    stations[0].first_told(at(0, 1));
    shards.remove(2);
    let mut no_period = toy_fleet();
    no_period.timing.period_ns = 0;
    for (fleet, air) in [(toy_fleet(), Duration::MAX), (no_period, Duration::MAX / 4)] {
        let mut peer = pose_as(2, &configs[0], fleet, Some(air));
        peer.set_read_timeout(Some(LONG)).unwrap();
        let _ = peer.read_to_end(&mut Vec::new());
    }
    assert!(stations[0].first_told(deadline(1)).0 < at(1000, 0));
}

#[test]
fn no_request_of_a_controller_ends_the_channel() {
    let config = config();
    let (mut channel, _stations) = Running::with_stations(&config);
    for (block, x_m) in (1..).zip([f64::MAX, f64::MIN, 1e18, f64::MIN_POSITIVE]) {
        let place = quiet_mesh_core::Place { x_m, y_m: -x_m };
        channel
            .control
            .move_stations(&[(block as StationId, place)])
            .unwrap();
        channel
            .control
            .set_cuts(&[vec![], vec![3, 3], everyone()])
            .unwrap();
        channel.play_to(at(0, block));
    }
    let never = Time::At {
        run: Run::MAX,
        slot: u64::MAX,
    };
    channel.control.hold_at(never).unwrap();
    assert!(
        !channel
            .control
            .wait_until(never, Duration::from_millis(50))
            .unwrap()
    );
}
