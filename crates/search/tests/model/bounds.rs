//! The bounds of one exhaustive search, as a stateright model.

use quiet_mesh_core::{Run, StationId};
use quiet_mesh_search::clique;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::fleet::{Group, Move, State};
use crate::history::{Sight, X};
use crate::host::Hosts;

pub const UNLIMITED: u8 = u8::MAX;

/// How many of each move a history may still have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Budget {
    /// In each run, or [`UNLIMITED`].
    pub talks: u8,
    pub adds: u8,
    pub restarts: u8,
    /// Wipes and rollbacks. All are of one disk, since these fleets have one to spare.
    pub disk_losses: u8,
    pub stalls: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Talks {
    /// Any station may hear any one other, which covers every order of messages.
    Pairs,
    /// Any group may meet, or one station may overhear all the others.
    Groups,
    /// All meet, or all but one, or X and one other; or that other overhears the rest.
    Few,
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub rovers: usize,
    pub runs: Run,
    pub talks: Talks,
    /// The stations below this id can restart, stall or lose their disk.
    pub frail: StationId,
    pub budget: Budget,
    pub sights: &'static [Sight],
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Point {
    state: State,
    left: Budget,
    lost_disk: Option<StationId>,
}

impl Bounds {
    fn talks(&self, everyone: Group) -> Vec<Move> {
        let singles = || (0..self.rovers).map(|id| 1 << id);
        let meet = |group| Move::Talk(group, group);
        let overhear = |one| Move::Talk(everyone, one);
        let last: Group = 1 << (self.rovers - 1);
        match self.talks {
            Talks::Pairs => {
                let to_others = |a| {
                    singles()
                        .filter(move |&b| a != b)
                        .map(move |b| Move::Talk(a, b))
                };
                singles().flat_map(to_others).collect()
            }
            Talks::Groups => {
                let groups = (1..=everyone).filter(|group| group.count_ones() > 1);
                groups.map(meet).chain(singles().map(overhear)).collect()
            }
            Talks::Few => {
                let groups = [everyone, everyone ^ last, everyone ^ 1 << X, last | 1 << X];
                groups
                    .map(meet)
                    .into_iter()
                    .chain([overhear(last)])
                    .collect()
            }
        }
    }

    pub fn check(self) {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let checker = self.checker().threads(threads);
        let checker = checker
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_dfs()
            .join();
        println!("{} states: {self:?}", checker.unique_state_count());
        checker.assert_properties();
    }
}

impl Model for Bounds {
    type State = Point;
    type Action = Move;

    fn init_states(&self) -> Vec<Point> {
        let hosts = Hosts::new(clique(self.rovers).fleet);
        let mut state = State::new(hosts.into());
        if self.budget.disk_losses > 0 {
            state.play(Move::Backup);
        }
        vec![Point {
            state,
            left: self.budget,
            lost_disk: None,
        }]
    }

    fn actions(&self, point: &Point, moves: &mut Vec<Move>) {
        let Point { state, left, .. } = point;
        let mut allow = |step, allowed: bool| moves.extend(allowed.then_some(step));
        let may_lose = |id| left.disk_losses > 0 && point.lost_disk.is_none_or(|lost| lost == id);
        allow(Move::Tick, state.run < self.runs || !state.is_at_deadline());
        for talk in self.talks(state.everyone()) {
            allow(talk, left.talks > 0 && !state.is_closed());
        }
        allow(Move::Add, left.adds > 0 && !state.is_stalled(X));
        allow(
            Move::Backup,
            may_lose(X) && self.runs > 1 && state.is_at_deadline(),
        );
        allow(Move::Rollback, may_lose(X) && state.has_backup());
        for id in 0..self.frail {
            allow(Move::Restart(id), left.restarts > 0);
            allow(Move::Wipe(id), may_lose(id));
            allow(Move::Stall(id), left.stalls > 0 && !state.is_stalled(id));
            for (landed, synced) in [(true, true), (true, false), (false, false)] {
                allow(Move::Unstall(id, landed, synced), state.is_stalled(id));
            }
        }
    }

    fn next_state(&self, before: &Point, step: Move) -> Option<Point> {
        let mut point = before.clone();
        point.state.play(step);
        let left = &mut point.left;
        match step {
            Move::Talk(..) if point.state == before.state => {
                return None;
            }
            Move::Talk(..) if left.talks != UNLIMITED => left.talks -= 1,
            Move::Tick if point.state.is_closed() => left.talks = self.budget.talks,
            Move::Add => left.adds -= 1,
            Move::Restart(_) => left.restarts -= 1,
            Move::Stall(_) => left.stalls -= 1,
            Move::Wipe(_) | Move::Rollback => {
                left.disk_losses -= 1;
                point.lost_disk = Some(if let Move::Wipe(id) = step { id } else { X });
            }
            _ => {}
        }
        Some(point)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn shown(point: &Point, sight: Sight) -> bool {
            point.state.run > 0 && point.state.shows(sight)
        }
        let reachable = |sight: &Sight| -> Property<Self> {
            match sight {
                Sight::Commit => Property::sometimes("a commit", |_, it| shown(it, Sight::Commit)),
                Sight::Abort => Property::sometimes("an abort", |_, it| shown(it, Sight::Abort)),
                Sight::CommitBesideAbort => Property::sometimes("both in one run", |_, it| {
                    shown(it, Sight::CommitBesideAbort)
                }),
                Sight::TwoProposals => {
                    Property::sometimes("two proposals", |_, it| shown(it, Sight::TwoProposals))
                }
                Sight::RecoveryFromTheMesh => {
                    Property::sometimes("a recovery", |_, it| shown(it, Sight::RecoveryFromTheMesh))
                }
                Sight::InputLostWithADisk => Property::sometimes("a lost input", |_, it| {
                    shown(it, Sight::InputLostWithADisk)
                }),
            }
        };
        let promises = Property::always("promises 1 to 3", |_, it: &Point| {
            it.state.history.broken.is_none()
        });
        // A breach ends the search early, so it must be the first thing reported.
        let sights = self.sights.iter().map(reachable);
        [promises].into_iter().chain(sights).collect()
    }
}
