use std::collections::BTreeMap;
use std::fmt;

use jiff::Timestamp;
use quiet_mesh_core::{Decision, Field, FieldKind, Outcome, Run, Slot, Stall, StationId, Stretch};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{CarriedOrder, RosterEntry};

/// How a run stands at one station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RunStatus {
    /// It ended with a result.
    Committed,
    /// It ended without one.
    Aborted,
    /// The station has not seen its deadline pass, or is still saving its outcome.
    Pending,
    /// It is over, but the station was down or its record went with a disk.
    NoRecord,
}

/// What one station says of one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunReport {
    /// The station.
    pub station: StationId,
    /// The run.
    pub run: Run,
    /// How it stands. `Committed` and `Aborted` never change.
    pub status: RunStatus,
    /// When it started, if the station saw it under way. That is by GPS time on a real radio, and else by the clock of
    /// the station's computer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub started_at: Option<Timestamp>,
    /// The deadline, if it committed or aborted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_slot: Option<Slot>,
    /// Why it aborted, if the station was in it to the end.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub abort: Option<AbortReport>,
    /// The rovers that are not members, if it committed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub excluded: Option<Vec<StationId>>,
    /// The algorithm's result, if it committed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub result: Option<Value>,
    /// This station's input as the run counted it, if it was a member.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counted: Option<Values>,
    /// Set on the run that ended the station's recovery.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recovery: Option<RecoveryReport>,
    /// What the others decided in a run that this station did not commit, if it has heard since.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub learned: Option<Decision>,
    /// The orders that reached the station in this run and are not in its result: urgent ones, also in an
    /// abort, and its own from runs that it missed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub received: Vec<CarriedOrder>,
    /// Whether it was asked for as the latest, of a station that could not confirm the time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
}

/// A station's input by field. A reading that has never been set has no value.
pub type Values = BTreeMap<String, Option<u32>>;

/// What each rover had contributed by one committed run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    /// The run.
    pub run: Run,
    /// Its season, from 0. Releases before 0.15.0 did not say.
    pub season: Option<u32>,
    /// The run that began its season, unless that is the fleet's first.
    pub season_from: Option<Run>,
    /// The rovers, with the retired ones, by id. A new season lists each once it has counted it.
    pub rows: Vec<Row>,
}

/// One rover's part of the snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The rover.
    pub station: StationId,
    /// Its input, as of the last run that had it as a member.
    pub counted: Values,
}

/// Why a run aborted at one station.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AbortReport {
    /// How far it got.
    pub reason: Stall,
    /// The rovers that the station heard of, if it knows.
    pub rovers_heard: Option<usize>,
    /// The rovers that a run needs. On a fence that is none.
    pub rovers_needed: usize,
    /// The fence's voters that entered, if it knows.
    #[serde(default)]
    pub relays_heard: Option<usize>,
    /// Those that a run needs, or none with no fence.
    #[serde(default)]
    pub relays_needed: usize,
    /// The rovers that were heard on this part of the fence, if it made no proposal. This is no result.
    #[serde(default)]
    pub heard: Vec<StationId>,
    /// The part of the fence that it heard of, if word of that arrived.
    pub fence_heard: Option<Stretch>,
}

/// What a restarted station came back with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryReport {
    /// Whether the mesh held inputs that the disk did not.
    pub disk_was_old: bool,
    /// The station's input after recovery.
    pub input: Values,
}

/// Consecutive records of one station.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunPage {
    /// The runs that the station has an outcome of or has learned, in ascending order.
    pub runs: Vec<RunReport>,
    /// Where the next page starts, if there is one.
    pub next: Option<Run>,
}

/// All that one station knows of past runs.
#[derive(Clone, Debug, PartialEq)]
pub struct RunHistory {
    /// Names the fleet.
    pub fleet: String,
    /// The station.
    pub station: StationId,
    /// The fleet's stations.
    pub roster: Vec<RosterEntry>,
    /// The latest run whose deadline the station has seen pass.
    pub last_run: Option<Run>,
    /// The numbers that it knows no run to have had.
    pub skipped: quiet_mesh_core::Numbering,
    /// The runs that it has an outcome of or has learned, in ascending order.
    pub runs: Vec<RunReport>,
}

impl RunReport {
    /// The excluded rovers and the result, if the station committed the run or has learned it.
    pub fn decision(&self) -> Option<(&[StationId], &Value)> {
        let learned = (self.learned.as_ref()).map(|it| (&it.excluded[..], &it.result));
        let result = self.result.as_ref().unwrap_or_default();
        (self.excluded.as_deref().map(|it| (it, result))).or(learned)
    }

    /// The report of a run that has no outcome.
    pub fn without_outcome(station: StationId, run: Run, status: RunStatus) -> Self {
        RunReport {
            station,
            run,
            status,
            started_at: None,
            end_slot: None,
            abort: None,
            excluded: None,
            result: None,
            counted: None,
            recovery: None,
            learned: None,
            received: Vec::new(),
            stale: false,
        }
    }

    /// The report of an outcome, in a fleet whose algorithm has `fields`.
    pub fn of(station: StationId, outcome: Outcome, fields: &[Field]) -> Self {
        let status = match outcome.decision {
            Some(_) => RunStatus::Committed,
            None => RunStatus::Aborted,
        };
        let named = |values: Vec<u32>| -> Values {
            (outcome.fields.iter().zip(values))
                .filter_map(|(name, value)| {
                    Some((fields.iter().find(|it| it.name == *name)?, value))
                })
                .filter(|(field, _)| field.kind != FieldKind::Memo)
                .map(|(field, value)| (field.name.clone(), field.reading(value)))
                .collect()
        };
        let (excluded, result) = outcome.decision.map(|it| (it.excluded, it.result)).unzip();
        let received = outcome.received.iter().flat_map(CarriedOrder::deserialize);
        let run = outcome.run;
        RunReport {
            received: received.map(|it| CarriedOrder { run, ..it }).collect(),
            end_slot: Some(outcome.end_slot),
            excluded,
            result,
            counted: outcome.counted.map(named),
            recovery: outcome.recovery.map(|recovery| RecoveryReport {
                disk_was_old: recovery.disk_was_old,
                input: named(recovery.input),
            }),
            ..Self::without_outcome(station, outcome.run, status)
        }
    }

    /// The station's commit or abort, if it has one, less what concerns its own input.
    pub fn outcome(&self) -> Option<Outcome> {
        Some(Outcome {
            run: self.run,
            end_slot: self.end_slot?,
            decision: self.excluded.clone().map(|excluded| Decision {
                excluded,
                result: self.result.clone().unwrap_or_default(),
            }),
            ..Outcome::default()
        })
    }
}

impl fmt::Display for RunStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
