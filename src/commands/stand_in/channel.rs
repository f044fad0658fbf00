//! `quiet-mesh channel`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use const_hex::FromHex;
use quiet_mesh_core::Role;
use quiet_mesh_radio::Address;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_scenario::Survey;
use quiet_mesh_sim::air::Medium;
use quiet_mesh_testbed::channel::{Channel, Config};

use super::options::{Lateness, TapArgs, clock_parser};
use crate::commands::terminal::warned;

/// The options of `quiet-mesh channel`.
#[derive(Debug, clap::Args)]
pub struct ChannelOptions {
    /// The scenario folder that gives the positions, links and posts.
    scenario: PathBuf,
    /// The channel's own folder, for its sockets and its clock.
    #[arg(long)]
    dir: PathBuf,
    /// Where stations may join over TCP. Anyone who can reach it can attach as a station.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    // Eight machines play 3,000 rovers over three times as fast as one. It is off because it takes
    // those machines, and a small fleet only waits for the network. Use it for a fleet that outgrows
    // one machine (`journal/a-channel-in-shards.md`).
    /// Cut the channel into shards along the ground: where each listens, in the same order for all.
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        requires = "shard"
    )]
    shards: Vec<Address>,
    /// Which of those this is, from 0. `steer DIR status` lists the stations that it waits for.
    #[arg(long, value_name = "N", requires = "shards")]
    shard: Option<usize>,
    /// What paces the channel.
    #[arg(long, value_parser = clock_parser(), default_value = "real")]
    clock: Clock,
    #[command(flatten)]
    lateness: Lateness,
    /// Decides which frames the lossy links lose.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// What `cluster` passes in place of its seed, from which its stations' keys come too.
    #[arg(long, hide = true, conflicts_with = "seed", value_parser = |hex: &str| <[u8; 32]>::from_hex(hex))]
    loss_key: Option<[u8; 32]>,
    /// Keep the clock standing until `steer` lets it go.
    #[arg(long)]
    hold: bool,
    /// How long to wait for a station that does not attach or answer.
    #[arg(long, value_name = "SECONDS", default_value_t = Config::PATIENCE_S,
        value_parser = clap::value_parser!(u32).range(1..))]
    patience: u32,
    #[command(flatten)]
    tap: TapArgs,
    /// The folder for the tap [default: DIR/tap]
    #[arg(long)]
    tap_dir: Option<PathBuf>,
}

impl ChannelOptions {
    pub(super) fn run(self) -> anyhow::Result<()> {
        let _log = crate::logging::Log::start();
        let scenario = warned(Survey::of_folder(&self.scenario, None)?);
        let defaults = Config::new(scenario.mesh(), &self.dir);
        let config = Config {
            post_ids: scenario.posts.iter().map(|post| post.id).collect(),
            retired: scenario.ids_of(Role::Retired),
            relays: scenario.ids_of(Role::Relay),
            listen: self.listen,
            shards: self.shards,
            shard: self.shard.unwrap_or(0),
            clock: self.clock,
            late_frames: self.lateness.late_frames,
            loss_key: self.loss_key.unwrap_or(Medium::loss_key(self.seed)),
            hold: self.hold,
            patience: Duration::from_secs(self.patience.into()),
            tap: self.tap.into(),
            tap_dir: self.tap_dir.unwrap_or(defaults.tap_dir),
            ..defaults
        };
        let channel = Channel::bind(&config)?;
        eprintln!(
            "channel: waiting for {} stations on {} and {}",
            channel.stations(),
            Address::of_channel(&self.dir),
            channel.tcp_address()
        );
        channel.run()
    }
}
