//! How the rovers' entries travel to the root, as rows. After the
//! rovers' numbers come the places for asks and batteries, and a row of no bytes for each relay that is up.
//!
//! A relay keeps every row that it hears, with how near the root anyone has sent it. Each turn goes
//! to the rows that it brings furthest. So whoever has a lost row sends it next, and no link is named.
//!
//! A row goes no further than its listener's neighbours until its number is due. Otherwise the time at
//! which it passed a stolen relay would say how far it had come. For the same reason it goes outward only
//! near the root.

use alloc::vec::Vec;

use super::held::{Held, HeldRows};
use crate::Run;
use crate::fence::Index;
use crate::fence::frames::{ASKS, Ask, Format, ListSize, Row, RowList, RowNumbers};
use crate::snapshot::hash;
use crate::wire::mix::mix;

/// In tens of metres. A row that a relay has sent counts as this much further on, so others get a turn.
const REPEAT: i32 = 10;

/// The rows that one relay holds, by rover.
#[derive(Clone)]
pub struct Gather {
    numbers: RowNumbers,
    rows: HeldRows,
}

/// One frame of a relay.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    /// How near the root it brings a row.
    pub front: u16,
    /// So many of the rovers' numbers are due, in the run's order.
    pub due: usize,
    /// Whether it also takes rows that the relay has heard only from nearer the root.
    pub is_central: bool,
}

impl Gather {
    pub(super) fn new(format: &Format, run: Run) -> Gather {
        let numbers = RowNumbers::of(format);
        let first = mix(0, run) as u32 as usize % numbers.rovers;
        let rows = HeldRows::new(numbers.end, numbers.rovers, first);
        Gather { numbers, rows }
    }

    /// In ascending order of rover.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = (u16, &[u8])> {
        let rows = self.rows.range(0..self.numbers.rovers);
        Vec::from_iter(rows.map(|(rover, it)| (rover as u16, self.rows.bytes(it)))).into_iter()
    }

    /// Whether the row of `rover` is from the relay's own cell.
    pub(super) fn is_own(&self, rover: u16) -> bool {
        self.rows.get(rover.into()).is_some_and(|it| it.is_own)
    }

    /// Equal asks share a place, so they cost a few rows however many ask. The oldest keeps it.
    pub(super) fn add_ask(&mut self, ask: Ask) {
        let place = self.numbers.rovers + hash(&ask) as usize % ASKS;
        self.rows.take(place, &ask.to_bytes(), i32::MAX);
    }

    pub(super) fn asks(&self) -> impl Iterator<Item = Ask> {
        let rows = self
            .rows
            .range(self.numbers.rovers..self.numbers.rovers + ASKS);
        rows.filter_map(|(_, it)| Ask::from_bytes(self.rows.bytes(it)))
    }

    pub(super) fn add_level(&mut self, place: usize, level: u8) {
        self.rows
            .take(self.numbers.rovers + ASKS + place, &[level], i32::MAX);
    }

    /// One for each place, up to the last that has any.
    pub(super) fn levels(&self) -> Vec<u8> {
        let (first, mut levels) = (self.numbers.rovers + ASKS, Vec::new());
        for (number, it) in self.rows.range(first..self.numbers.first_station) {
            levels.resize(number - first, 0);
            levels.extend(self.rows.bytes(it).first());
        }
        levels
    }

    pub(super) fn add_station(&mut self, station: Index) {
        self.rows.take(
            self.numbers.first_station + usize::from(station),
            &[],
            i32::MAX,
        );
    }

    pub(super) fn has_station(&self, station: usize) -> bool {
        self.rows
            .get(self.numbers.first_station + station)
            .is_some()
    }

    /// Marks the row of a `rover` that holds the root's announcement.
    pub(super) fn add_holder(&mut self, rover: u16) {
        self.mark(rover.into(), i32::MAX);
    }

    /// For another root, which has another announcement.
    pub(super) fn forget_holders(&mut self) {
        for rover in 0..self.numbers.rovers {
            (self.rows.get_mut(rover).into_iter()).for_each(|it| it.is_holder = false);
        }
    }

    pub(super) fn holders(&self) -> impl Iterator<Item = usize> {
        let rows = self.rows.range(0..self.numbers.rovers);
        rows.filter_map(|(rover, it)| it.is_holder.then_some(rover))
    }

    /// The row has not got past this `distance` with its mark.
    fn mark(&mut self, number: usize, front: i32) {
        if let Some(it) = self.rows.get_mut(number).filter(|it| !it.is_holder) {
            (it.is_holder, it.front) = (true, front);
        }
    }

    /// Whether it has a row for this `turn` that nobody has sent from as near the root.
    pub(super) fn has_news(&self, turn: Turn) -> bool {
        self.ready(turn, turn.front.into()).next().is_some()
    }

    fn ready(&self, turn: Turn, beyond: i32) -> impl Iterator<Item = (usize, &Held)> {
        self.rows.farthest_first(beyond, move |number, it| {
            let is_report = it.front == i32::MAX || it.is_own && turn.front == u16::MAX;
            // A battery's level may go outward, since its station's place is public.
            let is_level = number >= self.numbers.rovers + ASKS;
            let is_on_its_way = turn.is_central || is_level || it.rear >= turn.front.into();
            let is_due =
                self.rows.place(number) < turn.due || number >= self.numbers.rovers && turn.due > 0;
            is_report || is_due && is_on_its_way || number >= self.numbers.first_station
        })
    }

    /// Takes a row from the relay's own cell.
    pub(super) fn add(&mut self, rover: u16, bytes: &[u8]) {
        self.rows.take(rover.into(), bytes, i32::MAX).is_own = true;
    }

    /// The rows that go in the next frame, which has `room` bits for them.
    fn due(&self, turn: Turn, room: usize) -> Vec<Row<'_>> {
        let mut size = ListSize::new(self.numbers);
        let rows = self.ready(turn, i32::MIN).map(|(number, it)| Row {
            number,
            is_holder: it.is_holder,
            bytes: self.rows.bytes(it),
        });
        let mut due = Vec::with_capacity(room / 32);
        due.extend(rows.take_while(|&row| size.add(row) <= room));
        due
    }

    /// The same as they are sent.
    pub(super) fn list(&self, turn: Turn, room: usize) -> RowList {
        let mut due = self.due(turn, room);
        due.sort_unstable_by_key(|it| it.number);
        due.into_iter().collect()
    }

    /// Notes that the relay has sent that list.
    pub(super) fn note_sent(&mut self, turn: Turn, room: usize) {
        for number in Vec::from_iter(self.due(turn, room).iter().map(|it| it.number)) {
            let held = self.rows.get_mut(number).expect("it is due");
            held.front = held.front.min(turn.front.into()) - REPEAT;
        }
        self.rows.tighten();
    }

    /// Takes no row to have got past this `distance`, since those that took it on may have died with it.
    pub(super) fn recall(&mut self, distance: u16) {
        let front = i32::from(distance) + 1;
        for number in 0..self.numbers.end {
            (self.rows.get_mut(number).into_iter()).for_each(|it| it.front = it.front.max(front));
        }
    }

    /// The first of the rows that it lacks, in the `nth` of so many `parts`.
    pub(super) fn lacked(&self, (nth, parts): (usize, usize), room: usize) -> RowList {
        let mut size = ListSize::new(self.numbers);
        let [first, end] = [nth, nth + 1].map(|it| self.numbers.end * it / parts);
        let numbers = (first..end).filter(|&it| self.rows.get(it).is_none());
        let rows = numbers.map(|number| Row {
            number,
            is_holder: false,
            bytes: &[],
        });
        rows.take_while(|&row| size.add(row) <= room).collect()
    }

    /// The rows that the pooler at this `place` lacks go next, after those of likelier proposers.
    pub(super) fn hear_lacked(&mut self, place: usize, lacked: &RowList) {
        let front = i32::MAX - place as i32;
        for row in lacked.iter() {
            (self.rows.get_mut(row.number).into_iter())
                .for_each(|it| it.front = it.front.max(front));
        }
    }

    /// Takes the list of a relay at this `distance` from the root.
    pub(super) fn hear(&mut self, distance: u16, list: &RowList) {
        for row in list.iter() {
            if row.is_holder || self.rows.get(row.number).is_none_or(|it| !it.is_holder) {
                self.rows.take(row.number, row.bytes, distance.into());
            }
            if row.is_holder {
                self.mark(row.number, distance.into());
            }
        }
    }
}
