//! Headings that only look like a station's id or name.
//!
//! To a surveyor a `Station` is the source of a receiver's corrections, and a `Rover` is the receiver.

use std::collections::HashSet;

use anyhow::Result;

use super::columns::{Column, ID, NAME};
use super::rows::Table;
use crate::files::text::fold;

/// A heading with one of these parts shows that the file has a receiver's notes on its corrections.
const CORRECTIONS: [&str; 5] = ["correction", "corrage", "dgps", "differential", "baseline"];

/// Skips each column that was taken for the id or the name by another heading, and cannot be that.
pub(super) fn skip_false_ones(table: &mut Table) -> Result<()> {
    for (key, other) in [(ID, NAME), (NAME, ID)] {
        while let Some(why) = doubt(table, key, other) {
            table.skip(key, why)?;
        }
    }
    Ok(())
}

fn doubt(table: &Table, key: Column, other: Column) -> Option<&'static str> {
    let values = |it| HashSet::<_>::from_iter(table.texts(it).filter(|it| !it.is_empty())).len();
    let (heading, count) = (table.heading(key), values(key));
    let is_of_corrections = |it: &str| CORRECTIONS.iter().any(|part| fold(it).contains(part));
    let is_source =
        heading.starts_with("station") && table.other_headings().any(|it| is_of_corrections(it.1));
    // Without another key, repeats may be those of a track, which must be refused.
    let is_spare = values(other) == table.len();
    match () {
        () if count == 0 || heading == key.name => None,
        () if is_source && (is_spare || count == 1) => {
            Some("it gives the source of the receiver's corrections")
        }
        () if is_spare && 2 * count <= table.len() => Some("most rows share its values"),
        () => None,
    }
}
