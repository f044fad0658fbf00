//! Judges a recorded Quiet Mesh client history against promises 1 to 3. It shares no code with
//! the protocol.

#![warn(missing_docs)]

mod command;
mod quorum;
mod record;
mod recorder;

pub use command::Command;
pub use quorum::{disks_tolerated, joined_to_quorum};
pub use record::{
    Ack, Change, Clock, Event, EventLine, FORMAT_VERSION, Fate, FaultKind, Line, Outcome, Run,
    StationId, Status, Summary,
};
pub use recorder::Recorder;
