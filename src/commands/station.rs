//! The command that runs one station.

use std::path::PathBuf;
use std::process::ExitCode;

use quiet_mesh_core::Catalog;
use quiet_mesh_radio::modem::{BAUD, Modem};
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
    #[arg(long, value_name = "ADDRESS", required_unless_present = "modem")]
    #[arg(conflicts_with_all = ["modem", "baud", "gpsd"])]
    channel: Option<Address>,
    /// A modem's serial port, such as /dev/ttyUSB0, in place of the channel
    #[arg(long, value_name = "PORT")]
    modem: Option<String>,
    /// That line's rate
    #[arg(long, default_value_t = BAUD, value_parser = clap::value_parser!(u32).range(1..))]
    baud: u32,
    /// Take the date and the fix from gpsd, for a modem that has only the receiver's pulse
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    gpsd: Option<Address>,
    /// Also answer clients in this folder, which holds no key. The socket's group may connect
    #[arg(long, value_name = "DIR")]
    api: Option<PathBuf>,
    /// Allow core dumps, debuggers and swap, which see the keys
    #[arg(long)]
    debuggable: bool,
}

fn host_and_port(text: &str) -> Result<Address, String> {
    match text.parse()? {
        Address::Unix(_) => Err("expected HOST:PORT, such as localhost:2947".into()),
        address => Ok(address),
    }
}

/// How a station's process is set up.
#[derive(Default)]
struct Setup {
    api: Option<PathBuf>,
    is_debuggable: bool,
    is_on_modem: bool,
}

impl Station {
    pub fn run(self, catalog: &Catalog) -> ExitCode {
        let setup = Setup {
            api: self.api,
            is_debuggable: self.debuggable,
            is_on_modem: self.modem.is_some(),
        };
        let Some(channel) = self.channel else {
            let modem = Modem::new(self.modem.expect("one is required"), self.baud, self.gpsd);
            return run(self.folder, modem, catalog, setup);
        };
        let driver = (channel, Folder::new(&self.folder).spot());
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
        // Keys from a seed are no secret, and a fleet's worth of locked pages is slow to give back.
        let has_secrets = std::env::var_os(quiet_mesh_testbed::LAUNCHER).is_none();
        has_secrets.then(secrecy::forbid_swapping_of_station);
        let folder = Folder::new(folder);
        let is_guarded = has_secrets && !folder.is_scratch();
        let must_hide_keys = is_guarded && setup.is_on_modem && !setup.is_debuggable;
        if let Some(risk) = must_hide_keys.then(secrecy::risk_of_swapping).flatten() {
            anyhow::bail!(risk);
        }
        let mut daemon = Daemon::open(&folder, driver, catalog)?;
        is_guarded.then(|| daemon.watch(secrecy::risk_of_swapping));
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
