//! The thread that writes.

use std::sync::Arc;

use anyhow::{Context, Result};
use quiet_mesh_core::{Catalog, Pieces, erase_stack};

use super::gate::Gate;
use super::last_run::LastRun;
use super::state::Chore;
use super::{Notice, Shared, boot_node, random_salt, restart};
use crate::Folder;
use crate::fleet::epochs::ShutOut;
use crate::fleet::{Identity, KeyFile, epochs};

pub(super) struct Disk {
    pub folder: Folder,
    pub catalog: Catalog,
    pub keys: KeyFile,
    pub last_run: LastRun,
    /// The epochs that have ended and are not erased yet.
    pub ended: Vec<Arc<Identity>>,
}

impl Disk {
    pub fn serve(&mut self, shared: &Shared) -> Result<()> {
        while let Some(chore) = (shared.wait_for_chores()).and_then(|mut state| state.take_chore())
        {
            let handles_keys = !matches!(chore, Chore::Write(_) | Chore::NoteLastRun(_));
            match chore {
                Chore::Write(write) => {
                    let error = shared.store.save(&write).err().map(|it| it.to_string());
                    shared.update(|state| state.written(error));
                }
                Chore::SaveKeys(keys) => {
                    report_erasure(shared, self.keys.save(&keys).and(self.erase_ended()));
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

    /// Pieces that give nothing are no fault: others follow.
    fn take_announcement(&self, shared: &Shared, pieces: Pieces) -> Result<()> {
        let Some(bytes) = pieces.decode() else {
            return Ok(());
        };
        let installed = epochs::install_announcement(&self.folder, &bytes, &self.catalog);
        if let Some(shut_out) =
            (installed.as_ref().err()).and_then(|it| it.downcast_ref::<ShutOut>())
        {
            // Others may hear of the epoch only through this station.
            let current = shared.lock().identity.clone();
            let fountain = current.fountain(shut_out.epoch, &bytes);
            shared.lock().expect_epoch(shut_out.epoch, fountain);
            shared.gate().shut_out_from = Some(shut_out.first_run);
        }
        installed.context("cannot install the announcement that was heard")?;
        self.find_next_epoch(shared)
    }

    fn find_next_epoch(&self, shared: &Shared) -> Result<()> {
        let current = shared.lock().identity.clone();
        let next = epochs::next(&self.folder, &current, &self.catalog)?;
        let fountain = next
            .as_ref()
            .map_or(Ok(None), |it| current.fountain_of(it))?;
        shared.update(|state| {
            if let Some(next) = &next {
                state.expect_epoch(next.fleet.epoch(), fountain);
            }
            state.next = next.map(Arc::new);
            shared.gate().next = state.next.clone();
            state.end_epoch_if_due();
        });
        Ok(())
    }

    fn change_epoch(&mut self, shared: &Shared, next: Arc<Identity>) -> Result<()> {
        self.ended.push(shared.lock().identity.clone());
        let (node, keys) = boot_node(&self.folder, &next, restart()?, &shared.store)?;
        self.keys = keys;
        let last_run = shared.lock().last_run;
        let latest = last_run.map_or(next.begins(), |run| next.deadline(run));
        let gate = Gate::open(next.clone(), node.keys(), latest, true);
        let courier = next.open_courier(random_salt()?)?;
        let erased = self.erase_ended();
        shared.update(|state| {
            state.begin_epoch(node, courier, next);
            *shared.gate() = gate;
        });
        shared.wake_air();
        report_erasure(shared, erased);
        self.find_next_epoch(shared)
    }

    fn erase_ended(&mut self) -> std::io::Result<()> {
        while let Some(earliest) = self.ended.first() {
            epochs::retire(&self.folder, earliest)?;
            self.ended.remove(0);
        }
        Ok(())
    }
}

fn report_erasure(shared: &Shared, erased: std::io::Result<()>) {
    let error = erased.err().map(|error| error.to_string());
    shared.update(|state| {
        if error != state.keys_error {
            state.keys_error = error;
            state.tell(Notice::Changed);
        }
    });
}
