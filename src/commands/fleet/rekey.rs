use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_client::{Client, Error, FenceReport, RunStatus};
use quiet_mesh_core::{Catalog, Role, Run};
use quiet_mesh_station::{
    Folder, Installed, OperatorFolder, Spreading, catch_up, check_time_to_spread,
    install_announcement, install_epoch, is_replaced_in, replace_lost_epochs, station_of,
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
        let (next, advice) = if from.is_file() {
            let next = self.install_announcement(&folder, &from, catalog);
            let (next, spreading) =
                next.with_context(|| format!("cannot install {}", from.display()))?;
            let advice = match spreading {
                Spreading::PassedOn => {
                    "The station passes it on over the air, and its status shows who has it"
                }
                Spreading::Withheld => {
                    "That is too soon for it to spread, so the station keeps it to itself: give it to every other one that lacks it"
                }
                Spreading::Undecided => {
                    "Once the station has the time, it passes it on only if it can still reach every other"
                }
            };
            (next, advice.to_owned())
        } else {
            let next = install_epoch(&folder, &Folder::new(&from), catalog)?;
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
        catalog: &Catalog,
    ) -> Result<(Installed, Spreading)> {
        let (bytes, next_run) = (fs::read(file)?, next_run_of(folder));
        let installed = if self.catch_up {
            let runs = (next_run, last_run_with_fleet(folder));
            catch_up(folder, &bytes, runs, catalog)
        } else {
            check_time_to_spread(folder, &bytes, next_run, catalog)?;
            ensure!(
                !(folder.client().status()).is_ok_and(|it| it.silent && it.last_run.is_some()),
                "this station is silent, so the announcement may reach no other: give it to one that took part in the last run. If the other stations have this epoch already, say --catch-up"
            );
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

/// The next run to start, if the station is running and has the time. It lacks that for a moment when
/// it starts or changes over.
pub(super) fn next_run_of(folder: &Folder) -> Option<Run> {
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

/// Whether the station has heard of most of a fence in `last_run`, or in one that has ended since.
pub(super) fn has_most_relays(client: &Client, last_run: Run) -> bool {
    let report = client.fence().ok().flatten();
    report.is_some_and(|FenceReport { run, upkeep }| {
        run >= last_run && 2 * (upkeep.down.len() + upkeep.cut_off.len()) < upkeep.relays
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
