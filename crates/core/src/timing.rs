use serde::{Deserialize, Serialize};

use crate::{Class, Slot};

/// The sizes and times of a run. They depend on the [`Class`] alone, so they hide nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The roster's size, which is also the slots in a lap.
    pub stations: usize,
    /// The bytes in every frame, its tag included.
    pub frame_len: usize,
    /// The slots that one [`Plan`](crate::Plan) covers: a multiple of 64.
    pub block_slots: Slot,
    /// The deadline: a whole number of blocks.
    pub slots_per_run: Slot,
    /// Where stations freeze and save what they hold: the start of a block.
    pub guard_slot: Slot,
    /// One slot's length.
    pub slot_ns: u64,
    /// From one run's start to the next: as many of the class's periods as one run needs.
    pub period_ns: u64,
}

impl Timing {
    /// The timing of a valid class.
    pub fn of(class: &Class) -> Self {
        let frame_len = (class.stations.div_ceil(8) + 32).max(96);
        let lap = class.stations as u64;
        let block_slots = (8 * lap).next_multiple_of(64);
        let guard_slot = ((3 * lap + 300) * lap).next_multiple_of(block_slots);
        let slots_per_run = guard_slot + block_slots;
        let slot_ns = class.radio.overhead_us * 1_000
            + (frame_len as u64 * 8 * 1_000_000_000).div_ceil(class.radio.bits_per_s);
        Timing {
            stations: class.stations,
            frame_len,
            block_slots,
            slots_per_run,
            guard_slot,
            slot_ns,
            period_ns: (slots_per_run * slot_ns).next_multiple_of(class.period_s * 1_000_000_000),
        }
    }

    /// The blocks in a run.
    pub fn blocks_per_run(&self) -> u64 {
        self.slots_per_run / self.block_slots
    }

    /// The time from a run's first slot to its deadline.
    pub fn air_seconds(&self) -> f64 {
        self.slots_per_run as f64 * self.slot_ns as f64 / 1e9
    }
}
