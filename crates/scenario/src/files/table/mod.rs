//! The one form into which every format is read.

pub mod columns;
mod commas;
mod keys;
pub mod notes;
mod rows;

use anyhow::{Result, bail};

pub use self::columns::{Column, Schema};
use self::notes::Note;
pub use self::rows::{Cells, Row, Table};
use crate::files::text::{Source, fold, is_among, quote, resembles, words};

impl Table {
    /// Finds the columns, and refuses cells that could be taken for others.
    pub fn new(file: &Source, schema: Schema, cells: Cells) -> Result<Self> {
        let mut table = Table::unchecked(file, schema, cells)?;
        if schema.has_positions {
            keys::skip_false_ones(&mut table)?;
        }
        let is_marked = |row: &Row| row.cell(0).starts_with('#');
        let has_plain = table.rows().any(|it| !is_marked(&it));
        if let Some(Row { line, .. }) = table.rows().find(is_marked).filter(|_| has_plain) {
            file.warn(format!(
                "line {line} starts with #, and is read as a row, as are any others like it; \
                 delete those that were struck out"
            ));
        }
        check_unread_columns(&table, schema)?;
        commas::check(&table)?;
        Ok(table)
    }
}

/// A column that looks like a slip for a missing one would change the answer if it were
/// skipped. Any other is somebody's notes.
fn check_unread_columns(table: &Table, schema: Schema) -> Result<()> {
    let missing = || schema.columns().filter(|&column| !table.has(column));
    let mut skipped = Vec::new();
    for (heading, cells) in table.unread() {
        let quoted = quote(heading);
        if let Some(Column { name, .. }) = missing().find(|it| resembles(heading, it.name)) {
            bail!(
                "{table}: no column is called {quoted}; rename it `{name}`, or `notes` to have it skipped"
            );
        }
        for Column { name, signs, .. } in missing().filter(|it| !it.signs.is_empty()) {
            let texts = cells.iter().chain([&heading]);
            let mut words = texts.flat_map(|text| words(text).chain([fold(text)]));
            if words.any(|word| is_among(&word, signs)) {
                bail!(
                    "{table}: the column {quoted} is not read, but seems to hold what `{name}` should; \
                     make it a column `{name}`, or call it `notes` to have it skipped"
                );
            }
        }
        if !schema.has_positions || Note::under(heading).is_none() {
            skipped.push(quoted);
        }
    }
    if !skipped.is_empty() {
        let skipped = skipped.join(", ");
        table.file.warn(format!("columns not read: {skipped}"));
    }
    Ok(())
}
