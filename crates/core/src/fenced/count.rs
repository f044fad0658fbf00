//! The votes, as a set that travels to the centre one window at a time.

use alloc::vec::Vec;

use super::frames::COUNT_HEADER_LEN;
use crate::StationId;
use crate::set::StationSet;
use crate::wire::bits::{BitReader, BitWriter};

#[derive(Clone)]
pub(super) struct Count {
    pub votes: StationSet,
    /// The bytes of the set that one frame holds.
    window_len: usize,
    /// For each window, how many votes it had when the relay last sent it.
    sent: Vec<u32>,
    turns: usize,
}

impl Count {
    pub fn new(stations: usize, body_len: usize) -> Self {
        let window_len = body_len - COUNT_HEADER_LEN;
        Count {
            votes: StationSet::new(stations),
            window_len,
            sent: vec![0; stations.div_ceil(8 * window_len)],
            turns: 0,
        }
    }

    pub fn add(&mut self, voter: StationId) {
        self.votes.insert(voter);
    }

    pub fn write(&self, bits: &mut BitWriter, is_decided: bool) {
        let window = self.next_window();
        bits.put(is_decided.into(), 1);
        bits.put(window as u64, u16::BITS - 1);
        (self.places(window)).for_each(|place| bits.put(self.votes.byte(place).into(), 8));
    }

    /// Returns whether the sender knows that the run is decided.
    pub fn read(&mut self, bits: &mut BitReader) -> bool {
        let (is_decided, window) = (bits.take_flag(), bits.take(u16::BITS - 1) as usize);
        for place in self.places(window) {
            self.votes.add_byte(place, bits.take(8) as u8);
        }
        is_decided
    }

    /// Notes that the relay has had a turn.
    pub fn take_turn(&mut self) {
        let window = self.next_window();
        self.sent[window] = self.votes_in(window);
        self.turns += 1;
    }

    /// That with the most news. With none, each that has votes in turn, in case a frame was lost.
    fn next_window(&self) -> usize {
        let windows = self.sent.len();
        let worth = |&window: &usize| {
            let votes = self.votes_in(window);
            (
                votes - self.sent[window],
                votes > 0,
                (window + self.turns) % windows,
            )
        };
        (0..windows)
            .max_by_key(worth)
            .expect("a roster is not empty")
    }

    fn votes_in(&self, window: usize) -> u32 {
        let bytes = self.places(window).map(|place| self.votes.byte(place));
        bytes.map(u8::count_ones).sum()
    }

    fn places(&self, window: usize) -> core::ops::Range<usize> {
        let first = window * self.window_len;
        first..(first + self.window_len).min(self.votes.0.len().div_ceil(8))
    }
}
