//! What a run means, apart from how it travels.
//!
//! The [`Snapshot`] is all that passes from run to run. A [`Proposal`] is the next page: a quorum's
//! [entries](Entry) laid on the newest snapshot that they name. A rover saves the proposal before it votes,
//! so a quorum holds whatever one rover commits.

mod batch;
mod bytes;
pub(crate) mod claim;
pub(crate) mod decision;
pub(crate) mod dispatches;
mod enclosed;
pub(crate) mod entry;
mod grid;
pub(crate) mod handovers;
pub(crate) mod order_id;
pub(crate) mod orders;
mod proposal;
mod quorum;
mod replica;
mod row_cipher;
pub(crate) mod rows;
mod salt;
mod sealed;
mod settle;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod tests_of_sealing;
mod unread;

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

pub(crate) use self::batch::Batch;
use self::dispatches::Dispatch;
pub(crate) use self::enclosed::Enclosed;
pub(crate) use self::entry::{Caveat, Entry};
use self::handovers::Handover;
pub(crate) use self::orders::Bundle;
pub use self::proposal::Wait;
pub(crate) use self::proposal::{Papers, Proposal, WhyNot};
pub(crate) use self::replica::{Inputs, Replica};
pub(crate) use self::row_cipher::RowCipher;
use self::rows::{Row, Rows};
pub(crate) use self::settle::Settlement;
use crate::chain::Header;
pub(crate) use crate::chain::Version;
use crate::{Field, Fleet, Run, StationId};

/// Names a proposal or a table.
pub(crate) type Digest = u64;

/// Names a proposal for good. An epoch that went on by itself has other runs of the same numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Page {
    pub epoch: u32,
    pub run: Run,
}

/// Every rover's row, the algorithms' states, and the orders on their way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    head: Head,
    rows: Rows,
    /// By the algorithm's name. An empty state is the default one.
    states: BTreeMap<String, Vec<u8>>,
    dispatches: Vec<Dispatch>,
    /// The recent runs that it builds on though no entry showed their commit, and those that followed
    /// them, in ascending order. Those who saved them learn from this that their results stand. It
    /// has a record of its own.
    #[serde(skip)]
    pub adopted_runs: Vec<Page>,
    /// Oldest first. They have a record of their own too.
    #[serde(skip)]
    pub handovers: Vec<Handover>,
}

/// The most runs that a snapshot lists as adopted.
const MOST_ADOPTED: usize = crate::LEARNABLE_RUNS as usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Head {
    /// None before any run.
    header: Option<Header>,
    /// The season's first run, unless it is the fleet's first season.
    season_from: Option<Run>,
}

impl Head {
    fn run(&self) -> Option<Run> {
        self.header.map(|it| it.run)
    }

    fn epoch(&self) -> u32 {
        self.header.map_or(0, |it| it.epoch)
    }

    fn season(&self) -> u32 {
        self.header.map_or(0, |it| it.season)
    }

    fn page(&self) -> Option<Page> {
        self.header
            .map(|Header { epoch, run, .. }| Page { epoch, run })
    }

    fn version(&self, fleet: &Fleet) -> Option<Version> {
        self.header.map(|it| fleet.link().version(&it))
    }

    fn followed_by(&self, header: Header) -> Head {
        let is_new = header.season > self.season();
        Head {
            header: Some(header),
            season_from: is_new.then_some(header.run).or(self.season_from),
        }
    }
}

impl Snapshot {
    /// The snapshot before any run.
    pub fn new(fleet: &Fleet) -> Self {
        fleet.shared(&[], || Snapshot::default().adopted(&[], fleet))
    }

    /// The same snapshot with the roster and fields of `fleet`, given the `fields` that it had.
    pub fn adopted(mut self, fields: &[Field], fleet: &Fleet) -> Self {
        // The shared value holds the old rows, so that no others come to have their address.
        let key = postcard::to_allocvec(&(Arc::as_ptr(&self.rows.0).addr(), fields));
        let adopt = || (self.rows.adopted(fields, fleet), self.rows.clone());
        self.rows = fleet.shared(&key.expect("plain data"), adopt).0;
        handovers::trim(&mut self.handovers, fleet);
        self
    }

    /// Takes up rows of so many `fields`, as a store of any format has them.
    pub fn complete_rows(&mut self, fields: usize) {
        self.rows.complete(fields);
    }

    /// Leaves a salt in only the `most` latest terms of the rows whose writers know them without it, as its
    /// run's `entries` show. A claimant knows its row by nothing else until it has committed that.
    /// The writers of the `absent` rows are known to do so.
    fn forget_owners_salts(
        &mut self,
        most: usize,
        entries: &[(StationId, Entry)],
        mut absent: Vec<StationId>,
    ) {
        let is_known = |(id, entry): &&(_, Entry)| match self.rows.run(*id) {
            written if written == self.run() => entry.claim.is_none(),
            written => written <= entry.committed,
        };
        absent.extend(entries.iter().filter(is_known).map(|it| it.0));
        self.rows.forget_salts(absent, most);
    }

    /// Forgets the older half of its handovers and adopted runs, but never the run that it follows.
    /// Returns whether there was any to forget.
    fn halve_lists(&mut self) -> bool {
        let handovers = self.handovers.len().div_ceil(2);
        let runs = self.adopted_runs.len().saturating_sub(2).div_ceil(2);
        self.handovers.drain(..handovers);
        self.adopted_runs.drain(..runs);
        handovers + runs > 0
    }

    /// The run that wrote it.
    pub fn run(&self) -> Option<Run> {
        self.head.run()
    }

    /// The last run that had members. Only such a run steps the states, and ages a receipt.
    pub fn last_counted(&self) -> Option<Run> {
        self.ids().map(|id| self.rows.run(id)).max()?
    }

    /// Leaves it with no rows. Returns what keeps them from changing, and their address.
    pub fn take_rows(&mut self) -> (Arc<dyn Send + Sync>, usize) {
        let rows = core::mem::take(&mut self.rows).0;
        (rows.clone(), Arc::as_ptr(&rows).addr())
    }

    pub fn header(&self) -> Option<&Header> {
        self.head.header.as_ref()
    }

    pub fn page(&self) -> Option<Page> {
        self.head.page()
    }

    /// None before any run.
    pub fn version(&self, fleet: &Fleet) -> Option<Version> {
        self.head.version(fleet)
    }

    pub fn season(&self) -> u32 {
        self.head.season()
    }

    pub fn season_from(&self) -> Option<Run> {
        self.head.season_from
    }

    /// Those that may have a row.
    pub fn ids(&self) -> core::ops::Range<StationId> {
        self.rows.ids()
    }

    #[inline]
    pub fn row(&self, id: StationId) -> Row {
        self.rows.get(id)
    }
}

/// Whether a snapshot of `epoch` is [current](Version::is_current).
fn is_current(fleet: &Fleet, epoch: u32) -> bool {
    epoch >= fleet.link().floor.epoch
}

/// The number of runs up to and including `run`.
pub(crate) fn count(run: Option<Run>) -> Run {
    run.map_or(0, |run| run + 1)
}

fn len_of(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("plain data")
}

pub(crate) fn hash(value: &impl Serialize) -> Digest {
    let bytes = postcard::to_allocvec(value).expect("plain data");
    Digest::from_le_bytes(blake3::hash(&bytes).as_bytes().as_chunks().0[0])
}
