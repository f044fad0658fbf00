use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use quiet_mesh_client::{Ack, Client, Delivery, Error, Fate, Receipt, Submission};
use serde::Serialize;

use super::{Limit, OFFER_S, connect, print, print_json, verdict};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "With --wait, the exit code is 1 unless a committed run has counted the input."
)]
#[command(group = clap::ArgGroup::new("change").required(true).args(["add", "set", "clear"]))]
pub struct Submit {
    /// The station's folder
    folder: PathBuf,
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
    /// The field to change [default: tally]
    #[arg(long, value_name = "NAME")]
    field: Option<String>,
    /// An idempotency key: the same command again then changes nothing [default: random]
    #[arg(long)]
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
        let (client, status) = connect(&self.folder)?;
        let submission = Submission {
            field: self.field,
            add: self.add,
            set: (self.clear || self.set.is_some()).then_some(self.set),
            key: self.key,
            ..Submission::default()
        };
        let mut delivery = match self.receipt {
            Some(receipt) => Delivery::resume(submission, receipt),
            None => Delivery::new(submission),
        };
        let limit = Limit::after(self.timeout);
        let offering = Limit::after(self.timeout.or((!self.wait).then_some(OFFER_S)));
        offer(&client, &mut delivery, offering)
            .map_err(|error| advise(error, "not acknowledged", &delivery))?;
        if let Some(ack) = delivery.ack().filter(|_| !self.json && !delivery.is_over()) {
            let (station, run) = (status.station, ack.first_run);
            let saved = if ack.repeat { "already had" } else { "saved" };
            print(format!(
                "station {station} {saved} the input: run {run} is the first that can count it"
            ))?;
        }
        // A repeat may have been counted long ago.
        if delivery.ack().is_some_and(|ack| ack.repeat) && delivery.fate().is_none() {
            offer(&client, &mut delivery, offering)
                .map_err(|error| advise(error, "not counted", &delivery))?;
        }
        while self.wait && !delivery.is_over() {
            (limit.persist(|| step(&client, &mut delivery, limit.left())))
                .map_err(|error| advise(error.into(), "not counted", &delivery))?;
            if limit.left().is_zero() {
                break;
            }
        }
        match self.json {
            true => print_json(&Printed {
                key: delivery.key(),
                ack: delivery.ack(),
                fate: delivery.fate(),
            })?,
            false => print(describe(&delivery))?,
        }
        let is_counted = matches!(delivery.fate(), Some(Fate::Counted { .. }));
        Ok(verdict(is_counted || !self.wait && !delivery.is_over()))
    }
}

/// Goes on until the station holds the input, or has the last word on it.
fn offer(client: &Client, delivery: &mut Delivery, limit: Limit) -> Result<()> {
    limit.persist(|| step(client, delivery, Duration::ZERO))?;
    while delivery.ack().is_none() && !delivery.is_over() {
        let is_late = delivery.receipt().is_some() && limit.left().is_zero();
        ensure!(
            !is_late,
            "the station has restarted, and has yet to catch up"
        );
        limit.persist(|| step(client, delivery, limit.left()))?;
    }
    Ok(())
}

/// Advances the delivery, and tells what it has found.
fn step(client: &Client, delivery: &mut Delivery, wait: Duration) -> Result<(), Error> {
    let excluded_from = |delivery: &Delivery| match delivery.fate() {
        Some(Fate::Waiting { excluded_from, .. }) => excluded_from.clone(),
        _ => Vec::new(),
    };
    let (known, was_held) = (excluded_from(delivery), delivery.ack().is_some());
    client.advance(delivery, wait)?;
    // A run that the station learns of late goes into the middle of the list.
    for run in excluded_from(delivery)
        .iter()
        .filter(|it| !known.contains(it))
    {
        eprintln!("run {run} excluded the station; waiting for a later run");
    }
    if was_held && delivery.ack().is_none() {
        eprintln!("the input was lost with the station's disk; sending it again");
    }
    Ok(())
}

/// Says how to go on, unless the station has refused for good.
fn advise(error: anyhow::Error, standing: &str, delivery: &Delivery) -> anyhow::Error {
    let options = options(delivery);
    match error.downcast_ref() {
        Some(Error::Refused(problem)) if !problem.retry => error.context("refused"),
        _ => error.context(format!(
            "{standing}, but safe to offer again with {options}"
        )),
    }
}

/// What goes on with this delivery.
fn options(delivery: &Delivery) -> String {
    let receipt = delivery.resume_with().map(|it| format!(" --receipt {it}"));
    format!("--key {:?}{}", delivery.key(), receipt.unwrap_or_default())
}

fn describe(delivery: &Delivery) -> String {
    match delivery.fate() {
        Some(Fate::Counted { run }) => format!("run {run} counted it"),
        Some(Fate::Unknown { run }) => format!(
            "the station's records of it went with its disk: compare your own total with what \
             run {run} counted (`quiet-mesh result --run {run} --json`)"
        ),
        _ => format!(
            "no run has counted it yet. To follow it, repeat this with --wait {}",
            options(delivery)
        ),
    }
}
