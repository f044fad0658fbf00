//! What a fleet that is being provisioned will fail to do.

use std::path::Path;

use quiet_mesh_plan::RadioReach;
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

pub(super) fn reach_warning(scenario: &Scenario) -> Option<String> {
    let reach = RadioReach::of_fleet(scenario, 1.0).filter(|it| !it.is_enough)?;
    Some(format!(
        "over open ground this radio reaches {:.0} m, and the range is {} m; \
         `quiet-mesh plan` names one that does, and takes the antennas' height as --antenna",
        reach.reach_m, scenario.range_m
    ))
}
