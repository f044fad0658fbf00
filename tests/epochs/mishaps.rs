//! An operator who drafts, is interrupted, and works from copies of any age, at random.

use quiet_mesh_core::Catalog;
use quiet_mesh_station::{Folder, fleet_of};
use rand::prelude::*;

use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};

/// These rovers are a quorum, and are never shut out.
const STAYING: usize = 5;

struct Operator {
    fleet: Fleet,
    rng: StdRng,
    last_run: u64,
    copies: Vec<String>,
    /// The folders of hardware that is shut out, or was never let in.
    void: Vec<String>,
}

impl Operator {
    fn copy(&mut self) -> String {
        self.copies.choose(&mut self.rng).unwrap().clone()
    }

    fn play(&mut self) {
        self.last_run += 1;
        let (fleet, run) = (&self.fleet, self.last_run);
        fleet.play_through(run);
        let result = fleet.result(0, run);
        assert_eq!([&result["follows"], &result["season_sum"]], [run - 1, 255]);
    }

    fn set_aside(&mut self, folder: &str) {
        let aside = format!("void-{}", self.void.len());
        self.fleet.copy(folder, &aside);
        self.void.push(aside);
    }

    /// Shuts out a relay, or a rover that no quorum needs.
    fn shut_out(&mut self) {
        let id = self.rng.random_range(STAYING..ROVERS + 2);
        let verb = *["stolen", "replace"].choose(&mut self.rng).unwrap();
        let mut line = format!("{verb} {} {id}", self.copy());
        if verb == "stolen" {
            let folder = Folder::of(&self.fleet.dir().join("fleet"), 0);
            let joined = fleet_of(&folder, &Catalog::default())
                .unwrap()
                .1
                .joined_in(id as u16);
            line += &format!(" --joined {joined} --no-wait");
        }
        println!("{line}");
        self.set_aside(&format!("fleet/station-{id}"));
        if self.rng.random() {
            let (fault, nth) = (("write", "signal=KILL"), self.rng.random_range(1..60));
            self.fleet
                .interrupt(&format!("fleet {line} {VIA}"), fault, nth);
        }
        let change = self.fleet.change(&line);
        if change["stage"] == "in-force" {
            return;
        }
        let out = change["out"].as_str().unwrap();
        assert!(self.void.iter().all(|it| !self.fleet.opens(it, out)));
        assert!(self.fleet.opens("fleet/station-1", out));
        while self.last_run + 1 < change["first_run"].as_u64().unwrap() {
            self.play();
        }
        self.last_run = self.fleet.see_through(self.last_run + 1, &change);
    }

    /// Makes an epoch that no station gets. The copy that made it makes the next, which is all that can know of it.
    fn draft(&mut self) {
        let (copy, first_run) = (self.copy(), self.last_run + 3);
        let options = format!("--over-the-air --new-season --replace 4 {VIA}");
        self.fleet.make("drafts/next", &copy, first_run, &options);
        self.set_aside("drafts/next/station-4");
        self.fleet.erase("drafts/next");
        let all = std::mem::replace(&mut self.copies, vec![copy]);
        let epoch = self.fleet.status(0)["epoch"].take();
        while self.fleet.status(0)["epoch"] == epoch {
            self.shut_out();
        }
        self.copies = all;
    }

    fn back_up(&mut self) {
        let copy = format!("copy-{}/fleet", self.copies.len());
        self.fleet.back_up(&copy);
        self.copies.push(copy);
    }
}

fn play_seed(seed: u64) {
    println!("seed {seed}");
    let mut operator = Operator {
        fleet: in_the_field(),
        rng: StdRng::seed_from_u64(seed),
        last_run: 1,
        copies: vec!["fleet".into()],
        void: Vec::new(),
    };
    for _ in 0..24 {
        match operator.rng.random_range(0..8) {
            0..3 => operator.shut_out(),
            3 => operator.draft(),
            4..6 => operator.back_up(),
            _ => operator.play(),
        }
    }
    (0..3).for_each(|_| operator.play());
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
