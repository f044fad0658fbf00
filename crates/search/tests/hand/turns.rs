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

/// An acknowledged input. Its amount and first run make its key.
#[derive(Clone, Copy, Debug)]
pub struct Taken {
    pub place: usize,
    pub amount: u32,
    pub first_run: Run,
}

/// The fleet, between two runs.
pub struct Turns {
    setup: Setup,
    stations: Vec<Host>,
    stopped: Vec<usize>,
    at_ten: Host,
    backup: MemoryStore,
    receipts: HashMap<String, Receipt>,
    next_run: Run,
    starts: u64,
}

impl Taken {
    fn key(self) -> String {
        format!("{} {}", self.amount, self.first_run)
    }
}

impl Turns {
    /// Run 0 has counted X at 10, and there is no copy yet.
    pub fn from_ten() -> Self {
        let setup = clique(ROVERS);
        let station = |id| start(&setup, id, 1, if id == 0 { 10 } else { 0 });
        let mut stations: Vec<_> = (0..ROVERS as u16).map(station).collect();
        play_run(&setup, &mut stations, 0);
        let at_ten = stations[X].clone();
        stations.push(at_ten.clone());
        Turns {
            setup,
            stations,
            stopped: vec![COPY],
            at_ten,
            backup: MemoryStore::default(),
            receipts: HashMap::new(),
            next_run: 1,
            starts: 1,
        }
    }

    /// Starts the copy from a station's folder as it is now.
    pub fn copy(&mut self, from: usize) {
        self.stations[COPY] = self.stations[from].clone();
        self.restart(COPY);
    }

    pub fn copy_as_of_ten(&mut self) {
        self.stations[COPY] = self.at_ten.clone();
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
        let input = Input::add(amount).key(taken.key());
        self.stations[place].submit(0, &input);
        let Some(Event::Answer { answer, .. }) = self.stations[place].events.pop() else {
            panic!("no answer");
        };
        self.receipts.insert(taken.key(), answer.unwrap().receipt);
        taken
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
                let outcome = station.outcome(run).unwrap().unwrap();
                let counting = outcome.decision.filter(|it| !it.excluded.contains(&0));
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
