use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use quiet_mesh_client::{Client, RunReport, RunStatus};
use quiet_mesh_core::{Run, StationId};
use serde_json::Value;

use super::{Limit, connect, export, print, print_json, verdict};

/// The most excluded stations that the text names.
const SHOWN_IDS: usize = 20;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The exit code is 1 if the run is pending or the station has no record of it."
)]
pub struct Outcomes {
    /// The station's folder
    folder: PathBuf,
    /// The run [default: the latest to have ended, or with --wait the next]
    #[arg(long)]
    run: Option<Run>,
    /// Wait for the run's deadline
    #[arg(long)]
    wait: bool,
    /// Give up waiting after this long
    #[arg(long, value_name = "SECONDS", requires = "wait")]
    timeout: Option<u64>,
    /// Every run that the station has a record of, from --run on
    #[arg(long, conflicts_with = "wait")]
    all: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

impl Outcomes {
    pub(super) fn run(self) -> Result<ExitCode> {
        let (client, status) = connect(&self.folder)?;
        let reports = match self.run {
            from if self.all => client.runs(from.unwrap_or(0))?,
            _ if self.wait => vec![self.wait(&client)?],
            Some(run) => vec![client.run(run)?],
            None => vec![client.latest_run()?],
        };
        if self.csv {
            print(export::csv(&reports)?.trim_end_matches('\n'))?;
        } else if self.json && self.all {
            print_json(&reports)?;
        } else if self.json {
            print_json(&reports[0])?;
        } else if reports.is_empty() {
            print("the station has no record of any such run")?;
        } else {
            reports
                .iter()
                .map(|it| describe(it, status.rovers))
                .try_for_each(print)?;
        }
        Ok(verdict(self.all || reports[0].outcome().is_some()))
    }

    fn wait(&self, client: &Client) -> Result<RunReport> {
        let limit = Limit::after(self.timeout);
        let mut report = limit.persist(|| match self.run {
            Some(run) => client.run(run),
            None => client.next_run(Default::default()),
        })?;
        let run = report.run;
        if report.status == RunStatus::Pending {
            eprintln!("waiting for the deadline of run {run}");
        }
        while report.status == RunStatus::Pending && !limit.left().is_zero() {
            report = limit.persist(|| client.wait_for_run(run, limit.left()))?;
        }
        Ok(report)
    }
}

fn describe(report: &RunReport, rovers: usize) -> String {
    let run = report.run;
    let mut text = match (report.status, &report.excluded) {
        (RunStatus::Pending, _) => format!("run {run} has not ended at this station"),
        (RunStatus::NoRecord, _) => {
            format!("run {run} is over, but this station has no record of it")
        }
        (_, None) => format!("run {run} aborted"),
        (_, Some(excluded)) if excluded.len() >= rovers => {
            format!(
                "run {run} committed with no members, so it is no census: the fleet had restarted"
            )
        }
        (_, Some(excluded)) => {
            let result = report.result.as_ref().unwrap_or_default();
            format!("run {run} committed: {}", decision(result, excluded))
        }
    };
    if report.stale {
        text += "\n  the station cannot confirm the time, so later runs may have ended";
    }
    if let Some(learned) = &report.learned {
        let learned = decision(&learned.result, &learned.excluded);
        text += &format!("\n  learned later from the mesh: {learned}");
    }
    match &report.recovery {
        Some(recovery) if recovery.disk_was_old => {
            text + "\n  the station came back from an old disk, and took its input from the mesh"
        }
        Some(_) => text + "\n  the station recovered from a restart",
        None => text,
    }
}

fn decision(result: &Value, excluded: &[StationId]) -> String {
    let values: Vec<String> = (export::columns(result).into_iter())
        .map(|(name, value)| format!("{} {value}", name.escape_debug()))
        .collect();
    let shown = export::ids(&excluded[..excluded.len().min(SHOWN_IDS)]);
    let excluded = match excluded.len() {
        0 => "none".to_owned(),
        1..=SHOWN_IDS => shown,
        count => format!("{shown} and {} more", count - SHOWN_IDS),
    };
    format!("{}; excluded: {excluded}", values.join(", "))
}
