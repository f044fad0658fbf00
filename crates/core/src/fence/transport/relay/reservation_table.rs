//! A listener's reservations. Two rovers in one reservation would show on the air, so one start of a listener gives
//! each reservation once, and its blobs once. A rover's reservation holds only under that start's salt.

use alloc::vec::Vec;

use crate::fence::frames::{Admission, ECHOED, Echo, Sign};

#[derive(Clone, Hash)]
pub(super) struct ReservationTable {
    reservations: usize,
    /// In the order of their reservations.
    admitted: Vec<Admitted>,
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

impl ReservationTable {
    pub fn new(reservations: usize) -> ReservationTable {
        ReservationTable {
            reservations,
            admitted: Vec::new(),
            granted: None,
        }
    }

    /// The reservations that it has given.
    pub fn given(&self) -> usize {
        self.admitted.len().min(self.reservations)
    }

    pub fn hear(&mut self, sign: Sign, urgency: u8) {
        match self.admitted.iter_mut().find(|it| it.sign == sign) {
            Some(known) => known.echoes = 0,
            None => self.admitted.push(Admitted {
                sign,
                urgency,
                echoes: 0,
            }),
        }
    }

    /// Gives the blobs to the reservation that wants them most, unless it has given them.
    pub fn grant(&mut self) {
        let keen = (0..self.given()).filter(|&it| self.admitted[it].urgency > 0);
        let keenest = keen.rev().max_by_key(|&it| self.admitted[it].urgency);
        self.granted = self.granted.or(keenest);
    }

    pub fn echo(&self, oldest_ask: [u8; 3], has_room: bool) -> Echo {
        let admission = |place: usize| Admission {
            reservation: place.min(self.reservations),
            rover: self.admitted[place].sign,
        };
        Echo {
            oldest_ask,
            has_room,
            granted: self.granted,
            admitted: self.due().into_iter().map(admission).collect(),
        }
    }

    pub fn note_echoed(&mut self) {
        (self.due().into_iter()).for_each(|it| self.admitted[it].echoes += 1);
    }

    fn due(&self) -> Vec<usize> {
        let mut places = Vec::from_iter(0..self.admitted.len());
        places.sort_by_key(|&it| self.admitted[it].echoes);
        places.truncate(ECHOED);
        places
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
