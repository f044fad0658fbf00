use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_client::{Error, Status};
use quiet_mesh_core::Catalog;
use quiet_mesh_station::{
    Folder, Installed, OperatorFolder, RadioClock, Recovery, Roster, announced, catch_up, epoch_of,
    epochs_held, hand_announcement, install_epoch, ratchet_beside, replace_lost_epochs, station_of,
};
use serde_json::json;

use super::handover::note_handed;
use super::via::last_run_with_fleet;
use crate::commands::terminal::print;

/// In a station's folder of an epoch by hand: the announcement of the epoch that was in force. A station that has
/// missed that needs it first, since it takes nothing under the old operator key afterwards.
pub(super) const IN_FORCE: &str = "announcement-in-force";

#[derive(Debug, clap::Args)]
pub struct Rekey {
    /// The station's folder
    folder: PathBuf,
    /// What `provision --after` wrote: the whole folder, this station's in it, or the announcement
    #[arg(long, value_name = "PATH")]
    from: PathBuf,
    /// State that the other stations have this announcement already, and that a run has committed it
    #[arg(long)]
    catch_up: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Rekey {
    pub(super) fn run(self, catalog: &Catalog) -> Result<()> {
        let folder = Folder::new(&self.folder);
        OperatorFolder::check_is_finished(&self.from)?;
        let from = self.source(&folder, catalog)?;
        if !from.is_file() {
            let running = (folder.client().status().ok()).map(|it| (it.fleet, it.station));
            replace_lost_epochs(&folder, &Folder::new(&from), running, catalog)?;
        }
        let was_in = epoch_of(&folder).unwrap_or(0);
        let (next, advice) = if from.is_file() {
            let next = self.install_announcement(&folder, &from, catalog);
            let next = next.with_context(|| format!("cannot install {}", from.display()))?;
            let advice = match self.catch_up {
                true => "The station begins it then, whether or not the others do",
                false => {
                    "It takes force once a run has committed it. The station passes it on, and its status shows who has it"
                }
            };
            (next, advice.to_owned())
        } else {
            if let Ok(bytes) = fs::read(from.join(IN_FORCE)) {
                drop(catch_up(
                    &folder,
                    (&bytes, Recovery::default()),
                    None,
                    catalog,
                ));
            }
            let next = install_epoch(&folder, &Folder::new(&from), catalog)?;
            (next, format!("Erase {} now", from.display()))
        };
        tell_station(&folder, &next, was_in)?;
        let beside = from.parent().filter(|_| from.is_file());
        (folder.take_names(beside.unwrap_or(&from), catalog))
            .context("the epoch is installed, but not its names")?;
        let Installed { epoch, first_run } = next;
        Ok(match self.json {
            true => print(json!(next)),
            false => print(format!(
                "epoch {epoch} is installed, and is due with run {first_run}. {advice}"
            )),
        }?)
    }

    fn install_announcement(
        &self,
        folder: &Folder,
        file: &Path,
        catalog: &Catalog,
    ) -> Result<Installed> {
        let bytes = fs::read(file)?;
        let installed = if self.catch_up {
            let runs = last_run_with_fleet(folder, catalog);
            let fresh = ratchet_beside(file, &bytes);
            let status = folder.client().status();
            let recovery = Recovery {
                clock: status.map_or(RadioClock::Unknown, |it| RadioClock::of(&it)),
                fresh: fresh.as_ref(),
            };
            catch_up(folder, (&bytes, recovery), runs, catalog)
        } else {
            let status = folder.client().status();
            if let Ok(status) = &status {
                check_has_not_lapsed(&announced(folder, &bytes, catalog)?, status)?;
            }
            let is_silent = status.is_ok_and(|it| it.silent && it.last_run.is_some());
            // Installing says what is wrong with a fleet that has lost its cover.
            ensure!(
                !is_silent || epochs_held(folder, catalog)?[0].lost_cover().is_some(),
                "this station is silent, so the announcement may reach no other: give it to one that took part in the last run. If the other stations have this epoch already, say --catch-up"
            );
            // A stick may take no write. The epoch then has no record, and counts as having spread.
            if let Some(made) = file.parent().filter(|it| OperatorFolder::is_at(it)) {
                drop(note_handed(made, folder));
            }
            hand_announcement(folder, &bytes, catalog)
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
        let joined = epochs_held(folder, catalog)?[0].joined_in(id);
        let is_replaced = epoch.roster.has_replaced(id, joined);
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

fn check_has_not_lapsed(change: &Roster, status: &Status) -> Result<()> {
    let started = status.clock.and_then(|it| it.run).max(status.last_run);
    let named = status.last_commit.and_then(|it| it.command);
    let is_open =
        change.epoch <= status.epoch || named.is_some_and(|it| it.serial == change.serial());
    match change.as_successor().last_run {
        Some(last) if started >= Some(last) && !is_open => bail!(
            "it has lapsed, unless a run up to {last} has committed it: sign the change again. If the other stations have this epoch already, say --catch-up"
        ),
        _ => Ok(()),
    }
}

fn tell_station(folder: &Folder, next: &Installed, was_in: u32) -> Result<()> {
    match folder.client().reload() {
        Ok(status) => {
            if was_in < next.epoch
                && status.clock.and_then(|it| it.run).max(status.last_run) >= Some(next.first_run)
            {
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
