//! What a fleet that is being provisioned will fail to do.

use std::path::Path;

use anyhow::Result;
use quiet_mesh_core::Role;
use quiet_mesh_scenario::{RadioProfile, Scenario};
use quiet_mesh_station::Roster;
use serde_json::Value;

/// What keeps `roster`, from the scenario in `folder`, from working in the field. It is said once, so
/// nothing that the `last` epoch had is named again.
pub(super) fn field_warnings(folder: &Path, roster: &Roster, last: Option<&Roster>) -> Vec<String> {
    let (mut warnings, path) = (Vec::new(), folder.display());
    let profile = RadioProfile::of(roster.class.radio).filter(|it| it.usable.is_none());
    if let Some(RadioProfile { name, .. }) = profile
        && last.is_none_or(|it| it.class.radio != roster.class.radio)
    {
        warnings.push(format!(
            "this fleet is timed for the radio `{name}`, which serves only in the stand-in: no hardware of that kind can play it. `quiet-mesh plan {path}` names one that can, and takes it as --radio"
        ));
    }
    let stood = |relay| {
        (last.and_then(|it| it.fence.as_ref())).is_some_and(|it| it.stations.contains(relay))
    };
    let mut relays = roster.fence.iter().flat_map(|it| &it.stations);
    if !relays.all(stood) && !is_surveyed(folder) {
        warnings.push(format!(
            "nothing in {path} shows that all its relays were surveyed, and the fence hides rovers only if each stands where the fleet believes. Have the crew record their places, and provision what `quiet-mesh plan {path} --built SURVEY --out FOLDER` writes"
        ));
    }
    warnings
}

/// Whether `plan --built` has read a survey of each of this folder's relays.
fn is_surveyed(folder: &Path) -> bool {
    let report = std::fs::read(folder.join("plan.json")).unwrap_or_default();
    serde_json::from_slice::<Value>(&report).is_ok_and(|it| {
        (it["crew"]["unsurveyed"].as_array())
            .map_or(it["crew"]["is_planned"] == false, Vec::is_empty)
    })
}

/// `roster` is that of `scenario`, less any stations that an epoch has retired.
pub(super) fn warnings(scenario: &Scenario, roster: &Roster) -> Result<Vec<String>> {
    let (mut left, mut gone) = (scenario.clone(), Vec::new());
    for &id in &roster.retired {
        let station = &mut left.stations[usize::from(id)];
        if station.role == Role::Relay || station.duty.is_some() {
            gone.push(id);
        }
        (station.role, station.duty) = (Role::Retired, None);
    }
    let mut warnings = left.class_warnings();
    if let Some((was, is)) = scenario
        .fence()
        .zip(left.fence())
        .filter(|_| !gone.is_empty())
    {
        let [before, after] = [was, is].map(|it| scenario.terrain().unserved(&it));
        let corners = Vec::from_iter(
            after
                .outlines()
                .map(|it| scenario.locate(it[0]).to_string()),
        );
        warnings.extend((after.area_m2() > before.area_m2()).then(|| {
            format!(
                "without the retired relays, the fence no longer serves {:.0} m² of floor near {}, and rovers there stay silent. Mark them `retired` in stations.csv, for `plan` and `audit` to know",
                after.area_m2().ceil(),
                corners[..corners.len().min(5)].join(", ")
            )
        }));
    }
    Ok(warnings)
}
