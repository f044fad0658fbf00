//! A table as CSV, GeoJSON or GPX. It is written as it comes, since a season has ten million lines.

use std::borrow::Cow;
use std::fmt::{self, Display};
use std::io::{BufWriter, Write};

use anyhow::Result;
use jiff::tz::TimeZone;
use quiet_mesh_client::{StationId, Timestamp};
use quiet_mesh_gateway::console::Position;
use serde::{Serialize, Serializer};
use xml::escape::escape_str_pcdata;

use crate::commands::terminal::{as_text, inert};

const GPX: &str = r#"<?xml version="1.0" encoding="UTF-8"?>
<gpx version="1.1" creator="Quiet Mesh" xmlns="http://www.topografix.com/GPX/1/1">"#;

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

pub(super) struct Table {
    pub format: Format,
    out: BufWriter<Box<dyn Write>>,
    is_on_terminal: bool,
    columns: Vec<String>,
    /// How many lines it has been given, and how many of them had no place on Earth.
    pub lines: usize,
    pub unplaced: usize,
    /// How many records were left out.
    pub damaged: usize,
}

impl Table {
    pub fn new(
        format: Format,
        columns: Vec<String>,
        out: Box<dyn Write>,
        is_on_terminal: bool,
    ) -> Result<Self> {
        let mut out = BufWriter::with_capacity(1 << 16, out);
        match format {
            Format::Csv => write_csv(
                &mut out,
                columns.iter().map(|it| Cell::Text(Some(it))),
                is_on_terminal,
            )?,
            Format::Geojson => write!(out, r#"{{"type":"FeatureCollection","features":["#)?,
            Format::Gpx => writeln!(out, "{GPX}")?,
        }
        Ok(Table {
            format,
            out,
            is_on_terminal,
            columns,
            lines: 0,
            unplaced: 0,
            damaged: 0,
        })
    }

    /// Adds a line. In GPX it is a waypoint with that `name`, and is left out if it has no `position` in degrees.
    pub fn add(&mut self, name: &str, position: Option<&Position>, cells: &[Cell]) -> Result<()> {
        assert_eq!(cells.len(), self.columns.len());
        let degrees = position.and_then(|it| it.lat.zip(it.lon));
        let (out, named) = (&mut self.out, self.columns.iter().zip(cells));
        match self.format {
            Format::Csv => write_csv(out, cells.iter().copied(), self.is_on_terminal)?,
            Format::Geojson => {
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
                serde_json::Serializer::new(&mut *out).collect_map(named)?;
                write!(out, "}}")?;
            }
            Format::Gpx if let Some((lat, lon)) = degrees => {
                let facts = named.map(|(column, cell)| format!("{column}: {cell}"));
                let facts = Vec::from_iter(facts.filter(|it| !it.ends_with(": "))).join(", ");
                let (name, facts) = (xml_text(name), xml_text(&facts));
                writeln!(
                    out,
                    r#"<wpt lat="{lat}" lon="{lon}"><name>{name}</name><desc>{facts}</desc></wpt>"#
                )?;
            }
            Format::Gpx => {}
        }
        self.lines += 1;
        self.unplaced += usize::from(degrees.is_none());
        Ok(())
    }

    /// Adds a track to a GPX file. Each of its `points` is a line, with a latitude, a longitude and a time.
    pub fn add_track(
        &mut self,
        name: &str,
        points: &[Option<(f64, f64, Option<Timestamp>)>],
    ) -> Result<()> {
        writeln!(self.out, "<trk><name>{}</name><trkseg>", xml_text(name))?;
        for (lat, lon, at) in points.iter().flatten() {
            let time = at
                .map(|it| format!("<time>{it:.0}</time>"))
                .unwrap_or_default();
            writeln!(self.out, r#"<trkpt lat="{lat}" lon="{lon}">{time}</trkpt>"#)?;
        }
        self.lines += points.len();
        self.unplaced += points.iter().filter(|it| it.is_none()).count();
        Ok(writeln!(self.out, "</trkseg></trk>")?)
    }

    pub fn finish(mut self) -> Result<()> {
        match self.format {
            Format::Csv => {}
            Format::Geojson => writeln!(self.out, "\n]}}")?,
            Format::Gpx => writeln!(self.out, "</gpx>")?,
        }
        Ok(self.out.flush()?)
    }
}

/// Numbers and flags are written as in JSON. No spreadsheet may run a user's text.
fn write_csv<'a>(
    out: &mut impl Write,
    cells: impl Iterator<Item = Cell<'a>>,
    is_on_terminal: bool,
) -> Result<()> {
    for (nth, cell) in cells.enumerate() {
        out.write_all(if nth > 0 { b"," } else { b"" })?;
        let text = match cell {
            Cell::Text(Some(it)) if is_on_terminal => Cow::Owned(inert(&as_text(it))),
            Cell::Text(Some(it)) => Cow::Owned(as_text(it)),
            Cell::Word(Some(it)) => Cow::Borrowed(it),
            Cell::Whole(Some(_)) | Cell::Real(Some(_)) | Cell::Flag(_) => {
                serde_json::to_writer(&mut *out, &cell)?;
                continue;
            }
            _ => continue,
        };
        match text
            .bytes()
            .any(|it| matches!(it, b',' | b'"' | b'\n' | b'\r'))
        {
            true => write!(out, "\"{}\"", text.replace('"', "\"\""))?,
            false => out.write_all(text.as_bytes())?,
        }
    }
    Ok(out.write_all(b"\n")?)
}

/// XML has no way to write these two, nor most controls.
fn xml_text(text: &str) -> String {
    escape_str_pcdata(&inert(text)).replace(['\u{fffe}', '\u{ffff}'], "\u{fffd}")
}

pub(super) fn label(id: StationId, name: Option<&str>) -> String {
    name.map_or_else(|| format!("rover {id}"), str::to_owned)
}

pub(super) fn place<'a>(position: Option<&'a Position>, at: Option<&'a str>) -> [Cell<'a>; 6] {
    let real = |get: fn(&Position) -> Option<f64>| Cell::Real(position.and_then(get));
    [
        Cell::Word(position.map(|it| &*it.kind)),
        Cell::Word(at),
        real(|it| it.x_m),
        real(|it| it.y_m),
        real(|it| it.lat),
        real(|it| it.lon),
    ]
}

pub(super) fn whole(number: impl TryInto<i64>) -> Cell<'static> {
    maybe(Some(number))
}

pub(super) fn maybe(number: Option<impl TryInto<i64>>) -> Cell<'static> {
    Cell::Whole(number.and_then(|it| it.try_into().ok()))
}

pub(super) fn time(at: Option<Timestamp>, zone: &TimeZone) -> Option<String> {
    at.map(|it| format!("{:.0}", it.display_with_offset(zone.to_offset(it))))
}
