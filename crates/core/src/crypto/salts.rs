//! What keeps the keys of rival epochs apart.
//!
//! Two copies of the operator's folder can give out one leaf and one epoch's number twice. So an epoch mixes its
//! own salt into the keys of its new hardware and into its forks, and a folder of the loser opens nothing.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::basics::serial::Serial;

/// A place in the key tree. Each piece of hardware in one line of epochs gets its own.
pub type Leaf = u16;

pub(super) type Salt = [u8; 4];

/// Each epoch that has given out or taken back a leaf since the tree was made, with its first new leaf and its salt.
/// Epochs of 0.15.0 and before have none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salts(Vec<(u32, Leaf, Salt)>);

impl Salts {
    /// Adds the `epoch` with this `serial`, whose new leaves start at `first_leaf`.
    pub fn add(&mut self, epoch: u32, serial: Serial, first_leaf: Leaf) {
        let is_later = |it: &(u32, Leaf, Salt)| it.0 < epoch && it.1 <= first_leaf;
        assert!(self.0.iter().all(is_later), "leaves are given in order");
        (self.0).push((epoch, first_leaf, (serial as u32).to_le_bytes()));
    }

    pub(super) fn of_leaf(&self, leaf: Leaf) -> Option<Salt> {
        self.0.iter().rfind(|it| it.1 <= leaf).map(|it| it.2)
    }

    pub(super) fn of_epoch(&self, epoch: u32) -> Option<Salt> {
        self.0.iter().find(|it| it.0 == epoch).map(|it| it.2)
    }
}
