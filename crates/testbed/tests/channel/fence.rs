//! Runs with phases: cued plans, pledges, the turnaround and the real clock's lateness.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use quiet_mesh_core::fence::timetable::Shape;
use quiet_mesh_core::{Class, FenceShape, PhaseKind, RadioRate, ScheduleKind, Slot, Time, Timing};
use quiet_mesh_radio::control::{Clock, LateFrames};
use quiet_mesh_radio::{Planning, PublicFleet};

use crate::fixture::*;
use crate::toy::Station;

pub fn fleet(radio: RadioRate) -> PublicFleet {
    fleet_saving_in(100, radio)
}

fn fleet_saving_in(save_ms: u64, radio: RadioRate) -> PublicFleet {
    let class = Class {
        schedule: ScheduleKind::Cells,
        fence: Some(FenceShape {
            shape: Shape {
                stations: 6,
                colours: 4,
                callers: 3,
                answer_slots: 10,
                call_slots: 8,
                echo_slots: 3,
                verdict_slots: 40,
                heartbeat_slots: 6,
                pace: 40,
                crossing: 8,
            },
            parked: 0,
            retired: 0,
        }),
        save_ms,
        radio,
        ..Class::new(STATIONS.into(), 6, 2, 4)
    };
    PublicFleet {
        timing: Timing::of(&class),
        shift_ns: 0,
        id: [1; 32],
        fingerprint: [1; 32],
    }
}

fn in_run_0(slot: Slot) -> Time {
    Time::At { run: 0, slot }
}

/// The slots of the first roll call, and of the cells that it binds a relay to.
pub fn first_pledge(timing: &Timing) -> [Range<Slot>; 2] {
    let blocks = || (0..timing.blocks_per_run()).map(|index| timing.block(index));
    let first = blocks().find(|it| it.kind == PhaseKind::RollCall).unwrap();
    let cells = timing.pledge(first.index);
    [first.index..first.index + 1, cells]
        .map(|it| timing.block(it.start).first_slot..timing.block(it.end).first_slot)
}

#[test]
fn plans_follow_cues_and_frames_keep_the_turnaround() {
    for turnaround_slots in [1, 5] {
        let fleet = fleet(RadioRate {
            turnaround_slots,
            ..RadioRate::REFERENCE
        });
        let config = config();
        let (mut channel, stations) = Running::with_fleet(&config, &fleet);
        let slot = fleet.timing.slots_per_run;
        channel.play_to(Time::At { run: 3, slot });

        let (toys, expected) = reference_for(&fleet.timing, &config, 4, |_, _| {});
        for (station, toy) in stations.iter().zip(&toys) {
            assert!(toy.heard > 100 && *station.toy() == *toy);
        }
        let rows = tap_rows(&config, 1);
        assert!(rows == tap_rows(&expected, 1));
        let has_its_length = |row: &Row| row.frame.len() == 2 * fleet.timing.frame_len_at(row.slot);
        assert!(rows.iter().all(has_its_length));
    }
}

/// Kills relay 0 at the slot `dies`, and starts it again at `returns`. Gives the frames that the post
/// beside it heard in `slots`, and those of them in which it had last pledged to speak, or else would have
/// spoken with no fault.
fn relay_is_away(dies: Slot, returns: Slot, slots: &Range<Slot>) -> (Vec<Row>, Vec<Slot>) {
    let fleet = fleet(RadioRate::REFERENCE);
    let config = config();
    let (mut channel, mut stations) = Running::with_fleet(&config, &fleet);
    channel.play_to(in_run_0(dies));
    stations.remove(0);
    channel.play_to(in_run_0(returns));
    let _reborn = station_of(&fleet, &config, 0);
    channel.await_stations(&everyone());
    channel.play_to(in_run_0(fleet.timing.slots_per_run));
    drop(channel);
    let (toys, expected) = reference_for(&fleet.timing, &config, 1, |_, _| {});
    let heard = |dir| {
        let mut rows = tap_rows(dir, 0);
        rows.retain(|row| row.post == 0 && slots.contains(&row.slot));
        rows
    };
    let faultless = heard(&expected).into_iter().map(|row| row.slot);
    let pledged =
        || (toys[0].pledged.iter()).filter(|it| it.0 < in_run_0(dies) && slots.contains(&it.1));
    let expected = match pledged().next_back() {
        Some(last) => pledged()
            .filter(|it| it.0 == last.0)
            .map(|it| it.1)
            .collect(),
        None => faultless.collect(),
    };
    (heard(&config), expected)
}

#[test]
fn a_dead_relays_radio_plays_the_cells_as_last_pledged_and_nothing_else() {
    let timing = fleet(RadioRate::REFERENCE).timing;
    let [roll_call, cells] = first_pledge(&timing);

    let pledging = (0..timing.blocks_per_run()).filter(|&it| !timing.pledge(it).is_empty());
    let mut pledges = BTreeSet::new();
    for dies in pledging.take(3).map(|it| timing.block(it).end_slot()) {
        let (heard, pledged) = relay_is_away(dies, timing.cutoff_slot, &cells);
        assert!(heard.iter().all(|row| !row.frame.starts_with(MAGIC_HEX)));
        assert_eq!(Vec::from_iter(heard.iter().map(|row| row.slot)), pledged);
        assert!(pledged.len() > 10 && pledges.insert(pledged));
    }
    let rest = cells.end..timing.slots_per_run;
    assert_eq!(relay_is_away(cells.start, timing.cutoff_slot, &rest).0, []);

    assert_eq!(relay_is_away(roll_call.start, cells.start, &cells).0, []);
    let silence = rest
        .clone()
        .find(|&it| timing.frame_len_at(it) == 0)
        .unwrap();
    let rest = silence..rest.end;
    let (heard, faultless) = relay_is_away(roll_call.start, cells.start, &rest);
    assert!(heard.iter().map(|row| row.slot).eq(faultless));
}

#[test]
fn a_restarted_channel_skips_the_pledges_that_it_lost() {
    let fleet = fleet(RadioRate::REFERENCE);
    let (config, [_, cells]) = (config(), first_pledge(&fleet.timing));
    let (mut channel, _stations) = Running::with_fleet(&config, &fleet);
    channel.play_to(in_run_0(cells.start));
    drop(channel);
    let mut channel = Running::start(&config);
    assert_eq!(channel.status().time, in_run_0(cells.end));
}

#[test]
fn the_real_clock_counts_what_it_cannot_keep_and_ends_the_run_all_the_same() {
    let radio = RadioRate {
        bits_per_s: 10_000_000_000,
        overhead_us: 0,
        ..RadioRate::REFERENCE
    };
    let counts = |clock, save_ms| {
        let fleet = fleet_saving_in(save_ms, radio);
        let mut config = config();
        config.clock = clock;
        let (mut channel, stations) = Running::with_fleet(&config, &fleet);
        let deadline = in_run_0(fleet.timing.slots_per_run);
        channel.play_to(deadline);
        let has_ended = |it: &Station| it.toy().times.last() == Some(&deadline);
        eventually(|| stations.iter().all(has_ended).then_some(()));
        let counts = channel.status().counts;
        drop(channel);
        let replies = |it: &Station| it.toy().spoken.iter().filter(|it| it.2).count() as u64;
        (counts, stations.iter().map(replies).sum())
    };
    // Air that is behind gets half of the time for saving, and the run ends even if that is too little.
    counts(Clock::Real, 100);
    // No process replies to a frame within a slot of under a microsecond.
    let (real, replies) = counts(Clock::Real, 2_000);
    assert!(replies > 100.max(real.frames * 9 / 10));
    assert!((replies..=real.frames).contains(&real.late_frames));
    assert_eq!(counts(Clock::Virtual, 100).0.late_frames, 0);
}

/// A fleet whose slots last a millisecond, on a real clock that is held.
fn start_slow_fleet(late: LateFrames) -> (Timing, Site, Running, Vec<Station>) {
    let radio = RadioRate {
        bits_per_s: 10_000_000_000,
        overhead_us: 1_000,
        turnaround_slots: 1,
        ..RadioRate::REFERENCE
    };
    let (fleet, mut config) = (fleet_saving_in(2_000, radio), config());
    (config.clock, config.late_frames) = (Clock::Real, Some(late));
    let (channel, stations) = Running::with_fleet(&config, &fleet);
    (fleet.timing, config, channel, stations)
}

#[test]
fn stations_that_freeze_together_cost_the_others_no_block() {
    // Their plans for the block under way are in, and the next finds them silent.
    (0..2).for_each(freeze_with_blocks_to_come);
}

fn freeze_with_blocks_to_come(blocks: u64) {
    let (timing, _site, mut channel, stations) = start_slow_fleet(LateFrames::Wait);
    let last = timing.block(timing.blocks_per_run() - 2);
    let (frozen, others) = stations.split_at(9);
    let from = timing.block(last.index - blocks).first_slot;
    channel.play_to(in_run_0(from));
    let stalls = Vec::from_iter(frozen.iter().map(Station::freeze));
    let deadline = in_run_0(timing.slots_per_run);
    channel.control.hold_at(deadline).unwrap();
    let has_ended = |it: &Station| it.toy().times.last() == Some(&deadline);
    eventually(|| others.iter().all(has_ended).then_some(()));
    assert!(channel.status().counts.lost_frames > 0);
    drop(stalls);
    assert!(
        others[1]
            .toy()
            .spoken
            .iter()
            .any(|it| it.1 >= last.first_slot)
    );
    if blocks == 0 {
        assert_hear_as_much(others, 9, &timing);
    }
}

/// Checks that the stations from `first` on heard a frame in each slot in which they would on
/// the virtual clock, up to the run's last.
fn assert_hear_as_much(stations: &[Station], first: usize, timing: &Timing) {
    let (toys, _) = reference_for(timing, &config(), 1, |_, _| {});
    let last = timing.block(timing.blocks_per_run() - 2);
    assert!(
        toys[first..]
            .iter()
            .any(|it| it.last_heard >= last.first_slot)
    );
    for (station, toy) in stations.iter().zip(&toys[first..]) {
        let heard = station.toy().heard;
        assert!(
            heard == toy.heard || toy.planning() == Planning::Cued,
            "{heard} of {}",
            toy.heard
        );
    }
}

#[test]
fn air_that_is_behind_still_carries_the_last_frames_of_a_run() {
    let (timing, _site, mut channel, stations) = start_slow_fleet(LateFrames::Wait);
    // As across a network, a reply takes longer than a slot.
    let from = timing.block(timing.blocks_per_run() - 3).first_slot;
    (stations.iter()).for_each(|it| it.delay_frames(from, Duration::from_millis(15)));
    channel.play_to(in_run_0(timing.slots_per_run));
    assert!(channel.status().counts.late_frames > 0);
    assert_hear_as_much(&stations, 0, &timing);
}

#[test]
fn a_late_frame_is_dropped_and_the_posts_hear_filler_in_its_slot() {
    let heard = [LateFrames::Drop, LateFrames::Wait].map(|late| {
        let (timing, config, mut channel, stations) = start_slow_fleet(late);
        // Longer than the lead by which a frame may be asked for, and a turnaround.
        stations[0].delay_frames(0, Duration::from_millis(12));
        let [roll_call, _] = first_pledge(&timing);
        channel.play_to(in_run_0(roll_call.end));
        let lost = channel.status().counts.lost_frames;
        drop(channel);
        let rows = tap_rows(&config, 0);
        let own = || rows.iter().filter(|row| row.post == 0);
        let built = own().filter(|row| row.frame.starts_with(MAGIC_HEX)).count();
        assert_eq!(built == 0, late == LateFrames::Drop);
        assert!(lost as usize >= own().count() - built);
        Vec::from_iter(rows.iter().map(|row| (row.slot, row.post, row.frame.len())))
    });
    assert_eq!(heard[0], heard[1]);
}

#[test]
fn a_frame_that_is_built_early_is_not_heard_early() {
    let (timing, _site, mut channel, stations) = start_slow_fleet(LateFrames::Wait);
    let [_, cells] = first_pledge(&timing);
    let started = Instant::now();
    channel.play_to(in_run_0(cells.end));
    let heard = Vec::from_iter(stations.iter().flat_map(Station::heard_at));
    assert!(heard.len() > 100);
    for (slot, at) in heard {
        assert!(at - started >= Duration::from_nanos(timing.ns_at(slot + 1)));
    }
}
