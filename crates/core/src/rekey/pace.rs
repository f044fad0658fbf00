//! How long an announcement takes to reach every station. `journal/an-epoch-over-the-air.md` has
//! the trials that these allowances cover.

use super::fountain::needed_pieces;
use super::{pieces_in, takes_turns};
use crate::{Fleet, PhaseKind, Run, ScheduleKind, StationId};

/// The laps in which one frame of pieces gets through a mesh's narrowest place.
const LAPS_A_FRAME: u64 = 24;

/// The frames of pieces that get through a fence's narrowest place in a run.
const FRAMES_A_RUN: u64 = 4;

/// The runs that the last piece takes to cross a fence, and rovers to hear that they should listen.
const RUNS_TO_CROSS_A_FENCE: Run = 4;

/// The whole runs to allow between handing station `id` of `fleet` an announcement of `len` bytes
/// and that epoch's first run. None for an idle spare, which never speaks.
pub fn runs_to_spread(fleet: &Fleet, id: StationId, len: u16) -> Option<Run> {
    let timing = fleet.timing();
    let frames_in = |kind| {
        let phase = timing.phases().find(|it| it.kind == kind);
        let pieces = phase.map_or(0, |it| pieces_in(it.frame_len));
        needed_pieces(len).div_ceil(pieces.max(1)) as u64
    };
    let Some(fence) = fleet.fence() else {
        let laps = timing.slots_per_run / timing.lap_slots;
        let passing_on = (frames_in(PhaseKind::Gossip) * LAPS_A_FRAME).div_ceil(laps);
        return Some(runs_to_cross(fleet) + passing_on);
    };
    let parcels = timing.phases().filter(|it| it.kind == PhaseKind::Parcels);
    let parcels_a_run =
        parcels.map(|it| it.slots()).sum::<u64>() / (2 * fence.shape().colours as u64);
    let handing_over = match takes_turns(fleet, id) {
        true => 0,
        false => frames_in(PhaseKind::Parcels).div_ceil(parcels_a_run.max(1)),
    };
    let passing_on = frames_in(PhaseKind::Gather).div_ceil(FRAMES_A_RUN);
    Some(handing_over.max(passing_on) + RUNS_TO_CROSS_A_FENCE)
}

/// The fewest with which it is still likely to reach every station. Apertures spare many frames
/// however deep the mesh is, and one run has been enough in trials.
pub fn least_runs_to_spread(fleet: &Fleet, id: StationId, len: u16) -> Option<Run> {
    let allowed = runs_to_spread(fleet, id, len)?;
    Some(match fleet.class().schedule {
        ScheduleKind::Apertures => allowed - runs_to_cross(fleet),
        _ => allowed,
    })
}

/// A run is long enough for news to cross its mesh, but on deep ones few frames are spare.
fn runs_to_cross(fleet: &Fleet) -> Run {
    fleet.class().max_diameter.ilog2().into()
}
