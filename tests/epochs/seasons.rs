//! Random seasons: an operator who changes his mind, while stations die and the mesh is cut.
//!
//! `SEASONS=100..120 cargo test --test epochs seasons` plays other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::env;

use quiet_mesh_station::Folder;
use rand::prelude::*;
use serde_json::Value;

use crate::common::run;
use crate::fleet::{Fleet, ROVERS};

/// These take inputs, and stay. They are a quorum, so the others can come and go.
const STAYING: usize = 5;
const MOST_NOTICE: u64 = 10;
const ROUNDS: usize = 3;
const STEPS_A_ROUND: usize = 30;

/// This allows several times what it takes a split fleet to come together.
const RUNS_TO_SETTLE: u64 = 80;

/// An epoch that has not been taken back.
#[derive(Clone)]
struct Epoch {
    folder: String,
    retired: BTreeSet<usize>,
    /// The folders of the new hardware that is not in the field yet, by id.
    spares: BTreeMap<usize, String>,
}

struct Season {
    fleet: Fleet,
    rng: StdRng,
    /// The last run played.
    run: u64,
    /// From the last epoch that was seen to commit.
    line: Vec<Epoch>,
    made: usize,
    /// The folders of all hardware that was ever made, and is not in the field.
    elsewhere: Vec<String>,
    acknowledged: u64,
    season_from: u64,
}

#[test]
fn random_seasons_have_one_result_a_run_lose_no_input_and_keep_out_whom_they_shut_out() {
    let seeds = env::var("SEASONS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut season = Season::new(seed);
        for _ in 0..ROUNDS {
            (0..STEPS_A_ROUND).for_each(|_| season.step());
            season.settle();
            season.judge();
            season.change_calmly();
        }
    }
}

#[test]
fn the_judge_of_a_season_sees_two_results_and_an_undone_run() {
    let result = |run, sum: u64| (run, serde_json::json!({"season_sum": sum}));
    let judged = |results: [_; 2]| breach(results.into_iter(), 0);
    assert_eq!(judged([result(1, 5), result(2, 6)]), None);
    assert_eq!(judged([result(1, 5), result(1, 6)]), Some(1));
    assert_eq!(judged([result(1, 6), result(2, 5)]), Some(2));
}

/// A run that has two results, or a smaller sum than an earlier one of its season.
fn breach(results: impl Iterator<Item = (u64, Value)>, season_from: u64) -> Option<u64> {
    let mut by_run = BTreeMap::new();
    for (run, result) in results {
        if by_run
            .insert(run, result.clone())
            .is_some_and(|it| it != result)
        {
            return Some(run);
        }
    }
    let sums = by_run
        .range(season_from..)
        .map(|(&run, it)| (run, it["season_sum"].as_u64()));
    Vec::from_iter(sums)
        .windows(2)
        .find(|it| it[1].1 < it[0].1)
        .map(|it| it[1].0)
}

impl Season {
    fn new(seed: u64) -> Self {
        Season {
            fleet: Fleet::huddled(),
            rng: StdRng::seed_from_u64(seed),
            run: 0,
            line: vec![Epoch {
                folder: "fleet".into(),
                retired: BTreeSet::new(),
                spares: BTreeMap::new(),
            }],
            made: 0,
            elsewhere: Vec::new(),
            acknowledged: 255,
            season_from: 0,
        }
    }

    fn last(&self) -> &Epoch {
        self.line.last().unwrap()
    }

    fn folder(&self, id: usize) -> Folder {
        Folder::of(&self.fleet.dir().join("fleet"), id as u16)
    }

    fn play(&mut self) {
        self.run += 1;
        self.fleet.play_through(self.run);
    }

    fn step(&mut self) {
        let id = self.rng.random_range(0..ROVERS);
        match self.rng.random_range(0..12) {
            0..2 => self.announce(),
            2 if self.line.len() > 1 => {
                let kept = self.rng.random_range(1..self.line.len());
                (self.line.drain(kept..)).for_each(|it| self.fleet.erase(&it.folder));
                println!("run {}: back to {}", self.run, self.last().folder);
                self.announce();
            }
            // The channel keeps time only for a station.
            3 if self.fleet.stations.len() > 2 => drop(self.fleet.stations.remove(&id)),
            4 => self.start_all(),
            5 => {
                let cut = (0..ROVERS).filter(|_| self.rng.random_bool(0.4));
                let cut = BTreeSet::from_iter(cut.chain([id]).map(|it| format!(" {it}")));
                self.fleet
                    .run(&format!("steer air cut{}", String::from_iter(cut)));
            }
            6 => drop(self.fleet.run("steer air heal")),
            _ => self.submit(id % STAYING),
        }
        self.play();
    }

    fn submit(&mut self, id: usize) {
        let amount = self.rng.random_range(1..1000);
        if self.fleet.stations.contains_key(&id) {
            (self.fleet).run(&format!("submit fleet/station-{id} --add {amount}"));
            self.acknowledged += amount;
        }
    }

    fn start_all(&mut self) {
        for id in 0..ROVERS {
            if !self.fleet.stations.contains_key(&id) {
                self.fleet.start_station(id);
            }
        }
    }

    /// Makes an epoch that changes a few of those that come and go, and hands it to any station.
    fn announce(&mut self) {
        let (mut next, mut options) = (self.last().clone(), String::from("--over-the-air"));
        for id in STAYING..ROVERS {
            let (is_changed, is_replaced) = (self.rng.random_bool(0.4), self.rng.random());
            let change = match next.retired.contains(&id) {
                _ if !is_changed => continue,
                true => "reinstate",
                false if is_replaced => "replace",
                false => "retire",
            };
            options += &format!(" --{change} {id}");
            next.spares.remove(&id);
            match change {
                "retire" => next.retired.insert(id),
                _ => next.retired.remove(&id),
            };
        }
        let notice = self.rng.random_range(2..MOST_NOTICE);
        self.make(next, notice, &options);
        let (id, folder) = (self.rng.random_range(0..ROVERS), &self.last().folder);
        // It may be shut out, or have begun a later epoch of its own.
        let line = format!("rekey fleet/station-{id} --from {folder}/announcement --catch-up");
        run(self.fleet.dir(), &line);
    }

    fn make(&mut self, mut next: Epoch, notice: u64, options: &str) {
        self.made += 1;
        next.folder = format!("epoch-{}", self.made);
        let has_committed = if self.line.len() == 1 {
            " --has-committed"
        } else {
            ""
        };
        let (first_run, options) = (self.run + notice, format!("{options}{has_committed}"));
        println!(
            "run {}: {} from {first_run} {options}",
            self.run, next.folder
        );
        (self.fleet).make(&next.folder, &self.last().folder, first_run, &options);
        for id in (STAYING..ROVERS).filter(|_| options.contains("--over-the-air")) {
            let (made, spare) = (
                format!("{}/station-{id}", next.folder),
                format!("spare-{}-{id}", self.made),
            );
            if self.fleet.dir().join(&made).exists() {
                self.fleet.rename(&made, &spare);
                self.elsewhere.push(spare.clone());
                next.spares.insert(id, spare);
            }
        }
        self.line.push(next);
    }

    /// Mends every fault, fields the new hardware, and has one more epoch bring all together.
    fn settle(&mut self) {
        self.fleet.run("steer air heal");
        for (id, spare) in std::mem::take(&mut self.line.last_mut().unwrap().spares) {
            let (own, old) = (format!("fleet/station-{id}"), format!("old-{spare}"));
            self.fleet.stations.remove(&id);
            self.fleet.rename(&own, &old);
            self.fleet.rename(&spare, &own);
            self.elsewhere.retain(|it| *it != spare);
            self.elsewhere.push(old);
        }
        self.start_all();
        // `rekey` takes none that another would begin too soon before.
        (0..MOST_NOTICE).for_each(|_| self.play());
        self.make(self.last().clone(), 10, "--over-the-air");
        self.fleet.give([0], &self.last().folder);
        self.await_all(self.run + 10);
    }

    /// Plays until a run from `first_run` on counts every rover of the last epoch.
    fn await_all(&mut self, first_run: u64) {
        let rovers = ROVERS - self.last().retired.len();
        let latest = self.run + RUNS_TO_SETTLE;
        self.play();
        while self.run < first_run || self.fleet.result(0, self.run)["count"] != rovers {
            let stands = |id| self.fleet.run(&format!("status fleet/station-{id}"));
            assert!(
                self.run < latest,
                "{}",
                String::from_iter((0..ROVERS).map(stands))
            );
            self.play();
        }
        self.line = vec![self.last().clone()];
    }

    fn judge(&self) {
        let (fleet, last) = (&self.fleet, self.last());
        let reports = (0..ROVERS).flat_map(|id| self.folder(id).client().runs(0).unwrap());
        let results = reports.filter_map(|it| Some((it.run, it.decision()?.1.clone())));
        assert_eq!(breach(results, self.season_from), None);
        assert_eq!(fleet.result(0, self.run)["season_sum"], self.acknowledged);
        let retired = last.retired.iter().map(|id| format!("fleet/station-{id}"));
        for hardware in retired.chain(self.elsewhere.clone()) {
            let line = format!(
                "rekey {hardware} --from {}/announcement --catch-up",
                last.folder
            );
            fleet.refuses(&line, "retired or replaced");
        }
        for &id in &last.retired {
            let report = self.folder(id).client().run(self.run).unwrap();
            assert!(report.decision().is_none(), "retired rover {id} reads it");
        }
    }

    /// What the operator does only to a fleet that is whole: he starts a season, or restores a store.
    fn change_calmly(&mut self) {
        let id = self.rng.random_range(0..STAYING);
        let (folder, backup) = (
            self.folder(id),
            self.fleet.dir().join(format!("backup-{id}")),
        );
        self.fleet.stations.remove(&id);
        match self.rng.random() {
            true => folder.back_up(&backup).unwrap(),
            false => folder.roll_back(&backup).unwrap(),
        }
        self.start_all();
        self.await_all(self.run + 1);
        if self.rng.random() {
            self.make(self.last().clone(), 10, "--over-the-air --new-season");
            self.fleet.give([id], &self.last().folder);
            (self.season_from, self.acknowledged) = (self.run + 10, 0);
            self.await_all(self.season_from);
        }
    }
}
