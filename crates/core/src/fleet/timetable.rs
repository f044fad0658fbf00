//! How long each phase of a run on the fence is.

use serde::{Deserialize, Serialize};

use crate::{Class, FenceShape, Phase, PhaseKind, TAG_LEN};

/// The phases of a run on the fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timetable {
    pub(crate) phases: [Phase; 13],
}

impl Timetable {
    pub(crate) fn of(class: &Class, fence: &FenceShape) -> Self {
        let (period, sweep, colours) = (fence.period, fence.sweep, fence.colours);
        let phase = |kind, blocks: usize, block_slots: usize, body_len: usize| Phase {
            kind,
            blocks: blocks as u64,
            block_slots: block_slots as u64,
            frame_len: body_len + TAG_LEN,
            slot_ns: class.radio.slot_ns(body_len + TAG_LEN),
        };
        let silence = |ms: u64| Phase {
            kind: PhaseKind::Silence,
            blocks: 1,
            block_slots: 1,
            frame_len: 0,
            slot_ns: ms * 1_000_000,
        };
        let crossing = sweep.div_ceil(period) + 4;
        let roll_call = phase(
            PhaseKind::RollCall,
            1,
            4 * period,
            8 + fence.roll_len.div_ceil(8),
        );
        Timetable {
            phases: [
                silence(class.save_ms.div_ceil(2)),
                phase(PhaseKind::Naming, 1, crossing * period, 16),
                roll_call,
                phase(PhaseKind::Entries, 17, 13 * colours, 24),
                phase(PhaseKind::Parcels, 1, 4 * colours, 64),
                phase(PhaseKind::Gather, 1, (crossing + 20) * period, 220),
                phase(PhaseKind::Spread, crossing + 24, period, 220),
                silence(class.save_ms),
                roll_call,
                phase(PhaseKind::Votes, 1, 32 * colours, 8),
                phase(PhaseKind::Count, 1, crossing * period, 110),
                phase(PhaseKind::Decision, 1, crossing * period, 12),
                silence(class.save_ms),
            ],
        }
    }
}
