//! A run as a sequence of phases, each a whole number of like blocks.

use serde::{Deserialize, Serialize};

use crate::Slot;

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
    /// Seated rovers endorse the motion that they hold.
    Endorsements,
    /// The endorsements travel to the centre.
    Canvass,
    /// Word that a quorum has endorsed the motion travels to everyone.
    Certificate,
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
        matches!(
            self,
            Self::Entries | Self::Parcels | Self::Endorsements | Self::Votes
        )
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
