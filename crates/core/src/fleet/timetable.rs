//! What each slot of a run on the fence is for.

use serde::{Deserialize, Serialize};

use super::lengths::frames::echo_room;
use crate::{Block, Direction, FenceShape, MAX_SPARES, Phase, PhaseKind, TAG_LEN};

const PHASES: usize = 21;

/// Word of a guard may have to go round relays that are down, against the order of half the periods.
pub(crate) const ROLL_CALL_PERIODS: usize = 8;

/// The rounds of contention between two echoes. A crowd gets two frames through in so many, and an
/// echo names three, so it keeps up.
pub(crate) const ROUNDS: usize = 12;

/// The entries have time for a crowd twice over: for a first seat, and then for a second.
pub(crate) const PASSES: usize = 2;

/// How often each spare greets the relays in range, in its own relay's turn at the end of the parcels.
pub(crate) const GREETINGS: usize = 2;

/// The rovers of a crowd that speak at the ceiling. With fewer the listener takes their rounds, and
/// with more they collide.
const SPEAKERS_AT_CEILING: f64 = 3.5;

/// The ceiling rises as a crowd on one spot dwindles, and `passed` is the share of the pass so far.
pub(crate) fn ceiling(crowd: usize, passed: f64) -> f64 {
    let left = crowd as f64 * (1.0 - passed);
    1.0 - libm::exp(-SPEAKERS_AT_CEILING / (left + SPEAKERS_AT_CEILING))
}

pub(crate) fn greeting_slots(fence: &FenceShape) -> usize {
    GREETINGS * MAX_SPARES * fence.period * usize::from(fence.spares > 0)
}

/// A slot in which some spares tell that they are up.
#[derive(Clone, Copy)]
pub(crate) struct Greeting {
    /// The outward turn of their relays.
    pub turn: usize,
    /// Which of each relay's spares speaks, from 1.
    pub nth: usize,
    pub is_first: bool,
}

/// The phases of a run on the fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timetable {
    pub(crate) phases: [Phase; PHASES],
    pub(crate) period: usize,
    pub(crate) colours: usize,
    crowd: usize,
    /// The seats of a cell. Each is polled.
    pub(crate) seats: usize,
    /// The most spares of one listener.
    #[serde(default)]
    pub(crate) spares: usize,
    /// The slots of the spares' greetings.
    #[serde(default)]
    greeting_slots: usize,
}

/// What a slot is for in the cells that are open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellSlot {
    /// Who speaks follows from a [`Contest`](crate::Contest).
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
    /// The same where listeners have spares. Draws say which of those speak, and whose turn it is.
    DrawnPoll {
        /// Its place in the block.
        round: usize,
    },
}

impl Timetable {
    pub(crate) fn new(
        phases: [Phase; PHASES],
        fence: &FenceShape,
        crowd: usize,
        seats: usize,
    ) -> Self {
        Timetable {
            phases,
            period: fence.period,
            colours: fence.colours,
            crowd,
            seats,
            spares: fence.listener_spares,
            greeting_slots: greeting_slots(fence),
        }
    }

    /// The bytes before the tag in a frame of this phase.
    pub(crate) fn body_len(&self, kind: PhaseKind) -> usize {
        let phase = self.phases.iter().find(|it| it.kind == kind);
        phase.map_or(0, |it| it.frame_len - TAG_LEN)
    }

    /// The rovers that one echo names.
    pub(crate) fn echo_room(&self) -> usize {
        echo_room(self.body_len(PhaseKind::Entries), self.seats)
    }

    fn pass_blocks(&self) -> u64 {
        let entries = self.phases.iter().find(|it| it.kind == PhaseKind::Entries);
        entries.map_or(0, |it| it.blocks) / PASSES as u64
    }

    /// The index of the first block of the entries' second pass.
    pub(crate) fn second_pass(&self) -> u64 {
        self.last_block(PhaseKind::Entries) + 1 - self.pass_blocks()
    }

    /// The index of the last block of the first phase of this kind.
    pub(crate) fn last_block(&self, kind: PhaseKind) -> u64 {
        let place = self.phases.iter().position(|it| it.kind == kind);
        let through = &self.phases[..=place.expect("a phase of a run on the fence")];
        through.iter().map(|it| it.blocks).sum::<u64>() - 1
    }

    /// Whether the block with this index comes after the first attempt at a motion.
    pub(crate) fn is_second_attempt(&self, block: u64) -> bool {
        block > self.last_block(PhaseKind::Spread)
    }

    /// The turns that a relay has in the first phase of this kind.
    pub(crate) fn turns_in(&self, kind: PhaseKind) -> usize {
        let phase = self.phases.iter().find(|it| it.kind == kind);
        phase.map_or(0, |it| it.slots() as usize / self.period)
    }

    /// The parcels that a rover may count on in a cell, less those that an announcement needs.
    pub(crate) fn parcels_beside_notice(&self) -> usize {
        let parcels = self.phases.iter().find(|it| it.kind == PhaseKind::Parcels);
        let slots = parcels.map_or(0, |it| it.slots() as usize - self.greeting_slots);
        let [notice, parcel] = [PhaseKind::Notice, PhaseKind::Parcels].map(|it| self.body_len(it));
        (slots / self.colours / (2 + self.spares)).saturating_sub(notice.div_ceil(parcel))
    }

    /// The order in which relays take turns at `offset` in `block`, and whose turn it is there.
    pub(crate) fn turn_at(&self, block: &Block, offset: usize) -> Option<(Direction, usize)> {
        let period = offset / self.period;
        let direction = match block.kind {
            PhaseKind::RollCall if offset >= self.roll_call_turns() => return None,
            PhaseKind::RollCall if period % 2 == 1 => Direction::Inward,
            PhaseKind::Gather | PhaseKind::Canvass | PhaseKind::Count => Direction::Inward,
            kind if kind == PhaseKind::Silence || kind.opens_cells() => return None,
            _ => Direction::Outward,
        };
        Some((direction, offset % self.period))
    }

    /// The slots of a roll call that are turns. The rest of its periods has a slot for each colour.
    fn roll_call_turns(&self) -> usize {
        (ROLL_CALL_PERIODS * self.period).saturating_sub(self.colours)
    }

    /// The offset in `block` at which the listeners of this colour answer the roll call once more, as
    /// far as they echo. Turns may collide at a rover, but an echo reaches all that may speak in its cell.
    pub(crate) fn roll_call_echo(&self, block: &Block, colour: usize) -> Option<usize> {
        (block.kind == PhaseKind::RollCall).then(|| self.roll_call_turns() + colour)
    }

    /// The rounds in each cell of a block of entries, and their [ceiling](crate::ContestLaw).
    pub fn contests(&self, block: &Block) -> Option<(usize, f64)> {
        let blocks = self.pass_blocks();
        let passed = ((block.in_phase % blocks) as f64 + 0.5) / blocks as f64;
        (block.kind == PhaseKind::Entries).then(|| (ROUNDS, ceiling(self.crowd, passed)))
    }

    /// The greeting at `offset` in `block`, if there is one.
    pub(crate) fn greeting_at(&self, block: &Block, offset: usize) -> Option<Greeting> {
        let since = (offset + self.greeting_slots).checked_sub(block.slots as usize)?;
        let period = since / self.period;
        (block.kind == PhaseKind::Parcels).then_some(Greeting {
            turn: since % self.period,
            nth: 1 + period % MAX_SPARES,
            is_first: period < MAX_SPARES,
        })
    }

    /// The colour that is open at `offset` in a block of cells, and what for.
    pub(crate) fn cell_slot(&self, block: &Block, offset: usize) -> Option<(usize, CellSlot)> {
        if self.greeting_at(block, offset).is_some() {
            return None;
        }
        if block.kind != PhaseKind::Entries && self.spares > 0 {
            let round = offset / self.colours;
            return Some((offset % self.colours, CellSlot::DrawnPoll { round }));
        }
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
