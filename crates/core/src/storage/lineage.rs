//! What a rover knows of its own past, on whichever store. It is saved with the log, and so outlives a store.

use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::snapshot::count;
use crate::snapshot::orders::Moment;
use crate::storage::log::Log;
use crate::{OrderId, Run, StationId, Time};

/// The most orders that wait at one station for one addressee.
pub(crate) const MAX_WAITING: usize = 64;

/// The value of [`Record::Head`](crate::Record).
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    /// Whether the store has saved its snapshot itself, and has not just taken it from beside the identity.
    pub has_snapshot: bool,
    /// The last run whose commit the store has.
    pub committed: Option<Run>,
    /// That of the log at the store's last write. With any other log, the store is old.
    pub version: LogVersion,
}

/// Orders the copies of a log. The greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogVersion {
    /// How often the station had gone back after a wrong clock.
    pub returns: usize,
    /// The clock at the write.
    pub saved_at: Option<Time>,
    /// The count of writes.
    pub writes: u64,
}

/// The first part of [`Record::Log`](crate::Record).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Whose log it is.
    pub station: StationId,
    /// The clock at the last write. An earlier reading is a clock that has stepped back.
    pub saved_at: Option<Time>,
    /// The count of writes.
    pub writes: u64,
    /// Each time that the station has gone back to, after a wrong clock.
    pub went_back: Vec<Time>,
    /// The run of the newest snapshot that the station has saved.
    pub newest_snapshot: Option<Run>,
    /// Names the folder in which the rover last held a proposal.
    pub home: Option<u64>,
    /// No earlier run can be the next, as the keys at a start and the clock since then have shown.
    pub sure_next_run: Run,
    /// The latest orders that are not withdrawn, so that one which is sent again keeps its place. Oldest first.
    pub moments: Vec<(OrderId, Moment)>,
    /// If the log is a backup from a wrong clock: the earliest run that can truly have been next then.
    #[serde(skip)]
    pub wrong_from: Option<Run>,
}

/// The rest bears on no entry, vote or result.
impl Hash for Lineage {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.saved_at, &self.went_back, self.newest_snapshot).hash(state);
    }
}

impl Lineage {
    /// That of the log as it was last written.
    pub fn version(&self) -> LogVersion {
        LogVersion {
            returns: self.went_back.len(),
            saved_at: self.saved_at,
            writes: self.writes,
        }
    }

    /// Whether a start takes the `own` copy of the log, from beside the identity, over the one that is
    /// `stored`. It does if that has held a newer snapshot, which no wrong clock can fake, or is no earlier.
    /// A copy with no input and no snapshot is the earliest.
    ///
    /// The versions of two different logs say nothing of each other. It is the store that gets put back, so it
    /// then needs a snapshot to show that it is the later.
    pub fn prefers(own: &(Lineage, Log), stored: &(Lineage, Log)) -> bool {
        let is_used = |(it, log): &(Lineage, Log)| log.len > 0 || it.newest_snapshot.is_some();
        let [own_snapshot, stored_snapshot] = [own, stored].map(|it| it.0.newest_snapshot);
        if own_snapshot > stored_snapshot || is_used(own) != is_used(stored) {
            is_used(own)
        } else if own.1.birth == stored.1.birth {
            own.0.version() >= stored.0.version()
        } else {
            own_snapshot.is_none() || own_snapshot == stored_snapshot
        }
    }

    /// Takes the run of the keys at a start, unless the last write was on a clock beyond them. New keys
    /// may be those of a run that has yet to start.
    pub(crate) fn note_keys(&mut self, run: Run, may_be_new: bool) {
        if self.saved_at.and_then(Time::run) <= Some(run) {
            self.sure_next_run = run + Run::from(!may_be_new);
        } else if !may_be_new && self.proven_next_run() <= run {
            // The station has lived through a time that this log had passed with no proof.
            self.wrong_from = Some(self.proven_next_run());
        }
    }

    /// Takes a reading of the clock in `run`. One that counts on from a sure run is sure.
    pub(crate) fn note_clock(&mut self, run: Run) {
        if run == self.proven_next_run() {
            self.sure_next_run = run + 1;
        }
    }

    /// Forgets that the clock has been past `time`. Returns the earliest run that can truly have been
    /// next when it went wrong.
    pub(crate) fn go_back(&mut self, time: Time) -> Run {
        self.saved_at = Some(time).min(self.saved_at);
        self.went_back.push(time);
        if self.sure_next_run > time.next_run() {
            self.sure_next_run = 0;
        }
        self.proven_next_run().min(time.next_run())
    }

    /// No earlier run can be the next.
    pub(crate) fn proven_next_run(&self) -> Run {
        self.sure_next_run.max(count(self.newest_snapshot))
    }
}
