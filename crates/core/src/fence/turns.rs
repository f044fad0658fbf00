//! The order in which relays speak.
//!
//! The busiest relay would set the period for all, if no two turns could ever collide. So they may,
//! where the fence has links to spare.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::beam::{Rivals, Search, Walk};
use super::links::{Links, earliest};
use crate::wire::FRAME_LAYOUT;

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

/// The links of a listener in a straight fence.
const USUAL_LINKS: usize = 7;

/// Each relay keeps this many of its links toward the centre, so that no one failure cuts it off.
const WAYS_IN: usize = 2;

/// What a slot's delay costs, in the units of [`frailty`].
const LATENESS: u64 = 16;

/// How much collisions may add to the mean [`frailty`] of the relays.
const TOLERANCE: u64 = 8;

/// The most places at which a gap is tried.
const GAPS: usize = 256;

/// A detour gets this part of its length more, for the links that fail on the way.
const DETOUR_SLACK: usize = 4;

/// What the search for a fence's turns found. The search is most of a station's start, so an
/// identity keeps this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundTurns {
    /// A program of another layout may search in another way.
    layout: Vec<u8>,
    period: usize,
    crossing: usize,
    outward: Vec<usize>,
}

pub(super) struct Turns {
    pub period: usize,
    pub sweep: usize,
    pub crossing: usize,
    pub outward: Vec<usize>,
    /// The relays that each one hears and is heard by, with nobody else in the way.
    pub clear: Vec<Vec<usize>>,
}

impl Turns {
    /// Finds the shortest period that leaves the fence about as hard to break as it was.
    pub fn new(links: &Links, turnaround: u32) -> Turns {
        let rivals = rivals(links);
        let walk = Walk::new(&links.by_rank, &rivals, |at| &links.sure[at]);
        let attempt = |labels: u32, width| {
            // With a turn for every rival, a search that does not hurry has no collision.
            let hurries = rivals.iter().any(|it| it.len() >= labels as usize);
            let lateness = if hurries { LATENESS } else { 0 };
            let (outward, crossing) = walk.label(Search {
                labels,
                turnaround,
                lateness,
                width,
            });
            Turns::judge(
                links,
                outward,
                crossing,
                labels as usize,
                turnaround as usize,
            )
        };
        let mean_links = links.sure.iter().map(Vec::len).sum::<usize>() / links.sure.len();
        let found =
            (mean_links.min(USUAL_LINKS) as u32 + 1..).find_map(|period| attempt(period, NARROW));
        let found = found.expect("some period is long enough");
        let mut turns = attempt(found.period as u32, WIDE).unwrap_or(found);
        let detour = turns.longest_detour(links, turnaround as usize);
        turns.crossing = turns.crossing.max(detour + detour / DETOUR_SLACK);
        turns
    }

    /// The sweep with the worst single gap. Where the fence is a loop, news then goes the long way
    /// round, and part of that against the order of the turns.
    fn longest_detour(&self, links: &Links, turnaround: usize) -> usize {
        let sweep = |&gap: &usize| {
            let is_up = |relay: &usize| *relay != gap && !links.possible[gap].contains(relay);
            let hop = |_, to: usize, heard| match is_up(&to) {
                true => next_turn(self.outward[to], self.period, heard, turnaround),
                false => u64::MAX,
            };
            let times = earliest(&self.clear, links.by_rank.iter().copied().find(is_up)?, hop);
            times.into_iter().filter(|&it| it < u64::MAX).max()
        };
        let gaps = (links.by_rank.iter()).step_by(links.by_rank.len().div_ceil(GAPS));
        gaps.filter_map(sweep)
            .max()
            .map_or(0, |last| last as usize + 1)
    }

    pub fn found(&self) -> FoundTurns {
        FoundTurns {
            layout: FRAME_LAYOUT.into(),
            period: self.period,
            crossing: self.crossing,
            outward: self.outward.clone(),
        }
    }

    /// The turns that were `found`, if this program could have found them for these links.
    pub fn recall(links: &Links, turnaround: u32, found: FoundTurns) -> Option<Turns> {
        let FoundTurns {
            layout,
            period,
            crossing,
            outward,
        } = found;
        let fits = outward.len() == links.sure.len() && outward.iter().all(|&it| it < period);
        (fits && layout == FRAME_LAYOUT)
            .then(|| Turns::judge(links, outward, crossing, period, turnaround as usize))?
    }

    /// These turns, unless their collisions cost too much.
    fn judge(
        links: &Links,
        outward: Vec<usize>,
        crossing: usize,
        period: usize,
        turnaround: usize,
    ) -> Option<Turns> {
        let relays = 0..outward.len();
        let hears = |at, from| is_clear_at(links, &outward, at, from);
        let (mut clear, mut added) = (links.sure.clone(), 0);
        for (at, clear) in clear.iter_mut().enumerate() {
            clear.retain(|&it| hears(at, it));
            added += frailty(clear.len()) - frailty(links.sure[at].len());
            clear.retain(|&it| hears(it, at));
            if ways_in(links, at, clear) < ways_in(links, at, &links.sure[at]).min(WAYS_IN) {
                return None;
            }
        }
        let hop = |_, at: usize, heard| next_turn(outward[at], period, heard, turnaround);
        let last = earliest(&clear, links.by_rank[0], hop).into_iter().max()?;
        let is_sound = added <= TOLERANCE * relays.len() as u64;
        is_sound.then(|| Turns {
            period,
            sweep: last as usize + 1,
            crossing,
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

/// Whether no other relay that `at` may hear, nor `at` itself, has the turn of `from`.
pub(super) fn is_clear_at(links: &Links, turns: &[usize], at: usize, from: usize) -> bool {
    let mut others = links.possible[at].iter().chain([&at]);
    others.all(|&it| it == from || turns[it] != turns[from])
}

/// When a relay with this `turn` can pass on what it has `heard`.
fn next_turn(turn: usize, period: usize, heard: u64, turnaround: usize) -> u64 {
    let ready = heard as usize + turnaround;
    (ready + (turn + period - ready % period) % period) as u64
}

/// How easily a relay that hears this many is cut off. Each further link halves it.
fn frailty(links: usize) -> u64 {
    4_096 >> links.min(12)
}

/// How many of `others` are nearer the centre than `at`, up to one more than it must keep.
fn ways_in(links: &Links, at: usize, others: &[usize]) -> usize {
    let nearer = others.iter().filter(|&&it| links.rank[it] < links.rank[at]);
    nearer.take(WAYS_IN + 1).count()
}

/// For each relay, those whose frames would collide with its own. It costs more, the more
/// stations would lose them and the fewer links those have.
fn rivals(links: &Links) -> Rivals {
    let relays = 0..links.sure.len();
    let has_spare: Vec<bool> = relays
        .clone()
        .map(|at| ways_in(links, at, &links.sure[at]) > WAYS_IN)
        .collect();
    let loss = |from: usize, at: usize| {
        let outer = core::cmp::max_by_key(from, at, |&it| links.rank[it]);
        // Where links abound, collisions would otherwise be free, and pile up.
        let spare = links.sure[at].len().min(USUAL_LINKS);
        frailty(if has_spare[outer] { spare } else { WAYS_IN }) / 2
    };
    let of = |at: usize| {
        let at_rovers = links.overheard[at]
            .iter()
            .map(|&it| (it, frailty(USUAL_LINKS)));
        let mut rivals = Vec::from_iter(at_rovers);
        for &by in &links.possible[at] {
            rivals.push((by, loss(at, by) + loss(by, at)));
            let others = links.possible[by].iter().filter(|&&it| it != at);
            rivals.extend(others.map(|&it| (it, loss(at, by) + loss(it, by))));
        }
        rivals.sort_unstable();
        let total = |same: &[(usize, u64)]| (same[0].0, same.iter().map(|it| it.1).sum());
        rivals.chunk_by(|a, b| a.0 == b.0).map(total).collect()
    };
    relays.map(of).collect()
}
