use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use quiet_mesh_core::Time;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::{self, FromStation, Hello};
use quiet_mesh_radio::{Address, PublicFleet, control};
use quiet_mesh_testbed::channel::Channel;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;
use crate::toy::Station;

fn epoch(number: u8) -> PublicFleet {
    PublicFleet {
        fingerprint: [number; 32],
        ..toy_fleet()
    }
}

fn hello(station: u16, boot: u64, returning: bool) -> Vec<u8> {
    hello_for(toy_fleet(), station, boot, returning)
}

fn hello_for(fleet: PublicFleet, station: u16, boot: u64, returning: bool) -> Vec<u8> {
    let hello = Hello {
        spot: None,
        place: None,
        hardware: Default::default(),
        station,
        fleet,
        planning: Default::default(),
        boot,
        returning,
        latest: Time::BeforeFirstRun,
        decided: None,
        began: None,
    };
    let mut bytes = Vec::new();
    wire::encode(&FromStation::Hello(wire::VERSION, hello.into()), &mut bytes);
    bytes
}

/// Sends `bytes`, and returns what comes back until the channel closes the connection.
fn send(socket: &Path, bytes: &[u8], then_close: bool) -> String {
    let mut stream = UnixStream::connect(socket).unwrap();
    stream.set_read_timeout(Some(LONG)).unwrap();
    // The channel may close before it has read everything, which resets the connection.
    let _ = stream.write_all(bytes);
    if then_close {
        let _ = stream.shutdown(Shutdown::Write);
    }
    let mut answer = Vec::new();
    if let Err(error) = stream.read_to_end(&mut answer) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    String::from_utf8_lossy(&answer).into()
}

#[test]
fn clones_and_strangers_are_refused_and_listed() {
    let config = config();
    let mut channel = Running::start(&config);
    let original = station(&config, 3);
    channel.await_stations(&[3]);

    let mut other_class = toy_fleet();
    other_class.timing.frame_len += 1;
    let cases = [
        (3, toy_fleet(), "clone"),
        (STATIONS, toy_fleet(), "does not fit"),
        (4, other_class, "another class"),
        (5, epoch(2), "another class, algorithm or epoch"),
    ];
    for (id, fleet, words) in cases {
        let stranger = station_of(&fleet, &config, id);
        assert!(eventually(|| stranger.refusal()).contains(words));
        assert!(stranger.toy().times.is_empty());
        let status = channel.status();
        assert_eq!(status.attached, 1);
        assert_eq!(status.refusals.last().unwrap().station, Some(id));
    }
    channel.play_to(deadline(0));
    assert_eq!(original.toy().times.last(), Some(&deadline(0)));
    let error = Channel::bind(&config).err().unwrap().to_string();
    assert!(error.contains("another channel is running"), "{error}");
}

#[test]
fn a_process_cannot_return_after_a_clone_had_its_endpoint() {
    let config = config();
    let _channel = Running::start(&config);
    let socket = config.dir.join(Address::SOCKET);
    for (boot, returning, refused) in [
        (1, false, false),
        (1, true, false),
        (2, false, false),
        (1, true, true),
    ] {
        let answer = send(&socket, &hello(3, boot, returning), true);
        assert_eq!(answer.contains("clone"), refused, "{answer}");
    }
}

#[test]
fn a_new_epoch_takes_over_from_fewer_stations_at_the_next_run() {
    let config = config();
    let (mut channel, mut retired) = Running::with_stations(&config);
    channel.play_to(at(0, 3));
    retired.drain(..10);
    let stations = [0, 1, 2].map(|id| station_of(&epoch(2), &config, id));
    channel.await_stations(&[0, 1, 2]);
    channel.play_to(at(1, 1));
    assert_eq!(stations[0].toy().times, [deadline(0), at(1, 0), at(1, 1)]);
    assert!(eventually(|| retired[0].refusal()).contains("epoch"));
    assert_eq!(retired[0].toy().times.last(), Some(&at(0, 3)));
}

#[test]
fn retired_relays_do_not_keep_the_rovers_off_the_channel() {
    let mut config = config();
    config.relays = (3..STATIONS).collect();
    let (mut channel, mut retired) = Running::with_stations(&config);
    retired.drain(..3);
    let rovers = [0, 1, 2].map(|id| station_of(&epoch(2), &config, id));
    channel.await_stations(&[0, 1, 2]);
    for relay in &retired {
        assert!(eventually(|| relay.refusal()).contains("epoch"));
    }
    channel.play_to(at(0, 1));
    assert_eq!(rovers[0].toy().times.last(), Some(&at(0, 1)));
}

#[test]
fn the_first_to_change_epoch_wait_for_the_rest_and_one_left_alone_is_refused() {
    let config = config();
    let (mut channel, mut stations) = Running::with_stations(&config);
    let mut change = |id: u16, number| {
        drop(stations.remove(id.into()));
        stations.insert(id.into(), station_of(&epoch(number), &config, id));
    };
    let started = Instant::now();
    change(0, 2);
    let refusal = eventually(|| channel.status().refusals.pop());
    assert_eq!(refusal.station, Some(0));
    assert!(started.elapsed() >= Duration::from_secs(2));
    everyone().into_iter().for_each(|id| change(id, 3));
    channel.await_stations(&everyone());
}

fn all_but_the_first() -> (Site, Running, Vec<Station>) {
    let config = config();
    let mut channel = Running::start(&config);
    let stations = Vec::from_iter((1..STATIONS).map(|id| station(&config, id)));
    channel.await_stations(&everyone()[1..]);
    (config, channel, stations)
}

#[test]
fn a_first_message_of_the_greatest_length_gets_its_answer() {
    let config = config();
    let _channel = Running::start(&config);
    let length = wire::MAX_SMALL_MESSAGE;
    let message = [&(length as u32).to_le_bytes()[..], &vec![0xff; length]].concat();
    assert!(send(&config.dir.join(Address::SOCKET), &message, false).contains("not a station"));
}

#[test]
fn bad_bytes_cost_only_their_own_connection() {
    let (config, mut channel, stations) = all_but_the_first();
    channel.control.release().unwrap();
    let (air, steering) = (
        config.dir.join(Address::SOCKET),
        config.dir.join(control::SOCKET),
    );

    // These connections stay open, so the refusal cannot have waited for the bytes.
    assert!(send(&air, b"GET / HTTP/1.1\r\n", false).contains("the limit is"));
    send(&air, &[hello(0, 0, false), vec![0xff; 4]].concat(), false);
    send(&steering, &vec![b' '; 2 * control::MAX_REQUEST], false);
    assert!(send(&steering, b"{\"set-cuts\":[[12]]}\n", true).contains("no station 12"));

    let mut rng = StdRng::seed_from_u64(1);
    for boot in 0..300 {
        let mut bytes = hello(0, boot, false);
        for _ in 0..rng.random_range(1..6) {
            let noise: [u8; 24] = rng.random();
            let frame = FromStation::Frame(Some(&noise[..rng.random_range(23..=24)]));
            let answers = [FromStation::Done, FromStation::Plan(None), frame];
            wire::encode(&answers[rng.random_range(0..3)], &mut bytes);
        }
        let last = bytes.len() - rng.random_range(1..=4);
        bytes[last] ^= rng.random::<u8>() & rng.random::<u8>();
        send(&air, &bytes, true);
        let line = format!("{{\"hold-at\":{}}}\n", rng.random::<u64>());
        assert!(send(&steering, line.as_bytes(), true).contains("not a request"));
    }
    let Time::At { run, .. } = channel.status().time else {
        panic!("the clock was released");
    };
    channel.play_to(deadline(run + 1));
    let now = channel.status().time;
    assert!(are_at(&stations, now));
}

/// Replaces every station but the last with one of a new epoch, while the clock is free to go.
fn change_epoch(clock: Clock, then: impl FnOnce(&mut Running, Instant)) {
    let mut config = config();
    config.clock = clock;
    let (mut channel, old) = Running::with_stations(&config);
    let started = Instant::now();
    let hold = at((clock == Clock::Real).into(), 1);
    channel.control.hold_at(hold).unwrap();
    assert!(channel.control.wait_until(at(0, 1), LONG).unwrap());
    drop(old);
    eventually(|| (channel.status().attached == 0).then_some(()));
    if clock == Clock::Virtual {
        channel.control.release().unwrap();
    }
    let start = |id| station_of(&epoch(2), &config, id);
    let _new: Vec<Station> = (0..STATIONS - 1).map(start).collect();
    channel.await_stations(&everyone()[..usize::from(STATIONS) - 1]);
    then(&mut channel, started);
}

#[test]
fn a_new_epoch_keeps_the_real_clocks_period() {
    change_epoch(Clock::Real, |channel, started| {
        channel.play_to(at(1, 1));
        assert!(started.elapsed().as_nanos() >= toy_fleet().timing.period_ns.into());
    });
}

#[test]
fn the_virtual_clock_waits_for_a_new_epochs_roster() {
    change_epoch(Clock::Virtual, |channel, _| {
        let next_run = channel
            .control
            .wait_until(at(1, 0), Duration::from_millis(200));
        assert!(!next_run.unwrap());
    });
}

#[test]
fn stations_from_the_future_are_refused_until_they_are_most_of_the_roster() {
    let config = config();
    let mut channel = Running::start(&config);
    let start =
        |id, latest| Station::start(Address::of_channel(&config.dir), id, toy_fleet(), latest);
    // They are the first to come, and half of the roster.
    let half =
        Vec::from_iter((0..STATIONS / 2).map(|id| start(id, at(830_000 + u64::from(id), 0))));
    for station in &half {
        assert!(eventually(|| station.refusal()).contains("has seen run 830"));
    }
    let sound = start(STATIONS - 1, Time::BeforeFirstRun);
    channel.await_stations(&[STATIONS - 1]);
    channel.play_to(deadline(0));
    assert_eq!(sound.toy().times.last(), Some(&deadline(0)));

    let _decisive = start(STATIONS / 2, at(7, 3));
    channel.await_stations(&[STATIONS / 2]);
    assert_eq!(channel.status().time, deadline(7));
    assert!(half.iter().all(|station| station.toy().times.is_empty()));
}

#[test]
fn the_virtual_clock_does_not_outrun_stations_whose_refusal_is_out_of_date() {
    let config = config();
    let mut channel = Running::start(&config);
    let address = Address::of_channel(&config.dir);
    let start = |id| Station::start(address.clone(), id, toy_fleet(), deadline(7));
    let half = Vec::from_iter((0..STATIONS / 2).map(start));
    // By then each pauses for half a second or more.
    eventually(|| {
        let refusals = channel.control.status().unwrap().refusals;
        (refusals.iter().filter(|it| it.times > 6).count() == half.len()).then_some(())
    });
    let _decisive = start(STATIONS / 2);
    eventually(|| (channel.control.status().unwrap().attached > 0).then_some(()));
    channel.play_to(deadline(8));
    assert!(half.iter().all(|it| it.toy().times.contains(&at(8, 0))));
}

#[test]
fn the_virtual_clock_waits_for_a_refused_station_that_is_slow_to_ask_again() {
    let (config, mut channel, _others) = all_but_the_first();
    let later_epoch = epoch(2);
    let ask = || {
        let mut stream = UnixStream::connect(config.dir.join(Address::SOCKET)).unwrap();
        (stream.write_all(&hello_for(later_epoch.clone(), 0, 1, false))).unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let _first = ask();
    // It then owes no answer that the clock would wait for.
    channel.control.set_stopped(&[0], true).unwrap();
    channel.control.hold_at(at(0, 1)).unwrap();
    let a_while = Duration::from_secs(4);
    assert!(!channel.control.wait_until(at(0, 0), a_while).unwrap());
    drop(ask());
    channel.play_to(at(0, 1));
}

#[test]
fn the_virtual_clock_does_not_outrun_a_station_that_it_has_caught_up_with() {
    let (config, mut channel, _others) = all_but_the_first();
    let address = Address::of_channel(&config.dir);
    let ahead = Station::start(address, 0, toy_fleet(), deadline(1));
    // By then it pauses for half a second or more.
    eventually(|| channel.status().refusals.pop().filter(|it| it.times > 6));
    channel.play_to(deadline(2));
    assert!(ahead.toy().times.contains(&at(2, 0)));
}

#[test]
fn a_station_that_keeps_restarting_does_not_hold_off_the_first_run() {
    let mut config = config();
    (config.hold, config.patience) = (false, Duration::from_secs(1));
    let mut channel = Running::start(&config);
    // With one station dead the roster never fills, so the channel waits until it stops filling.
    let _others = Vec::from_iter((2..STATIONS).map(|id| station(&config, id)));
    eventually(|| {
        let _restarted = station(&config, 0);
        channel.await_stations(&[0]);
        channel.status().time.run()
    });
}
