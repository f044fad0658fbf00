use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_client::{Client, Error, FenceReport, RunReport, RunStatus};
use quiet_mesh_core::{Catalog, Role, Run, Stall};
use quiet_mesh_station::{
    Folder, Hazards, Installed, OperatorFolder, Spreading, catch_up, check_time_to_spread,
    enter_begun_epochs, install_announcement, install_epoch, is_replaced_in, read_history,
    replace_lost_epochs, station_of,
};
use serde_json::json;

use crate::commands::terminal::print;

#[derive(Debug, clap::Args)]
pub struct Rekey {
    /// The station's folder
    folder: PathBuf,
    /// What `provision --after` wrote: the whole folder, this station's in it, or the announcement
    #[arg(long, value_name = "PATH")]
    from: PathBuf,
    /// State that the other stations have this announcement already, so it needs no time to spread
    #[arg(long)]
    catch_up: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Rekey {
    pub(super) fn run(self, catalog: &Catalog) -> Result<()> {
        let folder = Folder::new(&self.folder);
        let from = self.source(&folder, catalog)?;
        if !from.is_file() {
            let running = (folder.client().status().ok()).map(|it| (it.fleet, it.station));
            replace_lost_epochs(&folder, &Folder::new(&from), running, catalog)?;
        }
        let next_run = next_run_of(&folder);
        if next_run.is_none() {
            enter_begun_epochs(&folder, catalog)?;
        }
        // The installation tells of any fault in the epoch itself.
        let hazards = Hazards::of(&from, &folder, catalog).unwrap_or_default();
        check_can_commit(&hazards, from.is_file() && !self.catch_up, &folder, catalog)?;
        if !self.catch_up {
            check_keeps_time(&hazards, next_run.is_some(), &folder)?;
        }
        let (next, advice) = if from.is_file() {
            let next = self.install_announcement(&folder, &from, next_run, &hazards, catalog);
            let (next, spreading) =
                next.with_context(|| format!("cannot install {}", from.display()))?;
            let advice = match spreading {
                Spreading::PassedOn => {
                    "The station passes it on over the air, and its status shows who has it"
                }
                Spreading::Withheld => {
                    "That is too soon for it to spread, so the station keeps it to itself: give it to every other one that lacks it"
                }
                Spreading::Unchecked => {
                    "It never commits if an epoch that it takes back has, so the station keeps it to itself"
                }
                Spreading::Undecided => {
                    "Once the station has the time, it passes it on only if it can still reach every other"
                }
            };
            (next, advice.to_owned())
        } else {
            let next = install_epoch(&folder, &Folder::new(&from), catalog)?;
            if let Some(Installed { epoch, first_run }) = hazards.puts_off {
                eprintln!(
                    "warning: this station will not begin epoch {epoch} now. Any that you have not reached by run {first_run} will, and the fleet is then split"
                );
            }
            (next, format!("Erase {} now", from.display()))
        };
        tell_station(&folder, &next)?;
        let beside = from.parent().filter(|_| from.is_file());
        (folder.take_names(beside.unwrap_or(&from)))
            .context("the epoch is installed, but not its names")?;
        let Installed { epoch, first_run } = next;
        Ok(match self.json {
            true => print(json!(next)),
            false => print(format!(
                "epoch {epoch} is installed, and begins with run {first_run}. {advice}"
            )),
        }?)
    }

    fn install_announcement(
        &self,
        folder: &Folder,
        file: &Path,
        next_run: Option<Run>,
        hazards: &Hazards,
        catalog: &Catalog,
    ) -> Result<(Installed, Spreading)> {
        let bytes = fs::read(file)?;
        let installed = if self.catch_up {
            let runs = (next_run, last_run_with_fleet(folder));
            catch_up(folder, &bytes, runs, catalog)
        } else {
            check_time_to_spread(folder, &bytes, next_run, catalog)?;
            check_can_pass_on(hazards, folder)?;
            install_announcement(folder, &bytes, catalog).map(|it| (it, Spreading::PassedOn))
        };
        // A station that it shuts out must learn that too.
        installed.inspect_err(|_| drop(folder.client().reload()))
    }

    /// The station's new folder, or else the announcement.
    fn source(&self, folder: &Folder, catalog: &Catalog) -> Result<PathBuf> {
        if !OperatorFolder::is_at(&self.from) {
            return Ok(self.from.clone());
        }
        let (epoch, id) = (
            OperatorFolder::open(&self.from)?,
            station_of(folder, catalog)?,
        );
        let (own, station) = (Folder::of(&self.from, id), epoch.roster.describe(id));
        if epoch.roster.retired.contains(&id) {
            bail!("{station} is retired in that epoch");
        }
        // The folder of a replaced id is the new hardware's alone.
        let is_replaced = is_replaced_in(&epoch.roster, folder, catalog)?;
        Ok(match epoch.announcement() {
            Some(announcement) if is_replaced || !own.path().exists() => announcement,
            None if is_replaced => bail!(
                "{station} is replaced in that epoch, and {} is for the new hardware",
                own.path().display()
            ),
            _ => own.path().into(),
        })
    }
}

/// Fails if the epoch in `from` would stop a fleet that is well. An announcement stops the whole of it,
/// so one that `is_passed_on` needs a station that can tell.
fn check_can_commit(
    hazards: &Hazards,
    is_passed_on: bool,
    folder: &Folder,
    catalog: &Catalog,
) -> Result<()> {
    let Some(quorum) = hazards.outnumbered_quorum else {
        return Ok(());
    };
    let client = folder.client();
    let Some(Installed { epoch, first_run }) = hazards.taken_back else {
        let has_played = client.status().is_ok_and(|it| it.last_run.is_some());
        ensure!(
            !is_passed_on || !has_played || last_run_with_fleet(folder).is_some(),
            "this epoch never commits if one that it takes back has, and this station cannot tell, since it missed the last run: give it to one that took part"
        );
        return Ok(());
    };
    let runs = match client.history(first_run) {
        Err(Error::Unreachable { .. }) => read_history(folder, catalog, first_run)?.runs,
        history => history?.runs,
    };
    let is_decided = |it: &RunReport| it.status == RunStatus::Committed || it.learned.is_some();
    ensure!(
        !runs.iter().any(is_decided),
        "this epoch would never commit: it takes back epoch {epoch}, which has committed a run, and has too few of that one's rovers. The station stays in epoch {epoch}. Stop the rovers that it added, and carry an epoch by hand with --without-old-quorum"
    );
    let last = runs.iter().rfind(|it| it.status != RunStatus::Pending);
    let is_stalled = (last.and_then(|it| it.abort.as_ref()))
        .is_some_and(|it| it.reason == Stall::TooFewRovers && it.rovers_heard >= Some(quorum));
    ensure!(
        !is_passed_on || is_stalled,
        "this station cannot tell whether epoch {epoch} has committed a run, after which this one never would: give it to a rover that took part in the last run"
    );
    Ok(())
}

/// Fails if the fleet's time would leap at the new epoch's first run.
fn check_keeps_time(hazards: &Hazards, has_time: bool, folder: &Folder) -> Result<()> {
    let Some(leap_s) = hazards.leap_s else {
        return Ok(());
    };
    let is_with_fleet = has_time && last_run_with_fleet(folder).is_some();
    let unheld = hazards.unheld.filter(|_| !is_with_fleet);
    // Its computer's clock does not show that an epoch has not begun: the radio's may run faster.
    if let Some(epoch) = unheld.or(hazards.timed_by.filter(|_| !has_time)) {
        eprintln!(
            "warning: this station is not in epoch {epoch}, and cannot tell whether the fleet is. If so, it is left out until the new epoch begins, or it has caught up with that one. If not, the new epoch may start {}",
            too_far(leap_s)
        );
        return Ok(());
    }
    let source = match has_time {
        true => "",
        false => "as far as a station that lacks the time can tell, ",
    };
    let cure = match hazards.taken_back {
        Some(Installed { epoch, .. }) => &format!(
            "has begun. Erase this epoch, and make it again with --taken-back-has-begun {epoch}"
        ),
        None => "has not begun. Erase this epoch, and make it again without --taken-back-has-begun",
    };
    bail!(
        "{source}this epoch's first run would start {}: it takes back a change of the runs' times that {cure}. If the other stations have this epoch already, say --catch-up",
        too_far(leap_s)
    )
}

fn too_far(leap_s: i64) -> String {
    let side = if leap_s < 0 { "early" } else { "late" };
    format!("{} s too {side}", leap_s.abs())
}

/// Fails if the station is silent, or may be in another epoch than the fleet. It would change over
/// alone, and no longer listen for the fleet's epoch.
fn check_can_pass_on(hazards: &Hazards, folder: &Folder) -> Result<()> {
    const CURE: &str = "so the announcement may reach no other: give it to one that took part in the last run. If the other stations have this epoch already, say --catch-up";
    let client = folder.client();
    let Some((run, status)) = (client.status().ok()).and_then(|it| Some((it.last_run?, it))) else {
        return Ok(());
    };
    if let Some(epoch) = hazards.lacked {
        let has_most_rovers = client.run(run).is_ok_and(|report| {
            let heard = report.abort.and_then(|it| it.rovers_heard);
            report.status == RunStatus::Committed || heard.is_some_and(|it| 2 * it > status.rovers)
        });
        ensure!(
            has_most_rovers || has_most_relays(&client, run),
            "this station lacks epoch {epoch}, and did not hear most of the fleet in run {run}, {CURE}"
        );
    }
    ensure!(
        !(hazards.is_new && status.silent),
        "this station is silent, {CURE}"
    );
    Ok(())
}

/// The next run to start, if the station is running and has the time. It lacks that for a moment when
/// it starts or changes over.
fn next_run_of(folder: &Folder) -> Option<Run> {
    for _ in 0..20 {
        match folder.client().status().ok()?.clock {
            Some(clock) => return Some(clock.run.map_or(0, |run| run + 1)),
            None => sleep(Duration::from_millis(100)),
        }
    }
    None
}

/// The last run, if a rover has committed it, or a relay has heard of most of the fence in it.
fn last_run_with_fleet(folder: &Folder) -> Option<Run> {
    let client = folder.client();
    let status = client.status().ok()?;
    status.last_run.filter(|&run| match status.role {
        Role::Rover => (client.run(run)).is_ok_and(|it| it.status == RunStatus::Committed),
        _ => has_most_relays(&client, run),
    })
}

/// Whether the station has heard of most of a fence in `last_run`.
fn has_most_relays(client: &Client, last_run: Run) -> bool {
    let report = client.fence().ok().flatten();
    report.is_some_and(|FenceReport { run, upkeep }| {
        run == last_run && 2 * (upkeep.down.len() + upkeep.cut_off.len()) < upkeep.relays
    })
}

fn tell_station(folder: &Folder, next: &Installed) -> Result<()> {
    match folder.client().reload() {
        Ok(status) => {
            if status.clock.and_then(|it| it.run).max(status.last_run) >= Some(next.first_run) {
                let run = next.first_run;
                eprintln!(
                    "warning: run {run} has started already, so the station changes over now"
                );
            }
            Ok(())
        }
        // A station that is down finds the epoch when it starts.
        Err(Error::Unreachable { .. }) => Ok(()),
        Err(error) => Err(error)
            .context("the epoch is installed, but restart the station to have it taken up"),
    }
}
