//! Which run a client means, and its report.

use std::cell::Cell;
use std::time::Duration;

use quiet_mesh_client::RunStatus;
use quiet_mesh_core::{Refusal, Run};
use tokio::time::{Instant, timeout_at};

use super::{Answer, Handlers};
use crate::api::call::WhichRun;
use crate::api::cause::{Cause, Failure};
use crate::api::http::Response;
use crate::api::records::is_settled;

/// How long a client waits for the radio to tell the time.
const CLOCK_PATIENCE: Duration = Duration::from_secs(1);

impl Handlers {
    pub(super) async fn run(&self, which: WhichRun, wait: Duration) -> Answer {
        let is_current = matches!(which, WhichRun::Number(_)) || self.catch_up().await;
        let run = Cell::new(self.number(which, is_current)?);
        let look = || {
            // A station that goes back after a wrong clock has another next run.
            run.update(|run| self.number(which, true).map_or(run, |now| now.min(run)));
            self.read(|records| records.report(run.get()))
        };
        let report = self.watch(wait, look, |report| report.status != RunStatus::Pending);
        let mut report = report.await?;
        report.stale = which == WhichRun::Latest && !is_current;
        Ok(Response::json(&report))
    }

    /// Whether the station knows the present time. It cannot tell by itself that it has been
    /// frozen or cut off, so it asks the radio.
    pub(super) async fn catch_up(&self) -> bool {
        let until = Instant::now() + CLOCK_PATIENCE;
        let Ok(ended) = timeout_at(until, self.shared.ask_last_run()).await else {
            return false;
        };
        let saved = async {
            while ended.is_some_and(|run| !is_settled(&self.shared.lock(), run)) {
                self.news.notified().await;
            }
        };
        // An outcome that the disk holds up is pending, and no fault of the clock.
        let _ = timeout_at(until, saved).await;
        let state = self.shared.lock();
        state.in_step && state.last_run >= ended
    }

    fn number(&self, which: WhichRun, is_current: bool) -> Result<Run, Failure> {
        let state = self.shared.lock();
        match which {
            WhichRun::Number(run) => Ok(run),
            WhichRun::Latest if !state.in_step && state.node.status().recovering => {
                let message = "the station has restarted and has no clock yet, so it cannot tell \
                               which run is the latest: ask for a run by its number";
                Err(Cause::NoTimeLock.because(message))
            }
            WhichRun::Latest => state
                .last_run
                .map(|last| state.node.numbering().last_up_to(last))
                .ok_or_else(|| Cause::NoRunYet.because("the station has seen no run end yet")),
            WhichRun::Next if is_current => Ok((state.last_run.map_or(0, |run| run + 1))
                .next_multiple_of(state.identity.fleet.rest())),
            WhichRun::Next => Err(Refusal::NoTimeLock.into()),
        }
    }
}
