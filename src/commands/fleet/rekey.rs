use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_client::{Error, FenceReport, RunStatus};
use quiet_mesh_core::{Catalog, Role, Run};
use quiet_mesh_station::{
    Folder, Installed, OperatorFolder, Spreading, catch_up, check_time_to_spread,
    enter_begun_epochs, epoch_that_outnumbers, install_announcement, install_epoch, is_replaced_in,
    read_history, station_of,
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
        let next_run = next_run_of(&folder);
        if next_run.is_none() {
            enter_begun_epochs(&folder, catalog)?;
        }
        if !self.catch_up {
            check_can_commit(&from, &folder, catalog)?;
        }
        let (next, advice) = if from.is_file() {
            let next = self.install_announcement(&folder, &from, next_run, catalog);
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
        next_run: Option<Run>,
        catalog: &Catalog,
    ) -> Result<(Installed, Spreading)> {
        let bytes = fs::read(file)?;
        let installed = if self.catch_up {
            let is_with_fleet = has_played_with_fleet(folder) == Some(true);
            catch_up(folder, &bytes, (next_run, is_with_fleet), catalog)
        } else {
            check_time_to_spread(folder, &bytes, next_run, catalog)?;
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

/// Fails if the epoch in `from` would stop a fleet that is well. The installation tells of any fault in it.
fn check_can_commit(from: &Path, folder: &Folder, catalog: &Catalog) -> Result<()> {
    let Ok(Some(Installed { epoch, first_run })) = epoch_that_outnumbers(from, folder, catalog)
    else {
        return Ok(());
    };
    let client = folder.client();
    ensure!(
        !from.is_file() || !client.status().is_ok_and(|it| it.role == Role::Relay),
        "a relay cannot tell whether epoch {epoch} has committed a run, after which this one never would: give it to a rover"
    );
    let history = match client.history(first_run) {
        Err(Error::Unreachable { .. }) => read_history(folder, catalog, first_run)?,
        history => history?,
    };
    ensure!(
        history
            .runs
            .iter()
            .all(|it| it.status != RunStatus::Committed),
        "this epoch would never commit: it takes back epoch {epoch}, which has committed a run, and has too few of that one's rovers. The station stays in epoch {epoch}. Stop the rovers that it added, and carry an epoch by hand with --without-old-quorum"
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

/// Whether a rover has committed its last run, or a relay has heard of most of the fence in it.
fn has_played_with_fleet(folder: &Folder) -> Option<bool> {
    let client = folder.client();
    let status = client.status().ok()?;
    Some(match status.role {
        Role::Rover => client.run(status.last_run?).ok()?.status == RunStatus::Committed,
        _ => {
            let FenceReport { run, upkeep } = client.fence().ok()??;
            let unheard = upkeep.down.len() + upkeep.cut_off.len();
            Some(run) == status.last_run && 2 * unheard < upkeep.relays
        }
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
