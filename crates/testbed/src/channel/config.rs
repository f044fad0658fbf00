use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use quiet_mesh_core::StationId;
use quiet_mesh_radio::Address;
use quiet_mesh_radio::control::{Clock, LateFrames};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::air::{Medium, TapOptions};

/// How to run a [`Channel`](crate::channel::Channel).
#[derive(Clone, Debug)]
pub struct Config {
    /// Where the stations and posts are.
    pub mesh: Mesh,
    /// The ids that no station is expected under.
    pub retired: Vec<StationId>,
    /// The relays, ascending.
    pub relays: Vec<StationId>,
    /// What the tap calls each of the mesh's posts.
    pub post_ids: Vec<u32>,
    /// The folder for the sockets and the clock's mark.
    pub dir: PathBuf,
    /// Where stations may join over TCP.
    pub listen: SocketAddr,
    /// Where each shard listens, this one included. Empty for a channel in one piece.
    pub shards: Vec<Address>,
    /// Which of them this is.
    pub shard: usize,
    /// What paces the channel.
    pub clock: Clock,
    /// By default they are dropped wherever a process could have been in time.
    pub late_frames: Option<LateFrames>,
    /// Decides which frames the lossy links lose.
    pub loss_key: [u8; 32],
    /// Whether the clock stands until a controller lets it go.
    pub hold: bool,
    /// How long to wait for a station that does not answer.
    pub patience: Duration,
    /// What to record.
    pub tap: TapOptions,
    /// Where to record it.
    pub tap_dir: PathBuf,
}

impl Config {
    /// The default of [`Self::patience`], in seconds.
    pub const PATIENCE_S: u32 = 10;

    /// A channel on the virtual clock and a free loopback port, with no tap.
    pub fn new(mesh: Mesh, dir: &Path) -> Self {
        Config {
            post_ids: (0..).take(mesh.posts.len()).collect(),
            mesh,
            retired: Vec::new(),
            relays: Vec::new(),
            dir: dir.into(),
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            shards: Vec::new(),
            shard: 0,
            clock: Clock::Virtual,
            late_frames: None,
            loss_key: Medium::loss_key(0),
            hold: false,
            patience: Duration::from_secs(Self::PATIENCE_S.into()),
            tap: TapOptions::default(),
            tap_dir: dir.join("tap"),
        }
    }
}
