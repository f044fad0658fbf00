//! How rows travel to the root: rovers' entries, or their votes, which are rows of no bytes. After
//! the rovers' numbers come the places for asks and batteries, and a row of no bytes for each relay that is up.
//!
//! A relay keeps every row that it hears, with how near the root anyone has sent it. Each turn goes
//! to the rows that it brings furthest. So whoever has a lost row sends it next, and no link is named.
//!
//! A row goes no further than its listener's neighbours until its number is due. Otherwise the time at
//! which it passed a stolen relay would say how far it had come. For the same reason it goes outward only
//! near the root.

use alloc::vec::Vec;

use super::archive::Ask;
use super::batteries;
use super::held::{Held, HeldRows};
use crate::fence::Index;
use crate::fence::timetable::widths::{ASKS, COUNT, EXCESS, LEN, LIST_HEAD, LOW, NUMBER};
use crate::snapshot::hash;
use crate::wire::bits::{BitReader, BitWriter, width_of};

/// In tens of metres. A row that a relay has sent counts as this much further on, so others get a turn.
const REPEAT: i32 = 10;

/// The rows that one relay holds, by rover.
#[derive(Clone)]
pub struct Gather {
    rovers: usize,
    first_station: usize,
    numbers: usize,
    rows: HeldRows,
}

/// One frame of a relay.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    /// How near the root it brings a row.
    pub front: u16,
    /// The rovers' numbers below this are due.
    pub due: usize,
    /// Whether it also takes rows that the relay has heard only from nearer the root.
    pub is_central: bool,
}

impl Gather {
    pub(super) fn of_entries(rovers: usize, stations: usize) -> Gather {
        let first_station = rovers + ASKS + batteries::places(stations);
        Gather {
            first_station,
            rovers,
            numbers: first_station + stations,
            rows: HeldRows::new(first_station + stations, rovers),
        }
    }

    pub(super) fn of_votes(rovers: usize) -> Gather {
        Gather {
            rovers,
            first_station: rovers,
            numbers: rovers,
            rows: HeldRows::new(rovers, 0),
        }
    }

    /// In ascending order of rover.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = (u16, &[u8])> {
        let rows = self.rows.range(0..self.rovers);
        Vec::from_iter(rows.map(|(rover, it)| (rover as u16, self.rows.bytes(it)))).into_iter()
    }

    /// Equal asks share a place, so they cost a few rows however many ask. The oldest keeps it.
    pub(super) fn add_ask(&mut self, ask: Ask) {
        let place = self.rovers + hash(&ask) as usize % ASKS;
        self.rows.take(place, &ask.to_bytes(), i32::MAX);
    }

    pub(super) fn asks(&self) -> impl Iterator<Item = Ask> {
        let rows = self.rows.range(self.rovers..self.rovers + ASKS);
        rows.filter_map(|it| Ask::from_bytes(self.rows.bytes(it.1)))
    }

    pub(super) fn add_level(&mut self, place: usize, level: u8) {
        self.rows
            .take(self.rovers + ASKS + place, &[level], i32::MAX);
    }

    /// One for each place, up to the last that has any.
    pub(super) fn levels(&self) -> Vec<u8> {
        let (first, mut levels) = (self.rovers + ASKS, Vec::new());
        for (number, it) in self.rows.range(first..self.first_station) {
            levels.resize(number - first, 0);
            levels.extend(self.rows.bytes(it).first());
        }
        levels
    }

    pub(super) fn add_station(&mut self, station: Index) {
        self.rows
            .take(self.first_station + usize::from(station), &[], i32::MAX);
    }

    pub(super) fn has_station(&self, station: usize) -> bool {
        self.rows.get(self.first_station + station).is_some()
    }

    /// Marks the row of a `rover`, or of a fixed `station`.
    pub(super) fn add_holder(&mut self, rover: Option<u16>, station: Option<Index>) {
        let station = station.map(|it| self.first_station + usize::from(it));
        for number in rover.map(usize::from).into_iter().chain(station) {
            self.mark(number, i32::MAX);
        }
    }

    /// The marked rovers, and after their numbers the marked fixed stations.
    pub(super) fn holders(&self) -> impl Iterator<Item = usize> {
        let numbers = self.rows.range(0..self.numbers).filter(|it| it.1.is_holder);
        numbers.map(|(it, _)| {
            if it < self.rovers {
                it
            } else {
                it - self.first_station + self.rovers
            }
        })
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
            let is_on_its_way = turn.is_central || it.rear >= turn.front.into();
            let is_due = number < turn.due || number >= self.rovers && turn.due > 0;
            is_report || is_due && is_on_its_way || number >= self.first_station
        })
    }

    /// Takes a row from the relay's own cell.
    pub(super) fn add(&mut self, rover: u16, bytes: &[u8]) {
        self.rows.take(rover.into(), bytes, i32::MAX).is_own = true;
    }

    /// The rows that go in the next frame, which has `room` bits after its head.
    fn due(&self, turn: Turn, room: usize) -> Vec<(usize, Held)> {
        let (mut count, mut sized, mut bytes) = (0, 0, 0);
        let (mut shortest, mut longest, mut marks) = (usize::MAX, 0, 0);
        let (mut least, mut greatest) = (usize::MAX, 0);
        let fitting = self.ready(turn, i32::MIN).take_while(|&(number, it)| {
            let len = usize::from(it.len);
            if number < self.first_station {
                (sized, shortest, longest) = (sized + 1, shortest.min(len), longest.max(len));
            }
            (count, bytes) = (count + 1, bytes + len);
            marks |= usize::from(it.is_holder);
            (least, greatest) = (least.min(number), greatest.max(number));
            let span = greatest + 1 - least;
            let (low, excess) = (low_bits(span, count), longest.saturating_sub(shortest));
            let numbers = count * (low as usize + 1 + marks) + ((span - count) >> low);
            numbers + 8 * bytes + sized * width_of(excess as u64) as usize <= room
        });
        fitting.map(|it| (it.0, *it.1)).collect()
    }

    pub(super) fn write(&self, turn: Turn, bits: &mut BitWriter) {
        let mut due = self.due(turn, bits.room() - LIST_HEAD as usize);
        due.sort_by_key(|it| it.0);
        let sized = due.iter().filter(|it| it.0 < self.first_station);
        let lens = sized.map(|it| u64::from(it.1.len));
        let shortest = lens.clone().min().unwrap_or(0);
        let excess = width_of(lens.max().unwrap_or(0) - shortest);
        bits.put(due.len() as u64, COUNT);
        bits.put(shortest, LEN);
        bits.put(excess.into(), EXCESS);
        let has_marks = due.iter().any(|it| it.1.is_holder);
        bits.put(has_marks.into(), 1);
        let mut next = due.first().map_or(0, |it| it.0);
        let low = low_bits(due.last().map_or(0, |it| it.0 + 1 - next), due.len());
        bits.put(next as u64, NUMBER);
        bits.put(low.into(), LOW);
        for (number, held) in due {
            bits.put_rice((number - next) as u64, low);
            bits.put(held.is_holder.into(), has_marks.into());
            next = number + 1;
            if number < self.first_station {
                let row = self.rows.bytes(&held);
                bits.put(row.len() as u64 - shortest, excess);
                row.iter().for_each(|&it| bits.put(it.into(), 8));
            }
        }
    }

    /// Notes that the relay has sent that frame, which had `room` bits after its head.
    pub(super) fn note_sent(&mut self, turn: Turn, room: usize) {
        for (number, _) in self.due(turn, room) {
            let held = self.rows.get_mut(number).expect("it is due");
            held.front = held.front.min(turn.front.into()) - REPEAT;
        }
        self.rows.tighten();
    }

    /// Takes no row to have got past this `distance`, since those that took it on may have died with it.
    pub(super) fn recall(&mut self, distance: u16) {
        let front = i32::from(distance) + 1;
        for number in 0..self.numbers {
            (self.rows.get_mut(number).into_iter()).for_each(|it| it.front = it.front.max(front));
        }
    }

    /// Writes which rows it lacks.
    pub(super) fn write_lacked(&self, bits: &mut BitWriter) {
        let mut lacked = Gather {
            rows: HeldRows::new(self.numbers, 0),
            ..*self
        };
        let numbers = (0..self.numbers).filter(|&it| self.rows.get(it).is_none());
        numbers.for_each(|it| _ = lacked.rows.take(it, &[], 0));
        lacked.write(
            Turn {
                front: 0,
                due: self.rovers,
                is_central: true,
            },
            bits,
        );
    }

    /// The rows that the sender lacks go first in the next frame.
    pub(super) fn read_lacked(&mut self, bits: &mut BitReader) -> Option<()> {
        self.read_each(bits, |gather, number, _, _| {
            (gather.rows.get_mut(number).into_iter()).for_each(|it| it.front = i32::MAX);
        })
    }

    /// Takes the frame of a relay at this `distance` from the root.
    pub(super) fn read(&mut self, distance: u16, bits: &mut BitReader) -> Option<()> {
        self.read_each(bits, |it, number, row, is_holder| {
            if is_holder || it.rows.get(number).is_none_or(|it| !it.is_holder) {
                it.rows.take(number, row, distance.into());
            }
            if is_holder {
                it.mark(number, distance.into());
            }
        })
    }

    fn read_each(
        &mut self,
        bits: &mut BitReader,
        take: impl Fn(&mut Self, usize, &[u8], bool),
    ) -> Option<()> {
        let (count, shortest) = (bits.take(COUNT) as usize, bits.take(LEN));
        let excess = LEN.min(bits.take(EXCESS) as u32);
        let has_marks = bits.take_flag();
        let (mut next, low) = (bits.take(NUMBER) as usize, bits.take(LOW) as u32);
        let mut row = Vec::new();
        for _ in 0..count {
            let number = next + bits.take_rice(low) as usize;
            let is_holder = has_marks && bits.take_flag();
            row.clear();
            if number < self.first_station {
                let len = shortest + bits.take(excess);
                bits.take_unaligned(len as usize, &mut row);
            }
            if bits.is_past_end() || number >= self.numbers {
                return None;
            }
            take(self, number, &row, is_holder);
            next = number + 1;
        }
        Some(())
    }
}

/// Of the Rice code for the gaps between so many numbers, in a `span` of them. Those that fall due together are close.
fn low_bits(span: usize, count: usize) -> u32 {
    (span / count.max(1)).clamp(1, u16::MAX.into()).ilog2()
}
