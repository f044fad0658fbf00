//! Every use of a key in a run: seals, draws and filler.

use crate::cells::{CellDraws, Stage};
use crate::crypto::keys::Key;
use crate::crypto::seal::fill;
use crate::fence::Index;
use crate::{Draws, Fleet, Keys, Seal, Slot};

#[derive(Clone)]
pub(super) struct Voices {
    seal: Seal,
    draws: Draws,
    filler_key: Key,
}

/// What a frame is sealed for.
#[derive(Clone, Copy)]
pub(super) struct Address {
    #[allow(dead_code)]
    pub stage: (Stage, usize),
    pub slot: Slot,
    pub binding: u64,
}

impl Voices {
    pub fn new(fleet: &Fleet, keys: &Keys, _station: Option<Index>) -> Option<Voices> {
        Some(Voices {
            seal: Seal::new(fleet, keys)?,
            draws: Draws::new(&keys.draws_key().0),
            filler_key: keys.filler_key(),
        })
    }

    /// `_near` is the fixed station that speaks, or the listener that a rover speaks to.
    pub fn seal(&self, to: Address, _near: Index, frame: &mut [u8]) -> Option<()> {
        self.seal.seal_bound(to.slot, to.binding, frame);
        Some(())
    }

    pub fn open(&self, to: Address, frame: &[u8]) -> Option<alloc::vec::Vec<u8>> {
        let mut frame = frame.to_vec();
        let len = self.seal.open_bound(to.slot, to.binding, &mut frame)?.len();
        frame.truncate(len);
        Some(frame)
    }

    pub fn fill(&self, position: [u64; 3], frame: &mut [u8]) {
        fill(&self.filler_key, position, frame);
    }
}

impl CellDraws for Voices {
    fn of(&self, _listener: Index) -> Option<&Draws> {
        Some(&self.draws)
    }
}
