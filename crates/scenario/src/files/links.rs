//! The tables of paths between stations: links and soundings.

use std::collections::HashMap;

use anyhow::{Result, bail};
use quiet_mesh_core::Role;

use super::formats;
use super::roster::Roster;
use super::table::{Column, Schema};
use super::text::Source;
use crate::{Link, Soundings};

const A: Column = Column::plain("a").or("source from src");
const B: Column = Column::plain("b").or("target to dst");
const LOSS: Column = Column::decimal("loss")
    .signs("etx cost active quality linkquality lq pdr prr per up down dead alive");
const ONE_WAY: Column = Column::plain("one_way")
    .or("directed")
    .signs("direction bidirectional unidirectional symmetric asymmetric duplex mutual twoway");
const SCHEMA: Schema = Schema::unlimited(&[A, B, LOSS, ONE_WAY]);
const MARGIN: Column = Column::decimal("margin_db");

const TRUTHS: &[(&str, bool)] = &[
    ("true", true),
    ("false", false),
    ("yes", true),
    ("no", false),
    ("1", true),
    ("0", false),
];

/// Reads links from CSV, an edge list or NetJSON. A link may be listed from both of its ends.
pub fn read(file: &Source, roster: &Roster) -> Result<Vec<Link>> {
    let table = formats::edges(file, SCHEMA, |it| roster.find(it).is_ok())?;
    table.require(&[A, B])?;
    let mut links = Vec::new();
    let mut listed = HashMap::new();
    for row in table.rows() {
        let (a, b) = (roster.station(row, A)?, roster.station(row, B)?);
        let loss = row.optional(LOSS, |it| row.number(it, 0.0, 1.0))?;
        let one_way = row.optional(ONE_WAY, |it| row.keyword(it, TRUTHS))?;
        let link = Link {
            a,
            b,
            loss: loss.unwrap_or(0.0),
            one_way: one_way.unwrap_or(false),
        };
        if a == b {
            return Err(row.error(B, "a station cannot link to itself"));
        }
        let directions = [(a, b), (b, a)];
        let mut is_new = false;
        for direction in &directions[..if link.one_way { 1 } else { 2 }] {
            match listed.insert(*direction, (row.line, link.loss)) {
                Some((line, loss)) if loss != link.loss => {
                    let cell = row.at(LOSS);
                    bail!(
                        "{cell}: line {line} gives this link a loss of {loss}; \
                         for a loss each way, make both rows `one_way`"
                    );
                }
                known => is_new |= known.is_none(),
            }
        }
        links.extend(is_new.then_some(link));
    }
    Ok(links)
}

/// Reads the margins that a crew has measured between relays. Those of a retired one are dropped.
pub fn soundings(file: &Source, roster: &Roster) -> Result<Soundings> {
    let table = formats::points(file, Schema::unlimited(&[A, B, MARGIN]))?;
    table.require(&[A, B, MARGIN])?;
    let is_fixed = |id: usize| roster.stations[id].is_in_fence();
    let mut soundings = Soundings::default();
    for row in table.rows() {
        let [a, b] = [roster.station(row, A)?, roster.station(row, B)?].map(usize::from);
        if [a, b]
            .iter()
            .any(|&it| roster.stations[it].role == Role::Retired)
        {
            continue;
        }
        if a == b || !is_fixed(a) || !is_fixed(b) {
            return Err(row.error(B, "a sounding is between two stations of the fence"));
        }
        soundings.add([a, b], row.number(MARGIN, 0.0, 150.0)?);
    }
    Ok(soundings)
}
