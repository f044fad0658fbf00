use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use quiet_mesh_client::Error;
use quiet_mesh_core::{Catalog, Run, StationId};
use quiet_mesh_scenario::Survey;
use serde_json::json;
use zeroize::Zeroizing;

use super::{print, print_json};
use crate::fleet::{epochs, random_secret};
use crate::folder::{ROSTER_FILE, create_private_file, sync_tree};
use crate::{Folder, Roster, Secret, install_epoch, provision};

/// Beside a planned fleet's roster: what its ranking of the places is drawn from. It opens no frame.
const PLACES_SECRET: &str = "places-secret";

#[derive(Debug, clap::Args)]
pub struct Provision {
    /// A scenario's folder, which gives the class, the roster and any planned places
    scenario: PathBuf,
    /// A new or empty folder for the stations' folders
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Make the epoch after this one: its roster.json, or the folder that holds it
    #[arg(long, value_name = "ROSTER", requires = "first_run")]
    after: Option<PathBuf>,
    /// The first run under the new keys [default for a new fleet: 0]
    #[arg(long, value_name = "RUN")]
    first_run: Option<Run>,
    /// The stations that get no keys from now on, by id or name
    #[arg(long, value_name = "STATION", requires = "after", num_args = 1.., value_delimiter = ',')]
    retire: Vec<String>,
    /// Retired stations that come back, with the tally that the mesh holds for them
    #[arg(long, value_name = "STATION", requires = "after", num_args = 1.., value_delimiter = ',')]
    reinstate: Vec<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
pub struct Rekey {
    /// The station's folder
    folder: PathBuf,
    /// The station's folder from `provision --after`, or the folder of all of them
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Provision {
    pub(super) fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        // The reader's warnings are about posts, inputs and faults, which no station is told of.
        let mut scenario = Survey::of_folder(&self.scenario, Some(catalog))?.scenario;
        scenario.algorithm(catalog)?;
        for warning in scenario.class_warnings() {
            eprintln!("warning: {warning}");
        }
        let mut roster = Roster::of(&scenario);
        roster.first_run = self.first_run.unwrap_or(0);
        let mut places_secret = random_secret()?;
        if let Some(path) = &self.after {
            let ids = |given: &[String]| -> Result<Vec<StationId>> {
                given.iter().map(|station| roster.find(station)).collect()
            };
            let (retire, reinstate) = (ids(&self.retire)?, ids(&self.reinstate)?);
            let last = Roster::load(path)?;
            roster = roster.after(&last, &retire, &reinstate)?;
            if last.class.planned && roster.class.planned {
                places_secret = kept_places_secret(path)?;
            }
        }
        let fleet = roster.fleet(catalog)?;
        let placement = scenario.placement(&places_secret);
        provision(&self.out, &roster, placement.as_ref(), Secret::Random)?;
        if placement.is_some() {
            let file = self.out.join(PLACES_SECRET);
            create_private_file(&file, &*places_secret)
                .with_context(|| format!("cannot write {}", file.display()))?;
        }
        sync_tree(&self.out).context("cannot sync the new folders")?;

        let Roster {
            epoch, first_run, ..
        } = roster;
        let (rovers, quorum) = (fleet.rovers(), fleet.quorum());
        let (decoys, retired) = (roster.decoys.len(), roster.retired.len());
        if self.json {
            print_json(&json!({
                "out": self.out.to_string_lossy(), "epoch": epoch, "first_run": first_run,
                "rovers": rovers, "decoys": decoys, "retired": retired, "quorum": quorum,
            }))?;
            return Ok(ExitCode::SUCCESS);
        }
        let out = self.out.display();
        print(format!(
            "epoch {epoch}, from run {first_run}: {rovers} rovers, {decoys} decoys, {retired} retired; a quorum is {quorum}"
        ))?;
        print(match epoch {
            0 => format!("Move each {out}/station-ID to its station."),
            _ => format!(
                "Before run {first_run}, on each station: quiet-mesh rekey FOLDER --from {out}/station-ID\nA new station starts from that folder as it is."
            ),
        })?;
        let secret = placement.map(|_| format!(" and {out}/{PLACES_SECRET}"));
        let secret = secret.unwrap_or_default();
        print(format!(
            "Keep {out}/{ROSTER_FILE}{secret} for the next epoch, and no copy of a station's folder: it would open every run of this one."
        ))?;
        Ok(ExitCode::SUCCESS)
    }
}

impl Rekey {
    pub(super) fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        let folder = Folder::new(self.folder);
        let from = match self.from.join(ROSTER_FILE).exists() {
            true => {
                let id = epochs::current(&folder, catalog)?.id();
                let is_retired = Roster::load(&self.from)?.retired.contains(&id);
                anyhow::ensure!(!is_retired, "station {id} is retired in that epoch");
                Folder::of(&self.from, id)
            }
            false => Folder::new(self.from),
        };
        let next = install_epoch(&folder, &from, catalog)?;
        match folder.client().reload() {
            Ok(status)
                if status.clock.and_then(|it| it.run).max(status.last_run)
                    >= Some(next.first_run) =>
            {
                eprintln!(
                    "warning: run {} has started already, so the station changes over now",
                    next.first_run
                );
            }
            // A station that is down finds the epoch when it starts.
            Ok(_) | Err(Error::Unreachable { .. }) => {}
            Err(error) => Err(error)
                .context("the epoch is installed, but restart the station to have it taken up")?,
        }
        match self.json {
            true => print_json(&next)?,
            false => print(format!(
                "epoch {} is installed, and begins with run {}. Erase {} now",
                next.epoch,
                next.first_run,
                from.path().display()
            ))?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// A new secret in each epoch would let the posts average the rankings away.
fn kept_places_secret(roster: &Path) -> Result<Zeroizing<[u8; 32]>> {
    let file = Roster::file(roster).with_file_name(PLACES_SECRET);
    let read = || -> Result<_> {
        let bytes = Zeroizing::new(fs::read(&file)?);
        Ok(Zeroizing::new(
            bytes[..].try_into().context("it is not 32 bytes long")?,
        ))
    };
    read().with_context(|| {
        format!(
            "cannot read {}, which a planned fleet keeps from epoch to epoch",
            file.display()
        )
    })
}
