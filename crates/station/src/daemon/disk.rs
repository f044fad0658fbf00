//! The thread that keeps the identity: it erases keys, and installs and begins epochs.

use anyhow::Result;
use quiet_mesh_core::{Catalog, erase_stack};

use super::last_run::LastRun;
use super::state::Chore;
use super::{Notice, Shared};
use crate::Folder;
use crate::fleet::KeyFile;

pub(super) struct Disk {
    pub folder: Folder,
    pub catalog: Catalog,
    pub keys: KeyFile,
    pub last_run: LastRun,
    /// The epoch in force, until all before it are erased.
    pub unerased_before: Option<u32>,
}

impl Disk {
    pub fn serve(&mut self, shared: &Shared) -> Result<()> {
        while let Some(chore) = (shared.wait_for_chores()).and_then(|mut state| state.take_chore())
        {
            let handles_keys = !matches!(chore, Chore::NoteLastRun(_));
            match chore {
                Chore::SaveKeys(keys) => {
                    let saved = self.keys.save(&keys).map_err(Into::into);
                    report_erasure(shared, saved.and(self.erase_ended()));
                }
                // Without the note, a restarted station only waits for the clock.
                Chore::NoteLastRun(run) => drop(self.last_run.write(run)),
                Chore::Reload(ticket) => {
                    let found = self.find_next_epoch(shared).map_err(|it| format!("{it:#}"));
                    shared.update(|state| state.tell(Notice::Reloaded(ticket, found)));
                }
                Chore::TakeAnnouncement(pieces) => {
                    let error = self.take_announcement(shared, pieces).err();
                    shared.update(|state| {
                        state.announcement_taken(error.map(|it| format!("{it:#}")))
                    });
                }
                Chore::ChangeEpoch(next) => self.change_epoch(shared, next)?,
            }
            if handles_keys {
                erase_stack();
            }
        }
        Ok(())
    }
}

pub(super) fn report_erasure(shared: &Shared, erased: Result<()>) {
    let error = erased.err().map(|error| error.to_string());
    shared.update(|state| {
        if error != state.keys_error {
            state.keys_error = error;
            state.tell(Notice::Changed);
        }
    });
}
