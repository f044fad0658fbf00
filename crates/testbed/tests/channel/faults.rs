use std::collections::HashSet;
use std::time::Duration;

use quiet_mesh_core::Time;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_testbed::channel::Channel;

use crate::fixture::*;

/// Checks at post 0 that station 0 played each block whole or not at all, and that no frame
/// repeats. Returns the number of silent blocks and of filler frames.
fn whole_or_silent(rows: &[Row], faultless: &[Row]) -> (usize, usize) {
    let slots = |rows: &[Row], block| -> Vec<u64> {
        let own = |row: &&Row| row.post == 0 && row.slot / toy_fleet().timing.block_slots == block;
        rows.iter().filter(own).map(|row| row.slot).collect()
    };
    let mut silent = 0;
    for block in 0..toy_fleet().timing.blocks_per_run() {
        let (heard, planned) = (slots(rows, block), slots(faultless, block));
        assert!(heard.is_empty() || heard == planned, "block {block}");
        silent += usize::from(heard != planned);
    }
    let frames: Vec<&Row> = rows.iter().filter(|row| row.post == 0).collect();
    let distinct: HashSet<&str> = frames.iter().map(|row| row.frame.as_str()).collect();
    assert_eq!(distinct.len(), frames.len());
    let filler = frames
        .iter()
        .filter(|row| !row.frame.starts_with(MAGIC_HEX));
    (silent, filler.count())
}

fn stalled_station_is_covered_for(clock: Clock, patience: Duration, run_blocks_silent: bool) {
    let mut config = config();
    (config.clock, config.patience) = (clock, patience);
    let (mut channel, stations) = Running::with_stations(&config);
    let stall = stations[0].stall_at_frame();
    channel.play_to(deadline(0));
    let status = channel.status();
    assert!(status.unresponsive.contains(&0) && status.counts.late_frames > 0);
    drop(stall);
    channel.await_stations(&everyone());
    assert_eq!(stations[0].toy().times.last(), Some(&deadline(0)));
    channel.play_to(deadline(1));

    let (_, expected) = reference(&config, 2);
    let judge = |run| whole_or_silent(&tap_rows(&config, run), &tap_rows(&expected, run));
    let (silent, filler) = judge(0);
    assert!(filler > 0 && (silent > 0 || !run_blocks_silent));
    judge(1);
    let spoken = stations[0].toy().spoken.clone();
    assert!(
        spoken.last().unwrap().0 >= at(1, 0),
        "it is back on the air"
    );
}

#[test]
fn a_stalled_station_cannot_hang_the_virtual_clock() {
    stalled_station_is_covered_for(Clock::Virtual, Duration::from_millis(400), true);
}

#[test]
fn a_stalled_station_cannot_hang_the_real_clock() {
    stalled_station_is_covered_for(Clock::Real, Duration::from_millis(400), false);
}

#[test]
fn the_virtual_clock_waits_for_a_slow_station() {
    let config = config();
    let (mut channel, stations) = Running::with_stations(&config);
    let stall = stations[4].stall_at_frame();
    channel.control.hold_at(deadline(0)).unwrap();
    let ended = channel
        .control
        .wait_until(deadline(0), Duration::from_millis(500));
    assert!(!ended.unwrap());
    drop(stall);
    channel.play_to(deadline(0));
    let (toys, _) = reference(&config, 1);
    assert!(stations.iter().zip(&toys).all(|(s, toy)| *s.toy() == *toy));
}

#[test]
fn stopped_and_dead_stations_are_silent_until_they_return() {
    let config = config();
    let (mut channel, mut stations) = Running::with_stations(&config);
    channel.play_to(at(0, 5));
    channel.control.set_stopped(&[0], true).unwrap();
    stations.pop();
    let stall = stations[0].toy();
    channel.play_to(at(0, 15));
    let status = channel.status();
    assert_eq!((status.absent, status.unresponsive), (vec![11], vec![0]));
    drop(stall);
    channel.control.set_stopped(&[0], false).unwrap();
    let reborn = station(&config, 11);
    channel.await_stations(&everyone());
    channel.play_to(deadline(0));

    assert_eq!(reborn.toy().times[0], at(0, 15));
    assert!(!stations[0].toy().times.contains(&at(0, 10)));
    let (_, expected) = reference(&config, 1);
    let (rows, faultless) = (tap_rows(&config, 0), tap_rows(&expected, 0));
    assert_eq!(whole_or_silent(&rows, &faultless), (10, 0));
}

#[test]
fn a_station_that_dies_mid_block_has_its_plan_played_out() {
    let config = config();
    let (mut channel, mut stations) = Running::with_stations(&config);
    let victim = stations.remove(0);
    // Its neighbour's stall keeps the victim's frames waiting while it dies.
    let stall = stations[0].stall_at_frame();
    channel.control.hold_at(deadline(0)).unwrap();
    assert!(channel.control.wait_until(at(0, 0), LONG).unwrap());
    eventually(|| (channel.status().counts.frames > 0).then_some(()));
    drop(victim);
    drop(stall);
    channel.play_to(deadline(0));
    let (_, expected) = reference(&config, 1);
    let (rows, faultless) = (tap_rows(&config, 0), tap_rows(&expected, 0));
    let (silent, filler) = whole_or_silent(&rows, &faultless);
    assert!(silent > 0 && filler > 0);
}

#[test]
fn a_restart_at_a_hold_changes_nothing() {
    let config = config();
    let (mut channel, stations) = Running::with_stations(&config);
    for time in [at(0, 7), deadline(0), deadline(1)] {
        channel.play_to(time);
        drop(channel);
        eventually(|| (!stations[0].has_time()).then_some(()));
        channel = Running::start(&config);
        channel.await_stations(&everyone());
        assert!(stations[0].has_time());
        assert_eq!(channel.status().time, time);
    }
    let (toys, expected) = reference(&config, 2);
    assert!(stations.iter().zip(&toys).all(|(s, toy)| *s.toy() == *toy));
    assert!(tap_rows(&config, 0) == tap_rows(&expected, 0));
}

#[test]
fn restarts_in_full_flight_never_replay_a_slot() {
    let config = config();
    let (mut channel, stations) = Running::with_stations(&config);
    for round in 0..6 {
        channel.control.release().unwrap();
        assert!(
            channel
                .control
                .wait_until(at(round / 2, 3 + 20 * (round % 2)), LONG)
                .unwrap()
        );
        drop(channel);
        channel = Running::start(&config);
        // Before any station could make it catch up.
        let resumed = channel.status().time;
        assert!(
            stations
                .iter()
                .all(|s| s.toy().times.last() <= Some(&resumed))
        );
        channel.await_stations(&everyone());
    }
    for run in 0..2 {
        let rows = tap_rows(&config, run);
        let post_0 = rows.iter().filter(|row| row.post == 0);
        assert!(post_0.is_sorted_by(|a, b| a.slot < b.slot));
    }
}

#[test]
fn a_channel_that_lost_its_mark_catches_up_with_the_stations() {
    let mut config = config();
    let (mut channel, stations) = Running::with_stations(&config);
    channel.play_to(at(2, 9));
    drop(channel);

    std::fs::write(config.dir.join("clock.json"), "{\"vers").unwrap();
    let error = Channel::bind(&config).err().unwrap().to_string();
    assert!(error.contains("clock.json is damaged"), "{error}");
    std::fs::remove_file(config.dir.join("clock.json")).unwrap();
    let error = Channel::bind(&config).err().unwrap().to_string();
    assert!(error.contains("tap of another channel"), "{error}");

    config.tap_dir = config.dir.join("second-tap");
    let mut channel = Running::start(&config);
    channel.await_stations(&everyone());
    channel.play_to(at(3, 2));
    let expected: [Time; 5] = [at(2, 9), deadline(2), at(3, 0), at(3, 1), at(3, 2)];
    assert!(stations.iter().all(|s| s.toy().times.ends_with(&expected)));
}
