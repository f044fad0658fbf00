//! The command that runs one station.

use std::path::PathBuf;
use std::process::ExitCode;

use quiet_mesh_core::Catalog;
use quiet_mesh_radio::{Address, Driver};
use quiet_mesh_station::{Daemon, Folder};

use crate::logging::Log;
use crate::secrecy;

#[derive(Debug, clap::Args)]
#[command(after_help = "The log goes to stderr. QUIET_MESH_LOG=error|warn|info sets its level.")]
pub struct Station {
    /// The station's folder, from `provision`
    folder: PathBuf,
    /// The channel: its folder, its socket, or HOST:PORT
    #[arg(long, value_name = "ADDRESS")]
    channel: Address,
    /// Also answer clients in this folder, which holds no key. The socket's group may connect
    #[arg(long, value_name = "DIR")]
    api: Option<PathBuf>,
    /// Allow core dumps and debuggers, which see the keys
    #[arg(long)]
    debuggable: bool,
}

/// How a station's process is set up.
#[derive(Default)]
struct Setup {
    api: Option<PathBuf>,
    is_debuggable: bool,
}

impl Station {
    pub fn run(self, catalog: &Catalog) -> ExitCode {
        let setup = Setup {
            api: self.api,
            is_debuggable: self.debuggable,
        };
        let driver = (self.channel, Folder::new(&self.folder).spot());
        run(self.folder, driver, catalog, setup)
    }
}

/// Runs the station in `folder` on the radio that `driver` makes, as `quiet-mesh station` does on a
/// channel: with its log on stderr, until SIGINT or SIGTERM.
pub fn run_station(
    folder: impl Into<PathBuf>,
    driver: impl Driver + 'static,
    catalog: &Catalog,
) -> ExitCode {
    run(folder.into(), driver, catalog, Setup::default())
}

fn run(
    folder: PathBuf,
    driver: impl Driver + 'static,
    catalog: &Catalog,
    setup: Setup,
) -> ExitCode {
    let log = Log::start();
    let serve = || {
        if !setup.is_debuggable {
            secrecy::forbid_dumps()?;
        }
        let (folder, risk) = (Folder::new(folder), secrecy::forbid_swapping());
        let mut daemon = Daemon::open(&folder, driver, catalog)?;
        if let Some(risk) = risk.filter(|_| !folder.is_scratch()) {
            daemon.raise_alarm(risk);
        }
        setup.api.map_or(Ok(()), |api| daemon.share_api(&api))?;
        daemon.stop_on_signals()?;
        daemon.run()
    };
    serve().map_or_else(
        |error| {
            log.print(format!("error: {error:#}\n"));
            ExitCode::from(2)
        },
        |()| ExitCode::SUCCESS,
    )
}
