//! The options of `plan` that lay, keep or take away a fence.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{ClassError, Place, Role, ScheduleKind, StationId, find_station};
use quiet_mesh_plan::CrewWork;
use quiet_mesh_scenario::placer::Region;
use quiet_mesh_scenario::{PolygonUse, Scenario, Station, Survey};

use super::{fence_text, output};
use crate::commands::arguments::{DesignChoices, FenceChoice, metres, one_of};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Fence")]
pub(super) struct Fencing {
    /// Lay the whole fence again, or have none [default: keep and extend the one that stands; else new, if there is a ground]
    #[arg(long)]
    fence: Option<FenceChoice>,
    #[command(flatten)]
    design: DesignChoices,
    /// Whose limits on power the relays keep [default: the scenario's, or any that allows their reach]
    #[arg(long, value_parser = one_of::<Region>(&["europe", "united-states"]))]
    region: Option<Region>,
    /// The tallest mast that a relay may have [default: the scenario's, or 10]
    #[arg(long, value_name = "METRES", value_parser = metres)]
    mast: Option<f64>,
    /// The most that a relay's surveyed place can be out [default: the scenario's, or a fiftieth of the range]
    #[arg(long, value_name = "METRES", value_parser = metres)]
    survey_error: Option<f64>,
    /// Polygons of floor that the rovers work, such as camps, beside the folder's: GeoJSON, GPX, or corners as CSV
    #[arg(long, value_name = "FILE")]
    pub(super) area: Option<PathBuf>,
    /// Polygons in which no relay can be put, beside the folder's
    #[arg(long, value_name = "FILE")]
    keep_out: Option<PathBuf>,
    /// Rovers, by id or name, that stay in the first relays' places and are still counted
    #[arg(long, value_name = "ROVERS", value_delimiter = ',')]
    park: Vec<String>,
    /// The relays' positions as built, as GPX, GeoJSON or CSV; says which to move or add
    #[arg(long, value_name = "FILE", conflicts_with_all = ["fence", "park"])]
    built: Option<PathBuf>,
}

/// What else decides whether there is a fence.
#[derive(Clone, Copy)]
pub(super) struct Wishes<'a> {
    /// The moves that an earlier survey asked for.
    pub(super) errands: &'a [(usize, Place)],
    pub(super) schedule: Option<ScheduleKind>,
    pub(super) has_old_fence: bool,
    /// Whether only positions were given, so that the rest is for `plan` to propose.
    pub(super) is_open: bool,
}

/// A fence as built on which no run can be played, and what mends it.
#[derive(Debug)]
pub(super) struct BrokenFence {
    pub(super) why: anyhow::Error,
    pub(super) work: CrewWork,
}

impl fmt::Display for BrokenFence {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let errands = fence_text::crew_lines(&self.work).join(" ");
        write!(f, "As built, {:#}. {errands}", self.why)
    }
}

impl std::error::Error for BrokenFence {}

impl Fencing {
    /// The same with the `--fence` that a schedule needs.
    pub(super) fn on(&self, schedule: ScheduleKind) -> Self {
        let (fence, park) = match schedule {
            ScheduleKind::Cells => (FenceChoice::New, self.park.clone()),
            _ => (FenceChoice::None, Vec::new()),
        };
        Fencing {
            fence: Some(fence),
            built: None,
            park,
            ..self.clone()
        }
    }

    /// The roster that the crew's work is measured from. A survey is held to where the relays
    /// should be, and a `folder` that an earlier survey made has them where they were.
    pub(super) fn meant(&self, scenario: &Scenario, folder: &Path) -> Vec<Station> {
        let mut stations = scenario.stations.clone();
        for (id, place) in self.built.iter().flat_map(|_| output::asked_moves(folder)) {
            if let Some(station) = stations.get_mut(id) {
                station.place = place;
            }
        }
        stations
    }

    /// The moves that `folder` asks for, unless this plan has surveyed those relays or laid them again.
    pub(super) fn still_asked(
        &self,
        before: &[Station],
        scenario: &Scenario,
        folder: &Path,
    ) -> Vec<(usize, Place)> {
        let is_kept = self.built.is_none() && self.fence.is_none() && self.park.is_empty();
        let mut moves = output::asked_moves(folder);
        moves.retain(|&(id, _)| is_kept && before.get(id) == scenario.stations.get(id));
        moves
    }

    /// Returns the relays that no survey has listed: neither `--built`, nor one that made `folder`.
    pub(super) fn read_files(&self, survey: &mut Survey, folder: &Path) -> Result<Vec<StationId>> {
        let mut unsurveyed = output::unsurveyed(folder, &survey.scenario);
        if let Some(path) = &self.area {
            survey.add_polygons(path, PolygonUse::Area)?;
        }
        survey.check_floor()?;
        if let Some(path) = &self.keep_out {
            survey.add_polygons(path, PolygonUse::KeepOut)?;
        }
        if let Some(path) = &self.built {
            ensure!(
                !survey.has_old_fence,
                "an earlier release laid this fence: lay it again with `plan --out`, and give --built the survey of that"
            );
            ensure!(
                survey.scenario.has_fence(),
                "--built goes with the folder that `plan --out` wrote for the crew"
            );
            survey.take_built(path, self.survey_error, &mut unsurveyed)?;
        }
        Ok(unsurveyed)
    }

    /// Gives the scenario its fence and its schedule. Its roster was [meant](Self::meant) to be `before`.
    pub(super) fn apply(
        &self,
        scenario: &mut Scenario,
        before: &[Station],
        wishes: Wishes,
    ) -> Result<CrewWork> {
        let choices = |it: &Scenario| {
            (
                it.relays.rule.unwrap_or_default(),
                it.relays.colours,
                it.impairments.channel,
            )
        };
        let laid_for = choices(scenario);
        self.design.apply(scenario);
        let is_alike = laid_for == choices(scenario);
        let relays = &mut scenario.relays;
        relays.region = self.region.or(relays.region);
        relays.mast_m = self.mast.or(relays.mast_m);
        relays.survey_error_m = self.survey_error.or(relays.survey_error_m);
        scenario.check_settings()?;
        let stands = scenario.has_fence();
        let alone = wishes.schedule.filter(|&it| it != ScheduleKind::Cells);
        let on_cells = wishes.schedule.unwrap_or(scenario.class.schedule) == ScheduleKind::Cells;
        let is_needed = match self.fence {
            Some(choice) => choice != FenceChoice::None,
            None => stands || on_cells || !self.park.is_empty(),
        };
        ensure!(
            !is_needed || alone.is_none(),
            "a fence goes with the schedule `cells`; --fence none gives it up, and with it most of the hiding"
        );
        ensure!(
            is_needed || wishes.schedule != Some(ScheduleKind::Cells),
            "the schedule `cells` needs a fence"
        );
        ensure!(
            is_needed || self.park.is_empty(),
            "--park puts rovers in a fence, and --fence none has none"
        );
        let is_kept = stands && is_alike && !wishes.has_old_fence && self.fence.is_none();
        let wants_ground = match alone {
            Some(schedule) => schedule == ScheduleKind::Apertures,
            None => !is_kept && (is_needed || wishes.is_open),
        };
        if wants_ground && !scenario.has_floor() {
            scenario.set_ground(scenario.proposed_ground());
        }
        let is_default = self.fence.is_none() && alone.is_none() && scenario.has_floor();
        if !is_needed && !is_default {
            go_alone(scenario, alone)?;
        } else if self.built.is_some() {
            let work = CrewWork::to_mend(before, scenario)?;
            return match scenario.fit_fence() {
                Ok(()) => Ok(work),
                Err(why) if why.is::<ClassError>() => Err(why),
                Err(why) => Err(BrokenFence { why, work }.into()),
            };
        } else if is_kept
            && (!scenario.has_floor()
                || self.park.is_empty() && is_mended_by(wishes.errands, scenario))
        {
            scenario.fit_fence()?;
        } else {
            self.lay(scenario, is_kept)?;
        }
        if scenario.has_fence() && scenario.design().muffle > 0 {
            // An epoch keeps the last one's `k` unless its scenario states one.
            scenario.relays.k = Some(scenario.design().k);
        } else if scenario.has_fence() && scenario.design().callers > scenario.design().k {
            scenario.relays.spare_caller = Some(true);
        }
        Ok(CrewWork::between(before, scenario))
    }

    fn lay(&self, scenario: &mut Scenario, is_kept: bool) -> Result<()> {
        if !scenario.has_floor() {
            scenario.areas = vec![scenario.proposed_area()];
        }
        for name in &self.park {
            let rovers = scenario.names(|it| it.role == Role::Rover);
            let rover = find_station(name.trim(), rovers)
                .context("--park takes a rover's id or name, and name:7 is always a name")?;
            scenario.park(rover);
        }
        if is_kept && self.park.is_empty() {
            return scenario.extend_fence();
        }
        scenario.relays.thin = None;
        scenario.lay_fence()
    }
}

fn is_mended_by(errands: &[(usize, Place)], scenario: &Scenario) -> bool {
    let mut done = scenario.clone();
    for &(id, place) in errands.iter().filter(|it| it.0 < scenario.stations.len()) {
        done.stations[id].place = place;
    }
    let is_sound = |fence| done.trespassers().is_empty() && done.shortfall(&fence) == 0.0;
    !errands.is_empty() && done.fence().is_some_and(is_sound)
}

/// Sets the schedule of rovers with no fence.
fn go_alone(scenario: &mut Scenario, asked: Option<ScheduleKind>) -> Result<()> {
    if scenario.has_fence() || scenario.class.schedule == ScheduleKind::Cells {
        scenario.remove_fence();
    }
    scenario.class.schedule = asked.unwrap_or(scenario.class.schedule);
    if scenario.class.schedule == ScheduleKind::Apertures {
        let advice = "apertures need a ground, and these rovers do not follow a canyon; draw one in ground.csv";
        scenario.site().context(advice)?.validate()?;
    }
    Ok(scenario.class.validate()?)
}
