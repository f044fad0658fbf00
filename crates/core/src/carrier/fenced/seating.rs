//! A listener's seats. Two rovers in one seat would show on the air, so one start of a listener gives
//! each seat once, and a rover's seat holds only under that start's salt.

use alloc::vec::Vec;

use super::Sign;
use crate::schedule::cells::widths::{ECHOED, SEAT};
use crate::wire::bits::{BitReader, BitWriter};

#[derive(Clone)]
pub(super) struct Seating {
    seats: usize,
    /// In the order of their seats, each with its echoes since it was last heard.
    guests: Vec<(Sign, u32)>,
}

impl Seating {
    pub fn new(seats: usize) -> Seating {
        let guests = Vec::new();
        Seating { seats, guests }
    }

    /// The seats that it has given.
    pub fn given(&self) -> usize {
        self.guests.len().min(self.seats)
    }

    pub fn hear(&mut self, sign: Sign) {
        match self.guests.iter_mut().find(|it| it.0 == sign) {
            Some(known) => known.1 = 0,
            None => self.guests.push((sign, 0)),
        }
    }

    /// All who come after the seats are gone share the next number, which no poll has.
    pub fn write_echo(&self, bits: &mut BitWriter) {
        for place in self.due() {
            bits.put(place.min(self.seats) as u64 + 1, SEAT);
            self.guests[place].0.write(bits);
        }
    }

    pub fn note_echoed(&mut self) {
        self.due().into_iter().for_each(|it| self.guests[it].1 += 1);
    }

    fn due(&self) -> Vec<usize> {
        let mut places = Vec::from_iter(0..self.guests.len());
        places.sort_by_key(|&it| self.guests[it].1);
        places.truncate(ECHOED as usize);
        places
    }
}

/// The rovers that an echo names, each with its seat.
pub(super) fn read_echo(bits: &mut BitReader) -> impl Iterator<Item = (Sign, usize)> {
    core::iter::from_fn(|| {
        let seat = (bits.take(SEAT) as usize).checked_sub(1)?;
        Some((Sign::read(bits), seat))
    })
}
