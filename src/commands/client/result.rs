use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::{AbortReport, Client, RunReport, RunStatus};
use quiet_mesh_core::{Catalog, Numbering, Run, Stall, StationId};
use quiet_mesh_station::{Folder, first_run_of_fleet, read_history};
use serde_json::Value;

use super::names::Names;
use super::season::Season;
use super::{Limit, STALE, connect, connect_within, export, fence, print, print_json, verdict};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The exit code is 1 if the run is pending or the station has no record of it."
)]
pub struct Outcomes {
    /// The station's folder. With --all, one or more, whose stations may be stopped
    #[arg(required = true, value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    /// The run [default: the latest to have ended, or with --wait the next]
    #[arg(long)]
    run: Option<Run>,
    /// Wait for the run's deadline
    #[arg(long)]
    wait: bool,
    /// Give up waiting after this long
    #[arg(long, value_name = "SECONDS", requires = "wait")]
    timeout: Option<u64>,
    /// Every run from --run on, from whichever folder knows the most of it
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
    pub(super) fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        if self.all {
            let first_run = |it| first_run_of_fleet(&Folder::new(it), catalog);
            let from = self.run.max(self.folders.iter().find_map(first_run));
            let mut season = Season::read(&self.folders, catalog, from.unwrap_or(0))?;
            if let Some(first) = from
                .is_none()
                .then(|| season.begin_at_first_record())
                .filter(|&it| it > 0)
            {
                eprintln!(
                    "warning: no record of any run before {first}, and no folder says when the fleet \
                     began: if it was earlier, give that run as --run"
                );
            }
            self.export(&season)?;
            return Ok(ExitCode::SUCCESS);
        }
        ensure!(self.folders.len() == 1, "several folders need --all");
        let limit = Limit::after(self.timeout);
        let (client, status) = match self.wait {
            true => connect_within(&self.folders[0], limit)?,
            false => match connect(&self.folders[0]) {
                Err(error) => return self.read_folder(catalog, error),
                Ok(connected) => connected,
            },
        };
        if status.role == quiet_mesh_core::Role::Relay {
            eprintln!("warning: relays keep no results, so name a rover's folder");
        }
        let report = match self.run {
            _ if self.wait => self.wait(&client, limit)?,
            Some(run) => client.run(run)?,
            None => client.latest_run()?,
        };
        self.show(report, &status.numbering(), || Ok(Names(client.roster()?)))
    }

    /// A station whose disk is read-only has no socket. What it has saved can still be told.
    fn read_folder(&self, catalog: &Catalog, error: anyhow::Error) -> Result<ExitCode> {
        let folder = Folder::new(&self.folders[0]);
        if !folder.is_in_use() {
            return Err(error);
        }
        eprintln!("warning: the station runs and does not answer, so its folder is read");
        let history = read_history(&folder, catalog, self.run.unwrap_or(0))?;
        let run = (self.run.or(history.last_run)).context("the station has saved no run")?;
        let status = match Some(run) > history.last_run {
            true => RunStatus::Pending,
            false => RunStatus::NoRecord,
        };
        let saved = history.runs.into_iter().find(|it| it.run == run);
        let mut report = saved.unwrap_or(RunReport::without_outcome(history.station, run, status));
        report.stale = self.run.is_none();
        self.show(report, &history.skipped, || Ok(Names(history.roster)))
    }

    fn show(
        &self,
        report: RunReport,
        numbering: &Numbering,
        names: impl FnOnce() -> Result<Names>,
    ) -> Result<ExitCode> {
        if self.csv {
            if report.stale {
                eprintln!("warning: {STALE}");
            }
            export::print_csv(std::slice::from_ref(&report), &names()?)?;
        } else if self.json {
            print_json(&report)?;
        } else if report.status == RunStatus::NoRecord && numbering.skips(report.run) {
            print(format!(
                "no run had the number {}: the fleet rested, or a new epoch skipped it",
                report.run
            ))?;
        } else {
            print(describe(&report))?;
        }
        Ok(verdict(report.outcome().is_some()))
    }

    fn export(&self, season: &Season) -> Result<()> {
        for (first, last) in season.gaps().into_iter().map(|it| it.into_inner()) {
            let runs = match first == last {
                true => format!("run {first}"),
                false => format!("runs {first} to {last}"),
            };
            eprintln!("warning: no record of {runs}: add the folder of a station that was up then");
        }
        for run in season.pending() {
            eprintln!(
                "warning: run {run} is pending: its station is still saving it, or has not seen its deadline pass"
            );
        }
        if self.csv {
            return export::print_csv(&season.every_run(), &season.names);
        }
        match season.records() {
            reports if self.json => print_json(&reports),
            reports if reports.is_empty() => Ok(print("there is no record of any such run")?),
            reports => Ok((reports.iter()).try_for_each(|it| print(describe(it)))?),
        }
    }

    fn wait(&self, client: &Client, limit: Limit) -> Result<RunReport> {
        let mut report = limit.persist(|| match self.run {
            Some(run) => client.run(run),
            None => client.next_run(Default::default()),
        })?;
        let run = report.run;
        if report.status == RunStatus::Pending {
            eprintln!("waiting for the deadline of run {run}");
        }
        while report.status == RunStatus::Pending && !limit.left().is_zero() {
            report = limit.persist(|| match self.run {
                Some(run) => client.wait_for_run(run, limit.left()),
                None => client.follow_next_run(report.run, limit.left()),
            })?;
        }
        Ok(report)
    }
}

fn describe(report: &RunReport) -> String {
    let run = report.run;
    let mut text = match (report.status, &report.excluded) {
        (RunStatus::Pending, _) => format!("run {run} has not ended at this station"),
        (RunStatus::NoRecord, _) => {
            format!("run {run} is over, but this station has no record of it")
        }
        (_, None) => {
            let reason = report.abort.as_ref().map(reason).unwrap_or_default();
            format!("run {run} aborted{reason}")
        }
        (_, Some(_)) if report.result.as_ref().is_some_and(is_empty_census) => {
            format!(
                "run {run} committed with no members, so it is no census: no rover had entered, every store had been lost, or a season began"
            )
        }
        (_, Some(excluded)) => {
            let result = report.result.as_ref().unwrap_or_default();
            format!("run {run} committed: {}", decision(result, excluded))
        }
    };
    if report.stale {
        text += &format!("\n  {STALE}");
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

fn is_empty_census(result: &Value) -> bool {
    result.get("season_sum").is_some() && result["count"] == 0
}

fn reason(abort: &AbortReport) -> String {
    let mut text = String::from(match abort.reason {
        Stall::NoRollCall => ": no relay answered the roll call here",
        Stall::NoWordFromRoot => ": relays answered, but brought no word of the other rovers",
        Stall::TooFewRovers => ": too few rovers entered",
        Stall::TooFewRelays => ": too few relays entered on this part of the fence",
        Stall::TooFewDisks => {
            ": too many of the voters that entered had lost their stores, or were copies"
        }
        Stall::FetchingSnapshot => {
            ": the relays at the centre lacked the newest snapshot, and were fetching it"
        }
        Stall::ProposalTooLong => ": its rows and orders took more room than a run has",
        Stall::TooFewVotes => {
            ": too few votes arrived here, though a later run may still build on it"
        }
        Stall::AlgorithmFailed => ": the algorithm failed on its inputs",
        Stall::NotSaved => {
            ": the fleet decided it, but this station's disk did not save it in time"
        }
    });
    if let Some(heard) = abort.relays_heard {
        text += &format!(
            "\n  {heard} relays entered, and a run needs {}",
            abort.relays_needed
        );
    }
    if !abort.heard.is_empty() {
        let (count, ids) = (abort.heard.len(), export::some_ids(&abort.heard));
        text += &format!(
            "\n  no result, but {count} rovers were heard on this part of the fence: {ids}"
        );
    }
    if let Some(heard) = abort.rovers_heard.filter(|_| abort.rovers_needed > 0) {
        text += &format!(
            "\n  heard of {heard} rovers, and needed {}",
            abort.rovers_needed
        );
    }
    if let Some(heard) = &abort.fence_heard {
        text += &format!(
            "\n  heard of {} relays, {}",
            heard.relays,
            fence::stretch(heard)
        );
    }
    text
}

fn decision(result: &Value, excluded: &[StationId]) -> String {
    let values: Vec<String> = (export::columns(result).into_iter())
        .map(|(name, value)| crate::commands::terminal::inert(&format!("{name} {value}")))
        .collect();
    let excluded = export::some_ids(excluded);
    format!("{}; excluded: {excluded}", values.join(", "))
}
