//! The tables of positions: stations and posts.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::Result;
use quiet_mesh_core::{MAX_STATIONS, Origin, Place, Role, StationId, find_station};

use super::frame::{Frame, X, gives_degrees, largest_pile};
use super::table::{Column, Row, Schema, Table};
use super::text::{fold, quote};
use super::{Reader, feet, ground, numbers, summaries};
use crate::{FenceDuty, Post, Station};

pub(super) const ID: Column = Column::plain(&["id", "station_id", "rover_id", "station", "rover"]);
pub(super) const NAME: Column =
    Column::plain(&["name", "station_name", "rover_name", "label", "callsign"]);
const ROLE: Column = Column::plain(&["role"])
    .with_signs(&["relay", "relays", "isrelay", "decoy", "isdecoy", "retired"]);
pub(super) const DUTY: Column =
    Column::plain(&["fence", "fence_duty"]).with_signs(&["listens", "listener", "guard"]);
const COLOUR: Column = Column::plain(&["cell_colour", "cell_color"]);
const POST_ID: Column = Column::plain(&["id", "post_id", "post"]);

pub(super) const ROLES: &[(&str, Role)] = &[
    ("rover", Role::Rover),
    ("relay", Role::Relay),
    ("retired", Role::Retired),
];

pub(super) const DUTIES: &[(&str, FenceDuty)] = &[
    ("listener", FenceDuty::Listener),
    ("guard", FenceDuty::Guard),
];

/// A spreadsheet takes a cell that starts with one of these for a formula, unless `'` leads it.
pub(super) const FORMULA_SIGNS: [char; 5] = ['=', '+', '-', '@', '\''];

const STATIONS: Schema =
    Schema::of_places(&[ID, NAME, ROLE, DUTY, COLOUR], MAX_STATIONS, "stations");
const POSTS: Schema = Schema::of_places(&[POST_ID, NAME], 10_000, "posts");

/// No rovers are so small that they park closer.
const LEAST_SPACING_M: f64 = 0.3;

/// Which numbers may serve as the stations' ids.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ids {
    /// 0 to N-1, since results name stations by them.
    FromZero,
    /// Any. Those under N are kept, and the others take the numbers left over, as listed.
    Any,
}

/// The stations, and what the other files may call them.
pub(super) struct Roster {
    pub(super) stations: Vec<Station>,
    pub(super) frame: Frame,
    /// Whether any was a decoy or a spare, as earlier releases had them. Those are read as relays.
    pub(super) has_old_duties: bool,
    by_label: HashMap<String, StationId>,
    by_name: HashMap<String, StationId>,
}

impl Roster {
    /// For a file that names no station.
    pub(super) fn of(stations: Vec<Station>, frame: Frame) -> Self {
        let (has_old_duties, by_label, by_name) = Default::default();
        Roster {
            stations,
            frame,
            has_old_duties,
            by_label,
            by_name,
        }
    }

    pub(super) fn read(
        reader: &Reader,
        path: &Path,
        ids: Ids,
        origin: Option<Origin>,
        ground: Option<&Path>,
        range_m: f64,
    ) -> Result<Self> {
        let table = reader.table(path, STATIONS)?;
        if table.len() == 0 {
            return Err(table.error("no station follows"));
        }
        summaries::check(&table, ID)?;
        let frame = Frame::of(
            &table,
            origin,
            || ground.map_or(Ok(None), ground::middle),
            range_m,
        )?;
        let places = frame.places(&table)?;
        let spacing_m = frame.heap_spacing_m(&places);
        let is_crowded = |from: &&Place| {
            let is_close = |to: &Place| to != *from && to.distance(**from) < LEAST_SPACING_M;
            places.iter().any(is_close)
        };
        // One pair may be parked together, and have fixes that are nearer still.
        if spacing_m.is_some_and(|it| it < LEAST_SPACING_M)
            && frame.origin.is_none()
            && places.iter().filter(is_crowded).nth(2).is_some()
        {
            return Err(table.error(format!(
                "most stations are under {LEAST_SPACING_M} m from another, so these look like degrees or kilometres; give metres"
            )));
        } else if spacing_m.is_some() {
            reader.warn(path, "most stations are under a hundredth of the range from another; are the units right?");
        }
        if table.has(X) && !table.has_unit(X) && !table.rows().all(|it| gives_degrees(&it)) {
            let advice = "call the columns `x_ft` and `y_ft`, or `x_m` and `y_m`";
            if feet::would_join(&places, range_m) {
                return Err(table.error(format!(
                    "as metres these stations are out of each other's range, and as feet they are one mesh; {advice}"
                )));
            }
            reader.warn(
                path,
                &format!("the positions name no unit, and are read as metres; {advice}"),
            );
        }
        if let Some(count) = largest_pile(&places) {
            let all = places.len();
            reader.warn(path, &format!("{count} of {all} stations share one position; did they have a fix, or were the positions rounded?"));
        }
        let numbers = numbering(reader, path, &table, ids)?;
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
        if stations
            .iter()
            .all(|(_, station)| station.role != Role::Rover)
        {
            return Err(table.error("no station has the role `rover`"));
        }
        stations.sort_by_key(|&(id, _)| id);
        Ok(Roster {
            stations: stations.into_iter().map(|(_, station)| station).collect(),
            frame,
            has_old_duties: table.rows().any(|it| is_decoy(it) || is_spare(it)),
            by_label: labels(reader, path, &table, &numbers)?,
            by_name: (table.rows().map(|row| label(row.text(NAME))).zip(numbers)).collect(),
        })
    }

    /// The station with this id or name. A file's numbers are its ids first, as they are saved.
    pub(super) fn find(&self, text: &str) -> Result<StationId, String> {
        let unknown = || {
            format!(
                "is not the id or name of any of the {} stations",
                self.stations.len()
            )
        };
        let names = (0..).zip(self.stations.iter().map(|it| it.name.as_deref()));
        let marked = || {
            find_station(text, names)
                .ok()
                .filter(|_| text.contains([':', '#']))
        };
        let found = self.by_label.get(&label(text)).copied();
        found.or_else(marked).ok_or_else(unknown)
    }

    pub(super) fn station(&self, row: Row, column: Column) -> Result<StationId> {
        let named = |text| {
            self.by_name
                .get(&label(text))
                .filter(|_| row.heading(column) == "name")
        };
        row.parse(column, |text| {
            named(text).map_or_else(|| self.find(text), |&id| Ok(id))
        })
    }
}

/// An id or name in the one spelling by which it is looked up.
pub(super) fn label(text: &str) -> String {
    numbers::id(text).map_or_else(|| unescaped(text).to_owned(), |number| number.to_string())
}

pub(super) fn unescaped(text: &str) -> &str {
    let escaped = text.strip_prefix('\'');
    escaped
        .filter(|rest| rest.starts_with(FORMULA_SIGNS))
        .unwrap_or(text)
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

fn duplicate(row: Row, column: Column, first_line: usize) -> anyhow::Error {
    let text = quote(row.text(column));
    row.error(
        column,
        format!("{text} is a duplicate of line {first_line}"),
    )
}

fn check_unique(table: &Table, column: Column) -> Result<()> {
    let mut lines = HashMap::new();
    for row in table.rows().filter(|row| !row.text(column).is_empty()) {
        if let Some(first) = lines.insert(label(row.text(column)), row.line) {
            return Err(duplicate(row, column, first));
        }
    }
    Ok(())
}

/// Each row's id as a number, or `None` when the ids are missing or are names. Among hex ids a few
/// are all digits, while among numbers a word is a slip.
fn numeric_ids(table: &Table, column: Column) -> Result<Option<Vec<u32>>> {
    check_unique(table, column)?;
    if table.rows().all(|row| row.text(column).is_empty()) {
        return Ok(None);
    }
    let texts: Vec<&str> = table
        .rows()
        .map(|row| row.parse(column, Ok::<_, String>))
        .collect::<Result<_>>()?;
    if 2 * texts.iter().filter_map(|it| numbers::id(it)).count() <= texts.len() {
        return Ok(None);
    }
    let number = |text| {
        numbers::id(text).ok_or_else(|| {
            let why = numbers::whole(text)
                .err()
                .unwrap_or("is not a number".to_owned());
            format!("{why}; if the ids are names, call the column `name`")
        })
    };
    table
        .rows()
        .map(|row| row.parse(column, number).map(Some))
        .collect()
}

/// Each row's place on the roster.
fn numbering(reader: &Reader, path: &Path, table: &Table, ids: Ids) -> Result<Vec<StationId>> {
    let count = table.len();
    let as_listed = (0..).take(count).collect();
    let numbers = match numeric_ids(table, ID)? {
        Some(numbers) => numbers,
        None if ids == Ids::FromZero && !table.has(NAME) => {
            return table.require(&[ID]).map(|()| as_listed);
        }
        None => return Ok(as_listed),
    };
    match table
        .rows()
        .zip(&numbers)
        .find(|&(_, &id)| id as usize >= count)
    {
        None => Ok(numbers.into_iter().map(|id| id as StationId).collect()),
        Some((row, id)) if ids == Ids::Any => {
            let line = row.line;
            let fitted = fit_from_zero(&numbers);
            let first = numbers
                .iter()
                .position(|it| it == id)
                .map_or(0, |at| fitted[at]);
            reader.warn(
                path,
                &format!(
                    "stations are numbered 0 to {}, so higher ids take the free numbers: \
                 {id} on line {line} is station {first}",
                    count - 1
                ),
            );
            Ok(fitted)
        }
        Some((row, id)) => Err(row.error(
            ID,
            format!(
                "{id} is too high: the ids of {count} stations run from 0 to {}; \
             to keep other numbers, call the column `name`",
                count - 1
            ),
        )),
    }
}

/// Renumbers as few stations as it can, so that no user's id comes to mean another station.
fn fit_from_zero(ids: &[u32]) -> Vec<StationId> {
    let (count, taken) = (ids.len() as u32, ids.iter().collect::<HashSet<_>>());
    let mut free = (0..count).filter(|id| !taken.contains(id));
    let fit = |&id: &u32| match id < count {
        true => id,
        false => free
            .next()
            .expect("ids are unique, so each high one leaves a number free"),
    };
    ids.iter().map(fit).map(|id| id as StationId).collect()
}

/// What each station may be called: its id, then its name.
fn labels(
    reader: &Reader,
    path: &Path,
    table: &Table,
    numbers: &[StationId],
) -> Result<HashMap<String, StationId>> {
    check_unique(table, NAME)?;
    let mut by_label = HashMap::new();
    let mut clash = None;
    for column in [ID, NAME] {
        for (row, &id) in table
            .rows()
            .zip(numbers)
            .filter(|(row, _)| !row.text(column).is_empty())
        {
            if *by_label.entry(label(row.text(column))).or_insert(id) != id {
                clash.get_or_insert((row.line, quote(row.text(column))));
            }
        }
    }
    if let Some((line, name)) = clash {
        reader.warn(path, &format!(
            "the name {name} on line {line} is another station's id, and means that id in the other files"
        ));
    }
    if by_label.keys().all(|label| label.parse::<u32>().is_err()) {
        by_label.extend(numbers.iter().map(|&id| (id.to_string(), id)));
    }
    Ok(by_label)
}

/// The posts, in ascending order of id. Posts without numbers are numbered as listed.
pub(super) fn posts(reader: &Reader, path: &Path, frame: Frame) -> Result<Vec<Post>> {
    let table = reader.table(path, POSTS)?;
    summaries::check(&table, POST_ID)?;
    let ids = numeric_ids(&table, POST_ID)?.unwrap_or_else(|| (0..).take(table.len()).collect());
    let places = frame.places(&table)?;
    let mut posts: Vec<Post> = ids
        .into_iter()
        .zip(places)
        .map(|(id, place)| Post { id, place })
        .collect();
    posts.sort_by_key(|post| post.id);
    Ok(posts)
}
