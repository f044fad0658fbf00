//! A listener's seats. Two rovers in one seat would show on the air, so one start of a listener gives
//! each seat once, and its parcels once. A rover's seat holds only under that start's salt.

use alloc::vec::Vec;

use super::Sign;
use crate::cells::widths::{ECHOED, seat};
use crate::wire::bits::{BitReader, BitWriter};

#[derive(Clone, Hash)]
pub(super) struct Seating {
    seats: usize,
    /// In the order of their seats.
    guests: Vec<Seated>,
    granted: Option<usize>,
}

#[derive(Clone, Hash)]
struct Seated {
    sign: Sign,
    /// How much it wants the parcels.
    urgency: u8,
    /// Since it was last heard.
    echoes: u32,
}

/// What a listener tells its cell after each contest.
pub(super) struct Echo {
    /// Whether rovers that have a seat elsewhere may seek one here too.
    pub has_room: bool,
    /// The seat that has the parcels.
    pub granted: Option<usize>,
    /// Whether another seat wanted them as much.
    pub is_contested: bool,
    pub seated: Vec<(Sign, usize)>,
}

impl Seating {
    pub fn new(seats: usize) -> Seating {
        Seating {
            seats,
            guests: Vec::new(),
            granted: None,
        }
    }

    /// The seats that it has given.
    pub fn given(&self) -> usize {
        self.guests.len().min(self.seats)
    }

    pub fn hear(&mut self, sign: Sign, urgency: u8) {
        match self.guests.iter_mut().find(|it| it.sign == sign) {
            Some(known) => known.echoes = 0,
            None => self.guests.push(Seated {
                sign,
                urgency,
                echoes: 0,
            }),
        }
    }

    /// Gives the parcels to the seat that wants them most, unless it has given them.
    pub fn grant(&mut self) {
        let keen = (0..self.given()).filter(|&it| self.guests[it].urgency > 0);
        let keenest = keen.rev().max_by_key(|&it| self.guests[it].urgency);
        self.granted = self.granted.or(keenest);
    }

    /// All who come after the seats are gone share the next number, which no poll has.
    pub fn write_echo(&self, has_room: bool, bits: &mut BitWriter) {
        let width = seat(self.seats);
        bits.put(has_room.into(), 1);
        bits.put(self.granted.map_or(0, |it| it as u64 + 1), width);
        bits.put(self.is_contested().into(), 1);
        for place in self.due() {
            bits.put(place.min(self.seats) as u64 + 1, width);
            self.guests[place].sign.write(bits);
        }
    }

    pub fn note_echoed(&mut self) {
        (self.due().into_iter()).for_each(|it| self.guests[it].echoes += 1);
    }

    fn is_contested(&self) -> bool {
        let urgency = self.granted.map(|it| self.guests[it].urgency);
        let rivals = self.guests.iter().filter(|it| Some(it.urgency) == urgency);
        rivals.count() > 1
    }

    fn due(&self) -> Vec<usize> {
        let mut places = Vec::from_iter(0..self.guests.len());
        places.sort_by_key(|&it| self.guests[it].echoes);
        places.truncate(ECHOED as usize);
        places
    }
}

impl Echo {
    pub fn read(seats: usize, bits: &mut BitReader) -> Echo {
        let take_seat = |bits: &mut BitReader| (bits.take(seat(seats)) as usize).checked_sub(1);
        Echo {
            has_room: bits.take_flag(),
            granted: take_seat(bits),
            is_contested: bits.take_flag(),
            seated: Vec::from_iter(core::iter::from_fn(|| {
                let seat = take_seat(bits)?;
                Some((Sign::read(bits), seat))
            })),
        }
    }
}

/// A rover that has missed the last echo still takes the parcels for its own.
#[test]
fn parcels_stay_with_the_seat_that_they_were_given_to() {
    let mut seating = Seating::new(2);
    for number in [0, 1] {
        seating.hear(Sign::new(number, 2, 0), 1 + number as u8);
        seating.grant();
        assert_eq!(seating.granted, Some(0), "guard: parcels for a second seat");
    }
}
