//! The order in which relays speak.
//!
//! The busiest relay would set the period for all, if no two turns could ever collide. So they may,
//! where the fence has links to spare.

use alloc::vec::Vec;

use super::beam::{Rivals, Search, Walk};
use super::links::{Links, earliest};

/// The way that news is meant to travel in a phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Toward the centre.
    Inward,
    /// Away from it.
    Outward,
}

/// The ways that are kept in the search for the period, and in the one for the sweep.
const NARROW: usize = 24;
const WIDE: usize = 128;

/// What a slot's delay costs, in the units of [`frailty`].
const LATENESS: u64 = 16;

/// How much collisions may add to the mean [`frailty`] of the relays.
const TOLERANCE: u64 = 8;

pub(super) struct Turns {
    pub period: usize,
    pub sweep: usize,
    pub outward: Vec<usize>,
    /// The relays that each one hears and is heard by, with nobody else in the way.
    pub clear: Vec<Vec<usize>>,
}

impl Turns {
    /// Finds the shortest period that leaves the fence about as hard to break as it was.
    pub fn new(links: &Links, turnaround: u32) -> Turns {
        let rivals: Rivals = (0..links.sure.len()).map(|at| rivals(links, at)).collect();
        let walk = Walk::new(&links.by_rank, &rivals, |at| &links.sure[at]);
        let attempt = |labels: u32, width| {
            // With a turn for every rival, a search that does not hurry has no collision.
            let hurries = rivals.iter().any(|it| it.len() >= labels as usize);
            let lateness = if hurries { LATENESS } else { 0 };
            let outward = walk.label(Search {
                labels,
                turnaround,
                lateness,
                width,
            });
            Turns::judge(links, outward, labels as usize, turnaround as usize)
        };
        let mean_links = links.sure.iter().map(Vec::len).sum::<usize>() / links.sure.len();
        let found = (mean_links as u32 + 1..).find_map(|period| attempt(period, NARROW));
        let found = found.expect("some period is long enough");
        let quicker = attempt(found.period as u32, WIDE);
        quicker
            .filter(|it| it.sweep <= found.sweep)
            .unwrap_or(found)
    }

    /// These turns, unless their collisions cost too much.
    fn judge(
        links: &Links,
        outward: Vec<usize>,
        period: usize,
        turnaround: usize,
    ) -> Option<Turns> {
        let relays = 0..outward.len();
        let hears = |at: usize, from: usize| {
            let mut others = links.possible[at].iter().chain([&at]);
            others.all(|&it| it == from || outward[it] != outward[from])
        };
        let (mut clear, mut added) = (links.sure.clone(), 0);
        for (at, clear) in clear.iter_mut().enumerate() {
            clear.retain(|&it| hears(at, it));
            added += frailty(clear.len()) - frailty(links.sure[at].len());
            clear.retain(|&it| hears(it, at));
        }
        let next_turn = |_, at: usize, heard: u64| {
            let ready = heard as usize + turnaround;
            (ready + (outward[at] + period - ready % period) % period) as u64
        };
        let last = earliest(&clear, links.by_rank[0], next_turn)
            .into_iter()
            .max()?;
        let is_sound = last != u64::MAX && added <= TOLERANCE * relays.len() as u64;
        is_sound.then(|| Turns {
            period,
            sweep: last as usize + 1,
            outward,
            clear,
        })
    }

    /// The inward sweep is the outward one, played backward.
    pub fn turn(&self, relay: usize, direction: Direction) -> usize {
        match direction {
            Direction::Outward => self.outward[relay],
            Direction::Inward => (self.sweep - 1 + self.period - self.outward[relay]) % self.period,
        }
    }
}

/// How easily a relay that hears this many is cut off. Each further link halves it.
fn frailty(links: usize) -> u64 {
    4_096 >> links.min(12)
}

/// The relays whose frames would collide with those of `at`. It costs more, the more relays would
/// lose them and the fewer links those have.
fn rivals(links: &Links, at: usize) -> Vec<(usize, u64)> {
    let through = |&by: &usize| {
        let cost = frailty(links.sure[by].len());
        links.possible[by]
            .iter()
            .map(move |&it| (if it == at { by } else { it }, cost))
    };
    let mut rivals: Vec<(usize, u64)> = links.possible[at].iter().flat_map(through).collect();
    rivals.sort_unstable();
    let total = |same: &[(usize, u64)]| (same[0].0, same.iter().map(|it| it.1).sum());
    rivals.chunk_by(|a, b| a.0 == b.0).map(total).collect()
}
