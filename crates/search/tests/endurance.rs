//! A fleet that runs for weeks: memory stays flat, and the disk grows only by outcomes.

use quiet_mesh_core::{
    Agreement, Event, Fate, Input, MemoryStore, RECEIPTS, Record, Refusal, Run, Store, StoreError,
    Write,
};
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

/// The most inputs that a station takes for one run.
const MOST_INPUTS: u64 = 1 << 20;

const PAGE_IDS: u64 = 256;

/// Enough to fill a page in every run.
const BUSY_RUN_INPUTS: u64 = 300;

/// What an input takes in a page, at most.
const ID_BYTES: u64 = 10;

/// Station 0 of four, and some of the inputs that it has acknowledged.
struct Loaded {
    sim: Sim,
    tickets: u64,
    acknowledged: u64,
    sampled: Vec<(Run, String)>,
}

impl Loaded {
    /// Returns how many of `count` inputs were taken. The first and the last of those are sampled.
    fn offer(&mut self, count: u64) -> u64 {
        let mut taken = Vec::new();
        for ticket in self.tickets..self.tickets + count {
            self.sim.submit(0, ticket, &Input::add(1));
            match self.sim.take_events().pop() {
                Some((0, Event::Answer { answer, .. })) => match answer {
                    Ok(ack) => taken.push((ack.first_run, ticket)),
                    Err(refusal) => assert_eq!(refusal, Refusal::Busy),
                },
                other => panic!("{other:?}"),
            }
        }
        let node = self.sim.node(0).unwrap();
        let ends = taken.first().into_iter().chain(taken.last());
        (self.sampled).extend(ends.map(|&(run, ticket)| (run, node.issued_key(ticket))));
        self.tickets += count;
        self.acknowledged += taken.len() as u64;
        taken.len() as u64
    }

    fn restart(&mut self) {
        self.sim.restart(0).unwrap();
        self.sim.step(&mut ());
    }

    /// A page that is reused holds other ids, which may be a few bytes longer. So pages are counted.
    fn pages(&self) -> u64 {
        let pages = (self.sim.store(0).0).range(Record::Page(0)..=Record::Page(u64::MAX));
        let checked =
            pages.inspect(|(_, bytes)| assert!(bytes.len() as u64 <= PAGE_IDS * ID_BYTES));
        checked.count() as u64
    }
}

#[test]
fn under_load_only_a_restart_keeps_pages_and_no_run_fills_more_than_its_limit() {
    let mut station = Loaded {
        sim: Sim::new(&huddle(4, Agreement::default())),
        tickets: 0,
        acknowledged: 0,
        sampled: Vec::new(),
    };
    station.sim.step(&mut ());
    let mut sizes = Vec::new();
    for run in 0..RUNS {
        station.sim.step(&mut ());
        if run == RUNS - 50 {
            let before = station.pages();
            assert_eq!(station.offer(MOST_INPUTS + 1000), MOST_INPUTS);
            station.restart();
            assert_eq!(station.offer(1000), 0, "a restart lifted the limit");
            assert!(station.pages() - before <= MOST_INPUTS / PAGE_IDS);
        } else {
            assert_eq!(station.offer(BUSY_RUN_INPUTS), BUSY_RUN_INPUTS);
        }
        if run % 100 == 10 {
            station.restart();
        }
        station.sim.play_run(&mut ());
        sizes.push(station.pages());
    }
    let (hundreds, _) = sizes.as_chunks::<100>();
    println!(
        "pages: {} before the flood, {} after",
        hundreds[49][49], hundreds[49][99]
    );
    for sizes in &hundreds[..49] {
        assert_eq!(sizes[12] - sizes[9], 1, "a restart keeps one run's page");
        assert_eq!(sizes[12], sizes[99], "pages grew with no restart");
    }
    assert_eq!(hundreds[49][52], hundreds[49][99]);

    let run = station.sim.play_run(&mut ());
    let counted = station.sim.outcome(0, run).unwrap().unwrap().counted;
    assert_eq!(u64::from(counted.unwrap()[0]), station.acknowledged);
    let (node, store) = (station.sim.node(0).unwrap(), station.sim.store(0));
    for (first_run, key) in &station.sampled {
        let fate = node.fate(*first_run, Some(key), store).unwrap();
        assert!(
            matches!(fate, Fate::Counted { .. }),
            "{first_run}: {fate:?}"
        );
    }
}
