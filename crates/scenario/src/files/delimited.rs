//! CSV in its dialects, and edge lists.

use std::cmp::Reverse;
use std::path::Path;

use anyhow::{Result, bail};

use super::numbers::Mark;
use super::table::{Cells, Schema};
use super::text::error_at;

/// How far down a file the header may be, under titles and export details.
const HEADER_SEARCH_LINES: usize = 30;

/// Splits a table. Its header is the line that names the most of `schema`, with any separator.
pub(super) fn csv(path: &Path, text: &str, schema: Schema) -> Result<Cells> {
    let mut headers = Vec::new();
    let mut offset = 0;
    for (line, content) in (1..=HEADER_SEARCH_LINES).zip(text.split_inclusive('\n')) {
        let could_split =
            |&it: &u8| content.contains(char::from(it)) && content.contains(char::is_alphabetic);
        for separator in [b',', b';', b'\t'].into_iter().filter(could_split) {
            let headings = records(content, separator)
                .next()
                .transpose()?
                .unwrap_or_default();
            let named = schema.columns().filter(|column| {
                headings
                    .iter()
                    .any(|heading| column.rank(heading).is_some())
            });
            headers.push((Reverse(named.count()), line, offset, separator));
        }
        offset += content.len();
    }
    match headers.into_iter().min() {
        Some((Reverse(2..), line, offset, separator)) => {
            split(path, text.split_at(offset), line, separator, schema)
        }
        _ => {
            let names: Vec<&str> = schema.columns().map(|column| column.name()).collect();
            let names = names.join(", ");
            if text.trim().is_empty() {
                bail!(
                    "{} is empty; it needs a header row with columns from {names}",
                    path.display()
                );
            }
            Err(error_at(
                path,
                1,
                format!("found no header row with columns from {names}"),
            ))
        }
    }
}

fn records(text: &str, separator: u8) -> csv::StringRecordsIntoIter<&[u8]> {
    let mut builder = csv::ReaderBuilder::new();
    builder
        .delimiter(separator)
        .has_headers(false)
        .flexible(true);
    builder.from_reader(text.as_bytes()).into_records()
}

/// Splits `text`, which starts with the header.
fn split(
    path: &Path,
    (titles, text): (&str, &str),
    header_line: usize,
    separator: u8,
    schema: Schema,
) -> Result<Cells> {
    let mut table = Cells {
        titles: titles.to_owned(),
        header_line,
        usual_mark: if separator == b';' {
            Mark::Comma
        } else {
            Mark::Point
        },
        split_at_commas: separator == b',',
        ..Cells::default()
    };
    let mut could_be_struck_out = Vec::new();
    for record in records(text, separator) {
        let record = record?;
        // A record's position is that of the blank lines before it.
        let start = record.position().expect("a record that was read has one");
        let raw = &text[start.byte() as usize..];
        let blank_lines = raw.len() - raw.trim_start_matches('\n').len();
        let line = header_line + start.line() as usize - 1 + blank_lines;
        if record
            .iter()
            .any(|cell| swallows_rows(cell, separator, table.headings.len()))
        {
            return Err(error_at(
                path,
                line,
                "a quotation mark opens here and is not closed",
            ));
        }
        let cells: Vec<String> = record.iter().map(tidy).collect();
        if table.headings.is_empty() {
            table.headings = cells;
            continue;
        }
        let count = filled_length(&cells);
        if count == 0 || (count == 1 && cells[0].starts_with('#')) {
            continue;
        }
        // A # that is quoted, or in a column that is not read, is the cell's own.
        if let Some(rest) = cells[0].strip_prefix('#')
            && !raw[blank_lines..].starts_with('"')
            && (schema.columns()).any(|it| it.rank(&table.headings[0]).is_some())
        {
            if rest.is_empty() || rest.starts_with([' ', '#']) {
                table.struck_out.push(line);
                continue;
            }
            could_be_struck_out.push((line, rest.to_owned()));
        }
        let named = filled_length(&table.headings);
        if count > named {
            return Err(error_at(
                path,
                line,
                format!(
                    "the row has {count} cells but the header names {named}; \
                 decimal commas need semicolons between the cells"
                ),
            ));
        }
        table.rows.push((line, cells));
        schema.admit(path, table.rows.len())?;
    }
    check_marked_rows(path, &table, &could_be_struck_out)?;
    Ok(table)
}

/// Refuses a row whose first cell would be like the others without its `#`. `#7` beside `Base` is a
/// name, but beside `6` it may be a row that was struck out.
fn check_marked_rows(path: &Path, table: &Cells, marked: &[(usize, String)]) -> Result<()> {
    let is_number = |cell: &str| cell.starts_with(|it: char| it.is_ascii_digit());
    let firsts = table.rows.iter().map(|it| &it.1[0]);
    let mut plain = firsts.filter(|it| !it.starts_with('#')).peekable();
    let (has_plain, has_numbers) = (plain.peek().is_some(), plain.any(|it| is_number(it)));
    let is_in_doubt = |rest: &str| has_numbers || has_plain && !is_number(rest);
    if let Some((line, rest)) = marked.iter().find(|it| is_in_doubt(&it.1)) {
        let doubt = format!(
            "`#{rest}` may begin a comment or a row. For a comment, put a space after the #; \
             for a row, put the cell in quotation marks"
        );
        return Err(error_at(path, *line, doubt));
    }
    Ok(())
}

fn filled_length(cells: &[String]) -> usize {
    cells
        .iter()
        .rposition(|it| !it.is_empty())
        .map_or(0, |last| last + 1)
}

/// A stray quotation mark makes one cell of all the rows after it.
fn swallows_rows(cell: &str, separator: u8, columns: usize) -> bool {
    let is_row = |line: &str| {
        let cells = line.split(char::from(separator));
        cells.clone().count() >= columns.clamp(2, 3)
            && cells.clone().any(|it| it.trim().parse::<f64>().is_ok())
    };
    cell.lines().skip(1).any(is_row)
}

/// A cell with each stretch of white space as one space, and none at its ends.
pub(super) fn tidy(cell: &str) -> String {
    cell.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Splits an edge list: two stations on each line, as graph libraries write them.
pub(super) fn edge_list(path: &Path, text: &str) -> Result<Cells> {
    let mut rows = Vec::new();
    for (line, content) in (1..).zip(text.lines()) {
        let content = content.trim().trim_end_matches("{}");
        if content.is_empty() || content.starts_with(['#', '%']) {
            continue;
        }
        let ends = content
            .split([' ', '\t', ',', ';'])
            .filter(|it| !it.is_empty());
        let ends: Vec<String> = ends.map(str::to_owned).collect();
        if ends.len() != 2 {
            let advice = "an edge list has two stations on a line; for more, use links.csv";
            return Err(error_at(path, line, advice));
        }
        rows.push((line, ends));
    }
    Ok(Cells {
        header_line: 1,
        headings: vec!["a".to_owned(), "b".to_owned()],
        rows,
        ..Cells::default()
    })
}
