//! JSON objects as rows that know their lines.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, anyhow};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use super::delimited::tidy;
use super::table::Cells;
use super::text::{error_at, fold};

/// The most names that a file's properties may have between them.
const MAX_PROPERTIES: usize = 256;

pub(super) type Properties = Map<String, Value>;

pub(super) fn whole_file<'a, T: Deserialize<'a>>(path: &Path, text: &'a str) -> Result<T> {
    serde_json::from_str(text).map_err(|error| {
        let kind = if error.is_data() {
            ""
        } else {
            " is not valid JSON"
        };
        anyhow!("{}{kind}: {error}", path.display())
    })
}

/// Parses `raw`, which are slices of `text` in order, and gives each its line.
pub(super) fn items<T: DeserializeOwned>(
    path: &Path,
    text: &str,
    raw: &[&RawValue],
) -> Result<Vec<(usize, T)>> {
    let (mut line, mut counted) = (1, 0);
    let mut items = Vec::new();
    for item in raw {
        let offset = item.get().as_ptr().addr() - text.as_ptr().addr();
        line += text[counted..offset].matches('\n').count();
        counted = offset;
        let parsed = serde_json::from_str(item.get()).and_then(serde_json::from_value);
        items.push((line, parsed.map_err(|error| error_at(path, line, error))?));
    }
    Ok(items)
}

pub(super) fn cell(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => tidy(text),
        other => other.to_string(),
    }
}

/// A column for each key, whatever its letter case in each row. Two spellings that differ in one
/// row are two columns, which a table refuses if it reads them.
pub(super) fn cells(path: &Path, objects: Vec<(usize, Properties)>) -> Result<Cells> {
    let mut headings = Vec::new();
    let mut indices = HashMap::new();
    let (mut rows, mut clashes) = (Vec::new(), Vec::new());
    for (line, object) in objects {
        let mut row = Vec::new();
        for (key, value) in object {
            let index = *indices.entry(fold(&key)).or_insert_with(|| {
                headings.push(key);
                headings.len() - 1
            });
            if index == MAX_PROPERTIES {
                return Err(error_at(
                    path,
                    line,
                    format!("over {MAX_PROPERTIES} properties"),
                ));
            }
            row.resize(row.len().max(index + 1), String::new());
            let text = cell(&value);
            if row[index].is_empty() {
                row[index] = text;
            } else if !text.is_empty() && text != row[index] {
                clashes.push(index);
            }
        }
        rows.push((line, row));
    }
    clashes.sort_unstable();
    clashes.dedup();
    headings.extend(Vec::from_iter(
        clashes.iter().map(|&it| headings[it].clone()),
    ));
    Ok(Cells {
        header_line: rows.first().map_or(1, |&(line, _)| line),
        headings,
        rows,
        ..Cells::default()
    })
}
