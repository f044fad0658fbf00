//! `fleet`: one command for each change of a fleet that is in the field.

use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_client::Status;
use quiet_mesh_core::chain::{Chain, Epoch, in_force, is_wanted};
use quiet_mesh_core::{Allowance, Catalog, Role, Run, Site, StationId};
use quiet_mesh_scenario::{Scenario, Survey};
use quiet_mesh_station::{
    Folder, OperatorFolder, Roster, RosterChanges, Secret, TooSoon, announce, check_time_to_spread,
    epochs_held, fleet_of, hand_announcement, install_announcement, random_secret,
    trial_announcement,
};
use quiet_mesh_testbed::roster_of;
use serde_json::json;

use super::changes::EpochDifference;
use super::ground::NewGround;
use super::provision::{SCENARIO, keep, site_of};
use super::via::{has_most_relays, have_all_followed, lost_quorum, next_run_of};
use super::warnings::warnings;
use crate::commands::terminal::print;

/// A run can begin while an epoch is being written, which makes that too soon. Another then follows it.
const TRIES: u32 = 8;

/// `--wait` gives up so many runs after the first.
const RUNS_AWAITED: Run = 6;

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

/// The running station that a change is handed to.
struct Via<'a> {
    folder: Folder,
    status: Status,
    /// The fleet's first folder, which gets each new one.
    home: &'a OperatorFolder,
    catalog: &'a Catalog,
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
        let (target, folder) = (self.target(), Folder::new(&self.target().via));
        let home = &OperatorFolder::open(&target.fleet)?;
        let held = epochs_held(&folder, catalog)?;
        let (all, status) = (home.all(&held)?, folder.client().status()?);
        let via = &Via {
            folder,
            status,
            home,
            catalog,
        };
        let (latest, status) = (all.last().unwrap_or(home), &via.status);
        let mut links = Vec::from_iter(all.iter().map(|it| it.roster.link()));
        let mut edit = self.edit(latest, status, catalog)?;
        via.check_can_pass_on(&edit)?;
        let soonest = via.earliest_run(&edit, &links, 0)?;
        let mut first_run = soonest;

        let is_planned = |it: &&OperatorFolder| is_wanted(&it.roster.link(), &links, i128::MIN);
        let mut sooner = Vec::from_iter(all.iter().filter(is_planned));
        if let Change::Stolen { id, .. } = &self {
            // It overtakes any epoch that would hold it up, and brings no other change forward.
            first_run = first_run.max(latest.roster.first_run);
            let waits = |it: &&[&OperatorFolder]| {
                it[1].roster.epoch > status.epoch && Some(it[1].roster.first_run) > status.last_run
            };
            for pair in sooner.windows(2).rev().take_while(waits) {
                let other = (self.edit(pair[0], status, catalog))
                    .and_then(|it| Ok((via.earliest_run(&it, &links, 0)?, it)));
                let (run, other) = match other {
                    Err(_) if first_run <= soonest || pair[0].roster.find(id).is_err() => break,
                    other => other?,
                };
                if run < first_run && run <= pair[1].roster.first_run {
                    (edit, first_run) = (other, run);
                }
            }
        } else if let Some(waiting) = sooner.iter().find(|it| it.roster.first_run > first_run) {
            bail!(
                "epoch {} waits for run {}: try again once it has begun, or add to it with `provision --after`",
                waiting.roster.epoch,
                waiting.roster.first_run
            );
        }
        let later =
            Vec::from_iter(sooner.extract_if(.., |it| it.roster.epoch > edit.last.roster.epoch));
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
        let [made, given] = via.issue(&edit, first_run, &links)?;
        links.push(given.roster.link());
        let cancelled = |it: &&OperatorFolder| it.roster.first_run >= given.roster.first_run;
        for epoch in all
            .iter()
            .filter(cancelled)
            .filter(|it| it.announcement().is_some())
        {
            let has_left = |it: (&StationId, &u32)| {
                *it.1 == epoch.roster.epoch && !Folder::of(&epoch.path(), *it.0).path().exists()
            };
            edit.crew.extend(epoch.roster.joined.iter().any(has_left).then(|| {
                format!(
                    "Hardware that has left with a folder of epoch {} hears of this only after its first run. Give it the latest epoch with `rekey --catch-up`: many such relays would cost runs.",
                    epoch.roster.epoch
                )
            }));
        }
        for planned in later {
            let (mut again, was) = (self.edit(planned, status, catalog)?, planned.roster.epoch);
            again.changes.keep_relay =
                (again.changes.replace.pop()).map(|id| (id, made.roster.clone()));
            if planned.announcement().is_none() {
                edit.crew.push(format!(
                    "This cancels epoch {was}, which goes by hand: make it again."
                ));
                continue;
            }
            let run = via
                .earliest_run(&again, &links, 0)?
                .max(planned.roster.first_run);
            let (again, step) = match is_held(&planned) {
                true => {
                    let [_, again] = via.issue(&again, run, &links)?;
                    (again, "The station has it.".into())
                }
                false => {
                    let again = via.write(&again, planned, &again.changes, run)?;
                    let (via, from) = (target.via.display(), again.path());
                    (
                        again,
                        format!(
                            "To hand it over: quiet-mesh rekey {via} --from {}",
                            from.display()
                        ),
                    )
                }
            };
            let Roster {
                epoch, first_run, ..
            } = again.roster;
            links.push(again.roster.link());
            edit.crew.push(format!(
                "This cancels epoch {was}, so it is made again without that station, as epoch-{epoch} from run {first_run}. {step}"
            ));
        }
        edit.warnings
            .extend(lost_quorum(&via.folder, status, &made.roster));
        target.report(&edit, (known, &taken_back), &made, &given.roster)?;
        target.await_commit(&given.roster)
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
        let mut crew = Vec::new();
        let mut changes = RosterChanges {
            committed: status.last_commit,
            aired: status.epoch,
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
            Change::Move { to, .. } => crew = to.lay_fence(&mut survey, &last.roster)?,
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

impl Via<'_> {
    /// The first run by which `edit` can have spread from here, with so many runs of `slack`.
    fn earliest_run(&self, edit: &Edit, links: &[Epoch], slack: Run) -> Result<Run> {
        let (mut trial, chain) = (roster_of(&edit.scenario)?, Chain::new(links.into()));
        trial.first_run = edit.last.roster.first_run + 1;
        let trial = edit.last.followed_by(trial, &edit.changes, self.catalog)?;
        let trial = trial_announcement(edit.last, &trial, edit.site.as_ref(), &edit.changes)?;
        let ((fleet, _), all) = (fleet_of(&self.folder, self.catalog)?, self.home.all(&[])?);
        let needs = |during: &Epoch| {
            let known = all.iter().find(|it| it.roster.epoch == during.number);
            let len = known.map_or(trial.len(), |it| it.abridged_len(&trial));
            let mut needs = Allowance::of(&fleet, len as u16);
            (needs.runs, needs.alone) = (needs.runs + slack, needs.alone + slack);
            needs
        };
        let next_run =
            next_run_of(&self.folder).context("that station lacks the time: give --via another")?;
        let start = fleet.link().start;
        let start_ns = chain.earliest_start_ns(start.ns_of(next_run), needs);
        let before = in_force(links, start_ns - 1).map_or(start, |it| it.start);
        Ok(before.next_run(start_ns))
    }

    fn write(
        &self,
        edit: &Edit,
        last: &OperatorFolder,
        changes: &RosterChanges,
        first_run: Run,
    ) -> Result<OperatorFolder> {
        let (mut roster, site) = (roster_of(&edit.scenario)?, edit.site.as_ref());
        roster.first_run = first_run;
        let roster = last.followed_by(roster, changes, self.catalog)?;
        let out = self.home.path().join(format!("epoch-{}", roster.epoch));
        announce(&out, last, &roster, site, Secret::Random, changes)?;
        if roster.fence != last.roster.fence {
            edit.scenario.save_for_crew(&out)?;
        }
        keep(&edit.scenario, &out)?;
        OperatorFolder::open(&out)
    }

    /// Writes the epoch of `edit` and hands it over. Returns it, and the one that was given: a later, if it came too late.
    fn issue(&self, edit: &Edit, first_run: Run, links: &[Epoch]) -> Result<[OperatorFolder; 2]> {
        let (via, catalog) = (&self.folder, self.catalog);
        let made = self.write(edit, edit.last, &edit.changes, first_run)?;
        let (mut given, mut no_change) = (
            OperatorFolder::open(&made.path())?,
            RosterChanges::default(),
        );
        (no_change.committed, no_change.aired) = (self.status.last_commit, self.status.epoch);
        for tries in 1.. {
            match check_time_to_spread(via, &announcement(&given)?, next_run_of(via), catalog) {
                Err(error) if error.is::<TooSoon>() && tries < TRIES => {
                    let first_run = self.earliest_run(edit, links, 1 << tries >> 2)?;
                    given = self.write(edit, &given, &no_change, first_run)?;
                }
                Err(error) => return Err(error),
                Ok(()) => break,
            }
        }
        let bytes = &announcement(&given)?;
        let hand_over = || {
            hand_announcement(via, bytes, catalog)?;
            via.client().reload()?;
            anyhow::Ok(via.take_names(&given.path())?)
        };
        hand_over().with_context(|| {
            format!(
                "the epoch is made, but has not reached the fleet: `rekey` a station --from {}",
                given.path().display()
            )
        })?;
        // New hardware that has not left yet need not wait to hear it.
        for home in self.home.all(&[])? {
            let epoch = home.roster.epoch;
            let came_with_it = |it: &(_, &u32)| *it.1 == epoch && epoch > self.status.epoch;
            for (&id, _) in given.roster.joined.iter().filter(came_with_it) {
                drop(install_announcement(
                    &Folder::of(&home.path(), id),
                    bytes,
                    catalog,
                ));
            }
        }
        Ok([made, given])
    }

    fn check_can_pass_on(&self, edit: &Edit) -> Result<()> {
        let (status, latest, changes) = (&self.status, &edit.last.roster, &edit.changes);
        ensure!(
            latest.fleet_id.as_ref() == Some(&status.fleet),
            "--via names a station of another fleet"
        );
        ensure!(
            (status.next_epoch.as_ref()).map_or(status.epoch, |it| it.epoch) <= latest.epoch,
            "that station has an epoch that these folders do not know of: use the copy of them that made it"
        );
        let shut_out = [&changes.retire, &changes.replace, &latest.retired];
        ensure!(
            !shut_out.iter().any(|it| it.contains(&status.station)),
            "that station is to be shut out: give --via another"
        );
        let is_cut_off = |run| {
            status.role == Role::Relay
                && latest.fence.is_some()
                && !has_most_relays(&self.folder.client(), run)
        };
        ensure!(
            !status.silent && !status.last_run.is_some_and(is_cut_off),
            "that station is silent or cut off: give --via one that took part in the last run"
        );
        Ok(())
    }
}

impl Target {
    /// The change has `made` one epoch, and takes effect with the epoch that was `given`. It is told against
    /// the `last` epoch that the station held.
    fn report(
        &self,
        edit: &Edit,
        (last, taken_back): (&Roster, &[Roster]),
        made: &OperatorFolder,
        given: &Roster,
    ) -> Result<()> {
        let (roster, out) = (&made.roster, made.path());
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
                "that station has seen no run commit in epoch {}. If it is cut off, the fleet has not heard of the change: repeat it --via another station",
                given.epoch
            );
            sleep(Duration::from_millis(200));
        }
    }
}

fn announcement(epoch: &OperatorFolder) -> Result<Vec<u8>> {
    Ok(fs::read(
        epoch.announcement().context("its announcement is gone")?,
    )?)
}
