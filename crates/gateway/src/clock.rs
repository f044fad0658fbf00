//! The fleet's time at a moment when the station could not be asked.

use quiet_mesh_client::{Run, RunReport, Status, Timestamp};
use quiet_mesh_core::Time;
use serde::{Deserialize, Serialize};

/// Which run was the next at some time of this machine's clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub next_run: Run,
    at: Timestamp,
    /// When that run starts, on the real clock.
    #[serde(default)]
    starts_at: Option<Timestamp>,
}

impl Reading {
    /// By a `status` that has just come. The station's clock may be unproven.
    pub fn of(status: &Status) -> Option<Self> {
        let next_run = Time::from(status.clock?).next_run();
        let next = status.next_run.filter(|it| it.run == next_run);
        Some(Reading {
            next_run,
            at: Timestamp::now(),
            starts_at: next.and_then(|it| it.own_start()),
        })
    }

    pub fn at_start_of(report: &RunReport) -> Option<Self> {
        Some(Reading {
            next_run: report.run,
            at: report.started_at?,
            starts_at: report.started_at,
        })
    }

    /// A time, and the next run then with the share of the wait for it that had passed.
    fn anchor(self) -> (Timestamp, f64) {
        let (at, share) = self.starts_at.map_or((self.at, 0.5), |it| (it, 1.0));
        (at, self.next_run as f64 + share)
    }

    /// The run that was the next `at` a time between this reading and a `later` one. Runs are evenly
    /// spaced, so it is exact if both know when a run starts, and else right to within one.
    pub fn next_run_at(self, at: Timestamp, later: Reading) -> Run {
        let ((from, first), (to, last)) = (self.anchor(), later.anchor());
        let [part, whole] = [at, to].map(|it| it.duration_since(from).as_secs_f64());
        let share = if whole > 0.0 { part / whole } else { 1.0 };
        let run = (first + share * (last - first)) as Run;
        run.max(self.next_run).min(later.next_run)
    }
}

#[test]
fn a_moment_of_an_outage_gets_the_run_of_its_time() {
    let time = |minutes: i64| Timestamp::from_second(60 * minutes).unwrap();
    let [off, back] = [(2, 15), (13, 125)].map(|(next_run, at)| Reading {
        next_run,
        at: time(at),
        starts_at: None,
    });
    assert_eq!(
        [0, 16, 65, 124, 999].map(|it| off.next_run_at(time(it), back)),
        [2, 2, 7, 13, 13]
    );
    assert_eq!(back.next_run_at(time(65), off), 2);
    let [off, back] = [(2, 11), (13, 121)].map(|(next_run, at)| Reading {
        next_run,
        at: time(at),
        starts_at: Some(time(10 * next_run as i64)),
    });
    assert_eq!(
        [12, 19, 21, 69, 71, 121].map(|it| off.next_run_at(time(it), back)),
        [2, 2, 3, 7, 8, 13]
    );
}
