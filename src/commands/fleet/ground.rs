//! How `fleet move` lays the fence over a new ground.

use std::path::{Path, PathBuf};

use anyhow::Result;
use quiet_mesh_client::Client;
use quiet_mesh_core::{Role, ScheduleKind, StationId};
use quiet_mesh_plan::{CrewWork, ENOUGH_COUNTED, counted_share, grown_in_use};
use quiet_mesh_scenario::{Scenario, Survey};
use quiet_mesh_station::Roster;

use super::errands::Errands;
use super::via::Via;
use crate::commands::arguments::metres;
use crate::commands::plan::fence_text::crew_lines;

/// A line that is saved and read again may move by this share of its floor.
const SLIVER: f64 = 0.005;

/// With more of the new floor unserved, its relays are not up yet.
const MOST_LOST: f64 = 0.02;

const OLD_GROUND_STAYS: &str = "The old ground stays for now. Once the rovers are on the new one, repeat this command with --arrived.";

#[derive(Debug, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct NewGround {
    /// The centre lines of the whole new ground, as CSV, GeoJSON or GPX
    #[arg(long, value_name = "FILE", required_unless_present = "built")]
    ground: Option<PathBuf>,
    /// How wide the floor is along those lines [default: their width_m, or the old ground's greatest]
    #[arg(long, value_name = "METRES", value_parser = metres, requires = "ground")]
    floor_width: Option<f64>,
    /// State that the rovers are on the new ground. On apertures, a repeat keeps the old one without this
    #[arg(long, requires = "ground")]
    arrived: bool,
    /// The surveyed places of relays that have been put up or moved since
    #[arg(long, value_name = "FILE", conflicts_with = "ground")]
    built: Option<PathBuf>,
}

impl NewGround {
    /// Tells this move from any other.
    pub(super) fn asked(&self) -> Option<String> {
        let file = self.ground.as_ref().or(self.built.as_ref())?;
        super::request::with_content(&format!("move {:?}", self.floor_width), file)
    }

    fn mark(&self) -> u32 {
        let hash = blake3::hash(self.asked().unwrap_or_default().as_bytes());
        u32::from_le_bytes(hash.as_bytes().as_chunks().0[0])
    }

    /// Changes the `survey` of the fleet that `via` is in, and returns the crew's steps. The fleet's first folder
    /// `home` keeps those that a later survey must know of, unless this `is_dry`.
    pub(super) fn lay_fence(
        &self,
        (survey, unsurveyed): (&mut Survey, &mut Vec<StationId>),
        via: &Via,
        home: &Path,
        is_dry: bool,
    ) -> Result<Vec<String>> {
        let (last, client) = (&via.parent.roster, via.folder.client());
        let (mut crew, before) = (Vec::new(), survey.scenario.stations.clone());
        for &id in &last.retired {
            if let Some(it) =
                (survey.scenario.stations.get_mut(usize::from(id))).filter(|it| it.is_in_fence())
            {
                (it.role, it.duty, it.colour) = (Role::Retired, None, None);
            }
        }
        if let Some(path) = &self.built {
            let first_surveyed = unsurveyed.clone();
            survey.take_built(path, None, unsurveyed)?;
            // A first survey may only find where a relay was sounded. The fleet then still counts on it.
            let down = unheard_relays(last, &client)?;
            let may_have_moved = |id| !first_surveyed.contains(&id) || down.contains(&id);
            let unsounded = (survey.scenario).forget_moved_soundings(&before, may_have_moved);
            let errands = Errands::open(home)?;
            let mut work = CrewWork::to_mend(&errands.done(&before), &survey.scenario)?;
            work.unsurveyed.clone_from(unsurveyed);
            if !is_dry {
                errands.add(&work, &survey.scenario)?;
            }
            crew = crew_lines(&work);
            crew.extend((!unsounded.is_empty()).then(|| {
                format!("Relays {unsounded:?} have moved since they were sounded. On rough ground, sound them again for `fleet apply`.")
            }));
        }
        if let Some(path) = &self.ground {
            let old = survey.scenario.clone();
            let standing = old.stations.clone();
            survey.take_ground(path, self.floor_width)?;
            crew = step(
                &mut survey.scenario,
                old,
                (self.mark(), self.arrived),
                &unheard_relays(last, &client)?,
            )?;
            // While the old ground stays, so do the rovers' last known places. The repeat says who is left behind.
            let stays = survey.scenario.relays.unfinished_move.is_some();
            for (row, old) in survey.scenario.stations.iter_mut().zip(&standing) {
                if stays && row.is_free_rover() {
                    row.place = old.place;
                }
            }
            let work = CrewWork::between(&standing, &survey.scenario);
            unsurveyed.extend(work.additions.iter().filter_map(|it| it.id));
            unsurveyed.retain(|&id| survey.scenario.station(id).is_in_fence());
            let gone = work.retired;
            crew.extend((!gone.is_empty()).then(|| {
                format!("Once this has committed, the crew may take these relays down: {gone:?}.")
            }));
        }
        Ok(crew)
    }
}

/// Takes one step toward the ground of `scenario`, and returns the crew's. The rovers are still on the floor
/// of `old`, so that stays until the move is repeated.
fn step(
    scenario: &mut Scenario,
    old: Scenario,
    (mark, has_arrived): (u32, bool),
    absent: &[StationId],
) -> Result<Vec<String>> {
    let adds_floor = old.share_off_the_floor(scenario) > SLIVER;
    let is_repeat = scenario.relays.unfinished_move.take() == Some(mark) && !adds_floor;
    // Relays show whether a new fence is up, but nothing shows where rovers are.
    if is_repeat && !has_arrived && !scenario.has_fence() {
        *scenario = old;
        return Ok(vec![OLD_GROUND_STAYS.into()]);
    }
    let mut both = old.ground.clone().unwrap_or_default();
    let mut new = scenario.ground.clone().unwrap_or_default().lines;
    new.retain(|it| adds_floor && !both.lines.contains(it));
    both.lines.extend(new);
    if !scenario.has_fence() {
        let needs_ground = scenario.class.schedule == ScheduleKind::Apertures;
        if needs_ground && !is_repeat && scenario.share_off_the_floor(&old) > SLIVER {
            (scenario.ground, scenario.relays.unfinished_move) = (Some(both), Some(mark));
            return Ok(vec![OLD_GROUND_STAYS.into()]);
        }
        return Ok(Vec::new());
    }
    let keeps_old = scenario.has_idle_listener();
    if keeps_old && is_repeat {
        return free_relays(scenario, old, absent);
    }
    let falls_short = scenario
        .fence()
        .is_some_and(|it| scenario.shortfall(&it) > 0.0);
    if keeps_old {
        (scenario.ground, scenario.relays.unfinished_move) = (Some(both), Some(mark));
    }
    if falls_short {
        *scenario = grown_in_use(scenario, &old, absent)?;
    }
    let has_grown = scenario.stations.len() > old.stations.len();
    let repeat = keeps_old.then_some("The old ground keeps its fence for now. Once the new relays are up and the rovers are among them, repeat this command.");
    let survey = has_grown.then_some("Put the new relays up from the old fence outward. The fence hides rovers only if each relay stands where the fleet believes. Survey those that are new, and give that to `fleet move --built`.");
    Ok(repeat.into_iter().chain(survey).map(String::from).collect())
}

/// Lets the fence of the `old` floor go, if the new one can do without it.
fn free_relays(
    scenario: &mut Scenario,
    old: Scenario,
    absent: &[StationId],
) -> Result<Vec<String>> {
    scenario.free_relays()?;
    let off = Vec::from_iter(
        absent
            .iter()
            .copied()
            .filter(|&id| scenario.station(id).is_in_fence()),
    );
    if scenario.share_lost_without(&off)? > MOST_LOST
        || counted_share(scenario, &off)? < ENOUGH_COUNTED
    {
        *scenario = old;
        return Ok(vec![format!(
            "No relay is freed yet, since runs on the new ground would abort or leave rovers out. These relays have not been heard: {off:?}. Repeat this command once they are up."
        )]);
    }
    // A parked rover could not drive over. One that is switched off may have been carried there.
    let mut stranded = scenario.free_rovers();
    stranded.retain(|id| old.station(*id).is_in_fence() && !absent.contains(id));
    let fetch = format!(
        "Rovers {stranded:?} are parked on the old ground. No run counts them until they are on the new one."
    );
    Ok(Vec::from_iter((!stranded.is_empty()).then_some(fetch)))
}

/// The fixed stations of `last` that a station has not heard of in its latest run.
fn unheard_relays(last: &Roster, client: &Client) -> Result<Vec<StationId>> {
    let ids = Vec::from_iter((last.fence.iter().flat_map(|it| &it.stations)).map(|it| it.id));
    let mut unheard = Vec::new();
    // Its word may be of the fence before that epoch's.
    match (client.fence()?).filter(|it| it.upkeep.relays >= ids.len()) {
        Some(it) => {
            unheard.extend((it.upkeep.down.iter().map(|it| it.station)).chain(it.upkeep.cut_off))
        }
        None => unheard.extend(ids.into_iter().filter(|&id| last.joined_in(id) > 0)),
    }
    unheard.sort_unstable();
    unheard.dedup();
    Ok(unheard)
}
