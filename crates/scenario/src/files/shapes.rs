//! The features of a map's layer or a GPX file, as rows.

use std::iter::repeat_n;
use std::path::Path;

use anyhow::{Context, Result};
use geo::{Coord, Geometry};

use super::frame::{EAST_WEST, LINE, NORTH_SOUTH, PLACING};
use super::json::{Properties, cells};
use super::table::{Cells, Schema};
use super::text::error_at;
use super::{Reader, roster};

pub(super) struct Feature {
    pub(super) line: usize,
    pub(super) geometry: Option<Geometry>,
    pub(super) properties: Properties,
}

/// What a layer is to hold.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Shapes {
    Points,
    /// Polygons, or the corners of one as points.
    Outlines,
    Lines,
}

impl Shapes {
    /// The runs of points that make such shapes of a geometry.
    fn parts(self, geometry: Geometry) -> Vec<Vec<Coord>> {
        let each = |all: Vec<Geometry>| all.into_iter().flat_map(|it| self.parts(it)).collect();
        match (self, geometry) {
            (_, Geometry::GeometryCollection(all)) => each(all.0),
            (_, Geometry::MultiPoint(all)) => each(all.into_iter().map(Into::into).collect()),
            (_, Geometry::MultiLineString(all)) => each(all.into_iter().map(Into::into).collect()),
            (_, Geometry::MultiPolygon(all)) => each(all.into_iter().map(Into::into).collect()),
            (Self::Points | Self::Outlines, Geometry::Point(point)) => vec![vec![point.0]],
            (Self::Outlines, Geometry::Polygon(polygon)) => vec![polygon.into_inner().0.0],
            (Self::Lines, Geometry::LineString(line))
                if line.lines().any(|it| it.start != it.end) =>
            {
                vec![line.0]
            }
            _ => Vec::new(),
        }
    }

    fn rule(self) -> &'static str {
        match self {
            Self::Points => "each feature must be one Point",
            Self::Outlines => "an area is a Polygon, or its corners as Points",
            Self::Lines => {
                "a ground is made of lines or tracks, and polygons go in --area or areas.geojson"
            }
        }
    }
}

/// A row for each point of the `wanted` shapes. Others are skipped, since exports mix them.
pub(super) fn rows(
    reader: &Reader,
    path: &Path,
    schema: Schema,
    (wanted, in_metres): (Shapes, bool),
    features: Vec<Feature>,
) -> Result<Cells> {
    let axes = if in_metres {
        ["x", "y"]
    } else {
        ["lon", "lat"]
    };
    let has_polygons = features.iter().any(|it| {
        matches!(
            it.geometry,
            Some(Geometry::Polygon(_) | Geometry::MultiPolygon(_))
        )
    });
    let (mut rows, mut lines, mut skipped) = (Vec::new(), 0, Vec::new());
    for Feature {
        line,
        geometry,
        mut properties,
    } in features
    {
        let mut parts = geometry.map_or_else(Vec::new, |it| wanted.parts(it));
        match wanted {
            Shapes::Points if parts.len() > 1 => return Err(error_at(path, line, wanted.rule())),
            Shapes::Outlines if has_polygons => parts.retain(|it| it.len() > 1),
            _ => {}
        }
        skipped.extend(parts.is_empty().then_some(line));
        // Exports often repeat the geometry among the properties, and tag a river with hundreds.
        properties.retain(|key, _| {
            PLACING
                .iter()
                .chain([&LINE])
                .all(|it| it.rank(key).is_none())
                && (wanted == Shapes::Points || schema.columns().any(|it| it.rank(key).is_some()))
        });
        // Coordinates have their signs, whatever another property may say of sides.
        properties.extend([NORTH_SOUTH, EAST_WEST].map(|it| (it.name().to_owned(), "".into())));
        for part in parts {
            if part.len() > 1 {
                properties.insert(LINE.name().to_owned(), lines.into());
                lines += 1;
            }
            schema.admit(path, rows.len() + part.len())?;
            for Coord { x, y } in part {
                let mut row = properties.clone();
                row.extend(
                    axes.map(str::to_owned)
                        .into_iter()
                        .zip([x.into(), y.into()]),
                );
                rows.push((line, row));
            }
        }
    }
    match skipped[..] {
        [] => {}
        [first, ..] if rows.is_empty() => return Err(error_at(path, first, wanted.rule())),
        [first, ..] => {
            let (count, rule) = (skipped.len(), wanted.rule());
            let message = format!(
                "features skipped for another geometry or none: {count}, the first on line {first}; {rule}"
            );
            reader.warn(path, &message);
        }
    }
    cells(path, rows)
}

/// The waypoints of a GPX file, or its tracks and routes if lines are wanted.
pub(super) fn of_gpx(path: &Path, text: &str, wanted: Shapes) -> Result<Vec<Feature>> {
    let file = gpx::read(text.as_bytes()).with_context(|| path.display().to_string())?;
    let feature = |line, geometry, name: Option<String>| Feature {
        line,
        geometry: Some(geometry),
        properties: Properties::from_iter([(roster::NAME.name().to_owned(), name.into())]),
    };
    let lines = (1..)
        .zip(text.lines())
        .flat_map(|(line, it)| repeat_n(line, it.matches("<wpt").count()));
    let points = file.waypoints.into_iter().zip(lines);
    let points = points.map(|(it, line)| feature(line, it.point().into(), it.name));
    let tracks = file.tracks.iter().map(|it| it.multilinestring().into());
    let routes = file.routes.iter().map(|it| it.linestring().into());
    let tracks = tracks.chain(routes).map(|it| feature(1, it, None));
    let (points, tracks): (Vec<_>, Vec<_>) = (points.collect(), tracks.collect());
    anyhow::ensure!(
        wanted != Shapes::Points || !points.is_empty(),
        "{}: it has no waypoints; a track or a route is not read",
        path.display()
    );
    let takes_tracks = points.is_empty() || (wanted == Shapes::Lines && !tracks.is_empty());
    Ok(if takes_tracks { tracks } else { points })
}
