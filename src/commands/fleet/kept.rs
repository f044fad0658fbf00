//! The scenario that an epoch's folder keeps, from which `fleet` makes the next epoch.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{Catalog, Role, Site};
use quiet_mesh_scenario::{Scenario, Survey};
use quiet_mesh_station::OperatorFolder;

use super::provision::site_of;

/// The scenario as the `epoch` was made from it, or else the operator's copy.
pub(super) fn path(epoch: &OperatorFolder) -> PathBuf {
    let as_made = Some(epoch.path().join(OperatorFolder::AS_MADE)).filter(|it| it.exists());
    as_made.unwrap_or(epoch.path().join(OperatorFolder::SCENARIO))
}

/// The same, unless that is gone or has been edited. Only then does a `given` one serve.
pub(super) fn unedited(
    epoch: &OperatorFolder,
    given: Option<&Path>,
    catalog: &Catalog,
) -> Result<PathBuf> {
    let kept = path(epoch);
    let is_sound = || {
        kept.ends_with(OperatorFolder::AS_MADE)
            || !is_newer_than(&kept, epoch)
            || Survey::of_fleet(&kept, catalog).is_ok_and(|it| agrees(&it.scenario, epoch))
    };
    if kept.exists() && is_sound() {
        return Ok(kept);
    }
    let fault = match kept.exists() {
        true => format!(
            "{} has been edited since its epoch was made",
            kept.display()
        ),
        false => format!("{} has no copy of its scenario", epoch.path().display()),
    };
    (given.map(PathBuf::from))
        .with_context(|| format!("{fault}: give that with --scenario, as it was then"))
}

/// Takes from the roster the settings that it has too, if the `scenario` is `from` the operator's copy and
/// may have been edited. To refuse a difference would bar a theft wherever an upgrade has made one.
pub(super) fn undo_edits(scenario: &mut Scenario, from: &Path, epoch: &OperatorFolder) {
    if from == epoch.path().join(OperatorFolder::SCENARIO) && is_newer_than(from, epoch) {
        let (class, signed) = (&mut scenario.class, &epoch.roster.class);
        (class.radio, class.save_ms) = (signed.radio, signed.save_ms);
        (class.order_bytes, class.laps) = (signed.order_bytes, signed.laps);
    }
}

/// Fails if the `scenario` was given for another epoch than this `waiting` one, whose changes it would undo.
pub(super) fn check_stands_for(
    scenario: &Scenario,
    waiting: &OperatorFolder,
    catalog: &Catalog,
) -> Result<()> {
    ensure!(
        unedited(waiting, None, catalog).is_ok() || agrees(scenario, waiting),
        "{} has no sound copy of its scenario, and --scenario is another epoch's",
        waiting.path().display()
    );
    Ok(())
}

fn is_newer_than(scenario: &Path, epoch: &OperatorFolder) -> bool {
    let written = |file: PathBuf| file.metadata().and_then(|it| it.modified()).ok();
    let mut files = fs::read_dir(scenario).into_iter().flatten().flatten();
    files.any(|it| written(it.path()) > written(epoch.path().join("roster.json")))
}

/// It leaves out whatever an upgrade works out anew, which must not bar a theft.
fn agrees(scenario: &Scenario, epoch: &OperatorFolder) -> bool {
    let roster = &epoch.roster;
    let mut fixed = roster.fence.iter().flat_map(|it| &it.stations);
    let sites = site_of(scenario, None).and_then(|it| Ok([it, epoch.site()?]));
    scenario.stations.len() == roster.ids().len()
        && roster.ids().all(|id| {
            scenario.station(id).role != Role::Retired || roster.role(id) == Role::Retired
        })
        && fixed.all(|it| scenario.station(it.id).place.distance(it.place()) < 1.0)
        && scenario.algorithms == roster.algorithms
        && scenario.class.period_s == roster.class.period_s
        && sites.is_ok_and(|[own, signed]| have_one_ground(own.as_ref(), signed.as_ref()))
}

/// Only a fleet on apertures has a site.
pub(super) fn have_one_ground(one: Option<&Site>, other: Option<&Site>) -> bool {
    one.map(|it| &it.ground) == other.map(|it| &it.ground)
}
