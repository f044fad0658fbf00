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

/// Names the place before the report `next`. Its digest is of all the reports before that, so no archive that
/// lacks one of them has the same place.
pub(crate) fn cursor(store: &Store, next: usize) -> Result<(usize, String)> {
    let Some(last) = next.checked_sub(1) else {
        return Ok((0, String::new()));
    };
    let digest = match store.get(&digest_name(last))? {
        Some(digest) => Some(digest),
        // An earlier release kept none, and named a place by its last report.
        None => read(store, last, 1)?.first().map(|it| digest_after("", it)),
    };
    Ok((next, digest.unwrap_or_default()))
}

/// The number of the report after a [`cursor`], or 0 if that is not of this archive.
pub(crate) fn place(store: &Store, named: (usize, String)) -> Result<usize> {
    let is_ours = !named.1.is_empty() && cursor(store, named.0)? == named;
    Ok(if is_ours { named.0 } else { 0 })
}

pub(crate) fn append(store: &Store, reports: &[RunReport], station_cursor: &str) -> Result<()> {
    let (len, _) = end(store)?;
    let (mut digest, mut entries) = (cursor(store, len)?.1, Vec::new());
    for (number, report) in (len..).zip(reports) {
        digest = digest_after(&digest, report);
        entries.extend([
            (name(number), json!(report)),
            (digest_name(number), json!(digest)),
        ]);
    }
    entries.push((END.into(), json!([len + reports.len(), station_cursor])));
    store.change(entries)
}

fn digest_after(earlier: &str, report: &RunReport) -> String {
    blake3::hash(format!("{earlier}{}", json!(report)).as_bytes()).to_string()
}

fn digest_name(number: usize) -> String {
    format!("digest/{number:010}")
}

fn name(number: usize) -> String {
    format!("report/{number:010}")
}

#[test]
fn no_place_is_in_two_archives_that_differ_before_it() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let archive = |name: &str, runs: [Run; 2]| {
        let store = Store::open(&folder.path().join(name))?;
        let reports = runs.map(|run| RunReport::without_outcome(0, run, RunStatus::NoRecord));
        append(&store, &reports, "0").map(|()| store)
    };
    let named = cursor(&archive("first", [1, 3])?, 2)?;
    assert_eq!(place(&archive("same", [1, 3])?, named.clone())?, 2);
    assert_eq!(place(&archive("other", [2, 3])?, named)?, 0);
    Ok(())
}
