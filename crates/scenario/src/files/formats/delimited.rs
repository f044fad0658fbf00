//! CSV in its dialects, and edge lists.

use std::cmp::Reverse;

use anyhow::{Result, bail};

use crate::files::table::{Cells, Column, Schema};
use crate::files::text::numbers::Mark;
use crate::files::text::{Source, tidy};

/// How far down a file the header may be, under titles and export details.
const HEADER_SEARCH_LINES: usize = 30;

/// Splits a table. Its header is the line that names the most of `schema`, with any separator.
pub fn csv(file: &Source, text: &str, schema: Schema) -> Result<Cells> {
    let mut headers = Vec::new();
    let mut offset = 0;
    for (line, content) in (1..=HEADER_SEARCH_LINES).zip(text.split_inclusive('\n')) {
        let could_split =
            |&it: &u8| content.contains(char::from(it)) && content.contains(char::is_alphabetic);
        for separator in [b',', b';', b'\t'].into_iter().filter(could_split) {
            let headings = records(content, separator).next().transpose()?;
            let is_named =
                |column: &Column| (headings.iter().flatten()).any(|it| column.rank(it).is_some());
            let named = schema.columns().filter(is_named).count();
            headers.push((Reverse(named), line, offset, separator));
        }
        offset += content.len();
    }
    if let Some((Reverse(2..), line, offset, separator)) = headers.into_iter().min() {
        return split(file, text.split_at(offset), line, separator, schema);
    }
    let names = Vec::from_iter(schema.columns().map(|it| it.name)).join(", ");
    match text.trim() {
        "" => bail!("{file} is empty; it needs a header row with columns from {names}"),
        _ => Err(file.error(1, format!("found no header row with columns from {names}"))),
    }
}

fn records(text: &str, separator: u8) -> csv::StringRecordsIntoIter<&[u8]> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(separator);
    builder.has_headers(false).flexible(true);
    builder.from_reader(text.as_bytes()).into_records()
}

/// Splits `text`, which starts with the header.
fn split(
    file: &Source,
    (titles, text): (&str, &str),
    header_line: usize,
    separator: u8,
    schema: Schema,
) -> Result<Cells> {
    let mut table = Cells {
        titles: titles.to_owned(),
        header_line,
        usual_mark: match separator {
            b';' => Mark::Comma,
            _ => Mark::Point,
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
        let columns = table.headings.len();
        if record
            .iter()
            .any(|it| swallows_rows(it, separator, columns))
        {
            return Err(file.error(line, "a quotation mark opens here and is not closed"));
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
                file.warn(format!(
                    "line {line} starts with #, and is skipped as a comment; \
                     if it is a row, put its first cell in quotation marks"
                ));
                continue;
            }
            could_be_struck_out.push((line, rest.to_owned()));
        }
        let named = filled_length(&table.headings);
        if count > named {
            let line = file.line(line);
            bail!(
                "{line}: the row has {count} cells but the header names {named}; \
                 decimal commas need semicolons between the cells"
            );
        }
        table.rows.push((line, cells));
        schema.admit(file, table.rows.len())?;
    }
    check_marked_rows(file, &table, &could_be_struck_out)?;
    Ok(table)
}

/// Refuses a row whose first cell would be like the others without its `#`. `#7` beside `Base` is a
/// name, but beside `6` it may be a row that was struck out.
fn check_marked_rows(file: &Source, table: &Cells, marked: &[(usize, String)]) -> Result<()> {
    let is_number = |cell: &str| cell.starts_with(|it: char| it.is_ascii_digit());
    let firsts = table.rows.iter().map(|it| &it.1[0]);
    let mut plain = firsts.filter(|it| !it.starts_with('#')).peekable();
    let (has_plain, has_numbers) = (plain.peek().is_some(), plain.any(|it| is_number(it)));
    let is_in_doubt = |rest: &str| has_numbers || has_plain && !is_number(rest);
    if let Some((line, rest)) = marked.iter().find(|it| is_in_doubt(&it.1)) {
        let line = file.line(*line);
        bail!(
            "{line}: `#{rest}` may begin a comment or a row. For a comment, put a space after the #; \
             for a row, put the cell in quotation marks"
        );
    }
    Ok(())
}

fn filled_length(cells: &[String]) -> usize {
    let last = cells.iter().rposition(|it| !it.is_empty());
    last.map_or(0, |it| it + 1)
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

/// Splits an edge list: two stations on each line, as graph libraries write them.
pub fn edge_list(file: &Source, text: &str) -> Result<Cells> {
    let mut rows = Vec::new();
    for (line, content) in (1..).zip(text.lines()) {
        let content = content.trim().trim_end_matches("{}");
        if content.is_empty() || content.starts_with(['#', '%']) {
            continue;
        }
        let ends = content.split([' ', '\t', ',', ';']);
        let ends = Vec::from_iter(ends.filter(|it| !it.is_empty()).map(str::to_owned));
        if ends.len() != 2 {
            let advice = "an edge list has two stations on a line; for more, use links.csv";
            bail!("{}: {advice}", file.line(line));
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
