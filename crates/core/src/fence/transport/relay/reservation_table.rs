//! A listener's reservations. Two rovers in one reservation would show on the air, so one start of a listener gives
//! each reservation once, and its blobs once. A rover's reservation holds only under that start's salt.

use alloc::vec::Vec;

use super::super::grant;
use crate::chain::Version;
use crate::fence::frames::{Admission, ECHOED, Sign};

#[derive(Clone, Hash)]
pub(super) struct ReservationTable {
    reservations: usize,
    /// In the order of their reservations.
    admitted: Vec<Admitted>,
    granted: Vec<usize>,
}

#[derive(Clone, Hash)]
struct Admitted {
    sign: Sign,
    want: Want,
    /// Since it was last heard.
    echoes: u32,
}

/// What a rover wants the blobs for.
#[derive(Clone, Copy, Default, Hash)]
pub(super) struct Want {
    pub urgency: u8,
    pub announces: bool,
    /// The one that it would bring.
    pub snapshot: Option<Version>,
}

impl ReservationTable {
    pub fn new(reservations: usize) -> ReservationTable {
        ReservationTable {
            reservations,
            admitted: Vec::new(),
            granted: Vec::new(),
        }
    }

    /// The reservations that it has given.
    pub fn given(&self) -> usize {
        self.admitted.len().min(self.reservations)
    }

    /// All that it has admitted, the earliest first.
    pub fn rovers(&self) -> impl Iterator<Item = Sign> {
        self.admitted.iter().map(|it| it.sign)
    }

    /// Admits a rover that has been told so before.
    pub fn expect(&mut self, sign: Sign) {
        self.admitted.push(Admitted {
            sign,
            want: Want::default(),
            echoes: 1,
        });
    }

    pub fn hear(&mut self, sign: Sign, want: Want) {
        match self.admitted.iter_mut().find(|it| it.sign == sign) {
            Some(known) => known.echoes = 0,
            None => self.admitted.push(Admitted {
                sign,
                want,
                echoes: 0,
            }),
        }
    }

    /// Gives out the blobs in a cycle of up to so many `turns`, unless it has given them.
    pub fn grant(&mut self, turns: usize) {
        if self.granted.is_empty() {
            let given = &self.admitted[..self.given()];
            // The acceptors can build on no snapshot while an entry names a newer one.
            let newest = given.iter().filter_map(|it| it.want.snapshot).max();
            let urgency = |it: &Admitted| match it.want.snapshot {
                Some(own) if Some(own) < newest => 0,
                _ => it.want.urgency,
            };
            let urgencies = Vec::from_iter(given.iter().map(urgency));
            let announcer = given.iter().position(|it| it.want.announces);
            self.granted = grant::cycle(&urgencies, announcer, turns);
        }
    }

    /// The reservation that has each turn of the blobs.
    pub fn granted(&self) -> &[usize] {
        &self.granted
    }

    /// Those that the next echo names.
    pub fn admissions(&self) -> Vec<Admission> {
        let admission = |place: usize| Admission {
            reservation: place.min(self.reservations),
            rover: self.admitted[place].sign,
        };
        self.due().into_iter().map(admission).collect()
    }

    pub fn note_echoed(&mut self) {
        (self.due().into_iter()).for_each(|it| self.admitted[it].echoes += 1);
    }

    fn due(&self) -> Vec<usize> {
        let mut places = Vec::from_iter(0..self.admitted.len());
        places.sort_by_key(|&it| (!self.admitted[it].want.announces, self.admitted[it].echoes));
        places.truncate(ECHOED);
        places
    }
}

/// A rover that has missed the last echo still takes the blobs for its own.
#[test]
fn blobs_stay_with_the_reservation_that_they_were_given_to() {
    let mut reservation_table = ReservationTable::new(2);
    for number in [0, 1] {
        let want = Want {
            urgency: 1 + number as u8,
            ..Want::default()
        };
        reservation_table.hear(Sign::new(number, 2, 0), want);
        reservation_table.grant(1);
        assert_eq!(
            reservation_table.granted,
            [0],
            "guard: blobs for a second reservation"
        );
    }
}
