//! Who is up in a run's cells, and until when.

use std::iter::zip;

use quiet_mesh_core::{Slot, Spare, StationId};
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
    /// An outage strikes in the very slot. Other faults start and end with a block, and a relay's
    /// radio plays out what it answered a roll call for.
    pub fn of(cells: &Cells, faults: &[Fault]) -> Self {
        let timing = &cells.timing;
        let slot = |share: f64, sudden: bool| {
            let slot = timing.slot_at((share * timing.deadline_seconds() * 1e9).round() as u64);
            let block = timing.block_at(slot).filter(|_| !sudden);
            block.map_or(slot, |it| it.first_slot)
        };
        let mut running = vec![vec![Slot::MAX; cells.relays.len()]; cells.pledges.len()];
        let mut on_air = running.clone();
        for fault in faults.iter().filter(|it| it.kind != FaultKind::Cut) {
            let sudden = fault.kind == FaultKind::Outage;
            let slot = |share| slot(share, sudden);
            let (from, until) = (slot(fault.at), fault.until.map_or(Slot::MAX, slot));
            for (nth, start) in cells.pledges.iter().map(|it| it.first_slot).enumerate() {
                for id in fault.stations.iter().map(|&id| usize::from(id)) {
                    // A rover that has restarted has lost its seat.
                    let since = cells.relays[id].map_or(cells.pledges[0].first_slot, |_| start);
                    if until > since {
                        let end = if from <= start { 0 } else { from };
                        running[nth][id] = running[nth][id].min(end);
                        let is_pledged = cells.relays[id].is_some() && cells.nth(id) == 0;
                        if sudden || end == 0 || !is_pledged {
                            on_air[nth][id] = on_air[nth][id].min(end);
                        }
                    }
                }
            }
        }
        // A spare rests if it is cut off from its relay at the roll call, or if that has missed it.
        for cut in faults.iter().filter(|it| it.kind == FaultKind::Cut) {
            let span = slot(cut.at, false)..cut.until.map_or(Slot::MAX, |it| slot(it, false));
            let is_cut_off = |&(id, spare): &(StationId, Spare)| {
                let relay = cells.map.fence().relays[spare.relay].id;
                cut.stations.contains(&id) != cut.stations.contains(&relay)
            };
            for (id, _) in cells.map.spares().at_work().filter(is_cut_off) {
                for (nth, pledge) in cells.pledges.iter().enumerate() {
                    if span.contains(&pledge.first_slot) {
                        (running[nth][usize::from(id)], on_air[nth][usize::from(id)]) = (0, 0);
                    }
                }
            }
        }
        for ends in running.iter_mut().chain(&mut on_air) {
            for (index, relay) in cells.map.fence().relays.iter().enumerate() {
                if ends[usize::from(relay.id)] == 0 {
                    cells.mast(index).for_each(|id| ends[id] = 0);
                }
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
    /// and whether all at its place fall silent after a roll call.
    fn silence(&self, cells: &Cells, station: usize) -> Option<(u8, bool)> {
        if self.never_fails(station) {
            return None;
        }
        let (mut heard, mut is_cut_short, mut is_sudden) = (0, false, false);
        for (pledge, ends) in zip(&cells.pledges, &self.on_air) {
            let (end, mast) = (ends[station], cells.mast(cells.relays[station]?));
            let last_end = mast.map(|it| ends[it]).max()?;
            for (block, beats) in &pledge.openings {
                is_cut_short |= end < block.end_slot();
                is_sudden |= (1..block.end_slot()).contains(&last_end);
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
