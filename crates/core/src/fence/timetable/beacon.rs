//! The size of the beacon.
//!
//! Each epoch makes the pieces of the last one useless, and one may begin with every run. So a station
//! that was away must get a whole announcement from one run's beacon, and so must a part of the fence.

use super::load::Load;
use super::shape::Shape;
use super::waves::CYCLE;
use crate::TAG_LEN;
use crate::wire::pieces::announced_in;

/// The body of a frame in the least beacon.
const LEAST_LEN: usize = 112;

/// A longer body is too much to lose at once.
const MOST_LEN: usize = 1_024;

/// The most bytes of an announcement: of every one, for a rover that has been replaced, and for a relay
/// that has also moved.
const OWN_BYTES: usize = 700;
const BYTES_A_ROVER: usize = 32;
const BYTES_A_RELAY: usize = 80;

/// That of 800 rovers, of which 100 are shut out.
const MOST_BYTES: usize = 8_192;

/// A station at the end of a fence hears one slot in so many.
const SLOTS_A_FRAME: usize = 2;

/// In fewer slots, one station that is down would have too many of those that a place hears.
const ROUND: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Size {
    pub slots: usize,
    /// The bytes of a frame before its tag.
    pub body_len: usize,
}

fn round(shape: Shape) -> usize {
    shape.heartbeat_slots.min(ROUND)
}

/// The bytes of an announcement that the waves of a beacon take from the centre to the fence's ends. Half of
/// their frames are left for those that are lost, and for turns of stations that are down or have yet to hear any.
pub(super) fn carried_across(shape: Shape, it: Size) -> usize {
    let frames = it.slots.saturating_sub(shape.crossing) * shape.pace / (2 * CYCLE);
    frames / 2 * announced_in(it.body_len + TAG_LEN)
}

/// What every run has time for.
pub(super) fn least(shape: Shape, load: Load) -> Size {
    Size {
        slots: shape.verdict_slots,
        body_len: LEAST_LEN.min(load.radio.max_frame_len - TAG_LEN),
    }
}

/// Whether it is the least, or whole rounds of frames that carry something.
pub(super) fn is_sound(shape: Shape, load: Load, it: Size) -> bool {
    let most_slots = SLOTS_A_FRAME * MOST_BYTES + round(shape);
    it == least(shape, load)
        || (1..=most_slots).contains(&it.slots)
            && it.slots.is_multiple_of(round(shape))
            && announced_in(it.body_len + TAG_LEN) > 0
}

/// Whole rounds that carry the fullest announcement or else all that `spare_ns` allow.
pub(super) fn fullest(shape: Shape, load: Load, spare_ns: u64) -> Size {
    let (radio, least) = (load.radio, least(shape, load));
    let ns = |it: Size| {
        (it.slots as u64 + radio.turnaround_slots - 1) * radio.slot_ns(it.body_len + TAG_LEN)
    };
    let bytes = OWN_BYTES + BYTES_A_ROVER * load.rovers + BYTES_A_RELAY * shape.stations;
    let wanted = SLOTS_A_FRAME * bytes.min(MOST_BYTES);
    let lacked = |it: Size| wanted.saturating_sub(it.slots * announced_in(it.body_len + TAG_LEN));
    let with_len = |len: usize| {
        let a_round = round(shape) * announced_in(len + TAG_LEN);
        let sizes = (1..=wanted.div_ceil(a_round.max(1))).map(|it| Size {
            slots: it * round(shape),
            body_len: len,
        });
        sizes
            .take_while(|&it| ns(it) <= ns(least) + spare_ns)
            .last()
    };
    let lens = (0..=MOST_LEN.min(radio.max_frame_len - TAG_LEN)).step_by(TAG_LEN);
    let sizes = (lens.filter(|len| announced_in(len + TAG_LEN) > 0)).filter_map(with_len);
    // Stations pass it on beyond the centre's reach, and only a whole cycle gives each of them a turn.
    let is_short = |it: Size| shape.crossing > 1 && it.slots < CYCLE;
    let best = (sizes.chain([least])).min_by_key(|&it| (lacked(it), is_short(it), ns(it)));
    best.expect("the least is one")
}
