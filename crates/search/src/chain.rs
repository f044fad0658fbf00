//! Makes the epochs of the search and of the model checks.
//!
//! It makes more than a command does: periods that change, and hardware that is let in again. Fleets of earlier
//! releases have those in their past, so the stations' rules must bear them.

use quiet_mesh_core::chain::{Electorate, Epoch, Gap, Header, Membership, Start, TooFewLeft};

/// Every epoch that was ever made for a fleet, in the order of their numbers. Any may begin somewhere.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Chain(Vec<Epoch>);

/// The machine that is to be the rover of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// One that has never been in the fleet.
    New,
    /// The one that was in this epoch. That is the last, unless a change is undone.
    AsIn(u32),
}

/// What the next epoch is to be.
#[derive(Clone, Debug)]
pub struct Change {
    /// By id.
    pub rovers: Vec<Option<Holder>>,
    /// Its first run gets a higher number than this one, if an earlier epoch has used that by then.
    pub start: Start,
    /// An earlier epoch's, or the [next](Chain::next_season).
    pub season: u32,
    /// Whether its rovers get the vote with no quorum of the earlier ones. That can undo runs.
    pub is_new_era: bool,
    /// Epochs that the operator takes the fleet to have left, or never to enter. If that is wrong the
    /// fleet may have to wait, but no result depends on it.
    pub ruled_out: Vec<u32>,
}

impl Chain {
    /// A chain of at least one epoch.
    pub fn new(epochs: Vec<Epoch>) -> Self {
        assert!(!epochs.is_empty() && epochs.is_sorted_by(|a, b| a.number < b.number));
        Chain(epochs)
    }

    /// The one that was made last.
    pub fn last(&self) -> &Epoch {
        self.0.last().expect("a chain is never empty")
    }

    /// The number of a season that no epoch has had.
    pub fn next_season(&self) -> u32 {
        self.0.iter().fold(0, |most, it| most.max(it.season)) + 1
    }

    /// The epoch that makes `change`. `committed` is any snapshot that a station has committed. A later one
    /// only lets more be changed.
    pub fn next(&self, change: &Change, committed: Option<&Header>) -> Result<Epoch, TooFewLeft> {
        let (last, number) = (self.last(), self.last().number + 1);
        let membership = |(id, holder): (usize, &Option<Holder>)| match (*holder)? {
            Holder::New => Some(Membership {
                since: number,
                gap: Gap::default(),
            }),
            Holder::AsIn(epoch) => self.membership(id, epoch),
        };
        let mut next = Epoch {
            fixed: last.fixed.clone(),
            number,
            start: change.start,
            season: change.season,
            floor: last.floor,
            rovers: change.rovers.iter().enumerate().map(membership).collect(),
        };
        let both = |it: &Epoch| {
            it.voters_without_crates()
                .into_iter()
                .chain([it.electorate()])
        };
        let earlier = self.0.iter().flat_map(both).collect();
        let taken = next.take_voters(last.floor, earlier, committed);
        next.start = self.start(change, next.floor);
        match taken {
            _ if change.is_new_era => next.floor = next.electorate(),
            Err(error) if !change.ruled_out.contains(&error.epoch) => return Err(error),
            _ => {}
        }
        Ok(next)
    }

    /// The fleet may be in any of these, and their rovers may have the vote.
    fn since(&self, floor: Electorate) -> impl Iterator<Item = &Epoch> {
        self.0.iter().filter(move |it| it.number >= floor.epoch)
    }

    /// The first run gets a number that none of those has used by then.
    fn start(&self, change: &Change, floor: Electorate) -> Start {
        let Start { run, ns, .. } = change.start;
        let may_play = |it: &&Epoch| it.start.ns <= ns && !change.ruled_out.contains(&it.number);
        let used = self
            .since(floor)
            .filter(may_play)
            .map(|it| it.start.next_run(ns));
        Start {
            run: used.max().unwrap_or(run),
            ..change.start
        }
    }

    /// That in the next epoch of the machine which was rover `id` in `epoch`.
    fn membership(&self, id: usize, epoch: u32) -> Option<Membership> {
        let held = |it: &Epoch| it.rovers.get(id).cloned();
        let since = held(self.0.iter().find(|it| it.number == epoch)?)?.since;
        let its_own = |it: &Epoch| Some((it.number, held(it).filter(|it| it.since == since)?.gap));
        let (last_in, mut gap) = self.0.iter().rev().find_map(its_own)?;
        if last_in < self.last().number {
            gap = gap.and(last_in + 1, self.last().number + 1);
        }
        Some(Membership { since, gap })
    }
}
