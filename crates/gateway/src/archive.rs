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

pub(crate) fn append(store: &Store, reports: &[RunReport], cursor: &str) -> Result<()> {
    let (len, _) = end(store)?;
    let entries = (len..).map(name).zip(reports.iter().map(|it| json!(it)));
    store.change(entries.chain([(END.into(), json!([len + reports.len(), cursor]))]))
}

fn name(number: usize) -> String {
    format!("report/{number:010}")
}
