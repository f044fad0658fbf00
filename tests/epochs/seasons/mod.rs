//! Random seasons: an operator who changes his mind, while stations die, disks fill and the mesh is cut.
//!
//! `SEASONS=100..120 cargo test --test epochs seasons` plays other seeds. Odd ones have a fence.
//! With `RELEASED=PATH`, that release of the program begins each season, and the fleet is upgraded.

mod clients;
mod field;
mod judge;
mod operator;

use std::env;

use rand::prelude::*;

use self::clients::Clients;
use self::field::Field;
use self::operator::Operator;
use crate::fleet::ROVERS;

/// These take inputs, and stay. They are a quorum, so the others can come and go.
const STAYING: usize = 5;
const ROUNDS: usize = 2;
const STEPS_A_ROUND: usize = 30;

/// This allows several times what it takes a split fleet to come together.
const RUNS_TO_SETTLE: u64 = 80;

struct Season {
    field: Field,
    operator: Operator,
    clients: Clients,
    rng: StdRng,
    /// The fleet may lose one disk between two committed runs.
    has_restored: bool,
}

#[test]
fn random_seasons_have_one_result_a_run_lose_no_input_and_keep_out_whom_they_shut_out() {
    let seeds = env::var("SEASONS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut season = Season::new(seed);
        for _ in 0..ROUNDS {
            (0..STEPS_A_ROUND).for_each(|_| season.step());
            season.settle();
            season.judge();
        }
    }
}

impl Season {
    fn new(seed: u64) -> Self {
        let mut field = Field::new(seed % 2 == 1, env::var_os("RELEASED"));
        let (mut rng, mut clients) = (StdRng::seed_from_u64(seed), Clients::default());
        let mut operator = Operator::new(&field);
        for id in 0..STAYING {
            clients.submit(&field, id, &mut rng);
        }
        field.play();
        assert!(operator.announce_calmly(&field).is_some());
        field.play();
        field.upgrade();
        Season {
            field,
            operator,
            clients,
            rng,
            has_restored: false,
        }
    }

    fn step(&mut self) {
        let (field, rng) = (&mut self.field, &mut self.rng);
        let (id, staying) = (rng.random_range(field.ids()), rng.random_range(0..STAYING));
        match rng.random_range(0..24) {
            0..4 => self.operator.change(field, rng),
            4..6 => self.operator.take_back(field, rng),
            6 => field.kill(id),
            7 => field.kill_in_mid_run(rng.random_range(0..ROVERS), rng.random()),
            8..10 => field.start_all(),
            10 => field.cut(rng),
            11..13 => field.heal(),
            13 => field.fill_disk(id, [0, 8192][rng.random_range(0..2)]),
            14 => field.mend_disks(),
            15 => field.back_up(staying),
            16 if !self.has_restored => {
                self.has_restored = field.restore(staying);
                self.clients.forget_orders_of(staying);
            }
            17..19 => self.clients.order(field, staying, rng),
            19 => self.clients.withdraw(field, rng),
            _ => self.clients.submit(field, staying, rng),
        }
        self.play();
    }

    fn play(&mut self) {
        self.field.play();
        self.clients.go_on(&self.field);
    }

    /// Mends every fault, fields the new hardware, and has one more epoch bring all together.
    fn settle(&mut self) {
        self.field.heal();
        self.field.mend_disks();
        self.operator.field_spares(&mut self.field);
        self.field.start_all();
        // `rekey` takes none that another would begin too soon before.
        (0..operator::MOST_NOTICE).for_each(|_| self.play());
        if let Some(first_run) = self.operator.visit_all(&self.field) {
            self.await_all(first_run, self.field.run + RUNS_TO_SETTLE);
        }
        let latest = self.field.run + RUNS_TO_SETTLE;
        let first_run = loop {
            match self.operator.announce_calmly(&self.field) {
                Some(first_run) => break first_run,
                None => assert!(self.field.run < latest, "{}", self.field.statuses()),
            }
            self.play();
        };
        self.await_all(first_run, latest);
        self.operator.has_seen_commit();
        self.has_restored = false;
    }

    /// Plays until a run from `first_run` on counts every rover of the last epoch, and no client waits.
    /// The judge reads that run at each staying rover, and one may abort a run that counts it.
    fn await_all(&mut self, first_run: u64, latest: u64) {
        let rovers = ROVERS - self.operator.retired().len();
        loop {
            self.play();
            let (field, waiting) = (&self.field, self.clients.waiting());
            let counts_all = |id| field.result(id)["count"] == rovers;
            if field.run >= first_run && (0..STAYING).all(counts_all) && waiting.is_empty() {
                return;
            }
            assert!(field.run < latest, "{waiting:#?}\n{}", field.statuses());
        }
    }
}
