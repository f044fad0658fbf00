//! Cells whose columns are known.

use std::fmt::{self, Display};

use anyhow::{Error, Result, anyhow, bail};

use super::columns::{Column, ID, LAT, LON, NAME, NOTED_LAT, NOTED_LON, Schema};
use crate::files::text::numbers::{self, Mark};
use crate::files::text::{Source, feet, fold, is_among, quote};

/// A file split into cells, each row with its line number.
#[derive(Default)]
pub struct Cells {
    /// What stands above the header.
    pub titles: String,
    pub header_line: usize,
    pub headings: Vec<String>,
    pub rows: Vec<(usize, Vec<String>)>,

    /// The decimal mark that usually goes with the file's separator.
    pub usual_mark: Mark,
    /// Whether a decimal comma without quotation marks would have split its cell.
    pub split_at_commas: bool,
}

/// It displays as the place of its header.
pub struct Table {
    pub file: Source,
    pub(super) cells: Cells,
    pub(super) indices: Vec<(Column, usize)>,
    /// By index. Whether the heading gives feet as the unit.
    in_feet: Vec<bool>,
    mark: Mark,
}

/// One row of a [`Table`]. It displays as its place.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub table: &'a Table,
    pub line: usize,
    pub(super) cells: &'a [String],
}

impl Table {
    pub(super) fn unchecked(file: &Source, schema: Schema, cells: Cells) -> Result<Self> {
        let is_in_feet = |heading: &String| feet::strip(&fold(heading)).is_some();
        let mut table = Table {
            file: file.clone(),
            mark: cells.usual_mark,
            in_feet: cells.headings.iter().map(is_in_feet).collect(),
            cells,
            indices: Vec::new(),
        };
        for column in schema.columns().chain([NOTED_LAT, NOTED_LON]) {
            table.locate(column)?;
        }
        let decimals = table.indices.iter().filter(|it| it.0.has_decimals);
        let numbers = decimals.flat_map(|it| table.texts(it.0));
        let degrees = table.texts(LAT).chain(table.texts(LON));
        table.mark = Mark::of(numbers, degrees, table.cells.usual_mark);
        Ok(table)
    }

    /// Finds `column` under the best of its names that no earlier column has taken.
    fn locate(&mut self, column: Column) -> Result<()> {
        let headings = self.cells.headings.iter().enumerate();
        let mut found: Vec<(usize, usize)> = headings
            .filter(|&(index, _)| !self.reads(index))
            .filter_map(|(index, heading)| Some((column.rank(heading)?, index)))
            .collect();
        found.sort_unstable();
        if found.len() > 1 && found[0].0 == found[1].0 {
            bail!("{self}: there are two columns `{}`", column.name);
        }
        self.indices
            .extend(found.first().map(|&(_, index)| (column, index)));
        Ok(())
    }

    /// The heading and the filled cells of each column that is neither read, empty nor called notes.
    pub fn unread(&self) -> impl Iterator<Item = (&str, Vec<&str>)> {
        let others = self.other_headings().filter(|it| !is_notes(it.1));
        others.filter_map(|(index, heading)| {
            let cells = self.rows().map(|row| row.cell(index));
            let filled = Vec::from_iter(cells.filter(|it| !it.is_empty()));
            (!filled.is_empty()).then_some((heading, filled))
        })
    }

    /// The index and the heading of each column that is not read.
    pub fn other_headings(&self) -> impl Iterator<Item = (usize, &str)> {
        let headings = self.cells.headings.iter().map(String::as_str).enumerate();
        headings.filter(|it| !self.reads(it.0))
    }

    /// Takes the column that was found as `found` for `meant`.
    pub fn reread(&mut self, found: Column, meant: Column) {
        self.indices.retain(|it| it.0 != meant);
        (self.indices.iter_mut().filter(|it| it.0 == found)).for_each(|it| it.0 = meant);
    }

    /// Takes the column that was found as `found` for notes, says `why`, and looks for another.
    pub fn skip(&mut self, found: Column, why: &str) -> Result<()> {
        let Some(at) = self.indices.iter().position(|it| it.0.name == found.name) else {
            return Ok(());
        };
        let (column, index) = self.indices.remove(at);
        let heading = std::mem::replace(&mut self.cells.headings[index], "notes".into());
        (self.file).warn(format!("the column {} is not read: {why}", quote(&heading)));
        self.locate(column)
    }

    fn reads(&self, index: usize) -> bool {
        self.indices.iter().any(|&(_, taken)| taken == index)
    }

    pub(super) fn index(&self, column: Column) -> Option<usize> {
        let found = self.indices.iter().find(|it| it.0.name == column.name);
        found.map(|&(_, index)| index)
    }

    pub fn has(&self, column: Column) -> bool {
        self.index(column).is_some()
    }

    /// What the file calls a column, folded.
    pub fn heading(&self, column: Column) -> String {
        self.index(column)
            .map_or(String::new(), |it| fold(&self.cells.headings[it]))
    }

    /// Whether a column's heading says metres or feet.
    pub fn has_unit(&self, column: Column) -> bool {
        self.heading(column).ends_with('m') || self.is_in_feet(column)
    }

    pub fn is_in_feet(&self, column: Column) -> bool {
        self.index(column).is_some_and(|it| self.in_feet[it])
    }

    /// Whether a title, a heading or a column of units speaks of feet.
    pub fn mentions_feet(&self) -> bool {
        let mut above = self.cells.headings.iter().chain([&self.cells.titles]);
        above.any(|it| feet::are_mentioned(it))
            || (self.unread()).any(|(_, cells)| cells.iter().all(|it| feet::is_unit(it)))
    }

    pub fn require(&self, columns: &[Column]) -> Result<()> {
        match columns.iter().find(|&&column| !self.has(column)) {
            Some(it) if self.len() > 0 => bail!("{self}: the column `{}` is missing", it.name),
            _ => Ok(()),
        }
    }

    pub fn texts(&self, column: Column) -> impl Iterator<Item = &str> + Clone {
        self.rows().map(move |row| row.text(column))
    }

    pub fn len(&self) -> usize {
        self.cells.rows.len()
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> + Clone {
        self.cells.rows.iter().map(|(line, cells)| Row {
            table: self,
            line: *line,
            cells,
        })
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.file.line(self.cells.header_line).fmt(f)
    }
}

impl Display for Row<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.table.file.line(self.line).fmt(f)
    }
}

pub(super) fn is_notes(heading: &str) -> bool {
    is_among(&fold(heading), "notes note comment comments")
}

impl<'a> Row<'a> {
    /// The cell's text, which is empty if the table lacks the column.
    pub fn text(self, column: Column) -> &'a str {
        self.table.index(column).map_or("", |it| self.cell(it))
    }

    pub fn cell(self, index: usize) -> &'a str {
        self.cells.get(index).map_or("", String::as_str)
    }

    /// Parses a cell that must be filled. The parser's message follows the cell's text.
    pub fn parse<T, E: Display>(
        self,
        column: Column,
        parser: impl FnOnce(&'a str) -> Result<T, E>,
    ) -> Result<T> {
        match self.text(column) {
            "" => Err(self.error(column, "the cell is empty")),
            text => {
                parser(text).map_err(|why| self.error(column, format!("{} {why}", quote(text))))
            }
        }
    }

    /// Reads a cell that may be empty.
    pub fn optional<T>(
        self,
        column: Column,
        read: impl FnOnce(Column) -> Result<T>,
    ) -> Result<Option<T>> {
        (!self.text(column).is_empty())
            .then(|| read(column))
            .transpose()
    }

    /// Feet become metres.
    pub fn number(self, column: Column, least: f64, most: f64) -> Result<f64> {
        let index = self.table.index(column);
        let in_feet = index.is_some_and(|it| self.table.in_feet[it]);
        let unit = if in_feet { feet::FOOT_M } else { 1.0 };
        self.parse(column, |text| {
            match unit * numbers::decimal(text, self.table.mark)? {
                value if (least..=most).contains(&value) => Ok(value),
                _ => Err(format!("must be from {least} to {most}")),
            }
        })
    }

    pub fn whole(self, column: Column) -> Result<u32> {
        self.parse(column, numbers::whole)
    }

    /// One of `choices`, in any letter case.
    pub fn keyword<T: Copy>(self, column: Column, choices: &[(&str, T)]) -> Result<T> {
        self.parse(column, |text| {
            let found = choices.iter().find(|it| it.0.eq_ignore_ascii_case(text));
            let words = || Vec::from_iter(choices.iter().map(|it| it.0)).join(", ");
            (found.map(|it| it.1)).ok_or_else(|| format!("is not one of {}", words()))
        })
    }

    /// How a message about one cell starts. It gives the heading that was taken for an id or a name.
    pub fn at(self, column: Column) -> String {
        let (table, name) = (self.table, column.name);
        let is_guessed = [ID, NAME].contains(&column) && table.heading(column) != name;
        match table.index(column).filter(|_| is_guessed) {
            Some(at) => format!("{self}, {} as `{name}`", quote(&table.cells.headings[at])),
            None => format!("{self}, `{name}`"),
        }
    }

    pub fn error(self, column: Column, why: impl Display) -> Error {
        anyhow!("{}: {why}", self.at(column))
    }
}
