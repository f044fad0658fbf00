//! The bounds of one exhaustive search, as a stateright model.

use quiet_mesh_core::{PhaseKind, Role, Run, StationId};
use quiet_mesh_search::{clique, fenced, refit};
use quiet_mesh_sim::WriteFault;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::air::{Air, Group};
use crate::fleet::{Move, State};
use crate::history::{Sight, X};
use crate::host::{Extent, Hosts};

pub const UNLIMITED: u8 = u8::MAX;

/// The relays fare alike in so many parties, which take turns from the centre outward. So each has acceptors.
const PARTIES: usize = 3;

const EXTENTS: [Extent; 2] = [Extent::Store, Extent::Image];

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Talks {
    /// Any station may hear any one other, which covers every order of messages.
    Pairs,
    /// Any group may meet, or one station may overhear all the others.
    Groups,
    /// All meet, or all but one, or X and one other; or that other overhears the rest.
    Few,
    /// The rovers are in a fence, and the last may have a copy. Any parties of the relays may be cut off
    /// or deaf, with no rover or with a few.
    Fence { has_copy: bool },
}

/// A fleet, and how many of each move a history may still have.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Bounds {
    pub rovers: usize,
    pub runs: Run,
    pub air: Talks,
    /// The stations below this id can restart, stall or lose their disk. So can the first relay of each party.
    pub frail: StationId,
    /// In each run, or [`UNLIMITED`]. On the fence: the changes of who hears whom, in all runs.
    pub talks: u8,
    pub adds: u8,
    pub restarts: u8,
    /// Wipes and rollbacks, of a store or of its mark too. All are of one disk, since these fleets have one to spare.
    pub disk_losses: u8,
    pub stalls: u8,
    /// Any parties of the relays lose their stores, with or without their marks, or their disks stall for good.
    pub relay_losses: u8,
    pub relay_stalls: u8,
    /// The blocks of a gather that some relays sleep through.
    pub lapses: u8,
    /// Whether cuts and restarts on the fence come only before the blocks that they matter most in, and
    /// all parties but the root's fare alike.
    pub is_coarse: bool,
    /// Whether its cuts are all heard across one way, or none. A long case with one cut is two such, side by side.
    pub are_cuts_one_way: Option<bool>,
    /// Each is 0 or 1. With an order the fleet keeps a state too.
    pub orders: u8,
    pub swaps: u8,
    pub sights: &'static [Sight],
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Point {
    state: State,
    left: Bounds,
    lost_disk: Option<StationId>,
    /// Whether the air has changed since the last block.
    has_new_air: bool,
}

impl Bounds {
    fn talks(&self, everyone: Group) -> Vec<Move> {
        let singles = || (0..self.rovers).map(|id| 1 << id);
        let meet = |group| Move::Talk(group, group);
        let overhear = |one| Move::Talk(everyone, one);
        let last: Group = 1 << (self.rovers - 1);
        match self.air {
            Talks::Pairs => {
                let pairs = singles().flat_map(|a| singles().map(move |b| (a, b)));
                Vec::from_iter(pairs.filter(|(a, b)| a != b).map(|(a, b)| Move::Talk(a, b)))
            }
            Talks::Groups => {
                let groups = (1..=everyone).filter(|group| group.count_ones() > 1);
                groups.map(meet).chain(singles().map(overhear)).collect()
            }
            Talks::Fence { has_copy } => {
                let (first, copy) = (self.rovers, Group::from(has_copy) << everyone.ilog2());
                // All but the last are a quorum, so acceptors that hear only those have another draft.
                let rovers = [0, 1 << X, last | 1 << X, last - 1, (1 << first) - 1];
                let rovers = rovers.map(|it| copy | it);
                let groups = self
                    .parties(everyone ^ copy)
                    .flat_map(|it| rovers.map(|with| it | with));
                let groups = groups.filter(|&it| it != 0 && it != everyone);
                let airs = groups.flat_map(|it| [Air::Split(it), Air::Deaf(it)]);
                let airs =
                    airs.filter(|it| self.are_cuts_one_way != Some(matches!(it, Air::Split(_))));
                let mut seen = std::collections::HashSet::new();
                airs.filter(|&it| seen.insert(it))
                    .chain([Air::Whole])
                    .map(Move::Air)
                    .collect()
            }
            Talks::Few => {
                let groups = [everyone, everyone ^ last, everyone ^ 1 << X, last | 1 << X];
                [&groups.map(meet)[..], &[overhear(last)]].concat()
            }
        }
    }

    /// The relays of each choice of parties.
    fn parties(&self, everyone: Group) -> impl Iterator<Item = Group> {
        let is_tried = |it: &Group| !self.is_coarse || [0b000, 0b001, 0b110, 0b111].contains(it);
        (0..1 << PARTIES).filter(is_tried).map(move |choice| {
            let relays = (self.rovers..Group::BITS as usize).step_by(PARTIES);
            relays.fold(0, |all, it| all | choice << it) & everyone
        })
    }

    /// One thread, since the first node that is met with a fingerprint stands for all that have it.
    pub fn check(self) {
        let checker = Search(self, self.start()).checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        println!("{} states: {self:?}", checker.unique_state_count());
        checker.assert_properties();
    }

    fn start(&self) -> Point {
        let rovers = self.rovers as StationId;
        let (fleet, ids) = match self.air {
            Talks::Fence { has_copy } => {
                let fleet = fenced(self.rovers, 0, 100.0, 1).fleet;
                let ids = 0..fleet.class().stations as StationId;
                (fleet, ids.chain(has_copy.then_some(rovers - 1)).collect())
            }
            _ => (clique(self.rovers).fleet, Vec::from_iter(0..rovers)),
        };
        let mut roles = fleet.roles().to_vec();
        if self.swaps > 0 {
            roles[self.rovers - 1] = Role::Retired;
        }
        let fleet = refit(&fleet, 0, roles, self.orders > 0).unwrap();
        let mut state = State::new(Hosts::new(fleet).into(), &ids);
        if self.disk_losses > 0 {
            state.play(Move::Backup);
        }
        Point {
            state,
            left: *self,
            lost_disk: None,
            has_new_air: false,
        }
    }
}

/// It keeps its first point, so that a counterexample is replayed with the nodes that showed it.
struct Search(Bounds, Point);

impl Model for Search {
    type State = Point;
    type Action = Move;

    fn init_states(&self) -> Vec<Point> {
        vec![self.1.clone()]
    }

    fn actions(&self, point: &Point, moves: &mut Vec<Move>) {
        let (Point { state, left, .. }, bounds) = (point, &self.0);
        let mut allow = |step, allowed: bool| moves.extend(allowed.then_some(step));
        let may_lose = |id| left.disk_losses > 0 && point.lost_disk.is_none_or(|lost| lost == id);
        allow(
            Move::Tick,
            state.run < bounds.runs || !state.is_at_deadline(),
        );
        // Who hears whom matters only while something is said.
        let is_idle = state.phase().is_some_and(|it| {
            use PhaseKind::*;
            let is_key = matches!(
                it,
                Verdicts | VoterEntries | Gather | Offers | Locks | Spread | Count | Decision
            );
            it == Silence || bounds.is_coarse && !is_key
        });
        for talk in bounds.talks(state.everyone()) {
            let is_new = talk != Move::Air(state.air) && !point.has_new_air;
            allow(
                talk,
                left.talks > 0 && !state.is_closed() && !is_idle && is_new,
            );
        }
        let is_due = !(bounds.is_coarse && is_idle);
        let may_restart = left.restarts > 0 && is_due;
        let may_lose = |id| may_lose(id) && is_due;
        allow(Move::Order, left.orders > 0 && state.is_at_deadline());
        allow(Move::Swap, left.swaps > 0 && state.is_at_deadline());
        if let Talks::Fence { has_copy } = bounds.air {
            for relay in bounds.rovers..bounds.rovers + PARTIES {
                allow(Move::Restart(relay as StationId), may_restart);
            }
            let may_lapse =
                left.lapses > 0 && state.phase() == Some(PhaseKind::Gather) && state.asleep == 0;
            for relays in bounds
                .parties(state.everyone() >> u8::from(has_copy))
                .skip(1)
            {
                allow(Move::Lapse(relays), may_lapse);
                for extent in EXTENTS {
                    allow(
                        Move::WipeRelays(relays, extent),
                        left.relay_losses > 0 && (is_due || state.is_at_deadline()),
                    );
                }
                allow(Move::StallRelays(relays), left.relay_stalls > 0 && is_due);
            }
        }
        allow(Move::Add, left.adds > 0 && !state.is_stalled(X));
        allow(
            Move::Backup,
            may_lose(X) && bounds.runs > 1 && state.is_at_deadline(),
        );
        for extent in EXTENTS {
            allow(Move::Rollback(extent), may_lose(X) && state.has_backup());
            (0..bounds.frail).for_each(|id| allow(Move::Wipe(id, extent), may_lose(id)));
        }
        for id in 0..bounds.frail {
            allow(Move::Restart(id), may_restart);
            allow(Move::Stall(id), left.stalls > 0 && !state.is_stalled(id));
            for fault in [None, Some(WriteFault::Landed), Some(WriteFault::Lost)] {
                allow(Move::Unstall(id, fault), state.is_stalled(id));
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
            Move::Air(_) => (left.talks, point.has_new_air) = (left.talks - 1, true),
            Move::Tick if point.state.is_fenced() => point.has_new_air = false,
            Move::Order => left.orders -= 1,
            Move::Swap => left.swaps -= 1,
            Move::Tick if point.state.is_closed() => left.talks = self.0.talks,
            Move::Add => left.adds -= 1,
            Move::Restart(_) => left.restarts -= 1,
            Move::Stall(_) => left.stalls -= 1,
            Move::WipeRelays(..) => left.relay_losses -= 1,
            Move::StallRelays(_) => left.relay_stalls -= 1,
            Move::Lapse(_) => left.lapses -= 1,
            Move::Wipe(..) | Move::Rollback(_) => {
                left.disk_losses -= 1;
                point.lost_disk = Some(if let Move::Wipe(id, _) = step { id } else { X });
            }
            _ => {}
        }
        Some(point)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        // A property is a plain function, which cannot capture its sight.
        macro_rules! reachable {
            ($sight:expr, $($each:ident)*) => { match $sight {$(
                Sight::$each => Property::sometimes(stringify!($each), |_, it: &Point| {
                    it.state.run > 0 && it.state.shows(Sight::$each)
                }),
            )*}};
        }
        let reachable = |sight: &Sight| {
            reachable!(sight, Commit Abort CommitBesideAbort TwoNominations
            RecoveryFromTheMesh InputLostWithADisk Delivery CommitOfANewRoster)
        };
        let promises = Property::always("promises 1 to 3", |_, it: &Point| {
            it.state.history.broken.is_none()
        });
        // A breach ends the search early, so it must be the first thing reported.
        let sights = self.0.sights.iter().map(reachable);
        [promises].into_iter().chain(sights).collect()
    }
}
