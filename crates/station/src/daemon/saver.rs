//! The writes to the store. On a real clock they have a thread to themselves, so that no vote waits for
//! the keys to be erased or for an epoch to be installed.

use std::mem::replace;

use quiet_mesh_client::{AbortReport, RunReport, RunStatus};
use quiet_mesh_core::{Prepared, Record, Run, Stall};

use super::saves::Save;
use super::{Shared, State};
use crate::Folder;
use crate::binding::Binding;
use crate::fleet::{Identity, epochs, unsaved};
use crate::key_list::KeyList;
use crate::mark::MarkFile;
use crate::store::{Fault, Notes, RunNote};

impl State {
    /// Notes what the station knows of a run that it has just closed, which may be saved much later.
    pub(super) fn note_closed_run(&mut self, has_algorithm_failed: bool) {
        let node = &self.node;
        self.saves.notes.retain(|&run, _| node.is_saving(run));
        let played = replace(&mut self.saves.playing, node.playing());
        for run in played.into_iter().chain(self.run_start.map(|it| it.run)) {
            if node.is_saving(run) && !self.saves.notes.contains_key(&run) {
                let note = self.note(run, has_algorithm_failed && Some(run) == played);
                self.saves.notes.insert(run, note);
            }
        }
    }

    pub(super) fn poll_save(&mut self) -> Option<Save> {
        Some(Save::Write(
            self.node.poll_save()?.into(),
            self.saves.notes.clone(),
        ))
    }

    fn note(&self, run: Run, has_algorithm_failed: bool) -> RunNote {
        let started_at = self.run_start.filter(|it| it.run == run).map(|it| it.at);
        let report = self.node.status().last_run.filter(|it| it.run == run);
        let stall = report.as_ref().and_then(|it| it.stall);
        let reason = stall.or(has_algorithm_failed.then_some(Stall::AlgorithmFailed));
        let reason = reason.or(self.node.aborts_decided(run).then_some(Stall::NotSaved));
        let fleet = &self.identity.fleet;
        let report = report.unwrap_or_default();
        let abort = reason.map(|reason| AbortReport {
            reason,
            rovers_heard: report.rovers_heard,
            rovers_needed: report.rovers_needed,
            relays_heard: report.relays_heard,
            relays_needed: report.relays_needed,
            heard: report.heard,
            fence_heard: (fleet.fence().zip(report.relays_down))
                .and_then(|(it, down)| it.heard(&down)),
        });
        RunNote {
            started_at,
            gps_start: self.gps_start(run),
            abort,
        }
    }
}

/// What a write has of runs, in a fleet with orders.
fn reports_of(prepared: &Prepared, identity: &Identity) -> Vec<RunReport> {
    let (id, fleet) = (identity.id(), &identity.fleet);
    if fleet.class().order_bytes == 0 {
        return Vec::new();
    }
    let own = (prepared.outcomes().iter()).map(|it| RunReport::of(id, it.clone(), fleet.fields()));
    let learned = (prepared.write().into_iter().flatten()).filter_map(|(record, bytes)| {
        let Record::Learned(run) = *record else {
            return None;
        };
        Some(RunReport {
            learned: record.decode(bytes).ok(),
            ..RunReport::without_outcome(id, run, RunStatus::NoRecord)
        })
    });
    own.chain(learned).collect()
}

/// Makes the write that is due. It tries to save any `binding` ahead of each write, and so of each vote.
pub(super) fn step(
    folder: &Folder,
    shared: &Shared,
    (binding, mark_file, key_list): &mut (Option<Binding>, MarkFile, KeyList),
) {
    let save = shared.lock().saves.due.take();
    if let Some(save) = save {
        binding.take_if(|it| it.save(folder).is_ok());
        let Save::Write(save, mut notes) = save else {
            let error = shared.store.prepare().err();
            shared.update(|state| state.saved(error.map(|it| it.to_string())));
            return;
        };
        let mut prepared = save.prepare(&shared.store);
        let runs = prepared.outcomes().iter().map(|it| it.run);
        let (identity, pending, waits) =
            shared.update(|it| (it.identity.clone(), it.pending.clone(), it.epoch_files_wait));
        let is_noted = waits && unsaved::has(&identity.path);
        let notes = Notes {
            unsaved_epoch: is_noted.then(|| identity.announcement.clone()),
            runs: runs.filter_map(|run| notes.remove_entry(&run)).collect(),
            reports: reports_of(&prepared, &identity),
            taken_back_from: prepared.taken_back_from(),
        };
        let mut records = prepared.write().into_iter().flatten();
        if let Some((_, copy)) = records.find(|it| it.0 == Record::LinkEstimates) {
            // The store has them too.
            drop(folder.keep_link_estimates(copy));
        }
        let unsaved = match notes.unsaved_epoch {
            Some(_) => None,
            None => epochs::save(&identity.path).err(),
        };
        // Until this succeeds the station does not say that it holds that epoch.
        (pending.iter().filter(|_| !waits)).for_each(|it| drop(epochs::save(&it.path)));
        let mut records = prepared.write().into_iter().flatten();
        let mark = records.find(|it| it.0 == Record::Mark);
        let mark = mark.map(|it| Record::Mark.decode(&it.1).expect("the node has encoded it"));
        let mut marked = None;
        let mark_and_vote = || {
            marked = mark.map(|it| mark_file.save(it));
            if let Some(Ok(())) = marked {
                shared.update(|state| state.node.vote_early());
            }
        };
        let error = match prepared.write() {
            _ if unsaved.is_some() => unsaved.map(|it| format!("its epoch is not saved: {it}")),
            Ok(write) => (shared.store.save_noted(write, &notes, mark_and_vote))
                .err()
                .map(|it| it.to_string()),
            Err(error) => {
                Fault::behind(error).inspect(|fault| shared.store.report(fault));
                Some(error.to_string())
            }
        };
        if let Some(Err(_)) = marked {
            prepared.miss_mark();
        }
        let (is_saved, ends_run) = (error.is_none(), !prepared.outcomes().is_empty());
        if is_saved {
            // The next write tries again. Until then a lost log only knows less.
            drop(key_list.note(&prepared));
        }
        shared.update(|state| {
            if let Some(marked) = marked {
                state.mark_error = marked.err().map(|it| it.to_string());
            }
            let salt = state.node.salt();
            state.node.saved(prepared, is_saved);
            if state.node.salt() != salt {
                state.tell(super::Notification::Changed);
            }
            state.saved(error);
        });
        if is_saved {
            shared.store.tidy(ends_run);
        }
    }
}
