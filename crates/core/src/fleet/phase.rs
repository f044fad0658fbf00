//! A run as a sequence of phases, each a whole number of like blocks.

use serde::{Deserialize, Serialize};

use crate::{Slot, Timing};

/// What the air is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PhaseKind {
    /// The whole of a run without a fence.
    Gossip,
    /// Nobody transmits, while stations save.
    Silence,
    /// The relays agree on their root.
    Naming,
    /// Everyone learns which relays near it are up.
    RollCall,
    /// Rovers contend in their cells, and are given seats.
    Entries,
    /// Seated rovers hand over what is too long for an entry.
    Parcels,
    /// The entries travel to the root.
    Gather,
    /// The root's motion travels to everyone.
    Spread,
    /// Seated rovers vote.
    Votes,
    /// The votes travel to the centre.
    Count,
    /// The decision travels to everyone.
    Decision,
    /// Relays repeat the current epoch for stations that were away.
    Notice,
}

impl PhaseKind {
    /// Whether cells open in it. In the other phases of a fence, relays take turns.
    pub fn opens_cells(self) -> bool {
        matches!(self, Self::Entries | Self::Parcels | Self::Votes)
    }
}

/// A stretch of a run with one purpose and one size of frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phase {
    /// What it is for.
    pub kind: PhaseKind,
    /// Its blocks.
    pub blocks: u64,
    /// The slots in each of them.
    pub block_slots: Slot,
    /// The bytes in each frame, the tag included. A silence has no frames.
    pub frame_len: usize,
    /// One slot's length.
    pub slot_ns: u64,
}

impl Phase {
    /// Its slots.
    pub fn slots(&self) -> Slot {
        self.blocks * self.block_slots
    }

    /// Its length.
    pub fn ns(&self) -> u64 {
        self.slots() * self.slot_ns
    }
}

/// The slots that one [`Plan`](crate::Plan) covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    /// Its place in the run, from 0.
    pub index: u64,
    /// Its place in its phase, from 0.
    pub in_phase: u64,
    /// Its phase's purpose.
    pub kind: PhaseKind,
    /// Where it starts.
    pub first_slot: Slot,
    /// Its length in slots.
    pub slots: Slot,
    /// The bytes in each frame, the tag included.
    pub frame_len: usize,
    /// One slot's length.
    pub slot_ns: u64,
    /// The block of the roll call that binds a relay to this one. A relay's radio plays this block
    /// if and only if it began that one, whatever has become of its station since.
    pub pledged_at: Option<u64>,
}

impl Block {
    /// Where the next block starts.
    pub fn end_slot(&self) -> Slot {
        self.first_slot + self.slots
    }
}

impl Timing {
    /// The phases of a run, in order.
    pub fn phases(&self) -> impl Iterator<Item = Phase> + '_ {
        let gossip = self.timetable.is_none().then(|| Phase {
            kind: PhaseKind::Gossip,
            blocks: self.slots_per_run / self.block_slots,
            block_slots: self.block_slots,
            frame_len: self.frame_len,
            slot_ns: self.slot_ns,
        });
        (self
            .timetable
            .iter()
            .flat_map(|it| it.phases.iter().copied()))
        .chain(gossip)
    }

    /// The blocks in a run.
    pub fn blocks_per_run(&self) -> u64 {
        self.phases().map(|phase| phase.blocks).sum()
    }

    /// The block with this index.
    ///
    /// # Panics
    /// If the run has no such block.
    pub fn block(&self, index: u64) -> Block {
        self.find_block(|first, _| index - first.index)
            .expect("a block of the run")
    }

    /// The block that holds `slot`. None from the deadline on.
    pub fn block_at(&self, slot: Slot) -> Option<Block> {
        self.find_block(|first, phase| (slot - first.first_slot) / phase.block_slots)
    }

    /// The bytes in a frame of `slot`, or 0 where there is none.
    pub fn frame_len_at(&self, slot: Slot) -> usize {
        self.block_at(slot).map_or(0, |block| block.frame_len)
    }

    /// What a station does in `slot` may follow only from what it heard before the slot that this
    /// returns. No radio has to turn round for a silence or for the deadline.
    pub fn heard_by(&self, slot: Slot) -> Slot {
        match self.turnaround_slots {
            2.. if self.frame_len_at(slot) > 0 => slot.saturating_sub(self.turnaround_slots - 1),
            _ => slot,
        }
    }

    /// The time from a run's start to the start of `slot`, or to the deadline if that is sooner.
    pub fn ns_at(&self, mut slot: Slot) -> u64 {
        self.phases().fold(0, |ns, phase| {
            let slots = slot.min(phase.slots());
            slot -= slots;
            ns + slots * phase.slot_ns
        })
    }

    /// The slot under way `ns` after a run's start, or [`Self::slots_per_run`] from the deadline on.
    pub fn slot_at(&self, mut ns: u64) -> Slot {
        self.phases().fold(0, |slot, phase| {
            let spent = ns.min(phase.ns());
            ns -= spent;
            slot + spent / phase.slot_ns
        })
    }

    /// The time in a run in which any station may transmit.
    pub fn air_seconds(&self) -> f64 {
        let on_air = self.phases().filter(|it| it.kind != PhaseKind::Silence);
        on_air.map(|phase| phase.ns()).sum::<u64>() as f64 / 1e9
    }

    /// The time from a run's first slot to its deadline.
    pub fn deadline_seconds(&self) -> f64 {
        self.ns_at(self.slots_per_run) as f64 / 1e9
    }

    /// `in_phase` counts the blocks from a phase's first to the one that is sought.
    fn find_block(&self, in_phase: impl Fn(&Block, &Phase) -> u64) -> Option<Block> {
        let (mut index, mut first_slot, mut roll_call) = (0, 0, None);
        for phase in self.phases() {
            roll_call = match phase.kind {
                PhaseKind::RollCall => Some(index),
                kind => roll_call.filter(|_| kind.opens_cells()),
            };
            let first = Block {
                index,
                in_phase: 0,
                kind: phase.kind,
                first_slot,
                slots: phase.block_slots,
                frame_len: phase.frame_len,
                slot_ns: phase.slot_ns,
                pledged_at: roll_call,
            };
            let in_phase = in_phase(&first, &phase);
            if in_phase < phase.blocks {
                return Some(Block {
                    index: index + in_phase,
                    in_phase,
                    first_slot: first_slot + in_phase * phase.block_slots,
                    ..first
                });
            }
            index += phase.blocks;
            first_slot += phase.slots();
        }
        None
    }
}
