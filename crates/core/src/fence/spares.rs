//! Which relay each spare stands in for.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::{Fence, FenceDuty, FenceRelay, MAX_SPARES};
use crate::StationId;

/// The work of one spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spare {
    /// The index of the relay at its place.
    pub relay: usize,
    /// Its number among the stations there, of which that relay is 0.
    pub nth: usize,
}

/// A fence's spares. One is idle if no relay stands at its place, or if enough others do.
pub struct Spares {
    by_id: BTreeMap<StationId, Option<Spare>>,
    by_relay: Vec<Vec<StationId>>,
}

impl Spares {
    /// Takes the spares out of `fence`, so that an index counts the other relays alone.
    pub(super) fn take_from(fence: &mut Fence) -> Spares {
        let is_spare = |it: &mut FenceRelay| it.duty == FenceDuty::Spare;
        let mut spares = Vec::from_iter(fence.relays.extract_if(.., is_spare));
        spares.sort_by_key(|it| it.id);
        let spot = |it: &FenceRelay| [it.place.x_m, it.place.y_m].map(|it| (it + 0.0).to_bits());
        let relays = BTreeMap::from_iter(fence.relays.iter().map(spot).zip(0..));
        let mut by_relay = vec![Vec::new(); fence.relays.len()];
        let work = |spare: &FenceRelay| {
            let relay = relays.get(&spot(spare)).copied();
            let relay = relay.filter(|&it: &usize| by_relay[it].len() < MAX_SPARES);
            let work = relay.map(|relay| {
                by_relay[relay].push(spare.id);
                let nth = by_relay[relay].len();
                Spare { relay, nth }
            });
            (spare.id, work)
        };
        let by_id = spares.iter().map(work).collect();
        Spares { by_id, by_relay }
    }

    /// Every spare, idle or not, ascending.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = StationId> {
        self.by_id.keys().copied()
    }

    /// The id after the last.
    pub(crate) fn end(&self) -> StationId {
        self.by_id.last_key_value().map_or(0, |it| it.0 + 1)
    }

    /// The spares that are not idle, ascending.
    pub fn at_work(&self) -> impl Iterator<Item = (StationId, Spare)> {
        self.by_id
            .iter()
            .filter_map(|(&id, &work)| Some((id, work?)))
    }

    /// Whether station `id` is one, idle or not.
    pub fn contains(&self, id: StationId) -> bool {
        self.by_id.contains_key(&id)
    }

    /// What station `id` does, if it is a spare and not idle.
    pub fn work_of(&self, id: StationId) -> Option<Spare> {
        *self.by_id.get(&id)?
    }

    /// The spares of the relay with this index, ascending.
    pub fn of(&self, relay: usize) -> &[StationId] {
        &self.by_relay[relay]
    }

    /// The number of relays that have fewer than [`MAX_SPARES`].
    pub fn relays_lacking(&self) -> usize {
        let is_lacking = |it: &&Vec<StationId>| it.len() < MAX_SPARES;
        self.by_relay.iter().filter(is_lacking).count()
    }
}
