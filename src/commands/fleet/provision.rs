//! `provision`: a fleet's first epoch, or a later one that `rekey` installs.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use quiet_mesh_core::chain::TooFewLeft;
use quiet_mesh_core::{Catalog, Fleet, Run};
use quiet_mesh_station::{
    Folder, NewEpoch, OperatorFolder, OperatorFolders, Parent, Roster, RosterChanges, Secret,
    random_secret,
};
use quiet_mesh_testbed::roster_of;
use serde_json::json;

use super::changes::EpochDifference;
use super::hiding::{check_hiding, check_is_fenced, is_fenced};
use super::kept::{self, Kept, keep, keep_spots, site_of};
use super::rekey::IN_FORCE;
use super::rounds;
use super::service::{LostService, less_the_retired};
use super::thefts::{Thefts, pass_lists_on};
use super::via::Via;
use super::warnings::{field_warnings, reach_warning};
use crate::commands::meter::metered;
use crate::commands::plan::output::unsurveyed;
use crate::commands::terminal::{counted, print};

/// The snapshot counts runs in 32 bits. This leaves a fleet 68 years at one run a second.
const LATEST_FIRST_RUN: Run = 1 << 31;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "A STATION is an id or a name. If it could be either, write id:3 or name:3."
)]
pub struct Provision {
    /// A scenario's folder, which gives the class, the roster and any ground
    scenario: PathBuf,
    /// A new or empty folder for the stations' folders
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Make the epoch after this one: its roster.json, or the folder that holds it
    #[arg(long, value_name = "ROSTER", requires = "first_run")]
    after: Option<PathBuf>,
    /// The first run under the new keys [default for a new fleet: 0]
    #[arg(long, value_name = "RUN", value_parser = clap::value_parser!(Run).range(..=LATEST_FIRST_RUN))]
    first_run: Option<Run>,
    /// Sign an announcement that the mesh carries, and make folders for new hardware alone
    #[arg(long, requires = "after")]
    over_the_air: bool,
    /// The stations that get no keys from now on
    #[arg(long, value_name = "STATION", requires = "after", num_args = 1.., value_delimiter = ',')]
    retire: Vec<String>,
    /// Retired stations that come back, with the tally that the mesh holds for them
    #[arg(long, value_name = "STATION", requires = "after", num_args = 1.., value_delimiter = ',')]
    reinstate: Vec<String>,
    /// Stations whose id and tally pass to new hardware. The old hardware is shut out
    #[arg(long, value_name = "STATION", requires = "after", num_args = 1.., value_delimiter = ',')]
    replace: Vec<String>,
    /// Start a new season: tallies and state start again, and the stations keep the old results
    #[arg(long, requires = "after")]
    new_season: bool,
    /// Take a fleet that has no fence, or one that cannot hide: for the channel sinr, with the plain rule, or too thin
    #[arg(long)]
    unfenced: bool,
    /// Let a fleet with no fence change to a schedule that can hide it less well
    #[arg(long, requires = "after")]
    change_schedule: bool,
    /// A running station's folder. The new epoch follows the one that it plays, however old --after is
    #[arg(long, requires = "after", value_name = "FOLDER")]
    via: Option<PathBuf>,
    /// Go on with no quorum of the old roster. Runs that only the others saved may be undone
    #[arg(long, requires = "after", conflicts_with = "over_the_air")]
    without_old_quorum: bool,
    /// Let runs overlap the last epoch's if they must. A station that misses this one then exposes cells
    #[arg(long, requires = "after")]
    share_air: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Provision {
    pub(super) fn run(self, catalog: &Catalog) -> Result<()> {
        let mut folders = self
            .after
            .as_deref()
            .map(OperatorFolders::around)
            .transpose()?;
        let _turn = folders
            .as_mut()
            .map(OperatorFolders::take_turn)
            .transpose()?;
        let (mut parent, changes) = match self.after.as_deref().zip(folders.as_ref()) {
            Some((after, folders)) => self
                .parent(after, folders, catalog)
                .map(|it| (Some(it.0), it.1))?,
            None => Default::default(),
        };
        let via = self.via.as_ref().map(Folder::new);
        let opens_table = (parent.as_mut().zip(folders.as_ref()))
            .is_none_or(|(parent, folders)| parent.find_row_key(via.as_ref(), folders, catalog));
        let (after, last) = (
            parent.as_ref().zip(folders.as_ref()),
            parent.as_ref().map(|it| &it.roster),
        );
        let survey = kept::read_new(&self.scenario, after, catalog)?;
        let (scenario, mut warnings) = (survey.scenario, survey.warnings);
        warnings.extend(reach_warning(&scenario));
        warnings.drain(..).for_each(|it| eprintln!("warning: {it}"));
        let mut site = site_of(&scenario, parent.as_ref().and_then(|it| it.site.as_ref()))?;
        let mut roster = roster_of(&scenario)?;
        roster.not_before = self.first_run.unwrap_or(0);
        warnings.extend(check_is_fenced(
            &roster,
            last,
            &self.scenario,
            self.unfenced,
        )?);
        // An announcement needs the operator key anyway, and with no fence the rovers go on from their own table.
        ensure!(
            opens_table || self.without_old_quorum || self.over_the_air || roster.fence.is_none(),
            "without the operator key, only a rover has the key to the tallies that the relays hold. Give --via a running \
             rover, or bring a rover's folder into that of --after. If no rover is left, --without-old-quorum gives up \
             every run that the relays alone have"
        );
        // No relay is visited, so none would learn that its runs have ended.
        let ends_fence = last.is_some_and(|it| it.fence.is_some()) && roster.fence.is_none();
        ensure!(
            !ends_fence || self.over_the_air || self.without_old_quorum,
            "only a commit of the relays shows the rovers their last run, so runs would wait for every rover. Keep the \
             fence in this epoch, and then take it away with `fleet apply --unfenced`. If the relays are gone, \
             --without-old-quorum gives up any run that the rovers who are on have missed"
        );
        let may_refuse = (!self.unfenced).then_some(&*self.scenario);
        let (mut difference, mut lines) = (EpochDifference::default(), Vec::new());
        if let Some((parent, folders)) = after {
            let last = &parent.roster;
            // A fence that cannot hide is refused for that, whatever else is wrong with the change.
            let unhidden = |it| check_hiding(&scenario, it, Some(last), may_refuse).err();
            roster = (parent.followed_by(roster.clone(), &changes, catalog)).map_err(|it| {
                match it.is::<TooFewLeft>() {
                    true => unhidden(&roster).unwrap_or(it),
                    false => it,
                }
            })?;
            if self.over_the_air {
                roster.schedule(roster.not_before, 0, last);
            }
            difference = EpochDifference::between(last, &roster)?;
            if site != parent.site || roster.origin != last.origin || roster.fence != last.fence {
                difference.note_new_ground();
            }
            if let Some(site) = site.as_mut().filter(|_| roster.shuts_out_hardware_of(last)) {
                site.secret = *random_secret()?;
            }
            lines = difference.lines(last, &roster);
            if let Some(was) = Kept::of(parent, folders, None, catalog)?.filter(|it| !it.is_stale) {
                let was = &was.survey.scenario;
                let unserved = LostService::between((was, last), (&scenario, &roster));
                warnings.extend(unserved.lines(was, &roster));
            }
        }
        warnings.extend(check_hiding(&scenario, &roster, last, may_refuse)?);
        warnings.extend(less_the_retired(&scenario, &roster).class_warnings());
        warnings.extend(field_warnings(&self.scenario, &roster, last));
        let fleet = roster.fleet(catalog)?;
        warnings.iter().for_each(|it| eprintln!("warning: {it}"));
        if let Some(folders) = &folders {
            Thefts::read(folders)?.note_new_hardware(&roster)?;
        }
        let (out, site) = (&self.out, site.as_ref());
        metered("Writing the folders", |_| {
            let new = match &parent {
                Some(parent) if self.over_the_air => {
                    NewEpoch::over_the_air(out, (parent, &changes), &roster, site, Secret::Random)?
                }
                parent => NewEpoch::by_hand(out, parent.as_ref(), &roster, site, Secret::Random)?,
            };
            keep(&scenario, &unsurveyed(&self.scenario, &scenario), &new)?;
            keep_spots(&scenario, &new)?;
            let is_in_force = |it: &&Parent| it.roster.epoch == changes.aired && !self.over_the_air;
            if let Some(parent) = parent
                .as_ref()
                .filter(is_in_force)
                .filter(|it| !it.announcement.is_empty())
            {
                let homes = roster.ids().map(|id| Folder::of(out, id).path().to_owned());
                (homes.filter(|it| it.exists()))
                    .try_for_each(|it| fs::write(it.join(IN_FORCE), &parent.announcement))?;
            }
            if let Some((_, folders)) = after.filter(|_| !self.over_the_air) {
                pass_lists_on(folders, new.path())?;
                rounds::note(&new.roster, folders)?;
            }
            new.sync()?;
            new.finish()
        })?;
        lines.extend(self.next_steps(last.unwrap_or(&roster), &roster));
        self.report(&roster, &fleet, &difference, &lines)
    }

    /// The epoch to follow, and what to change of it. That is the one in the folder `after`, unless the station
    /// of `--via` has gone further, or another way.
    fn parent(
        &self,
        after: &Path,
        folders: &OperatorFolders,
        catalog: &Catalog,
    ) -> Result<(Parent, RosterChanges)> {
        let named = OperatorFolder::open(after)?;
        let via = self
            .via
            .as_deref()
            .map(|it| Via::glance(it, folders, catalog))
            .transpose()?;
        let status = via.as_ref().map(|it| it.status.clone());
        let parent = match via {
            Some(via) => {
                let is_left_out = |it: &&Roster| !named.roster.follows(it);
                if let Some(Roster { epoch, .. }) = via.pending.as_ref().filter(is_left_out) {
                    bail!(
                        "epoch {epoch} is under way at that station, and this would undo it: say --after its folder, or repeat this once it has begun"
                    );
                }
                let in_force = &via.parent.roster;
                let has_lapsed = |it: &&OperatorFolder| {
                    it.roster.is_child_of(in_force)
                        && via.is_too_late_for(&it.roster)
                        && !via.holds(&it.roster)
                };
                if let Some(lapsed) = folders.line_of(&named.roster).find(has_lapsed) {
                    // A station that was away has only its clock to go by.
                    ensure!(
                        via.has_outlived(&lapsed.roster),
                        "that station has seen no run commit since epoch {} was due, so it cannot tell whether that took force: give --via one that can, or leave --via out and give the folder of the epoch that most stations are in",
                        lapsed.roster.epoch
                    );
                    bail!(
                        "epoch {} has lapsed, and this would bring its changes back: give the scenario and the folder of epoch {}, which is in force",
                        lapsed.roster.epoch,
                        in_force.epoch
                    );
                }
                let parent = Some(&named.roster).filter(|it| it.follows(in_force));
                rounds::check_none_is_left_out(parent.unwrap_or(in_force), &via, folders)?;
                match named.roster.follows(in_force) {
                    true => folders.parent_in(&named)?,
                    false => via.parent,
                }
            }
            None => {
                let is_later = |it: &&OperatorFolder| it.roster.serial() > named.roster.serial();
                if let Some(later) = folders.all().iter().rfind(is_later) {
                    bail!(
                        "epoch {} follows this one already, so say --after {1}, or --via a running station. If no station has been given it, erase {1} first",
                        later.roster.epoch,
                        later.path().display()
                    );
                }
                if !self.over_the_air {
                    warn_of_lapse(&named, folders)?;
                }
                folders.parent_in(&named)?
            }
        };
        let last = &parent.roster;
        // An epoch by hand takes the place of one that waits, so it can bring that forward.
        let has_begun = status.as_ref().is_some_and(|it| it.epoch == last.epoch);
        ensure!(
            self.first_run > Some(last.not_before) || !self.over_the_air && !has_begun,
            "the first run must come after run {}, with which epoch {} begins",
            last.not_before,
            last.epoch
        );
        let ids =
            |given: &[String]| -> Result<_> { given.iter().map(|it| last.find(it)).collect() };
        let thefts = Thefts::read(folders)?;
        thefts.check_is_clear(last)?;
        let changes = RosterChanges {
            retire: ids(&self.retire)?,
            reinstate: ids(&self.reinstate)?,
            replace: ids(&self.replace)?,
            rename: Vec::new(),
            voters: None,
            change_schedule: self.change_schedule || self.unfenced && is_fenced(last),
            without_old_quorum: self.without_old_quorum,
            new_season: self.new_season,
            share_air: self.share_air,
            committed: status.as_ref().and_then(|it| it.last_commit),
            aired: status.map_or(0, |it| it.epoch),
            stolen: Vec::from_iter(thefts.still_in(last)),
        };
        Ok((parent, changes))
    }

    fn report(
        &self,
        roster: &Roster,
        fleet: &Fleet,
        difference: &EpochDifference,
        lines: &[String],
    ) -> Result<()> {
        let (epoch, first_run) = (roster.epoch, roster.not_before);
        let (rovers, quorum) = (fleet.rovers(), fleet.quorum());
        let (relays, retired) = (roster.relays.len(), roster.retired.len());
        if self.json {
            return Ok(print(json!({
                "out": self.out.to_string_lossy(), "epoch": epoch, "first_run": first_run,
                "rovers": rovers, "relays": relays, "retired": retired, "quorum": quorum,
                "changes": difference,
            }))?);
        }
        let (rovers, relays) = (counted(rovers, "rover"), counted(relays, "relay"));
        print(format!(
            "epoch {epoch}, from run {first_run}: {rovers}, {relays}, {retired} retired; a quorum is {quorum}"
        ))?;
        Ok(lines.iter().try_for_each(print)?)
    }

    fn next_steps(&self, last: &Roster, roster: &Roster) -> Vec<String> {
        let new_hardware = self.over_the_air.then(|| roster.new_hardware());
        let (out, run) = (self.out.display(), roster.not_before);
        let mut steps = vec![match new_hardware {
            None if roster.epoch == 0 => format!("Move each {out}/station-ID to its station."),
            None => format!(
                "Before run {run}, on each station: quiet-mesh rekey FOLDER --from {out}/station-ID\nA new station starts from that folder as it is."
            ),
            Some(_) => format!(
                "On one station that is in the mesh: quiet-mesh rekey FOLDER --from {out}/announcement"
            ),
        }];
        if let Some(ids) = new_hardware {
            if !ids.is_empty() {
                let folders = counted(ids.len(), "folder");
                steps.push(format!(
                    "Move each {out}/station-ID to its new hardware ({folders})."
                ));
            }
            if roster.is_out_of_step_with(last) {
                steps.push(format!("The timing or the fence changes, so a station that has not heard by run {run} must listen between runs. If its radio cannot, give it that command too, with --catch-up."));
            }
        }
        if roster.epoch > 0 && run <= last.not_before {
            steps.push(format!(
                "This takes the place of epoch {}, and brings all its changes forward, any new season too.",
                last.epoch
            ));
        }
        if roster.camp.is_some() && !self.over_the_air {
            steps.push(format!("Give {out}/camp-key to base camp's gateways, and keep it out of every station's folder."));
        }
        if self.without_old_quorum {
            steps.push(format!(
                "Epoch {0} needs no quorum of epoch {1}. It goes on from the latest run that its own rovers have saved, so any later one that the others have committed is undone: its inputs, state and orders. Stop those others first, or both commit runs of the same numbers.",
                roster.epoch, last.epoch
            ));
        }
        steps.push(format!(
            "Keep the rest of {out} secret, for the next epoch. Keep no copy of a station's folder: it would open every run of this one."
        ));
        steps
    }
}

/// A station takes an epoch by hand whether or not its `parent` has taken force, and only a station can show that.
fn warn_of_lapse(parent: &OperatorFolder, folders: &OperatorFolders) -> Result<()> {
    let roster = &parent.roster;
    let before = folders
        .line_of(roster)
        .find(|it| it.roster.epoch < roster.epoch);
    if let Some(before) = before.filter(|_| roster.last_run.is_some()) {
        let before = OperatorFolder::open(before.path())?.roster;
        let lines = EpochDifference::between(&before, roster)?.lines(&before, roster);
        if !lines.is_empty() {
            eprintln!(
                "warning: if epoch {} has lapsed, this brings its changes back. --via a running station shows that. They are:\n  {}",
                roster.epoch,
                lines.join("\n  ")
            );
        }
    }
    Ok(())
}
