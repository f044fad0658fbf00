use crate::basics::set::StationSet;
use crate::wire::mix::mix;

/// Part of a sender's known-set: whole bytes of it, in an order that the frame's seed picks.
/// Entries travel in runs of ids, so a contiguous part would say little about the rest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Sample {
    /// The stations that the sample speaks of.
    pub asked: StationSet,
    /// Those of them whose entry the sender holds.
    pub held: StationSet,
    pub bytes: usize,
}

impl Sample {
    pub fn new(stations: usize) -> Self {
        Sample {
            asked: StationSet::new(stations),
            held: StationSet::new(stations),
            bytes: 0,
        }
    }

    /// Every byte of a set once, in the order of `seed`.
    pub fn order(stations: usize, seed: u64) -> impl Iterator<Item = usize> {
        let bytes = stations.div_ceil(8);
        let (cycle, draw) = (bytes.next_power_of_two(), mix(seed, u64::MAX));
        let (start, stride) = (draw as u16 as usize, (draw >> 16) as u16 as usize | 1);
        let places = (0..cycle).map(move |step| (start + step * stride) & (cycle - 1));
        places.filter(move |&place| place < bytes)
    }

    #[inline]
    pub fn add(&mut self, place: usize, held: u8) {
        self.asked.add_byte(place, u8::MAX);
        self.held.add_byte(place, held);
        self.bytes += 1;
    }
}
