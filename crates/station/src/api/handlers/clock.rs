//! Whether the station's last reading is the present. A radio's line may hang, and a process be paused.

use std::time::{Duration, Instant};

use quiet_mesh_core::Run;
use tokio::time::{sleep, timeout};

use super::Handlers;
use crate::api::cause::{Cause, Failure};
use crate::daemon::State;

/// How long a radio may take to tell the time, before its clock is taken to stand.
const RADIO_PATIENCE: Duration = Duration::from_secs(10);

/// A virtual clock passes a station by only after a longer silence than this, so a reading is fresh until then.
const FRESH_READING: Duration = Duration::from_millis(50);

/// A channel that takes longer to tell a virtual time is taken to be stopped, and its clock with it.
const CHANNEL_PATIENCE: Duration = Duration::from_secs(2);

/// No notification tells that the node has taken a reading.
const READING_PAUSE: Duration = Duration::from_millis(2);

impl Handlers {
    /// Waits until the node is in the run that a fresh reading shows, or knows that it has no clock.
    pub(super) async fn confirm_run(&self) -> Result<(), Failure> {
        if !self.shared.lock().in_step {
            return Ok(());
        }
        let confirmed = async {
            let (ended, started) = (self.shared.ask_last_run().await, self.shared.started_run());
            let is_behind = |state: &State| {
                let own = state.node.status().time.and_then(|it| it.run());
                state.in_step && own < started.max(ended)
            };
            while is_behind(&self.shared.lock()) {
                sleep(READING_PAUSE).await;
            }
        };
        (timeout(RADIO_PATIENCE, confirmed).await)
            .map_err(|_| Cause::NoTimeLock.because("the radio does not confirm the time"))
    }

    /// The same, but only if a later run may have started. Inputs are many.
    pub(super) async fn confirm_run_if_due(&self) -> Result<(), Failure> {
        if self.shared.lock().clock_waits {
            let (now, asked) = (Instant::now(), self.time_asked.get());
            if asked.is_none_or(|it| now - it > FRESH_READING) {
                drop(timeout(CHANNEL_PATIENCE, self.confirm_run()).await);
                self.time_asked.set(Some(now));
            }
            return Ok(());
        }
        let is_due = is_next_run_due(&self.shared.lock(), self.run_seen.get());
        match is_due {
            true => self.confirm_run().await,
            false => Ok(()),
        }
    }

    pub(super) fn clock_alarm(&self) -> Option<String> {
        let state = self.shared.lock();
        // An epoch's first run may be a whole period of the last epoch away.
        let run = state.node.status().time.and_then(|it| it.run());
        if state.clock_waits || run < Some(state.identity.not_before()) {
            self.run_seen.set(None);
            return None;
        }
        let known = self.run_seen.get().filter(|it| Some(it.0) == run);
        let (run, since) = known.unwrap_or((run?, Instant::now()));
        self.run_seen.set(Some((run, since)));
        (since.elapsed() > 2 * period(&state) + RADIO_PATIENCE).then(|| {
            format!("the radio's clock has stood since run {run}: look at the radio and its line")
        })
    }
}

fn period(state: &State) -> Duration {
    Duration::from_nanos(state.identity.fleet.timing().period_ns)
}

fn is_next_run_due(state: &State, run_seen: Option<(Run, Instant)>) -> bool {
    let timed = state.run_start;
    let age = match run_seen {
        // A station that has started between two runs knows no earlier moment of the period.
        Some((run, since)) if timed.map(|it| it.run) < Some(run) => Some(since.elapsed()),
        _ => timed.and_then(|it| it.age()),
    };
    age.is_none_or(|it| it >= period(state))
}
