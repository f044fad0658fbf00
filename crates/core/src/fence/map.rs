//! Everything that a station works out from the fence, once.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::fmt;
use core::ops::Deref;

use serde::Serialize;

use super::links::Links;
use super::turns::{Direction, FoundTurns, Turns, is_clear_at};
use super::{Fence, FenceCells, FenceError, FenceShape};
use crate::{Role, StationId};

/// What follows from a [`Fence`]: its [`FenceCells`], links and turns. Every station computes the
/// same map, on any machine.
pub struct FenceMap {
    turnaround_slots: u64,
    shape: FenceShape,
    indices: BTreeMap<StationId, usize>,
    cells: FenceCells,
    links: Links,
    turns: Turns,
}

impl FenceMap {
    /// Maps a fence for radios that need this many slots to pass on what they hear.
    pub fn new(fence: Fence, turnaround_slots: u64) -> Result<FenceMap, FenceError> {
        Self::recalling(fence, turnaround_slots, None)
    }

    /// The same map, several times as fast if it is given its own [`Self::found_turns`].
    pub fn recalling(
        fence: Fence,
        turnaround_slots: u64,
        found: Option<FoundTurns>,
    ) -> Result<FenceMap, FenceError> {
        let cells = FenceCells::new(fence)?;
        let fence = cells.fence();
        let mut indices = BTreeMap::new();
        for (index, relay) in fence.relays.iter().enumerate() {
            if indices.insert(relay.id, index).is_some() || cells.spares().contains(relay.id) {
                return Err(FenceError::Twice(relay.id));
            }
        }
        let relays = 0..fence.relays.len();
        let listeners = relays.clone().filter(|&it| cells.colour(it).is_some());
        let listener_spares = listeners.map(|it| cells.spares().of(it).len());
        let listener_spares = listener_spares.fold(0, usize::max);
        let spares = cells.spares().ids().len();
        let links = Links::new(fence, &cells.grid)?;
        let turnaround = turnaround_slots.clamp(1, 64) as u32;
        let turns = found.and_then(|it| Turns::recall(&links, turnaround, it));
        let turns = turns.unwrap_or_else(|| Turns::new(&links, turnaround));
        Ok(FenceMap {
            shape: FenceShape {
                parked: 0,
                relays: fence.relays.len(),
                period: turns.period,
                sweep: turns.sweep,
                crossing: turns.crossing,
                colours: cells.colours(),
                roll_len: relays.map(|it| cells.near(it).len()).max().unwrap_or(0),
                spares,
                listener_spares,
            },
            turnaround_slots,
            indices,
            cells,
            links,
            turns,
        })
    }

    /// What [`Self::recalling`] needs.
    pub fn found_turns(&self) -> FoundTurns {
        self.turns.found()
    }

    /// The turnaround that the turns were ordered for.
    pub fn turnaround_slots(&self) -> u64 {
        self.turnaround_slots
    }

    /// The figures that set the length of a run.
    pub fn shape(&self) -> FenceShape {
        self.shape
    }

    /// The same for a class, with the rovers that are parked in it on a roster of these `roles`.
    pub fn shape_among(&self, roles: &[Role]) -> FenceShape {
        let ids = self.fence().relays.iter().map(|it| usize::from(it.id));
        let parked = ids
            .filter(|&id| roles.get(id) == Some(&Role::Rover))
            .count();
        FenceShape {
            parked,
            ..self.shape
        }
    }

    /// The index of the station `id`, if it stands in the fence and is no spare.
    pub fn index_of(&self, id: StationId) -> Option<usize> {
        self.indices.get(&id).copied()
    }

    /// The relays that `relay` hears in their turns, and that hear it in its own, ascending.
    pub fn links(&self, relay: usize) -> &[usize] {
        &self.turns.clear[relay]
    }

    /// Whether `relay`, having heard `other`, is heard by it too. Turns may collide one way.
    pub fn can_answer(&self, relay: usize, other: usize) -> bool {
        is_clear_at(&self.links, &self.turns.outward, other, relay)
    }

    /// Its hops from the centre.
    pub fn depth(&self, relay: usize) -> usize {
        self.links.depth[relay] as usize
    }

    /// Its place in [`Self::by_rank`].
    pub fn rank(&self, relay: usize) -> usize {
        self.links.rank[relay]
    }

    /// All relays, by the length of their path from the centre, which is the first.
    pub fn by_rank(&self) -> &[usize] {
        &self.links.by_rank
    }

    /// Its slot in each period. News that starts in slot 0 crosses in [`FenceShape::sweep`] slots.
    pub fn turn(&self, relay: usize, direction: Direction) -> usize {
        self.turns.turn(relay, direction)
    }

    /// What two stations must agree on, should their programs map a fence differently.
    pub(crate) fn essence(&self) -> impl Serialize {
        let duties = |relay| {
            let covers = (0..self.colours()).map(|colour| self.cover(relay, colour));
            (
                self.colour(relay),
                self.call(relay),
                covers.collect::<Vec<_>>(),
                self.spares().of(relay),
            )
        };
        let duties: Vec<_> = (0..self.shape.relays).map(duties).collect();
        (self.fence(), &self.turns.outward, duties)
    }
}

impl Deref for FenceMap {
    type Target = FenceCells;

    fn deref(&self) -> &FenceCells {
        &self.cells
    }
}

impl fmt::Debug for FenceMap {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter
            .debug_tuple("FenceMap")
            .field(&self.shape)
            .finish()
    }
}
