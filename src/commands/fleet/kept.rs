//! The scenario that an epoch's folder keeps, for what no station knows: the floor, and where the rovers were.

use std::path::{Path, PathBuf};

use anyhow::Result;
use quiet_mesh_core::fence::Fence;
use quiet_mesh_core::{Catalog, Role, ScheduleKind, Site, StationId};
use quiet_mesh_radio::Spot;
use quiet_mesh_scenario::{FenceDuty, Scenario, Station, Survey};
use quiet_mesh_station::{
    Folder, NewEpoch, OperatorFolder, OperatorFolders, Parent, Roster, random_secret,
};

use crate::commands::plan::output::{unsurveyed, write_unsurveyed};

/// A fence has its stations' places to the metre.
const SAME_M: f64 = 1.0;

/// A scenario that has been brought up to date with an epoch.
pub(super) struct Kept {
    pub survey: Survey,
    /// The relays that no survey has listed at their places.
    pub unsurveyed: Vec<StationId>,
    /// Whether the fence has moved since, so that the floor may have, or has other settings.
    pub is_stale: bool,
}

impl Kept {
    /// The latest scenario in the `folders` that `parent` descends from. If that is stale, a `given` one serves.
    pub fn of(
        parent: &Parent,
        folders: &OperatorFolders,
        given: Option<&Path>,
        catalog: &Catalog,
    ) -> Result<Option<Self>> {
        let mut line = folders.line_of(&parent.roster);
        let own = line.find_map(|it| {
            let mut kept = Self::read(&path(it), parent, catalog).ok()?;
            kept.is_stale |= !has_settings_of(it, &parent.roster);
            Some(kept)
        });
        match given {
            Some(path) if own.as_ref().is_none_or(|it| it.is_stale) => {
                let mut kept = Self::read(path, parent, catalog)?;
                kept.survey.scenario.fit_fence()?;
                kept.is_stale |= !are_set_alike(kept.survey.scenario.fence(), &parent.roster);
                Ok(Some(kept))
            }
            _ => Ok(own),
        }
    }

    /// Takes from `parent` all that it states, so that neither an edit nor an old copy undoes a change.
    fn read(path: &Path, parent: &Parent, catalog: &Catalog) -> Result<Self> {
        let (mut survey, roster) = (Survey::of_fleet(path, catalog)?, &parent.roster);
        survey.warnings.clear();
        let scenario = &mut survey.scenario;
        anyhow::ensure!(
            scenario.stations.len() <= roster.ids().len(),
            "{} has rows that the fleet lacks",
            path.display()
        );
        let unsurveyed = unsurveyed(path, scenario);
        let camp = scenario.free_rovers().first().map_or(0, |&it| it);
        let unknown = Station::new(scenario.station(camp).place, Role::Retired);
        scenario.stations.resize(roster.ids().len(), unknown);
        let (fixed, mut is_stale) = (roster.fence.iter().flat_map(|it| &it.stations), false);
        for (id, row) in (0..).zip(&mut scenario.stations) {
            row.name = roster.name(id).map(str::to_owned);
            // A retired relay keeps its place, for new hardware to take.
            if roster.role(id) == Role::Retired {
                continue;
            }
            let was_fixed = row.is_in_fence();
            row.role = roster.role(id);
            match fixed.clone().find(|it| it.id == id) {
                Some(it) if !was_fixed || row.place.distance(it.place()) >= SAME_M => {
                    let duty = it.colour.map_or(FenceDuty::Guard, |_| FenceDuty::Listener);
                    (row.place, row.duty, row.colour) = (it.place(), Some(duty), it.colour);
                    is_stale = true;
                }
                None if was_fixed => (row.duty, row.colour, is_stale) = (None, None, true),
                _ => {}
            }
        }
        (scenario.class, scenario.algorithms) = (roster.class.clone(), roster.algorithms.clone());
        // The next epoch makes its own choices.
        scenario.class.stated = None;
        if roster.rest > 1 {
            scenario.class.period_s = roster.period_s() * u64::from(roster.rest);
        }
        if let Some(site) = &parent.site {
            scenario.ground = Some(site.ground.clone());
        }
        if let Some(fence) = &roster.fence {
            scenario.follow_design(&fence.design);
        }
        Ok(Kept {
            survey,
            unsurveyed,
            is_stale,
        })
    }
}

/// Whether the fence's settings and soundings are still those of that `epoch`. No scenario can take them from a roster.
fn has_settings_of(epoch: &OperatorFolder, roster: &Roster) -> bool {
    epoch.roster.serial() == roster.serial()
        || Roster::load(epoch.path()).is_ok_and(|it| are_set_alike(it.fence, roster))
}

fn are_set_alike(fence: Option<Fence>, roster: &Roster) -> bool {
    fence
        .zip(roster.fence.as_ref())
        .is_none_or(|(mut it, standing)| {
            // This follows from the number of rovers.
            it.design.travel_m = standing.design.travel_m;
            (&it.design, &it.soundings) == (&standing.design, &standing.soundings)
        })
}

/// The scenario as the `epoch` was made from it, or else the operator's copy.
pub(super) fn path(epoch: &OperatorFolder) -> PathBuf {
    let as_made = Some(epoch.path().join(OperatorFolder::AS_MADE)).filter(|it| it.exists());
    as_made.unwrap_or(epoch.path().join(OperatorFolder::SCENARIO))
}

/// Keeps an epoch's `scenario` in its folder, less its script.
pub(super) fn keep(scenario: &Scenario, unsurveyed: &[StationId], new: &NewEpoch) -> Result<()> {
    let mut scenario = scenario.clone();
    (scenario.inputs, scenario.faults, scenario.moves) = Default::default();
    for copy in [OperatorFolder::SCENARIO, OperatorFolder::AS_MADE] {
        scenario.save(new.path().join(copy))?;
        write_unsurveyed(&new.path().join(copy), unsurveyed)?;
    }
    Ok(())
}

/// Tells the stand-in where an epoch's new hardware is.
pub(super) fn keep_spots(scenario: &Scenario, new: &NewEpoch) -> Result<()> {
    let mesh = scenario.mesh();
    for id in new.roster.new_hardware() {
        let (place, range_m) = (mesh.stations[usize::from(id)], mesh.full_range_m(id.into()));
        let folder = Folder::of(new.path(), id);
        if folder.path().exists() {
            folder.keep_spot(Spot { place, range_m })?;
        }
    }
    Ok(())
}

/// The scenario's own ground secret is for the stand-in. A fleet keeps its secret until a rival
/// may have it, since the posts could average many away.
pub(super) fn site_of(scenario: &Scenario, last: Option<&Site>) -> Result<Option<Site>> {
    let secret = last.map_or(*random_secret()?, |site| site.secret);
    let site = (scenario.site()).filter(|_| scenario.class.schedule == ScheduleKind::Apertures);
    Ok(site.map(|site| Site { secret, ..site }))
}

/// Reads a scenario that the operator has named for the epoch after `parent`, whose own is among the `folders`.
pub(super) fn read_new(
    path: &Path,
    after: Option<(&Parent, &OperatorFolders)>,
    catalog: &Catalog,
) -> Result<Survey> {
    // The rovers have long left their first places, so only a new ground is checked against those.
    let ground = |path: &Path| Some(Survey::to_plan(path, None).ok()?.scenario.ground);
    let kept = after.and_then(|(parent, folders)| {
        (folders.line_of(&parent.roster)).find_map(|it| ground(&self::path(it)))
    });
    let mut survey = match kept.is_some() && kept == ground(path) {
        true => Survey::of_fleet(path, catalog)?,
        false => Survey::of_folder(path, Some(catalog))?,
    };
    if let Some(fence) = after.and_then(|it| it.0.roster.fence.as_ref()) {
        survey.scenario.follow_design(&fence.design);
    }
    survey.scenario.algorithm(catalog)?;
    Ok(survey)
}
