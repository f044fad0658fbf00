//! The features of a map's layer or a GPX file, as rows.

use anyhow::{Result, bail, ensure};
use geo::{Area, ConvexHull, Coord, Distance, Euclidean, Geometry, Length, LineString};

use super::json::{Properties, cells};
use crate::files::table::Cells;
use crate::files::table::columns::*;
use crate::files::text::Source;

/// A line is an outline if its ends are no further apart than this share of its length.
const OPEN_SHARE: f64 = 0.1;
/// It goes round nothing if they are further apart than this share.
const STRAIGHT_SHARE: f64 = 0.8;
/// A line keeps to some corners if it adds less than this share to the area that they span.
const STRAY_SHARE: f64 = 0.1;

/// Its line in the file, its shape and its properties.
pub type Feature = (usize, Geometry, Properties);

/// What a layer is to hold.
#[derive(Clone, Copy, PartialEq)]
pub enum Shapes {
    Points,
    /// Polygons, or with none closed lines, or with neither their corners as points.
    Outlines,
    Lines,
}

impl Shapes {
    /// A row for each point of these shapes. Others are skipped, since exports mix them.
    pub fn rows(
        self,
        file: &Source,
        schema: Schema,
        in_metres: bool,
        features: Vec<Feature>,
    ) -> Result<Cells> {
        let (east, north) = if in_metres {
            ("x", "y")
        } else {
            ("lon", "lat")
        };
        let features = Vec::from_iter(features.into_iter().map(|it| (it.0, parts(it.1), it.2)));
        let kind = match self {
            Shapes::Points => Kind::Point,
            Shapes::Lines => Kind::Line,
            Shapes::Outlines => outline_kind(&Vec::from_iter(features.iter().flat_map(|it| &it.1))),
        };
        let (mut rows, mut lines, mut skipped, mut holed) = (Vec::new(), 0, Vec::new(), None);
        for (line, mut parts, properties) in features {
            let others = parts.extract_if(.., |it| it.kind != kind).count();
            skipped.extend((others > 0 || parts.is_empty()).then_some(line));
            let is_open = |it: &Part| it.kind == Kind::Line && openness(&it.points) > OPEN_SHARE;
            if self == Shapes::Outlines && parts.iter().any(is_open) {
                let advice = "close this line, or remove it if the points are the corners";
                bail!("{}: {}; {advice}", file.line(line), self.rule());
            } else if self == Shapes::Points && parts.len() > 1 {
                bail!("{}: {}", file.line(line), self.rule());
            }
            let mut properties = kept(properties, schema, self, kind);
            for part in parts {
                holed = holed.or(part.has_holes.then_some(line));
                if kind != Kind::Point {
                    properties.insert(LINE.name.to_owned(), lines.into());
                    lines += 1;
                }
                schema.admit(file, rows.len() + part.points.len())?;
                for Coord { x, y } in part.points {
                    let mut row = properties.clone();
                    row.extend([(east.into(), x.into()), (north.into(), y.into())]);
                    rows.push((line, row));
                }
            }
        }
        if let Some(&first) = skipped.first() {
            let (count, rule) = (skipped.len(), self.rule());
            ensure!(!rows.is_empty(), file.error(first, rule));
            file.warn(format!("features skipped for another geometry or none: {count}, the first on line {first}; {rule}"));
        }
        if let Some(line) = holed {
            let message = format!("holes are filled, the first in the polygon on line {line}");
            file.warn(message);
        }
        cells(file, rows)
    }

    fn rule(self) -> &'static str {
        match self {
            Self::Points => "each feature must be one Point",
            Self::Outlines => {
                "an area is a Polygon, a line or track that ends where it began, or its corners as Points"
            }
            Self::Lines => {
                "a ground is made of lines or tracks, and polygons go in --area or areas.geojson"
            }
        }
    }
}

/// A point, a line or a polygon.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Point,
    Line,
    Polygon,
}

struct Part {
    kind: Kind,
    points: Vec<Coord>,
    has_holes: bool,
}

fn parts(geometry: Geometry) -> Vec<Part> {
    let each = |all: Vec<Geometry>| all.into_iter().flat_map(parts).collect();
    let one = |kind, points, has_holes| {
        vec![Part {
            kind,
            points,
            has_holes,
        }]
    };
    match geometry {
        Geometry::GeometryCollection(all) => each(all.0),
        Geometry::MultiPoint(all) => each(all.into_iter().map(Into::into).collect()),
        Geometry::MultiLineString(all) => each(all.into_iter().map(Into::into).collect()),
        Geometry::MultiPolygon(all) => each(all.into_iter().map(Into::into).collect()),
        Geometry::Point(point) => one(Kind::Point, vec![point.0], false),
        Geometry::LineString(line) if line.lines().any(|it| it.start != it.end) => {
            one(Kind::Line, line.0, false)
        }
        Geometry::Polygon(polygon) if !polygon.exterior().0.is_empty() => {
            let (outline, holes) = polygon.into_inner();
            one(Kind::Polygon, outline.0, !holes.is_empty())
        }
        _ => Vec::new(),
    }
}

/// How far apart a line's ends are, as a share of its length.
fn openness(points: &[Coord]) -> f64 {
    let gap = Euclidean.distance(points[0], points[points.len() - 1]);
    gap / Euclidean.length(&LineString(points.to_vec()))
}

/// What gives a layer's outlines. An open line may be an outline that was not finished, with its
/// landmarks, unless it is a straight way to the points, or keeps within them from one to another.
fn outline_kind(parts: &[&Part]) -> Kind {
    let of_kind = |kind| parts.iter().filter(move |it| it.kind == kind);
    let corners = Vec::from_iter(of_kind(Kind::Point).map(|it| it.points[0]));
    let hull = |more: &[Coord]| LineString([&corners, more].concat()).convex_hull();
    let spanned = |more: &[Coord]| hull(more).unsigned_area();
    let joins_corners = |line: &[Coord]| {
        let near = OPEN_SHARE / 2.0 * Euclidean.length(&LineString(line.to_vec()));
        let is_at_corner =
            |&end: &Coord| corners.iter().any(|&it| Euclidean.distance(it, end) < near);
        [line[0], line[line.len() - 1]].iter().all(is_at_corner)
    };
    let is_a_way = |Part { points, .. }: &&Part| match openness(points) {
        ..=OPEN_SHARE => false,
        STRAIGHT_SHARE.. => true,
        _ => joins_corners(points) && spanned(points) < (1.0 + STRAY_SHARE) * spanned(&[]),
    };
    match parts.iter().map(|it| it.kind).max() {
        Some(Kind::Line) if corners.len() > 2 && of_kind(Kind::Line).all(is_a_way) => Kind::Point,
        kind => kind.unwrap_or(Kind::Polygon),
    }
}

/// The properties that become columns. A river is tagged with hundreds, and only a point's own
/// can repeat its position.
fn kept(properties: Properties, schema: Schema, wanted: Shapes, kind: Kind) -> Properties {
    let heading = |key: String| {
        let is = |columns: &[Column]| columns.iter().any(|it| it.rank(&key).is_some());
        match wanted {
            Shapes::Points if is(&[LAT]) => Some(NOTED_LAT.name.to_owned()),
            Shapes::Points if is(&[LON]) => Some(NOTED_LON.name.to_owned()),
            Shapes::Points if is(&[X, Y]) => Some(key),
            _ if is(&PLACING) => None,
            _ if kind == Kind::Point => Some(key),
            _ if is(&[LINE]) => None,
            _ => is(&Vec::from_iter(schema.columns())).then_some(key),
        }
    };
    let renamed = (properties.into_iter()).filter_map(|(key, value)| Some((heading(key)?, value)));
    // Coordinates have their signs, whatever another property may say of sides.
    let sides = [NORTH_SOUTH, EAST_WEST].map(|it| (it.name.to_owned(), "".into()));
    renamed.chain(sides).collect()
}
