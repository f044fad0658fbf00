//! What an outcome of formats 4 to 9 says of the rover's inputs.

use quiet_mesh_core::{Decision, Run};
use serde::Deserialize;

use crate::ledger::{Holdings, Number};

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Outcome {
    #[serde(skip)]
    pub format: u8,
    pub decision: Option<Decision>,
    #[serde(skip)]
    pub is_commit: bool,
    pub counted: Option<Vec<u32>>,
    /// The names of the fields in that.
    pub fields: Vec<String>,
    pub recovering: bool,
    pub clone_heard: bool,
    pub recovery: Option<Recovery>,
    /// If the rover entered a new season: the last run of an earlier one to count it.
    pub closed_through: Option<Run>,
    /// The first runs of the corrections that became void, and those corrections, where it could list them.
    pub void_corrections: Vec<Run>,
    pub void_inputs: Vec<(Run, Number)>,
    /// The first runs of inputs that format 5 had netted with such a correction.
    pub doubtful_runs: Vec<Run>,
}

/// What a restarted rover came back with.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Recovery {
    /// The run under way, or last ended, at the restart.
    pub since_run: Option<Run>,
    /// The latest run whose entry survived.
    pub restored_through: Option<Run>,
    /// The latest one on its disk.
    pub disk_through: Option<Run>,
    pub disk_was_old: bool,
    /// If the snapshot's row was the later: its term.
    pub unbroken_from: Option<Run>,
    pub may_be_a_copys: bool,
    /// The last run that counted other hardware.
    pub replaced_through: Option<Run>,
    pub absence: Option<Absence>,
    /// Of an input with an earlier first run, the rover no longer knew the season.
    pub seasons_from: Run,
    /// What an own entry brought back that had outlived its store.
    pub vouched: Option<Vouched>,
}

/// The first runs of the inputs that the rover dropped, since other hardware had its id.
#[derive(Deserialize)]
pub(crate) struct Absence {
    pub first: Run,
    pub last: Run,
}

#[derive(Deserialize)]
pub(crate) struct Vouched {
    pub holdings: Holdings,
    #[serde(default)]
    pub void: Vec<(Run, Number)>,
    pub row_run: Option<Run>,
}
