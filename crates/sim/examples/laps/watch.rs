use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use quiet_mesh_core::{Run, Slot};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Block, Probe};

/// What a station does in turn once the entries are in: it endorses a motion, holds the one that a
/// quorum has endorsed, and knows that a quorum has voted for it.
pub const STAGES: [&str; 3] = ["endorsed", "chosen", "decided"];

/// When one run got how far.
#[derive(Default)]
pub struct Milestones {
    /// The most entries in any table, at the start of each block.
    largest: Vec<(Slot, usize)>,
    /// For each station that has been on the air throughout, when it came to each of the stages.
    reached: BTreeMap<usize, [Option<Slot>; STAGES.len()]>,
}

impl Milestones {
    /// When some table first had 99.5% of the entries that the largest had at `vote_slot`.
    pub fn gathered(&self, vote_slot: Slot) -> Option<Slot> {
        let &(_, frozen) = self.largest.iter().find(|it| it.0 >= vote_slot)?;
        let gathered = self.largest.iter().find(|it| 200 * it.1 >= 199 * frozen);
        gathered.map(|it| it.0)
    }

    /// When `percent` of the stations that were on the air throughout had come to `stage`.
    pub fn reached(&self, stage: usize, percent: usize) -> Option<Slot> {
        let mut slots = Vec::from_iter(self.reached.values().filter_map(|it| it[stage]));
        slots.sort_unstable();
        slots.get(self.reached.len() * percent / 100).copied()
    }
}

/// Notes each run's milestones. In the first it also floods one bit from every station over the
/// frames that are heard, which no protocol can beat.
pub struct Watch {
    pub runs: Vec<Milestones>,
    /// When that flood last brought news.
    pub floor: Slot,
    reached_by: Vec<FixedBitSet>,
}

impl Watch {
    pub fn new(stations: usize) -> Self {
        let own = |id| {
            let mut bits = FixedBitSet::with_capacity(stations);
            bits.insert(id);
            bits
        };
        Watch {
            runs: Vec::new(),
            floor: 0,
            reached_by: (0..stations).map(own).collect(),
        }
    }
}

impl Probe for Watch {
    fn plans(&mut self, block: Block<'_>) {
        let (slot, nodes) = (block.first_slot, block.nodes.iter().enumerate());
        let statuses = nodes.filter_map(|(id, node)| Some((id, node.as_ref()?.status())));
        let statuses: BTreeMap<_, _> = statuses.collect();
        if slot == 0 {
            self.runs.push(Milestones {
                largest: Vec::new(),
                reached: statuses.keys().map(|&id| (id, [None; 3])).collect(),
            });
        }
        let run = self.runs.last_mut().expect("a run starts at slot 0");
        let entries = statuses.values().map(|it| it.entries);
        run.largest.push((slot, entries.max().unwrap_or(0)));
        run.reached.retain(|id, _| statuses.contains_key(id));
        for (id, [endorsed, chosen, decided]) in &mut run.reached {
            let holds_motion = || block.nodes[*id]?.motion_digest().map(|_| slot);
            *endorsed = endorsed.or(statuses[id].voted.then_some(slot));
            *chosen = chosen.or_else(holds_motion);
            *decided = decided.or(statuses[id].decided.then_some(slot));
        }
    }

    fn needs(&self, _: Reception<'_>) -> bool {
        false
    }

    fn frame(&mut self, run: Run, delivery: Reception<'_>, _: &mut [u8]) {
        for &listener in delivery.listeners.iter().filter(|_| run == 0) {
            let pair = [delivery.speaker, listener].map(usize::from);
            if let Ok([speaker, listener]) = self.reached_by.get_disjoint_mut(pair)
                && !speaker.is_subset(listener)
            {
                listener.union_with(speaker);
                self.floor = delivery.slot;
            }
        }
    }
}
