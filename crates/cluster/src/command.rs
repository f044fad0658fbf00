use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use quiet_mesh_core::Catalog;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::console::Console;
use crate::log::Log;
use crate::options::{PlayOptions, TAP};
use crate::player::Player;
use crate::simulated::Simulated;

/// This crate's subcommands of `quiet-mesh`.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Play a scenario in one process, on the stations' own core
    Simulate(PlayOptions),
}

impl Command {
    /// Runs the subcommand.
    pub fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        match self {
            Command::Simulate(options) => simulate(&options, catalog),
        }
    }
}

fn simulate(options: &PlayOptions, catalog: &Catalog) -> Result<ExitCode> {
    let show = options.open(catalog)?;
    let console = Console::new(show.timing().slots_per_run, options.json);
    console.say(&show)?;
    for warning in &show.outside_class {
        console.warn(warning);
    }
    let log = Log::create(&options.out, show.timing().stations)?;
    let mut stage = Simulated::new(&show, options.tap, options.out.join(TAP));
    let report = Player::new(&show, &mut stage, log, &console).play(&stop_signal()?)?;
    console.say(&report)?;
    if options.json {
        console.print(serde_json::to_string_pretty(&report.summary)?)?;
    }
    anyhow::ensure!(report.summary.runs == show.scenario.runs, "interrupted");
    Ok(ExitCode::SUCCESS)
}

/// Set by the first signal to end. A second one ends the process at once.
fn stop_signal() -> Result<Arc<AtomicBool>> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register_conditional_default(signal, stop.clone())?;
        signal_hook::flag::register(signal, stop.clone())?;
    }
    Ok(stop)
}
