//! A fleet that runs for weeks: memory stays flat, and the disk grows only by outcomes and inputs.

use quiet_mesh_core::{Event, Fate, Input, Receipt, Record, Refusal, Run};
use quiet_mesh_search::clique;
use quiet_mesh_sim::Sim;

const ROVERS: u16 = 6;
const RUNS: u64 = 5000;

/// By now every bounded list is full.
const WARM_RUNS: u64 = 1000;
const INPUTS_PER_RUN: u64 = 5;

/// Plays `runs` runs, and returns the bytes that the whole fleet then holds. That includes its stores,
/// but for what they are meant to gain from each run, input and start.
fn bytes_after(runs: u64) -> i64 {
    let play = || {
        let mut sim = Sim::new(&clique(ROVERS.into()));
        // Station 0 recovers for ever, cut off. Station 1 restarts often, and 2 misses runs.
        sim.restart(0).unwrap();
        sim.medium().set_cuts(&[vec![0]]);
        for run in 0..runs {
            for ticket in 0..INPUTS_PER_RUN * u64::from(ROVERS) {
                let input = Input::add(1).key(format!("{run} {ticket}"));
                sim.submit(ticket as u16 % ROVERS, ticket, &input);
            }
            match run % 100 {
                10 => sim.restart(1).unwrap(),
                20 => sim.pause(2),
                25 => sim.resume(2),
                _ => {}
            }
            sim.play_run(&mut ());
            sim.take_events();
        }
        assert_eq!(sim[3].node.status().input[0], runs * INPUTS_PER_RUN);
        assert!(!sim.node(1).unwrap().status().recovering);
        for id in 0..ROVERS {
            use Record::{Input, Key, Learned, Outcome, Session};
            let records = std::mem::take(&mut sim[id].store.0).into_iter();
            let is_meant =
                |it| matches!(it, Outcome(_) | Learned(_) | Input(_) | Key(_) | Session(_));
            sim[id].store.0 = records.filter(|it| !is_meant(it.0)).collect();
        }
        std::mem::forget(sim);
    };
    allocation_counter::measure(play).bytes_current
}

#[test]
fn five_thousand_runs_take_no_more_memory_or_disk_than_one_thousand() {
    let (cold, warm, worn) = (bytes_after(100), bytes_after(WARM_RUNS), bytes_after(RUNS));
    println!("bytes: {cold} after 100 runs, {warm} after {WARM_RUNS}, {worn} after {RUNS}");
    assert!(cold < warm, "the scale does not see the lists fill");
    // Larger run numbers take a byte more in each record. A leak of one word a run is far more.
    assert!(worn - warm < (RUNS - WARM_RUNS) as i64 * 8);
}

#[test]
fn a_million_inputs_around_a_restart_are_counted() {
    const INPUTS: u64 = (1 << 20) + 1000;
    let mut sim = Sim::new(&clique(4));
    sim.play_run(&mut ());
    let mut receipts = Vec::new();
    for ticket in 0..INPUTS {
        if ticket == INPUTS / 2 {
            sim.restart(0).unwrap();
        }
        let receipt = add_one(&mut sim).unwrap();
        receipts.extend((ticket % 1000 == 0).then_some(receipt));
    }
    let run = counts(&mut sim, INPUTS);
    (receipts.into_iter()).for_each(|it| assert_eq!(fate(&sim, it), Fate::Counted { run }));
}

#[test]
fn after_five_thousand_runs_and_fifty_restarts_every_runs_inputs_are_still_called_counted() {
    const INPUTS: u64 = 300;
    let mut sim = Sim::new(&clique(4));
    let mut receipts = Vec::new();
    for run in 0..RUNS {
        sim.step(&mut ());
        for ticket in 0..INPUTS {
            let receipt = add_one(&mut sim).unwrap();
            receipts.extend([0, INPUTS - 1].contains(&ticket).then_some(receipt));
        }
        if run % 100 == 10 {
            sim.restart(0).unwrap();
        }
        sim.play_run(&mut ());
    }
    counts(&mut sim, RUNS * INPUTS);
    (receipts.into_iter()).for_each(|it| assert!(matches!(fate(&sim, it), Fate::Counted { .. })));
}

/// Station 0's receipt for an input of 1. If it gives none, it must say to try again.
fn add_one(sim: &mut Sim) -> Option<Receipt> {
    sim.submit(0, 0, &Input::add(1));
    let Some((0, Event::Answer { answer, .. })) =
        sim.take_events().into_iter().rfind(|it| it.0 == 0)
    else {
        panic!("no answer");
    };
    assert!(matches!(answer, Ok(_) | Err(Refusal::Busy)), "{answer:?}");
    Some(answer.ok()?.receipt)
}

/// Plays a run, and returns it. It must count station 0 at `tally`.
#[track_caller]
fn counts(sim: &mut Sim, tally: u64) -> Run {
    let run = sim.play_run(&mut ());
    let counted = sim.outcome(0, run).unwrap().unwrap().counted;
    assert_eq!(u64::from(counted.unwrap()[0]), tally);
    run
}

fn fate(sim: &Sim, receipt: Receipt) -> Fate {
    let inquiry = sim[0].node.inquiry(None);
    (inquiry.track(receipt, None, &sim[0].store).unwrap()).fate
}

/// Station 0 restarts in each of 600 runs, and is cut off so that it never recovers. Returns the
/// inputs acknowledged, and the bytes of the log's head, after each run.
fn restart_in_every_run(is_down_as_runs_start: bool) -> Vec<(u64, usize)> {
    let mut sim = Sim::new(&clique(4));
    sim.medium().set_cuts(&[vec![0]]);
    let (mut acknowledged, mut sizes) = (0, Vec::new());
    for _ in 0..600 {
        if is_down_as_runs_start {
            sim.crash(0);
        }
        sim.play_to(sim.fleet().timing().entry_slot + 1, &mut ());
        sim.restart(0).unwrap();
        sim.step(&mut ());
        acknowledged += u64::from(add_one(&mut sim).is_some());
        sim.play_run(&mut ());
        sizes.push((acknowledged, sim[0].store.0[&Record::Log].len()));
    }
    sim.medium().set_cuts(&[]);
    sim.play_run(&mut ());
    counts(&mut sim, acknowledged);
    assert!(add_one(&mut sim).is_some());
    sizes
}

#[test]
fn restarts_out_of_reach_take_every_input_at_a_few_bytes_each() {
    for is_down_as_runs_start in [false, true] {
        let sizes = restart_in_every_run(is_down_as_runs_start);
        assert_eq!(sizes[599].0, 600);
        assert!(sizes[599].1 - sizes[299].1 <= 300 * 12);
    }
}
