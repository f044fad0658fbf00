//! The positions of a fence's stations as built.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, anyhow, bail};
use quiet_mesh_core::{MAX_STATIONS, NotOneStation, Role, StationId, find_station};

use super::places::degrees::{FAR_M, has_degrees, x_and_y_are_degrees};
use super::places::precision::{check_fixes, check_rounding};
use super::roster::{DUTIES, DUTY};
use super::table::columns::{ID, LAT, LON, NAME, X, Y};
use super::table::{Column, Row, Schema, Table};
use super::text::numbers::{label, unescaped};
use super::text::{Source, fold, quote};
use super::{Survey, formats};
use crate::Station;

/// Written for the crew, and of no use on the way back. A shapefile cuts a heading short.
const ORDER: Column = Column::plain("order");
const TOLERANCE: Column = Column::plain("tolerance_m").or("tolerance");
/// The plan has each relay's duty, so another column that speaks of duties hides nothing.
const COLUMNS: &[Column] = &[ID, NAME, DUTY.signs(""), ORDER, TOLERANCE];
const SCHEMA: Schema = Schema::of_places(COLUMNS, MAX_STATIONS, "relays");

type Names<'a> = [(StationId, Option<&'a str>)];

impl Survey {
    /// Moves the fence's stations to the positions in a CSV, GeoJSON or GPX file. Each goes by its
    /// id or name there, and one that is called `new`, with or without a number, joins the roster.
    /// The positions must be fine enough for `error_m`, or else for the scenario's bound or the usual one.
    /// Those that it lists are no longer `unsurveyed`.
    pub fn take_built(
        &mut self,
        path: &Path,
        error_m: Option<f64>,
        unsurveyed: &mut Vec<StationId>,
    ) -> Result<()> {
        let file = &Source::new(path);
        let mut table = formats::points(file, SCHEMA)?;
        let is_in_degrees =
            |row| (self.frame.origin).is_some_and(|it| x_and_y_are_degrees(row, it));
        let in_degrees = table.rows().filter(|&it| is_in_degrees(it)).count();
        if !has_degrees(&table) && !table.has_unit(X) && 2 * in_degrees > table.len() {
            table.reread(X, LON);
            table.reread(Y, LAT);
        }
        table.require(&[if table.has(NAME) { NAME } else { ID }])?;
        if self.frame.origin.is_none() && has_degrees(&table) {
            bail!(
                "{table}: the fence was planned in metres with no `origin`, so degrees cannot be placed; give metres alone"
            );
        }
        let planned = self.scenario.clone();
        let fence = planned.names(Station::is_in_fence);
        if has_other_ids(&table, &fence) {
            table.skip(ID, "the names are the relays', and these ids are not")?;
        }
        let mut lines = HashMap::new();
        let mut ids = Vec::new();
        for row in table.rows() {
            let id = station(row, &fence)?;
            if let Some(first) = id.and_then(|it| lines.insert(it, row.line)) {
                bail!("{row}: this relay is listed twice, first on line {first}");
            }
            ids.push(id.map(usize::from));
        }
        let had = Vec::from_iter(ids.iter().map(|&id| Some(planned.stations[id?].place)));
        let places = self.frame.places_after(&table, &had)?;
        let bound_m = error_m.unwrap_or(planned.design().survey_m);
        check_fixes(&table, bound_m)?;
        if let Some(origin) = self.frame.origin {
            check_rounding(&table, (&places, &had), origin, bound_m)?;
        }

        let stations = &mut self.scenario.stations;
        let mut added = Vec::new();
        for ((row, place), id) in table.rows().zip(places).zip(ids) {
            let duty = row.optional(DUTY, |it| row.keyword(it, DUTIES))?;
            let is_far = |it: &Station| it.place.distance(place) > FAR_M;
            if planned.stations.iter().all(is_far) {
                bail!(
                    "{row}: this is over {} km from the whole fleet; are its units and axes those of the plan?",
                    FAR_M / 1e3
                );
            }
            match id.map(|id| &mut stations[id]) {
                Some(station) => (station.place, station.duty) = (place, duty.or(station.duty)),
                None => added.push((row, place, duty)),
            }
        }
        for (row, place, duty) in added {
            let is_there =
                |it: &Station| it.is_in_fence() && it.place.distance(place) < planned.tolerance_m();
            if let Some(id) = stations.iter().position(is_there) {
                bail!(
                    "{row}: relay {id} stands here already; a relay is `new` in one survey, and goes by its id from then on"
                );
            }
            stations.push(Station {
                duty,
                ..Station::new(place, Role::Relay)
            });
        }
        unsurveyed.retain(|id| fence.iter().any(|it| it.0 == *id) && !lines.contains_key(id));
        if let Some(first) = unsurveyed.first() {
            let count = unsurveyed.len();
            file.warn(format!(
                "{count} of the relays, such as {first}, are not listed and keep their places; \
                 the fence hides rovers only if every place is as surveyed"
            ));
        }
        self.warnings.extend(file.take_warnings());
        Ok(())
    }
}

/// The station of the fence that a row is of, or none if it is new.
fn station(row: Row, fence: &Names) -> Result<Option<StationId>> {
    let called = [ID, NAME].into_iter().find(|&it| !row.text(it).is_empty());
    let called = called.ok_or_else(|| anyhow!("{row}: the row has neither an id nor a name"))?;
    let meant = |column| meant(row, column, fence);
    let [id, name] = [ID, NAME].map(|it| quote(row.text(it)));
    match (meant(called), meant(NAME)) {
        (Ok(by_id), Ok(by_name)) if by_id != by_name => bail!(
            "{}: {name} and the id {id} are different relays; remove the column that does not name them",
            row.at(NAME)
        ),
        (Ok(id), _) => Ok(id),
        (Err(NotOneStation::Unknown(text)), _) => bail!(
            "{}: {} is not in the fence; remove it, or call a relay that was added `new`",
            row.at(called),
            quote(&text)
        ),
        (Err(why), _) => Err(row.error(called, why)),
    }
}

/// The same by one `column` alone.
fn meant(row: Row, column: Column, fence: &Names) -> Result<Option<StationId>, NotOneStation> {
    let text = unescaped(row.text(column));
    let find = |text: &str| find_station(text, fence.iter().copied());
    let by_id = (column == ID).then(|| find(&format!("id:{}", label(text))).ok());
    let found = match by_id.flatten().map_or_else(|| find(text), Ok) {
        // A spreadsheet may have written 7 as 7.0.
        Err(NotOneStation::Unknown(_)) => find(&label(text)),
        found => found,
    };
    match found {
        Err(NotOneStation::Unknown(_)) if is_new(text) => Ok(None),
        found => found.map(Some),
    }
}

/// Whether the ids are a map program's own: each name is a relay's, no id agrees, and one is no relay's.
fn has_other_ids(table: &Table, fence: &Names) -> bool {
    let id = |row: Row| meant(row, ID, fence).ok();
    let differs = |row| meant(row, NAME, fence).is_ok_and(|name| id(row) != Some(name));
    let is_strange = |row: Row| !row.text(ID).is_empty() && id(row).is_none();
    table.rows().all(differs) && table.rows().any(is_strange)
}

/// A receiver numbers waypoints that have one name.
fn is_new(name: &str) -> bool {
    fold(name).trim_end_matches(|it: char| it.is_ascii_digit()) == "new"
}
