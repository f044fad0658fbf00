use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::{DroppedInput, Error, Fate, Problem, Receipt};
use quiet_mesh_core::{Catalog, Refusal};
use quiet_mesh_station::{Folder, StoppedLog, epoch_of};
use serde::Serialize;

use super::{Limit, OFFER_S, connect, parse_key, remark, tell, verdict};

#[derive(Debug, clap::Args)]
#[command(after_help = "The exit code is 1 if any of them is still listed.")]
#[command(group = clap::ArgGroup::new("witness").args(["other", "unchecked"]).requires("resend"))]
pub struct Dropped {
    /// The station's folder
    folder: PathBuf,
    /// Have the station take again each one that no run has counted
    #[arg(long, requires = "witness")]
    resend: bool,
    /// The folder of each other machine that has had its id, which shows what clients sent there
    #[arg(long, value_name = "FOLDER", num_args = 1..)]
    other: Vec<PathBuf>,
    /// State that no run has counted them, on any machine. One that has will count twice
    #[arg(long)]
    unchecked: bool,
    /// Only stop listing them
    #[arg(long, conflicts_with = "resend")]
    dismiss: bool,
    /// Only the input with this key. It can be given more than once
    #[arg(long, allow_hyphen_values = true, value_parser = parse_key::<Dropped>)]
    key: Vec<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// What the command does with one input.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Step {
    Listed,
    /// It stays listed, since a run may have counted it.
    Doubted,
    /// It stays listed, since the station will not take it.
    Refused,
    Resent,
    CountedElsewhere,
    Dismissed,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    input: DroppedInput,
    /// Otherwise a run may have counted it from this very station.
    is_lost: bool,
    now: Step,
}

impl Dropped {
    pub(super) fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        let (client, status) = connect(&self.folder)?;
        let open = |path: &PathBuf| {
            let log = StoppedLog::open(&Folder::new(path), catalog)?;
            ensure!(
                log.is_of(&status.fleet, status.station)
                    && path.canonicalize()? != self.folder.canonicalize()?,
                "{} is not the folder of another machine with this station's id",
                path.display()
            );
            Ok(log)
        };
        let mut logs: Vec<_> = self.other.iter().map(open).collect::<Result<_>>()?;
        let mut inputs = client.dropped()?;
        if !logs.is_empty() {
            let own = Folder::new(&self.folder);
            // By an earlier epoch it would seem to have seen every row that other hardware has written.
            ensure!(
                epoch_of(&own)? >= status.epoch,
                "the station has its epoch only in memory: mend its disk, and repeat this"
            );
            logs.insert(0, StoppedLog::open(&own, catalog)?);
        }
        for key in &self.key {
            let is_listed = inputs.iter().any(|it| it.key.as_ref() == Some(key));
            // One that the log has is settled, as by an earlier use of this command.
            let found = client.track(&Receipt::unanswered(0), Some(key), 0, Duration::ZERO)?;
            ensure!(
                is_listed || found.receipt.number.is_some(),
                "no input with the key {key:?} is listed"
            );
        }
        inputs.retain(|it| self.key.is_empty() || it.key.iter().any(|key| self.key.contains(key)));
        let (mut rows, limit) = (Vec::new(), || Limit::after(Some(OFFER_S)));
        for input in inputs {
            let mut now = self.step(&input, &logs)?;
            let fate = client.track(&input.receipt, None, 0, Duration::ZERO)?.fate;
            let is_lost = matches!(fate, Fate::Lost { .. });
            if now == Step::Resent {
                // No input of this command can cover it any more, and the later ones must not wait.
                let resend = || match client.resend(input.id) {
                    Err(Error::Refused(it)) if it.message == Refusal::AwaitsInput.to_string() => {
                        Err(Problem { retry: false, ..it }.into())
                    }
                    sent => sent,
                };
                match limit().persist(resend) {
                    Err(Error::Refused(problem)) if !problem.retry => {
                        remark(format!("{}: {problem}", name(&input)));
                        now = Step::Refused;
                    }
                    sent => sent
                        .with_context(|| format!("cannot send the input with {}", name(&input)))?,
                }
            }
            rows.push(Row {
                input,
                is_lost,
                now,
            });
        }
        let given_up = rows
            .iter()
            .filter(|it| matches!(it.now, Step::CountedElsewhere | Step::Dismissed));
        let ids = Vec::from_iter(given_up.map(|it| it.input.id));
        limit().persist(|| client.dismiss(&ids))?;
        match self.json {
            true => tell(serde_json::to_string(&rows)?),
            false if rows.is_empty() => tell("the station lists no dropped input"),
            false => rows.iter().for_each(|row| tell(describe(row))),
        }
        let stays = |it: &Row| matches!(it.now, Step::Listed | Step::Doubted | Step::Refused);
        Ok(verdict(!rows.iter().any(stays)))
    }

    fn step(&self, input: &DroppedInput, logs: &[StoppedLog]) -> Result<Step> {
        Ok(match (self.dismiss, self.resend, self.unchecked) {
            (true, ..) => Step::Dismissed,
            (_, false, _) => Step::Listed,
            (.., true) => Step::Resent,
            _ => match StoppedLog::was_counted_by_any(&input.receipt, logs)? {
                Some(true) => Step::CountedElsewhere,
                Some(false) => Step::Resent,
                None => Step::Doubted,
            },
        })
    }
}

fn name(input: &DroppedInput) -> String {
    (input.key.as_ref()).map_or("no known key".to_owned(), |it| format!("key {it:?}"))
}

fn describe(
    Row {
        input,
        is_lost,
        now,
    }: &Row,
) -> String {
    let key = name(input);
    let change = match (input.add, input.set.flatten()) {
        _ if let Some((total, season)) = input.total.zip(input.season) => {
            format!("total {total} of season {season}")
        }
        (Some(amount), _) => format!("{amount:+}"),
        (None, Some(value)) => format!("= {value}"),
        (None, None) => "cleared".to_owned(),
    };
    let now = match now {
        Step::Listed if input.void => ": void",
        Step::Listed if *is_lost => ": lost",
        Step::Listed => ": a run may have counted it, so compare your own total with the tally",
        Step::Doubted => {
            ": not sent, since a run may have counted it. Compare your own total with the tally"
        }
        Step::Refused => ": refused, so it stays listed",
        Step::Resent => ": sent again",
        Step::CountedElsewhere => ": dismissed, since the other machine had it counted",
        Step::Dismissed => ": dismissed",
    };
    let DroppedInput { field, run, .. } = input;
    format!("{key}: {field} {change}, dropped in run {run}{now}")
}
