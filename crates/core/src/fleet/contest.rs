//! The law of a cell's contests, under which a post hears a frame equally often whoever contends.
//!
//! Let each of n rovers speak with probability p. The chance of exactly one, weighted by 1/p and
//! summed over p up to a **ceiling** c, is 1 - (1-c)^n. The chance of none at the ceiling is the
//! rest of 1, so in one more kind of round the listener speaks, and rovers do with probability c.
//!
//! The weights near p = 0 have no finite sum, but there nobody on the whole roster would speak. Those
//! rounds are left out by drawing the first rover of the roster that does, the **leader**. That it
//! has j rovers before it has the weight (1-p)^j, which sums to 1/(j+1).
//!
//! That law needs the listener. Where it has spares there is no ceiling and no round of its own: it
//! and they contend like rovers, and the rate is the same while any one of them lives.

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

    /// The same for contenders that are all alike, with no ceiling.
    pub fn draw_among_equals(&self, words: [u32; 3]) -> Option<Contest> {
        self.draw(1.0, words).filter(|it| !it.listener_speaks())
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

    /// The cells into which each draw's levels are cut.
    const STEPS: i32 = 1_500;

    /// For each crowd, the chance of exactly one speaker, over that which is promised. It sums over
    /// the law's own draws, for the rounds in which the silent rovers start at number 0.
    fn heard(rovers: usize, ceiling: f64, crowds: &[Vec<usize>]) -> Vec<f64> {
        let law = ContestLaw::new(rovers);
        let (mut alone, mut rounds) = (vec![0.0; crowds.len()], 0.0);
        let firsts = [0].into_iter().chain(law.bounds.iter().copied());
        for (place, kind) in firsts.enumerate() {
            let end = law.bounds.get(place).map_or(WORD_VALUES, |&it| it.into());
            let leader = ((place as f64 - 0.5) / rovers as f64 * WORD_VALUES) as u32;
            let draw = |level: f64| law.draw(ceiling, [kind, (level * WORD_VALUES) as u32, leader]);
            let roles = draw(1.0).expect("the lowest level");
            // How many must stay silent, and how many toss to be the one, unless that is sure.
            let speakers = crowds.iter().enumerate().filter_map(|(crowd, numbers)| {
                let any = Contest { level: 1, ..roles };
                let speaks = |coin| {
                    numbers
                        .iter()
                        .filter(move |&&it| any.rover_speaks(it, coin))
                };
                let sure = speaks(1).count();
                let tossing = (speaks(0).count() - sure) as i32;
                match sure + usize::from(any.listener_speaks()) {
                    0 if tossing > 0 => Some((tossing - 1, crowd, Some(f64::from(tossing)))),
                    1 => Some((tossing, crowd, None)),
                    _ => None,
                }
            });
            let mut speakers = Vec::from_iter(speakers);
            speakers.sort_by_key(|it| it.0);
            // The cells are finest at low levels, which large crowds need.
            let lowest = (1.0 - ceiling).powi(place as i32) * f64::from(u8::from(place > 0));
            let edge =
                |step: i32| 1.0 - (1.0 - lowest) * (f64::from(step) / f64::from(STEPS)).powi(3);
            assert!(lowest < 0.01 || draw(0.99 * lowest).is_none());
            let cells = (0..STEPS).map(|step| {
                let (high, low) = (edge(step), edge(step + 1));
                let p = f64::from(draw((high + low) / 2.0).unwrap().level) / WORD_VALUES;
                (p, (end - f64::from(kind)) * (high - low))
            });
            let (levels, mut weights): (Vec<f64>, Vec<f64>) = cells.unzip();
            rounds += weights.iter().sum::<f64>();
            // Each weight has the chance that `hushed` rovers toss and stay silent, fewest first.
            let mut hushed = 0;
            for (silent, crowd, tossers) in speakers {
                for (weight, p) in weights.iter_mut().zip(&levels) {
                    *weight *= match silent - hushed {
                        0 => break,
                        1 => 1.0 - p,
                        more => (1.0 - p).powi(more),
                    };
                }
                hushed = silent;
                let one = |p: &f64| tossers.map_or(1.0, |it| it * p);
                let cells = weights.iter().zip(&levels);
                alone[crowd] += cells.map(|(weight, p)| weight * one(p)).sum::<f64>();
            }
        }
        let promised = rounds / ContestLaw::rounds_a_frame(rovers, ceiling);
        alone.into_iter().map(|it| it / promised).collect()
    }

    #[test]
    fn one_speaker_is_heard_as_often_from_a_depot_as_from_an_empty_cell() {
        let laws = [
            (1, 0.6),
            (12, 0.3),
            (40, 0.08),
            (100, 0.5),
            (800, 0.08),
            (800, 0.5),
            (10_000, 0.03),
        ];
        for (rovers, ceiling) in laws {
            let step = if rovers > 800 { 6 } else { 0 };
            let next = |&size: &usize| {
                Some((size + 1 + size * step).min(rovers)).filter(|_| size < rovers)
            };
            let first = |size| Vec::from_iter(0..size);
            let from_last =
                |size| Vec::from_iter((0..size).map(|it| rovers - 1 - it * (rovers / size)));
            let sizes = core::iter::successors(Some(0), next);
            let crowds = Vec::from_iter(sizes.flat_map(|it| [first(it), from_last(it)]));
            for (heard, crowd) in heard(rovers, ceiling, &crowds).into_iter().zip(&crowds) {
                assert!(
                    (heard - 1.0).abs() < 1e-4,
                    "{} of {rovers}: {heard}",
                    crowd.len()
                );
            }
        }
        let too_many = Vec::from_iter((0..120).map(|it| it % 40));
        assert!(heard(40, 0.08, &[too_many])[0] < 0.9);
    }

    /// The last three numbers are a listener and its spares. Luck moves a rate by about 0.1%.
    #[test]
    #[should_panic(expected = "two copies change the rate")]
    fn known_issue_two_copies_of_one_rover_in_one_cell_change_its_rate() {
        const ROUNDS: usize = 8_000_000;
        let law = ContestLaw::new(803);
        let rate = |pair: [usize; 2]| {
            let words = |round| [0, 1, 2, 3, 4, 5, 6, 7].map(|it| mix(round, it) as u32);
            let is_heard = |[kind, level, leader, coins @ ..]: [u32; 8]| {
                let round = law.draw_among_equals([kind, level, leader])?;
                let all = pair.into_iter().chain(800..803).zip(coins);
                Some(all.filter(|it| round.rover_speaks(it.0, it.1)).count() == 1)
            };
            let rounds = (0..).map(words).filter_map(is_heard).take(ROUNDS);
            let frames = rounds.filter(|&it| it).count() as f64;
            frames * (ContestLaw::rounds_a_frame(803, 1.0) - 1.0) / ROUNDS as f64
        };
        let [rovers, copies] = [[5, 400], [5, 5]].map(rate);
        assert!((rovers - 1.0).abs() < 0.004, "{rovers}");
        assert!(
            (copies - 1.0).abs() < 0.004,
            "two copies change the rate to {copies}"
        );
    }
}
