//! How long each phase of a run on the fence is, and what each of its slots is for.

use serde::{Deserialize, Serialize};

use crate::{Block, Class, Direction, FenceShape, Phase, PhaseKind, TAG_LEN};

const ROLL_CALL_PERIODS: usize = 4;

/// The rounds of contention between two echoes.
const ROUNDS: usize = 16;

/// The phases of a run on the fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timetable {
    pub(crate) phases: [Phase; 14],
    pub(crate) period: usize,
    colours: usize,
}

/// What a slot is for in the cells that are open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CellSlot {
    /// Everyone in the cell speaks with one probability.
    Contest { round: usize },
    /// The listener names the rovers that it has heard.
    Echo,
    /// One rover speaks in both halves of a pair, and the listener in one.
    Poll { pair: usize, half: u32 },
}

impl Timetable {
    pub(crate) fn of(class: &Class, fence: &FenceShape) -> Self {
        let (period, sweep, colours) = (fence.period, fence.sweep, fence.colours);
        let phase = |kind, blocks: usize, block_slots: usize, body_len: usize| {
            let frame_len = (body_len + TAG_LEN).min(class.radio.max_frame_len);
            Phase {
                kind,
                blocks: blocks as u64,
                block_slots: block_slots as u64,
                frame_len,
                slot_ns: class.radio.slot_ns(frame_len),
            }
        };
        let silence = |ms: u64| Phase {
            kind: PhaseKind::Silence,
            blocks: 1,
            block_slots: 1,
            frame_len: 0,
            slot_ns: ms * 1_000_000,
        };
        let crossing = sweep.div_ceil(period) + 4;
        // A rover's next plan waits for the last frame of these blocks.
        let pause = class.radio.turnaround_slots as usize - 1;
        let roll_call = phase(
            PhaseKind::RollCall,
            1,
            ROLL_CALL_PERIODS * period + pause,
            8 + fence.roll_len.div_ceil(8),
        );
        Timetable {
            phases: [
                silence(class.save_ms.div_ceil(2)),
                phase(PhaseKind::Naming, 1, crossing * period, 16),
                roll_call,
                phase(PhaseKind::Entries, 12, (ROUNDS + 1) * colours + pause, 24),
                phase(PhaseKind::Parcels, 1, 2 * colours, 200),
                phase(PhaseKind::Gather, 1, (crossing + 20) * period, 200),
                phase(PhaseKind::Spread, crossing + 4, 2 * period, 200),
                silence(class.save_ms),
                roll_call,
                phase(PhaseKind::Votes, 1, 32 * colours, 8),
                phase(PhaseKind::Count, 1, crossing * period, 110),
                phase(PhaseKind::Decision, 1, crossing * period, 12),
                phase(PhaseKind::Notice, 1, period, 200),
                silence(class.save_ms),
            ],
            period,
            colours,
        }
    }

    /// The order in which relays take turns at `offset` in `block`, and whose turn it is there.
    pub(crate) fn turn_at(&self, block: &Block, offset: usize) -> Option<(Direction, usize)> {
        let period = offset / self.period;
        let direction = match block.kind {
            PhaseKind::RollCall if period >= ROLL_CALL_PERIODS => return None,
            PhaseKind::RollCall if period % 2 == 0 => Direction::Inward,
            PhaseKind::Gather | PhaseKind::Count => Direction::Inward,
            kind if kind == PhaseKind::Silence || kind.opens_cells() => return None,
            _ => Direction::Outward,
        };
        Some((direction, offset % self.period))
    }

    /// The colour that is open at `offset` in a block of cells, and what for.
    pub(crate) fn cell_slot(&self, block: &Block, offset: usize) -> Option<(usize, CellSlot)> {
        if block.kind != PhaseKind::Entries {
            let (turn, half) = (offset / 2, offset as u32 % 2);
            let pair = turn / self.colours;
            return Some((turn % self.colours, CellSlot::Poll { pair, half }));
        }
        let slot = match offset / self.colours {
            round @ ..ROUNDS => CellSlot::Contest { round },
            ROUNDS => CellSlot::Echo,
            _ => return None,
        };
        Some((offset % self.colours, slot))
    }

    /// Every offset of a block of cells that is used, with its [`Self::cell_slot`].
    pub(crate) fn cell_slots(
        &self,
        block: &Block,
    ) -> impl Iterator<Item = (usize, usize, CellSlot)> {
        (0..block.slots as usize).map_while(|offset| {
            let (colour, slot) = self.cell_slot(block, offset)?;
            Some((offset, colour, slot))
        })
    }
}
