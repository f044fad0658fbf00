//! How far a run got.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::snapshot::{Wait, WhyNot};
use crate::{Run, StationId};

/// Why a run did not commit at a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stall {
    /// It heard no relay.
    NoRollCall,
    /// Neither a proposal nor a report reached it.
    NoWordFromRoot,
    /// Too few rovers entered. A fence needs them only for the first run in which its relays vote.
    TooFewRovers,
    /// Too few fixed stations entered, on this part of the fence.
    TooFewRelays,
    /// Enough voters entered, but too many of them have lost their stores. One that was not heard may
    /// hold a run that they have forgotten.
    TooFewDisks,
    /// The acceptors lacked the newest snapshot, and its holders are sending it.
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunReport {
    /// The run.
    pub run: Run,
    /// None if the station heard that it was decided.
    pub stall: Option<Stall>,
    /// The rovers that the root heard of, if word of that arrived.
    pub rovers_heard: Option<usize>,
    /// The rovers that a run needs. On a fence that is none.
    pub rovers_needed: usize,
    /// The fence's voters that entered, if word of that arrived.
    pub relays_heard: Option<usize>,
    /// Those that a run needs, or none with no fence.
    pub relays_needed: usize,
    /// The rovers that were heard on a part of the fence that made no proposal. This is no result: other parts
    /// have other lists, and no input is counted. Only a rover can read it.
    pub heard: Vec<StationId>,
    /// The relays that the root did not hear of, if word of that arrived.
    pub relays_down: Option<Vec<StationId>>,
    /// What would end a [`Stall::TooFewDisks`].
    pub wait: Option<Wait>,
    /// On a fence, whether word arrived that no voter which entered was behind.
    #[serde(skip)]
    pub are_disks_sound: bool,
    /// On a fence, a run that rovers have committed, and whose table counted none of those that entered this run.
    #[serde(skip)]
    pub lapsed: Option<Run>,
    /// The battery levels that arrived, in percent, rounded down to 5. Each fixed station's is due in one run of 8.
    #[serde(skip)]
    pub batteries: Vec<(StationId, u8)>,
}

impl RunReport {
    /// One that says nothing yet.
    pub(crate) fn new(run: Run) -> RunReport {
        RunReport {
            run,
            ..RunReport::default()
        }
    }

    /// Whether the station heard nobody.
    pub(crate) fn was_alone(&self) -> bool {
        let is_only_voter = self.relays_needed == 0 && self.rovers_heard.is_some_and(|it| it <= 1);
        self.stall == Some(Stall::NoRollCall) || is_only_voter
    }
}

impl WhyNot {
    pub(crate) fn into_stall(self) -> (Stall, Option<Wait>) {
        match self {
            WhyNot::NoQuorum => (Stall::TooFewRovers, None),
            WhyNot::NeedsSnapshot => (Stall::FetchingSnapshot, None),
            WhyNot::Awaits(wait) => (Stall::TooFewDisks, Some(wait)),
            WhyNot::TooLong => (Stall::ProposalTooLong, None),
        }
    }
}
