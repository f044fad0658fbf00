//! `fleet`: one command for each change of a fleet that is in the field.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::chain::is_wanted;
use quiet_mesh_core::{Catalog, Role};
use quiet_mesh_scenario::Survey;
use quiet_mesh_station::{Folder, NewEpoch, OperatorFolder, Roster, RosterChanges, TooSoon};

use super::ground::NewGround;
use super::issue::{Edit, Via, announcement};
use super::outcome::{Outcome, await_commit};
use super::provision::{SCENARIO, site_of};
use super::request::{self, Request};
use super::via::{have_all_followed, lost_quorum, unseen_since};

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
    /// The fleet's scenario, if a release that kept no copy provisioned it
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

/// Where a change goes among the epochs that the fleet is to play.
struct Place<'a> {
    edit: Edit<'a>,
    start_ns: i128,
    /// The waiting epochs that a theft cancels, and makes again.
    overtaken: Vec<&'a OperatorFolder>,
}

/// The epoch that an earlier command made for the same change.
struct Earlier<'a> {
    made: &'a OperatorFolder,
    with_change: Vec<Roster>,
}

impl Earlier<'_> {
    fn is_in(&self, epoch: &OperatorFolder) -> bool {
        self.with_change
            .iter()
            .any(|it| it.epoch == epoch.roster.epoch)
    }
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
            // An epoch that waits may give the id another name.
            let in_force = via
                .all
                .iter()
                .find(|it| it.roster.epoch == via.status.epoch);
            let found = in_force.and_then(|it| it.roster.find(id).ok());
            let is_renamed = |&it: &_| {
                in_force.and_then(|own| own.roster.name(it)) != via.latest().roster.name(it)
            };
            *id = format!(
                "id:{}",
                via.latest()
                    .roster
                    .find(id)
                    .or_else(|error| found.filter(is_renamed).ok_or(error))?
            );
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
                self.check(via, &planned, &mut place)?;
                self.make(via, &mut place, earlier.as_ref())?
            }
        };
        let known = last_held(via, outcome.given.epoch.min(last.roster.epoch));
        outcome.report(via, &place.edit, known, target.json)?;
        request::note_told(&outcome.made.path())?;
        drop(turn);
        match target.wait {
            true => await_commit(via, || self.epochs_with(via, &outcome.made)),
            false => Ok(()),
        }
    }

    /// Tells this change from any other.
    fn asked(&self, roster: &Roster) -> Result<Option<String>> {
        Ok(match self {
            Change::Add { positions, .. } => request::with_file("add", positions),
            Change::Replace { id, .. } | Change::Stolen { id, .. } => {
                Some(format!("shut out {}", roster.find(id)?))
            }
            Change::Move { to, .. } => to.asked(),
        })
    }

    /// The epochs that have the change for which one was `made`, from that one.
    fn epochs_with(&self, via: &Via, made: &OperatorFolder) -> Result<Vec<Roster>> {
        let made = &made.roster;
        let Change::Stolen { id, .. } = self else {
            return via.home.descendants(made, None);
        };
        let (id, before) = (made.find(id)?, made.epoch.saturating_sub(1));
        via.home
            .descendants(made, Some(&|it| !it.has_stayed_since(before, id)))
    }

    /// None unless this command is a repeat. Once new hardware has left, the same words ask for more.
    fn earlier<'a>(
        &self,
        via: &'a Via,
        planned: &[&'a OperatorFolder],
    ) -> Result<Option<Earlier<'a>>> {
        let (latest, asked) = (via.latest(), self.asked(&via.latest().roster)?);
        let same = via.all.iter().rfind(|it| {
            asked.is_some() && Request::of(&it.path()).is_some_and(|it| it.asked == asked)
        });
        let made = match (self, same) {
            (Change::Stolen { id, .. }, _)
                if latest.roster.role(latest.roster.find(id)?) == Role::Retired =>
            {
                let is_out = |it: &&OperatorFolder| {
                    it.roster
                        .find(id)
                        .is_ok_and(|id| it.roster.role(id) == Role::Retired)
                };
                planned.iter().copied().rev().take_while(is_out).last()
            }
            (Change::Move { .. }, Some(made)) => {
                // A move that has been told is repeated in order to free the old ground's relays.
                let is_unfinished =
                    request::is_untold(&made.path()) && made.roster.fence == latest.roster.fence;
                let scenario = |is_made| self.edit(latest, via, is_made).map(|it| it.scenario);
                (is_unfinished || scenario(false)? == scenario(true)?).then_some(made)
            }
            _ => same.filter(|it| has_unused_folders(via, it)),
        };
        let earlier = |made| {
            Ok(Earlier {
                made,
                with_change: self.epochs_with(via, made)?,
            })
        };
        made.map(earlier).transpose()
    }

    fn place<'a>(
        &self,
        via: &'a Via,
        planned: &[&'a OperatorFolder],
        earlier: Option<&Earlier>,
    ) -> Result<Place<'a>> {
        let after = |last: &'a OperatorFolder| {
            let edit = self.edit(last, via, earlier.is_some_and(|it| it.is_in(last)))?;
            let later = planned
                .iter()
                .filter(|it| it.roster.epoch > last.roster.epoch);
            anyhow::Ok(Place {
                start_ns: via.earliest_ns(&edit, &[], 0)?,
                edit,
                overtaken: later.copied().collect(),
            })
        };
        let mut place = after(via.latest());
        let Change::Stolen { id, .. } = self else {
            return place;
        };
        // A theft overtakes any epoch that would hold it up, and brings no other change forward.
        let mut is_held_up = true;
        if let Ok(place) = &mut place {
            let due_ns = via.latest().roster.start().ns;
            (is_held_up, place.start_ns) = (due_ns > place.start_ns, due_ns.max(place.start_ns));
        }
        let waits = |it: &&[&OperatorFolder]| {
            it[1].roster.epoch > via.status.epoch
                && !via.seen.has_missed(&it[1].roster)
                && it[0].roster.find(id).is_ok()
        };
        for pair in planned.windows(2).rev().take_while(waits) {
            let [own_ns, due_ns] = [0, 1].map(|it| pair[it].roster.start().ns);
            let is_sooner = |other: &Place| match &place {
                Err(_) => other.start_ns <= due_ns,
                Ok(_) if earlier.is_some_and(|it| it.is_in(pair[1])) => other.start_ns < due_ns,
                Ok(place) => other.start_ns < place.start_ns && other.start_ns <= due_ns,
            };
            match after(pair[0]) {
                Ok(mut other) if is_sooner(&other) => {
                    (is_held_up, other.start_ns) =
                        (own_ns > other.start_ns, own_ns.max(other.start_ns));
                    place = Ok(other);
                }
                Err(error) if is_held_up => place = Err(error),
                _ => {}
            }
        }
        place
    }

    /// Hands over what an `earlier` command has made. None if it is too late for that.
    fn finish(
        &self,
        via: &Via,
        planned: &[&OperatorFolder],
        earlier: &Earlier,
        place: &mut Place,
    ) -> Result<Option<Outcome>> {
        let (made, last) = (earlier.made, place.edit.last);
        if let Change::Stolen { id, .. } = self {
            last.note_theft(last.roster.find(id)?, made.roster.epoch)?;
        }
        if request::is_untold(&made.path()) || made.roster.epoch > via.status.epoch {
            place.edit.crew = Request::of(&made.path()).unwrap_or_default().crew;
        }
        let is_owed = |it: &&OperatorFolder| {
            let is_to_come =
                it.roster.epoch > via.status.epoch && Request::of(&it.path()).is_some();
            earlier.is_in(it) && (via.seen.holds(&it.roster) || is_to_come)
        };
        let mut owed = Vec::from_iter(planned.iter().copied().filter(is_owed));
        let is_on_the_air = |it: &OperatorFolder| {
            it.announcement().is_some() || it.roster.epoch <= via.status.epoch
        };
        let Some(&given) = owed
            .first()
            .filter(|it| it.roster.epoch <= last.roster.epoch && is_on_the_air(it))
        else {
            return Ok(None);
        };
        if via.seen.holds(&given.roster) {
            owed.truncate(1);
        }
        for epoch in owed.iter().filter(|it| !via.seen.holds(&it.roster)) {
            match via.check_is_in_time(&announcement(epoch)?) {
                Err(error) if error.is::<TooSoon>() => return Ok(None),
                checked => checked?,
            }
        }
        via.hand_over(&owed)?;
        Ok(Some(Outcome {
            made: OperatorFolder::open(&made.path())?,
            given: given.roster.clone(),
            is_repeat: true,
        }))
    }

    /// Fails if an epoch in that `place` would not reach the fleet, or would do more than was asked.
    fn check(&self, via: &Via, planned: &[&OperatorFolder], place: &mut Place) -> Result<()> {
        let (last, latest) = (place.edit.last, via.latest());
        let waiting = planned
            .iter()
            .find(|it| it.roster.start().ns > place.start_ns);
        if let Some(waiting) = waiting.filter(|_| !matches!(self, Change::Stolen { .. })) {
            bail!(
                "epoch {} waits for run {}: try again once it has begun, or add to it with `provision --after`",
                waiting.roster.epoch,
                waiting.roster.first_run
            );
        }
        // Any station may have had its visit, whether or not this one has.
        let keep = match latest.roster.season == last.roster.season {
            true => "",
            false => " --keep-season",
        };
        ensure!(
            last.roster.has_operator_key_of(&latest.roster),
            "an epoch that goes by hand still waits, and the stations that have it take no earlier operator key. Once all have it, bring it forward without that station: `provision --after {} --over-the-air{keep} --retire`, with a --first-run of {}, and repeat this command, so that the theft is on record. If no station has it yet, erase its folder and repeat this command",
            latest.path().display(),
            via.run_at(place.start_ns)
        );
        let is_unmet = |it: &&OperatorFolder| {
            it.announcement().is_none() && it.roster.epoch > via.status.epoch
        };
        ensure!(
            !planned.iter().any(is_unmet)
                && via
                    .seen
                    .held
                    .iter()
                    .any(|it| it.has_operator_key_of(&last.roster)),
            "an epoch goes by hand, and that station has not begun it: finish that round first. If no station has it yet, erase its folder"
        );
        for erased @ Roster { epoch, .. } in (latest.successors()?.iter())
            .filter(|it| !it.has_operator_key_of(&last.roster) && !via.seen.has_missed(it))
        {
            ensure!(
                !latest.was_handed_out(erased)?,
                "epoch {epoch} is erased, but stations have been given it by hand, and take no earlier operator key. Take it back by hand, with this change: `provision --after {}`. If only a few have it, --over-the-air does, and leaves those out",
                latest.path().display()
            );
            place.edit.warnings.push(format!(
                "epoch {epoch} was to go by hand, and is erased. Any station that was given it refuses this change, and needs another epoch by hand"
            ));
        }
        if let Change::Replace { .. } = self {
            let lost = |roster| lost_quorum(&via.folder, &via.status, roster);
            let trial = via.trial(&place.edit)?;
            if let Some(loss) = lost(&trial).filter(|it| lost(&last.roster).as_ref() != Some(it)) {
                bail!(
                    "without that rover, {loss}. Bring those on the air first. If its hardware is stolen, say `fleet stolen`"
                );
            }
        }
        // An epoch that the station lacks may be on its way, so its changes stay. But a season cannot be undone.
        ensure!(
            last_held(via, last.roster.epoch).season == last.roster.season,
            "this would start a new season, as {} does, which that station has not got. To go on without it, erase that folder. To start it, make an epoch --after it, and `rekey` that first",
            last.path().display()
        );
        Ok(())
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
            made: OperatorFolder::open(&earlier.map_or(&new[0], |it| it.made).path())?,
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
            let start_ns = match via.trial(&again) {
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
            let step = if via.seen.holds(&planned.roster) || Request::of(&planned.path()).is_some()
            {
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
    fn edit<'a>(&self, last: &'a OperatorFolder, via: &Via, is_made: bool) -> Result<Edit<'a>> {
        let (status, catalog) = (&via.status, via.catalog);
        let kept = Some(last.path().join(SCENARIO)).filter(|it| it.exists());
        let folder = (kept.or(self.target().scenario.clone())).with_context(|| {
            format!(
                "{} has no copy of its scenario: give that with --scenario",
                last.path().display()
            )
        })?;
        let mut survey = Survey::of_fleet(&folder, catalog)?;
        survey.warnings.clear();
        let mut crew = Vec::new();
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
                crew = to.lay_fence(&mut survey, &last.roster, &self.target().via)?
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
            site,
            changes,
            crew,
            warnings,
        })
    }
}

/// The latest epoch up to that `number` that the station holds.
fn last_held<'a>(via: &'a Via, number: u32) -> &'a Roster {
    let earlier = via.seen.held.iter().filter(|it| it.epoch <= number);
    earlier
        .max_by_key(|it| it.epoch)
        .unwrap_or(via.seen.in_force())
}

/// Whether `epoch` made folders for new hardware, all are still there, and no copy of one has been in a run.
fn has_unused_folders(via: &Via, epoch: &OperatorFolder) -> bool {
    let (new, latest) = (epoch.roster.new_hardware(), &via.latest().roster);
    let is_unused = |id: &_| {
        let folder = Folder::of(&epoch.path(), *id);
        latest.joined.get(id) == Some(&epoch.roster.epoch)
            && folder.path().exists()
            && !folder.has_started()
    };
    let unseen = || unseen_since(&via.folder.client(), epoch.roster.first_run, new.clone());
    let has_begun = via.status.last_run >= Some(epoch.roster.first_run)
        && via.status.epoch >= epoch.roster.epoch;
    !new.is_empty() && new.iter().all(is_unused) && (!has_begun || unseen().as_ref() == Some(&new))
}
