//! The endorsements or the votes, as a set that travels to the centre one window at a time.

use alloc::vec::Vec;

use crate::basics::set::StationSet;
use crate::book::Motion;
use crate::fleet::lengths::frames::COUNT_HEADER_LEN;
use crate::wire::bits::{BitReader, BitWriter};
use crate::{Fleet, StationId};

/// A vote that has yet to be sent weighs as much as so many that were sent once, and may have been lost.
const WEIGHT_OF_NEWS: u32 = 4;

#[derive(Clone)]
pub(super) struct Count {
    pub votes: StationSet,
    /// Whether the station knows that they make a quorum.
    pub is_carried: bool,
    /// The bytes of the set that one frame holds.
    window_len: usize,
    /// Those that the relay has sent, or has heard from nearer the centre.
    passed: StationSet,
    /// Those of them that it has sent twice, or has heard from there.
    safe: StationSet,
}

impl Count {
    pub fn new(stations: usize, body_len: usize) -> Self {
        let window_len = body_len - COUNT_HEADER_LEN;
        Count {
            votes: StationSet::new(stations),
            is_carried: false,
            window_len,
            passed: StationSet::new(stations),
            safe: StationSet::new(stations),
        }
    }

    pub fn add(&mut self, voter: StationId) {
        self.votes.insert(voter);
    }

    pub fn look_for_quorum(&mut self, fleet: &Fleet, motion: Option<&Motion>) {
        self.is_carried |= motion.is_some_and(|it| it.is_quorum(fleet, &self.votes));
    }

    pub fn write(&self, bits: &mut BitWriter, period: usize) {
        let window = self.next_window(period);
        bits.put(self.is_carried.into(), 1);
        bits.put(window as u64, u16::BITS - 1);
        (self.places(window)).for_each(|place| bits.put(self.votes.byte(place).into(), 8));
    }

    pub fn read(&mut self, bits: &mut BitReader, is_nearer: bool) {
        self.is_carried |= bits.take_flag();
        let window = bits.take(u16::BITS - 1) as usize;
        for place in self.places(window) {
            let byte = bits.take(8) as u8;
            self.votes.add_byte(place, byte);
            if is_nearer {
                self.passed.add_byte(place, byte);
                self.safe.add_byte(place, byte);
            }
        }
    }

    /// Notes that the relay has had its turn in `period`.
    pub fn take_turn(&mut self, period: usize) {
        for place in self.places(self.next_window(period)) {
            self.safe.add_byte(place, self.passed.byte(place));
            self.passed.add_byte(place, self.votes.byte(place));
        }
    }

    /// That with the most news, and the most that may have been lost. With neither, each that has
    /// votes in turn.
    fn next_window(&self, period: usize) -> usize {
        let news = |window| {
            let [held, passed, safe] =
                [&self.votes, &self.passed, &self.safe].map(|it| self.len_in(it, window));
            WEIGHT_OF_NEWS * (held - passed) + (passed - safe)
        };
        let windows = 0..self.votes.0.len().div_ceil(8 * self.window_len);
        let used = Vec::from_iter(windows.filter(|&it| self.len_in(&self.votes, it) > 0));
        let newest = used
            .iter()
            .filter(|&&it| news(it) > 0)
            .max_by_key(|&&it| news(it));
        newest
            .or(used.get(period % used.len().max(1)))
            .map_or(0, |&it| it)
    }

    fn len_in(&self, set: &StationSet, window: usize) -> u32 {
        let bytes = self.places(window).map(|place| set.byte(place));
        bytes.map(u8::count_ones).sum()
    }

    fn places(&self, window: usize) -> core::ops::Range<usize> {
        let first = window * self.window_len;
        first..(first + self.window_len).min(self.votes.0.len().div_ceil(8))
    }
}
