//! What a rival finds in the memory of a station that it has captured.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use aes_gcm_siv::aead::{AeadInPlace, KeyInit};
use aes_gcm_siv::{Aes128GcmSiv, Nonce};
use memchr::memmem;
use quiet_mesh_core::{Catalog, Keys, Seal};
use quiet_mesh_station::Roster;
use quiet_mesh_testing::wait_until;
use serde_json::json;

use crate::field::in_the_field;
use crate::fleet::{Fleet, ROVERS};

type Key = [u8; 32];

/// All that the process of station `id` can write to, as it is now.
pub fn dump(fleet: &Fleet, id: usize) -> Vec<u8> {
    let proc = format!("/proc/{}", fleet.stations[&id].0.id());
    let memory = File::open(format!("{proc}/mem")).unwrap();
    let maps = fs::read_to_string(format!("{proc}/maps")).unwrap();
    let mut dump = Vec::new();
    for line in maps.lines().filter(|line| line.contains(" rw")) {
        let mut bounds = (line.split(['-', ' '])).map(|hex| u64::from_str_radix(hex, 16).unwrap());
        for address in (bounds.next().unwrap()..bounds.next().unwrap()).step_by(4096) {
            let mut page = [0; 4096];
            memory.read_exact_at(&mut page, address).unwrap();
            if page != [0; 4096] {
                dump.extend(page);
            }
        }
    }
    dump
}

/// Registers are spilled in halves, so half a key counts.
pub fn holds(dump: &[u8], key: &Key) -> bool {
    key.chunks(16)
        .any(|half| memmem::find(dump, half).is_some())
}

fn derive(key: &Key, purpose: &str) -> Key {
    blake3::keyed_hash(key, purpose.as_bytes()).into()
}

fn read(fleet: &Fleet, epoch: u32, file: &str) -> Vec<u8> {
    let file = format!("fleet/station-0/identity/epoch-{epoch}/{file}");
    fs::read(fleet.dir().join(file)).unwrap()
}

/// The two chains' keys in a run before 128, as they are on the disk.
fn chains(fleet: &Fleet, epoch: u32) -> [Key; 2] {
    let file = read(fleet, epoch, "keys");
    [&file[1..33], &file[34..66]].map(|key| key.try_into().unwrap())
}

/// Their file ends with the 15 keys from the root to the leaf.
fn announcement_keys(fleet: &Fleet) -> Vec<Key> {
    let file = read(fleet, 0, "announcement-keys");
    Vec::from_iter(file.as_rchunks().1.iter().rev().take(15).copied())
}

/// Of these frames and their slots, the ones that any 16 bytes of `dump` open.
fn opened(dump: &[u8], frames: &[(u64, Vec<u8>)]) -> Vec<bool> {
    let mut opened = vec![false; frames.len()];
    let looks_random = |key: &&[u8]| key.iter().filter(|&&byte| byte == 0).count() < 4;
    for key in dump.windows(16).filter(looks_random) {
        let cipher = Aes128GcmSiv::new_from_slice(key).unwrap();
        for ((slot, frame), opened) in frames.iter().zip(&mut opened) {
            let mut nonce = Nonce::default();
            nonce[..8].copy_from_slice(&slot.to_le_bytes());
            let mut frame = frame.clone();
            let (body, tag) = frame.split_last_chunk_mut::<16>().unwrap();
            let result = cipher.decrypt_in_place_detached(&nonce, &[], body, &(*tag).into());
            *opened |= result.is_ok();
        }
    }
    opened
}

/// With its slot. A station that is late sends filler, which no key would open.
fn first_sealed_frame(fleet: &Fleet, [schedule, seal]: [Key; 2], run: u64) -> (u64, Vec<u8>) {
    let keys = json!({"run": 0, "schedule": schedule, "seal": seal, "lasting": "None"});
    let mut keys: Keys = serde_json::from_value(keys).unwrap();
    keys.advance_to(run);
    let roster = Roster::load(&fleet.dir().join("fleet")).unwrap();
    let seal = Seal::new(&roster.fleet(&Catalog::default()).unwrap(), &keys).unwrap();
    let mut heard = (fleet.tap(run).into_iter()).map(|(slot, _, frame)| (slot, frame));
    let sealed = heard.find(|(slot, frame)| seal.open(*slot, &mut frame.clone()).is_some());
    sealed.expect("a post heard a sealed frame")
}

/// Stops early in `run`, and returns station 0's memory once it has dropped the `old` keys.
fn capture(fleet: &Fleet, run: u64, old: &[Key]) -> Vec<u8> {
    fleet.run(&format!("steer air hold {run} --slot 1 --wait"));
    // The disk's thread may still be replacing them.
    wait_until(|| {
        let dump = dump(fleet, 0);
        !old.iter().any(|key| holds(&dump, key))
    });
    dump(fleet, 0)
}

#[test]
fn a_stations_memory_holds_this_runs_keys_and_no_earlier_ones() {
    const RUN: u64 = 3;
    // Other threads handle the keys under each clock.
    for (schedule, clock) in [("one-speaker", "real"), ("apertures", "virtual")] {
        let mut fleet = Fleet::provision(schedule);
        let first = chains(&fleet, 0);
        let (mut current, mut old) = (first, Vec::new());
        for _ in 0..RUN {
            let [schedule, seal] = current;
            old.extend([
                schedule,
                seal,
                derive(&schedule, "schedule"),
                derive(&seal, "seal"),
            ]);
            current = current.map(|key| derive(&key, "next run"));
        }
        fleet.start(clock);
        let dump = capture(&fleet, RUN, &old);
        assert!(current.iter().all(|key| holds(&dump, key)));

        fleet.play_through(RUN);
        let frames = Vec::from_iter((0..=RUN).map(|run| first_sealed_frame(&fleet, first, run)));
        assert_eq!(opened(&dump, &frames), [false, false, false, true]);
    }
}

#[test]
fn after_a_changeover_its_memory_holds_nothing_that_opens_the_announcement() {
    let mut fleet = Fleet::provision("one-speaker");
    let mut old = announcement_keys(&fleet);
    old.extend(chains(&fleet, 0));
    fleet.start("virtual");
    // Station 0 opens the announcement itself, as it comes from station 1.
    let line = "provision mesh --out next --after fleet --over-the-air --first-run 4";
    fleet.run(line);
    fleet.give([1], "next");
    (0..3).for_each(|run| fleet.play_through(run));
    wait_until(|| fleet.status(0)["next_epoch"]["epoch"] == 1);
    let first = chains(&fleet, 1);
    old.extend(first);
    fleet.play_through(3);
    fleet.await_epoch(0, 1);

    let dump = capture(&fleet, 4, &old);
    let current = first.map(|key| derive(&key, "next run"));
    assert!(current.iter().all(|key| holds(&dump, key)));
    let ended = fleet.dir().join("fleet/station-0/identity/epoch-0");
    assert!(!ended.exists());
}

#[test]
fn a_station_that_plans_no_more_runs_keeps_no_schedule_of_its_last() {
    let mut fleet = Fleet::provision("one-speaker");
    let chain = (0..3).fold(chains(&fleet, 0)[0], |key, _| derive(&key, "next run"));
    let draws = blake3::derive_key("quiet-mesh schedule draws", &derive(&chain, "schedule"));
    fleet.start("virtual");
    fleet.run("provision mesh --out next --after fleet --over-the-air --first-run 4 --retire 0");
    fleet.give([1], "next");
    (0..3).for_each(|run| fleet.play_through(run));
    assert!(holds(&capture(&fleet, 3, &[]), &draws));
    (3..5).for_each(|run| fleet.play_through(run));
    capture(&fleet, 5, &[draws]);
}

#[test]
fn a_rover_whose_retirement_a_theft_has_dropped_comes_back_with_no_old_announcement_key() {
    for mut fleet in [Fleet::huddled(), Fleet::counted_fence()] {
        let old = announcement_keys(&fleet);
        fleet.make("wrong", "fleet", 8, "--over-the-air --retire 0");
        fleet.give([1], "wrong");
        fleet.play(1..=3);
        fleet.run("steer air cut 0");
        fleet.run("fleet stolen fleet 3 --via fleet/station-1 --no-wait");
        fleet.play(4..=9);
        assert!(fleet.alarms(0).contains("cannot join"));
        fleet.restart(0);
        fleet.run("steer air heal");
        let run = fleet.play_until(10..17, |run| fleet.result(0, run)["count"] == ROVERS - 1);
        capture(&fleet, run + 2, &old);
    }
}

/// The run, which is before 128, that the keys on the disk of station `id` are at.
fn keys_run(fleet: &Fleet, id: usize) -> u64 {
    let file = format!("fleet/station-{id}/identity/epoch-0/keys");
    fs::read(fleet.dir().join(file)).unwrap()[0].into()
}

/// Has station `id` switched on for these `runs` alone, and leaves it on after the last.
fn wake_for(fleet: &mut Fleet, id: usize, runs: &[u64]) {
    for &run in runs {
        fleet.stations.remove(&id);
        fleet.play_through(run - 1);
        fleet.start_station(id);
        fleet.play_through(run);
        let note = fleet
            .dir()
            .join(format!("fleet/station-{id}/state/last-run"));
        wait_until(|| fs::read(&note).is_ok_and(|it| it.starts_with(&run.to_le_bytes())));
    }
}

#[test]
fn a_relay_that_has_slept_erases_its_keys_once_it_hears_a_run_decided() {
    let mut fleet = Fleet::counted_fence();
    wake_for(&mut fleet, ROVERS, &[4]);
    wait_until(|| keys_run(&fleet, ROVERS) == 4);
}

#[test]
fn a_rover_out_of_reach_that_sleeps_between_runs_proves_its_clock_as_one_that_stays_on() {
    let mut fleet = Fleet::counted_fence();
    fleet.run("steer air cut 1");
    wake_for(&mut fleet, 1, &[4]);
    assert_eq!(keys_run(&fleet, 1), 0);
    // A second leap proves nothing of the first.
    wake_for(&mut fleet, 1, &[9]);
    assert_eq!(keys_run(&fleet, 1), 0);
    wake_for(&mut fleet, 1, &[10]);
    wait_until(|| keys_run(&fleet, 1) == 10);
}

#[test]
fn a_rover_out_of_reach_that_sleeps_through_runs_keeps_no_key_from_before_its_last_sleep() {
    let mut fleet = Fleet::counted_fence();
    fleet.run("steer air cut 1");
    wake_for(&mut fleet, 1, &[4, 7, 12]);
    wait_until(|| keys_run(&fleet, 1) == 7);
    wake_for(&mut fleet, 1, &[15]);
    wait_until(|| keys_run(&fleet, 1) == 12);
}

pub fn keys_of(fleet: &Fleet, id: usize, epoch: u32) -> Keys {
    let file = format!("fleet/station-{id}/identity/epoch-{epoch}/keys");
    postcard::from_bytes(&fs::read(fleet.dir().join(file)).unwrap()).unwrap()
}

#[test]
fn a_rover_that_has_missed_an_epoch_opens_none_of_its_runs_from_before_its_capture() {
    let mut fleet = Fleet::huddled();
    fleet.run("steer air cut 1");
    fleet.make("next", "fleet", 6, "--over-the-air");
    fleet.give([0], "next");
    let announced = keys_of(&fleet, 0, 1);
    fleet.play(1..=9);
    wait_until(|| keys_run(&fleet, 1) == 9);
    // The disk's thread answers once it has done the rest of its work.
    fleet.client(1).reload().unwrap();
    fleet.stations.remove(&1);
    // It lacks the time, as one does that a wrong clock has misled.
    fleet.switch_on_in("fleet/station-1", 1, "no-air");
    fleet.run("rekey fleet/station-1 --catch-up --from next/announcement");
    let captured = keys_of(&fleet, 1, 1);
    assert_eq!(captured.run(), 9);

    // A thief's own program takes the chains as they were announced, and the rest from the rover.
    let mut forged = json!(announced);
    forged["lasting"] = json!(captured)["lasting"].take();
    let forged: Keys = serde_json::from_value(forged).unwrap();
    let played = fleet.roster("next").fleet(&Catalog::default()).unwrap();
    let opens = |run| {
        let mut keys = forged.clone();
        keys.advance_to(run);
        let seal = Seal::new(&played, &keys).unwrap();
        (fleet.tap(run).iter_mut()).any(|(slot, _, frame)| seal.open(*slot, frame).is_some())
    };
    assert_eq!(Vec::from_iter((6..=9).filter(|&run| opens(run))), [9]);
}

#[test]
fn the_ratchet_of_an_epoch_by_hand_moves_on_while_that_waits() {
    let fleet = Fleet::huddled();
    fleet.make("hand", "fleet", 500, "");
    fleet.give([0], "hand");
    fleet.play(1..=3);
    wait_until(|| json!(keys_of(&fleet, 0, 1))["lasting"]["Timed"]["ratchet"]["second"] == 1800);
}

#[test]
fn an_epoch_that_a_station_could_not_pass_on_keeps_no_old_keys_while_it_waits() {
    let fleet = in_the_field();
    fleet.change("stolen fleet 3");
    fleet.run("steer air cut 0");
    fleet.play(2..=8);
    assert_eq!(fleet.status(0)["epoch"], 0);
    wait_until(|| keys_of(&fleet, 0, 1).run() == 8);
}

#[test]
fn on_the_real_clock_a_rover_erases_the_last_run_s_keys_in_mid_run() {
    let mut fleet = Fleet::fenced(&["census"]);
    fleet.start("real");
    fleet.run("steer air hold 1 --slot 1 --wait");
    // Any save that is quick will do, so a busy machine gets more than the entry's.
    wait_until(|| {
        fleet.run("submit fleet/station-1 --add 1");
        keys_run(&fleet, 1) == 1
    });
}
