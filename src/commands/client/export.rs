//! Outcomes as a table.

use anyhow::Result;
use quiet_mesh_client::RunReport;
use quiet_mesh_core::StationId;
use serde::Deserialize;
use serde_json::Value;

use super::names::Names;
use super::print;
use crate::commands::terminal::as_text;

const FIXED: [&str; 6] = [
    "station", "run", "status", "learned", "end_slot", "excluded",
];

/// These follow the results' columns: `stale` only if it is true, and the names if the roster has any.
const STARTED_AT: &str = "started_at";
const STALE: &str = "stale";
const EXCLUDED_NAMES: &str = "excluded_names";

pub(super) fn print_csv(reports: &[RunReport], names: &Names) -> Result<()> {
    Ok(print(csv(reports, names)?.trim_end_matches('\n'))?)
}

/// One row a run, with a column for each value of the results. A learned result fills the same
/// columns as a committed one, and says so in `learned`.
fn csv(reports: &[RunReport], names: &Names) -> Result<String> {
    let rows = Vec::from_iter(reports.iter().map(|report| cells(report, names)));
    let mut header: Vec<(Group, &str)> = FIXED.map(|name| (Group::Fixed, name)).into();
    for (group, name, _) in rows.iter().flatten() {
        if !header.contains(&(*group, name)) {
            header.push((*group, name));
        }
    }
    header.sort_by_key(|(group, _)| *group);
    let mut table = csv::Writer::from_writer(Vec::new());
    table.write_record(header.iter().map(|(_, name)| as_text(name)))?;
    for row in &rows {
        table.write_record(header.iter().map(|&column| {
            let cell = row.iter().find(|it| (it.0, &*it.1) == column);
            cell.map_or("", |it| &it.2)
        }))?;
    }
    Ok(String::from_utf8(table.into_inner()?)?)
}

/// Columns, from left to right.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Fixed,
    Result,
    Time,
    Names,
}

fn cells(report: &RunReport, names: &Names) -> Vec<(Group, String, String)> {
    let (excluded, result) = report.decision().unzip();
    let excluded = excluded.unwrap_or_default();
    let fixed = [
        report.station.to_string(),
        report.run.to_string(),
        report.status.to_string(),
        report.learned.is_some().to_string(),
        report.end_slot.map(|it| it.to_string()).unwrap_or_default(),
        ids(excluded),
    ];
    let fixed = FIXED.into_iter().zip(fixed);
    let mut cells = Vec::from_iter(fixed.map(|(name, text)| (Group::Fixed, name.to_owned(), text)));
    let started_at = report.started_at.map(|it| format!("{it:.3}"));
    cells.push((
        Group::Time,
        STARTED_AT.into(),
        started_at.unwrap_or_default(),
    ));
    cells.extend(
        report
            .stale
            .then(|| (Group::Time, STALE.into(), "true".into())),
    );
    let mut name = |column: String, ids: &[StationId]| {
        let each = |&id: &StationId| names.of(id).map_or(format!("#{id}"), str::to_owned);
        let text = Vec::from_iter(ids.iter().map(each)).join("; ");
        cells.extend(
            names
                .are_given()
                .then(|| (Group::Names, column, as_text(&text))),
        );
    };
    name(EXCLUDED_NAMES.into(), excluded);
    let values = result.map(columns).unwrap_or_default();
    for (column, value) in &values {
        if column == "coordinator" || column.ends_with(".station") || column.starts_with("sites") {
            name(
                format!("{column}_name"),
                StationId::deserialize(*value).ok().as_slice(),
            );
        }
    }
    for (column, value) in values {
        let is_taken =
            FIXED.contains(&&*column) || [STARTED_AT, STALE, EXCLUDED_NAMES].contains(&&*column);
        let column = if is_taken {
            format!("result.{column}")
        } else {
            column
        };
        let text = match value {
            Value::Null => String::new(),
            Value::String(text) => as_text(text),
            value => value.to_string(),
        };
        cells.push((Group::Result, column, text));
    }
    cells
}

/// A result's values, with nested objects' names joined by dots.
pub(super) fn columns(result: &Value) -> Vec<(String, &Value)> {
    let Value::Object(object) = result else {
        return vec![("result".to_owned(), result)];
    };
    let mut columns = Vec::new();
    for (name, value) in object {
        match value.is_object() {
            true => {
                let inner = self::columns(value).into_iter();
                columns.extend(inner.map(|(inner, value)| (format!("{name}.{inner}"), value)));
            }
            false => columns.push((name.clone(), value)),
        }
    }
    columns
}

/// The first of `all`, and how many more there are.
pub(super) fn some_ids(all: &[StationId]) -> String {
    const SHOWN: usize = 20;
    match all.len() {
        0 => "none".to_owned(),
        1..=SHOWN => ids(all),
        count => format!("{} and {} more", ids(&all[..SHOWN]), count - SHOWN),
    }
}

fn ids(ids: &[StationId]) -> String {
    let ids: Vec<String> = ids.iter().map(StationId::to_string).collect();
    ids.join(" ")
}

#[cfg(test)]
mod tests {
    use quiet_mesh_client::{Decision, RunStatus};
    use serde_json::json;

    use super::*;

    #[test]
    fn a_table_has_every_value_marks_what_is_learned_and_holds_no_formula() {
        let report = |run, status| RunReport::without_outcome(3, run, status);
        let committed = RunReport {
            end_slot: Some(9),
            excluded: Some(vec![7, 9]),
            result: Some(
                json!({"run": -1, "mean": {"depth": 2.5}, "=note": "=1+1", "top": [1, 2]}),
            ),
            ..report(0, RunStatus::Committed)
        };
        let learned = Some(Decision {
            excluded: vec![3],
            result: json!({"run": 4, "min": null}),
        });
        let missed = RunReport {
            learned,
            ..report(1, RunStatus::NoRecord)
        };
        assert_eq!(
            csv(&[committed, missed], &Names(Vec::new())).unwrap(),
            "station,run,status,learned,end_slot,excluded,'=note,mean.depth,result.run,top,min,started_at\n\
             3,0,committed,false,9,7 9,'=1+1,2.5,-1,\"[1,2]\",,\n\
             3,1,no-record,true,,3,,,4,,,\n"
        );
    }
}
