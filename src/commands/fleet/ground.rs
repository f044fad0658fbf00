//! How `fleet move` lays the fence over a new ground.

use std::path::PathBuf;

use anyhow::Result;
use quiet_mesh_core::{Ground, Role};
use quiet_mesh_plan::CrewWork;
use quiet_mesh_scenario::{Scenario, Survey};
use quiet_mesh_station::Roster;

use crate::commands::arguments::metres;
use crate::commands::plan::fence_text::crew_lines;

#[derive(Debug, clap::Args)]
pub struct NewGround {
    /// The centre lines of the whole new ground, as CSV, GeoJSON or GPX
    #[arg(long, value_name = "FILE", required_unless_present = "built")]
    ground: Option<PathBuf>,
    /// How wide the floor is along those lines [default: their width_m, or the old ground's greatest]
    #[arg(long, value_name = "METRES", value_parser = metres, requires = "ground")]
    floor_width: Option<f64>,
    /// The surveyed places of relays that have been put up or moved since
    #[arg(long, value_name = "FILE", conflicts_with = "ground")]
    built: Option<PathBuf>,
}

impl NewGround {
    /// Tells this move from any other.
    pub(super) fn asked(&self) -> Option<String> {
        let file = self.ground.as_ref().or(self.built.as_ref())?;
        super::request::with_file(&format!("move {:?}", self.floor_width), file)
    }

    /// Changes the `survey` of the fleet whose roster is `last`, and returns the crew's steps.
    pub(super) fn lay_fence(&self, survey: &mut Survey, last: &Roster) -> Result<Vec<String>> {
        let (mut crew, before) = (Vec::new(), survey.scenario.stations.clone());
        for &id in &last.retired {
            if let Some(it) =
                (survey.scenario.stations.get_mut(usize::from(id))).filter(|it| it.is_in_fence())
            {
                (it.role, it.duty, it.colour) = (Role::Retired, None, None);
            }
        }
        if let Some(path) = &self.built {
            survey.take_built(path, None)?;
            crew = crew_lines(&CrewWork::to_mend(&before, &survey.scenario)?);
        }
        if let Some(path) = &self.ground {
            let old = survey.scenario.ground.clone().unwrap_or_default();
            survey.take_ground(path, self.floor_width)?;
            if survey.scenario.has_fence() {
                crew = extend_fence(&mut survey.scenario, old)?;
            }
        }
        Ok(crew)
    }
}

/// Extends the fence over a new ground, and returns the crew's steps. The rovers are still on the `old`
/// one, so that keeps its relays until the new has its own.
fn extend_fence(scenario: &mut Scenario, mut old: Ground) -> Result<Vec<String>> {
    let (before, mut both, mut crew) = (scenario.stations.clone(), scenario.clone(), Vec::new());
    scenario.extend_fence()?;
    let work = CrewWork::between(&before, scenario);
    let mut new = both.ground.take().map_or_else(Vec::new, |it| it.lines);
    new.retain(|it| !old.lines.contains(it));
    if work.moves.len() + work.retired.len() > 0 && !new.is_empty() {
        old.lines.extend(new);
        both.ground = Some(old);
        both.extend_fence()?;
        if both.stations.len() > before.len() {
            *scenario = both;
            crew.push("The old ground keeps its fence for now. Once the new relays are up and the rovers are among them, repeat this command.".into());
        }
    }
    let work = CrewWork::between(&before, scenario);
    crew.extend(
        (work.moves.iter()).filter_map(|it| Some(format!("Move relay {} to {}.", it.id?, it.to))),
    );
    if work.moves.len() + work.additions.len() > 0 {
        crew.push("The fence hides rovers only if each relay stands where the fleet believes. Survey those that are new or moved, and give that to `fleet move --built`.".into());
    }
    Ok(crew)
}
