//! The words by which a packet radio finds the start of a frame.
//!
//! Hiding does not rest on them: a software radio reads each off the air.

use serde::{Deserialize, Serialize};

use crate::wire::mix::mix;
use crate::{Keys, Slot, Timing};

/// The most that a word may match another by, in bits that agree less bits that differ.
const MOST_CORRELATION: u32 = 8;

/// The sync words of one run. They follow from its key and the slot, so every station has the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncWords {
    /// It serves nothing else, so a modem may hold it.
    key: [u8; 32],
    beacon: Option<u32>,
}

impl SyncWords {
    /// Those of the run that `keys` are at, with the word [of the beacon](Self::of_beacon) if the fleet
    /// has one.
    pub fn new(keys: &Keys, beacon: Option<u32>) -> Self {
        let key = keys.sync_key().0;
        SyncWords { key, beacon }
    }

    /// The beacon has one word for as long as its [`Courier`](crate::Courier)'s key lasts, since a
    /// station that has missed an epoch knows neither the run's key nor the slot.
    pub fn of_beacon(lasting_key: &[u8; 32]) -> u32 {
        let key = crate::erasing_stack(|| blake3::derive_key("quiet-mesh sync word", lasting_key));
        draw(&key, 0)
    }

    /// The word to listen for between runs.
    pub fn beacon(&self) -> Option<u32> {
        self.beacon
    }

    /// The word that starts each frame of `slot`, from bit 0, and that each receiver listens for.
    pub fn frame(&self, timing: &Timing, slot: Slot) -> u32 {
        let beacon = self.beacon.filter(|_| timing.is_beacon(slot));
        beacon.unwrap_or_else(|| draw(&self.key, slot))
    }

    /// The word that starts each cover of a slot with this word for frames. No receiver confuses them.
    pub fn cover(frame: u32) -> u32 {
        frame.reverse_bits()
    }
}

/// The first sound word of the slot's stream. It takes one hash, since a radio draws it within a slot.
/// Both end bits are clear, so one preamble serves all.
fn draw(key: &[u8; 32], slot: Slot) -> u32 {
    let hash = blake3::keyed_hash(key, &slot.to_le_bytes());
    let seed = u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]);
    let mut words = (0..).map(|nth| mix(seed, nth) as u32 & 0x7FFF_FFFE);
    words
        .find(|&it| is_sound(it))
        .expect("the stream is endless")
}

/// Whether a word is unlike a bare carrier, the preamble, its covers' word and every shift of itself.
fn is_sound(word: u32) -> bool {
    let is_unlike = |other: u32, by: u32| {
        (32 - by).abs_diff(2 * ((other ^ word >> by) << by).count_ones()) <= MOST_CORRELATION
    };
    ([0, 0xAAAA_AAAA, SyncWords::cover(word)].iter()).all(|&it| is_unlike(it, 0))
        && (1..32 - MOST_CORRELATION).all(|by| is_unlike(word, by))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn words_are_sound_and_fresh_and_only_the_beacon_outlives_an_epoch() {
        let timing = Timing::of(&crate::Class::new(30, 1, 2, 3));
        let beacon = SyncWords::of_beacon(&[3; 32]);
        let correlation = |a: u32, b: u32, by: u32| {
            let signs = (by..32).map(|bit| 1 - 2 * ((a >> bit ^ b >> (bit - by)) & 1) as i32);
            signs.sum::<i32>().abs()
        };
        let mut seen = BTreeSet::from([beacon]);
        for (secret, run) in [(1, 5), (1, 6), (2, 5)] {
            let mut keys = Keys::new(&[secret; 32], 0);
            assert!(keys.advance_to(run));
            let words = SyncWords::new(&keys, Some(beacon));
            assert_eq!(words, SyncWords::new(&keys.of_relay(&[]), Some(beacon)));
            for slot in (0..timing.slots_per_run).rev().take(800) {
                let word = words.frame(&timing, slot);
                assert_eq!(word == beacon, timing.is_beacon(slot));
                assert!(word == beacon || seen.insert(word));
                assert!((1..32).all(|by| correlation(word, word, by) <= 8));
                for other in [SyncWords::cover(word), 0, 0x5555_5555] {
                    assert!(correlation(word, other, 0) <= 8);
                }
            }
        }
    }
}
