use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::storage::store::load;
use crate::{Decision, Holdings, InputNumber, Record, Run, Slot, Store, StoreError};

/// How one run ended at one station. It is written once and never changes.
#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub struct Outcome {
    /// The run.
    pub run: Run,
    /// The deadline.
    pub end_slot: Slot,
    /// What the station committed, or nothing if it aborted.
    pub decision: Option<Decision>,
    /// This station's input as the run counted it, if it committed as a member.
    pub counted: Option<Vec<u32>>,
    /// The names of the fields in `counted` and `recovery`, which a later epoch may add to.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fields: Vec<String>,
    /// Whether the station was recovering. It can be a member even so, by the entry that it made
    /// before it restarted.
    pub recovering: bool,
    /// Whether the run showed that another station runs, or has run, under this station's id.
    pub clone_heard: bool,
    /// Set on the run that ended the station's recovery.
    pub recovery: Option<Box<Recovery>>,
    /// If the station entered a new season in this run: the last run of an earlier one to count it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closed_through: Option<Run>,
    /// The first runs of the corrections that no run will count, since the tally that they correct
    /// is closed or gone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub void_corrections: Vec<Run>,
    /// Those corrections, for each first run of which the station could list them all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub void_inputs: Vec<(Run, InputNumber)>,
    /// The first runs of inputs that an older format had netted with such a correction.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubtful_runs: Vec<Run>,
}

/// What a restarted station came back with. An [`Inquiry`](crate::Inquiry) says what that means
/// for any one input.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recovery {
    /// The run under way, or last ended, when the station restarted.
    pub since_run: Option<Run>,
    /// The latest run whose entry for this station survived, on its disk or in the mesh.
    pub restored_through: Option<Run>,
    /// The latest one on its disk, or else the last run that the disk saw it end as sound.
    pub disk_through: Option<Run>,
    /// Whether the disk is not the last one on which the station ran, or not as that left it.
    pub disk_was_old: bool,
    /// If the book's row was the later: its term, from which on the station went through no other
    /// recovery before it wrote that row.
    pub unbroken_from: Option<Run>,
    /// Whether that reaches back to the term of the disk's own entry.
    #[serde(default)]
    pub follows_disk: bool,
    /// Whether the row may be the work of a copy of the station's new folder, which never had the
    /// inputs on this disk.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub may_be_a_copys: bool,
    /// If other hardware has had the station's id: the last run that counted that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_through: Option<Run>,
    /// Set if this is the station's first recovery since then. The rest tells of the row as it left it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absence: Option<Absence>,
    /// Of an input with an earlier first run, the station no longer knows the season.
    #[serde(default)]
    pub seasons_from: Run,
    /// Set if the station came back with what its own entry said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vouched: Option<Vouched>,
    /// The station's input after recovery.
    pub input: Vec<u32>,
}

/// The runs in which other hardware had a station's id. The station's own inputs of those are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Absence {
    /// The run after the last one that counted the station.
    pub first: Run,
    /// The last run that counted the other, or a later one whose inputs the ledger had added to that one's.
    pub last: Run,
    /// The term of the other's row.
    pub term: Run,
    /// Whether the station may have had an input of those runs.
    pub has_inputs: bool,
}

/// What an own entry that outlived its store has brought back.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vouched {
    /// The inputs whose first run is at most [`Recovery::restored_through`].
    pub holdings: Holdings,
    /// The corrections among those that are void, with their first runs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub void: Vec<(Run, InputNumber)>,
    /// The last run that the mesh knows to have counted the station.
    pub row_run: Option<Run>,
    /// The term of that row. Format 7 lacks it.
    #[serde(default)]
    pub row_term: Option<Run>,
}

impl Recovery {
    /// Whether the station came back with an empty disk, or with less than the mesh held.
    pub fn shows_lost_disk(&self) -> bool {
        self.disk_was_old || self.disk_through.is_none() && self.restored_through > Some(0)
    }
}

impl Outcome {
    /// What `store` holds for `run`, which is there before the deadline. It is for a driver that
    /// reads away from its node, and keeps to the rule of [`Node::outcome`](crate::Node::outcome).
    pub fn load(run: Run, store: &dyn Store) -> Result<Option<Self>, StoreError> {
        load(store, Record::Outcome(run))
    }

    /// Whether it says what became of any input. A disk that takes no writes has few of these, since
    /// its rover enters no run.
    pub(crate) fn settles_inputs(&self) -> bool {
        self.counted.is_some()
            || self.recovery.is_some()
            || self.closed_through.is_some()
            || !self.void_corrections.is_empty()
            || !self.doubtful_runs.is_empty()
    }
}

impl Decision {
    /// The decision of `run`, if `store` holds it as committed or as learned.
    pub(crate) fn known(run: Run, store: &dyn Store) -> Result<Option<Self>, StoreError> {
        match Outcome::load(run, store)?.and_then(|outcome| outcome.decision) {
            None => Decision::learned(run, store),
            committed => Ok(committed),
        }
    }

    /// The decision of `run`, if `store` holds it as learned.
    pub fn learned(run: Run, store: &dyn Store) -> Result<Option<Self>, StoreError> {
        load(store, Record::Learned(run))
    }
}
