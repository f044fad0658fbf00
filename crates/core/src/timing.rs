use serde::{Deserialize, Serialize};

use crate::frame::Layout;
use crate::{Agreement, Class, ScheduleKind, Slot, TAG_LEN};

/// Room for a report and the widest entry that an algorithm can have.
const MIN_FRAME_LEN: usize = 96;

const BLOCK_LAPS: u64 = 8;

/// The sizes and times of a run. They depend on the [`Class`] alone, so they hide nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The roster's size.
    pub stations: usize,
    /// The bytes in every frame, its tag included.
    pub frame_len: usize,
    /// A lap: the slots in which a station speaks once on average.
    pub lap_slots: Slot,
    /// The slots that one [`Plan`](crate::Plan) covers: a multiple of 64.
    pub block_slots: Slot,
    /// The last slot at which a station may bring in its own entry.
    pub entry_slot: Slot,
    /// How long a table that lacks nothing must stay the same before a station votes early.
    pub quiet_laps: u64,
    /// Where every station that has not voted yet does so: the start of a block.
    pub vote_slot: Slot,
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
        let frame_len = (Layout::new(class.stations).votes_len() + TAG_LEN).max(MIN_FRAME_LEN);
        let lap_slots = match class.schedule {
            ScheduleKind::OneSpeaker => class.stations as u64,
            ScheduleKind::Aloha => (class.min_degree + class.max_degree + 2).div_ceil(2) as u64,
        };
        let block_slots = (BLOCK_LAPS * lap_slots).next_multiple_of(64);
        let slots = |laps: u64| (laps * lap_slots).next_multiple_of(block_slots);
        let crossing = crossing_laps(class);
        let quiet_laps = 6 * class.max_degree.div_ceil(class.min_cut) as u64 + 10;
        let (vote_laps, guard_laps) = match class.agreement {
            Agreement::Phased => (crossing, crossing * 8 / 5 + 30),
            Agreement::Wave => (crossing, crossing * 11 / 10 + 2 * quiet_laps),
        };
        let guard_slot = slots(guard_laps).max(slots(vote_laps) + 2 * block_slots);
        let slots_per_run = guard_slot + block_slots;
        let slot_ns = class.radio.overhead_us * 1_000
            + (frame_len as u64 * 8 * 1_000_000_000).div_ceil(class.radio.bits_per_s);
        Timing {
            stations: class.stations,
            frame_len,
            lap_slots,
            block_slots,
            entry_slot: 2 * block_slots,
            quiet_laps,
            vote_slot: slots(vote_laps),
            guard_slot,
            slots_per_run,
            slot_ns,
            period_ns: (slots_per_run * slot_ns).next_multiple_of(class.period_s * 1_000_000_000),
        }
    }

    /// How long a table that lacks `missing` entries must stay the same to count as complete. The
    /// missing stations could be a thin tail whose entries are still on their way.
    pub(crate) fn quiet_slots(&self, missing: usize) -> Slot {
        (self.quiet_laps + missing as u64) * self.lap_slots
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

/// The laps in which every entry reaches every station of the class's slowest mesh.
fn crossing_laps(class: &Class) -> u64 {
    let hops = class.max_diameter.min(class.stations) as u64;
    let by_depth = (9 * hops).min(class.stations as u64 * 7 / 4);
    let by_cut = (class.stations * class.max_degree / class.min_cut) as u64 / 8;
    by_depth.max(by_cut) + 100
}
