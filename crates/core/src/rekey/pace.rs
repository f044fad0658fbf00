//! How long an announcement takes to reach every station. `journal/an-epoch-over-the-air.md` has
//! the trials that these allowances cover.

use super::fountain::needed_pieces;
use super::pieces_in;
use crate::{Fleet, Run, ScheduleKind};

/// The laps in which one frame of pieces gets through a mesh's narrowest place.
const LAPS_A_FRAME: u64 = 24;

/// The whole runs to allow between handing a station of `fleet` an announcement of `len` bytes and that
/// epoch's first run.
pub fn runs_to_spread(fleet: &Fleet, len: u16) -> Run {
    if let Some(timetable) = fleet.timetable() {
        return timetable.runs_to_deliver(len.into());
    }
    let timing = fleet.timing();
    let frames = needed_pieces(len).div_ceil(pieces_in(timing.frame_len).max(1)) as u64;
    runs_to_cross(fleet) + (frames * LAPS_A_FRAME).div_ceil(timing.slots_per_run / timing.lap_slots)
}

/// The fewest with which it is still likely to reach every station. Apertures spare many frames
/// however deep the mesh is, and one run has been enough in trials.
pub fn least_runs_to_spread(fleet: &Fleet, len: u16) -> Run {
    match fleet.class().schedule {
        ScheduleKind::Apertures => runs_to_spread(fleet, len) - runs_to_cross(fleet),
        _ => runs_to_spread(fleet, len),
    }
}

/// A run is long enough for news to cross its mesh, but on deep ones few frames are spare.
fn runs_to_cross(fleet: &Fleet) -> Run {
    fleet.class().max_diameter.ilog2().into()
}
