//! The files that `plan` writes.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::Place;
use quiet_mesh_scenario::{Map, Scenario};

use crate::exposure::Defence;
use crate::report::Report;
use crate::splits::one_for_each_neighbourhood;

/// Starts every map, so that an earlier one can be told from a file of the user's.
const MAP_SIGNATURE: &str = "<!-- quiet-mesh plan -->\n";

/// Refuses a map's path that holds anything but an earlier map.
pub(crate) fn check_map_path(path: &Path) -> Result<()> {
    let mut start = [0; MAP_SIGNATURE.len()];
    let is_map = path.is_file()
        && File::open(path)
            .and_then(|mut it| it.read_exact(&mut start))
            .is_ok()
        && start == MAP_SIGNATURE.as_bytes();
    ensure!(
        is_map || !path.exists(),
        "{} exists and is not a map that `plan` drew",
        path.display()
    );
    Ok(())
}

pub(crate) fn check_folder(path: &Path) -> Result<()> {
    let is_empty = path
        .read_dir()
        .is_ok_and(|mut entries| entries.next().is_none());
    ensure!(
        is_empty || !path.exists(),
        "{} exists and is not an empty folder",
        path.display()
    );
    Ok(())
}

pub(crate) fn write_map(
    path: &Path,
    scenario: &Scenario,
    area: &[Place],
    report: &Report,
) -> Result<()> {
    let mut map = Map::of(scenario);
    map.title = report.mesh.to_string();
    map.area = area.to_vec();
    map.bold_links.clone_from(&report.mesh.cut);
    if let Some(&(end, _)) = report.mesh.cut.first() {
        map.marks.push((
            scenario.stations[usize::from(end)].place,
            "narrowest cut".to_owned(),
        ));
    }
    let weak_spots = report.splits.weak_spots.iter();
    map.marks
        .extend(weak_spots.map(|spot| (spot.place, "weak spot".to_owned())));
    if let Defence::Backbone { sparse_places, .. } = &report.exposure.defence {
        map.marks.extend(
            sparse_places
                .iter()
                .map(|&place| (place, "sparse".to_owned())),
        );
    }
    map.marks = one_for_each_neighbourhood(map.marks, |it| it.0, scenario.range_m);
    let mut alerts = Vec::new();
    let exposed = map.posts.iter_mut().zip(&scenario.posts);
    for (pin, _) in exposed.filter(|(_, post)| report.exposure.includes(post.id)) {
        pin.colour = Map::ALERT;
        alerts.push("post that learns something");
    }
    for &id in &report.mesh.stranded {
        map.stations[usize::from(id)].colour = Map::ALERT;
        alerts.push("rover cut off");
    }
    alerts.dedup();
    map.legend
        .extend((!alerts.is_empty()).then(|| (Map::ALERT, alerts.join(", or "))));
    fs::write(path, MAP_SIGNATURE.to_owned() + &map.svg())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Writes the scenario as planned, with its report, its map and its new decoys.
pub(crate) fn write_folder(
    folder: &Path,
    scenario: &Scenario,
    area: &[Place],
    report: &Report,
) -> Result<()> {
    scenario.save(folder)?;
    writeln!(
        File::create(folder.join("plan.json"))?,
        "{}",
        serde_json::to_string_pretty(report)?
    )?;
    if let Some(area) = report.area.as_ref().filter(|area| !area.decoys.is_empty()) {
        let mut file = csv::Writer::from_path(folder.join("decoys.csv"))?;
        for decoy in &area.decoys {
            file.serialize(decoy)?;
        }
        file.flush()?;
    }
    write_map(&folder.join("map.svg"), scenario, area, report)
}
