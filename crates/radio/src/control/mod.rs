//! Steering a running channel: one JSON [`Request`] a line on the Unix socket in its folder, each
//! answered by one JSON [`Reply`].

mod client;
mod status;

use quiet_mesh_core::{Place, StationId, Time};
use serde::{Deserialize, Serialize};

pub use client::{Control, ControlError};
pub use status::{ChannelStatus, Clock, Counts, LateFrames, PostsHeard, RefusedAttach, Steered};

/// The name of the control socket in a channel's folder.
pub const SOCKET: &str = "control.sock";

/// The limit on one request's line.
pub const MAX_REQUEST: usize = 1 << 20;

/// What a controller asks. See the methods of [`Control`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
#[allow(missing_docs)]
pub enum Request {
    Status,
    Posts,
    Steered,
    HoldAt(Time),
    HoldQuietlyAt(Time),
    Confirm(Vec<StationId>),
    Release,
    WaitUntil {
        time: Time,
        timeout_ms: u64,
    },
    WaitAttached {
        stations: Vec<StationId>,
        timeout_ms: u64,
    },
    SetStopped {
        stations: Vec<StationId>,
        stopped: bool,
    },
    CutPower(Vec<StationId>),
    SetCuts(Vec<Vec<StationId>>),
    Move(Vec<(StationId, Place)>),
    Stop,
}

/// What the channel answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    /// The request was carried out, or what it waited for has happened.
    Done,
    /// What the request waited for has not happened yet.
    TimedOut,
    /// Answers [`Request::Status`].
    Status(Box<ChannelStatus>),
    /// Answers [`Request::Posts`].
    Posts(PostsHeard),
    /// Answers [`Request::Steered`].
    Steered(Steered),
    /// The request was refused, for this reason.
    Error(String),
}
