//! Fills the first [`Ledger`] from the epochs that an earlier release listed.
//!
//! [`Ledger`]: super::ledger::Ledger

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use quiet_mesh_core::{Calendar, LEAVES, Role};
use quiet_mesh_upgrade::past_epochs;

use super::given::Given;
use super::identity::parse_roster;
use super::roster::Roster;

/// The epochs in a row that a folder with no history may hide.
const EPOCHS_IN_A_GAP: u32 = 10;

#[derive(Default)]
pub(super) struct OldHistory {
    /// By when each was made, and its number.
    records: BTreeMap<(u64, u32), Record>,
}

struct Record {
    /// Less its names, leaves and fence.
    roster: Roster,
    calendar: Calendar,
    /// Where its folder was made.
    place: PathBuf,
}

impl OldHistory {
    pub fn read<'a>(folders: impl Iterator<Item = &'a Path>) -> Self {
        let records = past_epochs(folders).into_iter().filter_map(|it| {
            Some(Record {
                roster: parse_roster(it.roster).ok()?,
                calendar: it.calendar,
                place: it.place,
            })
        });
        OldHistory {
            records: (records.map(|it| ((it.roster.issued_ms, it.roster.epoch), it))).collect(),
        }
    }

    pub fn places(&self) -> impl Iterator<Item = PathBuf> {
        self.records.values().map(|it| it.place.clone())
    }

    /// Notes all that its epochs took, whether or not they were taken back.
    pub fn add_to(&self, given: &mut Given) {
        for Record { roster, .. } in self.records.values() {
            given.add(roster);
            given.season = given.season.max(roster.season);
        }
    }

    /// Adds all but the key tree to the ledger of `parent`, which an earlier release made.
    pub fn complete(&self, parent: &mut Roster, given: &mut Given) {
        let earlier = || {
            let records = self.records.range(..(parent.issued_ms, parent.epoch));
            records.map(|it| it.1)
        };
        let role = |id| {
            let rosters = [&*parent]
                .into_iter()
                .chain(earlier().rev().map(|it| &it.roster));
            let mut roles = rosters.filter(|it| it.has(id)).map(|it| it.role(id));
            (roles.find(|&it| it != Role::Retired)).unwrap_or(Role::Retired)
        };
        let roles = Vec::from_iter(parent.ids().map(role));
        let mut calendars = Vec::from_iter(earlier().map(|it| it.calendar));
        calendars.dedup();
        parent.ledger.set_roles(&roles);
        parent.ledger.calendars = calendars;
        if self.records.is_empty() {
            // Epochs that were taken back may have had the next numbers, seasons and leaves.
            given.epoch = given.epoch.max(parent.epoch + EPOCHS_IN_A_GAP);
            given.season = given.season.max(given.epoch);
            given.spend_leaves(parent, parent.unused_leaf().midpoint(LEAVES));
            parent.has_unknown_past = true;
        }
    }

    /// Whether two pieces of hardware may share a leaf of `parent`. Up to 0.3.0 an epoch that was taken back
    /// gave its leaves again, and left no record.
    pub fn may_have_twins(&self, parent: &Roster) -> bool {
        let is_unrecorded = |epoch: &u32| self.records.keys().all(|it| it.1 != *epoch);
        (parent.joined.iter()).any(|(&id, epoch)| is_unrecorded(epoch) && parent.leaf(id) != id)
    }
}
