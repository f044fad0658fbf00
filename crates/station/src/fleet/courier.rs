//! Sets a station up for changes of its fleet, from its identity.

use std::fs;

use anyhow::Result;
use quiet_mesh_core::change::{Changeover, Standing};
use quiet_mesh_core::{Courier, Fountain};

use super::{Identity, unsaved};
use crate::Folder;
use crate::folder::replace_file;

/// Marks new hardware's epoch, until it has heard that to be in force.
pub(super) const AWAITED: &str = "awaited";

/// Marks an epoch that is committed, by a run's or a beacon's word, or that needs no commit.
pub(super) const CONFIRMED: &str = "confirmed";

/// Marks an epoch that the station was only told the others have.
pub(super) const CAUGHT_UP: &str = "caught-up";

/// Marks an epoch that the operator has given to this very station. Releases up to 0.15.0 removed the mark once
/// another station had that epoch.
pub(super) const HANDED: &str = "unspread";

/// A pending epoch's [follower](Changeover::follower).
const FOLLOWER: &str = "follower";

/// Releases up to 0.14.0 had earlier layouts. They began every epoch that had spread, and marked none as committed.
const FIRST_LAYOUT_TO_CONFIRM: u8 = 7;

/// Lets new hardware whose `folder` was made for `epoch` take part at once, since that is in force. After a
/// failure it only waits to hear so.
pub fn note_in_force(folder: &Folder, epoch: u32) {
    drop(fs::remove_file(folder.epoch(epoch).join(AWAITED)));
}

/// Gives the station in `folder` the `abridged` announcement of a theft that is to follow its pending `epoch`.
pub fn hand_follower(folder: &Folder, epoch: u32, abridged: &[u8]) -> std::io::Result<()> {
    replace_file(&folder.epoch(epoch).join(FOLLOWER), abridged)
}

impl Identity {
    /// The last that [`hand_follower`] has given it.
    pub fn follower(&self) -> Option<Vec<u8>> {
        fs::read(self.path.join(FOLLOWER)).ok()
    }

    /// The station's part in changes during this epoch.
    pub fn open_changeover(&self, salt: u64) -> Result<Changeover> {
        let timing = self.fleet.timing().clone();
        let current = Fountain::new(self.serial(), &self.announcement);
        let open = |key| Courier::new(timing, self.id(), salt, &key, self.serial(), current);
        let mut courier = self.open_recipient()?.map(|it| open(it.courier_key));
        // A beacon tells others that the epoch is committed, so it takes a record of that.
        if self.is_caught_up() || self.is_newcomer() || !self.is_confirmed() {
            courier.iter_mut().for_each(Courier::withhold);
        }
        let mut changes = Changeover::new(self.fleet.clone(), self.id(), self.serial(), courier);
        changes.await_epoch(self.is_awaited());
        Ok(changes)
    }

    /// Whether its folder was made with a command, and has never heard that to be in force.
    pub fn is_awaited(&self) -> bool {
        self.has_mark(AWAITED)
    }

    /// Whether the station was only told that the others have it.
    pub fn is_caught_up(&self) -> bool {
        self.has_mark(CAUGHT_UP)
    }

    /// Whether the hardware came with this epoch. It has that whether or not the fleet was ever given it.
    pub(super) fn is_newcomer(&self) -> bool {
        self.card.roster.joined.get(&self.id()) == Some(&self.fleet.epoch())
    }

    /// Its standing, while it is pending.
    pub(super) fn standing(&self) -> Standing {
        match self.is_confirmed() || self.is_caught_up() || self.is_entered() {
            true => Standing::Committed,
            false => Standing::Offered,
        }
    }

    fn is_confirmed(&self) -> bool {
        let layout = self.announcement.first().copied();
        self.has_mark(CONFIRMED) || layout < Some(FIRST_LAYOUT_TO_CONFIRM) && !self.is_handed()
    }

    /// Whether the operator has given it to this very station.
    pub fn is_handed(&self) -> bool {
        self.has_mark(HANDED)
    }

    fn has_mark(&self, name: &str) -> bool {
        unsaved::exists(&self.path.join(name))
    }

    /// What announcements are abridged by during this epoch.
    pub fn common_text(&self) -> Vec<u8> {
        (self.card.roster.charter())
            .common_text(&self.announcement, &self.card.roster.table_history)
    }
}
