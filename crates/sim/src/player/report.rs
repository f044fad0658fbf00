//! What a play came to.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use quiet_mesh_check::Summary;
use quiet_mesh_core::{FleetUse, RadioUse, Role, Run, StationId};
use serde::Serialize;
use serde_json::{Map, Value, json};

use super::{Experiment, PlayTotals, RunAnswer, fixed_voters};

/// How one run ended, as the rovers told it at its deadline. If none told of a commit then, as
/// they told it once they were back.
#[derive(Clone, Serialize)]
pub struct RunSummary {
    pub run: Run,
    pub committed: usize,
    pub aborted: usize,
    /// The rovers that were down or paused, or had no record.
    pub silent: usize,
    pub excluded: Option<Vec<StationId>>,
    pub result: Option<Value>,
    pub wall_seconds: f64,
    #[serde(flatten)]
    pub costs: Map<String, Value>,
}

impl RunSummary {
    pub fn new(
        run: Run,
        rovers: usize,
        answers: &[(StationId, RunAnswer)],
        took: Duration,
    ) -> Self {
        let outcomes = answers.iter().filter_map(|(_, told)| told.outcome());
        let mut decisions = outcomes.clone().filter_map(|it| it.decision.as_ref());
        let (told, committed) = (outcomes.count(), decisions.clone().count());
        let decision = decisions.next();
        RunSummary {
            run,
            committed,
            aborted: told - committed,
            silent: rovers.saturating_sub(told),
            excluded: decision.map(|decision| decision.excluded.clone()),
            result: decision.map(|decision| decision.result.clone()),
            wall_seconds: took.as_millis() as f64 / 1e3,
            costs: Map::new(),
        }
    }

    /// Takes later answers, if they have the first commit or the first outcome. Returns whether so.
    pub(super) fn revise(&mut self, answers: &[(StationId, RunAnswer)]) -> bool {
        let later = RunSummary::new(self.run, self.rovers(), answers, Duration::ZERO);
        let is_news =
            self.committed == 0 && (later.committed > 0 || self.aborted == 0 && later.aborted > 0);
        if is_news {
            *self = RunSummary {
                wall_seconds: self.wall_seconds,
                costs: std::mem::take(&mut self.costs),
                ..later
            };
        }
        is_news
    }

    fn rovers(&self) -> usize {
        self.committed + self.aborted + self.silent
    }
}

impl fmt::Display for RunSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "run {}: ", self.run)?;
        match &self.result {
            Some(_) if self.excluded.as_ref().map(Vec::len) == Some(self.rovers()) => {
                write!(f, "committed with no members")?;
            }
            Some(Value::Object(fields)) => {
                let field =
                    |(name, value): (&String, _)| format!("{} {value}", name.escape_debug());
                write!(f, "{}", Vec::from_iter(fields.iter().map(field)).join(", "))?;
            }
            Some(result) => write!(f, "{result}")?,
            None if self.aborted == 0 => write!(f, "no answer")?,
            None => write!(f, "aborted")?,
        }
        write!(
            f,
            " ({} committed, {} aborted, {} silent; {:.1} s)",
            self.committed, self.aborted, self.silent, self.wall_seconds
        )?;
        match self.excluded.as_deref() {
            None => Ok(()),
            Some([]) => write!(f, "\n  excluded: none"),
            Some(excluded) => {
                write!(f, "\n  excluded:")?;
                for (row, ids) in excluded.chunks(20).enumerate() {
                    f.write_str(if row == 0 { "" } else { "\n           " })?;
                    ids.iter().try_for_each(|id| write!(f, " {id}"))?;
                }
                Ok(())
            }
        }
    }
}

/// A whole play.
pub struct PlayReport {
    pub summary: Summary,
    committed_runs: usize,
    inputs_unacknowledged: usize,
    failed: Vec<StationId>,
}

impl PlayReport {
    pub fn new(
        experiment: &Experiment,
        runs: Vec<RunSummary>,
        totals: PlayTotals,
        inputs_acknowledged: usize,
        inputs_unacknowledged: usize,
    ) -> Self {
        let (scenario, timing) = (&experiment.scenario, experiment.timing());
        let FleetUse { rovers, relays } = totals.radios;
        let seconds = |used: RadioUse, part| json!(used.share(part) * timing.planned_seconds());
        let committed_runs = runs.iter().filter(|run| run.committed > 0).count();
        let mut extra = totals.extra;
        let figures = [
            ("schedule", json!(scenario.class.schedule)),
            ("frame_bytes", json!(timing.frame_len)),
            ("retry_seconds", json!(timing.retry_seconds())),
            ("deadline_seconds", json!(timing.deadline_seconds())),
            ("window_seconds", json!(timing.window_seconds())),
            ("listen_share", json!(rovers.share(rovers.listen))),
            ("transmit_seconds", seconds(rovers, rovers.transmit)),
            ("listen_seconds", seconds(rovers, rovers.listen)),
            ("full_power_seconds", seconds(rovers, rovers.full_power)),
            ("committed_runs", json!(committed_runs)),
            ("inputs_acknowledged", json!(inputs_acknowledged)),
            ("inputs_unacknowledged", json!(inputs_unacknowledged)),
            ("per_run", json!(runs)),
        ];
        extra.extend(figures.map(|(key, value)| (key.to_owned(), value)));
        if let Some(fence) = experiment.setup.fleet.fence() {
            let figures = json!({
                "count": fence.shape().stations,
                "transmit_seconds": seconds(relays, relays.transmit),
                "listen_seconds": seconds(relays, relays.listen),
                "full_power_seconds": seconds(relays, relays.full_power),
            });
            extra.insert("relays".to_owned(), figures);
        }
        let others = (0..).zip(&scenario.stations);
        let others = others.filter(|(_, station)| station.role != Role::Rover);
        let summary = Summary {
            version: Some(quiet_mesh_check::FORMAT_VERSION),
            history_lines: None,
            event_lines: None,
            seed: experiment.setup.seed,
            runs: runs.len() as u64,
            slots_per_run: timing.slots_per_run,
            air_seconds: timing.air_seconds(),
            transmit_share: rovers.share(rovers.transmit),
            stations: Some(timing.stations),
            non_rovers: others.map(|(id, _)| id).collect(),
            voters: fixed_voters(&experiment.setup.fleet),
            algorithms: scenario.algorithms.clone(),
            outside_class: experiment.outside_class.clone(),
            runs_outside_class: experiment.runs_outside_class(runs.len() as Run),
            open_to_clients: scenario.runs == Run::MAX,
            extra,
        };
        PlayReport {
            summary,
            committed_runs,
            inputs_unacknowledged,
            failed: totals.failed,
        }
    }

    /// An error if any station ended of its own accord.
    pub fn ensure_no_failure(&self) -> Result<()> {
        ensure!(self.failed.is_empty(), "stations {:?} failed", self.failed);
        Ok(())
    }
}

impl fmt::Display for PlayReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let extra = &self.summary.extra;
        let time = |key: &str| Duration::from_secs_f64(extra[key].as_f64().unwrap_or_default());
        write!(
            f,
            "{} of {} runs committed; in a run a rover transmits for {:.1?} and listens for {:.1?}",
            self.committed_runs,
            self.summary.runs,
            time("transmit_seconds"),
            time("listen_seconds"),
        )?;
        if let Some(kib) = extra.get("peak_station_kib").and_then(Value::as_f64) {
            write!(f, "; a station needed at most {:.1} MiB", kib / 1024.0)?;
        }
        if let Some(delay) = extra.get("outcome_delay_ms") {
            write!(
                f,
                "\nwaiting clients had their outcomes {} ms after the deadline (p99 {} ms)",
                delay["median"], delay["p99"]
            )?;
        }
        match self.inputs_unacknowledged {
            0 => Ok(()),
            inputs => write!(f, "\n{inputs} inputs still wait for stations that are down"),
        }
    }
}
