//! `submit --record`.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::{Client, Error, NewRecord, RecordFate, RecordReport};
use quiet_mesh_core::reports::MAX_RECORD_LEN;

use super::Limit;

pub(super) fn read(file: &Path, key: Option<String>) -> Result<NewRecord> {
    let (mut data, name) = (Vec::new(), file.display());
    let read =
        File::open(file).and_then(|it| it.take(MAX_RECORD_LEN as u64 + 1).read_to_end(&mut data));
    read.with_context(|| format!("cannot read {name}"))?;
    ensure!(
        data.len() <= MAX_RECORD_LEN,
        "{name} is too long: a record is at most {MAX_RECORD_LEN} bytes"
    );
    // A random one would make a second record of a repeat.
    let key = key.or_else(|| Some(blake3::hash(&data).to_hex()[..32].to_owned()));
    Ok(NewRecord { key, data })
}

/// Offers it until `offering` is over. With a limit to `wait` for, it goes on until base camp has it, and sends it
/// again if the rover loses it.
pub(super) fn send(
    client: &Client,
    record: &NewRecord,
    offering: Limit,
    wait: Option<Limit>,
) -> Result<RecordReport> {
    // A full queue takes runs to empty.
    let is_final = |error: &Error| matches!(error, Error::Refused(it) if it.error == "queue-full" && wait.is_none());
    let offer = || match client.send_record(record, Duration::ZERO) {
        Err(error) if is_final(&error) => Ok(Err(error)),
        answer => answer.map(Ok),
    };
    let mut report = offering
        .persist(offer)
        .flatten()
        .context("not acknowledged")?;
    while let Some(limit) =
        wait.filter(|it| report.fate != RecordFate::Delivered && !it.left().is_zero())
    {
        let news = limit.persist(|| client.send_record(record, limit.left()));
        report.fate = news.context("not delivered, but safe to repeat")?.fate;
    }
    Ok(report)
}

pub(super) fn describe(report: &RecordReport) -> &'static str {
    match report.fate {
        RecordFate::Delivered => "base camp has saved the record",
        _ => {
            "the rover has saved the record, and base camp is not known to have it. To follow it, repeat this with --wait"
        }
    }
}
