//! One run's beacon brings the epoch in force to a station that was away.

use std::collections::BTreeMap;

use quiet_mesh_core::{Class, Courier, Fountain, Keys, PhaseKind, Slot, StationId, Time, Timing};
use quiet_mesh_scenario::{RadioProfile, Scenario};
use quiet_mesh_sim::on_frames;
use rand::prelude::*;

use crate::announcements::noise;
use crate::fence::{canyon, fleet};
use crate::floors::floors;

/// The stations that have not gathered an announcement of `len` bytes from the others' beacons in so many runs.
fn still_behind(scenario: &Scenario, len: usize, runs: usize) -> Vec<StationId> {
    let (mut sim, bytes) = (fleet(scenario), noise(0, len));
    let (timing, ids) = (
        sim.fleet().timing().clone(),
        Vec::from_iter(crate::fleets::rovers(&sim)),
    );
    let couriers = |serial| {
        let current = || Fountain::new(serial, &bytes);
        let courier = |&id| Courier::new(timing.clone(), id, 0, &[7; 32], serial, current());
        Vec::from_iter(ids.iter().map(courier))
    };
    let ([mut behind, mut ahead], mut keys) = ([0, 1].map(couriers), sim[0].keys.clone());
    for run in 0..runs {
        keys.advance_to(run as u64);
        // A rover listens only if it has missed a run.
        sim.medium().set_cuts(&[scenario.rovers()]);
        sim.play_run(&mut ());
        sim.medium().set_cuts(&[]);
        sim.play_run(&mut on_frames(|it, frame| {
            if !timing.is_beacon(it.slot) {
                return;
            }
            assert!(ahead[usize::from(it.speaker)].frame(&keys, it.slot, || true, frame));
            for &id in it.listeners {
                behind[usize::from(id)].overhear(frame);
            }
        }));
    }
    let lacks = |&id: &StationId| {
        let pieces = behind[usize::from(id)].take_pieces(true);
        pieces.and_then(|it| it.decode()).as_ref() != Some(&bytes)
    };
    ids.iter().copied().filter(lacks).collect()
}

/// The lengths are those after every station of the small fleet, and a hundred of the others, were replaced.
#[test]
fn one_beacon_carries_the_announcement_of_a_fleet_with_a_long_history() {
    for (rovers, length_m, len) in [
        (10, 400.0, 1_500),
        (200, 7_500.0, 6_000),
        (800, 30e3, 8_000),
    ] {
        let scenario = canyon(rovers, length_m, 1);
        let behind = still_behind(&scenario, len, 1);
        assert!(100 * behind.len() <= rovers, "of {rovers}: {behind:?}");
    }
}

#[test]
#[should_panic(expected = "stragglers are left")]
fn known_issue_it_carries_one_of_32_kib_too() {
    let behind = still_behind(&canyon(200, 7_500.0, 1), 32 << 10, 1);
    assert!(behind.len() <= 2, "{} stragglers are left", behind.len());
}

#[test]
fn a_guard_that_hears_no_listener_catches_up() {
    let scenario = floors(&[(0.0, 0.0), (8e3, 0.0)], "lr2021");
    assert_eq!(still_behind(&scenario, 1_500, 1), [0; 0]);
}

/// A fleet of an earlier release has had no more, and its next epoch may be on the air from its deadline.
#[test]
fn a_beacon_of_over_one_short_frame_for_each_listener_takes_no_longer_than_a_save_and_no_period() {
    let mut class = canyon(800, 30_000.0, 1).class;
    for profile in RadioProfile::ALL {
        class.radio = profile.radio;
        let least_ns = {
            let slots = class.fence.unwrap().shape.verdict_slots as u64;
            let slot_ns = class.radio.slot_ns(class.radio.max_frame_len.min(128));
            (slots + class.radio.turnaround_slots - 1) * slot_ns
        };
        for save_ms in 100..300 {
            let timing = Timing::of(&Class {
                period_s: 1,
                save_ms,
                ..class.clone()
            });
            let beacon = timing.phases().find(|it| it.kind == PhaseKind::Beacon);
            // Fewer and longer frames may carry more in less time.
            let beacon_ns = beacon.unwrap().ns();
            let run_ns = timing.ns_at(timing.slots_per_run) + least_ns - beacon_ns;
            assert!(beacon_ns <= least_ns + timing.save_ns());
            assert_eq!(timing.period_ns, run_ns.next_multiple_of(1_000_000_000));
        }
    }
}

/// Who hears whom in one beacon, with a tenth of all frames lost and a twentieth of the relays down.
struct Beacon {
    timing: Timing,
    keys: Keys,
    /// Of each station that is up.
    places_m: BTreeMap<StationId, f64>,
    /// Those of the relays, in order.
    relays_m: Vec<f64>,
    frames: Vec<(Slot, StationId, Vec<StationId>)>,
    /// What its timetable counts on it to take across the fence.
    carried: usize,
}

impl Beacon {
    fn of(scenario: &Scenario, seed: u64) -> Self {
        let (mut sim, mut random) = (fleet(scenario), StdRng::seed_from_u64(seed));
        let places_m = (0..).zip(scenario.stations.iter().map(|it| it.place.x_m));
        let mut places_m = BTreeMap::from_iter(places_m);
        let relays = scenario.rovers().len() as StationId..places_m.len() as StationId;
        let mut relays_m = Vec::from_iter(relays.clone().map(|id| places_m[&id]));
        relays_m.sort_by(f64::total_cmp);
        for id in relays.filter(|_| random.random_bool(0.05)) {
            sim.crash(id);
            places_m.remove(&id);
        }
        let (timing, mut frames) = (sim.fleet().timing().clone(), Vec::new());
        // A rover listens in its first run.
        while !matches!(sim.time(), Time::At { slot, .. } if slot >= timing.block(2).first_slot) {
            sim.step(&mut on_frames(|it, _| {
                let heard = it.listeners.iter().filter(|_| random.random_bool(0.9));
                frames.push((it.slot, it.speaker, heard.copied().collect()));
            }));
        }
        Beacon {
            keys: sim[0].keys.clone(),
            carried: sim.fleet().timetable().unwrap().carried_by_beacon(),
            timing,
            places_m,
            relays_m,
            frames,
        }
    }

    /// The western `share` of the fence has missed a change of `len` bytes, and so have its rovers. Returns the
    /// share of those stations that still lack it.
    fn leaves_behind(&self, share: f64, len: usize, passes_on: bool) -> f64 {
        let edge_m = self.relays_m[(share * self.relays_m.len() as f64) as usize];
        let (is_far, bytes) = (|id: &StationId| self.places_m[id] < edge_m, noise(0, len));
        let courier = |&id: &StationId| {
            let serial = u64::from(!is_far(&id));
            let current = Fountain::new(serial, &bytes);
            let mut it = Courier::new(self.timing.clone(), id, 0, &[7; 32], serial, current);
            it.passes_beacons_on = passes_on;
            (id, it)
        };
        let mut couriers = BTreeMap::from_iter(self.places_m.keys().map(courier));
        let mut frame = vec![0; self.timing.block(1).frame_len];
        for (slot, speaker, listeners) in &self.frames {
            let speaker = couriers.get_mut(speaker).unwrap();
            assert!(speaker.frame(&self.keys, *slot, || true, &mut frame));
            for id in listeners {
                couriers
                    .get_mut(id)
                    .unwrap()
                    .hear(&self.keys, *slot, &frame);
            }
        }
        couriers.retain(|id, _| is_far(id));
        let heard = couriers
            .values_mut()
            .filter_map(|it| it.take_pieces(true)?.decode());
        1.0 - heard.filter(|it| *it == bytes).count() as f64 / couriers.len() as f64
    }
}

/// A side with no quorum has under 48% of the relays. The length is that of a fleet's first theft.
#[test]
fn one_beacon_brings_a_change_to_all_of_a_side_that_has_missed_it() {
    for (rovers, length_m) in [(12, 6e3), (200, 7.5e3), (800, 30e3)] {
        let beacon = Beacon::of(&canyon(rovers, length_m, 1), 1);
        assert!(beacon.carried >= 950);
        for share in [0.2, 0.35, 0.46] {
            let left = beacon.leaves_behind(share, 950, true);
            assert!(left <= 0.01, "{left} of {share} of {length_m} m");
        }
        assert!(beacon.leaves_behind(0.46, 950, false) > 0.1);
    }
}
