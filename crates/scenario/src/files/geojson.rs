//! GeoJSON, in any reference system that has an EPSG code.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;

use super::crs::Crs;
use super::json::{Properties, cell, items, whole_file};
use super::shapes::Feature;
use super::table::Schema;
use super::text::{error_at, fold, quote};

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
pub(super) fn features(
    path: &Path,
    text: &str,
    schema: Schema,
    in_metres: bool,
) -> Result<Vec<Feature>> {
    let document: Document = whole_file(path, text)?;
    let shown = path.display();
    ensure!(
        document.links.is_none() || document.features.is_some(),
        "{shown} is a NetJSON graph, which has no positions; give it as --links, or as links.json"
    );
    let items: Vec<(usize, Item)> = match (&document.features, document.kind.as_str()) {
        (Some(features), _) => {
            schema.admit(path, features.len())?;
            items(path, text, features)?
        }
        (None, "Feature") => vec![(1, whole_file(path, text)?)],
        (None, "Topology") => bail!("{shown} is TopoJSON, which is not read; export it as GeoJSON"),
        (None, "" | "FeatureCollection") => bail!("{shown} is not GeoJSON: it has no `features`"),
        (None, _) => {
            let geometry = whole_file(path, text)?;
            vec![(
                1,
                Item {
                    geometry,
                    ..Item::default()
                },
            )]
        }
    };
    if let Some(crs) = &document.crs {
        converted(
            path,
            geo::MultiPoint::empty().into(),
            &crs_name(crs),
            in_metres,
        )?;
    }
    let mut features = Vec::new();
    for (line, item) in items {
        let mut properties = item.properties.unwrap_or_default();
        if let Some(id) = item
            .id
            .filter(|_| properties.keys().all(|key| fold(key) != "id"))
        {
            properties.insert("id".to_owned(), id);
        }
        // A database names the system in each geometry.
        let own = item.geometry.as_ref().map(|it| &it["crs"]);
        let systems = [own, item.crs.as_ref(), document.crs.as_ref()];
        let crs = systems.into_iter().flatten().find(|it| !it.is_null());
        let crs = crs.map(crs_name);
        let geometry = item.geometry.map(geometry).transpose();
        let geometry = geometry.map_err(|why| error_at(path, line, why))?;
        let geometry = match (geometry, crs) {
            (Some(geometry), Some(crs)) => Some(converted(path, geometry, &crs, in_metres)?),
            (geometry, _) => geometry,
        };
        features.push(Feature {
            line,
            geometry,
            properties,
        });
    }
    Ok(features)
}

fn crs_name(crs: &Value) -> String {
    cell(crs.pointer("/properties/name").unwrap_or(crs))
}

/// A geometry of the system called `name`: in WGS 84, or as it is if it is wanted `in_metres`.
fn converted(
    path: &Path,
    geometry: geo::Geometry,
    name: &str,
    in_metres: bool,
) -> Result<geo::Geometry> {
    let (crs, subject) = (
        Crs::named(name),
        format!("{} is in {}", path.display(), quote(name)),
    );
    if !in_metres {
        let converted = crs
            .context("this system is not known")
            .and_then(|it| it.to_wgs84(&geometry));
        return converted
            .map_err(|why| anyhow!("{subject}: {why}; export it in WGS 84 (EPSG:4326)"));
    }
    match crs.and_then(|it| it.obstacle_to_metres()) {
        Some(why) => bail!(
            "{subject}, {why}, and the stations were read as metres; export both in WGS 84 (EPSG:4326)"
        ),
        None => Ok(geometry),
    }
}

fn geometry(value: Value) -> Result<geo::Geometry> {
    ensure!(!has_short_position(&value), "a position lacks a coordinate");
    Ok(geojson::Geometry::deserialize(value)?.try_into()?)
}

/// The library's conversion panics on one of these inside a line.
fn has_short_position(value: &Value) -> bool {
    let is_short = |it: &Value| {
        matches!(
            it.as_array().map(Vec::as_slice),
            Some([] | [Value::Number(_)])
        )
    };
    match value {
        Value::Array(items) => items
            .iter()
            .any(|it| is_short(it) || has_short_position(it)),
        Value::Object(fields) => fields.values().any(has_short_position),
        _ => false,
    }
}
