//! `quiet-mesh trunk`.

use std::path::PathBuf;

use quiet_mesh_radio::Address;
use quiet_mesh_testbed::channel::Trunk;

/// The options of `quiet-mesh trunk`.
#[derive(Debug, clap::Args)]
pub struct TrunkOptions {
    /// The address that the channel listens on
    #[arg(long, value_name = "IP:PORT")]
    channel: Address,
    /// The trunk's own folder, which this machine's stations are given as their channel
    #[arg(long)]
    dir: PathBuf,
}

impl TrunkOptions {
    pub(super) fn run(self) -> anyhow::Result<()> {
        let _log = crate::logging::Log::start();
        let trunk = Trunk::bind(&self.dir, self.channel)?;
        eprintln!(
            "trunk: waiting for stations on {}",
            Address::of_channel(&self.dir)
        );
        trunk.run()
    }
}
