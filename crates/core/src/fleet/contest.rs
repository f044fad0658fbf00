//! The law of a cell's contests, under which a post hears a frame equally often whoever contends.
//!
//! Let each of n rovers speak with probability p. The chance of exactly one, weighted by 1/p and
//! summed over p up to a **ceiling** c, is 1 - (1-c)^n. The chance of none at the ceiling is the
//! rest of 1, so in one more kind of round the listener speaks, and rovers do with probability c.
//!
//! The weights near p = 0 have no finite sum, but there nobody on the whole roster would speak. Those
//! rounds are left out by drawing the first rover of the roster that does, the **leader**. That it
//! has j rovers before it has the weight (1-p)^j, which sums to 1/(j+1).

use alloc::vec::Vec;

/// How many values a 32-bit draw has.
pub(crate) const WORD_VALUES: f64 = (1u64 << 32) as f64;

/// The law for one roster.
#[derive(Clone, Debug)]
pub struct ContestLaw {
    /// The draws below which the listener speaks, and then those below which at most 0, 1, 2, …
    /// rovers are before the leader.
    bounds: Vec<u32>,
}

/// One round in one cell. It is secret, and the same at every station.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contest {
    rovers: usize,
    /// The leader's number, and how many rovers before it are silent. None if the listener speaks.
    lead: Option<(usize, usize)>,
    /// The coins below which any other rover speaks.
    level: u32,
}

impl ContestLaw {
    /// The law for a roster of so many rovers.
    pub fn new(rovers: usize) -> Self {
        let weights = || [1].into_iter().chain(1..=rovers).map(|it| 1.0 / it as f64);
        let (total, mut below) = (weights().sum::<f64>(), 0.0);
        let bounds = weights().take(rovers).map(|weight| {
            below += weight;
            (below / total * WORD_VALUES) as u32
        });
        ContestLaw {
            bounds: bounds.collect(),
        }
    }

    /// The round that these random words give. None if its level is above the ceiling, and the next
    /// words must be tried.
    pub fn draw(&self, ceiling: f64, [kind, level, leader]: [u32; 3]) -> Option<Contest> {
        let rovers = self.bounds.len();
        let (lead, level) = match self.bounds.partition_point(|&it| it <= kind) {
            0 => (None, ceiling),
            place => {
                let leader = (u64::from(leader) * rovers as u64) >> u32::BITS;
                let uniform = (f64::from(level) + 0.5) / WORD_VALUES;
                let level = 1.0 - libm::exp(libm::log(uniform) / place as f64);
                (Some((leader as usize, place - 1)), level)
            }
        };
        (level <= ceiling).then_some(Contest {
            rovers,
            lead,
            level: (level * WORD_VALUES) as u32,
        })
    }

    /// The rounds for each frame that a post in the hole hears.
    pub fn rounds_a_frame(rovers: usize, ceiling: f64) -> f64 {
        let mut none = 1.0;
        let weights = (1..=rovers).map(|place| {
            none *= 1.0 - ceiling;
            (1.0 - none) / place as f64
        });
        1.0 + weights.sum::<f64>()
    }
}

impl Contest {
    /// If not, it listens.
    pub fn listener_speaks(&self) -> bool {
        self.lead.is_none()
    }

    /// Whether a rover that contends speaks. Its `number` is its place among the roster's rovers, and
    /// its `coin` a random word of its own.
    pub fn rover_speaks(&self, number: usize, coin: u32) -> bool {
        match self.lead {
            Some((leader, _)) if leader == number => true,
            Some((leader, hushed)) if (leader + self.rovers - number) % self.rovers <= hushed => {
                false
            }
            _ => coin < self.level,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::mix::mix;

    const DRAWS: u64 = 400_000;

    /// The chance of exactly one speaker among `numbers` and the listener, over that which is promised.
    fn heard(rovers: usize, ceiling: f64, numbers: &[usize]) -> f64 {
        let law = ContestLaw::new(rovers);
        let words = |nth| [0, 1, 2].map(|word| mix(mix(nth, word), 7) as u32);
        let contests = Vec::from_iter((0..DRAWS).filter_map(|it| law.draw(ceiling, words(it))));
        let alone = contests.iter().map(|it| {
            let count = |coin| numbers.iter().filter(move |&&n| it.rover_speaks(n, coin));
            let (sure, p) = (count(u32::MAX).count(), f64::from(it.level) / WORD_VALUES);
            let tossing = (count(0).count() - sure) as i32;
            match sure + usize::from(it.listener_speaks()) {
                0 => f64::from(tossing) * p * (1.0 - p).powi(tossing - 1),
                1 => (1.0 - p).powi(tossing),
                _ => 0.0,
            }
        });
        alone.sum::<f64>() / contests.len() as f64 * ContestLaw::rounds_a_frame(rovers, ceiling)
    }

    #[test]
    fn one_speaker_is_heard_as_often_from_a_depot_as_from_an_empty_cell() {
        for (rovers, ceiling) in [(1, 0.9), (12, 0.3), (200, 0.07), (200, 0.7)] {
            for step in [1, 3, 50, 200] {
                for first in [0, rovers / 2, rovers] {
                    let numbers = Vec::from_iter((first..rovers).step_by(step));
                    let heard = heard(rovers, ceiling, &numbers);
                    assert!((heard - 1.0).abs() < 0.015, "{numbers:?}: {heard}");
                }
            }
        }
        let too_many = Vec::from_iter((0..120).map(|it| it % 40));
        assert!(heard(40, 0.07, &too_many) < 0.8);
    }
}
