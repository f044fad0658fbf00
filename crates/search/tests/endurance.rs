//! A fleet that runs for weeks: memory stays flat, and the disk grows only by outcomes.

use quiet_mesh_core::{Agreement, Input, MemoryStore, RECEIPTS, Record, Store, StoreError, Write};
use quiet_mesh_search::huddle;
use quiet_mesh_sim::Sim;

const ROVERS: u16 = 6;
const RUNS: u64 = 5000;

/// By now every bounded list is full, the ring of idempotency keys included.
const WARM_RUNS: u64 = 1000;
const INPUTS_PER_RUN: u64 = 5;

/// Drops what a disk is meant to gain from each run, so that all else can be weighed.
#[derive(Default)]
struct WithoutOutcomes(MemoryStore);

impl Store for WithoutOutcomes {
    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        self.0.get(record)
    }

    fn put(&mut self, write: &Write) -> Result<(), StoreError> {
        let is_outcome = |record| matches!(record, Record::Outcome(_) | Record::Learned(_));
        let kept = write.iter().filter(|(record, _)| !is_outcome(*record));
        self.0.put(&kept.cloned().collect())
    }
}

/// Plays `runs` runs, and returns the bytes that the whole fleet then holds, its stores included.
fn bytes_after(runs: u64) -> i64 {
    let play = || {
        let setup = huddle(ROVERS.into(), Agreement::default());
        let mut sim = Sim::with_stores(&setup, |_| WithoutOutcomes::default()).unwrap();
        // Station 0 recovers for ever, cut off. Station 1 restarts often, and 2 misses runs.
        sim.restart(0).unwrap();
        sim.medium().set_cuts(&[vec![0]]);
        for run in 0..runs {
            for ticket in 0..INPUTS_PER_RUN * u64::from(ROVERS) {
                let key = Some(format!("{run} {ticket}"));
                let input = Input {
                    key,
                    ..Input::add(1)
                };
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
        assert_eq!(
            sim.node(3).unwrap().status().input[0],
            runs * INPUTS_PER_RUN
        );
        assert!(!sim.node(1).unwrap().status().recovering);
        std::mem::forget(sim);
    };
    allocation_counter::measure(play).bytes_current
}

#[test]
fn five_thousand_runs_take_no_more_memory_or_disk_than_one_thousand() {
    assert!(WARM_RUNS * INPUTS_PER_RUN * 9 / 10 > RECEIPTS as u64);
    let (cold, warm, worn) = (bytes_after(100), bytes_after(WARM_RUNS), bytes_after(RUNS));
    println!("bytes: {cold} after 100 runs, {warm} after {WARM_RUNS}, {worn} after {RUNS}");
    assert!(cold < warm, "the scale does not see the keys fill");
    // Larger run numbers take a byte more in each receipt. A leak of one word a run is far more.
    assert!(worn - warm < (RUNS - WARM_RUNS) as i64 * 8);
}
