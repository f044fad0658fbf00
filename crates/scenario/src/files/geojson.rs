//! GeoJSON features, as rows.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;

use super::frame::{LAT, LINE, LON, X, Y};
use super::json::{Properties, cell, cells, items, whole_file};
use super::table::{Cells, Schema};
use super::text::{error_at, fold, quote};

type Position = Vec<Value>;

/// What a GeoJSON file is to hold.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Shapes {
    Points,
    /// Polygons, or the corners of one as points. Coordinates are metres if the stations' are.
    Outlines {
        in_metres: bool,
    },
    /// Lines, likewise.
    Lines {
        in_metres: bool,
    },
}

#[derive(Deserialize)]
#[serde(expecting = "a GeoJSON object")]
struct Document<'a> {
    #[serde(rename = "type", default)]
    kind: String,
    crs: Option<Value>,
    #[serde(borrow)]
    features: Option<Vec<&'a RawValue>>,
    /// Only NetJSON has these.
    links: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Feature {
    id: Option<Value>,
    geometry: Geometry,
    properties: Option<Properties>,
}

#[derive(Deserialize)]
#[serde(tag = "type", content = "coordinates", expecting = "a geometry")]
enum Geometry {
    Point(Position),
    MultiPoint(Vec<Position>),
    LineString(Vec<Position>),
    MultiLineString(Vec<Vec<Position>>),
    Polygon(Vec<Vec<Position>>),
    MultiPolygon(Vec<Vec<Vec<Position>>>),
}

impl Geometry {
    /// The runs of points that make `wanted` of a feature.
    fn parts(self, wanted: Shapes) -> Result<Vec<Vec<Position>>, &'static str> {
        let outer = |rings: Vec<Vec<Position>>| rings.into_iter().take(1);
        match (wanted, self) {
            (Shapes::Lines { .. }, Geometry::LineString(line)) => Ok(vec![line]),
            (Shapes::Lines { .. }, Geometry::MultiLineString(lines)) => Ok(lines),
            (Shapes::Lines { .. }, _) => {
                Err("a ground is made of LineStrings, each with a `width_m`")
            }
            (_, Geometry::Point(point)) => Ok(vec![vec![point]]),
            (_, Geometry::MultiPoint(points)) if points.len() == 1 => Ok(vec![points]),
            (Shapes::Points, _) => Err("each feature must be one Point"),
            (_, Geometry::Polygon(rings)) => Ok(outer(rings).collect()),
            (_, Geometry::MultiPolygon(all)) => Ok(all.into_iter().flat_map(outer).collect()),
            _ => Err("an area is a Polygon, or its corners as Points"),
        }
    }
}

/// A row for each point of a GeoJSON file: a feature collection, a feature or a bare geometry.
pub(super) fn features(path: &Path, text: &str, schema: Schema, wanted: Shapes) -> Result<Cells> {
    let document: Document = whole_file(path, text)?;
    let shown = path.display();
    ensure!(
        document.links.is_none() || document.features.is_some(),
        "{shown} is a NetJSON graph, which has no positions; give it as --links, or as links.json"
    );
    let in_metres =
        matches!(wanted, Shapes::Lines { in_metres } | Shapes::Outlines { in_metres } if in_metres);
    if let Some(crs) = document.crs.filter(|_| !in_metres) {
        let name = cell(&crs["properties"]["name"])
            .replace("urn:ogc:def:crs:", "")
            .replace("::", ":");
        ensure!(
            name.ends_with("CRS84") || name.ends_with(":4326"),
            "{shown} is projected GeoJSON, in {}; export it in WGS 84 (EPSG:4326)",
            quote(&name)
        );
    }
    let features: Vec<(usize, Feature)> = match (&document.features, document.kind.as_str()) {
        (Some(features), _) => {
            schema.admit(path, features.len())?;
            items(path, text, features)?
        }
        (None, "Feature") => vec![(1, whole_file(path, text)?)],
        (None, "Topology") => bail!("{shown} is TopoJSON, which is not read; export it as GeoJSON"),
        (None, "" | "FeatureCollection") => bail!("{shown} is not GeoJSON: it has no `features`"),
        (None, _) => vec![(
            1,
            Feature {
                id: None,
                geometry: whole_file(path, text)?,
                properties: None,
            },
        )],
    };
    let axes = if in_metres {
        ["x", "y"]
    } else {
        ["lon", "lat"]
    };
    let (mut rows, mut lines) = (Vec::new(), 0);
    for (line, feature) in features {
        let mut properties = feature.properties.unwrap_or_default();
        // Exports often repeat the geometry among the properties.
        properties.retain(|key, _| {
            [X, Y, LAT, LON, LINE]
                .iter()
                .all(|it| it.rank(key).is_none())
        });
        if let Some(id) = feature
            .id
            .filter(|_| wanted == Shapes::Points && properties.keys().all(|key| fold(key) != "id"))
        {
            properties.insert("id".to_owned(), id);
        }
        let parts = feature.geometry.parts(wanted);
        for part in parts.map_err(|why| error_at(path, line, why))? {
            if part.len() > 1 || matches!(wanted, Shapes::Lines { .. }) {
                properties.insert(LINE.name().to_owned(), lines.into());
                lines += 1;
            }
            schema.admit(path, rows.len() + part.len())?;
            for point in part {
                let mut row = properties.clone();
                row.extend(axes.map(str::to_owned).into_iter().zip(point));
                rows.push((line, row));
            }
        }
    }
    cells(path, rows)
}
