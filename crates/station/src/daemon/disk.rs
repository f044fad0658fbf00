//! The work that keeps the identity: it erases keys, and installs and begins epochs.

use std::path::PathBuf;

use anyhow::Result;
use quiet_mesh_core::change::Heard;
use quiet_mesh_core::{Catalog, Keys, Run, erase_stack};

use super::faults::DiskTask;
use super::gathered::Gathered;
use super::last_run::LastRun;
use super::state::Chore;
use super::{Notification, Shared, State};
use crate::Folder;
use crate::fleet::{Identity, KeyFile, epochs};

pub(super) struct Disk {
    pub folder: Folder,
    pub catalog: Catalog,
    pub key_file: KeyFile,
    /// Those in that file. The node's may be later, on a clock that is not proven yet.
    pub keys: Keys,
    pub last_run: LastRun,
    /// The same for the run that an unproven step led to, so that a sleep between runs does not end its proof.
    pub last_step: LastRun,
    /// And for the number of steps before it.
    pub earlier_steps: LastRun,
    pub gathered: Gathered,
    /// The epoch in force, until all before it are erased.
    pub unerased_before: Option<u32>,
    /// The folder of `--api`.
    pub shared_api: Option<PathBuf>,
}

impl Disk {
    /// Does one chore, if any is due.
    pub fn step(&mut self, shared: &Shared) {
        let chore = shared.lock().take_chore();
        if let Some(chore) = chore {
            let handles_keys = !matches!(chore, Chore::NoteLastRun(_));
            match chore {
                Chore::EraseKeysBefore(run) => {
                    // A folder that was read-only may take the mark now.
                    let (identity, former) =
                        shared.update(|it| (it.identity.clone(), it.former.clone()));
                    if self.unerased_before.is_some() {
                        identity.mark_entered();
                    }
                    let is_spent = shared.lock().has_spent(run);
                    let mut erased = self.erase_keys_before(run, is_spent);
                    // The next epoch has taken the place of one that had lost files.
                    if shared.lock().next().is_some() && !identity.path.exists() {
                        erased = Ok(());
                    }
                    if former.is_none() {
                        shared.gate().former.clear();
                        erased = erased.and(self.erase_ended());
                    }
                    erased = erased.and(self.erase_in_waiting(shared, &identity));
                    let saved = epochs::save_all(&self.folder);
                    shared.update(|it| it.epoch_files_wait = false);
                    report(shared, DiskTask::EraseKeys, erased.and(saved));
                }
                // Without the note, a restarted station only waits for the clock.
                Chore::NoteLastRun(run) => {
                    self.note_last_run(shared, run);
                    self.gathered.update(shared);
                }
                Chore::Reload(ticket) => {
                    let found = self.find_next_epoch(shared).map_err(|it| format!("{it:#}"));
                    shared.update(|state| state.tell(Notification::Reloaded(ticket, found)));
                }
                Chore::TakeAnnouncements(heard) => {
                    let take = |(bytes, is_in_beacon): (Vec<u8>, _)| {
                        self.take_announcement(shared, &bytes, is_in_beacon).err()
                    };
                    let errors = heard.into_iter().filter_map(Heard::decode).map(take);
                    let error = errors.fold(None, Option::or).map(|it| format!("{it:#}"));
                    shared.update(|state| state.announcement_taken(error));
                }
                Chore::NoteProgress => {
                    self.note_progress(shared);
                    shared.update(State::settled_in);
                }
                Chore::GoBack(back) => {
                    let error = self.go_back(shared, back).err();
                    if let Some(error) = &error {
                        log::warn!("cannot take a wrong time back: {error:#}");
                    }
                    shared.update(|state| state.step_back_taken(error.map(|_| back.time)));
                    shared.wake_air();
                }
                Chore::ChangeEpoch(next) => report(
                    shared,
                    DiskTask::BeginEpoch,
                    self.change_epoch(shared, next),
                ),
            }
            if handles_keys {
                erase_stack();
            }
        }
    }

    /// A stop may have overtaken the note of a deadline that clients were told of.
    pub fn close(&mut self, shared: &Shared) {
        let last_run = shared.lock().last_run;
        last_run.inspect(|&run| self.note_last_run(shared, run));
        self.gathered.update(shared);
    }

    fn note_last_run(&self, shared: &Shared, run: Run) {
        let step = shared.lock().unproven;
        if let Some(step) = step {
            drop(
                (self.earlier_steps.write(step.earlier))
                    .and_then(|()| self.last_step.write(step.run)),
            );
        }
        drop(self.last_run.write(run));
        let (identity, is_bound) =
            shared.update(|it| (it.identity.clone(), it.node.has_held_own_proposal()));
        if is_bound {
            identity.note_proposal();
        }
        self.note_last_seen(shared);
    }

    fn erase_in_waiting(&self, shared: &Shared, running: &Identity) -> Result<()> {
        let pending = shared.lock().pending.clone();
        pending.map_or(Ok(()), |it| {
            it.keep_up_with(&self.folder, running, &self.keys)
        })
    }

    fn erase_keys_before(&mut self, run: Run, is_spent: bool) -> Result<()> {
        if self.keys.advance_to(run) && is_spent {
            self.keys.spend();
        }
        Ok(self.key_file.save(&self.keys)?)
    }
}

pub(super) fn report(shared: &Shared, disk_task: DiskTask, done: Result<()>) {
    let error = done.err().map(|error| format!("{error:#}"));
    shared.update(|state| state.report(disk_task, error));
}
