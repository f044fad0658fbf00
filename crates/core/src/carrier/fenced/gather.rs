//! How rows travel to the root: rovers' entries, or their votes, which are rows of no bytes.
//!
//! A relay keeps every row that it hears, with how near the root anyone has sent it. Each turn goes
//! to the rows that it brings furthest. So whoever has a lost row sends it next, and no link is named.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use crate::schedule::cells::widths::{COUNT, DISTANCE, LEN};
use crate::wire::bits::{BitReader, BitWriter};

/// In tens of metres. A row that a relay has sent counts as this much further on, so others get a turn.
const REPEAT: i32 = 10;

/// The rows that one relay holds, by rover.
#[derive(Clone)]
pub struct Gather {
    rovers: usize,
    rows: BTreeMap<u16, Held>,
}

#[derive(Clone)]
struct Held {
    bytes: Vec<u8>,
    /// The least distance from which it has been sent, less a little for each time that this relay has.
    front: i32,
}

impl Gather {
    pub(super) fn new(rovers: usize) -> Gather {
        let rows = BTreeMap::new();
        Gather { rovers, rows }
    }

    /// In ascending order of rover.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = (u16, &[u8])> {
        self.rows.iter().map(|(&rover, it)| (rover, &*it.bytes))
    }

    /// Takes a row from the relay's own cell.
    pub(super) fn add(&mut self, rover: u16, bytes: &[u8]) {
        self.take(rover, bytes, i32::MAX);
    }

    /// Of two copies of one rover, every relay keeps the same one's row.
    fn take(&mut self, rover: u16, bytes: &[u8], front: i32) {
        let held = self.rows.entry(rover).or_insert_with(|| Held {
            bytes: bytes.to_vec(),
            front,
        });
        held.front = held.front.min(front);
        if bytes > &*held.bytes {
            held.bytes = bytes.to_vec();
        }
    }

    /// The rovers whose rows go in the next frame, which has `room` bits after its head. Ascending.
    fn due(&self, room: usize) -> Vec<u16> {
        let mut keen = Vec::from_iter(&self.rows);
        keen.sort_by_key(|it| Reverse(it.1.front));
        let usual = keen.first().map_or(0, |it| it.1.bytes.len());
        let (mut count, mut bytes, mut is_mixed) = (0, 0, false);
        let fitting = keen.into_iter().take_while(|(_, it)| {
            (count, bytes) = (count + 1, bytes + it.bytes.len());
            is_mixed |= it.bytes.len() != usual;
            let low = self.low_bits(count);
            let numbers = count * (low as usize + 1) + ((self.rovers - count) >> low);
            numbers + 8 * bytes + usize::from(is_mixed) * count * LEN as usize <= room
        });
        let mut due = Vec::from_iter(fitting.map(|it| *it.0));
        due.sort_unstable();
        due
    }

    /// Of the Rice code for the gaps between so many rovers. With none, that is a bit for each rover.
    fn low_bits(&self, count: usize) -> u32 {
        (self.rovers / count.max(1)).max(1).ilog2()
    }

    /// Writes the frame of a relay at this `distance` from the root.
    pub(super) fn write(&self, distance: u16, bits: &mut BitWriter) {
        bits.put(distance.into(), DISTANCE);
        let due = self.due(bits.room() - (COUNT + LEN + 1) as usize);
        let rows = || due.iter().map(|it| &self.rows[it].bytes);
        let usual = rows().next().map_or(0, Vec::len);
        let is_mixed = rows().any(|it| it.len() != usual);
        bits.put(due.len() as u64, COUNT);
        bits.put(usual as u64, LEN);
        bits.put(is_mixed.into(), 1);
        let mut next = 0;
        for (&rover, row) in due.iter().zip(rows()) {
            bits.put_rice((rover - next).into(), self.low_bits(due.len()));
            next = rover + 1;
            bits.put(row.len() as u64, u32::from(is_mixed) * LEN);
            row.iter().for_each(|&it| bits.put(it.into(), 8));
        }
    }

    /// Notes that the relay has sent that frame, which had `room` bits after its head.
    pub(super) fn note_sent(&mut self, distance: u16, room: usize) {
        for rover in self.due(room) {
            let held = self.rows.get_mut(&rover).expect("it is due");
            held.front = held.front.min(distance.into()) - REPEAT;
        }
    }

    /// Writes which rovers it has no row of.
    pub(super) fn write_lacked(&self, bits: &mut BitWriter) {
        let mut lacked = Gather::new(self.rovers);
        let rovers = (0..self.rovers as u16).filter(|it| !self.rows.contains_key(it));
        rovers.for_each(|it| lacked.add(it, &[]));
        lacked.write(0, bits);
    }

    /// The rows that the sender lacks go first in the next frame.
    pub(super) fn read_lacked(&mut self, bits: &mut BitReader) -> Option<()> {
        self.read_each(bits, |gather, rover, _, _| {
            (gather.rows.entry(rover)).and_modify(|it| it.front = i32::MAX);
        })
    }

    pub(super) fn read(&mut self, bits: &mut BitReader) -> Option<()> {
        self.read_each(bits, Gather::take)
    }

    fn read_each(
        &mut self,
        bits: &mut BitReader,
        take: impl Fn(&mut Self, u16, &[u8], i32),
    ) -> Option<()> {
        let front = bits.take(DISTANCE) as i32;
        let (count, usual, is_mixed) = (bits.take(COUNT), bits.take(LEN), bits.take_flag());
        let (mut next, mut row) = (0, Vec::new());
        for _ in 0..count {
            let rover = next + bits.take_rice(self.low_bits(count as usize));
            let len = if is_mixed { bits.take(LEN) } else { usual };
            row.clear();
            row.extend((0..len).map(|_| bits.take(8) as u8));
            if bits.is_past_end() || rover >= self.rovers as u64 {
                return None;
            }
            take(self, rover as u16, &row, front);
            next = rover + 1;
        }
        Some(())
    }
}
