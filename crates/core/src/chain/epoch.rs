//! What the operator signs.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::memberships::{Membership, Memberships};
use crate::{Role, Run, StationId};

/// Fewer fixed stations are only what is left of an earlier fence.
const LEAST_FENCE: usize = 8;

/// A stored [`Electorate`] has 15 bits for it.
const MOST_CRATES_AGE: u32 = (1 << 15) - 1;

/// All of an epoch that bears on consensus. It stands alone: a station needs none before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// Its place in the chain. No number is given twice.
    pub number: u32,
    /// When its runs are.
    pub start: Start,
    /// The season. A snapshot that is in a later one stays there.
    pub season: u32,
    /// The oldest voters that can still have the vote. They are the fleet's first, or have been seen to
    /// commit alone, or have been given the vote by the operator, which begins an era.
    /// In the epoch that takes a fence away, it is that epoch's own rovers, marked as fixed.
    pub floor: Electorate,
    /// The epochs in which each rover has been one.
    pub rovers: Memberships,
    /// The fence's stations in ascending order, each with the epochs in which it has been a voter. With none,
    /// the rovers vote.
    #[serde(skip)]
    pub fixed: Vec<(StationId, Membership)>,
}

/// The number and time of an epoch's first run. Times are the radio's, and a run has a whole period,
/// in whichever part of it the run is on the air.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Start {
    /// The first run.
    pub run: Run,
    /// When its period starts.
    pub ns: i128,
    /// The length of a period.
    pub period_ns: u64,
}

/// The voters of one epoch. Any later epoch can tell which of its own stations are among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Electorate {
    /// That epoch.
    pub epoch: u32,
    /// Whether they are fixed stations. If not they are its rovers, as they were on a fence too up to 0.14.0.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub is_fixed: bool,
    /// How many of them make a quorum.
    pub quorum: u16,
    /// Unless it is 0, they leave out the stations that joined so many epochs before, which may be in their crates.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub crates_age: u16,
}

fn is_zero(number: &u16) -> bool {
    *number == 0
}

impl Start {
    /// That of `run`, where the period of run 0 starts at `zero_ns`.
    pub fn new(run: Run, zero_ns: i64, period_ns: u64) -> Self {
        let ns = i128::from(zero_ns) + i128::from(run) * i128::from(period_ns);
        Start { run, ns, period_ns }
    }

    /// The first run that starts at `ns` or later.
    pub fn next_run(&self, ns: i128) -> Run {
        self.run + ((ns - self.ns).max(0) as u128).div_ceil(self.period_ns.into()) as Run
    }

    /// The run in whose period `later` starts. A station that changes over plays those before it.
    pub fn run_at(&self, later: &Start) -> Run {
        let periods = (later.ns - self.ns).div_euclid(self.period_ns.into());
        (i128::from(self.run) + periods).max(0) as Run
    }

    /// When the period of `run` starts, or would have.
    pub fn ns_of(&self, run: Run) -> i128 {
        self.ns + (i128::from(run) - i128::from(self.run)) * i128::from(self.period_ns)
    }

    /// When `runs` whole runs have been played since `ns`.
    pub fn after(&self, ns: i128, runs: u64) -> i128 {
        self.ns_of(self.next_run(ns) + runs)
    }
}

impl Electorate {
    /// The greater got the vote later. Within one epoch it has only ever passed from rovers to fixed stations, and
    /// from some of them to all.
    pub(super) fn rank(self) -> (u32, bool, bool) {
        (self.epoch, self.is_fixed, self.crates_age == 0)
    }

    /// The epoch whose new stations they leave out.
    fn crates(self) -> Option<u32> {
        (self.crates_age > 0).then(|| self.epoch.saturating_sub(self.crates_age.into()))
    }
}

impl Epoch {
    /// An epoch from run 0 whose rovers have always had the vote.
    pub fn first(number: u32, roles: &[Role], period_ns: u64) -> Self {
        let membership = |&role: &Role| (role == Role::Rover).then(Membership::default);
        let rovers = Memberships::from_iter(roles.iter().map(membership));
        Epoch {
            number,
            start: Start {
                run: 0,
                ns: 0,
                period_ns,
            },
            season: 0,
            floor: Electorate {
                epoch: number,
                is_fixed: false,
                quorum: quorum_of(rovers.iter().flatten().count()) as u16,
                crates_age: 0,
            },
            rovers,
            fixed: Vec::new(),
        }
    }

    /// The same on a fence whose stations have these `ids`, and have always had the vote.
    #[must_use]
    pub fn fenced(mut self, ids: impl Iterator<Item = StationId>) -> Self {
        self.fixed = ids.map(|id| (id, Membership::default())).collect();
        self.fixed.sort_unstable_by_key(|it| it.0);
        self.floor = self.electorate();
        self
    }

    /// Its own voters.
    pub fn electorate(&self) -> Electorate {
        Electorate {
            epoch: self.number,
            is_fixed: !self.fixed.is_empty(),
            quorum: quorum_of(self.voters().count()) as u16,
            crates_age: 0,
        }
    }

    /// Its voters, less the largest batch of an earlier epoch that has not been seen to get the vote. That may stay in
    /// its crates for weeks, and meanwhile spares must get the votes of the stations that they replace.
    pub fn voters_without_crates(&self) -> Option<Electorate> {
        let (own, mut batches) = (self.electorate(), BTreeMap::new());
        let joined =
            (self.voters()).filter_map(|id| Some(self.membership(own.is_fixed, id)?.since));
        let is_waiting =
            |&since: &u32| since > self.floor.epoch || Some(since) == self.floor.crates();
        for since in joined.filter(is_waiting).filter(|&it| it < self.number) {
            *batches.entry(since).or_insert(0) += 1;
        }
        let (since, crates) = batches.into_iter().max_by_key(|it| it.1)?;
        let left = Some(self.voters().count() - crates).filter(|&it| it > 0)?;
        Some(Electorate {
            quorum: quorum_of(left) as u16,
            crates_age: Some(self.number - since).filter(|&it| it <= MOST_CRATES_AGE)? as u16,
            ..own
        })
    }

    /// Those to whom its rovers pass the vote. The relays of a move may still be in their crates, so the last epoch
    /// that brought over a quarter of the fence is left to a joint step, if a fence stood before it.
    pub(super) fn first_fixed_voters(&self) -> Electorate {
        let count = |is_meant: &dyn Fn(&Membership) -> bool| {
            self.fixed.iter().filter(|it| is_meant(&it.1)).count()
        };
        let before = |since: u32| count(&|it| since > 0 && it.includes(since - 1));
        let is_move = |&since: &u32| {
            4 * count(&|it| it.since == since) > self.fixed.len() && before(since) >= LEAST_FENCE
        };
        let joined = BTreeSet::from_iter(self.fixed.iter().map(|it| it.1.since));
        joined
            .into_iter()
            .rfind(is_move)
            .map_or(self.electorate(), |since| Electorate {
                epoch: since - 1,
                is_fixed: true,
                quorum: quorum_of(before(since)) as u16,
                crates_age: 0,
            })
    }

    /// Its floor, as voters that can be counted.
    pub fn oldest_voters(&self) -> Electorate {
        Electorate {
            is_fixed: self.floor.is_fixed && !self.fixed.is_empty(),
            ..self.floor
        }
    }

    /// Their ids, in ascending order.
    pub fn voters(&self) -> impl Iterator<Item = StationId> + Clone {
        let fixed = self.fixed.iter().filter(|it| it.1.includes(self.number));
        (fixed.map(|it| it.0)).chain(self.ids().take_while(|_| self.fixed.is_empty()))
    }

    /// Whether station `id` of this epoch is among `voters`.
    pub fn is_among(&self, voters: Electorate, id: StationId) -> bool {
        debug_assert!(voters.epoch <= self.number);
        (self.membership(voters.is_fixed, id))
            .is_some_and(|it| it.includes(voters.epoch) && Some(it.since) != voters.crates())
    }

    fn membership(&self, is_fixed: bool, id: StationId) -> Option<&Membership> {
        match is_fixed {
            true => {
                (self.fixed.binary_search_by_key(&id, |it| it.0).ok()).map(|at| &self.fixed[at].1)
            }
            false => self.rovers.get(id.into()),
        }
    }

    /// The ids of its rovers.
    pub fn ids(&self) -> impl Iterator<Item = StationId> + Clone {
        (0..)
            .zip(self.rovers.iter())
            .filter_map(|(id, it)| it.and(Some(id)))
    }

    /// By how many these distinct stations of this epoch exceed a quorum of `voters`.
    pub fn margin(&self, voters: Electorate, ids: impl Iterator<Item = StationId>) -> isize {
        ids.filter(|&id| self.is_among(voters, id)).count() as isize - voters.quorum as isize
    }
}

/// The quorum of so many voters. Any two quorums share more than 5% of them.
pub fn quorum_of(voters: usize) -> usize {
    (voters + spare_disks_of(voters)) / 2 + 1
}

/// A lone voter has no other disk to spare.
fn spare_disks_of(voters: usize) -> usize {
    voters.div_ceil(20).min(voters.saturating_sub(1))
}
