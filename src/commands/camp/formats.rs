//! A table as CSV, GeoJSON or GPX. It is written as it comes, since a season has ten million lines.

use std::fmt::{self, Display};
use std::io::Write;

use anyhow::Result;
use quiet_mesh_gateway::console::Position;
use serde::{Serialize, Serializer};
use xml::escape::escape_str_pcdata;

use crate::commands::terminal::{as_text, inert};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub(super) enum Format {
    Csv,
    Geojson,
    Gpx,
}

#[derive(Clone, Copy, Serialize)]
#[serde(untagged)]
pub(super) enum Cell<'a> {
    Whole(Option<i64>),
    Real(Option<f64>),
    Flag(bool),
    /// The program's own, such as a date.
    Word(Option<&'a str>),
    /// A user's.
    Text(Option<&'a str>),
}

/// A cell of a CSV, which a spreadsheet must not run.
#[derive(Serialize)]
#[serde(untagged)]
enum Field<'a> {
    Plain(Cell<'a>),
    Guarded(String),
}

impl Display for Cell<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Cell::Whole(Some(it)) => it.fmt(f),
            Cell::Real(Some(it)) => it.fmt(f),
            Cell::Flag(it) => it.fmt(f),
            Cell::Word(Some(it)) | Cell::Text(Some(it)) => f.write_str(it),
            _ => Ok(()),
        }
    }
}

pub(super) struct Table<W: Write> {
    out: Out<W>,
    columns: Vec<String>,
    /// How many lines it has been given, and how many of them had no place on Earth.
    pub lines: usize,
    pub unplaced: usize,
}

enum Out<W: Write> {
    Csv(Box<csv::Writer<W>>),
    Geojson(W),
    Gpx(W),
}

impl<W: Write> Table<W> {
    pub fn new(format: Format, columns: Vec<String>, mut out: W) -> Result<Self> {
        let out = match format {
            Format::Csv => {
                let mut table = csv::WriterBuilder::new()
                    .has_headers(false)
                    .from_writer(out);
                table.write_record(columns.iter().map(|it| as_text(it)))?;
                Out::Csv(table.into())
            }
            Format::Geojson => {
                write!(out, r#"{{"type":"FeatureCollection","features":["#)?;
                Out::Geojson(out)
            }
            Format::Gpx => {
                writeln!(out, r#"<?xml version="1.0" encoding="UTF-8"?>"#)?;
                writeln!(
                    out,
                    r#"<gpx version="1.1" creator="Quiet Mesh" xmlns="http://www.topografix.com/GPX/1/1">"#
                )?;
                Out::Gpx(out)
            }
        };
        let (lines, unplaced) = Default::default();
        Ok(Table {
            out,
            columns,
            lines,
            unplaced,
        })
    }

    /// Adds a line. In GPX it is a waypoint with that `name`, and is left out if it has no `position` in degrees.
    pub fn add(&mut self, name: &str, position: Option<&Position>, cells: &[Cell]) -> Result<()> {
        assert_eq!(cells.len(), self.columns.len());
        let degrees = position.and_then(|it| it.lat.zip(it.lon));
        let named = || self.columns.iter().zip(cells);
        match &mut self.out {
            Out::Csv(table) => {
                let field = |&cell| match cell {
                    Cell::Text(Some(text)) => Field::Guarded(as_text(text)),
                    cell => Field::Plain(cell),
                };
                table.serialize(Vec::from_iter(cells.iter().map(field)))?;
            }
            Out::Geojson(out) => {
                let point = degrees
                    .map(|(lat, lon)| format!(r#"{{"type":"Point","coordinates":[{lon},{lat}]}}"#));
                let (comma, point) = (
                    if self.lines > 0 { "," } else { "" },
                    point.as_deref().unwrap_or("null"),
                );
                write!(
                    out,
                    "{comma}\n{{\"type\":\"Feature\",\"geometry\":{point},\"properties\":"
                )?;
                serde_json::Serializer::new(&mut *out).collect_map(named())?;
                write!(out, "}}")?;
            }
            Out::Gpx(out) if let Some((lat, lon)) = degrees => {
                let facts = named().map(|(column, cell)| format!("{column}: {cell}"));
                let facts = Vec::from_iter(facts.filter(|it| !it.ends_with(": "))).join(", ");
                // XML has no way to write these two, nor most controls.
                let text = |it| {
                    escape_str_pcdata(&inert(it)).replace(['\u{fffe}', '\u{ffff}'], "\u{fffd}")
                };
                let (name, facts) = (text(name), text(&facts));
                writeln!(
                    out,
                    r#"<wpt lat="{lat}" lon="{lon}"><name>{name}</name><desc>{facts}</desc></wpt>"#
                )?;
            }
            Out::Gpx(_) => {}
        }
        self.lines += 1;
        self.unplaced += usize::from(degrees.is_none());
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        match self.out {
            Out::Csv(mut table) => table.flush(),
            Out::Geojson(mut out) => writeln!(out, "\n]}}").and_then(|()| out.flush()),
            Out::Gpx(mut out) => writeln!(out, "</gpx>").and_then(|()| out.flush()),
        }?;
        Ok(())
    }
}
