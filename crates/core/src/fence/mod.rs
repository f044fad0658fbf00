//! The fence: fixed relays whose places are public, and all that follows from those places.

use serde::{Deserialize, Serialize};

/// The figures of a fence that set the length of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceShape {
    /// The relays, with any rover that holds a relay's place.
    pub relays: usize,
    /// The slots in which every relay has one turn.
    pub period: usize,
    /// The slots that news takes between the centre and the farthest relay, with none down.
    pub sweep: usize,
    /// The sets of cells that open together.
    pub colours: usize,
    /// The most relays that one frame of a roll call reports on.
    pub roll_len: usize,
}
