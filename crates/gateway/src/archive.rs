//! Every report that the station has given, numbered as they came. Base camp thus keeps the season
//! while the rover is off, and after it has lost its disk.

use anyhow::Result;
use quiet_mesh_client::{Run, RunReport, RunStatus};
use serde_json::json;

use crate::store::Store;

const END: &str = "archive";

/// How many reports there are, and the station's cursor after the last.
pub(crate) fn end(store: &Store) -> Result<(usize, String)> {
    Ok(store.get(END)?.unwrap_or((0, "0".into())))
}

/// Up to `count` reports, from the number `from` on.
pub(crate) fn read(store: &Store, from: usize, count: usize) -> Result<Vec<RunReport>> {
    let numbers = from..from.saturating_add(count);
    numbers
        .map_while(|it| store.get(&name(it)).transpose())
        .collect()
}

/// The run of the last report of a commit.
pub(crate) fn last_commit(store: &Store) -> Result<Option<Run>> {
    for number in (0..end(store)?.0).rev() {
        let report = store.get::<RunReport>(&name(number))?;
        if let Some(report) = report.filter(|it| it.status == RunStatus::Committed) {
            return Ok(Some(report.run));
        }
    }
    Ok(None)
}

/// Names the place before the report `next`, which follows the `last`. Its digest tells it from a place in
/// another fleet's archive, or another store's.
pub(crate) fn cursor(next: usize, last: &RunReport) -> (usize, String) {
    let digest = blake3::hash(json!(last).to_string().as_bytes());
    (next, digest.to_string())
}

/// The number of the report after a [`cursor`], or 0 if that is not of this archive.
pub(crate) fn place(store: &Store, named: (usize, String)) -> Result<usize> {
    let last = read(store, named.0.saturating_sub(1), 1)?;
    let is_ours = last.first().is_some_and(|it| cursor(named.0, it) == named);
    Ok(if is_ours { named.0 } else { 0 })
}

pub(crate) fn append(store: &Store, reports: &[RunReport], cursor: &str) -> Result<()> {
    let (len, _) = end(store)?;
    let entries = (len..).map(name).zip(reports.iter().map(|it| json!(it)));
    store.change(entries.chain([(END.into(), json!([len + reports.len(), cursor]))]))
}

fn name(number: usize) -> String {
    format!("report/{number:010}")
}
