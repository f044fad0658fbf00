//! What the player knows, for onlookers on other threads.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::Power;
use quiet_mesh_core::{Fleet, StationId, Time};

use super::{RunAnswer, RunSummary};

/// A day of them.
const RUNS_SHOWN: usize = 144;

#[derive(Clone)]
pub struct Scoreboard(Arc<Mutex<Scores>>);

#[derive(Clone)]
pub struct Scores {
    pub time: Time,
    /// In its latest epoch.
    pub fleet: Arc<Fleet>,
    pub power: Vec<Power>,
    pub cuts: Vec<Vec<StationId>>,
    /// Whether each station committed the latest run, if it told an outcome.
    pub committed: Vec<Option<bool>>,
    /// The latest runs, newest first.
    pub runs: VecDeque<RunSummary>,
}

impl Scoreboard {
    pub fn new(fleet: Arc<Fleet>) -> Self {
        let stations = fleet.roles().len();
        Scoreboard(Arc::new(Mutex::new(Scores {
            time: Time::BeforeFirstRun,
            fleet,
            power: vec![Power::Up; stations],
            cuts: Vec::new(),
            committed: vec![None; stations],
            runs: VecDeque::new(),
        })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Scores> {
        self.0.lock().expect("nobody panics at the board")
    }
}

impl Scores {
    pub fn post(&mut self, report: &RunSummary, answers: &[(StationId, RunAnswer)]) {
        if self
            .runs
            .front()
            .is_some_and(|latest| report.run <= latest.run)
        {
            let shown = self.runs.iter_mut().filter(|it| it.run == report.run);
            shown.for_each(|it| it.clone_from(report));
        } else {
            self.runs.push_front(report.clone());
        }
        if self.runs[0].run != report.run {
            return;
        }
        self.runs.truncate(RUNS_SHOWN);
        self.committed.fill(None);
        for (station, told) in answers {
            self.committed[usize::from(*station)] = told.outcome().map(|it| it.decision.is_some());
        }
    }
}
