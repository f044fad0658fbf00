//! One block on the fence, with no geometry: all speak in turn, and the adversary picks who hears.
//!
//! A rover speaks with or without a seat, so this allows all that a real fence does, and more.

use quiet_mesh_core::{Block, CellSlot, Slot, Timing};

use crate::fleet::Group;

/// Two are enough for news and its answer, and the third has the next piece.
const ROUNDS: usize = 3;

/// Who hears whom, until it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Air {
    #[default]
    Whole,
    /// The group and the rest do not hear each other.
    Split(Group),
    /// The group does not hear the rest.
    Deaf(Group),
}

impl Air {
    pub fn carries(self, speaker: usize, listener: usize) -> bool {
        let has = |group: Group, place: usize| group >> place & 1 == 1;
        match self {
            _ if speaker == listener => false,
            Air::Whole => true,
            Air::Split(group) => has(group, speaker) == has(group, listener),
            Air::Deaf(group) => has(group, speaker) || !has(group, listener),
        }
    }
}

/// The slots of `block` that are played: one of each kind, a few times over.
pub fn slots(timing: &Timing, period: usize, block: &Block) -> Vec<Slot> {
    let offsets: Vec<usize> = match block.kind.opens_cells() {
        _ if block.frame_len == 0 => Vec::new(),
        true => {
            let all = timing.timetable.iter().flat_map(|it| it.cell_slots(block));
            let is_played = |&(_, colour, slot): &_| match slot {
                CellSlot::Contest { round } => (colour, round) == (0, 0),
                CellSlot::Echo => colour == 0,
                CellSlot::DrawnPoll { .. } => colour == 0,
                CellSlot::Poll { half, .. } => (colour, half) == (0, 0),
            };
            all.filter(is_played).take(ROUNDS).map(|it| it.0).collect()
        }
        false => (0..block.slots as usize)
            .step_by(period)
            .take(2 * ROUNDS)
            .collect(),
    };
    (offsets.into_iter().map(|it| block.first_slot + it as Slot)).collect()
}
