//! Who speaks in which slots of an open cell. The stations' planners ask it, and so does the audit.

use alloc::vec::Vec;
use core::cell::OnceCell;

use super::cues::Seat;
use super::drawn_poll::{PollDraw, poll_draws};
use crate::fleet::contest::{Contest, ContestLaw};
use crate::schedule::draws::{Draws, Purpose, Stream};
use crate::{Block, CellSlot, PhaseKind, Role, StationId, Timetable};

/// The rule of one fleet's cells.
#[derive(Clone)]
pub struct CellRule {
    timetable: Timetable,
    rovers: usize,
    law: ContestLaw,
}

/// One cell during one block.
pub struct OpenCell<'a> {
    rule: &'a CellRule,
    draws: &'a Draws,
    block: &'a Block,
    listener: usize,
    salt: u64,
    /// A seated rover never needs them.
    contests: OnceCell<Vec<Contest>>,
    polls: OnceCell<Vec<PollDraw>>,
}

impl CellRule {
    /// The rule for a class of so many [rovers](crate::Class::rovers).
    pub fn new(timetable: Timetable, rovers: usize) -> Self {
        let law = ContestLaw::new(match timetable.spares {
            0 => rovers,
            spares => rovers + 1 + spares,
        });
        CellRule {
            timetable,
            rovers,
            law,
        }
    }

    /// Each station's number in the contests. A retired id keeps one, or their rate would tell how
    /// many rovers are left.
    pub fn numbers(roles: &[Role]) -> impl Iterator<Item = usize> {
        roles.iter().scan(0, |before, &role| {
            let next = *before + usize::from(role != Role::Relay);
            Some(core::mem::replace(before, next))
        })
    }

    /// The cell of the relay with the index `listener`, in its start with this `salt`. Draws that
    /// sounded twice would show where a rover had spoken, and no disk can rule out a replay.
    pub fn open<'a>(
        &'a self,
        draws: &'a Draws,
        block: &'a Block,
        listener: usize,
        salt: u64,
    ) -> OpenCell<'a> {
        OpenCell {
            rule: self,
            draws,
            block,
            listener,
            salt,
            contests: OnceCell::new(),
            polls: OnceCell::new(),
        }
    }
}

impl OpenCell<'_> {
    /// Says whether station `id` calls, which is the listener if `nth` is 0, and else that
    /// [spare](crate::Spare). It is asked of each of the cell's slots in turn.
    pub fn caller(&self, id: StationId, nth: usize) -> impl FnMut(CellSlot) -> bool {
        let (mut coins, mut own_half) = (self.coins(id, self.salt), 0);
        move |slot| match slot {
            CellSlot::Contest { round } if self.rule.timetable.spares > 0 => {
                self.contests()[round].rover_speaks(self.rule.rovers + nth, coins())
            }
            CellSlot::Contest { round } => self.contests()[round].listener_speaks(),
            CellSlot::DrawnPoll { round } => self.polls()[round].calls[nth],
            CellSlot::Poll { half, .. } => {
                if half == 0 {
                    own_half = coins() % 2;
                }
                half == own_half
            }
            CellSlot::Echo => false,
        }
    }

    /// The same for a rover. One that contends here gives its `number` in the contests.
    pub fn rover(
        &self,
        id: StationId,
        salt: u64,
        number: Option<usize>,
        seat: Option<Seat>,
    ) -> impl FnMut(CellSlot) -> bool {
        let mut coins = self.coins(id, salt);
        // Many may share the number after the last seat.
        let seat = seat.filter(|it| it.number < self.rule.timetable.seats);
        let has_turn = |seat: Seat, turn| match self.block.kind {
            PhaseKind::Parcels => seat.has_parcels,
            _ => seat.number == turn,
        };
        move |slot| match slot {
            CellSlot::Contest { round } => {
                number.is_some_and(|it| self.contests()[round].rover_speaks(it, coins()))
            }
            CellSlot::Poll { pair, .. } => seat.is_some_and(|it| has_turn(it, pair)),
            CellSlot::DrawnPoll { round } => {
                seat.is_some_and(|it| has_turn(it, self.polls()[round].turn))
            }
            CellSlot::Echo => false,
        }
    }

    fn contests(&self) -> &[Contest] {
        self.contests.get_or_init(|| {
            let (rounds, ceiling) = self.rule.timetable.contests(self.block).unwrap_or_default();
            let stream = Stream::of_cell(self.block, self.listener, self.salt);
            let draw = |[words @ .., _]: [u32; 4]| match self.rule.timetable.spares {
                0 => self.rule.law.draw(ceiling, words),
                _ => self.rule.law.draw_among_equals(words),
            };
            self.draws
                .words(stream)
                .filter_map(draw)
                .take(rounds)
                .collect()
        })
    }

    fn polls(&self) -> &[PollDraw] {
        self.polls.get_or_init(|| {
            let (cell, timetable) = ((self.listener, self.salt), &self.rule.timetable);
            let draws = poll_draws(self.draws, self.block, cell, timetable.spares);
            let rounds = self.block.slots as usize / timetable.colours;
            draws.take(rounds).collect()
        })
    }

    /// A station's own coins in this cell.
    fn coins(&self, id: StationId, salt: u64) -> impl FnMut() -> u32 {
        let position = (self.block.index << 16 | self.listener as u64) ^ salt.rotate_left(32);
        let stream = Stream::new(Purpose::Coin, position, id);
        let mut words = self.draws.words(stream).flatten();
        move || words.next().expect("draws never end")
    }
}
