//! JSON objects as rows that know their lines.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, anyhow, bail};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::files::table::Cells;
use crate::files::text::{Source, fold, tidy};

/// The most names that a file's properties may have between them.
const MAX_PROPERTIES: usize = 256;

pub type Properties = Map<String, Value>;

pub fn whole_file<'a, T: Deserialize<'a>>(file: &Source, text: &'a str) -> Result<T> {
    serde_json::from_str(text).map_err(|error| match error.is_data() {
        true => anyhow!("{file}: {error}"),
        false => anyhow!("{file} is not valid JSON: {error}"),
    })
}

/// Parses `raw`, which are slices of `text` in order, and gives each its line.
pub fn items<T: DeserializeOwned>(
    file: &Source,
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
        items.push((line, parsed.map_err(|error| file.error(line, error))?));
    }
    Ok(items)
}

pub fn cell(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => tidy(text),
        other => other.to_string(),
    }
}

/// A column for each key, whatever its letter case in each row. Two spellings that differ in one
/// row are two columns, which a table refuses if it reads them.
pub fn cells(file: &Source, objects: Vec<(usize, Properties)>) -> Result<Cells> {
    let mut headings = Vec::new();
    let mut indices = HashMap::new();
    let (mut rows, mut clashes) = (Vec::new(), BTreeSet::new());
    for (line, object) in objects {
        let mut row = Vec::new();
        for (key, value) in object {
            let index = *indices.entry(fold(&key)).or_insert_with(|| {
                headings.push(key);
                headings.len() - 1
            });
            if index == MAX_PROPERTIES {
                bail!("{}: over {MAX_PROPERTIES} properties", file.line(line));
            }
            row.resize(row.len().max(index + 1), String::new());
            let text = cell(&value);
            if row[index].is_empty() {
                row[index] = text;
            } else if !text.is_empty() && text != row[index] {
                clashes.insert(index);
            }
        }
        rows.push((line, row));
    }
    for index in clashes {
        headings.push(headings[index].clone());
    }
    Ok(Cells {
        header_line: rows.first().map_or(1, |&(line, _)| line),
        headings,
        rows,
        ..Cells::default()
    })
}
