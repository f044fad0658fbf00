//! Plays a scenario's runs, inputs, faults and moves, and records what its clients are told.
//!
//! A [`Player`] follows an [`Experiment`] on a [`Backend`]: the simulator, or the testbed's processes.

#![allow(missing_docs, reason = "public only for the testbed and the commands")]

mod backend;
mod board;
mod chaos;
mod epochs;
mod experiment;
mod faults;
mod history;
mod inputs;
mod joined;
mod machine;
mod observer;
mod questions;
mod report;
mod script;
mod simulated;
mod unscripted;
mod usage;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::Result;
use quiet_mesh_check::RecordedEvent;
use quiet_mesh_core::{Run, StationId, Time};
use quiet_mesh_scenario::Station;

pub use crate::answer::RunAnswer;
pub use backend::{Backend, Epoch, InputReply, PlayTotals, Tick};
pub use board::{Scoreboard, Scores};
pub use chaos::Chaos;
pub use experiment::{Experiment, setup};
use faults::Condition;
pub use history::{History, Offer};
use inputs::Queue;
use joined::Moment;
pub use joined::fixed_voters;
pub use machine::Resources;
pub use observer::Observer;
pub use report::{PlayReport, RunSummary};
pub use script::time_of;
use script::{Cue, Script};
pub use simulated::{Simulated, rehearse, rehearse_mid_season};
pub use unscripted::{FaultAnswer, FaultRequest, FaultSource};
pub use usage::ProcessUsage;

/// A fleet's clients, and its bad luck.
pub struct Player<'a, S: Backend> {
    /// Adds faults of its own to each run.
    pub chaos: Option<Chaos>,
    /// Takes faults from the command line.
    pub requests: Option<Box<dyn FaultSource>>,
    /// What onlookers may read meanwhile.
    pub board: Scoreboard,
    experiment: &'a Experiment,
    /// By the first run that the fleet played in each.
    epochs: BTreeMap<Run, Arc<Epoch>>,
    /// The last run in which the stations' epochs were read before its deadline.
    epochs_read_in: Option<Run>,
    backend: &'a mut S,
    history: History,
    observer: &'a dyn Observer,
    script: Script,
    now: Time,
    conditions: Vec<Condition>,
    queues: Vec<Queue>,
    /// By fault and station.
    backups: HashMap<(usize, StationId), S::Backup>,
    /// The faults that are cuts and in force.
    cuts: Vec<usize>,
    /// How things stood in this run, after each change.
    moments: Vec<Moment>,
    /// The faults that were asked for and have not been called off.
    injected: Vec<usize>,
    /// Whether the air itself has failed in this run.
    air_lost: bool,
    run_started: Instant,
    runs: Vec<RunSummary>,
    /// The runs that nobody has called committed, with the rovers that were down at the deadline.
    unasked: Vec<(Run, Vec<StationId>)>,
    /// Whether a rover told no outcome at the last deadline, and so is to be asked again.
    was_any_pending: bool,
}

impl<'a, S: Backend> Player<'a, S> {
    /// A player that stands before the first run.
    pub fn new(
        experiment: &'a Experiment,
        backend: &'a mut S,
        history: History,
        observer: &'a dyn Observer,
    ) -> Self {
        let (stations, epoch) = (&experiment.scenario.stations, Epoch::first(experiment));
        let condition = |it: &Station| Condition::new(it.role, epoch.clone());
        Player {
            chaos: None,
            requests: None,
            board: Scoreboard::new(epoch.fleet.clone()),
            injected: Vec::new(),
            air_lost: false,
            script: Script::new(experiment.timing().clone(), &experiment.scenario.faults),
            now: Time::BeforeFirstRun,
            conditions: stations.iter().map(condition).collect(),
            queues: stations.iter().map(|_| Queue::default()).collect(),
            backups: HashMap::new(),
            cuts: Vec::new(),
            moments: Vec::new(),
            run_started: Instant::now(),
            runs: Vec::new(),
            unasked: Vec::new(),
            was_any_pending: false,
            epochs: BTreeMap::from([(0, epoch)]),
            epochs_read_in: None,
            experiment,
            backend,
            history,
            observer,
        }
    }

    /// Plays to the end or until `stop` is set, and completes the record.
    pub fn play(mut self, stop: &AtomicBool) -> Result<PlayReport> {
        while !stop.load(Ordering::Relaxed) {
            let until = self.script.next_time();
            let hold = self.script.next_hold(self.backend.can_stand());
            let acks = self.history.acks();
            let tick = self.backend.play(until, hold)?;
            self.set_time(tick.now, acks);
            tick.warnings.iter().for_each(|it| self.observer.warn(it));
            for (station, how) in tick.exits {
                self.mourn(station, &how)?;
            }
            let is_retimed = self.script.retime(&tick.timing);
            if is_retimed {
                let slots_per_run = tick.timing.slots_per_run;
                self.history.event(RecordedEvent::Retimed { slots_per_run });
            }
            if !is_retimed && tick.reached && !self.follow_cues(until)? {
                break;
            }
            self.serve_requests()?;
        }
        self.requests = None;
        self.backend.halt()?;
        self.collect_last_run()?;
        self.offer_inputs()?;
        self.ask_again()?;
        let totals = self.backend.finish()?;
        let unsent = self.queues.iter().map(Queue::len).sum();
        let acks = self.history.receipts().values().map(Vec::len).sum();
        let mut report = PlayReport::new(self.experiment, self.runs, totals, acks, unsent);
        self.history.finish(&mut report.summary)?;
        Ok(report)
    }

    /// Returns whether there is more to play.
    fn follow_cues(&mut self, time: Time) -> Result<bool> {
        while let Some(cue) = self.script.take(time) {
            match cue {
                Cue::Prepare(run) if run == self.experiment.scenario.runs => return Ok(false),
                Cue::Prepare(run) => self.prepare(run)?,
                Cue::AskEarly(run) => _ = self.ask(run)?,
                Cue::Collect(run) => self.collect(run)?,
                Cue::RestartChannel => self.restart_channel()?,
                Cue::BackUp(fault) => self.back_up(fault)?,
                Cue::Strike(fault) => self.strike(fault)?,
                Cue::Heal(fault) | Cue::HealAtOnce(fault) => self.heal(fault)?,
            }
        }
        self.offer_inputs()?;
        Ok(true)
    }

    /// A clock that is halted in a run's last block gets to its deadline.
    fn collect_last_run(&mut self) -> Result<()> {
        let now = self.read_clock()?;
        while let Some(cue) = self.script.take(now) {
            if let Cue::Collect(run) = cue {
                self.collect(run)?;
            }
        }
        Ok(())
    }

    fn prepare(&mut self, run: Run) -> Result<()> {
        self.script.add_run(run);
        self.add_chaos(run);
        (self.run_started, self.air_lost) = (Instant::now(), false);
        self.moments.clear();
        self.note_moment();
        let moves = of_run(&self.experiment.scenario.moves, run, |step| step.run);
        if !moves.is_empty() {
            let moves: Vec<_> = moves.iter().map(|it| (it.station, it.place)).collect();
            self.backend.move_stations(&moves)?;
        }
        for input in of_run(&self.experiment.scenario.inputs, run, |input| input.run) {
            self.queues[usize::from(input.station)].push(input);
        }
        self.offer_inputs()
    }

    /// `time` was read after the first so many `acks`.
    fn set_time(&mut self, time: Time, acks: u64) {
        self.now = time;
        self.history.set_time(time);
        self.history.clock_acks(acks);
        self.board.lock().time = time;
        self.observer.tick(time);
    }

    fn read_clock(&mut self) -> Result<Time> {
        let (acks, now) = (self.history.acks(), self.backend.now()?);
        self.set_time(now, acks);
        Ok(now)
    }

    /// The rovers that can be asked.
    fn rovers_up(&self) -> Vec<StationId> {
        self.rovers_of(Run::MAX, true)
    }

    /// Those of the rovers of `run` that are `up` now, or that are not.
    fn rovers_of(&self, run: Run, up: bool) -> Vec<StationId> {
        let fleet = &self.epoch(run).fleet;
        let stations = (0..).zip(&self.conditions);
        let rovers = stations.filter(|(id, it)| fleet.is_rover(*id) && it.is_up() == up);
        rovers.map(|it| it.0).collect()
    }
}

/// The part of `items`, which are in order of run, that belongs to `run`.
fn of_run<T>(items: &[T], run: Run, run_of: impl Fn(&T) -> Run) -> &[T] {
    let rest = &items[items.partition_point(|item| run_of(item) < run)..];
    &rest[..rest.partition_point(|item| run_of(item) == run)]
}
