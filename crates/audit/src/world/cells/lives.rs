//! Who is up in a run's cells, and until when.

use std::ops::Range;

use quiet_mesh_core::fence::timetable::Stage;
use quiet_mesh_core::{Slot, StationId};
use quiet_mesh_scenario::{Fault, FaultKind};

use super::Cells;
use crate::features::ALL_PARTS;

/// For each station, how long it lasts. That is 0 if it misses the roll call.
pub(crate) struct Lives {
    /// The first slot in which its process is not running.
    pub(in crate::world) running: Vec<Slot>,
    /// The first in which its radio is silent.
    pub(in crate::world) on_air: Vec<Slot>,
    /// When some stations have no links with the rest.
    cuts: Vec<(Range<Slot>, Vec<StationId>)>,
}

impl Lives {
    /// An outage strikes in the very slot. Other faults start and end with a block, and a fixed
    /// station's radio plays out what it has pledged.
    pub fn of(cells: &Cells, faults: &[Fault]) -> Self {
        let timing = &cells.timing;
        let mut running = vec![Slot::MAX; cells.indices.len()];
        let start = cells.first_slot(Stage::RollCall, 0);
        let (mut on_air, mut cuts) = (running.clone(), Vec::new());
        for fault in faults {
            let sudden = fault.kind == FaultKind::Outage;
            let slot = |share: f64| {
                let slot = timing.slot_at((share * timing.deadline_seconds() * 1e9).round() as u64);
                let block = timing.block_at(slot).filter(|_| !sudden);
                block.map_or(slot, |it| it.first_slot)
            };
            let (from, until) = (slot(fault.at), fault.until.map_or(Slot::MAX, slot));
            if fault.kind == FaultKind::Cut {
                cuts.push((from..until, fault.stations.clone()));
                continue;
            }
            for &id in &fault.stations {
                let (is_fixed, id) = (cells.index(id).is_some(), usize::from(id));
                // A rover that has restarted has lost its reservation.
                if until > start || !is_fixed {
                    let end = if from <= start { 0 } else { from };
                    running[id] = running[id].min(end);
                    if sudden || end == 0 || !is_fixed {
                        on_air[id] = on_air[id].min(end);
                    }
                }
            }
        }
        Lives {
            running,
            on_air,
            cuts,
        }
    }

    /// Whether a frame that `from` sends in a slot is one of its own, and `to` can take it.
    pub(in crate::world) fn passes(&self, slot: Slot, [from, to]: [StationId; 2]) -> bool {
        let parts = |(span, side): &(Range<Slot>, Vec<StationId>)| {
            span.contains(&slot) && side.contains(&from) != side.contains(&to)
        };
        let runs = |id: StationId| slot < self.running[usize::from(id)];
        runs(from) && runs(to) && !self.cuts.iter().any(parts)
    }

    /// If a station is ever silent in a cell: a bit for each part throughout which it is, and
    /// whether it fell silent after the roll call.
    pub(in crate::world) fn silence(
        &self,
        cells: &Cells,
        station: StationId,
    ) -> Option<(u8, bool)> {
        let (mut heard, mut is_cut_short, mut is_sudden) = (0, false, false);
        for it in &cells.openings {
            let end = self.on_air[usize::from(station)];
            let is_short = end < it.block.first_slot + it.block.slots as Slot;
            is_cut_short |= is_short;
            is_sudden |= is_short && end > 0;
            heard |= u8::from(it.block.first_slot < end) << it.part;
        }
        is_cut_short.then_some((!heard & ALL_PARTS, is_sudden))
    }

    /// Whether others may take a station to be down as the raises begin.
    pub(in crate::world) fn may_be_missed(&self, cells: &Cells) -> impl Fn(StationId) -> bool {
        let raises = cells.first_slot(Stage::Raises, 0);
        let is_cut = self.cuts.iter().any(|it| it.0.start < raises);
        move |id| is_cut || self.running[usize::from(id)] < raises
    }

    /// Whether a station is on the air from start to end.
    pub(in crate::world) fn never_fails(&self, station: StationId) -> bool {
        self.on_air[usize::from(station)] == Slot::MAX
    }
}
