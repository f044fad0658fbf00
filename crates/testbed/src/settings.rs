use std::num::NonZeroUsize;

use quiet_mesh_core::Run;
use quiet_mesh_radio::control::{Clock, LateFrames};

/// How a scenario is played on real processes.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterSettings {
    /// What paces the runs.
    pub clock: Clock,
    /// What the real clock does with them, if not the channel's default.
    pub late_frames: Option<LateFrames>,
    /// The seconds to which each run of the virtual clock is stretched.
    pub pace: Option<f64>,
    /// How many cores the processes are kept on.
    pub cores: Option<NonZeroUsize>,
    /// The live page's port on loopback, or 0 for any.
    pub live: Option<u16>,
    /// The inputs a second that clients add to the fleet.
    pub load: Option<f64>,
    /// The share of the rovers that are killed or stopped in each run, while the clock runs.
    pub chaos: Option<f64>,
    /// The channel is killed in every run whose number, counted from 1, is a multiple of this.
    pub kill_channel: Option<Run>,
}
