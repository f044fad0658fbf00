//! What each slot of a run on the fence is for.

use serde::{Deserialize, Serialize};

use crate::{Block, Direction, FenceShape, Phase, PhaseKind, TAG_LEN};

pub(crate) const ROLL_CALL_PERIODS: usize = 4;

/// The rounds of contention between two echoes.
pub(crate) const ROUNDS: usize = 16;

/// The phases of a run on the fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timetable {
    pub(crate) phases: [Phase; 14],
    pub(crate) period: usize,
    colours: usize,
}

/// What a slot is for in the cells that are open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellSlot {
    /// Everyone in the cell speaks with one probability.
    Contest {
        /// Its place in the block.
        round: usize,
    },
    /// The listener names the rovers that it has heard.
    Echo,
    /// One rover speaks in both halves of a pair, and the listener in one.
    Poll {
        /// Its place in the block.
        pair: usize,
        /// 0 or 1.
        half: u32,
    },
}

impl Timetable {
    pub(crate) fn new(phases: [Phase; 14], fence: &FenceShape) -> Self {
        Timetable {
            phases,
            period: fence.period,
            colours: fence.colours,
        }
    }

    /// The bytes before the tag in a frame of this phase.
    pub(crate) fn body_len(&self, kind: PhaseKind) -> usize {
        let phase = self.phases.iter().find(|it| it.kind == kind);
        phase.map_or(0, |it| it.frame_len - TAG_LEN)
    }

    /// The index of the last block of the first phase of this kind.
    pub(crate) fn last_block(&self, kind: PhaseKind) -> u64 {
        let place = self.phases.iter().position(|it| it.kind == kind);
        let through = &self.phases[..=place.expect("a phase of a run on the fence")];
        through.iter().map(|it| it.blocks).sum::<u64>() - 1
    }

    /// The order in which relays take turns at `offset` in `block`, and whose turn it is there.
    pub(crate) fn turn_at(&self, block: &Block, offset: usize) -> Option<(Direction, usize)> {
        let period = offset / self.period;
        let direction = match block.kind {
            PhaseKind::RollCall if period >= ROLL_CALL_PERIODS => return None,
            PhaseKind::RollCall if period.is_multiple_of(2) => Direction::Inward,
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

    /// Every offset of a block of cells that is used, with the colour that is open and what for.
    pub fn cell_slots(&self, block: &Block) -> impl Iterator<Item = (usize, usize, CellSlot)> {
        (0..block.slots as usize).map_while(|offset| {
            let (colour, slot) = self.cell_slot(block, offset)?;
            Some((offset, colour, slot))
        })
    }
}
