//! What happens in a scenario's runs: inputs, faults and moves.

use std::collections::BTreeMap;

use quiet_mesh_core::{Change, Place, Run, StationId};
use serde::{Deserialize, Serialize};

/// The field that an input changes unless it names another.
pub(crate) const DEFAULT_FIELD: &str = "tally";

/// What a client enters at one station before a run starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScriptedInput {
    /// The first run that can count it.
    pub run: Run,
    pub station: StationId,
    /// The algorithm's field that it changes.
    pub field: String,
    pub change: Change,
}

/// Something that goes wrong. Times are in runs: 2.25 is a quarter of the way from run 2's first
/// slot to its deadline.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub at: f64,
    /// When it ends, if ever. Not before `at`.
    pub until: Option<f64>,
    pub kind: FaultKind,
    pub stations: Vec<StationId>,
}

/// What a [`Fault`] does to its stations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// Killed, and restarted at the end.
    Crash,
    /// Killed with its radio, which plays nothing out, and restarted at the end.
    Outage,
    /// Stopped, and continued at the end.
    Pause,
    /// Killed, and back with its identity but an empty store.
    Wipe,
    /// Killed, and back with an older store.
    Rollback,
    /// No links between these and the rest.
    Cut,
    /// A wipe that takes the log's second copy too.
    WipeAll,
    /// A rollback that takes the log's second copy too.
    RollbackAll,
}

impl FaultKind {
    /// Its word in `faults.csv`.
    pub fn name(self) -> &'static str {
        let named = FAULT_KINDS.iter().find(|it| it.1 == self);
        named.expect("each kind has a word").0
    }

    /// Whether an older store comes back.
    pub fn is_rollback(self) -> bool {
        matches!(self, FaultKind::Rollback | FaultKind::RollbackAll)
    }
}

pub(crate) const FAULT_KINDS: &[(&str, FaultKind)] = &[
    ("crash", FaultKind::Crash),
    ("outage", FaultKind::Outage),
    ("pause", FaultKind::Pause),
    ("wipe", FaultKind::Wipe),
    ("rollback", FaultKind::Rollback),
    ("cut", FaultKind::Cut),
    ("wipe-all", FaultKind::WipeAll),
    ("rollback-all", FaultKind::RollbackAll),
];

/// A station's position from one run on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Move {
    /// The first run at the new position.
    pub run: Run,
    pub station: StationId,
    pub place: Place,
}

impl ScriptedInput {
    pub fn new(run: Run, station: StationId, field: &str, change: Change) -> Self {
        ScriptedInput {
            run,
            station,
            field: field.to_owned(),
            change,
        }
    }

    /// For each station and field, the one change that `inputs` come to by the start of `run`.
    pub fn totals(inputs: &[Self], run: Run) -> BTreeMap<(StationId, &str), Change> {
        let mut totals = BTreeMap::new();
        for it in inputs.iter().filter(|it| it.run <= run) {
            let key = (it.station, it.field.as_str());
            let total = match (totals.get(&key), it.change) {
                (Some(&Change::Add(sum)), Change::Add(more)) => {
                    Change::Add(more.saturating_add(sum))
                }
                (_, latest) => latest,
            };
            totals.insert(key, total);
        }
        totals
    }
}

impl Fault {
    /// One for a scenario of a single run. If it lasts to that run's end, it is for good.
    pub fn in_run([at, until]: [f64; 2], kind: FaultKind, stations: Vec<StationId>) -> Self {
        Fault {
            at,
            until: (until < 1.0).then_some(until),
            kind,
            stations,
        }
    }

    /// The part of it that falls in `run`, as if that were the only one.
    pub fn during(&self, run: Run) -> Option<Self> {
        let [at, until] = [self.at, self.until.unwrap_or(f64::INFINITY)].map(|it| it - run as f64);
        let part = || Fault::in_run([at.max(0.0), until], self.kind, self.stations.clone());
        (at < 1.0 && (at >= 0.0 || until > 0.0)).then(part)
    }
}

impl Move {
    pub fn new(run: Run, station: StationId, place: Place) -> Self {
        Move {
            run,
            station,
            place,
        }
    }
}
