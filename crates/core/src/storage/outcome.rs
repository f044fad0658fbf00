use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::storage::store::load;
use crate::{Decision, Record, Run, Slot, Store, StoreError};

/// How one run ended at one station. It is written once and never changes.
#[derive(Clone, Debug, Default, PartialEq, Hash, Serialize, Deserialize)]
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
    /// Whether the station was recovering. It can be a member even so, by its claim, or by the entry
    /// that it made before it restarted.
    pub recovering: bool,
    /// Whether the run showed that another station runs, or has run, under this station's id.
    pub clone_heard: bool,
    /// A committed run that counted the rover, and that this one does not build on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undone: Option<Run>,
    /// Set on the run that ended the station's recovery.
    pub recovery: Option<Box<Recovery>>,
    /// How many inputs the run has [dropped](crate::Dropped).
    #[serde(default, skip_serializing_if = "is_zero")]
    pub dropped: u64,
    /// How many of those are void.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub void: u64,
    /// The orders that reached the rover in this run and are not in its result, in the same form: urgent
    /// ones, and its own from runs that it missed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub received: Vec<Value>,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// What a restarted station came back with.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recovery {
    /// The run under way, or last ended, when the station restarted.
    pub since_run: Option<Run>,
    /// The latest earlier run that is known to have counted the station.
    pub restored_through: Option<Run>,
    /// Whether its store was lost or put back, or its log lacks its row and no handover says why.
    pub disk_was_old: bool,
    /// Whether the snapshot notes that other hardware has taken the row over from this log.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub was_replaced: bool,
    /// The station's input after recovery.
    pub input: Vec<u32>,
}

impl Outcome {
    /// What `store` holds for `run`, which is there before the deadline. It is for a driver that
    /// reads away from its node, and keeps to the rule of [`Node::outcome`](crate::Node::outcome).
    pub fn load(run: Run, store: &dyn Store) -> Result<Option<Self>, StoreError> {
        load(store, Record::Outcome(run))
    }

    /// Whether it stands although the clock is doubted. An order that it heard shows that others had the
    /// same time, and is kept nowhere else.
    pub fn is_witnessed(&self) -> bool {
        self.decision.is_some() || !self.received.is_empty()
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
