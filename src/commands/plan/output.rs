//! The files that `plan` writes.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use quiet_mesh_core::{Place, StationId};
use quiet_mesh_plan::PlanReport;
use quiet_mesh_scenario::{Map, Scenario, Station, USUAL_ANTENNA_M, create_private, save_table};
use serde::Serialize;
use serde_json::{Value, json};

/// Starts every map, so that an earlier one can be told from a file of the user's.
const MAP_SIGNATURE: &str = "<!-- quiet-mesh plan -->\n";

/// Refuses a map's path that holds anything but an earlier map.
pub(crate) fn check_map_path(path: &Path) -> Result<()> {
    let mut start = [0; MAP_SIGNATURE.len()];
    let mut read = || File::open(path)?.read_exact(&mut start);
    let is_map = path.is_file() && read().is_ok() && start == MAP_SIGNATURE.as_bytes();
    if path.exists() && !is_map {
        bail!(
            "{} exists and is not a map that `plan` drew",
            path.display()
        );
    }
    Ok(())
}

pub(crate) fn check_folder(path: &Path) -> Result<()> {
    if path.exists() && !path.read_dir().is_ok_and(|mut it| it.next().is_none()) {
        bail!("{} exists and is not an empty folder", path.display());
    }
    Ok(())
}

pub(crate) fn write_map(path: &Path, map: &Map) -> Result<()> {
    create_private(path)
        .and_then(|mut file| write!(file, "{MAP_SIGNATURE}{}", map.svg()))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Writes the scenario as planned, with its report, its map and the crew's files.
pub(crate) fn write_folder(
    folder: &Path,
    scenario: &Scenario,
    report: &PlanReport,
    earlier_moves: &[(usize, Place)],
    map: &Map,
) -> Result<()> {
    #[derive(Serialize)]
    struct Kept<'a> {
        #[serde(flatten)]
        report: &'a PlanReport,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        earlier_moves: Vec<Value>,
    }
    scenario.save(folder)?;
    let moves = (earlier_moves.iter()).map(|(id, to)| json!({"id": id, "to": to}));
    let json = serde_json::to_string_pretty(&Kept {
        report,
        earlier_moves: moves.collect(),
    })?;
    writeln!(create_private(&folder.join("plan.json"))?, "{json}")?;
    if scenario.has_fence() {
        scenario.save_for_crew(folder)?;
        save_table(&folder.join("energy.csv"), &report.energy)?;
        save_table(&folder.join("parts.csv"), &report.run.parts)?;
    }
    if let Some(it) = &report.batteries {
        save_table(&folder.join("batteries.csv"), &it.stations)?;
    }
    write_map(&folder.join("map.svg"), map)
}

/// The antennas' height in a folder's report, which is the only place where 0.3.0 kept it.
pub(crate) fn antenna_m(folder: &Path) -> Option<f64> {
    let antenna_m = report(folder)?["antenna_m"].as_f64();
    antenna_m.filter(|&it| it != USUAL_ANTENNA_M)
}

/// Where a folder's report asks the crew to move relays to. Its roster has them where they stood.
pub(crate) fn asked_moves(folder: &Path) -> Vec<(usize, Place)> {
    let report = report(folder).unwrap_or_default();
    let asked = |it: &Value| {
        let (x_m, y_m) = (it["to"]["x_m"].as_f64()?, it["to"]["y_m"].as_f64()?);
        Some((it["id"].as_u64()? as usize, Place { x_m, y_m }))
    };
    let surveyed =
        (report["crew"]["moves"].as_array()).filter(|_| report["crew"]["is_planned"] == false);
    let earlier = report["earlier_moves"].as_array();
    let moves = earlier.into_iter().chain(surveyed).flatten();
    moves.filter_map(asked).collect()
}

/// The relays of a folder's scenario that no survey has listed.
pub(crate) fn unsurveyed(folder: &Path, scenario: &Scenario) -> Vec<StationId> {
    let crew = &report(folder).unwrap_or_default()["crew"];
    match serde_json::from_value(crew["unsurveyed"].clone()) {
        Ok(ids) => ids,
        // A report with no list says only whether there was a survey.
        Err(_) if crew["is_planned"] == false => Vec::new(),
        Err(_) => Vec::from_iter(scenario.names(Station::is_in_fence).iter().map(|it| it.0)),
    }
}

/// Keeps that list beside a scenario that has no report.
pub(crate) fn write_unsurveyed(folder: &Path, ids: &[StationId]) -> Result<()> {
    let report = json!({"crew": {"unsurveyed": ids}});
    Ok(writeln!(
        create_private(&folder.join("plan.json"))?,
        "{report}"
    )?)
}

fn report(folder: &Path) -> Option<Value> {
    serde_json::from_slice(&std::fs::read(folder.join("plan.json")).ok()?).ok()
}
