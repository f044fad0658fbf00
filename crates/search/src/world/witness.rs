//! What a history leaves behind: the clients' record, other faults, coverage and a replay's trace.

use std::collections::BTreeMap;
use std::fmt::{Debug, Display};
use std::ops::Deref;

use quiet_mesh_check::{ClockReading, Judge, Summary};
use quiet_mesh_core::{Fleet, Role, Run, StationId};
use quiet_mesh_sim::player::{History, fixed_voters};

/// How often the search reached each thing that it is meant to reach.
pub type Coverage = BTreeMap<&'static str, u64>;

#[derive(Default)]
pub(super) struct Witness {
    history: History,
    /// Every step in words, if it is wanted.
    pub trace: Option<Vec<String>>,
    /// What is wrong that a client's record cannot show.
    pub faults: Vec<String>,
    pub coverage: Coverage,
    /// The first run of the latest season, or the first that has committed. A log that is lost can name no run of an earlier one.
    pub season_from: Run,
}

impl Deref for Witness {
    type Target = History;

    fn deref(&self) -> &History {
        &self.history
    }
}

impl Witness {
    pub fn new(fleet: &Fleet) -> Self {
        let others = (0..).zip(fleet.roles()).filter(|it| *it.1 != Role::Rover);
        let judge = Judge::new(Summary {
            slots_per_run: fleet.timing().slots_per_run,
            stations: Some(fleet.class().stations),
            non_rovers: others.map(|(id, _)| id).collect(),
            voters: fixed_voters(fleet),
            ..Summary::default()
        });
        Witness {
            history: History::judged_by(judge),
            ..Witness::default()
        }
    }

    pub fn note(&mut self, what: impl Debug) {
        if let Some(trace) = &mut self.trace {
            let ClockReading { run, slot } = self.history.clock();
            trace.push(format!("run {run} slot {slot}: {what:?}"));
        }
    }

    pub fn flaw(&mut self, station: StationId, what: impl Display) {
        let ClockReading { run, slot } = self.clock();
        (self.faults).push(format!("run {run}, slot {slot}: station {station} {what}"));
    }

    /// Takes a count, or whether it happened.
    pub fn count(&mut self, what: &'static str, times: impl Into<u64>) {
        if let times @ 1.. = times.into() {
            *self.coverage.entry(what).or_default() += times;
        }
    }
}
