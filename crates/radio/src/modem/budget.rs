//! How fast the line must be.

use quiet_mesh_core::{Block, Timing};

/// What a question and its answer may take beyond their bytes: one frame of full-speed USB.
const LATENCY_NS: u64 = 1_000_000;

/// A start bit, eight bits and a stop bit.
const BITS_A_BYTE: u64 = 10;

/// The most bytes of a message beside its frame, or of one that has none.
const ENVELOPE: u64 = 16;

/// The most bytes of a plan beside its slots.
const PLAN_ENVELOPE: u64 = 60;

/// The least baud rate at which every answer is in time on a fence, if the class had this `turnaround`.
/// None if the latency alone is too much.
pub fn least_baud(timing: &Timing, turnaround: u64) -> Option<u64> {
    let baud = |bytes: u64, ns: u64| (bytes * BITS_A_BYTE * 1_000_000_000).checked_div(ns);
    let frame = |block: &Block| ENVELOPE + (block.frame_len as u64 * 255).div_ceil(254);
    let plan = |index| {
        let slots = timing.block(index).slots + 1 - timing.turnaround_slots;
        PLAN_ENVELOPE + (3 * slots * 255).div_ceil(254)
    };
    let (mut least, mut last) = (0, None);
    for block in (0..timing.blocks_per_run()).map(|it| timing.block(it)) {
        let before = last.replace(block).filter(|it| it.frame_len > 0);
        if block.frame_len == 0 {
            continue;
        }
        // From the end of a frame's slot, until the slot of a frame that follows from it.
        let turn = |heard: &Block, plans: u64, trips: u64| {
            let ns = ((turnaround - 1) * heard.slot_ns).saturating_sub(trips * LATENCY_NS);
            baud(frame(heard) + plans + ENVELOPE + frame(&block), ns)
        };
        let plans = timing.pledge(block.index).chain([block.index]).map(plan);
        let first = turn(
            &before.unwrap_or(block),
            2 * ENVELOPE + plans.sum::<u64>(),
            2,
        )?;
        let steady = baud(ENVELOPE + frame(&block), block.slot_ns)?;
        least = least.max(first).max(turn(&block, 0, 1)?).max(steady);
    }
    Some(least)
}

/// The least `turnaround_slots`, from the class's own on, with which a line of this rate keeps up.
pub fn least_turnaround(timing: &Timing, baud: u32) -> Option<u64> {
    let suffices = |&slots: &u64| {
        timing.timetable.is_none() || least_baud(timing, slots).is_some_and(|it| it <= baud.into())
    };
    (timing.turnaround_slots..=timing.turnaround_slots.max(64)).find(suffices)
}

/// Why a line of this rate cannot carry a fence, and what would.
pub fn shortfall(timing: &Timing, baud: u32) -> Option<String> {
    let (own, least) = (timing.turnaround_slots, least_turnaround(timing, baud));
    if least == Some(own) {
        return None;
    }
    let cures = [
        least_baud(timing, own).map(|it| format!("--baud {it} or more")),
        least.map(|it| format!("`turnaround_slots = {it}` in `class.radio`")),
        Some("a slower radio".into()),
    ];
    let cures = Vec::from_iter(cures.into_iter().flatten()).join(", or ");
    Some(format!(
        "a line of {baud} baud cannot keep up with this fence: it takes {cures}"
    ))
}
