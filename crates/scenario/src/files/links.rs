use std::collections::HashMap;
use std::path::Path;

use crate::{Link, Soundings};
use anyhow::Result;

use super::roster::Roster;
use super::table::{Column, Schema, Table};
use super::{Reader, delimited, netjson, text};

const A: Column = Column::plain(&["a", "source", "from", "src"]);
const B: Column = Column::plain(&["b", "target", "to", "dst"]);
const LOSS: Column = Column::decimal(&["loss"]).with_signs(&[
    "etx",
    "cost",
    "active",
    "quality",
    "linkquality",
    "lq",
    "pdr",
    "prr",
    "per",
    "up",
    "down",
    "dead",
    "alive",
]);
const ONE_WAY: Column = Column::plain(&["one_way", "directed"]).with_signs(&[
    "direction",
    "bidirectional",
    "unidirectional",
    "symmetric",
    "asymmetric",
    "duplex",
    "mutual",
    "twoway",
]);
const SCHEMA: Schema = Schema::unlimited(&[A, B, LOSS, ONE_WAY]);
const MARGIN: Column = Column::decimal(&["margin_db"]);

const TRUTHS: &[(&str, bool)] = &[
    ("true", true),
    ("false", false),
    ("yes", true),
    ("no", false),
    ("1", true),
    ("0", false),
];

/// Reads links from CSV, an edge list or NetJSON. A link may be listed from both of its ends.
pub(super) fn read(reader: &Reader, path: &Path, roster: &Roster) -> Result<Vec<Link>> {
    let content = text::read(path, SCHEMA.max_rows)?;
    let cells = match text::extension(path).as_str() {
        "json" | "netjson" => {
            netjson::network_graph(reader, path, &content, |it| roster.find(it).is_ok())?
        }
        "txt" | "edgelist" => delimited::edge_list(path, &content)?,
        _ => delimited::csv(path, &content, SCHEMA)?,
    };
    let table = Table::new(reader, path, SCHEMA, cells)?;
    table.require(&[A, B])?;
    let mut links = Vec::new();
    let mut listed = HashMap::new();
    for row in table.rows() {
        let link = Link {
            a: roster.station(row, A)?,
            b: roster.station(row, B)?,
            loss: row
                .optional(LOSS, |it| row.number(it, 0.0, 1.0))?
                .unwrap_or(0.0),
            one_way: row
                .optional(ONE_WAY, |it| row.keyword(it, TRUTHS))?
                .unwrap_or(false),
        };
        if link.a == link.b {
            return Err(row.error(B, "a station cannot link to itself"));
        }
        let directions = [(link.a, link.b), (link.b, link.a)];
        let mut is_new = false;
        for direction in &directions[..if link.one_way { 1 } else { 2 }] {
            match listed.insert(*direction, (row.line, link.loss)) {
                Some((line, loss)) if loss != link.loss => {
                    return Err(row.error(
                        LOSS,
                        format!(
                            "line {line} gives this link a loss of {loss}; \
                         for a loss each way, make both rows `one_way`"
                        ),
                    ));
                }
                known => is_new |= known.is_none(),
            }
        }
        links.extend(is_new.then_some(link));
    }
    Ok(links)
}

/// Reads the margins that a crew has measured between relays, each of which `is_fixed`.
pub(super) fn soundings(
    reader: &Reader,
    path: &Path,
    roster: &Roster,
    is_fixed: impl Fn(usize) -> bool,
) -> Result<Soundings> {
    let table = reader.table(path, Schema::unlimited(&[A, B, MARGIN]))?;
    table.require(&[A, B, MARGIN])?;
    let mut soundings = Soundings::default();
    for row in table.rows() {
        let [a, b] = [roster.station(row, A)?, roster.station(row, B)?].map(usize::from);
        if a == b || !is_fixed(a) || !is_fixed(b) {
            return Err(row.error(B, "a sounding is between two stations of the fence"));
        }
        soundings.add([a, b], row.number(MARGIN, 0.0, 150.0)?);
    }
    Ok(soundings)
}
