//! Passes what clients see to the judge, and to the trace of a replay.

use std::collections::BTreeMap;
use std::fmt::Debug;

use quiet_mesh_check::{ClockReading, Judge, Line, RecordedEvent, Report, Summary};
use quiet_mesh_core::{Decision, Fleet, Outcome, Role, Run, StationId, Time};
use quiet_mesh_sim::player::outcome_line;
use serde_json::Value;

use crate::keeps_state;

pub(crate) const WRONG_STATE: &str = "started from another state than it follows";

pub(crate) struct Witness {
    judge: Judge,
    /// The rovers that each epoch has retired, by its first run.
    retired: BTreeMap<Run, Vec<StationId>>,
    /// Each run's result, as it was first told.
    pub results: BTreeMap<Run, Value>,
    pub clock: ClockReading,
    /// Every step in words, if it is wanted.
    pub trace: Option<Vec<String>>,
    /// What is wrong that a client's record cannot show.
    pub faults: Vec<String>,
}

impl Witness {
    pub fn new(fleet: &Fleet) -> Self {
        let others = (0..).zip(fleet.roles()).filter(|it| *it.1 != Role::Rover);
        let summary = Summary {
            slots_per_run: fleet.timing().slots_per_run,
            stations: Some(fleet.class().stations),
            non_rovers: others.map(|(id, _)| id).collect(),
            ..Summary::default()
        };
        Witness {
            judge: Judge::new(summary),
            retired: BTreeMap::new(),
            results: BTreeMap::new(),
            clock: ClockReading::BEFORE_FIRST_RUN,
            trace: None,
            faults: Vec::new(),
        }
    }

    pub fn set_time(&mut self, time: Time) {
        if let Time::At { run, slot } = time {
            self.clock = ClockReading::at(run, slot);
        }
    }

    pub fn retire(&mut self, first_run: Run, rovers: Vec<StationId>) {
        self.retired.insert(first_run, rovers);
    }

    /// The judge knows one roster, so to it a retired rover is an excluded one.
    pub fn exclude_retired(&self, run: Run, decision: &mut Decision) {
        if let Some((_, retired)) = self.retired.range(..=run).next_back() {
            decision.excluded.extend(retired);
            decision.excluded.sort_unstable();
        }
    }

    pub fn note(&mut self, what: impl Debug) {
        if let Some(trace) = &mut self.trace {
            let ClockReading { run, slot } = self.clock;
            trace.push(format!("run {run} slot {slot}: {what:?}"));
        }
    }

    pub fn fault(&mut self, station: StationId, what: impl std::fmt::Display) {
        let ClockReading { run, slot } = self.clock;
        self.faults
            .push(format!("run {run}, slot {slot}: station {station} {what}"));
    }

    pub fn event(&mut self, event: RecordedEvent) {
        self.judge.event(self.clock, event);
    }

    pub fn line(&mut self, line: Line) {
        self.judge.line(line);
    }

    pub fn outcome(&mut self, station: StationId, outcome: Outcome) {
        let run = outcome.run;
        self.line(outcome_line(station, &outcome));
        if let Some(decision) = outcome.decision {
            self.results.entry(run).or_insert(decision.result);
        }
        self.event(RecordedEvent::Seen { station, run });
    }

    /// Progress is a share over many trials, so one trial is held to none.
    pub fn finish(mut self) -> (Report, Vec<String>, Vec<String>) {
        let mut results = self.results.iter();
        if let Some((run, _)) = results.find(|it| !keeps_state(&self.results, it.1)) {
            self.faults.push(format!("run {run} {WRONG_STATE}"));
        }
        let mut report = self.judge.finish(None, 0.0);
        report.runs = (self.clock.run + 1) as u64;
        (report, self.faults, self.trace.unwrap_or_default())
    }
}
