//! Clients that wait for a run's outcome, to time how soon after the deadline it reaches them.

use std::sync::mpsc::{self, Sender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use quiet_mesh_client::{Client, MAX_WAIT_S, Pending, RunReport};
use quiet_mesh_core::Run;
use serde_json::{Value, json};

use super::TICK;
use super::exchanges::Exchanges;

/// How long a station that is behind the clock is waited for.
const GRACE: Duration = Duration::from_secs(5);

pub(super) struct Waiters {
    /// Dropping it sends home those who are still waiting.
    dismiss: Sender<()>,
    arrivals: JoinHandle<Vec<SystemTime>>,
    /// When the deadline is, by the earliest reckoning. A clock that slips so counts as delay.
    pub due: SystemTime,
}

impl Waiters {
    pub fn start(run: Run, clients: Vec<Client>, due: SystemTime) -> Self {
        let (dismiss, dismissed) = mpsc::channel();
        let arrivals = thread::spawn(move || {
            let wait = |client: &Client| client.begin_run(run, Duration::from_secs(MAX_WAIT_S));
            let mut waiting = Exchanges(clients.iter().flat_map(wait).map(|it| ((), it)).collect());
            let mut answered = Vec::new();
            while !waiting.0.is_empty() {
                let last_look = dismissed.try_recv() == Err(TryRecvError::Disconnected);
                let ready = waiting.ready(TICK);
                if last_look && ready.is_empty() {
                    break;
                }
                let now = SystemTime::now();
                answered.extend(ready.into_iter().map(|((), request)| (now, request)));
            }
            // Read afterwards, so that no client is timed while it queues behind another.
            let told = |(arrival, request): (_, Pending<RunReport>)| {
                request.finish().ok()?.outcome().map(|_| arrival)
            };
            answered.into_iter().filter_map(told).collect()
        });
        Waiters {
            dismiss,
            arrivals,
            due,
        }
    }

    /// Waits a while for every client to be answered.
    pub fn linger(&self) {
        let began = Instant::now();
        while !self.arrivals.is_finished() && began.elapsed() < GRACE {
            thread::sleep(TICK);
        }
    }

    /// How long after the deadline each client had its outcome, in milliseconds.
    pub fn finish(self) -> Vec<f64> {
        drop(self.dismiss);
        let arrivals = self.arrivals.join().expect("waiting does not panic");
        let delay = |arrival: SystemTime| match arrival.duration_since(self.due) {
            Ok(late) => late.as_micros() as f64 / 1e3,
            Err(early) => early.duration().as_micros() as f64 / -1e3,
        };
        arrivals.into_iter().map(delay).collect()
    }
}

/// The spread of `delays`, by nearest rank.
pub(super) fn spread(delays: &mut [f64]) -> Value {
    delays.sort_by(f64::total_cmp);
    let rank = |percent: usize| delays.get((delays.len() * percent).div_ceil(100).max(1) - 1);
    json!({
        "clients": delays.len(),
        "min": rank(0),
        "median": rank(50),
        "p99": rank(99),
        "max": rank(100),
    })
}
