//! Without faults, the channel does what the simulator's loop does.

use std::time::{Duration, Instant};

use quiet_mesh_core::{Place, Time};
use quiet_mesh_radio::Address;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_scenario::Link;
use quiet_mesh_sim::air::Medium;

use crate::fixture::*;
use crate::toy::Station;

#[test]
fn sockets_give_the_simulators_states_and_tap() {
    let mut config = config();
    config.dir.push("deep-".repeat(40));
    let link = |a| Link {
        a,
        b: (a + 1) % STATIONS,
        loss: f64::from(a % 3) / 4.0,
        one_way: a == 5,
    };
    config.mesh.links = Some((0..STATIONS).map(link).collect());
    config.loss_key = Medium::loss_key(7);
    let mut channel = Running::start(&config);
    let tcp = Address::Tcp(channel.status().tcp);
    let start = |id| match id % 2 {
        0 => station(&config, id),
        _ => Station::start(tcp.clone(), id, toy_fleet(), Time::BeforeFirstRun),
    };
    let stations: Vec<Station> = (0..STATIONS).map(start).collect();
    channel.await_stations(&everyone());
    channel.play_to(deadline(2));

    let (toys, expected) = reference(&config, 3);
    for (station, toy) in stations.iter().zip(&toys) {
        assert!(toy.heard > 100);
        assert!(*station.toy() == *toy);
    }
    for run in 0..3 {
        let rows = tap_rows(&config, run);
        assert!(rows.len() > 100);
        assert!(rows == tap_rows(&expected, run));
    }
    let heard = channel.control.posts().unwrap().frames;
    assert_eq!(
        heard.iter().sum::<u64>(),
        tap_rows(&expected, 2).len() as u64
    );
}

#[test]
fn cuts_and_moves_start_at_the_held_block() {
    let config = config();
    let (cuts, place) = ([vec![0, 1, 2, 3]], Place { x_m: 5.0, y_m: 1.0 });
    let (mut channel, stations) = Running::with_stations(&config);
    let slot = 6 * toy_fleet().timing.block_slots + 1;
    channel.play_to(Time::At { run: 0, slot });
    assert!(are_at(&stations, at(0, 7)));
    channel.control.set_cuts(&cuts).unwrap();
    channel.play_to(at(1, 0));
    channel.control.move_stations(&[(11, place)]).unwrap();
    channel.play_to(deadline(1));

    let (toys, _) = reference_for(&toy_fleet().timing, &config, 2, |time, medium| {
        if time == at(0, 7) {
            medium.set_cuts(&cuts);
        } else if time == at(1, 0) {
            medium.move_station(11, place);
        }
    });
    assert!(stations.iter().zip(&toys).all(|(s, toy)| *s.toy() == *toy));
    let (undisturbed, _) = reference(&config, 2);
    assert!(toys[0] != undisturbed[0]);
}

#[test]
fn the_clock_starts_by_itself_once_the_roster_is_full() {
    let mut config = config();
    (config.hold, config.retired) = (false, vec![1]);
    let mut channel = Running::start(&config);
    let mut stations: Vec<Station> = (2..STATIONS).map(|id| station(&config, id)).collect();
    channel.await_stations(&everyone()[2..]);
    assert_eq!(channel.status().absent, [0]);
    let started = channel
        .control
        .wait_until(at(0, 0), Duration::from_millis(200));
    assert!(!started.unwrap());
    stations.push(station(&config, 0));
    assert!(channel.control.wait_until(deadline(1), LONG).unwrap());
}

#[test]
fn the_real_clock_is_never_ahead_of_the_radio_and_announces_the_last_block() {
    let mut config = config();
    config.clock = Clock::Real;
    let (mut channel, stations) = Running::with_stations(&config);
    let started = Instant::now();
    channel.play_to(deadline(0));
    assert!(started.elapsed().as_secs_f64() >= toy_fleet().timing.air_seconds());
    let last_block = at(0, toy_fleet().timing.blocks_per_run() - 1);
    for station in &stations {
        assert!(station.announced().ends_with(&[last_block, deadline(0)]));
    }
    channel.play_to(at(1, 1));
    assert!(started.elapsed() >= Duration::from_nanos(toy_fleet().timing.period_ns));
    for station in &stations {
        let toy = station.toy();
        assert!(toy.times.contains(&deadline(0)) && toy.heard > 0);
    }
}
