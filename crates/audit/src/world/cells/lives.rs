//! Who is up in a run's cells, and until when.

use std::iter::zip;

use quiet_mesh_core::Slot;
use quiet_mesh_scenario::{Fault, FaultKind, RadioPath};

use super::Cells;
use crate::features::{ALL_PARTS, Failure};

/// For each roll call and station, how long it lasts. It is 0 if it misses the roll call.
pub(crate) struct Lives {
    /// The first slot in which its process is not running.
    pub(super) running: Vec<Vec<Slot>>,
    /// The first in which its radio is silent.
    pub(super) on_air: Vec<Vec<Slot>>,
}

impl Lives {
    /// Unless they are `sudden`, faults start and end with a block, and a relay's radio plays out
    /// what it answered a roll call for.
    pub fn of(cells: &Cells, faults: &[Fault], sudden: bool) -> Self {
        let timing = &cells.timing;
        let slot = |share: f64| {
            let slot = timing.slot_at((share * timing.deadline_seconds() * 1e9) as u64);
            let block = timing.block_at(slot).filter(|_| !sudden);
            block.map_or(slot, |it| it.first_slot)
        };
        let mut running = vec![vec![Slot::MAX; cells.relays.len()]; cells.pledges.len()];
        for fault in faults.iter().filter(|it| it.kind != FaultKind::Cut) {
            let (from, until) = (slot(fault.at), fault.until.map_or(Slot::MAX, slot));
            for (running, start) in zip(&mut running, cells.pledges.iter().map(|it| it.first_slot))
            {
                for id in fault.stations.iter().map(|&id| usize::from(id)) {
                    // A rover that has restarted has lost its seat.
                    let since = cells.relays[id].map_or(cells.pledges[0].first_slot, |_| start);
                    if until > since {
                        running[id] = running[id].min(if from <= start { 0 } else { from });
                    }
                }
            }
        }
        let mut on_air = running.clone();
        for (end, relay) in (on_air.iter_mut()).flat_map(|it| it.iter_mut().zip(&cells.relays)) {
            if relay.is_some() && !sudden && *end > 0 {
                *end = Slot::MAX;
            }
        }
        Lives { running, on_air }
    }

    /// The failures of the relays in each post's earshot.
    pub fn failures(&self, cells: &Cells, earshots: &[Vec<RadioPath>]) -> Vec<Failure> {
        let mut failures = Vec::new();
        for (post, earshot) in earshots.iter().enumerate() {
            let stations = earshot.iter().map(|it| it.station);
            for station in stations.filter(|&it| cells.relays[usize::from(it)].is_some()) {
                let silence = self.silence(cells, station.into());
                failures.extend(silence.map(|(parts, is_sudden)| Failure {
                    is_sudden,
                    post,
                    station,
                    parts,
                }));
            }
        }
        failures
    }

    /// A bit for each part throughout which a station is silent, if it is ever silent in a cell,
    /// and whether it falls silent after answering a roll call.
    fn silence(&self, cells: &Cells, station: usize) -> Option<(u8, bool)> {
        if self.never_fails(station) {
            return None;
        }
        let (mut heard, mut is_cut_short, mut is_sudden) = (0, false, false);
        for (pledge, end) in zip(&cells.pledges, self.on_air.iter().map(|it| it[station])) {
            for (block, beats) in &pledge.openings {
                is_cut_short |= end < block.end_slot();
                is_sudden |= (1..block.end_slot()).contains(&end);
                let first = beats[0].first().filter(|it| it.slot < end);
                heard |= first.map_or(0, |it| 1 << it.part);
            }
        }
        is_cut_short.then_some((!heard & ALL_PARTS, is_sudden))
    }

    /// Whether a station is on the air from start to end.
    pub fn never_fails(&self, station: usize) -> bool {
        self.on_air.iter().all(|it| it[station] == Slot::MAX)
    }
}
