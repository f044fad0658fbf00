//! The fleet's time at a moment when the station could not be asked.

use quiet_mesh_client::{Run, RunReport, Status, Timestamp};
use quiet_mesh_core::Time;
use serde::{Deserialize, Serialize};

/// Which run was the next at some time of this machine's clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub next_run: Run,
    at: Timestamp,
}

impl Reading {
    /// By a `status` that has just come. The station's clock may be unproven.
    pub fn of(status: &Status) -> Option<Self> {
        Some(Reading {
            next_run: Time::from(status.clock?).next_run(),
            at: Timestamp::now(),
        })
    }

    pub fn at_start_of(report: &RunReport) -> Option<Self> {
        Some(Reading {
            next_run: report.run + 1,
            at: report.started_at?,
        })
    }

    /// The run that was the next `at` a time between this reading and a `later` one. Runs are evenly
    /// spaced, so it is right to within one.
    pub fn next_run_at(self, at: Timestamp, later: Reading) -> Run {
        let [part, whole] = [at, later.at].map(|it| it.duration_since(self.at).as_secs_f64());
        let left = if whole > 0.0 {
            1.0 - (part / whole).clamp(0.0, 1.0)
        } else {
            0.0
        };
        later.next_run - (left * later.next_run.saturating_sub(self.next_run) as f64).round() as Run
    }
}

#[test]
fn a_moment_of_an_outage_gets_the_run_of_its_time() {
    let time = |minutes: i64| Timestamp::from_second(60 * minutes).unwrap();
    let [off, back] = [(2, 15), (13, 125)].map(|(next_run, at)| Reading {
        next_run,
        at: time(at),
    });
    assert_eq!(
        [0, 16, 65, 124, 999].map(|it| off.next_run_at(time(it), back)),
        [2, 2, 7, 13, 13]
    );
    assert_eq!(back.next_run_at(time(65), off), 2);
}
