//! The tables of positions: stations and posts.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use quiet_mesh_core::{MAX_STATIONS, Origin, Role, StationId, find_station};

use super::ids::{self, Ids};
use super::places::frame::Frame;
use super::places::summaries;
use super::table::columns::{ID, NAME};
use super::table::{Column, Row, Schema};
use super::text::numbers::{self, label, unescaped};
use super::text::{Source, fold};
use super::{formats, ground};
use crate::{FenceDuty, Post, Station};

const ROLE: Column = Column::plain("role").signs("relay relays isrelay decoy isdecoy retired");
pub const DUTY: Column = Column::plain("fence")
    .or("fence_duty")
    .signs("listens listener guard");
const COLOUR: Column = Column::plain("cell_colour").or("cell_color");
const POST_ID: Column = Column::plain("id").or("post_id post");

pub const ROLES: &[(&str, Role)] = &[
    ("rover", Role::Rover),
    ("relay", Role::Relay),
    ("retired", Role::Retired),
];

pub const DUTIES: &[(&str, FenceDuty)] = &[
    ("listener", FenceDuty::Listener),
    ("guard", FenceDuty::Guard),
];

const STATIONS: Schema =
    Schema::of_places(&[ID, NAME, ROLE, DUTY, COLOUR], MAX_STATIONS, "stations");
const POSTS: Schema = Schema::of_places(&[POST_ID, NAME], 10_000, "posts");

/// The stations, and what the other files may call them.
pub struct Roster {
    pub stations: Vec<Station>,
    pub frame: Frame,
    /// Whether any was a decoy or a spare, as earlier releases had them. Those are read as relays.
    pub has_old_duties: bool,
    by_label: HashMap<String, StationId>,
    by_name: HashMap<String, StationId>,
}

impl Roster {
    pub fn read(
        file: &Source,
        ids: Ids,
        origin: Option<Origin>,
        floor: Option<(&Source, formats::Shapes)>,
        range_m: f64,
    ) -> Result<Self> {
        let table = formats::points(file, STATIONS)?;
        ensure!(table.len() > 0, "{table}: no station follows");
        summaries::check(&table, ID)?;
        let middle = || floor.map_or(Ok(None), ground::middle);
        let frame = Frame::of(&table, origin, middle, range_m)?;
        let places = frame.places(&table)?;
        frame.check_units(&table, &places)?;
        let numbers = ids.numbering(&table)?;
        let mut stations = Vec::new();
        let is_decoy = |row: Row| fold(row.text(ROLE)) == "decoy";
        let is_spare = |row: Row| fold(row.text(DUTY)) == "spare";
        for ((row, &id), place) in table.rows().zip(&numbers).zip(places) {
            let role = match is_decoy(row) {
                true => Some(Role::Relay),
                false => row.optional(ROLE, |it| row.keyword(it, ROLES))?,
            };
            let own_id =
                Some(row.text(ID)).filter(|it| !it.is_empty() && label(it) != id.to_string());
            let station = Station {
                place,
                role: role.unwrap_or(Role::Rover),
                duty: match is_spare(row) {
                    true => None,
                    false => row.optional(DUTY, |it| row.keyword(it, DUTIES))?,
                },
                colour: row.optional(COLOUR, |it| row.parse(it, colour))?,
                name: row
                    .optional(NAME, |it| name(row, it))?
                    .or(own_id.map(|_| name(row, ID)).transpose()?),
            };
            stations.push((id, station));
        }
        let has_rover = stations.iter().any(|it| it.1.role == Role::Rover);
        ensure!(has_rover, "{table}: no station has the role `rover`");
        stations.sort_by_key(|&(id, _)| id);
        Ok(Roster {
            stations: stations.into_iter().map(|(_, station)| station).collect(),
            frame,
            has_old_duties: table.rows().any(|it| is_decoy(it) || is_spare(it)),
            by_label: ids::labels(&table, &numbers)?,
            by_name: table.texts(NAME).map(label).zip(numbers).collect(),
        })
    }

    /// The station with this id or name. A file's numbers are its ids first, as they are saved.
    pub fn find(&self, text: &str) -> Result<StationId, String> {
        let (count, is_marked) = (self.stations.len(), text.contains([':', '#']));
        let unknown = || format!("is not the id or name of any of the {count} stations");
        let names = (0..).zip(self.stations.iter().map(|it| it.name.as_deref()));
        let marked = || find_station(text, names).ok().filter(|_| is_marked);
        let found = self.by_label.get(&label(text)).copied();
        found.or_else(marked).ok_or_else(unknown)
    }

    pub fn station(&self, row: Row, column: Column) -> Result<StationId> {
        row.parse(column, |text| match self.by_name.get(&label(text)) {
            Some(&id) if row.table.heading(column) == "name" => Ok(id),
            _ => self.find(text),
        })
    }
}

fn colour(text: &str) -> Result<u8, &'static str> {
    let colour = numbers::id(text).filter(|&it| it < 64);
    (colour.map(|it| it as u8)).ok_or("is not a whole number from 0 to 63")
}

fn name(row: Row, column: Column) -> Result<String> {
    row.parse(column, |text| match text {
        _ if text.contains(char::is_control) => Err("holds a control character"),
        _ if text.chars().count() > 100 => Err("is longer than 100 characters"),
        _ => Ok(unescaped(text).to_owned()),
    })
}

/// The posts, in ascending order of id. Posts without numbers are numbered as listed.
pub fn posts(file: &Source, frame: Frame) -> Result<Vec<Post>> {
    let table = formats::points(file, POSTS)?;
    summaries::check(&table, POST_ID)?;
    let ids = ids::numeric(&table, POST_ID)?.unwrap_or_else(|| (0..).take(table.len()).collect());
    let placed = ids.into_iter().zip(frame.places(&table)?);
    let mut posts = Vec::from_iter(placed.map(|(id, place)| Post { id, place }));
    posts.sort_by_key(|post| post.id);
    Ok(posts)
}
