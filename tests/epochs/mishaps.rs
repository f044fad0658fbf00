//! An operator who drafts, takes back, is interrupted, runs two commands at once and loses the folders, at random.

use std::collections::BTreeMap;
use std::thread;

use quiet_mesh_station::OperatorFolder;
use rand::prelude::*;

use crate::common::run;
use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

/// These rovers are a quorum, and are never shut out.
const STAYING: usize = 5;
const DISTANT_RUN: u64 = 1000;

struct Operator {
    fleet: Fleet,
    rng: StdRng,
    last_run: u64,
    made: usize,
    /// Each stolen rover, and the run from which it is to read nothing.
    stolen: BTreeMap<usize, u64>,
}

impl Operator {
    /// The folders of the epochs, from the oldest.
    fn folders(&self) -> Vec<String> {
        let home = OperatorFolder::open(&self.fleet.dir().join("fleet")).unwrap();
        let all = home.all(&[]).unwrap();
        all.iter()
            .map(|it| it.path().display().to_string())
            .collect()
    }

    /// Returns the new folder, or the refusal.
    fn provision(
        &mut self,
        scenario: &str,
        first_run: u64,
        options: &str,
    ) -> Result<String, String> {
        self.made += 1;
        let (out, after) = (
            format!("fleet/made-{}", self.made),
            self.folders().pop().unwrap(),
        );
        let line = format!(
            "provision {scenario} --after {after} --out {out} --first-run {first_run} {VIA} {options}"
        );
        println!("{line}");
        let output = run(self.fleet.dir(), line.trim());
        output
            .status
            .success()
            .then_some(out)
            .ok_or(String::from_utf8(output.stderr).unwrap())
    }

    fn play(&mut self) {
        self.last_run += 1;
        let (fleet, run) = (&self.fleet, self.last_run);
        fleet.play_through(run);
        let result = fleet.result(0, run);
        assert_eq!([&result["follows"], &result["season_sum"]], [run - 1, 255]);
        let epoch = fleet.status(0)["epoch"].as_u64().unwrap() as u32;
        fleet.await_epoch(0, epoch);
        // The stand-in may give a station that is shut out no deadline, so this waits for none.
        for (&id, &from) in &self.stolen {
            let runs = fleet.client(id).runs(from).unwrap();
            assert!(
                runs.iter().all(|it| it.result.is_none()),
                "rover {id} reads a run"
            );
        }
    }

    fn steal(&mut self) {
        let [id, other] = [(); 2].map(|()| self.rng.random_range(STAYING..ROVERS));
        let (fleet, line) = (&self.fleet, format!("stolen fleet {id}"));
        println!("{line}");
        if self.rng.random() {
            let nth = self.rng.random_range(1..40);
            fleet.interrupt(
                &format!("fleet {line} {VIA}"),
                ("write", "signal=KILL"),
                nth,
            );
        }
        let replace = format!("fleet replace fleet {other} {VIA}");
        thread::scope(|scope| {
            if self.rng.random() {
                scope.spawn(|| run(fleet.dir(), &replace));
            }
            run(fleet.dir(), &format!("fleet {line} {VIA}"));
        });
        fleet.change(&line);
        self.stolen.entry(id).or_insert(self.last_run + 3);
    }

    fn draft(&mut self) {
        let (scenario, period_s) = (
            self.fleet.scenario(),
            *[60, 600, 1200].choose(&mut self.rng).unwrap(),
        );
        self.fleet
            .change_scenario(|it| it.class.period_s = period_s);
        let options = [
            AIR,
            "--over-the-air --new-season",
            "--over-the-air --retire 4",
            "--retire 0,1,2,3 --without-old-quorum",
        ];
        let options = *options.choose(&mut self.rng).unwrap();
        let first_run = self.last_run + self.rng.random_range(1..4);
        let made = self.provision("mesh", first_run, options);
        made.iter().for_each(|it| self.fleet.erase(it));
        self.fleet.change_scenario(|it| *it = scenario);
        // Until then, no station can show that it is not on its way, and run numbers may skip.
        let notice = if options.contains(AIR) { 2 } else { 0 };
        while self.last_run + notice < first_run {
            self.play();
        }
    }

    fn plan_season(&mut self) {
        let out = self.provision("mesh", DISTANT_RUN, "--over-the-air --new-season");
        self.fleet.give([0], &out.unwrap());
    }

    fn take_back(&mut self) {
        let folders = self.folders();
        let by_hand =
            (folders.iter()).rposition(|it| !self.fleet.has(&format!("{it}/announcement")));
        let kept = self.rng.random_range(1..=folders.len());
        folders[kept..].iter().for_each(|it| self.fleet.erase(it));
        let first_run = self.last_run + 5;
        let out = self.provision("mesh", first_run, "--over-the-air --keep-season");
        if Some(kept) > by_hand {
            return self.fleet.give([0], &out.unwrap());
        }
        assert!(out.unwrap_err().contains("take it back by hand"));
        self.go_by_hand(self.last_run + 3, "--keep-season");
    }

    /// The backup is as the fleet was provisioned.
    fn restore(&mut self) {
        let (fleet, folders) = (&self.fleet, self.folders());
        if folders.len() == 1 {
            return;
        }
        fleet.lose(&Vec::from_iter(folders[1..].iter().map(String::as_str)));
        fleet.refuses(&format!("fleet stolen fleet 7 {VIA}"), "do not know of");
        let first_run = self.last_run + 3;
        for _ in 0..self.rng.random_range(0..3) {
            let (out, after) = ("fleet/astray", "fleet");
            self.fleet.make(out, after, first_run + 5, AIR);
            self.fleet
                .refuses("rekey fleet/station-0 --from fleet/astray", "epoch");
            self.fleet.erase(out);
        }
        self.go_by_hand(first_run, "");
    }

    fn go_by_hand(&mut self, first_run: u64, options: &str) {
        let out = self.provision("mesh", first_run, options).unwrap();
        let ids = self.fleet.stations.keys().copied();
        self.fleet
            .give(ids.filter(|it| !(STAYING..ROVERS).contains(it)), &out);
        for id in self.stolen.keys() {
            let line = format!("rekey fleet/station-{id} --from {out}");
            assert!(!run(self.fleet.dir(), &line).status.success());
        }
        (0..3).for_each(|_| self.play());
    }
}

fn play_seed(seed: u64) {
    println!("seed {seed}");
    let mut operator = Operator {
        fleet: in_the_field(),
        rng: StdRng::seed_from_u64(seed),
        last_run: 1,
        made: 0,
        stolen: BTreeMap::new(),
    };
    for _ in 0..24 {
        match operator.rng.random_range(0..14) {
            0..2 => operator.steal(),
            2..5 => operator.draft(),
            5 => operator.plan_season(),
            6..8 => operator.take_back(),
            8 => operator.restore(),
            _ => operator.play(),
        }
    }
    (0..6).for_each(|_| operator.play());
}

#[test]
fn no_mishap_costs_a_run_or_a_tally_or_lets_a_thief_in() {
    (0..4).for_each(play_seed);
}

#[test]
#[ignore = "it takes minutes"]
fn nor_with_many_more_seeds() {
    use rayon::prelude::*;
    (4..40).into_par_iter().for_each(play_seed);
}
