//! A rover's plan in the cells that have invited it. It needs the time, and no fix.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::{Act, Block, CellDraws, KeyedDice, Round, Stage, Thrower, Timetable, Voice};
use crate::Slot;
use crate::fence::Index;

/// An invitation or an echo lets a rover speak for so many contests. A design's
/// `travel_m` is how far a rover may move in them.
const INVITED_CONTESTS: usize = 2;

/// How often a seat answers one poll, if that has the time.
const LAPS: usize = 3;

/// When a rover takes part in one cell's block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turns {
    /// In every round of a contest, under its number on the roster.
    Contending,
    /// In the turns of one of so many seats. No other rover may have it.
    Seated {
        /// Its own.
        seat: usize,
        /// All that the listener has given.
        seats: usize,
    },
    /// In every turn. No other rover may have been granted them.
    Granted,
}

#[derive(Clone, Copy)]
struct Invitation {
    listener: Index,
    salt: u64,
    /// The last block in which the listener was heard.
    heard: Block,
}

/// The invitations that one start of a rover has heard in one run.
#[derive(Clone)]
pub struct Guest {
    number: u16,
    salt: u64,
    colours: usize,
    /// By colour, so the rover never follows two laws in one slot.
    invitations: BTreeMap<usize, Invitation>,
}

impl Guest {
    /// For the rover with this `number` in the contests, on a fence of so many `colours`.
    pub fn new(number: u16, salt: u64, colours: usize) -> Guest {
        Guest {
            number,
            salt,
            colours,
            invitations: BTreeMap::new(),
        }
    }

    /// Takes an invitation or an echo from the start of `listener` that has this `salt`.
    pub fn invite(&mut self, block: &Block, colour: usize, listener: Index, salt: u64) {
        let heard = *block;
        (self.invitations).insert(
            colour,
            Invitation {
                listener,
                salt,
                heard,
            },
        );
    }

    /// The listener whose cell it is in at this `offset` of a contest or a poll.
    pub fn listener_at(&self, offset: usize) -> Option<Index> {
        Some(self.invitations.get(&(offset % self.colours))?.listener)
    }

    /// What the rover does in each slot of a contest or a poll. It is asked for its `turns` in the cell
    /// of each listener and salt, and may leave any out: a law holds for every crowd.
    pub fn plan(
        &self,
        timetable: &Timetable,
        block: &Block,
        draws: &dyn CellDraws,
        turns: impl Fn(Index, u64) -> Option<Turns>,
    ) -> Vec<Act<()>> {
        let (law, mut plan) = (timetable.law(block), vec![Act::Sleep; block.slots]);
        for (&colour, it) in &self.invitations {
            let next = it.heard.nth + 1;
            let first = if it.heard.stage == Stage::Echoes {
                next
            } else {
                0
            };
            let is_fresh =
                it.heard.roll_call == block.roll_call && block.nth < first + INVITED_CONTESTS;
            let turns = turns(it.listener, it.salt).filter(|_| is_fresh);
            let Some((turns, keyed)) = turns.zip(draws.of(it.listener)) else {
                continue;
            };
            let mut turn = 0;
            for offset in (colour..block.slots).step_by(self.colours) {
                let slot = block.first_slot + offset as Slot;
                let round = draws.round(&law, slot, it.listener, it.salt);
                let round = round.expect("it has the key");
                let number = match turns {
                    Turns::Contending => Some(self.number.into()),
                    Turns::Granted => Some(0),
                    Turns::Seated { seat, seats } => {
                        (turn < LAPS * seats && turn % seats == seat).then_some(0)
                    }
                };
                let own = &mut KeyedDice::new(keyed, slot, Thrower::Rover(self.number), self.salt);
                plan[offset] = match number.map(|it| law.voice(round, it, own)) {
                    Some(Voice::Frame) => Act::Frame(()),
                    Some(Voice::Noise) => Act::Noise(()),
                    Some(Voice::Silent) | None => Act::Sleep,
                };
                turn += usize::from(matches!(round, Round::Rovers { .. }));
            }
        }
        plan
    }
}
