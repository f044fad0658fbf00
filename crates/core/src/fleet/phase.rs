//! A run as a sequence of phases, each a whole number of like blocks.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Slot;
pub use crate::fence::timetable::Stage as PhaseKind;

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
    /// Whether it is played only where fixed stations have seen a fault, such as a flood.
    #[serde(default)]
    pub is_retry: bool,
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
    /// How many blocks of its kind come before it.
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
    /// The roll call at which a fixed station [pledges](crate::Timing::pledge) this block.
    /// Its radio plays it as pledged, whatever has become of the station since.
    pub pledged_at: Option<u64>,
    /// As its [phase](Phase::is_retry) is.
    pub is_retry: bool,
}

impl Block {
    /// Where the next block starts.
    pub fn end_slot(&self) -> Slot {
        self.first_slot + self.slots
    }
}

/// The phases of a run on a fence, which have one block each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Listed", into = "Listed")]
pub struct Phases(pub(super) Arc<[Placed]>);

/// The phases as a channel's status gives them.
#[derive(Serialize, Deserialize)]
struct Listed {
    phases: Vec<Phase>,
}

/// A block, and what follows from its place in the run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Placed {
    pub block: Block,
    pub start_ns: u64,
    pub pledge: Range<u64>,
}

impl Phases {
    pub(super) fn iter(&self) -> impl Iterator<Item = Phase> {
        self.0.iter().map(|Placed { block, .. }| Phase {
            kind: block.kind,
            blocks: 1,
            block_slots: block.slots,
            frame_len: block.frame_len,
            slot_ns: block.slot_ns,
            is_retry: block.is_retry,
        })
    }

    /// The last that `has_begun`.
    pub(super) fn last(&self, has_begun: impl FnMut(&Placed) -> bool) -> Option<&Placed> {
        self.0[..self.0.partition_point(has_begun)].last()
    }
}

/// The phases may come from a stranger, so no sum overflows.
impl From<Vec<Phase>> for Phases {
    fn from(phases: Vec<Phase>) -> Phases {
        let (mut first_slot, mut start_ns, mut counts) = (0, 0, BTreeMap::new());
        let mut blocks = Vec::with_capacity(phases.len());
        for (index, phase) in (0..).zip(phases) {
            let count = counts.entry(phase.kind).or_default();
            let block = Block {
                index,
                in_phase: core::mem::replace(count, *count + 1),
                kind: phase.kind,
                first_slot,
                slots: phase.block_slots,
                frame_len: phase.frame_len,
                slot_ns: phase.slot_ns,
                pledged_at: None,
                is_retry: phase.is_retry,
            };
            let pledge = 0..0;
            blocks.push(Placed {
                block,
                start_ns,
                pledge,
            });
            first_slot = first_slot.saturating_add(block.slots);
            start_ns = start_ns.saturating_add(block.slots.saturating_mul(block.slot_ns));
        }
        (blocks.chunk_by_mut(|_, next| next.block.kind != PhaseKind::RollCall))
            .for_each(mark_pledges);
        Phases(blocks.into())
    }
}

impl From<Listed> for Phases {
    fn from(listed: Listed) -> Self {
        listed.phases.into()
    }
}

impl From<Phases> for Listed {
    fn from(phases: Phases) -> Self {
        let phases = phases.iter().collect();
        Listed { phases }
    }
}

/// Of the `blocks` of one roll call. A station promises its covers as it answers and raises them, a caller its calls as
/// it acknowledges, and a listener its own as it invites.
fn mark_pledges(blocks: &mut [Placed]) {
    let open = || {
        blocks
            .iter()
            .map(|it| it.block)
            .filter(|it| it.kind.opens_cells())
    };
    let Some((first, last)) = open().next().zip(open().next_back()) else {
        return;
    };
    let (roll_call, pledge) = (blocks[0].block.index, first.index..last.index + 1);
    for it in blocks {
        let kind = it.block.kind;
        let promises = matches!(
            kind,
            PhaseKind::RollCall
                | PhaseKind::Raises
                | PhaseKind::Acknowledgements
                | PhaseKind::Invitations
        );
        if pledge.contains(&it.block.index) {
            it.block.pledged_at = Some(roll_call);
        } else if promises && it.block.index < first.index {
            it.pledge = pledge.clone();
        }
    }
}
