use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::{Error, Result, anyhow, ensure};

use super::doubts::Note;
use super::frame::{LAT, LON, PLACING};
use super::numbers::{self, Mark};
use super::roster::NAME;
use super::sources::{NOTED_LAT, NOTED_LON};
use super::text::{error_at, fold, quote, resembles};
use super::{Reader, feet};

/// What a table may hold.
#[derive(Clone, Copy)]
pub(super) struct Schema {
    own: &'static [Column],
    has_positions: bool,
    pub(super) max_rows: usize,
    /// What the rows are, for messages.
    items: &'static str,
}

impl Schema {
    /// A table of positions, with these other columns.
    pub(super) const fn of_places(
        own: &'static [Column],
        max_rows: usize,
        items: &'static str,
    ) -> Self {
        Schema {
            own,
            has_positions: true,
            max_rows,
            items,
        }
    }

    /// A table that only the size of its file limits.
    pub(super) const fn unlimited(own: &'static [Column]) -> Self {
        Schema {
            has_positions: false,
            ..Schema::of_places(own, usize::MAX, "rows")
        }
    }

    pub(super) fn columns(self) -> impl Iterator<Item = Column> + Clone {
        let placing = PLACING.into_iter().filter(move |_| self.has_positions);
        self.own.iter().copied().chain(placing)
    }

    /// Stops a reader at the first row past the limit.
    pub(super) fn admit(self, path: &Path, rows: usize) -> Result<()> {
        let Schema {
            max_rows, items, ..
        } = self;
        ensure!(
            rows <= max_rows,
            "{} has more than the limit of {max_rows} {items}",
            path.display()
        );
        Ok(())
    }
}

/// A column, by its documented name and then the other names that people give it.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Column {
    names: &'static [&'static str],
    has_decimals: bool,
    /// Words in headings and values which show that another column holds what this one should.
    signs: &'static [&'static str],
}

impl Column {
    pub(super) const fn plain(names: &'static [&'static str]) -> Self {
        Column {
            names,
            has_decimals: false,
            signs: &[],
        }
    }

    pub(super) const fn decimal(names: &'static [&'static str]) -> Self {
        Column {
            has_decimals: true,
            ..Column::plain(names)
        }
    }

    pub(super) const fn with_signs(self, signs: &'static [&'static str]) -> Self {
        Column { signs, ..self }
    }

    pub(super) fn name(self) -> &'static str {
        self.names[0]
    }

    /// How far down this column's names `heading` is, if it is one.
    pub(super) fn rank(self, heading: &str) -> Option<usize> {
        let heading = fold(heading);
        let bare = feet::strip(&heading).filter(|_| self.has_decimals);
        (self.names.iter()).position(|name| fold(name) == bare.unwrap_or(&heading))
    }
}

/// A file split into cells, each row with its line number.
#[derive(Default)]
pub(super) struct Cells {
    /// What stands above the header.
    pub(super) titles: String,
    pub(super) header_line: usize,
    pub(super) headings: Vec<String>,
    pub(super) rows: Vec<(usize, Vec<String>)>,
    /// The lines that were skipped as comments, although they have cells as a row does.
    pub(super) struck_out: Vec<usize>,
    /// The decimal mark that usually goes with the file's separator.
    pub(super) usual_mark: Mark,
    /// Whether a decimal comma without quotation marks would have split its cell.
    pub(super) split_at_commas: bool,
}

/// Cells whose columns are known.
pub(super) struct Table {
    path: PathBuf,
    cells: Cells,
    indices: Vec<(Column, usize)>,
    /// By index. Whether the heading gives feet as the unit.
    in_feet: Vec<bool>,
    mark: Mark,
}

/// One row of a [`Table`].
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    table: &'a Table,
    pub(super) line: usize,
    cells: &'a [String],
}

impl Table {
    pub(super) fn new(reader: &Reader, path: &Path, schema: Schema, cells: Cells) -> Result<Self> {
        for line in &cells.struck_out {
            let advice = "if it is a row, put its first cell in quotation marks";
            reader.warn(
                path,
                &format!("line {line} starts with #, and is skipped as a comment; {advice}"),
            );
        }
        let (marked, plain): (Vec<_>, Vec<_>) =
            (cells.rows.iter()).partition(|it| it.1.first().is_some_and(|it| it.starts_with('#')));
        if let Some((line, _)) = marked.first().filter(|_| !plain.is_empty()) {
            let advice = "as are any others like it; delete those that were struck out";
            reader.warn(
                path,
                &format!("line {line} starts with #, and is read as a row, {advice}"),
            );
        }
        let mut table = Table {
            path: path.to_owned(),
            mark: cells.usual_mark,
            in_feet: Vec::from_iter(
                cells
                    .headings
                    .iter()
                    .map(|it| feet::strip(&fold(it)).is_some()),
            ),
            cells,
            indices: Vec::new(),
        };
        for column in schema.columns().chain([NOTED_LAT, NOTED_LON]) {
            table.locate(column)?;
        }
        table.check_unread_columns(reader, schema)?;
        table.check_shifted_rows()?;
        let decimals = table.indices.iter().filter(|(it, _)| it.has_decimals);
        let numbers = decimals.flat_map(|&(it, _)| table.rows().map(move |row| row.text(it)));
        let degrees = table
            .rows()
            .flat_map(|row| [LAT, LON].map(|it| row.text(it)));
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
            return Err(self.error(format!("there are two columns `{}`", column.name())));
        }
        self.indices
            .extend(found.first().map(|&(_, index)| (column, index)));
        Ok(())
    }

    /// A column that looks like a slip for a missing one would change the answer if it were
    /// skipped. Any other is somebody's notes.
    fn check_unread_columns(&self, reader: &Reader, schema: Schema) -> Result<()> {
        let mut skipped = Vec::new();
        for (heading, cells) in self.unread() {
            let missing = schema.columns().filter(|&column| !self.has(column));
            if let Some(meant) = missing.clone().find(|it| resembles(heading, it.name())) {
                return Err(self.error(format!(
                    "no column is called {}; rename it `{}`, or `notes` to have it skipped",
                    quote(heading),
                    meant.name()
                )));
            }
            for meant in missing.filter(|it| !it.signs.is_empty()) {
                let texts = [heading].into_iter().chain(cells.iter().copied());
                let mut words = texts.flat_map(|text| {
                    let words = text.split(|it: char| !it.is_alphabetic());
                    words.chain([text])
                });
                if words.any(|word| meant.signs.contains(&fold(word).as_str())) {
                    return Err(self.error(format!(
                        "the column {} is not read, but seems to hold what `{1}` should; \
                         make it a column `{1}`, or call it `notes` to have it skipped",
                        quote(heading),
                        meant.name()
                    )));
                }
            }
            if !schema.has_positions || Note::under(heading).is_none() {
                skipped.push(quote(heading));
            }
        }
        if !skipped.is_empty() {
            reader.warn(
                &self.path,
                &format!("columns not read: {}", skipped.join(", ")),
            );
        }
        Ok(())
    }

    /// The heading and the filled cells of each column that is neither read, empty nor called notes.
    pub(super) fn unread(&self) -> impl Iterator<Item = (&str, Vec<&str>)> {
        let others = self.other_headings().filter(|it| !is_notes(it.1));
        others.filter_map(|(index, heading)| {
            let cells = self.rows().filter_map(|row| row.cells.get(index));
            let filled: Vec<&str> = cells
                .map(String::as_str)
                .filter(|it| !it.is_empty())
                .collect();
            (!filled.is_empty()).then_some((heading, filled))
        })
    }

    /// The index and the heading of each column that is not read.
    pub(super) fn other_headings(&self) -> impl Iterator<Item = (usize, &str)> {
        let headings = self.cells.headings.iter().map(String::as_str).enumerate();
        headings.filter(|it| !self.reads(it.0))
    }

    /// Takes the column that was found as `found` for `meant`.
    pub(super) fn reread(&mut self, found: Column, meant: Column) {
        self.indices.retain(|it| it.0 != meant);
        (self.indices.iter_mut().filter(|it| it.0 == found)).for_each(|it| it.0 = meant);
    }

    /// A decimal comma makes two cells of one, and pushes the row's numbers a column on. So the row
    /// has two whole numbers side by side, and a number just past the last that is read.
    fn check_shifted_rows(&self) -> Result<()> {
        let decimals = self.indices.iter().filter(|(it, _)| it.has_decimals);
        let last = decimals.map(|&(_, index)| index).max();
        let Some(last) = last.filter(|_| self.cells.split_at_commas) else {
            return Ok(());
        };
        let is_plain = |index| (self.indices.iter()).any(|it| it.1 == index && !it.0.has_decimals);
        let has_halves = |row: Row, index: usize| {
            !is_plain(index)
                && (row.cells.get(last + 1)).is_some_and(|it| it.parse::<f64>().is_ok())
                && row.cells[index].parse::<i64>().is_ok()
                && row.cells[index + 1].parse::<u64>().is_ok()
        };
        let refusal = |row: Row, index: usize, sign| {
            let number = quote(&row.cells[index..index + 2].join(","));
            row.fault(format!("{sign}, so {number} may be one number; decimal commas need semicolons between the cells"))
        };
        let lengths = self.rows().map(|row| row.cells.len());
        let shortest = lengths.fold(self.cells.headings.len(), usize::min);
        for row in self.rows().filter(|row| row.cells.len() > shortest) {
            if let Some(index) = (0..=last).find(|&it| has_halves(row, it)) {
                let why = refusal(row, index, "the row is longer than others");
                return Err(anyhow!("{why}, or else give every row all its commas"));
            }
        }
        let has_point = |row: Row| row.cells.iter().take(last + 2).any(|it| it.contains('.'));
        let is_split = |&index: &usize| {
            self.rows()
                .all(|row| has_halves(row, index) && !has_point(row))
                && self.has_fractions(index + 1, last + 1)
        };
        match (self.rows().next()).and_then(|row| Some((row, (0..=last).find(is_split)?))) {
            Some((row, index)) => {
                let why = refusal(row, index, "every row has what looks like a fraction");
                Err(anyhow!("{why}, or else give one position a decimal point"))
            }
            None => Ok(()),
        }
    }

    /// Whether a column of whole numbers looks like fractions: it alone is padded with zeros, or all
    /// are short while the `spare` column, which is meant for words, holds numbers that count nothing.
    fn has_fractions(&self, index: usize, spare: usize) -> bool {
        let cells = |index: usize| self.rows().map(move |row| row.cells[index].as_str());
        let is_name = self.index(NAME) == Some(spare);
        // Names that were fractions would repeat, which is refused in its turn.
        if index == spare && is_name {
            return false;
        }
        let numbers = BTreeSet::from_iter(cells(spare).filter_map(|it| it.parse::<i64>().ok()));
        let span = (numbers.first().zip(numbers.last())).map(|(a, b)| a.abs_diff(*b));
        let is_numbering = span == Some(self.len() as u64 - 1) && numbers.len() == self.len();
        let is_for_words = is_name
            || self
                .cells
                .headings
                .get(spare)
                .is_some_and(|it| is_notes(it));
        let are_short = cells(index).all(|it| it.len() <= 2) && cells(index).any(|it| it != "0");
        let is_padded = |index| cells(index).any(|it| it.len() > 1 && it.starts_with('0'));
        // A program writes its fractions to one length, or drops their last zeros.
        let are_ragged = cells(index).any(|it| it.len() == 1)
            && cells(index).any(|it| it.len() > 1 && it.ends_with('0'));
        index < spare && is_padded(index) && !is_padded(index - 1)
            || is_for_words && are_short && !are_ragged && !is_numbering
    }

    fn reads(&self, index: usize) -> bool {
        self.indices.iter().any(|&(_, taken)| taken == index)
    }

    fn index(&self, column: Column) -> Option<usize> {
        let found = self
            .indices
            .iter()
            .find(|(it, _)| it.name() == column.name());
        found.map(|&(_, index)| index)
    }

    pub(super) fn has(&self, column: Column) -> bool {
        self.index(column).is_some()
    }

    /// What the file calls a column, folded.
    pub(super) fn heading(&self, column: Column) -> String {
        self.index(column)
            .map_or(String::new(), |it| fold(&self.cells.headings[it]))
    }

    /// Whether a column's heading says metres or feet.
    pub(super) fn has_unit(&self, column: Column) -> bool {
        self.heading(column).ends_with('m') || self.index(column).is_some_and(|it| self.in_feet[it])
    }

    /// Whether a title, a heading or a column of units speaks of feet.
    pub(super) fn mentions_feet(&self) -> bool {
        let mut above = self.cells.headings.iter().chain([&self.cells.titles]);
        above.any(|it| feet::are_mentioned(it))
            || (self.unread()).any(|(_, cells)| cells.iter().all(|it| feet::is_unit(it)))
    }

    pub(super) fn require(&self, columns: &[Column]) -> Result<()> {
        match columns.iter().find(|&&column| !self.has(column)) {
            Some(column) if self.len() > 0 => {
                Err(self.error(format!("the column `{}` is missing", column.name())))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.cells.rows.len()
    }

    pub(super) fn rows(&self) -> impl Iterator<Item = Row<'_>> + Clone {
        self.cells.rows.iter().map(|(line, cells)| Row {
            table: self,
            line: *line,
            cells,
        })
    }

    /// An error in the table as a whole, placed at its header.
    pub(super) fn error(&self, message: impl Display) -> Error {
        error_at(&self.path, self.cells.header_line, message)
    }
}

fn is_notes(heading: &str) -> bool {
    ["notes", "note", "comment", "comments"].contains(&fold(heading).as_str())
}

impl<'a> Row<'a> {
    /// The cell's text, which is empty if the table lacks the column.
    pub(super) fn text(self, column: Column) -> &'a str {
        self.table.index(column).map_or("", |it| self.cell(it))
    }

    pub(super) fn cell(self, index: usize) -> &'a str {
        self.cells.get(index).map_or("", String::as_str)
    }

    /// What the file calls a column, folded.
    pub(super) fn heading(self, column: Column) -> String {
        self.table.heading(column)
    }

    /// Parses a cell that must be filled. The parser's message follows the cell's text.
    pub(super) fn parse<T, E: Display>(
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
    pub(super) fn optional<T>(
        self,
        column: Column,
        read: impl FnOnce(Column) -> Result<T>,
    ) -> Result<Option<T>> {
        (!self.text(column).is_empty())
            .then(|| read(column))
            .transpose()
    }

    /// Feet become metres.
    pub(super) fn number(self, column: Column, least: f64, most: f64) -> Result<f64> {
        let in_feet = self
            .table
            .index(column)
            .is_some_and(|it| self.table.in_feet[it]);
        let unit = if in_feet { feet::FOOT_M } else { 1.0 };
        self.parse(column, |text| {
            match unit * numbers::decimal(text, self.table.mark)? {
                value if (least..=most).contains(&value) => Ok(value),
                _ => Err(format!("must be from {least} to {most}")),
            }
        })
    }

    pub(super) fn whole(self, column: Column) -> Result<u32> {
        self.parse(column, numbers::whole)
    }

    /// One of `choices`, in any letter case.
    pub(super) fn keyword<T: Copy>(self, column: Column, choices: &[(&str, T)]) -> Result<T> {
        self.parse(column, |text| {
            let found = choices
                .iter()
                .find(|(word, _)| word.eq_ignore_ascii_case(text));
            found.map(|&(_, value)| value).ok_or_else(|| {
                let words: Vec<&str> = choices.iter().map(|&(word, _)| word).collect();
                format!("is not one of {}", words.join(", "))
            })
        })
    }

    /// An error in the row as a whole.
    pub(super) fn fault(self, message: impl Display) -> Error {
        error_at(&self.table.path, self.line, message)
    }

    pub(super) fn error(self, column: Column, message: impl Display) -> Error {
        let (path, line, name) = (self.table.path.display(), self.line, column.name());
        anyhow!("{path}, line {line}, `{name}`: {message}")
    }
}
