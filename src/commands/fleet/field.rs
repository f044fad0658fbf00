//! `fleet`: one command for each change of a fleet that is in the field.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_client::Status;
use quiet_mesh_core::chain::{Chain, in_force, is_wanted};
use quiet_mesh_core::{Catalog, Role, Run, Site, StationId, runs_to_spread};
use quiet_mesh_plan::CrewWork;
use quiet_mesh_scenario::{Scenario, Survey};
use quiet_mesh_station::{
    Folder, OperatorFolder, Roster, RosterChanges, Secret, TooSoon, announce, announcement_len,
    check_time_to_spread, epochs_held, fleet_of, install_announcement, random_secret,
};
use quiet_mesh_testbed::roster_of;
use serde_json::json;

use super::changes::EpochDifference;
use super::provision::{SCENARIO, keep, site_of};
use super::rekey::{has_most_relays, next_run_of};
use super::warnings::warnings;
use crate::commands::arguments::metres;
use crate::commands::plan::fence_text::crew_lines;
use crate::commands::terminal::print;

/// A run can begin while an epoch is being written, which makes that too soon. Another then follows it.
const TRIES: u32 = 8;

/// `--wait` gives up so many runs after the first.
const RUNS_AWAITED: Run = 6;

/// A station that is up is in one of so many runs.
const RUNS_RECALLED: Run = 20;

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
        /// The centre lines of the whole new ground, as CSV, GeoJSON or GPX
        #[arg(long, value_name = "FILE", required_unless_present = "built")]
        ground: Option<PathBuf>,
        /// How wide the floor is along those lines [default: their width_m, or the old ground's greatest]
        #[arg(long, value_name = "METRES", value_parser = metres, requires = "ground")]
        floor_width: Option<f64>,
        /// The surveyed places of relays that have been put up or moved since
        #[arg(long, value_name = "FILE", conflicts_with = "ground")]
        built: Option<PathBuf>,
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
    /// Return only once a run has committed with the change, or via a relay, once most of the fence has it in force
    #[arg(long)]
    wait: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// A change as it applies to one epoch.
struct Edit<'a> {
    last: &'a OperatorFolder,
    scenario: Scenario,
    site: Option<Site>,
    changes: RosterChanges,
    crew: Vec<String>,
    warnings: Vec<String>,
}

impl Change {
    fn target(&self) -> &Target {
        let (Change::Add { fleet, .. }
        | Change::Replace { fleet, .. }
        | Change::Stolen { fleet, .. }
        | Change::Move { fleet, .. }) = self;
        fleet
    }

    pub(super) fn run(self, catalog: &Catalog) -> Result<()> {
        let (target, via) = (self.target(), Folder::new(&self.target().via));
        let first = OperatorFolder::open(&target.fleet)?;
        let held = epochs_held(&via, catalog)?;
        let (all, status) = (first.all(&held)?, via.client().status()?);
        let latest = all.last().unwrap_or(&first);
        let chain = Chain::new(all.iter().map(|it| it.roster.link()).collect());
        let mut edit = self.edit(latest, &status, catalog)?;
        check_can_pass_on(&via, &status, &edit)?;
        let earliest = |edit: &Edit, slack| edit.earliest_run(&chain, &via, slack, catalog);
        let mut first_run = earliest(&edit, 0)?;

        // An epoch that starts later would be cancelled, and its changes brought forward.
        let is_planned =
            |it: &&OperatorFolder| is_wanted(&it.roster.link(), chain.epochs(), i128::MIN);
        let (later, sooner): (Vec<_>, Vec<_>) = all
            .iter()
            .filter(is_planned)
            .partition(|it| it.roster.first_run > first_run);
        if let Some(Roster {
            epoch, first_run, ..
        }) = later.first().map(|it| &it.roster)
        {
            let (Change::Stolen { .. }, Some(last)) = (&self, sooner.last()) else {
                bail!(
                    "epoch {epoch} waits for run {first_run}: try again once it has begun, or add to it with `provision --after`"
                );
            };
            edit = self.edit(last, &status, catalog)?;
            // No later epoch knows of its new hardware.
            edit.changes.retire.append(&mut edit.changes.replace);
        }
        // The station must have the operator key that is to sign.
        let is_unmet =
            |it: &&&OperatorFolder| it.announcement().is_none() && it.roster.epoch > status.epoch;
        if let Some(Roster { epoch, .. }) = sooner.iter().find(is_unmet).map(|it| &it.roster) {
            bail!(
                "epoch {epoch} goes by hand, and that station has not begun it: finish that round first"
            );
        }
        let is_held = |it: &&OperatorFolder| held.contains(&it.roster.epoch);
        if let Some(by_hand) = (later.iter()).find(|it| it.announcement().is_none() && is_held(it))
        {
            bail!(
                "epoch {} went by hand and still waits, and its stations take no earlier operator key. Once all have it, bring it forward without that station: `provision --after {} --over-the-air --retire`, with a --first-run of {first_run}",
                by_hand.roster.epoch,
                by_hand.path().display()
            );
        }
        // An epoch that the station lacks may be on its way, so its changes stay. But a season cannot be undone.
        let mut earlier = all
            .iter()
            .filter(|it| it.roster.epoch <= edit.last.roster.epoch);
        let known = &earlier.rfind(is_held).unwrap_or(edit.last).roster;
        ensure!(
            known.season == edit.last.roster.season,
            "this would start a new season, as {} does, which that station has not got. To go on without it, erase that folder. To start it, make an epoch --after it, and `rekey` that first",
            edit.last.path().display()
        );
        let taken_back = latest.successors()?;
        let mut made = edit.write(edit.last, first_run, &first.path(), catalog)?;
        let (out, roster) = (made.path(), made.roster.clone());
        for tries in 1.. {
            match check_time_to_spread(&via, &announcement(&made)?, next_run_of(&via), catalog) {
                Err(error) if error.is::<TooSoon>() && tries < TRIES => {
                    first_run = earliest(&edit, 1 << tries >> 2)?
                }
                Err(error) => return Err(error),
                Ok(()) => break,
            }
            edit.changes = RosterChanges {
                committed: status.last_commit,
                ..Default::default()
            };
            made = edit.write(&made, first_run, &first.path(), catalog)?;
        }
        hand_over(&made, &via, catalog)?;
        // New hardware that has not left yet need not wait to hear it.
        for (id, earlier) in roster
            .ids()
            .flat_map(|id| [edit.last.path(), out.clone()].map(|it| (id, it)))
        {
            if roster.joined.get(&id) > Some(&status.epoch) {
                drop(install_announcement(
                    &Folder::of(&earlier, id),
                    &announcement(&made)?,
                    catalog,
                ));
            }
        }
        for planned in later {
            let (mut again, was) = (self.edit(planned, &status, catalog)?, &planned.roster);
            again.changes.retire.append(&mut again.changes.replace);
            edit.crew.push(match planned.announcement() {
                Some(_) => {
                    let again = again.write(planned, was.first_run, &first.path(), catalog)?;
                    format!(
                        "This cancels epoch {}, so it is made again without that station: quiet-mesh rekey {} --from {}",
                        was.epoch, target.via.display(), again.path().display()
                    )
                }
                None => format!("This cancels epoch {}, which goes by hand: make it again.", was.epoch),
            });
        }
        edit.warnings.extend(lost_quorum(&via, &status, &roster));
        target.report(&edit, (known, &taken_back), &roster, &out, &made.roster)?;
        target.await_commit(&made.roster)
    }

    fn edit<'a>(
        &self,
        last: &'a OperatorFolder,
        status: &Status,
        catalog: &Catalog,
    ) -> Result<Edit<'a>> {
        let kept = Some(last.path().join(SCENARIO)).filter(|it| it.exists());
        let folder = (kept.or(self.target().scenario.clone())).with_context(|| {
            format!(
                "{} has no copy of its scenario: give that with --scenario",
                last.path().display()
            )
        })?;
        let mut survey = Survey::of_fleet(&folder, catalog)?;
        survey.warnings.clear();
        let (mut crew, before) = (Vec::new(), survey.scenario.stations.clone());
        let mut changes = RosterChanges {
            committed: status.last_commit,
            have_all_followed: have_all_followed(&last.roster, &self.target().via),
            ..Default::default()
        };
        match self {
            Change::Add { positions, .. } => survey.add_rovers(positions)?,
            Change::Replace { id, .. } | Change::Stolen { id, .. } => {
                let id = last.roster.find(id)?;
                match (self, last.roster.role(id)) {
                    (Change::Stolen { .. }, Role::Rover | Role::Retired) => changes.retire.push(id),
                    (_, Role::Retired) => changes.reinstate.push(id),
                    _ => changes.replace.push(id),
                }
            }
            Change::Move {
                ground,
                floor_width,
                built,
                ..
            } => {
                for &id in &last.roster.retired {
                    if let Some(it) = (survey.scenario.stations.get_mut(usize::from(id)))
                        .filter(|it| it.is_in_fence())
                    {
                        (it.role, it.duty, it.colour) = (Role::Retired, None, None);
                    }
                }
                if let Some(path) = built {
                    survey.take_built(path, None)?;
                    crew = crew_lines(&CrewWork::to_mend(&before, &survey.scenario)?);
                }
                if let Some(path) = ground {
                    survey.take_ground(path, *floor_width)?;
                }
                if ground.is_some() && survey.scenario.has_fence() {
                    survey.scenario.extend_fence()?;
                    let CrewWork {
                        moves, additions, ..
                    } = CrewWork::between(&before, &survey.scenario);
                    crew.extend(
                        moves
                            .iter()
                            .filter_map(|it| Some(format!("Move relay {} to {}.", it.id?, it.to))),
                    );
                    crew.extend((moves.len() + additions.len() > 0).then(|| {
                        "The fence hides rovers only if each relay stands where the fleet believes. Survey those that are new or moved, and give that to `fleet move --built`.".into()
                    }));
                }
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
        let mut site = site_of(&scenario, last.site()?.as_ref())?;
        if let (Change::Replace { .. } | Change::Stolen { .. }, Some(site)) = (self, &mut site) {
            site.secret = *random_secret()?;
        }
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

impl Edit<'_> {
    fn roster(&self, last: &OperatorFolder, first_run: Run, catalog: &Catalog) -> Result<Roster> {
        let mut roster = roster_of(&self.scenario)?;
        roster.first_run = first_run;
        last.followed_by(roster, &self.changes, catalog)
    }

    /// The first run by which it can have spread from the station `via`, with so many runs of `slack`.
    fn earliest_run(
        &self,
        chain: &Chain,
        via: &Folder,
        slack: Run,
        catalog: &Catalog,
    ) -> Result<Run> {
        let trial = self.roster(self.last, self.last.roster.first_run + 1, catalog)?;
        let len = announcement_len(self.last, &trial, self.site.as_ref(), &self.changes)?;
        let (fleet, _) = fleet_of(via, catalog)?;
        let next_run =
            next_run_of(via).context("that station lacks the time: give --via another")?;
        let start = fleet.link().start;
        let start_ns =
            chain.earliest_start_ns(start.ns_of(next_run), runs_to_spread(&fleet, len) + slack);
        Ok(in_force(chain.epochs(), start_ns - 1)
            .map_or(start, |it| it.start)
            .next_run(start_ns))
    }

    fn write(
        &self,
        last: &OperatorFolder,
        first_run: Run,
        home: &Path,
        catalog: &Catalog,
    ) -> Result<OperatorFolder> {
        let roster = self.roster(last, first_run, catalog)?;
        let out = home.join(format!("epoch-{}", roster.epoch));
        announce(
            &out,
            last,
            &roster,
            self.site.as_ref(),
            Secret::Random,
            &self.changes,
        )?;
        if roster.fence != last.roster.fence {
            self.scenario.save_for_crew(&out)?;
        }
        keep(&self.scenario, &out)?;
        OperatorFolder::open(&out)
    }
}

impl Target {
    /// The change made `roster` in `out`, and takes effect with the epoch that was `given`. It is told against
    /// the `last` epoch that the station held.
    fn report(
        &self,
        edit: &Edit,
        (last, taken_back): (&Roster, &[Roster]),
        roster: &Roster,
        out: &Path,
        given: &Roster,
    ) -> Result<()> {
        for warning in edit
            .warnings
            .iter()
            .chain(&warnings(&edit.scenario, roster)?)
        {
            eprintln!("warning: {warning}");
        }
        let (epoch, first_run) = (given.epoch, given.first_run);
        let out = PathBuf::from_iter(out.components().filter(|it| it.as_os_str() != "."));
        let new = Vec::from_iter(
            roster
                .ids()
                .filter(|id| roster.joined.get(id) == Some(&roster.epoch)),
        );
        let is_later = |id: &StationId| roster.joined.get(id) > Some(&last.epoch);
        let replaced = Vec::from_iter(roster.ids().filter(is_later));
        let mut difference = EpochDifference::between(last, roster, &replaced)?;
        difference.take_back(taken_back, roster);
        let folder = |id| Folder::of(&out, id).path().display().to_string();
        let errand = |&id: &StationId| match &edit.scenario.stations[usize::from(id)] {
            it if it.is_in_fence() => format!(
                "Move {} to new hardware, and start that at {}.",
                folder(id),
                edit.scenario.locate(it.place)
            ),
            _ => format!("Move {} to new hardware, and start that.", folder(id)),
        };
        let crew = Vec::from_iter(new.iter().map(errand).chain(edit.crew.clone()));
        let client = Folder::new(&self.via).client();
        let runs = first_run.saturating_sub(client.status()?.last_run.unwrap_or(0));
        let when = format!(
            "It takes effect with run {first_run}, as epoch {epoch}, within {} s. `quiet-mesh status` shows who has it.",
            runs * last.link().start.period_ns / 1_000_000_000
        );
        print(match self.json {
            true => json!({
                "epoch": epoch, "first_run": first_run, "out": out.to_string_lossy(), "changes": difference,
                "folders": Vec::from_iter(new.iter().copied().map(folder)), "crew": crew,
            }).to_string(),
            false => [difference.lines(last, roster), vec![when], crew].concat().join("\n"),
        })?;
        Ok(())
    }

    fn await_commit(&self, given: &Roster) -> Result<()> {
        if !self.wait {
            return Ok(());
        }
        let client = Folder::new(&self.via).client();
        loop {
            let status = client.status()?;
            // A blind relay sees no commit, only that the fence has changed over.
            let has_fence = |run| {
                status.role == Role::Relay
                    && run >= given.first_run
                    && has_most_relays(&client, run)
            };
            if status.last_commit.is_some_and(|it| it.epoch >= given.epoch)
                || status.last_run.is_some_and(has_fence)
            {
                return Ok(());
            }
            ensure!(
                status.last_run < Some(given.first_run + RUNS_AWAITED),
                "that station has seen no run commit in epoch {}. If it was cut off, the fleet may never have heard of the change: repeat it --via another station",
                given.epoch
            );
            sleep(Duration::from_millis(200));
        }
    }
}

/// Whether each station of `roster` has been in one of the last runs that the rover `via` committed in that epoch.
pub(super) fn have_all_followed(roster: &Roster, via: &Path) -> bool {
    let client = Folder::new(via).client();
    let last = client.status().ok().and_then(|it| it.last_commit);
    let Some(last) = last.filter(|it| it.epoch == roster.epoch) else {
        return false;
    };
    let from = last.run.saturating_sub(RUNS_RECALLED).max(roster.first_run);
    let mut unseen = Vec::from_iter(roster.ids().filter(|&id| roster.role(id) != Role::Retired));
    for run in client.runs(from).unwrap_or_default() {
        if let Some((excluded, result)) = run.excluded.zip(run.result) {
            let down = result["relays_down"].as_array();
            let is_down = |id| down.is_some_and(|it| it.contains(&json!(id)));
            unseen.retain(|&id| excluded.contains(&id) || is_down(id));
        }
    }
    unseen.is_empty()
}

/// A warning, if `next` keeps no quorum of the members of the last run that the rover `via` committed.
fn lost_quorum(via: &Folder, status: &Status, next: &Roster) -> Option<String> {
    let last = status.last_commit?;
    let (excluded, link) = (via.client().run(last.run).ok()?.excluded?, next.link());
    let members = link.ids().filter(|id| !excluded.contains(id));
    let lacking = -link.margin(last.joining.unwrap_or(last.voters), members);
    (lacking > 0).then(|| {
        format!(
            "every run from {} on will abort until {lacking} of the rovers that were not in run {} are on the air: {excluded:?}",
            next.first_run, last.run
        )
    })
}

fn check_can_pass_on(via: &Folder, status: &Status, edit: &Edit) -> Result<()> {
    let (
        latest,
        RosterChanges {
            retire, replace, ..
        },
    ) = (&edit.last.roster, &edit.changes);
    ensure!(
        latest.fleet_id.as_ref() == Some(&status.fleet),
        "--via names a station of another fleet"
    );
    ensure!(
        status
            .next_epoch
            .as_ref()
            .map_or(status.epoch, |it| it.epoch)
            <= latest.epoch,
        "that station has an epoch that these folders do not know of: use the copy of them that made it"
    );
    ensure!(
        ![retire, replace, &latest.retired]
            .iter()
            .any(|it| it.contains(&status.station)),
        "that station is to be shut out: give --via another"
    );
    let is_cut_off = |run| {
        status.role == Role::Relay && latest.fence.is_some() && !has_most_relays(&via.client(), run)
    };
    ensure!(
        !status.silent && !status.last_run.is_some_and(is_cut_off),
        "that station is silent or cut off: give --via one that took part in the last run"
    );
    Ok(())
}

fn announcement(epoch: &OperatorFolder) -> Result<Vec<u8>> {
    Ok(fs::read(
        epoch.announcement().context("its announcement is gone")?,
    )?)
}

fn hand_over(epoch: &OperatorFolder, via: &Folder, catalog: &Catalog) -> Result<()> {
    let hand_over = || {
        install_announcement(via, &announcement(epoch)?, catalog)?;
        via.client().reload()?;
        anyhow::Ok(via.take_names(&epoch.path())?)
    };
    hand_over().with_context(|| {
        format!(
            "the epoch is made, but has not reached the fleet: `rekey` a station --from {}",
            epoch.path().display()
        )
    })
}
