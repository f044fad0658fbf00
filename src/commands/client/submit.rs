use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use quiet_mesh_client::{
    Ack, Client, Delivery, Error, Fate, Receipt, RecordFate, Run, StationId, Submission, Total,
    TotalFate, TotalReport,
};
use serde::Serialize;

use super::{
    Limit, OFFER_S, connect_asking, connect_within, key_option, last_one_counts, parse_key, record,
    remark, tell, verdict,
};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "With --wait, the exit code is 1 unless a committed run has counted the input, or base camp has saved the record."
)]
#[command(mut_args = last_one_counts)]
#[command(group = clap::ArgGroup::new("change").required(true).args(["total", "add", "set", "clear", "record"]))]
pub struct Submit {
    /// The station's folder
    folder: PathBuf,
    /// Raise a tally to all that its only writer has counted in the season. A repeat changes nothing
    #[arg(long, value_name = "COUNT", allow_negative_numbers = true, conflicts_with_all = ["key", "receipt"])]
    total: Option<u32>,
    /// The season that the total is of [default: 0, the first]
    #[arg(long, value_name = "N", conflicts_with_all = ["add", "set", "clear"])]
    season: Option<u32>,
    /// After an addition or a correction: the revision of the tally that the total counts on from, as a refusal gives it
    #[arg(long, value_name = "N", requires = "total", conflicts_with_all = ["add", "set", "clear", "record"])]
    revision: Option<u32>,
    /// Add to a tally. A negative amount corrects it
    #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
    add: Option<i64>,
    /// Replace a reading, such as `priority`
    #[arg(
        long,
        value_name = "VALUE",
        requires = "field",
        allow_negative_numbers = true
    )]
    set: Option<u32>,
    /// Put a reading back to not set
    #[arg(long, requires = "field")]
    clear: bool,
    /// Send this file to base camp, in a fleet with reports. It is at most 64 KiB, and always safe to repeat
    #[arg(long, value_name = "FILE", conflicts_with_all = ["field", "receipt", "season"])]
    record: Option<PathBuf>,
    /// The field to change [default: tally]
    #[arg(long, value_name = "NAME")]
    field: Option<String>,
    /// An idempotency key: the same command again then changes nothing, while the rover's disk or this machine's notes last [default: random, or a hash of the record]
    #[arg(long, allow_hyphen_values = true, value_parser = parse_key::<Submit>)]
    key: Option<String>,
    /// Go on with an earlier submit: send the input again only if it is lost
    #[arg(long, requires = "key")]
    receipt: Option<Receipt>,
    /// Wait until a committed run counts the input, and send it again if a disk loses it
    #[arg(long)]
    wait: bool,
    /// Give up after this long [default: 30, or no limit with --wait]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u64>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Printed<'a> {
    key: &'a str,
    #[serde(flatten)]
    ack: Option<Ack>,
    #[serde(flatten)]
    fate: Option<&'a Fate>,
}

impl Submit {
    pub(super) fn run(self) -> Result<ExitCode> {
        let limit = Limit::after(self.timeout);
        let offering = Limit::after(self.timeout.or((!self.wait).then_some(OFFER_S)));
        if let Some(total) = self.total {
            return self.send_total(total, offering, limit);
        }
        if let Some(file) = &self.record {
            let record = record::read(file, self.key)?;
            let (client, _) = connect_within(&self.folder, offering)?;
            let report = record::send(&client, &record, offering, self.wait.then_some(limit))?;
            tell(match self.json {
                true => serde_json::to_string(&report)?,
                false => record::describe(&report).to_owned(),
            });
            return Ok(verdict(!self.wait || report.fate == RecordFate::Delivered));
        }
        let has_key = self.key.is_some();
        let submission = Submission {
            field: self.field,
            add: self.add,
            set: (self.clear || self.set.is_some()).then_some(self.set),
            key: self.key,
            ..Submission::default()
        };
        let mut delivery = match self.receipt {
            Some(receipt) => Delivery::resume(submission, receipt),
            // A random key is printed for a repeat, so it is noted as a chosen one is.
            None => Delivery::new(submission).noted(),
        };
        let (client, status) =
            connect_asking(&self.folder, offering, |it| it.status_for(&mut delivery))?;
        if !has_key {
            remark(format!("offering the input with {}", options(&delivery)));
        }
        let mut errand = Errand {
            client,
            delivery,
            station: status.station,
            json: self.json,
            wait: self.wait,
        };
        (errand.offer(offering)).map_err(|it| advise(it, "not acknowledged", &errand.delivery))?;
        if let Some(why) = errand.delivery.unnoted().filter(|_| has_key) {
            let options = options(&errand.delivery);
            remark(format!(
                "warning: cannot note the key in {why}. Set XDG_STATE_HOME, or repeat this only with {options}"
            ));
        }
        match errand.follow(offering, limit) {
            // The input is not refused, and may yet count.
            Err(error) if is_shut_out(&error) && errand.delivery.receipt().is_some() => {
                remark(error)
            }
            end => end.map_err(|it| advise(it, "not counted", &errand.delivery))?,
        }
        let delivery = &errand.delivery;
        tell(match self.json {
            true => serde_json::to_string(&Printed {
                key: delivery.key(),
                ack: delivery.ack(),
                fate: delivery.fate(),
            })?,
            false => describe(delivery, &self.folder),
        });
        let is_counted = matches!(delivery.fate(), Some(Fate::Counted { .. }));
        Ok(verdict(is_counted || !self.wait && !delivery.is_over()))
    }

    fn send_total(self, total: u32, offering: Limit, limit: Limit) -> Result<ExitCode> {
        let total = Total {
            total,
            season: self.season.unwrap_or(0),
            revision: self.revision.unwrap_or(0),
            field: self.field,
        };
        let (client, status) = connect_within(&self.folder, offering)?;
        let send = |limit: Limit, wait: fn(Limit) -> Duration| {
            let sent = limit.persist(|| client.send_total(&total, wait(limit)));
            sent.map_err(|error| {
                let is_refusal = matches!(&error, Error::Refused(it) if !it.retry);
                anyhow::Error::from(error).context(match is_refusal {
                    true => "refused",
                    false => "not counted, but safe to repeat",
                })
            })
        };
        let mut report = send(offering, |_| Duration::ZERO)?;
        if !self.json {
            let (station, tally) = (status.station, report.tally);
            tell(match tally > total.total {
                true => format!(
                    "station {station} keeps its tally of {tally}, since a total never lowers one. To correct it, give --add a negative amount"
                ),
                false => format!("station {station} saved the total, and holds a tally of {tally}"),
            });
        }
        while self.wait && report.fate == TotalFate::Waiting && !limit.left().is_zero() {
            report = send(limit, Limit::left)?;
        }
        tell(match (self.json, report) {
            (true, _) => serde_json::to_string(&report)?,
            (
                _,
                TotalReport {
                    fate: TotalFate::Waiting,
                    ..
                },
            ) => "no run has counted it yet. To follow it, repeat this with --wait".to_owned(),
            (
                _,
                TotalReport {
                    run: Some(run),
                    counted,
                    ..
                },
            ) => format!("run {run} counted {counted}"),
            _ => "there is nothing to count".to_owned(),
        });
        Ok(verdict(!self.wait || report.fate == TotalFate::Counted))
    }
}

/// A delivery whose every step is told, so that its user can go on wherever it is cut short.
struct Errand {
    client: Client,
    delivery: Delivery,
    station: StationId,
    json: bool,
    wait: bool,
}

impl Errand {
    /// Goes on until the station holds the input, or has the last word on it.
    fn offer(&mut self, limit: Limit) -> Result<()> {
        limit.persist(|| self.step(Duration::ZERO))?;
        while self.delivery.ack().is_none() && !self.delivery.is_over() {
            let is_unsettled = matches!(self.delivery.fate(), Some(Fate::Waiting { .. }));
            ensure!(
                !(is_unsettled && limit.left().is_zero()),
                "the station's disk does not have the input, and no run has shown yet whether it is lost"
            );
            limit.persist(|| self.step(limit.left()))?;
        }
        Ok(())
    }

    fn follow(&mut self, offering: Limit, limit: Limit) -> Result<()> {
        // A repeat may have been counted long ago.
        if self.delivery.ack().is_some_and(|ack| ack.repeat) && self.delivery.fate().is_none() {
            self.offer(offering)?;
        }
        while self.wait && !self.delivery.is_over() {
            limit.persist(|| self.step(limit.left()))?;
            if limit.left().is_zero() {
                break;
            }
        }
        Ok(())
    }

    /// Advances the delivery, and tells what it has found.
    fn step(&mut self, wait: Duration) -> Result<(), Error> {
        let (known, was_held) = (self.excluded_from(), self.delivery.ack().is_some());
        self.client.advance(&mut self.delivery, wait)?;
        // A run that the station learns of late goes into the middle of the list.
        for run in self.excluded_from().iter().filter(|it| !known.contains(it)) {
            remark(format!(
                "run {run} excluded the station; waiting for a later run"
            ));
        }
        match self.delivery.ack() {
            None if was_held => {
                remark("the input was lost with the station's disk; sending it again")
            }
            Some(ack) if !was_held && !self.delivery.is_over() => self.tell_ack(&ack),
            _ => {}
        }
        Ok(())
    }

    fn tell_ack(&self, ack: &Ack) {
        let (station, run) = (self.station, ack.first_run);
        let saved = if ack.repeat { "already had" } else { "saved" };
        if self.wait {
            let options = options(&self.delivery);
            remark(format!("if this is cut short, repeat it with {options}"));
        }
        if !self.json {
            tell(format!(
                "station {station} {saved} the input: run {run} is the first that can count it"
            ));
        }
    }

    fn excluded_from(&self) -> Vec<Run> {
        match self.delivery.fate() {
            Some(Fate::Waiting { excluded_from, .. }) => excluded_from.clone(),
            _ => Vec::new(),
        }
    }
}

fn is_shut_out(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(it)) if it.error == "shut-out")
}

/// Says how to go on, unless the station has refused for good.
fn advise(error: anyhow::Error, standing: &str, delivery: &Delivery) -> anyhow::Error {
    let options = options(delivery);
    match error.downcast_ref() {
        Some(Error::Refused(problem))
            if !problem.retry
                && let Some(date) = problem.resend.as_ref().and_then(|it| it.date.as_ref()) =>
        {
            let key = key_option(delivery.key());
            anyhow!(
                "refused: the station has lost keys, and this machine's notes cannot show that this one is new. If it is, offer it with {key} --receipt {date}"
            )
        }
        Some(Error::Refused(problem)) if !problem.retry => error.context("refused"),
        _ => error.context(format!(
            "{standing}, but safe to offer again with {options}"
        )),
    }
}

/// What goes on with this delivery.
fn options(delivery: &Delivery) -> String {
    let receipt = delivery.resume_with().map(|it| format!(" --receipt {it}"));
    key_option(delivery.key()) + &receipt.unwrap_or_default()
}

fn describe(delivery: &Delivery, folder: &Path) -> String {
    match delivery.fate() {
        Some(Fate::Counted { run }) => format!("run {run} counted it"),
        Some(Fate::Unknown { run }) => format!(
            "a lost disk or other hardware may have had it counted: compare your own total with what \
             run {run} counted (`quiet-mesh result {} --run {run} --json`)",
            shell_words::quote(&folder.to_string_lossy())
        ),
        _ => format!(
            "no run has counted it yet. To follow it, repeat this with --wait {}",
            options(delivery)
        ),
    }
}
