//! Where a law's luck comes from. A station's is keyed, and a proof's takes every outcome in turn.

use crate::fence::Index;
use crate::fence::timetable::{Law, RandomStream, Round};
use crate::{Draws, Slot};

/// The draws of each cell in which a station may call or speak.
pub trait CellDraws {
    /// None for a cell whose key it lacks.
    fn of(&self, listener: Index) -> Option<&Draws>;

    /// A slot's round in the cell of the start of `listener` that has this `salt`. All in the cell draw
    /// the same, so a player of many stations may remember it.
    fn round(&self, law: &Law, slot: Slot, listener: Index, salt: u64) -> Option<Round> {
        let mut random_stream =
            KeyedStream::new(self.of(listener)?, slot, StreamOwner::Cell(listener), salt);
        Some(law.round(&mut random_stream))
    }
}

/// One key for all cells.
impl CellDraws for Draws {
    fn of(&self, _: Index) -> Option<&Draws> {
        Some(self)
    }
}

/// Whose random stream it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamOwner {
    /// All in the cell of this listener, who draw alike.
    Cell(Index),
    /// The rover with this number, alone.
    Rover(u16),
}

/// The random stream of one slot. It follows from the run's key, and from the salt of the start of the
/// listener or the rover, so it never repeats whatever becomes of its clock and its disk.
pub struct KeyedStream<'a> {
    draws: &'a Draws,
    counter: u128,
    /// A round takes about eight words, and a call of the cipher costs more than its blocks.
    bits: [[u8; 16]; 4],
    used: usize,
}

impl<'a> KeyedStream<'a> {
    /// No two slots, owners or salts share a draw.
    pub fn new(draws: &'a Draws, slot: Slot, stream_owner: StreamOwner, salt: u64) -> Self {
        let stream_owner = match stream_owner {
            StreamOwner::Cell(listener) => u128::from(listener) << 1,
            StreamOwner::Rover(number) => u128::from(number) << 1 | 1,
        };
        assert!(slot <= u32::MAX.into(), "a run has fewer slots");
        KeyedStream {
            draws,
            counter: u128::from(salt) << 64 | u128::from(slot) << 32 | stream_owner << 15,
            bits: Default::default(),
            used: 0,
        }
    }

    fn word(&mut self) -> u64 {
        let nth = self.used % 8;
        if nth == 0 {
            let first = self.counter + self.used as u128 / 2;
            self.bits = core::array::from_fn(|it| (first + it as u128).to_le_bytes());
            self.draws.resolve(&mut self.bits);
        }
        self.used += 1;
        u64::from_le_bytes(self.bits.as_flattened().as_chunks().0[nth])
    }
}

impl RandomStream for KeyedStream<'_> {
    fn below(&mut self, count: u32) -> u32 {
        ((u128::from(self.word()) * u128::from(count)) >> 64) as u32
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.fraction() < probability
    }

    fn fraction(&mut self) -> f64 {
        (self.word() >> 11) as f64 / (1u64 << 53) as f64
    }
}
