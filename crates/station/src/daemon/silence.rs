use quiet_mesh_core::Run;

use super::timekeeper::BadReading;

/// Why a station whose radio has a clock is off the air.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Silence {
    #[error("the station is silent: {0}")]
    Clock(BadReading),
    #[error("the station is silent until epoch {0} begins, with run {1}")]
    Early(u32, Run),
    #[error(
        "the station is silent, and takes no input, until it hears that epoch {0} is in force. If another \
         change has won, its folder is void"
    )]
    Awaits(u32),
    #[error("the station is silent, and keeps its inputs: it has no fix")]
    NoFix,
    #[error("the station is silent: its fix is in degrees, and its fleet has no origin")]
    NoOrigin,
    #[error("the station is silent, and keeps its inputs: its fix is beyond the ground")]
    OffGround,
    #[error("the rover is silent, and keeps its inputs: no listener of the fence has invited it")]
    NotInvited,
    #[error(
        "the station is silent, and keeps its inputs: its hiding rests on {0}, which this release \
         does not have. Its cover must be laid again: provision a new epoch with a fence, and `rekey` \
         the station"
    )]
    LostCover(&'static str),
}
