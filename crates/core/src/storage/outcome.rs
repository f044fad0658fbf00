use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::storage::store::load;
use crate::{Decision, Record, Run, Slot, Store, StoreError};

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
    pub recovery: Option<Recovery>,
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
    /// Whether the mesh held inputs that the disk did not.
    pub disk_was_old: bool,
    /// If the book's row was the later: its term, from which on the station went through no other
    /// recovery before it wrote that row.
    pub unbroken_from: Option<Run>,
    /// Whether that reaches back to the term of the disk's own entry.
    #[serde(default)]
    pub follows_disk: bool,
    /// The station's input after recovery.
    pub input: Vec<u32>,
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
