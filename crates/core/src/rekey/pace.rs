//! How long an announcement takes to reach every station.

use super::fountain::needed_pieces;
use super::pieces_in;
use crate::{Fleet, Run};

/// The frames that a station must send, on average, for its neighbours one hop on to gain one
/// frame of pieces. Most are not spare, or are not heard. See `journal/an-epoch-over-the-air.md`.
const FRAMES_FOR_ONE: u64 = 8;

/// The whole runs to allow between handing one station of `fleet` an announcement of `len` bytes
/// and that epoch's first run.
pub fn runs_to_spread(fleet: &Fleet, len: u16) -> Run {
    let (class, timing) = (fleet.class(), fleet.timing());
    // A station passes on only what it has checked, so each hop waits for all of it.
    let frames = needed_pieces(len).div_ceil(pieces_in(timing.frame_len).max(1)) as u64;
    let hops = class.max_diameter.min(class.stations - 1) as u64;
    let laps = timing.slots_per_run / timing.lap_slots;
    (hops * frames * FRAMES_FOR_ONE).div_ceil(laps)
}
