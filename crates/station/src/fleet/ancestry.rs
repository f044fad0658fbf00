//! An epoch names those before it. A copy of the operator's folders that lacks an epoch gives its number
//! again, and votes are counted by that number, so no station may go from the one chain to the other.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use super::Roster;
use super::history::History;
use crate::folder::create_private_file;

/// In a station's folder of an epoch that it gets by hand.
const FILE: &str = "ancestry";

/// An announcement names no more epochs than this.
const MOST_ANNOUNCED: usize = 16;

/// What an operator does whose folders lack an epoch.
pub const WITH_OLD_FOLDERS: &str = "use the latest copy of the operator's folders. If that is lost, erase the epochs that this copy has made, and make one by hand with `provision --after`, and --via a running station";

/// Earlier epochs: the number of each, and the low bits of when it was made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ancestry(Vec<(u32, [u8; 3])>);

fn mark(roster: &Roster) -> (u32, [u8; 3]) {
    let [a, b, c, ..] = roster.issued_ms.to_le_bytes();
    (roster.epoch, [a, b, c])
}

impl Ancestry {
    pub fn of(history: &History) -> Self {
        let mut marks = Vec::from_iter(history.numbered_once().map(mark));
        marks.sort_unstable();
        Ancestry(marks)
    }

    /// The part that the announcement of `roster` carries: the epochs that the fleet may be in.
    pub fn to_announce(&self, roster: &Roster) -> Self {
        let highest = self.0.last().map_or(0, |it| it.0);
        let oldest = (highest + 1).saturating_sub(MOST_ANNOUNCED as u32);
        let named = self
            .0
            .iter()
            .filter(|it| it.0 >= oldest.max(roster.reached.min(roster.floor.epoch)));
        Ancestry(named.copied().collect())
    }

    /// Fails if one of the epochs that a station has `held` is not the one that this names by its number.
    pub fn check_has<'a>(&self, mut held: impl Iterator<Item = &'a Roster>) -> Result<()> {
        let is_another = |held: &&Roster| {
            self.0.iter().any(|it| it.0 == held.epoch) && !self.0.contains(&mark(held))
        };
        held.find(is_another).map_or(Ok(()), of_another_chain)
    }

    pub fn write_to(&self, folder: &Path) -> io::Result<()> {
        match self.0.is_empty() {
            true => Ok(()),
            false => create_private_file(&folder.join(FILE), &serde_json::to_vec(self)?).map(drop),
        }
    }

    /// A folder of release 0.10.0 or before names none.
    pub fn read_from(folder: &Path) -> Result<Self> {
        let file = folder.join(FILE);
        let read = || match fs::read(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            text => anyhow::Ok(serde_json::from_slice(&text?)?),
        };
        read().with_context(|| format!("cannot read {}", file.display()))
    }
}

pub(super) fn of_another_chain(held: &Roster) -> Result<()> {
    bail!(
        "it was made from a copy of the operator's folders that lacks this station's epoch {}: {WITH_OLD_FOLDERS}",
        held.epoch
    )
}
