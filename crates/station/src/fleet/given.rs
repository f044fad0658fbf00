//! How far the operator's folders have got in giving out numbers.
//!
//! An epoch that never takes force may still have given a folder to new hardware. So the folder that it was
//! made from notes what it took, and no later epoch takes the same. A copy that lacks the note goes on from
//! the epoch in force. It may then give a number or a leaf again, which is safe: names and keys differ by salts.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use quiet_mesh_core::{Leaf, StationId};
use serde::{Deserialize, Serialize};

use super::roster::Roster;
use crate::folder::replace_file;

const FILE: &str = "given.json";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Given {
    /// The highest number.
    pub epoch: u32,
    /// When the latest was made.
    #[serde(default)]
    pub issued_ms: u64,
    /// The highest season that an earlier release may have begun, in an epoch that it took back.
    pub season: u32,
    /// The most ids.
    pub ids: StationId,
    /// The first unused leaf of each key tree.
    leaves: BTreeMap<String, Leaf>,
}

impl Given {
    pub fn add(&mut self, epoch: &Roster) {
        self.epoch = self.epoch.max(epoch.epoch);
        self.issued_ms = self.issued_ms.max(epoch.issued_ms);
        self.ids = self.ids.max(epoch.ids().end);
        self.spend_leaves(epoch, epoch.unused_leaf());
    }

    /// The first leaf that is free in the key tree of `epoch`.
    pub fn unused_leaf(&self, epoch: &Roster) -> Leaf {
        let known = epoch.lineage.as_ref().and_then(|it| self.leaves.get(it));
        known.copied().unwrap_or(0).max(epoch.unused_leaf())
    }

    pub fn spend_leaves(&mut self, epoch: &Roster, below: Leaf) {
        let tree = epoch.lineage.clone().unwrap_or_default();
        let unused = self.leaves.entry(tree).or_default();
        *unused = below.max(*unused);
    }

    /// Adds any note in `folder`. One that is damaged must not bar a theft, and is as good as none.
    pub fn read(&mut self, folder: &Path) {
        let text = fs::read(folder.join(FILE)).unwrap_or_default();
        let noted: Given = serde_json::from_slice(&text).unwrap_or_default();
        (self.epoch, self.ids) = (self.epoch.max(noted.epoch), self.ids.max(noted.ids));
        self.season = self.season.max(noted.season);
        self.issued_ms = self.issued_ms.max(noted.issued_ms);
        for (tree, below) in noted.leaves {
            let unused = self.leaves.entry(tree).or_default();
            *unused = below.max(*unused);
        }
    }

    pub fn write(&self, folder: &Path) -> io::Result<()> {
        replace_file(&folder.join(FILE), &serde_json::to_vec(self)?)
    }
}
