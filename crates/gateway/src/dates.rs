//! The dates that the station has given, each with the least time that has passed since. A sender that has
//! waited finds among them one from before its wait, with no clock in common.

use std::time::Instant;

use anyhow::Result;
use quiet_mesh_client::Status;
use quiet_mesh_core::{Lapse, Receipt};
use serde::{Deserialize, Serialize};

use crate::store::Store;

const DATES: &str = "dates";

/// Beside the first of the season, those of so many runs are kept.
const RECENT: usize = 8;

#[derive(Serialize, Deserialize)]
struct Date {
    date: Receipt,
    /// Its season, if the rover had committed a run of that. Any later date of it is no better for a correction.
    settled_in: Option<u32>,
    /// Its age when this process started, which is negative for one that came since.
    age_s: f64,
}

/// Ages count only the time in which a gateway ran, since the time of day can step.
pub(crate) struct Dates {
    /// Oldest first.
    first_of_runs: Vec<Date>,
    latest: Option<Receipt>,
    started: Instant,
    /// Whether the station told the time when it was last asked. One that is shut out takes nothing at any time.
    pub is_current: bool,
    /// As its last status had them.
    pub lapse: Option<Lapse>,
    pub forgot_keys: bool,
}

impl Dates {
    pub fn load(store: &Store) -> Result<Self> {
        let first_of_runs: Vec<Date> = store.get(DATES)?.unwrap_or_default();
        Ok(Dates {
            latest: first_of_runs.last().map(|it| it.date.clone()),
            first_of_runs,
            started: Instant::now(),
            is_current: false,
            lapse: None,
            forgot_keys: false,
        })
    }

    /// The station's last, which also has the readings that it had taken.
    pub fn latest(&self) -> Option<&Receipt> {
        self.latest.as_ref()
    }

    pub fn note(&mut self, status: &Status, store: &Store) -> Result<()> {
        // A spare that waits for its epoch is silent too, and has had no date to give.
        let is_shut_out = status.silent && self.latest.is_some();
        self.is_current = status.resend.is_some() || is_shut_out;
        (self.lapse, self.forgot_keys) = (status.lapse, status.forgot_keys);
        let Some(mut date) = status.resend.as_ref().and_then(|it| it.date.clone()) else {
            return Ok(());
        };
        // A leap holds only if every sending carries it, and a first one may carry nothing.
        date.forget_leap();
        self.latest = Some(date.clone());
        let has_committed =
            (status.last_commit.as_ref()).is_some_and(|it| it.epoch == status.epoch);
        let settled_in = (has_committed && !status.recovering).then_some(status.season);
        let dates = &mut self.first_of_runs;
        if (dates.last())
            .is_some_and(|it| (it.date.since(), it.settled_in) == (date.since(), settled_in))
        {
            return Ok(());
        }
        let uptime_s = self.started.elapsed().as_secs_f64();
        dates.retain(|it| it.date.since().run <= date.since().run);
        dates.push(Date {
            date,
            settled_in,
            age_s: -uptime_s,
        });
        if dates.len() > RECENT + 1 {
            let is_first_of_season = dates[0].settled_in == Some(status.season);
            dates.remove(usize::from(is_first_of_season));
        }
        let saved = dates.iter().map(|it| Date {
            date: it.date.clone(),
            age_s: it.age_s + uptime_s,
            ..*it
        });
        store.set(DATES, &Vec::from_iter(saved))
    }

    /// Each date, and its age in seconds.
    pub fn ages(&self) -> Vec<(Receipt, u64)> {
        let uptime_s = self.started.elapsed().as_secs_f64();
        let aged = |it: &Date| (it.date.clone(), (it.age_s + uptime_s) as u64);
        self.first_of_runs.iter().map(aged).collect()
    }
}
