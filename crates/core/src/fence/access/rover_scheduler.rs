//! A rover's plan in the cells that have invited it. It needs the time, and no fix.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::{Act, Borrowed, CellDraws, KeyedStream, StreamOwner};
use crate::Slot;
use crate::fence::Index;
use crate::fence::timetable::{Block, Contest, RandomStream, Round, Stage, Timetable, Voice};

/// An invitation or an echo lets a rover speak for so many contests, of which the blobs count as the last. A design's
/// `travel_m` is how far a rover may move in them.
const INVITED_CONTESTS: usize = 2;

/// When a rover takes part in one cell's block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turns {
    /// In every round of a contest, under its number on the roster.
    Contending,
    /// In every turn. No other rover may have been granted them.
    Granted,
    /// In some turns of each cycle of so many. No other rover may have been granted those.
    Some {
        /// A bit for each.
        own: u32,
        /// Its length.
        cycle: usize,
    },
    /// In one turn of each round of the cell's reservations, for as long as the block lasts.
    Shared {
        /// Its own.
        reservation: usize,
    },
}

#[derive(Clone, Copy)]
struct Invitation {
    listener: Index,
    salt: u64,
    borrowed: Borrowed<()>,
    /// The last block in which the listener was heard.
    heard: Block,
}

/// The invitations that one start of a rover has heard in one run.
#[derive(Clone)]
pub struct RoverScheduler {
    number: u16,
    salt: u64,
    colours: usize,
    /// By colour.
    invitations: BTreeMap<usize, Invitation>,
    ahead: Vec<(Lot, Vec<Choice>)>,
}

/// All that a rover's choices follow from.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Lot {
    block: usize,
    listener: Index,
    salt: u64,
    /// The rover's, in the law.
    number: u16,
    /// The halves that it has beside its colour's.
    borrowed: Borrowed<()>,
}

#[derive(Clone, Copy)]
struct Choice {
    offset: u32,
    is_of_rovers: bool,
    is_quiet: bool,
    /// What this rover sends in the round, if it takes part.
    voice: Voice,
}

impl RoverScheduler {
    /// For the rover with this `number` in the contests, on a fence of so many `colours`.
    pub fn new(number: u16, salt: u64, colours: usize) -> RoverScheduler {
        RoverScheduler {
            number,
            salt,
            colours,
            invitations: BTreeMap::new(),
            ahead: Vec::new(),
        }
    }

    /// Takes an invitation or an echo from the start of `listener` that has this `salt`.
    pub fn invite(
        &mut self,
        block: &Block,
        (colour, borrowed): (usize, Borrowed<()>),
        listener: Index,
        salt: u64,
    ) {
        let invitation = Invitation {
            listener,
            salt,
            borrowed,
            heard: *block,
        };
        self.invitations.insert(colour, invitation);
    }

    /// The listener whose cell it is in at this `offset` of a contest or the blobs. There is only one, so the
    /// rover never follows two laws in a slot.
    pub fn listener_at(&self, offset: usize) -> Option<Index> {
        let half = Some(((offset % (2 * self.colours)) as u8, ()));
        let borrower = || (self.invitations.values()).find(|it| it.borrowed.contains(&half));
        let owner = self.invitations.get(&(offset % self.colours));
        Some(owner.or_else(borrower)?.listener)
    }

    /// What the rover does in each slot of a contest or the blobs. It is asked for its `turns` in the cell
    /// of each listener and salt, and may leave any out: a law holds for every crowd.
    pub fn plan(
        &self,
        timetable: &Timetable,
        block: &Block,
        draws: &dyn CellDraws,
        turns: impl Fn(Index, u64) -> Option<Turns>,
    ) -> Vec<Act<()>> {
        let (mut plan, mut end) = (vec![Act::Sleep; block.slots], block.slots);
        for (&colour, it) in &self.invitations {
            let next = it.heard.nth + 1;
            let first = if it.heard.stage == Stage::Echoes {
                next
            } else {
                0
            };
            let nth = match block.stage == Stage::Contest {
                true => block.nth,
                false => timetable.contests(),
            };
            let is_fresh = nth < first + INVITED_CONTESTS;
            let Some(turns) = turns(it.listener, it.salt).filter(|_| is_fresh) else {
                continue;
            };
            let lot = self.lot(block, it, turns == Turns::Contending);
            let ahead = self
                .ahead
                .iter()
                .find_map(|(drawn, choices)| (*drawn == lot).then(|| choices.clone()));
            let choices = ahead.or_else(|| self.choices(timetable, block, draws, colour, lot));
            let mut turn = 0;
            for choice in choices.unwrap_or_default() {
                let takes_part = match turns {
                    Turns::Shared { reservation } => turn % timetable.reservations() == reservation,
                    Turns::Some { own, cycle } => own >> (turn % cycle) & 1 == 1,
                    Turns::Contending | Turns::Granted => true,
                };
                // All in the cell must count alike, so it counts the turns of a borrowed half that it leaves to another.
                turn += usize::from(choice.is_of_rovers);
                let offset = choice.offset as usize;
                if choice.voice == Voice::Silent || self.listener_at(offset) != Some(it.listener) {
                    continue;
                }
                plan[offset] = match choice.voice {
                    Voice::Frame if takes_part => Act::Frame(()),
                    Voice::Noise if takes_part => Act::Noise(()),
                    Voice::Frame | Voice::Noise | Voice::Silent => Act::Sleep,
                };
                if turns == Turns::Contending && choice.voice == Voice::Frame && choice.is_quiet {
                    end = end.min(offset + 1);
                }
            }
        }
        // Once it has likely been heard, it leaves the rest of the contest to others.
        plan[end..].fill(Act::Sleep);
        plan
    }

    /// A number below `count` for a `block` in the cell of `listener`, which no draw of the law shares.
    pub fn lot_below(
        &self,
        count: u32,
        block: &Block,
        listener: Index,
        draws: &dyn CellDraws,
    ) -> Option<u32> {
        let (owner, salt) = (
            StreamOwner::Rover(self.number),
            !self.salt ^ u64::from(listener),
        );
        Some(KeyedStream::new(draws.of(listener)?, block.first_slot, owner, salt).below(count))
    }

    /// Makes the draws of a later `block` now, which changes no plan. They take a microcontroller far
    /// longer than the turnaround after an echo.
    pub fn draw_ahead(&mut self, timetable: &Timetable, block: &Block, draws: &dyn CellDraws) {
        let ahead = self.invitations.iter().filter_map(|(&colour, it)| {
            let kind = timetable.contest(block);
            let contends = matches!(kind, Some(Contest::Open | Contest::Knocks));
            let lot = self.lot(block, it, contends);
            Some((lot, self.choices(timetable, block, draws, colour, lot)?))
        });
        self.ahead = ahead.collect();
    }

    fn lot(&self, block: &Block, to: &Invitation, contends: bool) -> Lot {
        let number = if contends { self.number } else { 0 };
        Lot {
            borrowed: (to.borrowed).map(|it| it.filter(|_| block.stage == Stage::Contest)),
            block: block.index,
            listener: to.listener,
            salt: to.salt,
            number,
        }
    }

    /// None without the cell's key.
    fn choices(
        &self,
        timetable: &Timetable,
        block: &Block,
        draws: &dyn CellDraws,
        colour: usize,
        Lot {
            listener,
            salt,
            number,
            borrowed,
            ..
        }: Lot,
    ) -> Option<Vec<Choice>> {
        let (law, keyed) = (timetable.law(block), draws.of(listener)?);
        let choice = |offset| {
            let slot = block.first_slot + offset as Slot;
            let round = draws.round(&law, slot, listener, salt)?;
            let own =
                &mut KeyedStream::new(keyed, slot, StreamOwner::Rover(self.number), self.salt);
            let is_of_rovers = matches!(round, Round::Rovers { .. });
            let voice = law.voice(round, number.into(), own);
            Some(Choice {
                offset: offset as u32,
                is_of_rovers,
                is_quiet: law.is_quiet(round),
                voice,
            })
        };
        let of_half = |&(half, ()): &(u8, ())| (half.into()..block.slots).step_by(2 * self.colours);
        let own = (colour..block.slots).step_by(self.colours);
        (own.chain(borrowed.iter().flatten().flat_map(of_half))
            .map(choice))
        .collect()
    }
}
