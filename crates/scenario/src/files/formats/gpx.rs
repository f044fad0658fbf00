//! The waypoints, tracks and routes of a GPX file. Whatever else it holds is passed over.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, bail};
use geo::{Coord, MultiLineString, Point};
use xml::ParserConfig;
use xml::attribute::OwnedAttribute;
use xml::common::Position;
use xml::reader::{ErrorKind, XmlEvent};

use super::json::Properties;
use super::shapes::{Feature, Shapes};
use crate::files::table::Schema;
use crate::files::table::notes::Note;
use crate::files::text::{Source, quote};

/// The line on which it opens, its position, and the text of its elements that are read.
type Waypoint = (usize, Coord, BTreeMap<String, String>);
/// A track or a route: its line, and its segments.
type Way = (usize, Vec<Vec<Coord>>);

pub fn features(file: &Source, schema: Schema, wanted: Shapes) -> Result<Vec<Feature>> {
    let (waypoints, mut ways) = items(file, &file.bytes(schema.max_rows)?)?;
    if wanted == Shapes::Points {
        if waypoints.is_empty() {
            bail!("{file}: it has no waypoints; a track or a route is not read");
        }
        // The crew's route only strings its waypoints together.
        let bits = |it: &Coord| [it.x, it.y].map(f64::to_bits);
        let known: HashSet<_> = waypoints.iter().map(|it| bits(&it.1)).collect();
        ways.retain(|way| way.1.iter().flatten().any(|it| !known.contains(&bits(it))));
    }
    let waypoints = waypoints.into_iter().map(|(line, at, texts)| {
        let properties = texts.into_iter().map(|(tag, text)| (tag, text.into()));
        (line, Point(at).into(), properties.collect())
    });
    let ways = ways.into_iter().map(|(line, segments)| {
        let lines = MultiLineString::from_iter(segments);
        (line, lines.into(), Properties::new())
    });
    Ok(waypoints.chain(ways).collect())
}

fn items(file: &Source, bytes: &[u8]) -> Result<(Vec<Waypoint>, Vec<Way>)> {
    let mut events = ParserConfig::new()
        .cdata_to_characters(true)
        // An editor that saves in another encoding leaves the declaration as it was.
        .ignore_invalid_encoding_declarations(true)
        .create_reader(bytes);
    let (mut waypoints, mut ways, mut open) = (Vec::new(), Vec::<Way>::new(), Vec::new());
    loop {
        let event = events.next().map_err(|why| {
            let message = match why.kind() {
                ErrorKind::Utf8(_) | ErrorKind::Io(_) => {
                    "this is not UTF-8 text, nor in an encoding that it declares; save it as UTF-8"
                        .into()
                }
                _ => format!("this is not one XML document: {}", why.msg()),
            };
            let line = why.position().row as usize + 1;
            file.error(line, message.replace(char::is_control, " "))
        })?;
        let line = events.position().row as usize + 1;

        match event {
            XmlEvent::StartElement {
                name, attributes, ..
            } => {
                open.push(name.local_name);
                let point = || position(&attributes).map_err(|why| file.error(line, why));
                let nameless = || BTreeMap::from([("name".to_owned(), String::new())]);
                let within = Vec::from_iter(open.iter().take(5).map(String::as_str));
                match (&within[..], ways.last_mut()) {
                    (["gpx", "wpt"], _) => waypoints.push((line, point()?, nameless())),
                    (["gpx", "rte"], _) => ways.push((line, vec![Vec::new()])),
                    (["gpx", "trk"], _) => ways.push((line, Vec::new())),
                    (["gpx", "trk", "trkseg"], Some(way)) => way.1.push(Vec::new()),
                    (["gpx", "rte", "rtept"] | ["gpx", "trk", "trkseg", "trkpt"], Some(way)) => {
                        way.1.last_mut().expect("one is open").push(point()?);
                    }
                    ([root], _) if *root != "gpx" => {
                        bail!("{}: this is XML, but not GPX", file.line(line));
                    }
                    ([.., tag @ ("wpt" | "rtept" | "trkpt")], _)
                        if !within.contains(&"extensions") =>
                    {
                        bail!("{}: GPX has no `{tag}` in this place", file.line(line));
                    }
                    _ => {}
                }
            }
            XmlEvent::Characters(text) if is_read(&open) => {
                let texts = &mut waypoints.last_mut().expect("one is open").2;
                *texts.entry(open[2..].join("_")).or_default() += &text;
            }
            XmlEvent::EndElement { .. } => drop(open.pop()),
            XmlEvent::EndDocument => return Ok((waypoints, ways)),
            _ => {}
        }
    }
}

/// A waypoint's name, and what its receiver noted of the fix, which may be in an extension.
fn is_read(open: &[String]) -> bool {
    let [_, item, between @ .., tag] = open else {
        return false;
    };
    item == "wpt" && (Note::under(tag).is_some() || between.is_empty() && tag == "name")
}

fn position(attributes: &[OwnedAttribute]) -> Result<Coord, String> {
    let degrees = |key: &str| {
        let found = attributes.iter().find(|it| it.name.local_name == key);
        let text = &found.ok_or(format!("the point has no `{key}`"))?.value;
        let number = text.trim().parse().ok().filter(|it: &f64| it.is_finite());
        number.ok_or(format!("`{key}`: {} is not a plain number", quote(text)))
    };
    Ok([degrees("lon")?, degrees("lat")?].into())
}
