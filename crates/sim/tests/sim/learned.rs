//! A station learns the decisions of runs that it missed.

use std::ops::Range;
use std::sync::Arc;

use quiet_mesh_core::{
    Algorithm, Census, Decision, Event, Field, KEPT_RUNS, LEARNABLE_RUNS, Member, MemoryStore, Run,
    Seal, StationId, Time,
};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Disk, Probe, Sim, WriteFault, on_frames};
use serde_json::{Value, json};

use crate::fenced_orders::camp;
use crate::fleets::*;

/// Plays runs that each have another sum.
fn play_runs(sim: &mut Sim, runs: Run) {
    for _ in 0..runs {
        add(sim, rovers(sim).end - 1, 7);
        sim.play_run(&mut ());
    }
}

/// Plays runs with `stations` cut off, and then joins them again.
fn miss(sim: &mut Sim, stations: Range<StationId>, runs: Run) {
    cut_off(sim, stations);
    play_runs(sim, runs);
    cut_off(sim, 0..0);
}

pub fn learned(sim: &Sim, id: StationId, run: Run) -> Option<Decision> {
    sim.node(id).unwrap().learned(run, &sim[id].store).unwrap()
}

fn assert_learned(sim: &Sim, stations: Range<StationId>, runs: Range<Run>) {
    for run in runs {
        let decision = committed(sim, rovers(sim).end - 1, run).expect("the majority commits");
        for id in stations.clone() {
            assert_eq!(committed(sim, id, run), None);
            let learned = learned(sim, id, run);
            assert_eq!(learned.as_ref(), Some(&decision), "station {id}, run {run}");
        }
    }
}

/// Shows the body of each frame about earlier runs to `see`, which may change it, in the next block's run.
fn on_past_frames<F: FnMut(Reception<'_>, &mut [u8])>(
    sim: &Sim,
    mut see: F,
) -> impl Probe + use<F> {
    let mut keys = sim[0].keys.clone();
    assert!(keys.advance_to(sim.next_block().0));
    let seal = Seal::new(sim.fleet(), &keys).unwrap();
    on_frames(move |it, frame| {
        let body = seal.open(it.slot, &mut frame.to_vec()).map(<[u8]>::to_vec);
        if let Some(mut body) = body.filter(|body| body[0] & 3 == 3) {
            see(it, &mut body);
            frame[..body.len()].copy_from_slice(&body);
            seal.seal(it.slot, frame);
        }
    })
}

/// Plays a run, and returns how many frames were about earlier runs.
fn past_frames(sim: &mut Sim) -> usize {
    let mut frames = 0;
    sim.play_run(&mut on_past_frames(sim, |_, _| frames += 1));
    frames
}

#[test]
fn a_cut_off_minority_learns_over_many_hops_and_keeps_its_aborts() {
    let mut sim = fleet(60, "census");
    miss(&mut sim, 0..25, 2);
    play_runs(&mut sim, 3);
    assert_learned(&sim, 0..25, 0..2);
    assert!(sim.outcome(0, 0).unwrap().is_some());
    assert!((2..5).all(|run| committed(&sim, 0, run).is_some_and(|it| it.excluded.is_empty())));

    let is_learned = |(_, event): &(StationId, Event)| matches!(event, Event::Learned(_));
    assert_eq!(sim.take_events().into_iter().filter(is_learned).count(), 50);
    sim.restart(0).unwrap();
    play_runs(&mut sim, 1);
    assert_learned(&sim, 0..1, 0..2);
    assert!(!sim.take_events().iter().any(is_learned));
}

#[test]
fn a_wiped_station_learns_recent_runs_from_neighbours_that_restarted() {
    let mut sim = fleet(12, "census");
    play_runs(&mut sim, LEARNABLE_RUNS + 4);
    sim[0].store = MemoryStore::default();
    restart_all(&mut sim);
    play_runs(&mut sim, 4);
    assert_learned(&sim, 0..1, 8..LEARNABLE_RUNS + 4);
    assert!((0..4).all(|run| learned(&sim, 0, run).is_none()));
    assert_eq!(sim.outcome(0, 8).unwrap(), None);
}

#[test]
fn a_spare_learns_all_that_its_id_has_missed() {
    for mut sim in [fleet(12, "census"), camp()] {
        play_runs(&mut sim, 2);
        let first = sim.next_block().0;
        miss(&mut sim, 0..1, LEARNABLE_RUNS + 15);
        sim[0].store = MemoryStore::default();
        sim.restart(0).unwrap();
        play_runs(&mut sim, 12);
        for run in first..first + LEARNABLE_RUNS + 15 {
            let decision = committed(&sim, 7, run).expect("the majority commits");
            assert_eq!(learned(&sim, 0, run), Some(decision), "run {run}");
        }
        assert_eq!(learned(&sim, 0, first - 1), None);
    }
}

#[test]
fn stations_learn_from_each_other_with_no_quorum_in_reach() {
    let mut sim = fleet(12, "census");
    sim.pause(0);
    play_runs(&mut sim, 1);
    sim.resume(0);
    cut_off(&mut sim, 0..4);
    play_runs(&mut sim, 3);
    assert_eq!(committed(&sim, 1, 1), None);
    assert_learned(&sim, 0..1, 0..1);
}

#[test]
fn a_decision_is_reported_once_it_is_on_the_disk() {
    let mut sim = fleet(12, "census");
    miss(&mut sim, 0..1, 1);
    sim[0].disk = Disk::new(0, Some(WriteFault::Lost));
    play_runs(&mut sim, 2);
    assert!(!sim.take_events().contains(&(0, Event::Learned(0))));
    sim[0].disk = Disk::default();
    sim.step(&mut ());
    assert!(sim.take_events().contains(&(0, Event::Learned(0))));
    assert_learned(&sim, 0..1, 0..1);
}

#[test]
fn a_disk_that_was_full_for_three_hundred_runs_gets_every_result() {
    let mut sim = fleet(4, "census");
    sim[0].disk = Disk::new(0, Some(WriteFault::Lost));
    play_runs(&mut sim, 300);
    sim[0].disk = Disk::default();
    play_runs(&mut sim, 2);
    let missing = (0..300).filter(|&run| learned(&sim, 0, run).is_none());
    assert_eq!(missing.count(), 0);
}

#[test]
fn a_rover_that_visits_for_one_run_in_three_learns_old_results() {
    let mut sim = fleet(4, "census");
    miss(&mut sim, 0..1, 43);
    for _ in 0..3 {
        play_runs(&mut sim, 1);
        miss(&mut sim, 0..1, 2);
    }
    assert_learned(&sim, 0..1, 0..43);
}

#[test]
fn a_rover_that_goes_back_from_a_wrong_clock_asks_for_no_result_that_it_has() {
    let mut sim = camp();
    play_runs(&mut sim, 40);
    let (time, keys) = (sim.time(), sim[3].keys.clone());
    let slot = sim.fleet().timing().slots_per_run;
    for run in [1_000, 1_001] {
        sim[3].advance(Time::At { run, slot: 0 });
        sim[3].advance(Time::At { run, slot });
    }
    assert!(sim[3].node.saved_at() > Some(time));
    let (mut recent, fleet) = (sim[3].node.recent(), sim.fleet().clone());
    recent.read(&sim[3].store).unwrap();
    sim[3].call(|node, _| node.go_back(time, fleet, (keys, 9), recent).unwrap());
    sim.tell_time(3);
    sim.take_events();
    play_runs(&mut sim, 3);
    let is_relearned = |it: &(_, _)| matches!(it, (3, Event::Learned(..40)));
    assert!(!sim.take_events().iter().any(is_relearned));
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
        miss(&mut sim, 0..4, 1);
        play_runs(&mut sim, 8);
        match is_learned {
            true => assert_learned(&sim, 0..4, 0..1),
            false => assert_eq!(learned(&sim, 3, 0), None),
        }
        assert!(committed(&sim, 0, 8).is_some());
    }
}

#[test]
fn no_frame_is_spent_while_nobody_lacks_a_decision() {
    let mut sim = fleet(12, "census");
    assert!((0..3).all(|_| past_frames(&mut sim) == 0));
    sim.pause(0);
    sim.play_run(&mut ());
    sim.resume(0);
    assert!(past_frames(&mut sim) > 0);
    sim.play_run(&mut ());
    assert!(past_frames(&mut sim) == 0);
}

#[test]
fn a_run_that_all_aborted_is_asked_for_only_in_spare_frames_and_not_for_ever() {
    let mut sim = fleet(12, "census");
    cut_off(&mut sim, 0..6);
    sim.play_run(&mut ());
    cut_off(&mut sim, 0..0);

    let mut asks = 0;
    for _ in 0..sim.fleet().timing().blocks_per_run() {
        let mut speakers = Vec::new();
        sim.step(&mut on_past_frames(&sim, |it, _| speakers.push(it.speaker)));
        let slot = sim.fleet().timing().rank_slot;
        let is_gathering = sim.time() <= Time::At { run: 1, slot };
        let mut statuses = speakers.iter().map(|&id| sim.node(id).unwrap().status());
        assert!(statuses.all(|it| it.decided || is_gathering && it.entries == 12));
        asks += speakers.len();
    }
    assert!(asks > 0);
    play_runs(&mut sim, LEARNABLE_RUNS - 1);
    assert!(past_frames(&mut sim) == 0);
    assert!((0..12).all(|id| learned(&sim, id, 0).is_none()));
    assert!((1..LEARNABLE_RUNS).all(|run| committed(&sim, 0, run).is_some()));
}

#[test]
fn learning_changes_nothing_that_a_post_hears() {
    let [plain, learning] = [0..0, 0..4].map(|minority| {
        let mut sim = fleet(12, "census");
        miss(&mut sim, minority.clone(), 1);
        let heard = overhear(&mut sim);
        assert_learned(&sim, minority, 0..1);
        heard
    });
    assert_eq!(plain, learning);
}

#[test]
fn sealed_garbage_teaches_nothing_false_and_is_got_over() {
    /// What comes before this is the header, which is about the run under way.
    const MESSAGE_START: usize = 10;
    let mut sim = Sim::new(&setup(12, Arc::new(Wordy(100))));
    miss(&mut sim, 0..4, 3);
    let mut rng = blake3::Hasher::new().finalize_xof();
    let mut garbled = 0;
    for _ in 0..20 {
        let garble = |_: Reception<'_>, body: &mut [u8]| {
            let mut noise = vec![0; body.len()];
            rng.fill(&mut noise);
            let start = MESSAGE_START + usize::from(noise[0]) % 24;
            body[start..].copy_from_slice(&noise[start..]);
            garbled += 1;
        };
        sim.play_run(&mut on_past_frames(&sim, garble));
    }
    assert!(garbled > 1_000);
    assert!((0..4).all(|id| (0..3).all(|run| learned(&sim, id, run).is_none())));
    play_runs(&mut sim, 5);
    assert_learned(&sim, 0..4, 0..3);
}

#[test]
fn with_no_fence_a_delivered_order_to_all_reaches_rovers_that_were_off_for_days() {
    for sleeps in [false, true] {
        let mut sim = fleet(12, "census orders");
        play_runs(&mut sim, 1);
        (0..4).for_each(|id| sim.crash(id));
        sim.order(5, order("home", None, 16)).unwrap();
        play_runs(&mut sim, 400);
        assert_eq!(fate(&sim, 5, "home"), delivered(1, 4));
        miss(&mut sim, 0..8, 40);
        (0..4).for_each(|id| sim.restart(id).unwrap());
        for _ in 0..LEARNABLE_RUNS {
            play_runs(&mut sim, 1);
            (0..4)
                .filter(|_| sleeps)
                .for_each(|id| sim.restart(id).unwrap());
        }
        assert_learned(&sim, 0..4, 1..401);
    }
}

#[test]
fn a_rover_that_was_off_for_longer_than_results_are_kept_seeks_them_all_though_it_starts_twice() {
    let fenced = crate::fence::fleet(&crate::fence::canyon(4, 500.0, 4));
    for mut sim in [fenced, fleet(4, "census")] {
        play(&mut sim);
        sim.crash(0);
        (0..KEPT_RUNS + 8).for_each(|_| _ = sim.play_run(&mut ()));
        for runs in [1, 160] {
            sim.restart(0).unwrap();
            (0..runs).for_each(|_| _ = sim.play_run(&mut ()));
        }
        let lacked = (200..KEPT_RUNS).filter(|&run| learned(&sim, 0, run).is_none());
        assert_eq!(lacked.count(), 0);
    }
}

/// Every rover loses power in mid-run, and the relays commit it. In the next run they hear a decision, or do not.
#[test]
fn rovers_learn_the_result_of_a_run_that_only_relays_saw_to_its_end() {
    use quiet_mesh_core::PhaseKind;

    for hears_decision in [true, false] {
        let scenario = crate::fence::canyon(6, 1_000.0, 1);
        let (mut sim, mut twin) = (
            crate::fence::fleet(&scenario),
            crate::fence::fleet(&scenario),
        );
        for sim in [&mut sim, &mut twin] {
            sim.play_run(&mut ());
            sim.crash(5);
            crate::fence::play_until(sim, PhaseKind::Gather);
        }
        (0..5).for_each(|id| sim.crash(id));
        sim.play_run(&mut ());
        twin.play_run(&mut ());
        (0..6).for_each(|id| sim.restart(id).unwrap());
        if !hears_decision {
            crate::fence::play_until(&mut sim, PhaseKind::Decision);
            sim.play_run(&mut quiet_mesh_sim::on_frames(|_, frame| frame.fill(0)));
            assert_eq!(crate::fence::decision(&sim, 0, 2), None);
        }
        sim.play_run(&mut ());
        let told = crate::fence::decision(&twin, 0, 1).unwrap();
        assert_eq!(told.excluded, [5]);
        for id in 0..6 {
            let learned = sim[id].node.learned(1, &sim[id].store).unwrap();
            assert_eq!(learned.as_ref(), Some(&told), "rover {id}");
        }
    }
}

/// An order to a rover that is away is repeated in its last run. Only its sender sees that run to its end, and then goes off.
#[test]
fn no_rover_learns_other_orders_than_a_run_has_carried() {
    use crate::fence::{canyon, decision, play_until};

    let mut repeats = 0;
    for runs_before in 1..4 {
        let mut sim = crate::fenced_orders::start(&mut canyon(4, 600.0, 4));
        sim.crash(1);
        sim.play_run(&mut ());
        let mut order = crate::fleets::order("a", Some(1), 20);
        order.last_run = Some(sim.next_block().0 + runs_before);
        sim.order(0, order).unwrap();
        (0..runs_before).for_each(|_| _ = sim.play_run(&mut ()));
        play_until(&mut sim, quiet_mesh_core::PhaseKind::Gather);
        (2..4).for_each(|id| sim.crash(id));
        let run = sim.play_run(&mut ());
        let told = decision(&sim, 0, run).unwrap();
        repeats += told.result["orders"].as_array().unwrap().len();
        sim.crash(0);
        (1..4).for_each(|id| sim.restart(id).unwrap());
        sim.play_run(&mut ());
        let learned = sim[2].node.learned(run, &sim[2].store).unwrap();
        assert!(learned.is_none_or(|it| it == told), "after {runs_before}");
    }
    assert!(repeats > 0, "no such run repeated the order");
}
