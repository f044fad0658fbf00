//! GeoJSON, in any reference system that has an EPSG code.

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;

use super::crs;
use super::json::{Properties, cell, items, whole_file};
use super::shapes::Feature;
use crate::files::table::Schema;
use crate::files::text::{Source, fold};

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

#[derive(Default, Deserialize)]
struct Item {
    id: Option<Value>,
    crs: Option<Value>,
    geometry: Option<Value>,
    properties: Option<Properties>,
}

/// The features of a collection, or a lone feature or geometry: in WGS 84, unless `in_metres`.
pub fn features(file: &Source, schema: Schema, in_metres: bool) -> Result<Vec<Feature>> {
    let text = &file.text(schema.max_rows)?;
    let document: Document = whole_file(file, text)?;
    let items: Vec<(usize, Item)> = match (&document.features, document.kind.as_str()) {
        (Some(features), _) => {
            schema.admit(file, features.len())?;
            items(file, text, features)?
        }
        _ if document.links.is_some() => bail!(
            "{file} is a NetJSON graph, which has no positions; give it as --links, or as links.json"
        ),
        (None, "Feature") => vec![(1, whole_file(file, text)?)],
        (None, "Topology") => bail!("{file} is TopoJSON, which is not read; export it as GeoJSON"),
        (None, "" | "FeatureCollection") => bail!("{file} is not GeoJSON: it has no `features`"),
        (None, _) => {
            let bare = Item {
                geometry: whole_file(file, text)?,
                ..Item::default()
            };
            vec![(1, bare)]
        }
    };
    let converted = |geometry, crs: &Value| {
        let name = cell(crs.pointer("/properties/name").unwrap_or(crs));
        crs::converted(file, geometry, &name, in_metres)
    };
    if let Some(crs) = &document.crs {
        converted(geo::MultiPoint::empty().into(), crs)?;
    }
    let mut features = Vec::new();
    for (line, item) in items {
        let mut properties = item.properties.unwrap_or_default();
        if properties.keys().all(|key| fold(key) != "id") {
            properties.extend(item.id.map(|id| ("id".to_owned(), id)));
        }
        let mut shape = geo::MultiPoint::empty().into();
        if let Some(value) = &item.geometry {
            shape = geometry(value).map_err(|why| file.error(line, why))?;
            // A database names the system in each geometry.
            let systems = [value.get("crs"), item.crs.as_ref(), document.crs.as_ref()];
            if let Some(crs) = systems.into_iter().flatten().find(|it| !it.is_null()) {
                shape = converted(shape, crs)?;
            }
        }
        features.push((line, shape, properties));
    }
    Ok(features)
}

fn geometry(value: &Value) -> Result<geo::Geometry> {
    ensure!(!has_short_position(value), "a position lacks a coordinate");
    Ok(geojson::Geometry::deserialize(value)?.try_into()?)
}

/// The library's conversion panics on one of these inside a line.
fn has_short_position(value: &Value) -> bool {
    let is_short = |items: &Vec<Value>| matches!(items[..], [] | [Value::Number(_)]);
    let holds_one = |it: &Value| it.as_array().is_some_and(is_short) || has_short_position(it);
    match value {
        Value::Array(items) => items.iter().any(holds_one),
        Value::Object(fields) => fields.values().any(has_short_position),
        _ => false,
    }
}
