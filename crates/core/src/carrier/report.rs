//! How far a run got.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::snapshot::WhyNot;
use crate::{Run, StationId};

/// Why a run did not commit at a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stall {
    /// It heard no relay.
    NoRollCall,
    /// Neither a proposal nor a report reached it.
    NoWordFromRoot,
    /// The root heard of too few rovers.
    TooFewRovers,
    /// Enough entered, but too many of them have lost their stores. One that was not heard may
    /// hold a run that they have forgotten.
    TooFewDisks,
    /// The relays have lost the snapshot, and rovers are handing it back.
    #[serde(rename = "fetching-book")]
    FetchingSnapshot,
    /// The proposal is longer than a run can carry.
    #[serde(rename = "motion-too-long")]
    ProposalTooLong,
    /// It had the proposal, and did not hear that a quorum had voted.
    TooFewVotes,
    /// A quorum voted, but the algorithm gave no result. No carrier says this.
    AlgorithmFailed,
    /// A quorum voted, but the station's disk had not saved the proposal. No carrier says this either.
    NotSaved,
}

/// How far a run got, as one station heard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunReport {
    /// The run.
    pub run: Run,
    /// None if the station heard that it was decided.
    pub stall: Option<Stall>,
    /// The rovers that the root heard of, if word of that arrived.
    pub rovers_heard: Option<usize>,
    /// The rovers that a run needs.
    pub rovers_needed: usize,
    /// The relays that the root did not hear of, if word of that arrived.
    pub relays_down: Option<Vec<StationId>>,
    /// With [`Stall::TooFewDisks`], the first few of the rovers that the fleet waits for.
    pub awaited: Vec<StationId>,
    /// The battery levels that arrived, in percent, rounded down to 5. Each fixed station's is due in one run of 8.
    #[serde(skip)]
    pub batteries: Vec<(StationId, u8)>,
}

impl RunReport {
    /// Whether the station heard nobody.
    pub(crate) fn was_alone(&self) -> bool {
        self.stall == Some(Stall::NoRollCall) || self.rovers_heard.is_some_and(|it| it <= 1)
    }
}

impl WhyNot {
    /// The reason, and the rovers that are awaited.
    pub(crate) fn into_stall(self) -> (Stall, Vec<StationId>) {
        match self {
            WhyNot::NoQuorum => (Stall::TooFewRovers, Vec::new()),
            WhyNot::NeedsSnapshot => (Stall::FetchingSnapshot, Vec::new()),
            WhyNot::Awaits(rovers) => (Stall::TooFewDisks, rovers),
            WhyNot::TooLong => (Stall::ProposalTooLong, Vec::new()),
        }
    }
}
