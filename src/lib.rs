//! The `quiet-mesh` command line, as a library so that a crate with its own [`Algorithm`] gets
//! every command:
//!
//! ```no_run
//! use quiet_mesh::serde_json::{Value, json};
//! use quiet_mesh::{Algorithm, Catalog, Field, Member};
//!
//! /// The rovers that report trouble.
//! struct Stuck;
//!
//! impl Algorithm for Stuck {
//!     fn name(&self) -> String {
//!         "stuck".to_owned()
//!     }
//!
//!     fn fields(&self) -> Vec<Field> {
//!         vec![Field::optional("stuck", 2)]
//!     }
//!
//!     fn evaluate(&self, members: &[Member<'_>]) -> Value {
//!         let stuck = members.iter().filter(|member| member.reading(0) == Some(1));
//!         json!(stuck.map(|member| member.station).collect::<Vec<_>>())
//!     }
//! }
//!
//! fn main() -> std::process::ExitCode {
//!     quiet_mesh::main(Catalog::default().with(Stuck))
//! }
//! ```

/// Hides the standard macro in the whole crate. That panics if stderr is closed or on a full disk, which
/// would stop a command halfway and change its exit code.
macro_rules! eprintln {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($text)*);
    }};
}

mod commands;
mod help;
mod logging;
mod secrecy;

use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, CommandFactory, FromArgMatches, Parser, Subcommand};
pub use quiet_mesh_core::{
    Algorithm, Catalog, Field, FieldKind, MAX_FIELDS, Member, Run, Stateful, StationId,
};
use quiet_mesh_station::Folder;
pub use serde_json;

pub use crate::commands::station::run_station;

/// Shared algorithms on a radio mesh that hides its shape and its inputs.
#[derive(Parser)]
#[command(
    version,
    after_help = "Start with `demo`. Every command has its own --help.\n\
                  Exit code 1 is a verdict, such as a breach or a leak, and 2 is an error."
)]
enum Cli {
    #[command(flatten)]
    StandIn(commands::stand_in::Command),
    #[command(flatten)]
    Check(commands::check::Command),
    Audit(Box<commands::audit::Audit>),
    /// Play seeded faults on the real core and store; exit 1 on a breach
    Search(commands::search::Search),
    /// Size a fleet: its ground, class, schedule, radio, battery, commits, exposure and fence
    Plan(Box<commands::plan::PlanOptions>),
    /// Write a scenario folder: a mesh with posts, inputs and faults
    Generate(Box<commands::generate::Generate>),
    #[command(flatten)]
    Fleet(commands::fleet::Command),
    /// Run one station
    Station(commands::station::Station),
    /// Bind a station's folder to this machine, after it has been moved here
    Bind(commands::bind::Bind),
    #[command(flatten)]
    Client(commands::client::Command),
    /// Link a rover to base camp: a console, a history, MQTT and Prometheus metrics
    Gateway(Box<quiet_mesh_gateway::Options>),
    #[command(flatten)]
    Camp(commands::camp::Command),
    /// Print a completion script for a shell
    #[command(after_help = "For example: source <(quiet-mesh completions bash)")]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

impl Cli {
    /// Laying out every command takes a millisecond, which a client and a station are spared. None
    /// for any other command, and wherever there is help or an error to print.
    fn quickly() -> Option<Self> {
        let bare = clap::Command::new("quiet-mesh");
        let command = match std::env::args_os().nth(1)?.to_str()? {
            "station" => bare.subcommand(commands::station::Station::augment_args(
                clap::Command::new("station"),
            )),
            it if commands::client::Command::has_subcommand(it) => {
                commands::client::Command::augment_subcommands(bare)
            }
            _ => return None,
        };
        Cli::from_arg_matches(&command.try_get_matches().ok()?).ok()
    }
}

/// Runs the command line with the algorithms of `catalog`. Exit code 1 is a verdict (a breach or
/// a leak) and 2 is an error.
pub fn main(catalog: Catalog) -> ExitCode {
    run(&catalog).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run(catalog: &Catalog) -> anyhow::Result<ExitCode> {
    quiet_mesh_testbed::die_with_launcher()?;
    let command_line = || help::arrange(Cli::command());
    match Cli::quickly().map_or_else(|| Cli::from_arg_matches(&command_line().get_matches()), Ok)? {
        Cli::StandIn(command) => command.run(catalog),
        Cli::Check(command) => command.run(catalog),
        Cli::Audit(command) => command.run(catalog),
        Cli::Search(command) => command.run(),
        Cli::Plan(command) => command.run(catalog),
        Cli::Generate(command) => command.run(),
        Cli::Fleet(command) => {
            secrecy::forbid_dumps()?;
            let is_trial = std::env::var_os(quiet_mesh_station::SCRATCH_VARIABLE).is_some();
            secrecy::forbid_swapping();
            if let Some(risk) = secrecy::risk_of_swapping().filter(|_| !is_trial) {
                eprintln!("warning: {risk}");
            }
            command.run(catalog)
        }
        Cli::Station(command) => Ok(command.run(catalog)),
        Cli::Bind(command) => command.run(catalog),
        Cli::Client(command) => command.run(catalog),
        Cli::Gateway(options) => {
            // A station has tried its own folder, but not the one that its --api names.
            let (folder, state) = (Folder::new(&options.folder), options.state()?);
            if folder.check().is_err() || !state.starts_with(folder.path()) {
                (folder.check_paths_last(&[state])).context("the gateway needs another --state")?;
            }
            let _log = logging::Log::start();
            quiet_mesh_gateway::run(*options).map(|()| ExitCode::SUCCESS)
        }
        Cli::Camp(command) => command.run().map(|()| ExitCode::SUCCESS),
        Cli::Completions { shell } => help::completions(shell, command_line()),
    }
}
