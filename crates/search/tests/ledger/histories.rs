//! Random histories of one rover. `HISTORIES=5000` plays more seeds.

use std::collections::BTreeMap;
use std::ops::Range;

use quiet_mesh_core::{Fate, Input, MemoryStore, Receipt};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Fleet, Kept, Lost, X, again, by, sent_before};

fn seeds(usual: u64) -> Range<u64> {
    0..std::env::var("HISTORIES").map_or(usual, |it| it.parse().unwrap())
}

/// Whatever befalls X, its inputs that are called counted are what the seasons end with.
#[test]
fn the_seasons_add_up_to_the_inputs_that_are_called_counted() {
    let mut void = 0;
    for seed in seeds(60) {
        let (mut fleet, mut rng) = (Fleet::new(), SmallRng::seed_from_u64(seed));
        let (mut inputs, mut backups) = (Vec::new(), vec![MemoryStore::default()]);
        let mut sums = BTreeMap::from([(0, 100)]);
        let loses_stores = seed % 2 == 0;
        let has_seasons = seed % 4 != 2;
        for _ in 0..40 {
            let amount = rng.random_range(-2..=2) * if loses_stores { 1 } else { 30 };
            match rng.random_range(0..12) {
                0..4 => inputs.extend(fleet.offer(by(amount)).map(|it| (amount, it.receipt))),
                4 => fleet.cut_off(rng.random()),
                5 => fleet.restart(X),
                6 if has_seasons => fleet.new_season(),
                7 => backups.push(fleet.0[X].store.clone()),
                8 if loses_stores => {
                    fleet.put_back(X, &backups[rng.random_range(0..backups.len())], Kept);
                }
                9 => {
                    fleet.0.step(&mut ());
                    fleet.restart(X);
                    sums.insert(fleet.0.fleet().season(), fleet.play(1));
                }
                _ => _ = sums.insert(fleet.0.fleet().season(), fleet.play(1)),
            }
        }
        fleet.cut_off(false);
        sums.insert(fleet.0.fleet().season(), fleet.play(4));
        let mut counted = 100;
        for (amount, receipt) in &inputs {
            match fleet.fate(receipt) {
                Fate::Counted { .. } => counted += amount,
                Fate::Lost { .. } if loses_stores => {}
                Fate::Lost { .. } if *amount < 0 => void += 1,
                fate => panic!("seed {seed}: {amount} with {receipt} is {fate:?}"),
            }
        }
        assert_eq!(sums.values().sum::<u64>(), counted as u64, "seed {seed}");
    }
    assert!(void > 0);
}

/// X's id goes to other hardware and comes back, and neither loses a disk.
#[test]
fn the_seasons_add_up_to_the_inputs_of_both_machines_when_a_replacement_is_taken_back() {
    for seed in seeds(60) {
        let (mut fleet, mut rng) = (Fleet::new(), SmallRng::seed_from_u64(seed));
        let (mut sums, mut counted) = (BTreeMap::from([(0, 100)]), 100);
        let mut work = |fleet: &mut Fleet, settles: bool| {
            let mut inputs = Vec::new();
            for _ in 0..12 {
                let amount = 30 * rng.random_range(-2..=3);
                match rng.random_range(0..12) {
                    0..5 => inputs.extend(fleet.offer(by(amount)).map(|it| (amount, it.receipt))),
                    5 => fleet.cut_off(rng.random()),
                    6 => fleet.restart(X),
                    7 if seed % 2 == 0 => fleet.new_season(),
                    8 => {
                        fleet.0.step(&mut ());
                        fleet.restart(X);
                        sums.insert(fleet.0.fleet().season(), fleet.play(1));
                    }
                    _ => _ = sums.insert(fleet.0.fleet().season(), fleet.play(1)),
                }
            }
            fleet.cut_off(false);
            if settles {
                sums.insert(fleet.0.fleet().season(), fleet.play(4));
            }
            inputs
        };
        let mut tally = |fleet: &Fleet, inputs: &[(i64, Receipt)], may_be_dropped: bool| {
            for (amount, receipt) in inputs {
                match fleet.fate(receipt) {
                    Fate::Counted { .. } => counted += amount,
                    Fate::Lost { .. } if *amount < 0 => {}
                    _ if may_be_dropped && fleet.is_in_doubt(receipt) => {}
                    fate => panic!("seed {seed}: {amount} with {receipt} is {fate:?}"),
                }
            }
        };
        let before = work(&mut fleet, false);
        let original = fleet.swap_hardware();
        let others = work(&mut fleet, true);
        tally(&fleet, &others, false);
        fleet.replace(false);
        fleet.put_back(X, &original, Lost);
        let after = work(&mut fleet, true);
        tally(&fleet, &before, true);
        tally(&fleet, &after, false);
        assert_eq!(sums.values().sum::<u64>(), counted as u64, "seed {seed}");
    }
}

/// X's id goes back and forth between machines, which lose their stores or are given each other's.
/// Each input is one digit of the sum, in base 4.
#[test]
fn no_input_counts_twice_or_against_its_fate_whichever_machine_and_store_has_the_id() {
    for seed in seeds(40) {
        let (mut fleet, mut rng) = (Fleet::new(), SmallRng::seed_from_u64(seed));
        let (mut inputs, mut counted, mut lost) = (Vec::<Receipt>::new(), 0, 0);
        // The machines that can come back, each with the epoch in which it joined.
        let mut earlier = Vec::<(Option<u32>, MemoryStore)>::new();
        for step in 0..70 {
            let kind = if step < 64 {
                rng.random_range(0..20)
            } else {
                19
            };
            println!("seed {seed}: {kind} before run {}", fleet.next_run());
            match kind {
                0..3 if inputs.len() < 11 => inputs.push(fleet.add(256 << (2 * inputs.len()))),
                3 => fleet.cut_off(rng.random()),
                4 => fleet.restart(X),
                5 => fleet.wipe(Kept),
                6 => (0..rng.random_range(0..200)).for_each(|_| fleet.0.step(&mut ())),
                7 | 8 => {
                    fleet.play(1);
                    fleet.0.crash(X);
                    earlier.push((fleet.1, fleet.0[X].store.clone()));
                    let store = match rng.random_ratio(1, 4) {
                        true => fleet.0[X].store.clone(),
                        false => MemoryStore::default(),
                    };
                    fleet.replace(true);
                    fleet.put_back(X, &store, Lost);
                }
                9 if seed % 2 == 0 && !earlier.is_empty() => {
                    let store = earlier[rng.random_range(0..earlier.len())].1.clone();
                    fleet.put_back(X, &store, Kept);
                }
                10 | 11 if !earlier.is_empty() => {
                    fleet.play(1);
                    fleet.0.crash(X);
                    let later = fleet.0[X].store.clone();
                    let (joined, store) = earlier.pop().unwrap();
                    fleet.1 = joined;
                    fleet.new_epoch(0);
                    fleet.lose_store(X, &store, Lost);
                    if seed % 4 == 0 && rng.random() {
                        fleet.lose_store(X, &later, Kept);
                    }
                    fleet.restart(X);
                }
                _ => {
                    if step >= 64 {
                        fleet.cut_off(false);
                    }
                    let sum = fleet.play(1) - 100;
                    assert_eq!(sum & !0x5555_5500, 0, "seed {seed}: counted twice");
                    assert_eq!((sum & counted, sum & lost), (counted, 0), "seed {seed}");
                    counted = sum;
                    let asks = step >= 68 || seed % 3 != 0 && rng.random_ratio(1, 3);
                    for (at, receipt) in inputs.iter_mut().enumerate().filter(|_| asks) {
                        let digit = 256 << (2 * at);
                        match fleet.track(receipt) {
                            Fate::Counted { .. } => assert_ne!(sum & digit, 0, "seed {seed}: {at}"),
                            Fate::Lost { .. } => lost |= digit,
                            Fate::Waiting { .. } => assert!(step < 68, "seed {seed}: {at} waits"),
                            Fate::Unknown { .. } => {}
                        }
                    }
                    assert_eq!(sum & lost, 0, "seed {seed}: counted, and called lost");
                }
            }
        }
    }
}

/// X's id goes back and forth between machines that keep their own disks. As soon as one is a member,
/// it calls its counted inputs so, and lists the others.
#[test]
fn a_machine_on_its_own_disk_calls_each_of_its_inputs_counted_or_lists_it() {
    let mut lost_ever = 0;
    for seed in seeds(40) {
        let (mut fleet, mut rng) = (Fleet::new(), SmallRng::seed_from_u64(seed));
        let (mut own, mut taken, mut lost) = (Vec::<(u64, Receipt)>::new(), 0, 0);
        let mut earlier = Vec::new();
        for _ in 0..70 {
            match rng.random_range(0..18) {
                0..3 if taken < 22 => {
                    own.push((256 << taken, fleet.add(256 << taken)));
                    taken += 1;
                }
                3 => fleet.cut_off(rng.random_ratio(1, 3)),
                4 => fleet.restart(X),
                5 => {
                    fleet.enter_and_crash();
                    fleet.play(1);
                    fleet.restart(X);
                }
                6 | 7 => {
                    earlier.push((fleet.1, fleet.0[X].store.clone(), std::mem::take(&mut own)));
                    fleet.replace(true);
                    fleet.wipe(Lost);
                }
                8..11 if !earlier.is_empty() => {
                    fleet.0.crash(X);
                    earlier.truncate(rng.random_range(1..=earlier.len()));
                    let store;
                    (fleet.1, store, own) = earlier.pop().unwrap();
                    fleet.new_epoch(0);
                    fleet.put_back(X, &store, Lost);
                }
                _ => {
                    let run = fleet.0.play_run(&mut ());
                    let sum = fleet.season_sum(run);
                    let outcome = fleet.0.outcome(X, run).unwrap().unwrap();
                    for (bit, receipt) in own.iter().filter(|_| outcome.counted.is_some()) {
                        match fleet.fate(receipt) {
                            Fate::Counted { .. } => assert_ne!(sum & bit, 0, "seed {seed}"),
                            Fate::Lost { .. } => lost |= bit,
                            _ if fleet.is_in_doubt(receipt) => lost |= bit,
                            fate => panic!("seed {seed}: {receipt} is {fate:?}"),
                        }
                    }
                    assert_eq!(sum & lost, 0, "seed {seed}: counted, and called lost");
                }
            }
        }
        lost_ever |= lost;
    }
    assert_ne!(lost_ever, 0);
}

/// A client of one input, with the receipt of its last acknowledgement.
struct Client {
    input: Input,
    receipt: Receipt,
    fate: Option<Fate>,
}

fn sample(number: usize) -> Input {
    by(1 << (8 + number)).key(number.to_string())
}

impl Client {
    fn new(fleet: &mut Fleet, number: usize) -> Self {
        let input = sample(number);
        let receipt = fleet.offer(input.clone()).unwrap().receipt;
        let fate = None;
        Client {
            input,
            receipt,
            fate,
        }
    }

    /// One that has no answer, whether or not its input `arrives`.
    fn unanswered(fleet: &mut Fleet, number: usize, arrives: bool) -> Self {
        let client = Client {
            input: sample(number),
            receipt: sent_before(fleet.next_run()),
            fate: None,
        };
        if arrives {
            fleet.offer(client.input.clone()).unwrap();
        }
        client
    }

    fn repeat(&mut self, fleet: &mut Fleet, input: Input) {
        if let Ok(ack) = fleet.offer(input)
            && !ack.repeat
        {
            assert!(!matches!(self.fate, Some(Fate::Counted { .. })));
            (self.receipt, self.fate) = (ack.receipt, None);
        }
    }

    /// Asks for the fate, which never changes, and sends the input again if it is lost.
    fn ask(&mut self, fleet: &mut Fleet) {
        let tracked = fleet.ask(&self.receipt, self.input.key.as_deref());
        match (&self.fate, &tracked.fate) {
            (_, Fate::Waiting { .. }) => return,
            (None | Some(Fate::Counted { .. }), Fate::Counted { .. }) => {}
            (None | Some(Fate::Lost { .. }), Fate::Lost { .. }) => {}
            (before, fate) => panic!("{} was {before:?}, and is {fate:?}", tracked.receipt),
        }
        (self.receipt, self.fate) = (tracked.receipt, Some(tracked.fate));
        if let Some(Fate::Lost { .. }) = self.fate {
            let input = match self.receipt.number {
                Some(_) => again(self.input.clone(), &self.receipt),
                None => self.input.clone(),
            };
            self.repeat(fleet, input);
        }
    }
}

#[test]
fn each_key_counts_once_through_restarts_backups_wipes_and_wrong_clocks() {
    count_each_key_once(16);
}

#[test]
fn each_key_counts_once_though_answers_never_come_and_stores_are_lost_on_a_wrong_clock() {
    count_each_key_once(20);
}

/// With the files beside the identity kept, every key is counted once in the end. The history has so
/// many kinds of step.
fn count_each_key_once(kinds: i32) {
    for seed in seeds(60) {
        println!("seed {seed}");
        let (mut fleet, mut rng) = (Fleet::new(), SmallRng::seed_from_u64(seed));
        let (mut clients, mut backups) = (Vec::<Client>::new(), vec![MemoryStore::default()]);
        for _ in 0..40 {
            let (step, number) = (rng.random_range(0..kinds), clients.len());
            let some_client = rng.random_range(0..number.max(1));
            println!(
                "step {step} before run {}, with {some_client} of {number}",
                fleet.next_run()
            );
            match step {
                0..3 if number < 12 => clients.push(Client::new(&mut fleet, number)),
                3 if number < 12 && seed % 2 == 0 => fleet.mislead(|fleet| {
                    clients.push(Client::new(fleet, number));
                    backups.extend(rng.random_bool(0.3).then(|| fleet.0[X].store.clone()));
                }),
                4 => fleet.cut_off(rng.random_bool(0.4)),
                5 | 6 => fleet.restart(X),
                7 => backups.push(fleet.0[X].store.clone()),
                8 | 9 => {
                    let backup = &backups[rng.random_range(0..backups.len())];
                    fleet.put_back(X, backup, Kept);
                }
                10 if number > 0 => clients[some_client].ask(&mut fleet),
                11 if number > 0 => {
                    let client = &mut clients[some_client];
                    client.repeat(&mut fleet, client.input.clone());
                }
                12 if fleet.0.is_between_runs() => fleet.0.step(&mut ()),
                16..19 if number < 12 => {
                    clients.push(Client::unanswered(&mut fleet, number, rng.random()))
                }
                19 if number < 12 => fleet.mislead(|fleet| {
                    clients.push(Client::new(fleet, number));
                    fleet.lose_store(X, &backups[rng.random_range(0..backups.len())], Kept);
                }),
                _ => _ = fleet.play(1),
            }
        }
        fleet.cut_off(false);
        for _ in 0..2 {
            fleet.play(3);
            clients.iter_mut().for_each(|it| it.ask(&mut fleet));
        }
        let expected = 100 + (1 << (8 + clients.len())) - (1 << 8);
        assert_eq!(format!("{:b}", fleet.play(1)), format!("{expected:b}"));
        assert!(
            clients
                .iter()
                .all(|it| matches!(it.fate, Some(Fate::Counted { .. })))
        );
    }
}
