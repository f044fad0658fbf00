use std::ops::Range;

use quiet_mesh_core::{Slot, StationId};

/// One frame that at least one station or post receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reception<'a> {
    /// The slot, counted from the run's start.
    pub slot: Slot,
    /// The station that sent the frame.
    pub speaker: StationId,
    /// The stations that receive it, in ascending order.
    pub listeners: &'a [StationId],
    /// The posts that receive it, in ascending order.
    pub posts: &'a [u16],
}

/// Everything that is received in one block.
#[derive(Clone, Debug, Default)]
pub struct Receptions {
    entries: Vec<Entry>,
    receivers: Vec<u16>,
}

#[derive(Clone, Debug)]
struct Entry {
    slot: Slot,
    speaker: StationId,
    /// How many of `receivers` are stations. The rest are posts.
    listeners: u16,
    receivers: Range<usize>,
}

impl Receptions {
    /// The deliveries, ordered by slot and then by speaker.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Reception<'_>> + DoubleEndedIterator {
        (0..self.len()).map(|index| self.get(index))
    }

    /// The delivery at `index` in that order, which must be less than [`Self::len`].
    #[inline]
    pub fn get(&self, index: usize) -> Reception<'_> {
        let entry = &self.entries[index];
        let receivers = &self.receivers[entry.receivers.clone()];
        let (listeners, posts) = receivers.split_at(entry.listeners.into());
        Reception {
            slot: entry.slot,
            speaker: entry.speaker,
            listeners,
            posts,
        }
    }

    /// The index of a speaker's frame in `slot`, if it is listed.
    pub fn find(&self, slot: Slot, speaker: StationId) -> Option<usize> {
        let key = |entry: &Entry| (entry.slot, entry.speaker);
        self.entries
            .binary_search_by_key(&(slot, speaker), key)
            .ok()
    }

    /// The number of deliveries.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether nobody receives anything.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn clear(&mut self) {
        self.entries.clear();
        self.receivers.clear();
    }

    /// Adds a delivery to `receivers`, of which the first `listeners` are stations.
    pub(crate) fn push(
        &mut self,
        slot: Slot,
        speaker: StationId,
        receivers: &[u16],
        listeners: usize,
    ) {
        let start = self.receivers.len();
        self.receivers.extend_from_slice(receivers);
        self.entries.push(Entry {
            slot,
            speaker,
            listeners: listeners as u16,
            receivers: start..self.receivers.len(),
        });
    }
}
