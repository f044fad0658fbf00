//! The order in which relays speak.

use alloc::vec::Vec;

use super::links::{Links, earliest};

/// The way that news is meant to travel in a phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Toward the centre.
    Inward,
    /// Away from it.
    Outward,
}

pub(super) struct Turns {
    pub period: usize,
    pub sweep: usize,
    pub outward: Vec<usize>,
}

impl Turns {
    pub fn new(links: &Links, turnaround: usize) -> Turns {
        let rivals: Vec<Vec<usize>> = (0..links.sure.len()).map(|at| rivals(links, at)).collect();
        let mut period = links.possible.iter().map(Vec::len).max().unwrap_or(0) + 1;
        let outward = loop {
            match first_free(links, &rivals, period, turnaround) {
                Some(outward) => break outward,
                None => period += 1,
            }
        };
        let next_turn = |_, at: usize, heard: u64| {
            let ready = heard as usize + turnaround;
            (ready + (outward[at] + period - ready % period) % period) as u64
        };
        let times = earliest(&links.sure, links.by_rank[0], next_turn);
        let sweep = times.into_iter().max().unwrap_or(0) as usize + 1;
        Turns {
            period,
            sweep,
            outward,
        }
    }

    /// The inward sweep is the outward one, played backward.
    pub fn turn(&self, relay: usize, direction: Direction) -> usize {
        match direction {
            Direction::Outward => self.outward[relay],
            Direction::Inward => (self.sweep - 1 + self.period - self.outward[relay]) % self.period,
        }
    }
}

/// The relays that must not share a turn with relay `at`.
fn rivals(links: &Links, at: usize) -> Vec<usize> {
    let near = &links.possible[at];
    let beyond = near.iter().flat_map(|&it| &links.possible[it]);
    let mut rivals: Vec<usize> = near
        .iter()
        .chain(beyond)
        .copied()
        .filter(|&it| it != at)
        .collect();
    rivals.sort_unstable();
    rivals.dedup();
    rivals
}

/// From the centre outward, each relay takes the first free turn after the news reaches it.
fn first_free(
    links: &Links,
    rivals: &[Vec<usize>],
    period: usize,
    turnaround: usize,
) -> Option<Vec<usize>> {
    let mut times: Vec<Option<usize>> = vec![None; rivals.len()];
    for &at in &links.by_rank {
        let heard = links.sure[at].iter().filter_map(|&it| times[it]).min();
        let ready = heard.map_or(0, |time| time + turnaround);
        let taken = || rivals[at].iter().filter_map(|&it| times[it]);
        let is_free = |time: &usize| taken().all(|it| it % period != time % period);
        times[at] = Some((ready..ready + period).find(is_free)?);
    }
    Some(times.into_iter().flatten().map(|it| it % period).collect())
}
