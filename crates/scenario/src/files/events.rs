//! The tables of what happens: inputs, faults and moves.

use anyhow::{Result, bail};
use itertools::Itertools;
use quiet_mesh_core::{Change, Field, MAX_FIELDS, Role, StationId};

use super::formats;
use super::roster::Roster;
use super::table::{Column, Row, Schema};
use super::text::{Source, quote};
use crate::script::DEFAULT_FIELD;
use crate::script::FAULT_KINDS;
use crate::{Fault, Move, ScriptedInput, fields};

const RUN: Column = Column::plain("run");
const STATION: Column = Column::plain("station").or("station_id rover rover_id id name");
const FIELD: Column = Column::plain("field");
const ADD: Column = Column::plain("add");
const SET: Column = Column::plain("set");
const AT: Column = Column::decimal("at");
const UNTIL: Column = Column::decimal("until");
const KIND: Column = Column::plain("kind");
const STATIONS: Column = Column::plain("stations").or("station rovers");

const MOVES: Schema = Schema::of_places(&[RUN, STATION], usize::MAX, "moves");

/// Reads inputs and checks them against `fields`. Without any, each field takes 32 bits.
pub fn inputs(
    file: &Source,
    roster: &Roster,
    fields: Option<Vec<Field>>,
) -> Result<Vec<ScriptedInput>> {
    let table = formats::points(file, Schema::unlimited(&[RUN, STATION, FIELD, ADD, SET]))?;
    table.require(&[RUN, STATION, if table.has(SET) { SET } else { ADD }])?;
    let mut rows = Vec::new();
    for row in table.rows() {
        rows.push((row, input(row, roster)?));
    }
    rows.sort_by_key(|(_, input)| input.run);
    let (rows, inputs): (Vec<Row>, Vec<ScriptedInput>) = rows.into_iter().unzip();
    let fields = fields.unwrap_or_else(|| widest_fields(&inputs));
    fields::check(&inputs, &fields).map_err(|(index, name, why)| {
        let column = [ADD, SET].into_iter().find(|it| it.name == name);
        rows[index].error(column.unwrap_or(FIELD), why)
    })?;
    Ok(inputs)
}

fn input(row: Row, roster: &Roster) -> Result<ScriptedInput> {
    let run = row.whole(RUN)?.into();
    let station = roster.station(row, STATION)?;
    if roster.stations[usize::from(station)].role != Role::Rover {
        let cell = row.at(STATION);
        bail!("{cell}: station {station} is no rover, so it takes no input");
    }
    let change = match row.optional(SET, |it| row.whole(it))? {
        None => Change::Add(row.whole(ADD)?),
        Some(value) if row.text(ADD).is_empty() => Change::Set(value),
        Some(_) => return Err(row.error(SET, "a row fills `add` or `set`, not both")),
    };
    let field = Some(row.text(FIELD)).filter(|it| !it.is_empty());
    let field = field.unwrap_or(DEFAULT_FIELD);
    Ok(ScriptedInput::new(run, station, field, change))
}

/// The fields that `inputs` name, each of the kind that its first input implies.
fn widest_fields(inputs: &[ScriptedInput]) -> Vec<Field> {
    let mut fields: Vec<Field> = Vec::new();
    for input in inputs {
        if fields.len() < MAX_FIELDS && fields.iter().all(|it| it.name != input.field) {
            fields.push(Field::new(&input.field, input.change.kind(), 32));
        }
    }
    fields
}

pub fn faults(file: &Source, roster: &Roster) -> Result<Vec<Fault>> {
    let table = formats::points(file, Schema::unlimited(&[AT, UNTIL, KIND, STATIONS]))?;
    table.require(&[AT, UNTIL, KIND, STATIONS])?;
    let latest = f64::from(u32::MAX);
    let mut faults = Vec::new();
    for row in table.rows() {
        let at = row.number(AT, 0.0, latest)?;
        let until = row.optional(UNTIL, |it| row.number(it, 0.0, latest))?;
        if let Some(until) = until.filter(|&until| until < at) {
            let cell = row.at(UNTIL);
            bail!("{cell}: {until} is before the fault starts, at {at}");
        }
        faults.push(Fault {
            at,
            until,
            kind: row.keyword(KIND, FAULT_KINDS)?,
            stations: station_list(row, roster)?,
        });
    }
    faults.sort_by(|a, b| a.at.total_cmp(&b.at));
    Ok(faults)
}

/// Stations apart by spaces, or by commas where their names have spaces.
fn station_list(row: Row, roster: &Roster) -> Result<Vec<StationId>> {
    let list = row.parse(STATIONS, Ok::<_, String>)?;
    let mut stations = Vec::new();
    for part in list.split([',', ';']).map(str::trim) {
        if let Ok(station) = roster.find(part) {
            stations.push(station);
            continue;
        }
        for word in part.split_whitespace() {
            let unknown = |why| row.error(STATIONS, format!("{} {why}", quote(word)));
            stations.push(roster.find(word).map_err(unknown)?);
        }
    }
    match stations.iter().duplicates().min() {
        Some(id) => Err(row.error(STATIONS, format!("station {id} is a duplicate"))),
        None if stations.is_empty() => Err(row.error(STATIONS, "the list is empty")),
        None => Ok(stations),
    }
}

pub fn moves(file: &Source, roster: &Roster) -> Result<Vec<Move>> {
    let table = formats::points(file, MOVES)?;
    table.require(&[RUN, STATION])?;
    let places = roster.frame.places(&table)?;
    let mut lines = std::collections::HashMap::new();
    let mut moves = Vec::new();
    for (row, place) in table.rows().zip(places) {
        let (run, station) = (row.whole(RUN)?.into(), roster.station(row, STATION)?);
        if let Some(first) = lines.insert((run, station), row.line) {
            let message = format!("a duplicate of line {first}, which moves it in the same run");
            return Err(row.error(STATION, message));
        }
        moves.push(Move::new(run, station, place));
    }
    moves.sort_by_key(|step| step.run);
    Ok(moves)
}
