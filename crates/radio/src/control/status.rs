use std::collections::BTreeMap;
use std::net::SocketAddr;

use quiet_mesh_core::{FleetUse, Place, Run, Slot, StationId, Time, Timing};
use serde::{Deserialize, Serialize};

/// What paces the channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Clock {
    /// As fast as the stations go.
    #[default]
    Virtual,
    /// At the radio's own pace.
    Real,
}

/// What the real clock does with a frame that misses the radio's turnaround.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LateFrames {
    /// Sends filler, as a radio would.
    Drop,
    /// Holds its listeners up for a while.
    Wait,
}

/// A channel's state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChannelStatus {
    /// What paces it.
    pub clock: Clock,
    /// The latest time announced.
    pub time: Time,
    /// When that time was announced, in microseconds of Unix time.
    pub time_unix_us: u64,
    /// Where the clock is to stand.
    pub hold: Option<Time>,
    /// Whether it stands there, and every responsive station has acted on that time.
    pub held: bool,
    /// The fleet's timing, once a station has attached.
    pub timing: Option<Timing>,
    /// Where stations join over TCP.
    pub tcp: SocketAddr,
    /// How many stations are connected, the unresponsive among them.
    pub attached: usize,
    /// The stations that are not connected, apart from retired ones and other shards'.
    pub absent: Vec<StationId>,
    /// The stations that are connected, but stopped or not answering.
    pub unresponsive: Vec<StationId>,
    /// The other shards of the channel that it is not in touch with.
    pub absent_shards: Vec<usize>,
    /// The latest attaches that were turned away.
    pub refusals: Vec<RefusedAttach>,
    /// Totals since this channel process started.
    pub counts: Counts,
}

/// An attach that was turned away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusedAttach {
    /// The id that was claimed, if the message could be read.
    pub station: Option<StationId>,
    /// Why.
    pub reason: String,
    /// How often it has happened.
    pub times: u64,
}

/// What a channel has played.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Frames that a station or a post received, filler included.
    pub frames: u64,
    /// Frames of a running station that missed the radio's turnaround on the real clock, or never came.
    pub late_frames: u64,
    /// Those of them in whose place filler went out.
    pub lost_frames: u64,
    /// Frames that were built in time, but are heard late since the channel was behind in asking.
    pub delayed_frames: u64,
    /// Frames of a station that died or was stopped after handing over its plan.
    pub orphaned_frames: u64,
    /// Blocks in which a running station was silent because its plan came too late.
    pub missed_plans: u64,
    /// Times that the real clock stood still because the channel itself had fallen behind.
    pub clock_slips: u64,
    /// On the real clock, the longest from a slot's time until its frame arrived, in microseconds.
    pub slowest_frame_us: u64,
    /// Slots of all plans played, summed over the stations.
    pub planned_slots: u64,
    /// What those plans asked of their radios.
    pub radios: FleetUse,
}

impl Counts {
    /// The warning for the first late frame of `run`.
    pub fn lateness(&self, run: Run) -> String {
        format!(
            "run {run}: the processes have fallen behind the radio. So far {} of {} frames have \
             missed its turnaround. A radio would lose them all, and {} were lost here: see --late-frames",
            self.late_frames, self.frames, self.lost_frames
        )
    }
}

/// What the posts have heard of the latest run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostsHeard {
    /// The run.
    pub run: Run,
    /// How many of its slots have been recorded.
    pub slots: Slot,
    /// The frames that each post has heard in them.
    pub frames: Vec<u64>,
    /// Each (slot, post) of the latest block.
    pub recent: Vec<(Slot, u16)>,
}

/// What a channel's controllers have made of its mesh.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Steered {
    /// The groups that are cut off from the rest.
    pub cuts: Vec<Vec<StationId>>,
    /// Where each station that was moved is now.
    pub places: BTreeMap<StationId, Place>,
}
