//! `fleet`: one command for each change of a fleet that is in the field.

use std::io;
use std::path::PathBuf;

use anyhow::Result;
use quiet_mesh_core::chain::is_wanted;
use quiet_mesh_core::{Catalog, Role};
use quiet_mesh_scenario::Survey;
use quiet_mesh_station::{Folder, NewEpoch, OperatorFolder, RosterChanges, TooSoon};

use super::ground::NewGround;
use super::issue::{Edit, Via};
use super::kept;
use super::outcome::{Outcome, await_commit};
use super::place::Place;
use super::provision::site_of;
use super::repeat::Earlier;
use super::request::{self, Request};
use super::via::have_all_followed;
use crate::commands::plan::output::unsurveyed;

/// A run can begin while an epoch is being written, which makes that too soon. Another then takes its place.
const TRIES: u32 = 8;

#[derive(Debug, clap::Subcommand)]
pub enum Change {
    /// Add rovers
    Add {
        #[command(flatten)]
        fleet: Target,
        /// The new rovers' positions and any names, as CSV, GeoJSON or GPX
        positions: PathBuf,
    },
    /// Give a station's id, and its tally or place, to new hardware, and shut the old out
    Replace {
        #[command(flatten)]
        fleet: Target,
        /// An id or a name
        id: String,
    },
    /// Shut a station out. A rover retires, and a relay's place waits for new hardware
    Stolen {
        #[command(flatten)]
        fleet: Target,
        /// An id or a name
        id: String,
    },
    /// Change the ground, and extend the fence over it
    Move {
        #[command(flatten)]
        fleet: Target,
        #[command(flatten)]
        to: NewGround,
    },
}

#[derive(Debug, clap::Args)]
pub struct Target {
    /// The folder that `provision` wrote. Each change adds an epoch-N to it
    fleet: PathBuf,
    /// The folder of any running station that takes part in runs
    #[arg(long, value_name = "FOLDER")]
    via: PathBuf,
    /// The fleet's scenario, if the latest epoch's folder has no sound copy
    #[arg(long, value_name = "DIR")]
    scenario: Option<PathBuf>,
    /// Return only once a run has committed with the change
    #[arg(long)]
    wait: bool,
    /// Let runs overlap the last epoch's if they must. A station that misses this one then exposes cells
    #[arg(long)]
    share_air: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Change {
    fn target(&self) -> &Target {
        let (Change::Add { fleet, .. }
        | Change::Replace { fleet, .. }
        | Change::Stolen { fleet, .. }
        | Change::Move { fleet, .. }) = self;
        fleet
    }

    pub(super) fn run(mut self, catalog: &Catalog) -> Result<()> {
        let home = &OperatorFolder::open(&self.target().fleet)?;
        let turn = home.take_turn()?;
        let via = &Via::open(&self.target().via, home, catalog)?;
        if let Change::Stolen { id, .. } | Change::Replace { id, .. } = &mut self {
            *id = format!("id:{}", via.latest_with(id).roster.find(id)?);
        }
        let target = self.target();
        let links = Vec::from_iter(via.all.iter().map(|it| it.roster.link()));
        let is_planned = |it: &&OperatorFolder| is_wanted(&it.roster.link(), &links, i128::MIN);
        let planned = Vec::from_iter(via.all.iter().filter(is_planned));
        let earlier = self.earlier(via, &planned)?;
        let mut place = self.place(via, &planned, earlier.as_ref())?;
        let last = place.edit.last;
        let earlier = earlier.filter(|it| it.is_in(last));
        let finished = earlier
            .as_ref()
            .map(|it| self.finish(via, &planned, it, &mut place));
        let outcome = match finished.transpose()?.flatten() {
            Some(outcome) => outcome,
            None => {
                self.check(via, &planned, &mut place, earlier.is_some())?;
                self.make(via, &mut place, earlier.as_ref())?
            }
        };
        let known = via.last_held(outcome.given.epoch.min(last.roster.epoch));
        outcome.report(via, &place.edit, known, target.json)?;
        // Only a commit shows that no erased epoch by hand bars the change. A virtual clock may be held.
        let mut rounds = via.erased_rounds(&outcome.given)?.into_iter();
        let round = rounds.rfind(|it| it.epoch < outcome.given.epoch);
        if target.wait || round.is_some() && !via.status.virtual_clock {
            drop(turn);
            await_commit(via, round.as_ref(), || self.epochs_with(via, &outcome.made))?;
        }
        Ok(request::note_told(&outcome.made.path())?)
    }

    /// Makes the change's epochs, and hands them over. Any `earlier` ones came too late.
    fn make(&self, via: &Via, place: &mut Place, earlier: Option<&Earlier>) -> Result<Outcome> {
        let request = Request {
            asked: self
                .asked(&place.edit.last.roster)?
                .filter(|_| earlier.is_none()),
            crew: place.edit.crew.clone(),
        };
        let mut tries = 1;
        let (new, steps) = loop {
            match self.write(via, place, &request) {
                Err(error) if error.is::<TooSoon>() && tries < TRIES => {
                    via.home.erase_unfinished()?;
                    let start_ns = via.earliest_ns(&place.edit, &[], 1 << tries >> 2)?;
                    (place.start_ns, tries) = (place.start_ns.max(start_ns), tries + 1);
                }
                written => break written?,
            }
        };
        let paths = Vec::from_iter(new.iter().map(|it| it.path().to_owned()));
        // The first cancels those that the others make again, so it counts only once they do.
        new.into_iter().rev().try_for_each(NewEpoch::finish)?;
        let new: Vec<_> = paths
            .iter()
            .map(|it| OperatorFolder::open(it))
            .collect::<Result<_>>()?;
        let is_for_station = |it: &&OperatorFolder| Request::of(&it.path()).is_some();
        let mut handed = Vec::from_iter(new.iter().filter(is_for_station));
        let links = Vec::from_iter(handed.iter().map(|it| it.roster.link()));
        handed.retain(|it| is_wanted(&it.roster.link(), &links, i128::MIN));
        via.hand_over(&handed)?;

        let (given, crew) = (handed[0].roster.clone(), &mut place.edit.crew);
        let is_cancelled = |it: &&OperatorFolder| {
            it.roster.start().ns >= given.start().ns && it.announcement().is_some()
        };
        for epoch in via.all.iter().filter(is_cancelled) {
            let has_left = |id| !Folder::of(&epoch.path(), id).path().exists();
            crew.extend(epoch.roster.new_hardware().into_iter().any(has_left).then(|| {
                format!(
                    "Hardware that has left with a folder of epoch {} hears of this only after its first run. Give it the latest epoch with `rekey --catch-up`: many such relays would cost runs.",
                    epoch.roster.epoch
                )
            }));
        }
        crew.extend(steps);
        Ok(Outcome {
            made: earlier.map_or(&new[0], |it| it.made).clone(),
            given,
            is_repeat: false,
        })
    }

    /// Writes the change's epoch, and after it each that it overtakes. None counts yet. Returns what the
    /// operator must know of those too.
    fn write(
        &self,
        via: &Via,
        place: &Place,
        request: &Request,
    ) -> Result<(Vec<NewEpoch>, Vec<String>)> {
        let (mut new, mut steps) = (vec![via.write(&place.edit, place.start_ns)?], Vec::new());
        for &planned in &place.overtaken {
            // The theft is on record now, and that shuts the station out.
            let (mut again, was) = (self.edit(planned, via, true)?, planned.roster.epoch);
            again.changes.keep_relays_of = Some(new[0].roster.clone());
            let start_ns = match kept::check_stands_for(&again.scenario, planned, via.catalog)
                .and_then(|()| via.trial(&again))
            {
                Err(error) if !error.is::<io::Error>() => {
                    steps.push(format!(
                        "This cancels epoch {was}, and its changes are dropped. Once the theft has committed, make them again with `provision --after {} --via`. They cannot follow it yet: {}",
                        new[new.len() - 1].path().display(),
                        error.root_cause()
                    ));
                    continue;
                }
                _ => via.earliest_ns(&again, &new, 0)?,
            };
            let again = via.write(&again, start_ns.max(planned.roster.start().ns))?;
            let step = if via.was_given_out(planned)? {
                Request::default().write_to(again.path())?;
                "The station has it.".into()
            } else {
                let (via, from) = (via.folder.path().display(), again.path().display());
                format!("To hand it over: quiet-mesh rekey {via} --from {from}")
            };
            steps.push(format!(
                "This cancels epoch {was}, so it is made again without that station, as epoch-{} from run {}. {step}",
                again.roster.epoch, again.roster.first_run
            ));
            new.push(again);
        }
        let (asked, crew) = (request.asked.clone(), [&request.crew[..], &steps].concat());
        Request { asked, crew }.write_to(new[0].path())?;
        new.iter().try_for_each(NewEpoch::sync)?;
        via.check_is_in_time(&new[0].announcement()?)?;
        Ok((new, steps))
    }

    /// The change as it applies to `last`. If it `is_made` there already, that is none.
    pub(super) fn edit<'a>(
        &self,
        last: &'a OperatorFolder,
        via: &Via,
        is_made: bool,
    ) -> Result<Edit<'a>> {
        let (status, catalog) = (&via.status, via.catalog);
        let folder = kept::unedited(last, self.target().scenario.as_deref(), catalog)?;
        let mut survey = Survey::of_fleet(&folder, catalog)?;
        survey.warnings.clear();
        kept::undo_edits(&mut survey.scenario, &folder, last);
        if let Some(fence) = &last.roster.fence {
            survey.scenario.follow_design(&fence.design);
        }
        let (mut crew, mut unsurveyed) = (Vec::new(), unsurveyed(&folder, &survey.scenario));
        let mut changes = RosterChanges {
            committed: status.last_commit,
            aired: status.epoch,
            share_air: self.target().share_air,
            sighting: Some(via.seen.clone()),
            have_all_followed: have_all_followed(&last.roster, &self.target().via),
            ..Default::default()
        };
        match self {
            _ if is_made => {}
            Change::Add { positions, .. } => survey.add_rovers(positions)?,
            Change::Replace { id, .. } | Change::Stolen { id, .. } => {
                let id = last.roster.find(id)?;
                changes
                    .stolen
                    .extend(matches!(self, Change::Stolen { .. }).then_some(id));
                match (self, last.roster.role(id)) {
                    (Change::Stolen { .. }, Role::Rover | Role::Retired) => changes.retire.push(id),
                    (_, Role::Retired) => {
                        changes.reinstate.push(id);
                        // A move has taken its role, if it stood in the fence.
                        let row = survey.scenario.stations.get_mut(usize::from(id));
                        if let Some(row) = row.filter(|it| it.role == Role::Retired) {
                            row.role = last.former_role(id)?.unwrap_or(Role::Rover);
                        }
                    }
                    _ => changes.replace.push(id),
                }
            }
            Change::Move { to, .. } => {
                crew = to.lay_fence(
                    (&mut survey, &mut unsurveyed),
                    &last.roster,
                    [&self.target().fleet, &self.target().via],
                )?
            }
        }
        let Survey {
            mut scenario,
            warnings,
            ..
        } = survey;
        if last.roster.fence.is_some() {
            scenario.fit_fence()?;
        }
        scenario.algorithm(catalog)?;
        let site = site_of(&scenario, last.site()?.as_ref())?;
        Ok(Edit {
            last,
            scenario,
            unsurveyed,
            site,
            changes,
            crew,
            warnings,
        })
    }
}
