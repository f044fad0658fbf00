//! The numbers that the rows of a table get, and what other files may call them.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail};
use quiet_mesh_core::StationId;

use super::table::columns::{ID, NAME};
use super::table::{Column, Row, Table};
use super::text::numbers::{self, label};
use super::text::quote;

/// Which numbers may serve as the stations' ids.
#[derive(Clone, Copy, PartialEq)]
pub enum Ids {
    /// 0 to N-1, since results name stations by them.
    FromZero,
    /// Any. Those under N are kept, and the others take the numbers left over, as listed.
    Any,
    /// The same for rows that follow so many others, unless the file numbers them from 0.
    After(u32),
}

impl Ids {
    /// Each row's place on the roster.
    pub fn numbering(self, table: &Table) -> Result<Vec<StationId>> {
        let Some(mut ids) = numeric(table, ID)? else {
            if self == Ids::FromZero && !table.has(NAME) {
                table.require(&[ID])?;
            }
            return Ok((0..).take(table.len()).collect());
        };
        // As few stations as can be are renumbered, so that no user's id comes to mean another.
        let count = ids.len() as u32;
        let first = match self {
            Ids::After(first) if ids.iter().any(|&it| it >= count) => first,
            _ => 0,
        };
        let last = first + count - 1;
        let taken: HashSet<u32> = ids.iter().copied().collect();
        let free = (first..=last).filter(|id| !taken.contains(id));
        let high = table
            .rows()
            .zip(&mut ids)
            .filter(|it| !(first..=last).contains(it.1));
        for (nth, ((row, id), new)) in high.zip(free).enumerate() {
            let (cell, line) = (row.at(ID), row.line);
            if self == Ids::FromZero {
                bail!(
                    "{cell}: {id} is too high: the ids of {count} stations run from 0 to {last}; \
                     to keep other numbers, call the column `name`"
                );
            } else if nth == 0 && first > 0 {
                table.file.warn(format!(
                    "the new stations are numbered {first} to {last}, so other ids take the free \
                     numbers: {id} on line {line} is station {new}"
                ));
            } else if nth == 0 {
                table.file.warn(format!(
                    "stations are numbered 0 to {last}, so higher ids take the free numbers: \
                     {id} on line {line} is station {new}"
                ));
            }
            *id = new;
        }
        Ok(ids.into_iter().map(|id| id as StationId).collect())
    }
}

fn check_unique(table: &Table, column: Column) -> Result<()> {
    let mut lines = HashMap::new();
    for row in table.rows().filter(|row| !row.text(column).is_empty()) {
        if let Some(first) = lines.insert(label(row.text(column)), row.line) {
            let (cell, text) = (row.at(column), quote(row.text(column)));
            bail!("{cell}: {text} is a duplicate of line {first}");
        }
    }
    Ok(())
}

/// Each row's id as a number, or `None` when the ids are missing or are names. Among hex ids a few
/// are all digits, while among numbers a word is a slip.
pub fn numeric(table: &Table, column: Column) -> Result<Option<Vec<u32>>> {
    check_unique(table, column)?;
    if table.texts(column).all(str::is_empty) {
        return Ok(None);
    } else if let Some(row) = table.rows().find(|row| row.text(column).is_empty()) {
        bail!("{}: the cell is empty", row.at(column));
    } else if 2 * table.texts(column).filter_map(numbers::id).count() <= table.len() {
        return Ok(None);
    }
    let slip = |text| {
        let why = numbers::whole(text).err();
        let why = why.as_deref().unwrap_or("is not a number");
        format!("{why}; if the ids are names, call the column `name`")
    };
    let number = |row| {
        Row::parse(row, column, |text| {
            numbers::id(text).ok_or_else(|| slip(text))
        })
    };
    table.rows().map(|row| number(row).map(Some)).collect()
}

/// What each station may be called: its id, then its name.
pub fn labels(table: &Table, numbers: &[StationId]) -> Result<HashMap<String, StationId>> {
    check_unique(table, NAME)?;
    let (mut by_label, mut clash) = (HashMap::new(), None);
    for column in [ID, NAME] {
        for (row, &id) in table.rows().zip(numbers) {
            let text = row.text(column);
            if !text.is_empty() && *by_label.entry(label(text)).or_insert(id) != id {
                clash.get_or_insert((row.line, quote(text)));
            }
        }
    }
    if let Some((line, name)) = clash {
        table.file.warn(format!(
            "the name {name} on line {line} is another station's id, and means that id in the other files"
        ));
    }
    if by_label.keys().all(|label| label.parse::<u32>().is_err()) {
        by_label.extend(numbers.iter().map(|&id| (id.to_string(), id)));
    }
    Ok(by_label)
}
