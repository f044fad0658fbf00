//! GeoJSON features and NetJSON graphs, as rows.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, anyhow};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use super::delimited::tidy;
use super::frame::{LAT, LON, X, Y};
use super::numbers::Mark;
use super::table::Cells;
use super::text::{error_at, fold};

/// The most names that a file's properties may have between them.
const MAX_PROPERTIES: usize = 256;

type Properties = Map<String, Value>;

#[derive(Deserialize)]
#[serde(expecting = "a GeoJSON FeatureCollection")]
struct FeatureCollection<'a> {
    #[serde(borrow)]
    features: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
struct Feature {
    id: Option<Value>,
    geometry: Geometry,
    properties: Option<Properties>,
}

#[derive(Deserialize)]
#[serde(tag = "type", content = "coordinates", expecting = "a Point")]
enum Geometry {
    Point(Vec<Value>),
    Polygon(Vec<Vec<Vec<Value>>>),
}

#[derive(Deserialize)]
#[serde(expecting = "a NetJSON NetworkGraph")]
struct NetworkGraph<'a> {
    #[serde(default)]
    nodes: Vec<Node>,
    #[serde(borrow)]
    links: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
struct Node {
    id: Value,
    label: Option<String>,
}

#[derive(Deserialize)]
struct Edge {
    source: Value,
    target: Value,
    properties: Option<Properties>,
    #[serde(flatten)]
    others: Properties,
}

/// A row for each point of a GeoJSON feature collection, and for each corner of a polygon.
pub(super) fn features(path: &Path, text: &str) -> Result<Cells> {
    let collection: FeatureCollection = whole_file(path, text)?;
    let mut rows = Vec::new();
    for (line, feature) in items::<Feature>(path, text, &collection.features)? {
        let mut properties = feature.properties.unwrap_or_default();
        // Exports often repeat the geometry among the properties.
        properties.retain(|key, _| [X, Y, LAT, LON].iter().all(|it| it.rank(key).is_none()));
        if let Some(id) = feature
            .id
            .filter(|_| properties.keys().all(|key| fold(key) != "id"))
        {
            properties.insert("id".to_owned(), id);
        }
        let points = match feature.geometry {
            Geometry::Point(point) => vec![point],
            Geometry::Polygon(rings) if collection.features.len() == 1 => {
                rings.into_iter().next().unwrap_or_default()
            }
            Geometry::Polygon(_) => {
                return Err(error_at(
                    path,
                    line,
                    "a Polygon must be its file's only feature",
                ));
            }
        };
        for point in points {
            let mut row = properties.clone();
            row.extend(
                [LON, LAT]
                    .map(|it| it.name().to_owned())
                    .into_iter()
                    .zip(point),
            );
            rows.push((line, row));
        }
    }
    cells(path, rows)
}

/// A row for each link of a NetJSON graph. A node whose id is no station's goes by its label.
pub(super) fn network_graph(
    path: &Path,
    text: &str,
    is_station: impl Fn(&str) -> bool,
) -> Result<Cells> {
    let graph: NetworkGraph = whole_file(path, text)?;
    let labels: HashMap<String, String> = (graph.nodes.into_iter())
        .filter_map(|node| Some((cell(&node.id), node.label?)))
        .filter(|(id, _)| !is_station(id))
        .collect();
    let mut rows = Vec::new();
    for (line, edge) in items::<Edge>(path, text, &graph.links)? {
        let mut row = edge.others;
        row.retain(|key, _| !key.starts_with("cost"));
        row.extend(edge.properties.unwrap_or_default());
        for (key, end) in [("a", edge.source), ("b", edge.target)] {
            let label = labels.get(&cell(&end)).cloned();
            row.insert(key.to_owned(), label.map_or(end, Value::String));
        }
        rows.push((line, row));
    }
    cells(path, rows)
}

fn whole_file<'a, T: Deserialize<'a>>(path: &Path, text: &'a str) -> Result<T> {
    serde_json::from_str(text).map_err(|error| anyhow!("{}: {error}", path.display()))
}

/// Parses `raw`, which are slices of `text` in order, and gives each its line.
fn items<T: DeserializeOwned>(
    path: &Path,
    text: &str,
    raw: &[&RawValue],
) -> Result<Vec<(usize, T)>> {
    let (mut line, mut counted) = (1, 0);
    let mut items = Vec::new();
    for item in raw {
        let offset = item.get().as_ptr().addr() - text.as_ptr().addr();
        line += text[counted..offset].matches('\n').count();
        counted = offset;
        let parsed = serde_json::from_str(item.get()).and_then(serde_json::from_value);
        items.push((line, parsed.map_err(|error| error_at(path, line, error))?));
    }
    Ok(items)
}

fn cell(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => tidy(text),
        other => other.to_string(),
    }
}

/// A column for each key, whatever its letter case in each row.
fn cells(path: &Path, objects: Vec<(usize, Properties)>) -> Result<Cells> {
    let mut headings = Vec::new();
    let mut indices = HashMap::new();
    let mut rows = Vec::new();
    for (line, object) in objects {
        let mut row = Vec::new();
        for (key, value) in object {
            let index = *indices.entry(fold(&key)).or_insert_with(|| {
                headings.push(key);
                headings.len() - 1
            });
            if index == MAX_PROPERTIES {
                return Err(error_at(
                    path,
                    line,
                    format!("over {MAX_PROPERTIES} properties"),
                ));
            }
            row.resize(row.len().max(index + 1), String::new());
            row[index] = cell(&value);
        }
        rows.push((line, row));
    }
    Ok(Cells {
        header_line: rows.first().map_or(1, |&(line, _)| line),
        headings,
        rows,
        usual_mark: Mark::Point,
    })
}
