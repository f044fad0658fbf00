//! What a node tells its driver.

use alloc::vec::Vec;

use serde::Serialize;

use super::Node;
use crate::algorithms::shown;
use crate::{Ack, Outcome, Refusal, Run, RunReport, StationId, Time};

/// What a [`Node`](crate::Node) tells its driver.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A window for reports has ended.
    Window(alloc::boxed::Box<crate::reports::Heard>),
    /// The answer to [`Node::submit`](crate::Node::submit).
    Answer {
        /// The caller's number for the input.
        ticket: u64,
        /// The acknowledgement or the refusal.
        answer: Result<Ack, Refusal>,
    },
    /// A run's deadline has passed, and its outcome is on the disk.
    Outcome(Outcome),
    /// The decision of a run that the station did not commit is on the disk.
    Learned(Run),
    /// The answer to [`Node::settle_dropped`](crate::Node::settle_dropped), by its ticket.
    DroppedSettled(u64),
    /// Orders are on the disk, so [`Node::order_fate`](crate::Node::order_fate) has news.
    OrdersSaved,
    /// [`Node::keys`](crate::Node::keys) have moved forward. Replace the saved ones, to erase them.
    KeysAdvanced,
    /// This run showed that another station runs, or has run, under this station's id.
    CloneHeard(Run),
    /// The mesh's tally and the inputs taken since the restart do not fit the field together. The
    /// station stays excluded rather than count less.
    RecoveryOverflow(Run),
    /// The algorithm panicked on this run's inputs, or nested its result too deeply to be stored.
    /// The run aborts.
    AlgorithmFailed(Run),
}

/// A station's state. It names no neighbour.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NodeStatus {
    /// The radio's clock, if the station is in step with it.
    pub time: Option<Time>,
    /// Whether it has yet to commit a run that grants it its row.
    pub recovering: bool,
    /// Its epoch.
    pub epoch: u32,
    /// How many [dropped](crate::Dropped) inputs nobody has settled.
    pub dropped: u64,
    /// Whether the last write failed.
    pub disk_failing: bool,
    /// The input with every acknowledged change, by field. While recovering it may be behind.
    /// [`Field::reading`](crate::Field::reading) says whether a field is set.
    pub input: Vec<u64>,
    /// Whether a listener of the fence has invited the rover in the run under way.
    pub invited: bool,
    /// The entries known in the run under way.
    pub entries: usize,
    /// The votes known for that run's proposal.
    pub votes: usize,
    /// Whether the station has voted in it.
    pub voted: bool,
    /// Whether it holds a proposal that a quorum voted for. This is no outcome: only the deadline is.
    pub decided: bool,
    /// How far the last run got.
    pub last_run: Option<RunReport>,
}

impl Node {
    /// The frames that the station has made no use of, by cause.
    pub fn discards(&self) -> crate::Discards {
        self.discards
    }

    /// Whether a fixed station's paths to the listeners show that it has left its surveyed place.
    pub fn has_moved(&self) -> bool {
        (self.carrier.as_ref().and_then(|it| it.link_estimates())).is_some_and(|it| it.has_moved())
    }

    /// The last run that the station knows a quorum to have decided.
    pub fn last_decided(&self) -> Option<Run> {
        self.account.committed
    }

    /// The run that began the season of the station's snapshot, unless that is the first.
    pub fn season_from(&self) -> Option<Run> {
        self.account.snapshot.season_from()
    }

    /// The season of the station's snapshot. It is behind the fleet's until a run of a new one has been proposed.
    pub fn season_of_rows(&self) -> u32 {
        self.account.snapshot.season()
    }

    /// Each rover's values by field, if `run` wrote the station's snapshot. A row that was last
    /// written in an earlier season is left out, as it is of `season_sum`.
    pub fn rows_of(&self, run: Run) -> Option<Vec<(StationId, Vec<u32>)>> {
        let (snapshot, fields) = (&self.account.snapshot, self.fleet.fields());
        let rows = (snapshot.ids().map(|id| (id, snapshot.row(id))))
            .filter(|(id, row)| self.fleet.is_rover(*id) || row.name.run.is_some())
            .filter(|(_, row)| row.name.run >= snapshot.season_from())
            .map(|(id, row)| (id, shown(fields, row.values.iter().copied()).collect()));
        (snapshot.run() == Some(run)).then(|| rows.collect())
    }
}
