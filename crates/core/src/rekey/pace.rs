//! How long an announcement takes to reach every station. `journal/an-epoch-over-the-air.md` has
//! the trials that these allowances cover.

use super::fountain::needed_pieces;
use super::pieces_in;
use crate::chain::Allowance;
use crate::{Fleet, Run, ScheduleKind};

/// The laps in which one frame of pieces gets through a mesh's narrowest place.
const LAPS_A_FRAME: u64 = 24;

impl Allowance {
    /// For `len` bytes on the air of `fleet`.
    pub fn of(fleet: &Fleet, len: u16) -> Self {
        if let Some(timetable) = fleet.timetable() {
            let least = timetable.runs_to_deliver(len.into());
            // In one more the relays say that they hold it.
            let runs = (least + 1) * fleet.rest();
            return Allowance {
                runs,
                alone: if least == 1 { 1 } else { runs },
                forced: runs,
            };
        }
        let timing = fleet.timing();
        let frames = needed_pieces(len).div_ceil(pieces_in(timing.frame_len).max(1)) as u64;
        let to_send = (frames * LAPS_A_FRAME).div_ceil(timing.slots_per_run / timing.lap_slots);
        let runs = (runs_to_cross(fleet) + to_send).max(2) * fleet.rest();
        // Apertures spare many frames however deep the mesh is, and one run has been enough in trials.
        let is_roomy = fleet.class().schedule == ScheduleKind::Apertures;
        Allowance {
            runs,
            alone: runs,
            forced: if is_roomy { to_send } else { runs },
        }
    }
}

/// A run is long enough for news to cross its mesh, but on deep ones few frames are spare.
fn runs_to_cross(fleet: &Fleet) -> Run {
    fleet.class().max_diameter.ilog2().into()
}
