//! The commands that set up, run and talk to stations.

mod export;
mod provision;
mod result;
mod status;
mod submit;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use quiet_mesh_client::{Client, Error};
use quiet_mesh_core::Catalog;
use quiet_mesh_radio::Address;
use quiet_mesh_scenario::print;

use crate::{Daemon, Folder};

/// How long a client command waits before it asks again.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// This crate's subcommands of `quiet-mesh`.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a fleet's keys and its stations' folders, or its next roster epoch
    Provision(provision::Provision),
    /// Install a new roster epoch in a station's folder
    Rekey(provision::Rekey),
    /// Run one station
    Station(Station),
    /// Change a running station's input
    Submit(submit::Submit),
    /// Show, wait for or export a running station's outcomes
    Result(result::Outcomes),
    /// Show a running station's state
    Status(status::ShowStatus),
}

#[derive(Debug, clap::Args)]
#[command(after_help = "The log goes to stderr. QUIET_MESH_LOG=error|warn|info sets its level.")]
pub struct Station {
    /// The station's folder, from `provision`
    folder: PathBuf,
    /// The channel: its folder, its socket, or HOST:PORT
    #[arg(long, value_name = "ADDRESS")]
    channel: Address,
}

impl Command {
    /// Runs the subcommand.
    pub fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        match self {
            Command::Provision(command) => command.run(catalog),
            Command::Rekey(command) => command.run(catalog),
            Command::Station(command) => command.run(catalog),
            Command::Submit(command) => command.run(),
            Command::Result(command) => command.run(),
            Command::Status(command) => command.run(),
        }
    }
}

impl Station {
    fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        let level = env_logger::Env::new().filter_or("QUIET_MESH_LOG", "info");
        // A program that embeds these commands may have its own logger.
        let _ = (env_logger::Builder::from_env(level).format_target(false)).try_init();
        let mut daemon = Daemon::open(&Folder::new(self.folder), self.channel, catalog)?;
        daemon.stop_on_signals()?;
        daemon.run().map(|()| ExitCode::SUCCESS)
    }
}

/// A client of the station in `folder`, which has just answered.
fn connect(folder: &Path) -> Result<(Client, quiet_mesh_client::Status)> {
    let client = Client::new(folder);
    match client.status() {
        Ok(status) => Ok((client, status)),
        Err(Error::Unreachable { cause, .. })
            if matches!(
                cause.kind(),
                ErrorKind::NotFound | ErrorKind::ConnectionRefused
            ) =>
        {
            Folder::new(folder).check()?;
            Err(anyhow!("no station is running in {}", folder.display()))
        }
        Err(error) => Err(error.into()),
    }
}

/// The end of a `--timeout`, if there is one.
#[derive(Clone, Copy)]
struct Limit(Option<Instant>);

impl Limit {
    fn after(seconds: Option<u64>) -> Self {
        Limit(seconds.and_then(|it| Instant::now().checked_add(Duration::from_secs(it))))
    }

    fn left(self) -> Duration {
        let left = |end: Instant| end.saturating_duration_since(Instant::now());
        self.0.map_or(Duration::MAX, left)
    }

    /// Asks until the answer is final, through restarts of the station, and says why it waits.
    fn persist<T>(self, mut ask: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        let mut said = String::new();
        loop {
            match ask() {
                Err(error) if error.is_temporary() && !self.left().is_zero() => {
                    if said != error.to_string() {
                        said = error.to_string();
                        eprintln!("{said}; trying again");
                    }
                    std::thread::sleep(RETRY_PAUSE);
                }
                answer => return answer,
            }
        }
    }
}

fn print_json(value: &impl serde::Serialize) -> Result<()> {
    Ok(print(serde_json::to_string(value)?)?)
}

fn verdict(is_good: bool) -> ExitCode {
    ExitCode::from(u8::from(!is_good))
}
