//! The command that runs one station.

use std::path::PathBuf;
use std::process::ExitCode;

use quiet_mesh_core::Catalog;
use quiet_mesh_radio::{Address, Driver};
use quiet_mesh_station::{Daemon, Folder};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};

use crate::logging::Log;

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
        run(self.folder, self.channel, catalog, setup)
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
            // A limit on the size of core dumps does not stop one that is piped to a program.
            set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        }
        let mut daemon = Daemon::open(&Folder::new(folder), driver, catalog)?;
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
