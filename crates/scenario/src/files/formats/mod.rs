//! Each format, split into the cells of a [`Table`].

mod crs;
mod delimited;
mod geojson;
mod gpx;
mod json;
mod netjson;
mod shapes;

use anyhow::Result;

pub use self::shapes::Shapes;
use crate::files::table::{Schema, Table};
use crate::files::text::Source;

/// The endings that files may have. The first is the one to advise.
pub const TABLES: &[&str] = &["csv", "tsv"];
pub const PLACES: &[&str] = &["csv", "tsv", "geojson", "json", "gpx"];
pub const LINKS: &[&str] = &["csv", "tsv", "txt", "edgelist", "json", "netjson"];

/// Reads a CSV file, or the points of a GeoJSON or GPX file.
pub fn points(file: &Source, schema: Schema) -> Result<Table> {
    shapes(file, schema, Shapes::Points, false)
}

/// GeoJSON's coordinates are degrees, unless `in_metres`.
pub fn shapes(file: &Source, schema: Schema, wanted: Shapes, in_metres: bool) -> Result<Table> {
    let cells = match file.extension().as_str() {
        "geojson" | "json" | "netjson" => {
            let features = geojson::features(file, schema, in_metres)?;
            wanted.rows(file, schema, in_metres, features)?
        }
        "gpx" => wanted.rows(file, schema, false, gpx::features(file, schema, wanted)?)?,
        _ => delimited::csv(file, &file.text(schema.max_rows)?, schema)?,
    };
    Table::new(file, schema, cells)
}

pub fn edges(file: &Source, schema: Schema, is_station: impl Fn(&str) -> bool) -> Result<Table> {
    let text = file.text(schema.max_rows)?;
    let cells = match file.extension().as_str() {
        "json" | "netjson" => netjson::network_graph(file, &text, is_station)?,
        "txt" | "edgelist" => delimited::edge_list(file, &text)?,
        _ => delimited::csv(file, &text, schema)?,
    };
    Table::new(file, schema, cells)
}
