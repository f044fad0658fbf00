//! What a reader has parsed of each run. It reads again only the runs that may have changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use jiff::tz::TimeZone;
use quiet_mesh_client::{Run, Timestamp};

use super::database::History;
use super::moment::Moment;
use super::timeline::{Decided, Timeline, Undecided};

/// Invariant: it is what a reading of the whole history would give, as of its edition or a later one.
#[derive(Default)]
pub(crate) struct Known {
    edition: Option<String>,
    /// Each as its own report has it, in order.
    decided: Vec<Decided>,
    undecided: Vec<Undecided>,
    with_rows: BTreeSet<Run>,
    untimed_windows: BTreeMap<Run, Timestamp>,
    record_counts: Vec<(Run, u64)>,
}

impl Known {
    /// Brings it up to the present `edition` of a `history`. Returns the run from which it has read that.
    pub fn catch_up(&mut self, history: &History, edition: Option<String>) -> Result<Run> {
        let from = history.first_change([self.edition.take().as_ref(), edition.as_ref()]);
        self.read_runs(history, from)?;
        (self.record_counts).truncate(self.record_counts.partition_point(|it| it.0 < from));
        self.record_counts.extend(history.record_counts(from)?);
        self.edition = edition;
        Ok(from)
    }

    fn read_runs(&mut self, history: &History, from: Run) -> Result<()> {
        (self.decided).truncate(self.decided.partition_point(|it| it.moment.run < from));
        (self.undecided).truncate(self.undecided.partition_point(|it| it.0.run < from));
        self.with_rows.split_off(&from);
        self.untimed_windows.split_off(&from);
        let runs = history.reports(from, |it| {
            Decided::of(&it).ok_or((Moment::of(&it), it.abort.map(Arc::new)))
        });
        for run in runs? {
            match run {
                Ok(decided) => self.decided.push(decided),
                Err(undecided) => self.undecided.push(undecided),
            }
        }
        self.with_rows.extend(history.runs_with_rows(from)?);
        self.untimed_windows.extend(history.untimed_windows(from)?);
        Ok(())
    }

    pub fn records(&self) -> u64 {
        self.record_counts.iter().map(|it| it.1).sum()
    }

    /// Days are those of a `zone`.
    pub fn timeline(&self, history: &History, zone: &TimeZone) -> Result<Timeline> {
        let mut decided = self.decided.clone();
        (decided.iter_mut()).for_each(|it| it.has_rows = self.with_rows.contains(&it.moment.run));
        let (undecided, windows) = (self.undecided.clone(), self.untimed_windows.clone());
        Ok(Timeline::of(
            (decided, undecided),
            windows,
            history.seasons()?,
            zone,
        ))
    }
}

impl Timeline {
    /// Days are those of a `zone`.
    pub fn load(history: &History, zone: &TimeZone) -> Result<Self> {
        let mut known = Known::default();
        known.read_runs(history, 0)?;
        known.timeline(history, zone)
    }
}
