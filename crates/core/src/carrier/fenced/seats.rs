//! Seats: how a listener tells a rover that its entry has arrived, and where it may speak next.
//!
//! Two rovers in one seat would show on the air, so a seat is given once in a run, by a listener
//! that has been up since the run began.

#![allow(missing_docs, reason = "it is public for the audit alone")]

use alloc::vec::Vec;

use super::ages::Ask;
use crate::book::Entry;
use crate::{Seat, StationId, Timetable};

/// A cell that has given out more seats is crowded, and nobody near it seeks a second until the
/// crowd has had time for its first.
const QUIET_SEATS: usize = 8;

/// A listener is taken to be dead once so many of its echoes in a row are missing. One alone might
/// be lost, and a camp has no room for all who would then contend again.
const MISSED_ECHOES: u64 = 2;

/// Starts every frame: the sender's id, and some bits of its start's salt. The slot is the nonce, so
/// without it two senders in one slot could be seen to say the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sign {
    pub id: StationId,
    pub salt: u32,
}

/// Why a rover asks for a cell's parcels, from the least pressing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    /// For a decision that no listener in range has.
    Idle = 1,
    /// For orders, or an answer to an announcement.
    Orders,
    /// For a book or an announcement that the fence lacks.
    Urgent,
}

/// What a rover says in a contest.
#[derive(Clone, Copy)]
pub(super) struct Request {
    pub entry: Entry,
    pub want: Option<Want>,
    /// The decisions that it asks for.
    pub missed: Ask,
}

pub struct Echo {
    /// The seat that has the cell's parcels.
    pub parcels: Option<usize>,
    pub seated: Vec<(Sign, usize)>,
}

/// A listener's side.
#[derive(Clone, Default)]
pub struct Seating {
    guests: Vec<Guest>,
    parcels: Option<usize>,
}

#[derive(Clone)]
struct Guest {
    sign: Sign,
    /// Since it was last heard, and so last known to have missed its echo.
    echoes: u32,
    /// Its want, and its bid for the parcels.
    claim: Option<(Want, u32)>,
}

impl Seating {
    pub fn hear(&mut self, sign: Sign, claim: Option<(Want, u32)>) {
        let guest = Guest {
            sign,
            echoes: 0,
            claim,
        };
        match self.guests.iter_mut().find(|it| it.sign == sign) {
            Some(known) => *known = guest,
            None => self.guests.push(guest),
        }
    }

    /// All who come after the seats are gone share the next number, which no poll has.
    pub fn echo(&self, timetable: &Timetable) -> Echo {
        let seat = |place: usize| (self.guests[place].sign, place.min(timetable.seats));
        Echo {
            parcels: self.parcels,
            seated: self.due(timetable).into_iter().map(seat).collect(),
        }
    }

    /// Notes that [`Self::echo`] has gone out.
    pub fn echoed(&mut self, timetable: &Timetable) {
        for place in self.due(timetable) {
            self.guests[place].echoes += 1;
        }
    }

    /// Gives the parcels to the most pressing claim, unless they have been given. Of equal bids it takes
    /// the one that the root will want.
    pub fn grant_parcels(&mut self, timetable: &Timetable) {
        let claims = self.guests.iter().take(timetable.seats).enumerate();
        let best = claims
            .filter_map(|(place, it)| Some((it.claim?, it.sign.id, place)))
            .max();
        self.parcels = self.parcels.or(best.map(|it| it.2));
    }

    fn due(&self, timetable: &Timetable) -> Vec<usize> {
        let mut places = Vec::from_iter(0..self.guests.len());
        places.sort_by_key(|&place| self.guests[place].echoes);
        places.truncate(timetable.echo_room());
        places
    }
}

/// A rover's side.
#[derive(Clone, Default)]
pub struct Seats {
    pub seats: Vec<Seat>,
    /// Whether a listener has seated another start under this rover's id.
    pub has_heard_clone: bool,
    /// The last block with an echo from the listener of any of its seats.
    last_echo: Option<u64>,
    /// Whether some cell in reach has given out many seats.
    is_crowded: bool,
    /// Whether it seeks a seat in every cell, and not just two.
    seeks_all: bool,
}

impl Seats {
    /// For one of so many `rovers`. Where a cell has time to seat them all, one camp may hold the
    /// quorum, and any one of its cells may be the last that is left.
    pub fn new(timetable: &Timetable, rovers: usize) -> Self {
        Seats {
            seeks_all: timetable.seats >= rovers,
            ..Seats::default()
        }
    }

    /// Whether the rover offers its entry in `block`. A listener may fail before it passes an entry on,
    /// so the rover seeks a second, and another if its own fall silent.
    pub fn seeks_one(&self, timetable: &Timetable, block: u64) -> bool {
        let has_listener = self.last_echo.is_some_and(|it| block <= it + MISSED_ECHOES);
        let is_polled = self.seats.iter().any(|it| it.number < timetable.seats);
        let has_time = !self.is_crowded || block >= timetable.second_pass();
        !has_listener || !is_polled || (has_time && (self.seeks_all || self.seats.len() < 2))
    }

    /// Its seat in the cell of `listener`.
    pub fn at(&self, listener: usize) -> Option<Seat> {
        self.seats
            .iter()
            .find(|it| it.listener == listener)
            .copied()
    }

    pub fn hear(&mut self, own: Sign, block: u64, listener: usize, echo: &Echo) {
        self.is_crowded |= echo.seated.iter().any(|it| it.1 >= QUIET_SEATS);
        for &(sign, number) in echo.seated.iter().filter(|it| it.0.id == own.id) {
            if sign != own {
                self.has_heard_clone = true;
            } else if self.at(listener).is_none() {
                self.seats.push(Seat {
                    listener,
                    number,
                    has_parcels: false,
                });
            }
        }
        for seat in self.seats.iter_mut().filter(|it| it.listener == listener) {
            seat.has_parcels |= echo.parcels == Some(seat.number);
            self.last_echo = Some(block);
        }
    }
}
