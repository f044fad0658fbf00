//! `quiet-mesh fault`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use quiet_mesh_core::StationId;
use quiet_mesh_scenario::FaultKind;
use quiet_mesh_sim::player::FaultRequest;
use quiet_mesh_testbed::request_fault;

use crate::commands::terminal::print;

/// What to do to a running cluster.
#[derive(Debug, clap::Args)]
pub struct FaultOptions {
    /// The cluster's --out folder
    dir: PathBuf,
    #[command(subcommand)]
    what: What,
}

#[derive(Debug, clap::Subcommand)]
enum What {
    /// Kill stations with SIGKILL
    Crash(Victims),
    /// Kill stations with their radios, which play nothing out, as a loss of power does
    Outage(Victims),
    /// Stop stations with SIGSTOP
    Pause(Victims),
    /// Kill stations and empty their stores
    Wipe(Victims),
    /// Copy stations' stores now; one run later, kill them and put the copies back
    Rollback(Victims),
    /// As `wipe`, and remove the second copy of their logs, which loses uncounted inputs
    WipeAll(Victims),
    /// As `rollback`, and remove the second copy of their logs
    RollbackAll(Victims),
    /// Remove the links between these stations and the rest
    Cut(Victims),
    /// End every fault that this command started
    Heal,
    /// Kill the channel process and start it again
    Channel,
}

#[derive(Debug, clap::Args)]
struct Victims {
    /// Station ids, or ranges such as 10-49
    #[arg(required = true, value_delimiter = ',', value_parser = ids)]
    stations: Vec<(StationId, StationId)>,
    /// How many runs it lasts, such as 0.5 [default: until `heal`]
    #[arg(long = "for", value_name = "RUNS", value_parser = super::cluster::positive)]
    runs: Option<f64>,
}

fn ids(text: &str) -> Result<(StationId, StationId)> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let (first, last) = (first.parse()?, last.parse()?);
    ensure!(first <= last, "the range runs backwards");
    Ok((first, last))
}

impl FaultOptions {
    pub(super) fn run(self) -> Result<()> {
        Ok(print(request_fault(&self.dir, &self.what.request())?)?)
    }
}

impl What {
    fn request(self) -> FaultRequest {
        let (kind, Victims { stations, runs }) = match self {
            What::Crash(victims) => (FaultKind::Crash, victims),
            What::Outage(victims) => (FaultKind::Outage, victims),
            What::Pause(victims) => (FaultKind::Pause, victims),
            What::Wipe(victims) => (FaultKind::Wipe, victims),
            What::Rollback(victims) => (FaultKind::Rollback, victims),
            What::WipeAll(victims) => (FaultKind::WipeAll, victims),
            What::RollbackAll(victims) => (FaultKind::RollbackAll, victims),
            What::Cut(victims) => (FaultKind::Cut, victims),
            What::Heal => return FaultRequest::Heal,
            What::Channel => return FaultRequest::Channel,
        };
        let mut stations = Vec::from_iter(stations.iter().flat_map(|&(first, last)| first..=last));
        stations.sort_unstable();
        stations.dedup();
        FaultRequest::Strike {
            kind,
            stations,
            runs,
        }
    }
}
