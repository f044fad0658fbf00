//! Writes a scenario's folder.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use quiet_mesh_core::{Change, Place};
pub use quiet_mesh_private::create_private;

use super::keys::Keys;
use super::roster::{DUTIES, ROLES};
use super::text::numbers::FORMULA_SIGNS;
use crate::Scenario;
use crate::script::DEFAULT_FIELD;

/// Makes a row of cells from values that display.
macro_rules! row {
    ($($cell:expr),*) => { vec![$($cell.to_string()),*] };
}

impl Scenario {
    /// Writes this scenario, in metres, to a folder that is new or empty. Only their owner can
    /// read the files.
    pub fn save(&self, folder: impl AsRef<Path>) -> Result<()> {
        let folder = folder.as_ref();
        let context = || format!("cannot write a scenario to {}", folder.display());
        self.write_files(folder).with_context(context)
    }

    fn write_files(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        let is_empty = folder.read_dir()?.next().is_none();
        ensure!(is_empty, "the folder is not empty");
        let has_roles = self.rovers().len() < self.stations.len();
        let stations = self.stations.iter().enumerate().map(|(id, it)| {
            let role = if has_roles { word(ROLES, it.role) } else { "" };
            let duty = it.duty.map_or("", |duty| word(DUTIES, duty));
            let name = inert(it.name.as_deref().unwrap_or_default());
            let Place { x_m, y_m } = it.place;
            row![id, x_m, y_m, role, duty, name, or_blank(it.colour)]
        });
        let header = "id,x_m,y_m,role?,fence?,name?,cell_colour?";
        write(folder, "stations", header, stations)?;
        let posts = (self.posts.iter()).map(|it| row![it.id, it.place.x_m, it.place.y_m]);
        write(folder, "posts", "id,x_m,y_m", posts)?;
        let inputs = self.inputs.iter().map(|it| {
            let field = or_blank(Some(&it.field).filter(|&it| it != DEFAULT_FIELD));
            match it.change {
                Change::Add(add) => row![it.run, it.station, add, field, ""],
                Change::Set(value) => row![it.run, it.station, "", field, value],
                _ => unreachable!("a scenario only adds and sets"),
            }
        });
        write(folder, "inputs", "run,station,add,field?,set?", inputs)?;
        if let Some(ground) = &self.ground {
            let points = (ground.lines.iter().enumerate())
                .flat_map(|(line, all)| all.iter().map(move |it| (line, it)))
                .map(|(line, it)| row![line, it.place.x_m, it.place.y_m, it.width_m]);
            write(folder, "ground", "line,x_m,y_m,width_m", points)?;
        }
        for (stem, polygons) in [("areas", &self.areas), ("keep-out", &self.keep_out)] {
            let corners = (polygons.iter().enumerate())
                .flat_map(|(line, all)| all.iter().map(move |it| row![line, it.x_m, it.y_m]));
            if !polygons.is_empty() {
                write(folder, stem, "line,x_m,y_m", corners)?;
            }
        }
        if let Some(links) = &self.links {
            let links = links.iter().map(|it| {
                let loss = or_blank((it.loss > 0.0).then_some(it.loss));
                row![it.a, it.b, loss, or_blank(it.one_way.then_some(true))]
            });
            write(folder, "links", "a,b,loss?,one_way?", links)?;
        }
        if self.soundings.paths().next().is_some() {
            let paths = self.soundings.paths().map(|([a, b], db)| row![a, b, db]);
            write(folder, "soundings", "a,b,margin_db", paths)?;
        }
        if !self.faults.is_empty() {
            let faults = self.faults.iter().map(|it| {
                let kind = it.kind.name();
                row![
                    it.at,
                    or_blank(it.until),
                    kind,
                    it.stations.iter().join(" ")
                ]
            });
            write(folder, "faults", "at,until,kind,stations", faults)?;
        }
        if !self.moves.is_empty() {
            let moves = self.moves.iter();
            let moves = moves.map(|it| row![it.run, it.station, it.place.x_m, it.place.y_m]);
            write(folder, "moves", "run,station,x_m,y_m", moves)?;
        }
        // Last, so that a folder left half written does not load.
        let settings = toml::to_string(&Keys::of(self))?;
        Ok(create_private(&folder.join("scenario.toml"))?.write_all(settings.as_bytes())?)
    }
}

/// Writes a table. A heading that ends in `?` is left out if its column is blank.
fn write(
    folder: &Path,
    stem: &str,
    header: &str,
    rows: impl Iterator<Item = Vec<String>>,
) -> Result<()> {
    let rows: Vec<Vec<String>> = rows.collect();
    let kept: Vec<(usize, &str)> = (header.split(',').enumerate())
        .filter(|&(at, name)| !name.ends_with('?') || rows.iter().any(|row| !row[at].is_empty()))
        .collect();
    let mut file =
        csv::Writer::from_writer(create_private(&folder.join(stem).with_extension("csv"))?);
    file.write_record(kept.iter().map(|(_, name)| name.trim_end_matches('?')))?;
    for row in &rows {
        file.write_record(kept.iter().map(|&(at, _)| &row[at]))?;
    }
    Ok(file.flush()?)
}

pub fn word<T: PartialEq>(words: &[(&'static str, T)], value: T) -> &'static str {
    let found = words.iter().find(|(_, it)| *it == value);
    found.expect("every value has a word").0
}

fn or_blank(value: Option<impl ToString>) -> String {
    value.map(|it| it.to_string()).unwrap_or_default()
}

/// A name that a spreadsheet will not run as a formula.
fn inert(name: &str) -> String {
    match name.starts_with(FORMULA_SIGNS) {
        true => format!("'{name}"),
        false => name.to_owned(),
    }
}
