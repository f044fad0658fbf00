//! What the operator must know of an epoch to make the next, beyond what its stations use.
//!
//! It holds no secret. Every station keeps it as the operator signed it, so the operator keeps only a key.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;

use quiet_mesh_core::chain::Electorate;
use quiet_mesh_core::{Calendar, Leaf, Readers, Role, StationId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Ledger {
    /// What each id is, or was until it retired, with the number of ids in a row that have that role.
    roles: Vec<(Role, usize)>,
    /// The stations' places in the key tree by id, as the first leaf and the length of each unbroken row.
    /// It is empty while each is at its id.
    leaves: Vec<(Leaf, u16)>,
    /// No leaf below this one is given again, whether or not a station has it.
    pub leaves_given: Leaf,
    /// The record of the key tree. Without one, the next announcement renews every fork and grant.
    pub readers: Option<Readers>,
    /// If a station may lack this terrain, the ids whose places in the fence it may lack.
    pub moved: Option<BTreeSet<StationId>>,
    /// The last epoch in which each of these ids passed from one piece of hardware to another.
    pub replaced: BTreeMap<StationId, u32>,
    /// The rovers of earlier epochs that may still have the vote.
    pub voters: Vec<Electorate>,
    /// When the last few timetables were on the air, from the oldest.
    pub calendars: Vec<Calendar>,
    /// The ids whose present hardware was made for a theft.
    pub spares: BTreeSet<StationId>,
    /// The ids that could be taken for a name which some copies of the operator's folder lack.
    pub numbers_in_names: BTreeSet<StationId>,
}

impl Ledger {
    /// Up to 0.14.0 only the operator's folder had the key tree, and only its history the rest.
    pub fn is_whole(&self) -> bool {
        !self.roles.is_empty()
    }

    pub fn role(&self, id: StationId) -> Option<Role> {
        let mut all = (self.roles.iter()).flat_map(|&(role, count)| repeat_n(role, count));
        all.nth(id.into())
    }

    pub fn set_roles(&mut self, by_id: &[Role]) {
        let rows = by_id.chunk_by(|a, b| a == b);
        self.roles = rows.map(|row| (row[0], row.len())).collect();
    }

    pub fn leaf(&self, id: StationId) -> Leaf {
        let mut all = (self.leaves.iter()).flat_map(|&(first, count)| first..first + count);
        all.nth(id.into()).unwrap_or(id)
    }

    pub fn set_leaves(&mut self, by_id: &[Leaf]) {
        let rows = by_id.chunk_by(|a, b| a + 1 == *b);
        self.leaves = rows.map(|row| (row[0], row.len() as u16)).collect();
    }

    /// Takes the key tree of `other`.
    pub fn take_tree(&mut self, other: &Ledger) {
        (self.leaves, self.leaves_given) = (other.leaves.clone(), other.leaves_given);
        (self.readers, self.moved) = (other.readers.clone(), other.moved.clone());
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("plain data")
    }

    /// An announcement of 0.14.0 or before has none, and that of 0.15.0 ends before `spares`.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        postcard::from_bytes(&[bytes, &[0; 2]].concat()).unwrap_or_default()
    }
}
