//! A tally's running total, which can be sent any number of times.

use std::time::{Duration, Instant};

use quiet_mesh_core::{Change, Input, TotalFate, TotalReport};
use serde::{Deserialize, Serialize};

use crate::client::RETRY_PAUSE;
use crate::{Client, Error, Pending};

/// All that a tally's only writer has counted in one season. It raises the tally to that, and never lowers it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Total {
    /// The count.
    pub total: u32,
    /// The season that it is of. Keep that with the count: one that is read from the status for each
    /// sending would have the next season count a repeat.
    #[serde(default)]
    pub season: u32,
    /// Once the season has had an addition or a correction: the tally's revision when the writer last took its
    /// count from that. The status has both, and so does the refusal `tally-changed`. Keep it with the count too.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub revision: u32,
    /// The field's name. The default is `tally`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
}

impl Total {
    /// A total of the field `tally` in a fleet's first season.
    pub fn new(total: u32) -> Self {
        Total {
            total,
            season: 0,
            revision: 0,
            field: None,
        }
    }

    /// Names the season.
    pub fn season(self, season: u32) -> Self {
        Total { season, ..self }
    }

    /// Names the revision.
    pub fn revision(self, revision: u32) -> Self {
        Total { revision, ..self }
    }

    /// Names the field.
    pub fn field(mut self, field: impl Into<String>) -> Self {
        self.field = Some(field.into());
        self
    }
}

pub(crate) fn is_zero(revision: &u32) -> bool {
    *revision == 0
}

impl From<&Total> for Input {
    fn from(it: &Total) -> Self {
        let (season, total) = (it.season, it.total);
        let field = it.field.as_deref().unwrap_or("tally");
        Input {
            revision: it.revision,
            ..Input::new(field, Change::Total { season, total })
        }
    }
}

impl Client {
    /// Sends a total. The answer comes once the disk has it, and then as soon as a run has counted it or
    /// `wait` has passed.
    pub fn send_total(&self, total: &Total, wait: Duration) -> Result<TotalReport, Error> {
        self.begin_total(total, wait)?.finish()
    }

    /// [`Self::send_total`], without waiting for the answer.
    pub fn begin_total(
        &self,
        total: &Total,
        wait: Duration,
    ) -> Result<Pending<TotalReport>, Error> {
        self.post_waiting("/v1/total?", total, wait)
    }

    /// Sends a total until a run has counted it or `patience` has passed, through restarts and lost disks.
    pub fn deliver_total(&self, total: &Total, patience: Duration) -> Result<TotalReport, Error> {
        let began = Instant::now();
        loop {
            let left = patience.saturating_sub(began.elapsed());
            match self.send_total(total, left) {
                end if began.elapsed() >= patience => return end,
                Err(error) if error.is_temporary() => std::thread::sleep(RETRY_PAUSE),
                Ok(report) if report.fate == TotalFate::Waiting => {}
                end => return end,
            }
        }
    }
}
