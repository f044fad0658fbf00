//! Judges a recorded Quiet Mesh client history against promises 1 to 3. It shares no code with
//! the protocol.

mod coordinator;
mod facts;
mod folder;
mod functions;
mod judge;
mod ledger;
mod orders;
mod progress;
mod quorum;
mod record;
mod recorder;
mod report;
mod results;
mod season;
mod standing;
mod subset;
mod sums;

pub use folder::{check_folder, read_folder};
pub use functions::{AlgorithmState, Functions, Inputs};
pub use judge::{Judge, MIN_PROGRESS};
pub use quorum::{disks_tolerated, joined_to_quorum, quorum_of};
pub use record::{
    AckLine, ClockReading, EventLine, FORMAT_VERSION, Line, OfferedChange, OutcomeLine,
    RecordedEpoch, RecordedEvent, RecordedFault, Summary, ToldFate, ToldOrder, ToldStatus,
};
use record::{Run, StationId};
pub use recorder::HistoryWriter;
pub use report::{Breach, LongLinkShares, Progress, Report, Rule, Share, Verdict};
