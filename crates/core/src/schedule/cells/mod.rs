//! Who transmits in each slot of a run on the fence, and how loudly.
//!
//! A [`Layout`] follows from the fence, and a [`Timetable`] from the class. Each block, a fixed
//! station takes its plan from its [`Duty`], and a rover from its [`Guest`].
//!
//! The invariant: nothing that a rover sends reaches a [`Duty`], and a rover transmits only as the
//! [`Law`] of a cell that has invited it says. See `journal/the-thin-carrier.md`.

mod detour;
mod dice;
mod duty;
mod guest;
mod roll_call;
pub(crate) mod upkeep;

pub use crate::fleet::cells::*;
pub use dice::{CellDraws, KeyedDice, Thrower};
pub use duty::{Duty, Order};
pub use guest::{Guest, Turns};
pub use roll_call::{Reply, RollCall};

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
