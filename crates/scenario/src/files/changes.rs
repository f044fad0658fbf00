//! The crew's files that change a fleet which is in the field.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use geo::{Euclidean, InterpolateLine, Length, LineString};
use quiet_mesh_core::Role;

use super::Survey;
use super::ground::{self, Width};
use super::ids::Ids;
use super::roster::Roster;
use super::text::Source;
use crate::Scenario;
use crate::geometry::{coord, place};

impl Survey {
    /// Adds the rovers of a file of positions to the roster's end.
    pub fn add_rovers(&mut self, path: &Path) -> Result<()> {
        let (file, scenario) = (Source::new(path), &mut self.scenario);
        let added = Roster::read(
            &file,
            Ids::After(scenario.stations.len() as u32),
            scenario.origin,
            None,
            scenario.range_m,
        )?;
        ensure!(
            added.frame.origin == scenario.origin,
            "{file}: the fleet was planned in metres with no `origin`, so degrees cannot be placed; give metres"
        );
        for rover in added.stations {
            ensure!(rover.is_free_rover(), "{file}: only rovers can be added");
            if let Some(name) = (rover.name.as_ref())
                .filter(|_| scenario.stations.iter().any(|it| it.name == rover.name))
            {
                bail!(
                    "{file}: the fleet has a station named {name:?} already; list only the new rovers"
                );
            }
            scenario.stations.push(rover);
        }
        scenario.class.stations = scenario.stations.len();
        self.warnings.extend(file.take_warnings());
        Ok(())
    }

    /// Takes the centre lines of a file for the whole ground. With no width there or in `width_m`, the
    /// floor is as wide as the old one was at most.
    pub fn take_ground(&mut self, path: &Path, width_m: Option<f64>) -> Result<()> {
        let (file, scenario) = (Source::new(path), &mut self.scenario);
        let rovers = scenario.stations.iter().filter(|it| it.role == Role::Rover);
        let rovers = Vec::from_iter(rovers.cloned());
        let read = |width| ground::read(&file, &rovers, self.frame, width);
        let old = scenario.ground.iter().flat_map(|it| it.lines.concat());
        let ground = match (width_m, old.map(|it| it.width_m).reduce(f64::max)) {
            (Some(width_m), _) => read(Width::Given(width_m)),
            (None, Some(old_m)) => read(Width::StatedOr(old_m)),
            // A fence is public, so its floor must not follow from where the rovers stand.
            (None, None) if scenario.has_fence() => read(Width::Stated)
                .context("the fleet has no ground to take a width from, so the file needs `width_m`, or give --floor-width"),
            (None, None) => read(Width::StatedOrFitted),
        };
        let schedule = scenario.class.schedule;
        scenario.set_ground(Some(ground?));
        scenario.class.schedule = schedule;
        if ground::check_reach(&file, scenario).is_err() {
            scenario.spread_rovers();
            file.warn("most rovers were last known out of range of this floor, so the scenario spreads them along it once the old ground goes. If they are not going there, check its units and axes");
        }
        self.warnings.extend(file.take_warnings());
        Ok(())
    }
}

impl Scenario {
    /// Spaces the rovers that are free to move evenly along the centre lines.
    fn spread_rovers(&mut self) {
        let lines = self.ground.iter().flat_map(|it| &it.lines);
        let lines = Vec::from_iter(
            lines.map(|it| LineString::from_iter(it.iter().map(|it| coord(it.place)))),
        );
        let rovers = Vec::from_iter(self.stations.iter_mut().filter(|it| it.is_free_rover()));
        let step_m = lines.iter().map(|it| Euclidean.length(it)).sum::<f64>() / rovers.len() as f64;
        let (mut rovers, mut along_m) = (rovers.into_iter(), step_m / 2.0);
        for line in &lines {
            let length_m = Euclidean.length(line);
            while along_m < length_m
                && let Some((rover, at)) = rovers
                    .next()
                    .zip(Euclidean.point_at_distance_from_start(line, along_m))
            {
                (rover.place, along_m) = (place(at.0), along_m + step_m);
            }
            along_m -= length_m;
        }
    }
}
