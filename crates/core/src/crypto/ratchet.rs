//! A key for each second, which outlasts epochs and which no announcement carries.
//!
//! An announcement has the keys of its epoch's first run, and a station that has missed it can still open it.
//! So a run's keys also need this key, which that station has moved on with the time. It goes by seconds,
//! since the station may have missed a change of the period too.

use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use super::stack::without_traces;

const LEVELS: usize = 4;

/// A key lasts for 2 to this power of those on the level below.
const LEVEL_BITS: usize = 6;

type LevelKey = [u8; 16];

/// The key of one second, from which every later one's follows and no earlier one's.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct Ratchet {
    second: u64,
    /// One chain for each digit of the second, so that a long step is quick. The lowest is at the present
    /// digit. Each other is at the next, since the present one gives all that lies below it.
    levels: [LevelKey; LEVELS],
}

fn hash(key: &LevelKey, purpose: &[u8]) -> LevelKey {
    let mut padded = [0; 32];
    padded[..key.len()].copy_from_slice(key);
    blake3::keyed_hash(&padded, purpose)
        .as_bytes()
        .as_chunks()
        .0[0]
}

impl Ratchet {
    /// That of second 0, for all the epochs of one operator's secret.
    pub fn new(operator_secret: &[u8; 32]) -> Self {
        let seed = blake3::derive_key("quiet-mesh ratchet", operator_secret);
        let mut it = Ratchet {
            second: 0,
            levels: [seed.as_chunks().0[0]; LEVELS],
        };
        it.unfold(LEVELS - 1);
        it
    }

    /// Moves forward to the second of `ns`, unless that is past, and erases what came before.
    pub fn advance_to(&mut self, ns: i128) {
        let second = (ns.max(0) / 1_000_000_000) as u64;
        if second <= self.second {
            return;
        }
        without_traces(|| {
            for level in (0..LEVELS).rev() {
                let shift = level * LEVEL_BITS;
                let steps = (second >> shift) - (self.second >> shift);
                if steps > 0 {
                    (1..steps).for_each(|_| self.step(level));
                    match level {
                        0 => self.step(level),
                        _ => self.unfold(level),
                    }
                    self.second = second >> shift << shift;
                }
            }
        });
    }

    fn step(&mut self, level: usize) {
        self.levels[level] = hash(&self.levels[level], b"next");
    }

    /// Begins every chain below the level `top` anew.
    fn unfold(&mut self, top: usize) {
        for level in (1..=top).rev() {
            self.levels[level - 1] = hash(&self.levels[level], b"below");
            self.step(level);
        }
    }

    pub(super) fn key(&self) -> &[u8] {
        &self.levels[0]
    }
}

#[cfg(test)]
mod tests {
    use alloc::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    fn at(mut ratchet: Ratchet, second: u64) -> Ratchet {
        ratchet.advance_to(i128::from(second) * 1_000_000_000);
        ratchet
    }

    #[test]
    fn a_second_has_a_key_of_its_own_by_whatever_steps_it_is_reached() {
        let (rng, first) = (&mut StdRng::seed_from_u64(1), Ratchet::new(&[1; 32]));
        let (mut stepped, mut keys) = (first.clone(), BTreeSet::new());
        for _ in 0..500 {
            let longest = 1 << rng.random_range(0..21);
            let second = stepped.second + rng.random_range(1..=longest);
            stepped = at(stepped, second);
            assert!(stepped == at(first.clone(), second) && keys.insert(stepped.levels[0]));
        }
    }

    #[test]
    fn no_key_that_it_holds_leads_to_an_earlier_second() {
        const NOW: u64 = 4200;
        let first = Ratchet::new(&[1; 32]);
        let (held, mut known) = (at(first.clone(), NOW).levels, BTreeSet::new());
        for level in (0..3).rev() {
            let starts = known
                .iter()
                .map(|it| hash(it, b"below"))
                .chain([held[level]]);
            let chain = |it| core::iter::successors(Some(it), |it| Some(hash(it, b"next")));
            known = starts
                .flat_map(|it| chain(it).take([64, 64, 2][level]))
                .collect();
        }
        for second in 0..2 * NOW {
            assert_eq!(
                known.contains(&at(first.clone(), second).levels[0]),
                second >= NOW
            );
        }
    }
}
