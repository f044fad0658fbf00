//! A decimal comma makes two cells of one, and pushes the row's numbers a column on.

use std::collections::BTreeSet;

use anyhow::{Result, bail};

use super::columns::NAME;
use super::rows::{Row, Table, is_notes};
use crate::files::text::quote;

/// Such a row has two whole numbers side by side, and a number just past the last that is read.
pub fn check(table: &Table) -> Result<()> {
    let decimals = table.indices.iter().filter(|it| it.0.has_decimals);
    let last = decimals.map(|&(_, index)| index).max();
    let Some(last) = last.filter(|_| table.cells.split_at_commas) else {
        return Ok(());
    };
    let is_plain = |index| (table.indices.iter()).any(|it| it.1 == index && !it.0.has_decimals);
    let has_halves = |row: Row, index: usize| {
        !is_plain(index)
            && row.cell(last + 1).parse::<f64>().is_ok()
            && row.cell(index).parse::<i64>().is_ok()
            && row.cell(index + 1).parse::<u64>().is_ok()
    };
    let refuse = |row: Row, index: usize, sign, cure| {
        let number = quote(&row.cells[index..index + 2].join(","));
        bail!(
            "{row}: {sign}, so {number} may be one number; \
             decimal commas need semicolons between the cells, or else {cure}"
        )
    };
    let lengths = table.rows().map(|row| row.cells.len());
    let shortest = lengths.fold(table.cells.headings.len(), usize::min);
    for row in table.rows().filter(|row| row.cells.len() > shortest) {
        if let Some(index) = (0..=last).find(|&it| has_halves(row, it)) {
            let sign = "the row is longer than others";
            return refuse(row, index, sign, "give every row all its commas");
        }
    }
    let has_point = |row: Row| row.cells.iter().take(last + 2).any(|it| it.contains('.'));
    let is_split = |&index: &usize| {
        let is_halved = |row| has_halves(row, index) && !has_point(row);
        table.rows().all(is_halved) && has_fractions(table, index + 1, last + 1)
    };
    if let Some(row) = table.rows().next()
        && let Some(index) = (0..=last).find(is_split)
    {
        let sign = "every row has what looks like a fraction";
        return refuse(row, index, sign, "give one position a decimal point");
    }
    Ok(())
}

/// Whether a column of whole numbers looks like fractions: it alone is padded with zeros, or all
/// are short while the `spare` column, which is meant for words, holds numbers that count nothing.
fn has_fractions(table: &Table, index: usize, spare: usize) -> bool {
    let cells = |index: usize| table.rows().map(move |row| row.cell(index));
    let is_name = table.index(NAME) == Some(spare);
    // Names that were fractions would repeat, which is refused in its turn.
    if index == spare && is_name {
        return false;
    }
    let numbers = BTreeSet::from_iter(cells(spare).filter_map(|it| it.parse::<i64>().ok()));
    let span = (numbers.first().zip(numbers.last())).map(|(a, b)| a.abs_diff(*b));
    let is_numbering = span == Some(table.len() as u64 - 1) && numbers.len() == table.len();
    let heading = table.cells.headings.get(spare);
    let is_for_words = is_name || heading.is_some_and(|it| is_notes(it));
    let are_short = cells(index).all(|it| it.len() <= 2) && cells(index).any(|it| it != "0");
    let is_padded = |index| cells(index).any(|it| it.len() > 1 && it.starts_with('0'));
    // A program writes its fractions to one length, or drops their last zeros.
    let are_ragged = cells(index).any(|it| it.len() == 1)
        && cells(index).any(|it| it.len() > 1 && it.ends_with('0'));
    index < spare && is_padded(index) && !is_padded(index - 1)
        || is_for_words && are_short && !are_ragged && !is_numbering
}
