use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use quiet_mesh_client::Status;
use quiet_mesh_core::{Catalog, Fleet, Run, ScheduleKind, Site, StationId};
use quiet_mesh_plan::RadioReach;
use quiet_mesh_radio::Spot;
use quiet_mesh_scenario::{Scenario, Survey};
use quiet_mesh_station::{
    Folder, NewEpoch, OperatorFolder, Roster, RosterChanges, Secret, Sighting, WITH_OLD_FOLDERS,
    random_secret,
};
use quiet_mesh_testbed::roster_of;
use serde_json::json;

use super::changes::EpochDifference;
use super::hiding::check_hiding;
use super::kept::{self, have_one_ground};
use super::via::{have_all_followed, sight};
use super::warnings::{field_warnings, warnings};
use crate::commands::meter::metered;
use crate::commands::plan::output::{unsurveyed, write_unsurveyed};
use crate::commands::terminal::{counted, print};

const UNFENCED: &str = "this fleet has no fence. A post then hears nothing where no rover is in \
    range, so posts can tell which ground the rovers are on. Well-placed ones also find where the \
    mesh is dense or narrow, and which rovers are down, and what they learn adds up over runs.";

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
    /// Bring the epoch of --after forward without the new season that it starts
    #[arg(long, requires = "after", conflicts_with = "new_season")]
    keep_season: bool,
    /// Take a fleet that has no fence, or one that cannot hide: for the channel sinr, with the plain rule, or too thin
    #[arg(long)]
    unfenced: bool,
    /// Let a fleet with no fence change to a schedule that can hide it less well
    #[arg(long, requires = "after")]
    change_schedule: bool,
    /// A running station's folder. Its last commit shows who has the vote, so that more can be changed
    #[arg(long, requires = "after", value_name = "FOLDER")]
    via: Option<PathBuf>,
    /// Take the fleet to have begun the epoch of --after. No result depends on it
    #[arg(long, requires = "after", hide = true)]
    has_committed: bool,
    /// The same for an epoch that is taken back
    #[arg(long, requires = "after", value_name = "EPOCH", hide = true)]
    taken_back_has_begun: Option<u32>,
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
        let last = self
            .after
            .as_deref()
            .map(OperatorFolder::open)
            .transpose()?;
        let _turn = last.as_ref().map(OperatorFolder::take_turn).transpose()?;
        let sight = |(via, last): (_, &OperatorFolder)| sight(&Folder::new(via), last, catalog);
        let via = self
            .via
            .as_ref()
            .zip(last.as_ref())
            .map(sight)
            .transpose()?;
        let mut notes = Vec::new();
        let last = match (last, &via) {
            (Some(last), Some((_, seen))) => Some(self.catch_up(last, seen, &mut notes)?),
            (last, _) => last,
        };
        let scenario = self.read_scenario(last.as_ref(), catalog)?;
        let last_site = last.as_ref().map_or(Ok(None), OperatorFolder::site)?;
        let mut site = site_of(&scenario, last_site.as_ref())?;
        let mut roster = roster_of(&scenario)?;
        roster.first_run = self.first_run.unwrap_or(0);
        self.check_is_fenced(&roster, last.as_ref())?;
        let (mut changes, mut difference) = Default::default();
        if let Some(folder @ OperatorFolder { roster: last, .. }) = &last {
            changes = self.changes(last, via)?;
            changes.keep_season |= folder.is_adopted() && !self.new_season;
            roster = folder.followed_by(roster, &changes, catalog)?;
            difference = EpochDifference::between(last, &roster)?;
            let successors = folder.successors()?;
            if let Some(epoch) = self.taken_back_has_begun {
                let is_taken_back = successors.iter().any(|it| it.epoch == epoch);
                ensure!(
                    is_taken_back,
                    "--taken-back-has-begun: this epoch takes back no epoch {epoch}"
                );
            }
            difference.take_back(&successors, &roster);
            notes.extend(self.notes(successors.last().unwrap_or(last), &roster));
            notes.extend(
                changes
                    .sighting
                    .as_ref()
                    .and_then(|it| time_at_station(it, &roster)),
            );
            notes.extend(folder.stolen()?.into_iter().map(|id| {
                format!(
                    "The hardware that was {} in epoch {} is stolen, and stays shut out.",
                    last.describe(id),
                    last.epoch
                )
            }));
            let unheld = |it| season_that_is_not_held(it, last, &roster);
            notes.extend(changes.sighting.as_ref().and_then(unheld));
            notes.extend(brought_forward(folder, &roster, site.as_ref())?);
            if site != last_site || roster.origin != last.origin || roster.fence != last.fence {
                difference.note_new_ground();
            }
            if let Some(site) = site.as_mut().filter(|_| difference.shuts_out_hardware()) {
                site.secret = *random_secret()?;
            }
        }
        let before = last.as_ref().map(|it| &it.roster);
        let may_refuse = (!self.unfenced).then_some(&*self.scenario);
        let flaws = check_hiding(&scenario, &roster, before, may_refuse)?;
        let fleet = roster.fleet(catalog)?;
        let unfit = field_warnings(&self.scenario, &roster, before);
        for warning in [flaws, warnings(&scenario, &roster)?, unfit].concat() {
            eprintln!("warning: {warning}");
        }
        let (out, site) = (&self.out, site.as_ref());
        metered("Writing the folders", |_| {
            let new = match last.as_ref().map(|it| (it, &changes)) {
                Some(after) if self.over_the_air => {
                    NewEpoch::over_the_air(out, after, &roster, site, Secret::Random)?
                }
                after => NewEpoch::by_hand(out, after, &roster, site, Secret::Random)?,
            };
            keep(&scenario, &unsurveyed(&self.scenario, &scenario), &new)?;
            last.iter().try_for_each(|it| it.duplicate(&new))?;
            new.sync()?;
            new.finish()
        })?;
        let new_hardware = self.over_the_air.then(|| roster.new_hardware());
        let last = last.as_ref().map_or(&roster, |last| &last.roster);
        let mut lines = difference.lines(last, &roster);
        lines.extend(notes);
        lines.extend(self.next_steps(last, &roster, new_hardware.as_deref()));
        self.report(&roster, &fleet, &difference, &lines)
    }

    /// Folders that lack an epoch of the fleet go on from the station's record of it.
    fn catch_up(
        &self,
        last: OperatorFolder,
        seen: &Sighting,
        notes: &mut Vec<String>,
    ) -> Result<OperatorFolder> {
        let highest = seen.held.iter().max_by_key(|it| it.epoch);
        let has_key =
            |it: &Roster| it.epoch < last.roster.epoch || it.has_operator_key_of(&last.roster);
        ensure!(
            !self.over_the_air || highest.is_none_or(has_key),
            "that station has had an epoch by hand since epoch {}, and takes no earlier operator key: go on from that epoch's folder, or take it back by hand",
            last.roster.epoch
        );
        let Some(held) = last.lacks(&seen.held)? else {
            return Ok(last);
        };
        let epoch = held.epoch;
        ensure!(
            !self.over_the_air,
            "that station has epoch {epoch}, which these folders do not know of: {WITH_OLD_FOLDERS}"
        );
        notes.push(format!(
            "These folders lack epoch {epoch}, so this one goes on from that station's record of it. It brings no season forward."
        ));
        Ok(last.adopt(held, &seen.held))
    }

    fn read_scenario(&self, last: Option<&OperatorFolder>, catalog: &Catalog) -> Result<Scenario> {
        let ground = |path: &Path| Some(Survey::to_plan(path, None).ok()?.scenario.ground);
        let kept = last.and_then(|it| ground(&kept::path(it)));
        let mut survey = match kept.is_some() && kept == ground(&self.scenario) {
            true => Survey::of_fleet(&self.scenario, catalog)?,
            false => Survey::of_folder(&self.scenario, Some(catalog))?,
        };
        if let Some(fence) = last.and_then(|it| it.roster.fence.as_ref()) {
            survey.scenario.follow_design(&fence.design);
        }
        survey.scenario.algorithm(catalog)?;
        let (range_m, reach) = (
            survey.scenario.range_m,
            RadioReach::of_fleet(&survey.scenario, 1.0),
        );
        survey
            .warnings
            .extend(reach.filter(|it| !it.is_enough).map(|it| {
                format!(
                    "over open ground this radio reaches {:.0} m, and the range is {range_m} m; \
             `quiet-mesh plan` names one that does, and takes the antennas' height as --antenna",
                    it.reach_m
                )
            }));
        for warning in survey.warnings {
            eprintln!("warning: {warning}");
        }
        Ok(survey.scenario)
    }

    fn check_is_fenced(&self, roster: &Roster, last: Option<&OperatorFolder>) -> Result<()> {
        if !is_fenced(roster) && last.is_none_or(|it| is_fenced(&it.roster)) {
            ensure!(
                self.unfenced,
                "{UNFENCED}\nTo get a fence: quiet-mesh plan {} --out FOLDER\nTo do without, say --unfenced",
                self.scenario.display()
            );
            eprintln!("warning: {UNFENCED}");
        }
        Ok(())
    }

    fn report(
        &self,
        roster: &Roster,
        fleet: &Fleet,
        difference: &EpochDifference,
        lines: &[String],
    ) -> Result<()> {
        let (epoch, first_run) = (roster.epoch, roster.first_run);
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

    fn changes(&self, last: &Roster, via: Option<(Status, Sighting)>) -> Result<RosterChanges> {
        let ids =
            |given: &[String]| -> Result<_> { given.iter().map(|it| last.find(it)).collect() };
        Ok(RosterChanges {
            retire: ids(&self.retire)?,
            reinstate: ids(&self.reinstate)?,
            replace: ids(&self.replace)?,
            change_schedule: self.change_schedule || self.unfenced && is_fenced(last),
            without_old_quorum: self.without_old_quorum,
            new_season: self.new_season,
            keep_season: self.keep_season,
            share_air: self.share_air,
            committed: via.as_ref().and_then(|it| it.0.last_commit),
            sighting: via.map(|it| it.1),
            reached: self
                .taken_back_has_begun
                .max(self.has_committed.then_some(last.epoch)),
            have_all_followed: (self.via.iter()).any(|via| have_all_followed(last, via)),
            ..Default::default()
        })
    }

    /// What the operator might not expect of an epoch that follows the `latest`.
    fn notes(&self, latest: &Roster, roster: &Roster) -> Vec<String> {
        let (epoch, run, mut notes) = (latest.epoch, latest.first_run, Vec::new());
        if epoch > roster.reached {
            notes.push(match latest.start().ns < roster.start().ns {
                true => format!("A station that has epoch {epoch} plays it from run {run} until this one begins. If it has not begun, --first-run {run} cancels it."),
                false => format!("This cancels epoch {epoch} at every station that gets it before run {run}."),
            });
        }
        if let Some(asked) = self.first_run.filter(|&it| it != roster.first_run) {
            notes.push(format!(
                "It begins at the time of run {asked}, with a number that no epoch can have used by then. With --via FOLDER it may skip fewer."
            ));
        }
        if roster.guessed_votes > 0 {
            notes.push(format!(
                "The folders have no history, so the first run may need {} of the rovers that were there before. Retire any that are gone.",
                roster.floor.quorum
            ));
        }
        notes
    }

    /// `new_hardware` is none for an epoch that is carried by hand.
    fn next_steps(
        &self,
        last: &Roster,
        roster: &Roster,
        new_hardware: Option<&[StationId]>,
    ) -> Vec<String> {
        let (out, run) = (self.out.display(), roster.first_run);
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
        let came_with_last = |id| {
            roster.has_stayed_since(last.epoch, id)
                && !roster.has_stayed_since(last.epoch.saturating_sub(1), id)
        };
        if self.over_the_air
            && roster.start().ns <= last.start().ns
            && roster.ids().any(came_with_last)
        {
            steps.push(format!(
                "Hardware that came with epoch {} hears nothing before run {}, so it needs that command too, with --catch-up.",
                last.epoch, last.first_run
            ));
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

/// The changes of the `last` epoch that `roster` makes sooner than was planned.
fn brought_forward(
    last: &OperatorFolder,
    roster: &Roster,
    site: Option<&Site>,
) -> Result<Vec<String>> {
    let start_ns = roster.start().ns;
    let before = last.ancestor_before(start_ns)?;
    let Some(before) = before.filter(|_| start_ns < last.roster.start().ns) else {
        return Ok(Vec::new());
    };
    let mut planned = last.roster.clone();
    planned.season = planned.season.min(roster.season);
    let mut difference = EpochDifference::between(&before, &planned)?;
    if site.is_some() && have_one_ground(site, last.site()?.as_ref()) {
        let all = last.all(&[])?;
        let earlier = all.iter().find(|it| it.roster.epoch == before.epoch);
        let earlier = earlier.map(OperatorFolder::site).transpose()?;
        if earlier.is_some_and(|it| !have_one_ground(site, it.as_ref())) {
            difference.note_new_ground();
        }
    }
    let lines = difference.lines(&before, &planned);
    let from = |line| format!("brought forward from run {}: {line}", planned.first_run);
    Ok(lines.into_iter().map(from).collect())
}

/// A season of the `last` epoch that begins only because `roster` is made on top of that.
fn season_that_is_not_held(seen: &Sighting, last: &Roster, roster: &Roster) -> Option<String> {
    let Roster { epoch, season, .. } = *last;
    (season == roster.season && seen.held.iter().all(|it| it.season < season)).then(|| {
        format!("changed: season {season} begins, as it was to with epoch {epoch}, which that station has not got. To go on without it, say --keep-season")
    })
}

/// When `roster` begins by the count of a station, if that has another number for the time.
fn time_at_station(seen: &Sighting, roster: &Roster) -> Option<String> {
    let (run, wait_ns) = (
        seen.in_force().start().run_at(&roster.start()),
        roster.start().ns - seen.next_run_ns?,
    );
    (run != roster.first_run).then(|| {
        format!("By its present count, that station gets there with run {run}, {} s after its next run starts.", wait_ns / 1_000_000_000)
    })
}

/// Keeps an epoch's `scenario` in its folder, less its script.
pub(super) fn keep(scenario: &Scenario, unsurveyed: &[StationId], new: &NewEpoch) -> Result<()> {
    let out = new.path();
    let mut scenario = scenario.clone();
    (scenario.inputs, scenario.faults, scenario.moves) = Default::default();
    for copy in [OperatorFolder::SCENARIO, OperatorFolder::AS_MADE] {
        scenario.save(out.join(copy))?;
        write_unsurveyed(&out.join(copy), unsurveyed)?;
    }
    let mesh = scenario.mesh();
    for id in new.roster.new_hardware() {
        let (place, range_m) = (mesh.stations[usize::from(id)], mesh.full_range_m(id.into()));
        let folder = Folder::of(out, id);
        if folder.path().exists() {
            folder.keep_spot(Spot { place, range_m })?;
        }
    }
    Ok(())
}

fn is_fenced(roster: &Roster) -> bool {
    roster.fence.is_some() || roster.lost_cover().is_some()
}

/// The scenario's own ground secret is for the stand-in. A fleet keeps its secret until a rival
/// may have it, since the posts could average many away.
pub(super) fn site_of(scenario: &Scenario, last: Option<&Site>) -> Result<Option<Site>> {
    let secret = last.map_or(*random_secret()?, |site| site.secret);
    let site = (scenario.site()).filter(|_| scenario.class.schedule == ScheduleKind::Apertures);
    Ok(site.map(|site| Site { secret, ..site }))
}
