//! A listener's reservations. Two rovers in one reservation would show on the air, so one start of a listener gives
//! each reservation once, and its blobs once. A rover's reservation holds only under that start's salt.

use alloc::vec::Vec;

use super::Sign;
use crate::fence::timetable::widths::{ECHOED, reservation};
use crate::wire::bits::{BitReader, BitWriter};

#[derive(Clone, Hash)]
pub(super) struct ReservationTable {
    reservations: usize,
    /// In the order of their reservations.
    rover_schedulers: Vec<Admitted>,
    granted: Option<usize>,
}

#[derive(Clone, Hash)]
struct Admitted {
    sign: Sign,
    /// How much it wants the blobs.
    urgency: u8,
    /// Since it was last heard.
    echoes: u32,
}

/// What a listener tells its cell after each contest.
pub(super) struct Echo {
    /// Whether rovers that have a reservation elsewhere may seek one here too.
    pub has_room: bool,
    /// The reservation that has the blobs.
    pub granted: Option<usize>,
    /// Whether another reservation wanted them as much.
    pub is_contested: bool,
    pub admitted: Vec<(Sign, usize)>,
}

impl ReservationTable {
    pub fn new(reservations: usize) -> ReservationTable {
        ReservationTable {
            reservations,
            rover_schedulers: Vec::new(),
            granted: None,
        }
    }

    /// The reservations that it has given.
    pub fn given(&self) -> usize {
        self.rover_schedulers.len().min(self.reservations)
    }

    pub fn hear(&mut self, sign: Sign, urgency: u8) {
        match self.rover_schedulers.iter_mut().find(|it| it.sign == sign) {
            Some(known) => known.echoes = 0,
            None => self.rover_schedulers.push(Admitted {
                sign,
                urgency,
                echoes: 0,
            }),
        }
    }

    /// Gives the blobs to the reservation that wants them most, unless it has given them.
    pub fn grant(&mut self) {
        let keen = (0..self.given()).filter(|&it| self.rover_schedulers[it].urgency > 0);
        let keenest = keen
            .rev()
            .max_by_key(|&it| self.rover_schedulers[it].urgency);
        self.granted = self.granted.or(keenest);
    }

    /// All who come after the reservations are gone share the next number, which no poll has.
    pub fn write_echo(&self, has_room: bool, bits: &mut BitWriter) {
        let width = reservation(self.reservations);
        bits.put(has_room.into(), 1);
        bits.put(self.granted.map_or(0, |it| it as u64 + 1), width);
        bits.put(self.is_contested().into(), 1);
        for place in self.due() {
            bits.put(place.min(self.reservations) as u64 + 1, width);
            self.rover_schedulers[place].sign.write(bits);
        }
    }

    pub fn note_echoed(&mut self) {
        (self.due().into_iter()).for_each(|it| self.rover_schedulers[it].echoes += 1);
    }

    fn is_contested(&self) -> bool {
        let urgency = self.granted.map(|it| self.rover_schedulers[it].urgency);
        let rivals = self
            .rover_schedulers
            .iter()
            .filter(|it| Some(it.urgency) == urgency);
        rivals.count() > 1
    }

    fn due(&self) -> Vec<usize> {
        let mut places = Vec::from_iter(0..self.rover_schedulers.len());
        places.sort_by_key(|&it| self.rover_schedulers[it].echoes);
        places.truncate(ECHOED as usize);
        places
    }
}

impl Echo {
    pub fn read(reservations: usize, bits: &mut BitReader) -> Echo {
        let take_reservation =
            |bits: &mut BitReader| (bits.take(reservation(reservations)) as usize).checked_sub(1);
        Echo {
            has_room: bits.take_flag(),
            granted: take_reservation(bits),
            is_contested: bits.take_flag(),
            admitted: Vec::from_iter(core::iter::from_fn(|| {
                let reservation = take_reservation(bits)?;
                Some((Sign::read(bits), reservation))
            })),
        }
    }
}

/// A rover that has missed the last echo still takes the blobs for its own.
#[test]
fn blobs_stay_with_the_reservation_that_they_were_given_to() {
    let mut reservation_table = ReservationTable::new(2);
    for number in [0, 1] {
        reservation_table.hear(Sign::new(number, 2, 0), 1 + number as u8);
        reservation_table.grant();
        assert_eq!(
            reservation_table.granted,
            Some(0),
            "guard: blobs for a second reservation"
        );
    }
}
