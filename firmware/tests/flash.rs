//! The flash through a season, and with the power cut in each change that a save makes.

use std::cell::RefCell;

use quiet_mesh_core::{Decision, Input, Outcome, Record, Run, Store, Write};
use quiet_mesh_firmware::{FlashStore, Nor, PAGE_LEN, PAGES, Vault};
use rand::prelude::*;

type Image = RefCell<Vec<u8>>;

/// Shows `check` the flash as a loss of power would leave it, and then goes on.
#[derive(Clone, Copy)]
struct Tearing<'a> {
    image: &'a Image,
    rng: &'a RefCell<StdRng>,
    check: &'a dyn Fn(&Image),
}

impl Tearing<'_> {
    /// A bit for each that has not changed yet, early in the change or late.
    fn lagging(&self) -> u32 {
        let rng = &mut *self.rng.borrow_mut();
        (0..rng.random_range(0..5)).fold(!0, |bits, _| bits & rng.next_u32())
    }
}

impl Nor for Tearing<'_> {
    fn read(&self, at: usize, bytes: &mut [u8]) {
        self.image.read(at, bytes);
    }

    fn program(&self, at: usize, word: u32) {
        self.image.program(at, word | self.lagging());
        (self.check)(&self.image.clone());
        self.image.program(at, word);
    }

    fn erase(&self, page: usize) {
        for byte in &mut self.image.borrow_mut()[page * PAGE_LEN..][..PAGE_LEN] {
            *byte |= !self.lagging() as u8;
        }
        (self.check)(&self.image.clone());
        self.image.erase(page);
    }
}

/// The control, which writes words in their order.
#[derive(Clone, Copy)]
struct Forward<'a>(Tearing<'a>);

impl Nor for Forward<'_> {
    fn read(&self, at: usize, bytes: &mut [u8]) {
        self.0.read(at, bytes);
    }

    fn program(&self, at: usize, word: u32) {
        self.0.program(at, word);
    }

    fn erase(&self, page: usize) {
        self.0.erase(page);
    }

    fn write(&self, at: usize, bytes: &[u8]) {
        for (at, &word) in (at..).step_by(4).zip(bytes.as_chunks().0) {
            self.program(at, u32::from_le_bytes(word));
        }
    }
}

fn blank() -> (Image, RefCell<StdRng>) {
    (
        vec![0xFF; PAGES * PAGE_LEN].into(),
        StdRng::seed_from_u64(1).into(),
    )
}

/// The cuts after which the store lacks a save, holds part of one, or takes no other.
fn bad_cuts(open: impl Fn(Tearing<'_>) -> Box<dyn Store + '_>) -> u32 {
    let ((image, rng), saved, bad) = (&blank(), RefCell::new(0), RefCell::new(0));
    let write = |nth: u8| {
        let len = if nth == 5 { 5000 } else { 50 };
        vec![
            (Record::Snapshot, vec![nth; len]),
            (Record::Log, vec![nth; 30]),
        ]
    };
    let holds = |store: &dyn Store, nth| {
        (write(nth).into_iter()).all(|(record, bytes)| store.get(record).ok() == Some(Some(bytes)))
    };
    let check = &|image: &Image| {
        let (mut store, saved) = (FlashStore::new(image, 7), *saved.borrow());
        let is_whole = holds(&store, saved) || holds(&store, saved + 1);
        let is_right =
            is_whole && store.put(&write(99)).is_ok() && holds(&FlashStore::new(image, 8), 99);
        *bad.borrow_mut() += u32::from(!is_right);
    };
    let mut store = FlashStore::new(image, 0);
    store.format().and_then(|()| store.put(&write(0))).unwrap();
    let mut store = open(Tearing { image, rng, check });
    for nth in 1..=16 {
        store.put(&write(nth)).unwrap();
        saved.replace(nth);
    }
    bad.take()
}

#[test]
fn a_snapshot_of_any_length_is_read_back_whole() {
    let (image, rng) = blank();
    let mut store = FlashStore::new(&image, 1);
    store.format().unwrap();
    for len in [45_000, 32_768, 32_767, 32_769, 100] {
        let bytes = Vec::from_iter((0..len).map(|_| rng.borrow_mut().random::<u8>()));
        store.put(&vec![(Record::Snapshot, bytes.clone())]).unwrap();
        assert!(store.get(Record::Snapshot).unwrap() == Some(bytes), "{len}");
    }
}

#[test]
fn a_save_is_whole_or_absent() {
    assert_eq!(bad_cuts(|it| Box::new(FlashStore::new(it, 0))), 0);
    assert!(bad_cuts(|it| Box::new(FlashStore::new(Forward(it), 0))) > 0);
}

#[test]
fn the_vault_keeps_one_key_and_no_trace_of_another() {
    let ((image, rng), saved) = (&blank(), RefCell::new(1));
    let check = &|image: &Image| {
        let (_, key) = Vault::open::<[u8; 8]>(image).unwrap();
        assert!([0, 1].contains(&(key[0] - *saved.borrow())));
        let is_key = |it: &&[u8]| it[0] != 0xFF && **it == [it[0]; 8];
        assert!(image.borrow().chunks(8).filter(is_key).eq([key]));
    };
    Vault::new(image).save(&[1u8; 8]).unwrap();
    let (mut vault, _) = Vault::open::<[u8; 8]>(Tearing { image, rng, check }).unwrap();
    for nth in 2..12 {
        vault.save(&[nth; 8]).unwrap();
        saved.replace(nth);
    }
}

fn outcomes(runs: std::ops::Range<Run>, are_committed: bool) -> Write {
    let outcome = |run| Outcome {
        run,
        decision: are_committed.then(|| Decision {
            excluded: Vec::new(),
            result: run.into(),
        }),
        ..Outcome::default()
    };
    let record = |run| {
        (
            Record::Outcome(run),
            Record::Outcome(run).encode(&outcome(run)),
        )
    };
    runs.map(record).collect()
}

/// A clock that jumps ahead saves an abort for each run that it passes.
#[test]
fn only_later_results_displace_a_result() {
    let image = &blank().0;
    FlashStore::new(image, 0).format().unwrap();
    let held_after = |runs, are_committed| {
        let mut store = FlashStore::new(image, 0);
        store.put(&outcomes(runs, are_committed)).unwrap();
        Vec::from_iter((0..300).filter(|&it| store.get(Record::Outcome(it)).unwrap().is_some()))
    };
    held_after(0..4, true);
    assert_eq!(
        held_after(4..133, false),
        Vec::from_iter((0..4).chain(100..133))
    );
    assert_eq!(
        held_after(200..231, true),
        Vec::from_iter((2..4).chain(100..133).chain(200..231))
    );
}

#[test]
fn no_key_of_a_season_passes_for_new_and_hardly_a_new_one_for_old() {
    let image = &blank().0;
    let mut store = FlashStore::new(image, 0);
    store.format().unwrap();
    let input = |nth: u32| Input::add(1).key(format!("sample-{nth}"));
    let record = |nth| Record::Key(input(nth).key_hash().unwrap());
    let season = Vec::from_iter(0..90 * 144);
    for expired in season.chunks(4) {
        store
            .put(&expired.iter().map(|&it| (record(it), vec![])).collect())
            .unwrap();
    }
    // The log answers for a key that it holds.
    store.put(&vec![(record(0), vec![1])]).unwrap();
    let store = FlashStore::new(image, 1);
    let is_refused = |&it: &u32| store.may_have_forgotten(&input(it)).unwrap();
    assert!(!is_refused(&0) && season[1..].iter().all(is_refused));
    let refused = (20_000..40_000).filter(is_refused).count();
    println!("{refused} of 20,000 new keys are refused");
    assert!(refused < 20);
}

#[derive(Clone, Copy)]
struct Wearing<'a>(&'a Image, &'a RefCell<[u32; PAGES]>);

impl Nor for Wearing<'_> {
    fn read(&self, at: usize, bytes: &mut [u8]) {
        self.0.read(at, bytes);
    }

    fn program(&self, at: usize, word: u32) {
        self.0.program(at, word);
    }

    fn erase(&self, page: usize) {
        self.1.borrow_mut()[page] += 1;
        self.0.erase(page);
    }
}

/// The records have the lengths of a rover's of 800, whose log is full.
#[test]
fn ninety_days_neither_fill_the_store_nor_wear_it_out() {
    let (image, erasures) = (&blank().0, &RefCell::new([0; PAGES]));
    let mut store = FlashStore::new(Wearing(image, erasures), 0);
    store.format().unwrap();
    let mut longest = 0;
    let mut save = |records: &[(Record, usize)]| {
        let records = records
            .iter()
            .chain(&[(Record::Head, 30), (Record::Log, 250)]);
        let before: u32 = erasures.borrow().iter().sum();
        store
            .put(&records.map(|it| (it.0, vec![1; it.1])).collect())
            .unwrap();
        longest = longest.max(erasures.borrow().iter().sum::<u32>() - before);
    };
    let key = |place: u64| Record::Key(place.reverse_bits());
    for run in 400..400 + 90 * 144 {
        save(&[
            (Record::Input(run), 80),
            (key(run), 11),
            (Record::Input(run - 400), 0),
            (key(run - 400), 0),
        ]);
        save(&[]);
        save(&[(Record::Snapshot, 11_000)]);
        save(&[(Record::Snapshot, 11_000), (Record::Outcome(run), 500)]);
    }
    let held = (0..20_000).filter(|&it| store.get(Record::Outcome(it)).unwrap().is_some());
    assert_eq!(held.count(), 33);
    let most = erasures.borrow().into_iter().max().unwrap();
    println!("at most {most} erasures of a page, and {longest} in one save");
    assert!(most < 10_000);
}

/// Nearly all of 2,000 rovers are off, the log is full of the longest keys, and the board restarts for every run.
#[test]
fn the_longest_records_never_fill_the_store() {
    for result_len in [100, 3_000] {
        let image = &blank().0;
        let mut store = FlashStore::new(image, 0);
        store.format().unwrap();
        let key = |place: u64| Record::Key(place.reverse_bits());
        let outcome = |run| Outcome {
            run,
            decision: (run % 3 > 0).then(|| Decision {
                excluded: (4..2_000).collect(),
                result: "x".repeat(result_len).into(),
            }),
            ..Outcome::default()
        };
        for run in 400..3_400 {
            let saved = Record::Outcome(run).encode(&outcome(run));
            let mut write = vec![
                (Record::Input(run), vec![1; 150]),
                (key(run), vec![1; 11]),
                (Record::Input(run - 400), vec![]),
                (key(run - 400), vec![]),
                (Record::Session(run), vec![1; 45]),
                (Record::Log, vec![1; 250]),
            ];
            store.put(&write).unwrap();
            write = vec![
                (Record::Snapshot, vec![1; 28_000]),
                (Record::Outcome(run), saved.clone()),
            ];
            store
                .put(&write)
                .unwrap_or_else(|it| panic!("run {run}: {it}"));
            assert_eq!(store.get(Record::Outcome(run)).unwrap(), Some(saved));
        }
        let results = (0..3_400)
            .filter(|&it| it % 3 > 0 && store.get(Record::Outcome(it)).unwrap().is_some());
        assert_eq!(results.count(), if result_len == 100 { 33 } else { 7 });
    }
}
