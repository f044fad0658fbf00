//! The commands that play a mesh without radios.

mod base_camp;
mod channel;
mod cluster;
mod console;
mod demo;
mod fault;
mod options;
mod out;
mod simulate;
mod steer;

use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use quiet_mesh_core::Catalog;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use channel::ChannelOptions;
use cluster::ClusterOptions;
use demo::DemoOptions;
use fault::FaultOptions;
use options::PlayOptions;
use simulate::simulate;
use steer::Steer;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run a few censuses on real processes: 800 rovers and their relays, some of which crash
    Demo(DemoOptions),
    /// Play a scenario on a channel process and one process for each station
    Cluster(ClusterOptions),
    /// Play a scenario in one process, on the stations' own core
    Simulate(PlayOptions),
    /// Strike a running cluster with a fault, which its history records
    Fault(FaultOptions),
    /// Play the air between station processes
    ///
    /// The first run starts once every station has attached, or no new one has for a while.
    Channel(ChannelOptions),
    /// Look at a running channel, hold its clock, cut or move stations, or stop it
    Steer(Steer),
}

impl Command {
    /// Runs the subcommand.
    pub fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        match self {
            Command::Demo(options) => return options.run(catalog, &*stop_signal()?),
            Command::Cluster(options) => options.run(catalog, &*stop_signal()?)?,
            Command::Simulate(options) => simulate(&options, catalog, &*stop_signal()?)?,
            Command::Fault(options) => options.run()?,
            Command::Channel(options) => options.run()?,
            Command::Steer(steer) => steer.run()?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Set by the first signal to end. A second one ends the process at once.
fn stop_signal() -> Result<Arc<AtomicBool>> {
    let stop = Arc::new(AtomicBool::new(false));
    // `nohup` must go on working.
    let ignored = procfs::process::Process::myself()?.status()?.sigign;
    let hangup = (ignored & 1 << (SIGHUP - 1) == 0).then_some(SIGHUP);
    for signal in [SIGINT, SIGTERM].into_iter().chain(hangup) {
        signal_hook::flag::register_conditional_default(signal, stop.clone())?;
        signal_hook::flag::register(signal, stop.clone())?;
    }
    Ok(stop)
}
