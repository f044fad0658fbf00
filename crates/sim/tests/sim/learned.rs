//! A station learns the decisions of runs that it missed.

use std::ops::Range;
use std::sync::Arc;

use quiet_mesh_core::{
    Algorithm, Census, Decision, Event, Field, Input, Keys, LEARNABLE_RUNS, Member, MemoryStore,
    Run, Seal, Slot, StationId, Time, insecure_secret,
};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Disk, Probe, Setup, Sim, WriteFault};
use serde_json::{Value, json};

use crate::fleets::{Heard, committed, setup};

fn census(stations: usize) -> Sim {
    Sim::new(&setup(stations, Arc::new(Census)))
}

/// Plays runs that each have another sum.
fn play(sim: &mut Sim, runs: Run) {
    let last = sim.fleet().class().stations as StationId - 1;
    for _ in 0..runs {
        assert!(sim.submit(last, 0, &Input::add(7)));
        sim.play_run(&mut ());
    }
}

fn cut_off(sim: &mut Sim, stations: Range<StationId>) {
    sim.medium().set_cuts(&[stations.collect()]);
}

fn learned(sim: &Sim, id: StationId, run: Run) -> Option<Decision> {
    sim.node(id).unwrap().learned(run, &sim[id].store).unwrap()
}

fn assert_learned(sim: &Sim, stations: Range<StationId>, runs: Range<Run>) {
    let last = sim.fleet().class().stations as StationId - 1;
    for run in runs {
        let decision = committed(sim, last, run).expect("the majority commits");
        for id in stations.clone() {
            assert_eq!(committed(sim, id, run), None);
            let learned = learned(sim, id, run);
            assert_eq!(learned.as_ref(), Some(&decision), "station {id}, run {run}");
        }
    }
}

fn seal(setup: &Setup, run: Run) -> Seal {
    let mut keys = Keys::new(&insecure_secret(setup.seed), 0);
    assert!(keys.advance_to(run));
    Seal::new(&setup.fleet, &keys).unwrap()
}

/// Shows the body of each frame about earlier runs to a closure, which may change it.
struct PastFrames<F>(Seal, F);

impl<F: FnMut(Reception<'_>, &mut [u8])> Probe for PastFrames<F> {
    fn frame(&mut self, _: Run, delivery: Reception<'_>, frame: &mut [u8]) {
        let body = self
            .0
            .open(delivery.slot, &mut frame.to_vec())
            .map(<[u8]>::to_vec);
        if let Some(mut body) = body.filter(|body| body[0] & 3 == 3) {
            self.1(delivery, &mut body);
            frame[..body.len()].copy_from_slice(&body);
            self.0.seal(delivery.slot, frame);
        }
    }
}

/// Plays a run, and returns who spoke of earlier runs in which slot.
fn past_frames(sim: &mut Sim, setup: &Setup) -> Vec<(StationId, Slot)> {
    let mut frames = Vec::new();
    let note = |it: Reception<'_>, _: &mut [u8]| frames.push((it.speaker, it.slot));
    sim.play_run(&mut PastFrames(seal(setup, sim.time().next_run()), note));
    frames
}

#[test]
fn a_cut_off_minority_learns_over_many_hops_and_keeps_its_aborts() {
    let mut sim = census(60);
    cut_off(&mut sim, 0..25);
    play(&mut sim, 2);
    cut_off(&mut sim, 0..0);
    play(&mut sim, 3);
    assert_learned(&sim, 0..25, 0..2);
    assert!(sim.outcome(0, 0).unwrap().is_some());
    assert!((2..5).all(|run| committed(&sim, 0, run).is_some_and(|it| it.excluded.is_empty())));

    let is_learned = |(_, event): &(StationId, Event)| matches!(event, Event::Learned(_));
    assert_eq!(sim.take_events().into_iter().filter(is_learned).count(), 50);
    sim.restart(0).unwrap();
    play(&mut sim, 1);
    assert_learned(&sim, 0..1, 0..2);
    assert!(!sim.take_events().iter().any(is_learned));
}

#[test]
fn a_wiped_station_learns_recent_runs_from_neighbours_that_restarted() {
    let mut sim = census(12);
    play(&mut sim, LEARNABLE_RUNS + 4);
    sim.crash(0);
    sim[0].store = MemoryStore::default();
    (0..12).for_each(|id| sim.restart(id).unwrap());
    play(&mut sim, 4);
    assert_learned(&sim, 0..1, 8..LEARNABLE_RUNS + 4);
    assert!((0..4).all(|run| learned(&sim, 0, run).is_none()));
    assert_eq!(sim.outcome(0, 8).unwrap(), None);
}

#[test]
fn stations_learn_from_each_other_with_no_quorum_in_reach() {
    let mut sim = census(12);
    sim.pause(0);
    play(&mut sim, 1);
    sim.resume(0);
    cut_off(&mut sim, 0..4);
    play(&mut sim, 3);
    assert_eq!(committed(&sim, 1, 1), None);
    assert_learned(&sim, 0..1, 0..1);
}

#[test]
fn a_decision_is_reported_once_it_is_on_the_disk() {
    let mut sim = census(12);
    cut_off(&mut sim, 0..1);
    play(&mut sim, 1);
    cut_off(&mut sim, 0..0);
    sim[0].disk = Disk::new(0, Some(WriteFault::Lost));
    play(&mut sim, 2);
    assert!(!sim.take_events().contains(&(0, Event::Learned(0))));
    sim[0].disk = Disk::default();
    sim.step(&mut ());
    assert!(sim.take_events().contains(&(0, Event::Learned(0))));
    assert_learned(&sim, 0..1, 0..1);
}

/// The census with a text of the given length.
struct Wordy(usize);

impl Algorithm for Wordy {
    fn name(&self) -> String {
        "wordy".to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        Census.fields()
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        let text: String = ('a'..='z').cycle().take(self.0).collect();
        json!([Census.evaluate(members), text])
    }
}

#[test]
fn a_long_decision_arrives_in_pieces_and_an_overlong_one_never() {
    for (len, is_learned) in [(2_000, true), (20_000, false)] {
        let mut sim = Sim::new(&setup(12, Arc::new(Wordy(len))));
        cut_off(&mut sim, 0..4);
        play(&mut sim, 1);
        cut_off(&mut sim, 0..0);
        play(&mut sim, 8);
        match is_learned {
            true => assert_learned(&sim, 0..4, 0..1),
            false => assert_eq!(learned(&sim, 3, 0), None),
        }
        assert!(committed(&sim, 0, 8).is_some());
    }
}

#[test]
fn no_frame_is_spent_while_nobody_lacks_a_decision() {
    let setup = setup(12, Arc::new(Census));
    let mut sim = Sim::new(&setup);
    assert!((0..3).all(|_| past_frames(&mut sim, &setup).is_empty()));
    sim.pause(0);
    sim.play_run(&mut ());
    sim.resume(0);
    assert!(!past_frames(&mut sim, &setup).is_empty());
    sim.play_run(&mut ());
    assert!(past_frames(&mut sim, &setup).is_empty());
}

#[test]
fn a_run_that_all_aborted_is_asked_for_only_in_spare_frames_and_not_for_ever() {
    let setup = setup(12, Arc::new(Census));
    let mut sim = Sim::new(&setup);
    cut_off(&mut sim, 0..6);
    sim.play_run(&mut ());
    cut_off(&mut sim, 0..0);

    let mut asks = 0;
    for _ in 0..setup.fleet.timing().blocks_per_run() {
        let mut speakers = Vec::new();
        let note = |it: Reception<'_>, _: &mut [u8]| speakers.push(it.speaker);
        sim.step(&mut PastFrames(seal(&setup, 1), note));
        let slot = setup.fleet.timing().rank_slot;
        let is_gathering = sim.time() <= Time::At { run: 1, slot };
        let mut statuses = speakers.iter().map(|&id| sim.node(id).unwrap().status());
        assert!(statuses.all(|it| it.decided || is_gathering && it.entries == 12));
        asks += speakers.len();
    }
    assert!(asks > 0);
    play(&mut sim, LEARNABLE_RUNS - 1);
    assert!(past_frames(&mut sim, &setup).is_empty());
    assert!((0..12).all(|id| learned(&sim, id, 0).is_none()));
    assert!((1..LEARNABLE_RUNS).all(|run| committed(&sim, 0, run).is_some()));
}

#[test]
fn learning_changes_nothing_that_a_post_hears() {
    let [plain, learning] = [0..0, 0..4].map(|minority| {
        let (mut sim, mut heard) = (census(12), Heard::default());
        cut_off(&mut sim, minority.clone());
        play(&mut sim, 1);
        cut_off(&mut sim, 0..0);
        sim.play_run(&mut heard);
        assert_learned(&sim, minority, 0..1);
        heard.0
    });
    assert!(!plain.is_empty());
    assert_eq!(plain, learning);
}

#[test]
fn sealed_garbage_teaches_nothing_false_and_is_got_over() {
    /// What comes before this is the header, which is about the run under way.
    const MESSAGE_START: usize = 10;
    let setup = setup(12, Arc::new(Wordy(100)));
    let mut sim = Sim::new(&setup);
    cut_off(&mut sim, 0..4);
    play(&mut sim, 3);
    cut_off(&mut sim, 0..0);
    let mut rng = blake3::Hasher::new().finalize_xof();
    let mut garbled = 0;
    for run in 3..23 {
        let garble = |_: Reception<'_>, body: &mut [u8]| {
            let mut noise = vec![0; body.len()];
            rng.fill(&mut noise);
            let start = MESSAGE_START + usize::from(noise[0]) % 24;
            body[start..].copy_from_slice(&noise[start..]);
            garbled += 1;
        };
        sim.play_run(&mut PastFrames(seal(&setup, run), garble));
    }
    assert!(garbled > 1_000);
    assert!((0..4).all(|id| (0..3).all(|run| learned(&sim, id, run).is_none())));
    play(&mut sim, 5);
    assert_learned(&sim, 0..4, 0..3);
}
