//! A fleet in which station X and a copy of it can be on different sides of a cut.

use std::collections::HashMap;

use quiet_mesh_core::{Event, Fate, Input, MemoryStore, Receipt, Run};
use quiet_mesh_search::clique;
use quiet_mesh_sim::{Host, Setup};

use crate::{at, play_run, restarted, start};

/// Six rovers have a quorum of four, so two can be cut off. Only X has a tally.
pub const ROVERS: usize = 6;

/// Places in the fleet. The copy has X's id.
pub const X: usize = 0;
pub const Y: usize = 1;
pub const COPY: usize = ROVERS;

/// X's folder as it was after run 0.
pub const AT_TEN: usize = COPY + 1;

/// An acknowledged input. Its amount and first run make its key.
#[derive(Clone, Copy, Debug)]
pub struct Taken {
    pub place: usize,
    pub amount: u32,
    pub first_run: Run,
}

/// The fleet, between two runs.
pub struct Turns {
    pub setup: Setup,
    pub stations: Vec<Host>,
    stopped: Vec<usize>,
    backup: MemoryStore,
    receipts: HashMap<String, Receipt>,
    pub next_run: Run,
    starts: u64,
}

impl Taken {
    fn key(self) -> String {
        format!("{} {}", self.amount, self.first_run)
    }
}

impl Turns {
    /// So many new rovers, of which X has taken `tally` under the key "first".
    pub fn new(rovers: usize, tally: u32) -> Self {
        let setup = clique(rovers);
        let station = |id| start(&setup, id, 1, if id == 0 { tally } else { 0 });
        let mut stations: Vec<_> = (0..rovers as u16).map(station).collect();
        stations.resize(AT_TEN + 1, stations[X].clone());
        Turns {
            setup,
            stations,
            stopped: (rovers..=COPY).collect(),
            backup: MemoryStore::default(),
            receipts: HashMap::new(),
            next_run: 0,
            starts: 1,
        }
    }

    /// Run 0 has counted X at 10, and there is no copy yet.
    pub fn from_ten() -> Self {
        let mut turns = Turns::new(ROVERS, 10);
        turns.play(&[]);
        turns.stations[AT_TEN] = turns.stations[X].clone();
        turns
    }

    /// Starts the copy from X's folder as it was provisioned, and has it take `tally`.
    pub fn with_a_new_copy(mut self, tally: u32) -> Self {
        self.starts += 1;
        self.stations[COPY] = start(&self.setup, 0, self.starts, tally);
        self.stopped.retain(|&it| it != COPY);
        self
    }

    /// Makes the copy the same process as X, as an image of its machine is.
    pub fn fork(&mut self) {
        self.stations[COPY] = self.stations[X].clone();
        self.stopped.retain(|&it| it != COPY);
    }

    /// The copy goes on in X's place, and X is gone.
    pub fn take_over(&mut self) {
        self.stations.swap(X, COPY);
        self.stopped.retain(|&it| it != X);
        self.stop(COPY);
    }

    /// Starts the copy from a station's folder as it is now.
    pub fn copy(&mut self, from: usize) {
        self.stations[COPY] = self.stations[from].clone();
        self.restart(COPY);
    }

    pub fn restart(&mut self, place: usize) {
        self.starts += 1;
        self.stations[place] = restarted(&self.setup, &self.stations[place], self.starts);
        self.stopped.retain(|&it| it != place);
        let slot = self.setup.fleet.timing().slots_per_run;
        assert!(self.stations[place].advance(at(self.next_run - 1, slot)));
    }

    /// Lets a station enter the next run unheard, and restarts it there.
    pub fn restart_after_entering(&mut self, place: usize) {
        self.stations[place].advance(at(self.next_run, 0));
        self.starts += 1;
        self.stations[place] = restarted(&self.setup, &self.stations[place], self.starts);
    }

    /// Keeps a station's disk as it will be once it has entered the next run.
    pub fn back_up_after_entering(&mut self, place: usize) {
        self.stations[place].advance(at(self.next_run, 0));
        self.back_up(place);
    }

    pub fn back_up(&mut self, place: usize) {
        self.backup = self.stations[place].store.clone();
    }

    pub fn roll_back(&mut self, place: usize) {
        self.stations[place].store = self.backup.clone();
        self.restart(place);
    }

    pub fn stop(&mut self, place: usize) {
        self.stopped.push(place);
    }

    pub fn is_up(&self, place: usize) -> bool {
        !self.stopped.contains(&place)
    }

    pub fn add(&mut self, place: usize, amount: u32) -> Taken {
        let taken = Taken {
            place,
            amount,
            first_run: self.next_run,
        };
        let resend = self.stations[place].node.resend();
        let input = Input::add(amount).key(taken.key()).with_new_key(resend);
        self.stations[place].submit(0, &input);
        let receipt = self.last_receipt(place);
        self.receipts.insert(taken.key(), receipt);
        taken
    }

    pub fn last_receipt(&mut self, place: usize) -> Receipt {
        match self.stations[place].events.pop() {
            Some(Event::Answer { answer, .. }) => answer.unwrap().receipt,
            _ => panic!("no answer"),
        }
    }

    /// Plays a run in which `cut_off` hear only each other. Returns X's tally, if it was counted.
    pub fn play(&mut self, cut_off: &[usize]) -> Option<u64> {
        let (run, mut tally) = (self.next_run, None);
        for is_cut_off in [true, false] {
            let is_here =
                |place: &usize| self.is_up(*place) && cut_off.contains(place) == is_cut_off;
            let places: Vec<_> = (0..=COPY).filter(is_here).collect();
            let mut side: Vec<_> = places.iter().map(|&it| self.stations[it].clone()).collect();
            if !side.is_empty() {
                play_run(&self.setup, &mut side, run);
            }
            for (place, station) in places.into_iter().zip(side) {
                let has_outcome = station.disk.fault.is_none();
                let decision = has_outcome.then(|| station.decision(run)).flatten();
                let counting = decision.filter(|it| !it.excluded.contains(&0));
                tally = tally.or(counting.and_then(|it| it.result["sum"].as_u64()));
                self.stations[place] = station;
            }
        }
        self.next_run += 1;
        tally
    }

    /// Passes runs in which nobody hears anyone.
    pub fn abort_runs(&mut self, runs: Run) {
        let deadline = self.setup.fleet.timing().slots_per_run;
        for run in self.next_run..self.next_run + runs {
            for place in (0..=COPY).filter(|it| !self.stopped.contains(it)) {
                for slot in [0, deadline] {
                    self.stations[place].advance(at(run, slot));
                }
            }
        }
        self.next_run += runs;
    }

    /// Whether the station has raised the alarm since its start, and saved it in that run's outcome.
    pub fn has_reported(&self, place: usize) -> bool {
        let station = &self.stations[place];
        let is_saved = |run| station.outcome(run).unwrap().unwrap().clone_heard;
        (station.events.iter()).any(|it| matches!(*it, Event::CloneHeard(run) if is_saved(run)))
    }

    /// What the station that took an input says of it. A key tells the same as a receipt, or less.
    pub fn fate(&self, taken: Taken) -> Fate {
        let Host { node, store, .. } = &self.stations[taken.place];
        let (key, inquiry) = (taken.key(), node.inquiry(None));
        let by_key = inquiry.fate(taken.first_run, Some(&key), store).unwrap();
        let tracked = inquiry.track(self.receipts[&key].clone(), Some(&key), store);
        let by_receipt = tracked.unwrap().fate;
        assert!(by_key == by_receipt || matches!(by_key, Fate::Unknown { .. }));
        by_receipt
    }
}
