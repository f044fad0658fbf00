//! Who transmits in each slot of a run on the fence, and how loudly.
//!
//! A [`Layout`] follows from the fence, and a [`Timetable`] from the class. Each block, a fixed
//! station takes its plan from its [`RelayScheduler`], and a rover from its [`RoverScheduler`].
//!
//! The invariant: nothing that a rover sends reaches a [`RelayScheduler`], and a rover transmits only as the
//! [`Law`] of a cell that has invited it says. See `journal/the-thin-carrier.md`.

mod detour;
#[cfg(test)]
mod golden;
pub(crate) mod hold_off;
mod loans;
mod random_stream;
mod relay_scheduler;
mod roll_call;
mod rover_scheduler;
pub(crate) mod upkeep;

pub use super::frames::{Borrowed, Reply};
pub use random_stream::{CellDraws, KeyedStream, StreamOwner};
pub use relay_scheduler::{Appointment, CallRequest, RelayScheduler};
pub use roll_call::RollCall;
pub use rover_scheduler::{RoverScheduler, Turns};

/// What a radio does in one slot. A fixed station's power is a step, and a rover has only one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Act<Power> {
    /// Nothing.
    Sleep,
    /// Receives.
    Listen,
    /// Receives through the attenuator of the design's `muffle`, and so many steps more.
    ListenMuffled(u8),
    /// Sends a frame, which is filler if the station has nothing to say.
    Frame(Power),
    /// Sends what no receiver takes for a frame.
    Noise(Power),
}
