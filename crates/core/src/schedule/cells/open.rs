//! Who speaks in which slots of an open cell. The stations' planners ask it, and so does the audit.

use alloc::vec::Vec;
use core::cell::OnceCell;

use super::cues::Seat;
use crate::fleet::contest::{Contest, ContestLaw};
use crate::schedule::draws::{Draws, Purpose, Stream};
use crate::{Block, CellSlot, PhaseKind, Role, StationId, Timetable};

/// The rule of one fleet's cells.
#[derive(Clone)]
pub struct CellRule {
    timetable: Timetable,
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
}

impl CellRule {
    /// The rule for a class of so many [rovers](crate::Class::rovers).
    pub fn new(timetable: Timetable, rovers: usize) -> Self {
        let law = ContestLaw::new(rovers);
        CellRule { timetable, law }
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
        }
    }
}

impl OpenCell<'_> {
    /// Says whether the listener, station `id`, calls. It is asked of each of the cell's slots in turn.
    pub fn listener(&self, id: StationId) -> impl FnMut(CellSlot) -> bool {
        let (mut coins, mut own_half) = (self.coins(id, self.salt), 0);
        move |slot| match slot {
            CellSlot::Contest { round } => self.contests()[round].listener_speaks(),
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
        move |slot| match slot {
            CellSlot::Contest { round } => {
                number.is_some_and(|it| self.contests()[round].rover_speaks(it, coins()))
            }
            CellSlot::Poll { pair, .. } => seat.is_some_and(|seat| match self.block.kind {
                PhaseKind::Parcels => seat.has_parcels,
                _ => seat.number == pair,
            }),
            CellSlot::Echo => false,
        }
    }

    fn contests(&self) -> &[Contest] {
        self.contests.get_or_init(|| {
            let (rounds, ceiling) = self.rule.timetable.contests(self.block).unwrap_or_default();
            let position = self.block.index ^ self.salt.rotate_left(32);
            let stream = Stream::new(Purpose::Level, position, self.listener as StationId);
            let draw = |[words @ .., _]: [u32; 4]| self.rule.law.draw(ceiling, words);
            self.draws
                .words(stream)
                .filter_map(draw)
                .take(rounds)
                .collect()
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
