//! What the lengths of a run need to know of its fence.

use serde::{Deserialize, Serialize};

/// What a class says of its fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The fixed stations.
    pub stations: usize,
    /// The colours of its cells.
    pub colours: usize,
    /// The callers of a cell, with its listener.
    pub callers: usize,
    /// The slots of one pass of a roll call.
    pub answer_slots: usize,
    /// The slots in which every listener reaches its callers once.
    #[serde(rename = "order_slots")]
    pub call_slots: usize,
    /// The slots in which every listener reaches its rovers once.
    pub echo_slots: usize,
    /// The same for the stations on its roll.
    pub verdict_slots: usize,
    /// The same for every station.
    #[serde(rename = "muster_slots")]
    pub heartbeat_slots: usize,
    /// The slots in which a wave goes from the centre to the furthest station.
    pub crossing: usize,
    /// The frames that 128 slots of waves carry, with nothing lost.
    pub pace: usize,
}

impl Shape {
    /// Whether no two stations share a slot of the watch. No flood can then part them.
    pub(crate) fn is_short(&self) -> bool {
        self.heartbeat_slots >= self.stations
    }

    /// The slots before waves move inward. In them each listener twice tells its neighbours its own rows.
    pub(crate) fn first_turns(&self) -> usize {
        2 * self.colours
    }
}
