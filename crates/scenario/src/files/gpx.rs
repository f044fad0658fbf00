//! The waypoints, tracks and routes of a GPX file. Whatever else it holds is passed over.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use geo::{Coord, Geometry, LineString, MultiLineString, Point};
use xml::ParserConfig;
use xml::attribute::OwnedAttribute;
use xml::common::Position;
use xml::reader::{ErrorKind, XmlEvent};

use super::delimited::tidy;
use super::doubts::Note;
use super::json::Properties;
use super::roster::NAME;
use super::shapes::{Feature, Shapes};
use super::text::{error_at, quote};

/// An element that has points, and the line on which it opens.
struct Item {
    line: usize,
    /// The text of a waypoint's elements that are read.
    texts: BTreeMap<String, String>,
    segments: Vec<Vec<Coord>>,
}

pub(super) fn features(path: &Path, bytes: &[u8], wanted: Shapes) -> Result<Vec<Feature>> {
    let (waypoints, mut ways) = items(path, bytes)?;
    anyhow::ensure!(
        wanted != Shapes::Points || !waypoints.is_empty(),
        "{}: it has no waypoints; a track or a route is not read",
        path.display()
    );
    if wanted == Shapes::Points {
        // The crew's route only strings its waypoints together.
        let bits = |it: &Coord| [it.x, it.y].map(f64::to_bits);
        let points = |it: &Item| Vec::from_iter(it.segments.iter().flatten().map(bits));
        let known = std::collections::HashSet::<_>::from_iter(waypoints.iter().flat_map(points));
        ways.retain(|way| points(way).iter().any(|it| !known.contains(it)));
    }
    let waypoints = waypoints.into_iter().map(|it| Feature {
        line: it.line,
        geometry: Some(Point(it.segments[0][0]).into()),
        properties: Properties::from_iter(
            (it.texts.into_iter()).map(|(tag, text)| (tag, tidy(&text).into())),
        ),
    });
    let ways = ways.into_iter().map(|it| Feature {
        line: it.line,
        geometry: Some(Geometry::from(MultiLineString::from_iter(
            it.segments.into_iter().map(LineString),
        ))),
        properties: Properties::new(),
    });
    Ok(waypoints.chain(ways).collect())
}

/// The waypoints, and the tracks and routes.
fn items(path: &Path, bytes: &[u8]) -> Result<(Vec<Item>, Vec<Item>)> {
    let mut events = ParserConfig::new()
        .cdata_to_characters(true)
        // An editor that saves in another encoding leaves the declaration as it was.
        .ignore_invalid_encoding_declarations(true)
        .create_reader(bytes);
    let (mut waypoints, mut ways, mut open) = (Vec::<Item>::new(), Vec::new(), Vec::new());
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
            error_at(path, line, message.replace(char::is_control, " "))
        })?;
        let line = events.position().row as usize + 1;
        let item = |segments| Item {
            line,
            texts: BTreeMap::from([(NAME.name().to_owned(), String::new())]),
            segments,
        };
        match event {
            XmlEvent::StartElement {
                name, attributes, ..
            } => {
                open.push(name.local_name);
                let point = || position(&attributes).map_err(|why| error_at(path, line, why));
                let within = Vec::from_iter(open.iter().take(5).map(String::as_str));
                match (&within[..], ways.last_mut()) {
                    (["gpx", "wpt"], _) => waypoints.push(item(vec![vec![point()?]])),
                    (["gpx", "rte"], _) => ways.push(item(vec![Vec::new()])),
                    (["gpx", "trk"], _) => ways.push(item(Vec::new())),
                    (["gpx", "trk", "trkseg"], Some(way)) => way.segments.push(Vec::new()),
                    (["gpx", "rte", "rtept"] | ["gpx", "trk", "trkseg", "trkpt"], Some(way)) => {
                        let segment = way.segments.last_mut();
                        segment.expect("one is open").push(point()?);
                    }
                    ([root], _) if *root != "gpx" => {
                        return Err(error_at(path, line, "this is XML, but not GPX"));
                    }
                    ([.., tag @ ("wpt" | "rtept" | "trkpt")], _)
                        if !within.contains(&"extensions") =>
                    {
                        let message = format!("GPX has no `{tag}` in this place");
                        return Err(error_at(path, line, message));
                    }
                    _ => {}
                }
            }
            XmlEvent::Characters(text) if is_read(&open) => {
                let texts = &mut waypoints.last_mut().expect("one is open").texts;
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
    item == "wpt" && (Note::under(tag).is_some() || between.is_empty() && tag == NAME.name())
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
