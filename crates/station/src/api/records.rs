//! Answers from the store. The state is only asked what may be shown, and is never held for a read.

use std::sync::Arc;

use quiet_mesh_client::{
    DroppedInput, DroppedPage, KeyPage, Row, Rows, RunPage, RunReport, RunStatus, Submission,
};
use quiet_mesh_core::{
    Change, Decision, Dropped, Fate, FieldKind, Input, Inquiry, Numbering, Outcome, Receipt, Run,
    Screened, Stamp, Store, StoreError, Tracked,
};

use crate::DiskStore;
use crate::daemon::{Shared, State};
use crate::fleet::Identity;
use crate::store::RunNote;

/// A page ends with the report that takes it past this. It then fits a socket's buffer, so a slow
/// reader costs the station no memory.
const PAGE_BYTES: usize = 64 << 10;

/// So many fit that too, with the longest keys.
const DROPPED_PER_PAGE: usize = 128;
const KEYS_PER_PAGE: u64 = 2048;

pub(super) struct Records<'a> {
    shared: &'a Shared,
    store: &'a DiskStore,
    identity: Arc<Identity>,
}

/// How far the station's time can be relied on.
pub(super) struct Bearings {
    /// The first run that is played again, of those that a client has been told of.
    pub back_to: Option<Run>,
    /// How often the station has gone back.
    pub returns: usize,
    pub proven_run: Run,
}

impl<'a> Records<'a> {
    pub fn of(shared: &'a Shared) -> Self {
        Records {
            shared,
            store: &shared.store,
            identity: shared.lock().identity.clone(),
        }
    }

    pub fn report(&self, run: Run) -> Result<RunReport, StoreError> {
        let (state, station) = (self.shared.lock(), self.identity.id());
        if Some(run) <= state.last_run && state.node.numbering().rests_in(run) {
            return Ok(RunReport::without_outcome(
                station,
                run,
                RunStatus::NoRecord,
            ));
        } else if is_settled(&state, run) {
            let taken_back_from = state.node.taken_back_from();
            drop(state);
            return saved_report(self.store, &self.identity, run, taken_back_from);
        }
        let abort = (state.node.unsaved_abort(run)).filter(|_| Some(run) <= state.last_run);
        let Some((outcome, learned)) = abort else {
            // An urgent order waits for no commit, and so for no disk.
            let stuck = (state.node.stuck_commit(run)).filter(|_| Some(run) <= state.last_run);
            let stuck = stuck.map(|it| RunReport::of(station, it, self.identity.fleet.fields()));
            return Ok(RunReport {
                received: stuck.iter().flat_map(RunReport::urgent).collect(),
                ..RunReport::without_outcome(station, run, RunStatus::Pending)
            });
        };
        let note: RunNote = state.saves.note(run).cloned().unwrap_or_default();
        Ok(RunReport {
            learned,
            started_at: note.true_start(),
            abort: note.abort,
            ..RunReport::of(station, outcome, self.identity.fleet.fields())
        })
    }

    pub fn rows(&self) -> Option<Rows> {
        let state = self.shared.lock();
        let run = state
            .node
            .last_decided()
            .filter(|&run| is_settled(&state, run))?;
        let (season_from, rows) = (state.node.season_from(), state.node.rows_of(run)?);
        let (season, identity) = (state.node.season_of_rows(), state.identity.clone());
        drop(state);
        let row = |(station, values): (_, Vec<u32>)| {
            let fields = identity.fleet.fields().iter().zip(values);
            let inputs = fields.filter(|(field, _)| field.kind != FieldKind::Memo);
            let counted = inputs
                .map(|(field, value)| (field.name.clone(), field.reading(value)))
                .collect();
            Row { station, counted }
        };
        let rows = rows.into_iter().map(row).collect();
        Some(Rows {
            run,
            season: Some(season),
            season_from,
            rows,
        })
    }

    /// The report of the first run from `from` on that the station has a record of.
    pub fn first_from(&self, from: Run) -> Result<Option<RunReport>, StoreError> {
        // What leaves the memory is in the store, so they are asked in that order.
        let unsaved = self.shared.lock().node.first_unsaved(from);
        match self
            .store
            .next_report(from)?
            .into_iter()
            .chain(unsaved)
            .min()
        {
            Some(run) if self.numbering().rests_in(run) => self.first_from(run + 1),
            first => first.map(|run| self.report(run)).transpose(),
        }
    }

    /// What a client that has been told of the runs before `next` must know of a wrong clock. The
    /// station had gone back `seen` times when it last told that client of a time that was not proven.
    pub fn bearings(&self, next: Run, seen: Option<usize>) -> Bearings {
        let state = self.shared.lock();
        let (returns, present) = (state.node.returns(), count(state.last_run));
        let is_ahead = state.in_step && next > present;
        // A new epoch takes back even a time that was proven.
        let seen = seen.unwrap_or(returns.len().saturating_sub(is_ahead.into()));
        let earliest = returns.iter().skip(seen).min();
        let back_to = earliest.map(|&time| count(self.identity.last_run_at(time)));
        Bearings {
            back_to: (back_to.or(is_ahead.then_some(present))).filter(|&run| run < next),
            returns: returns.len(),
            proven_run: state.proven_run(),
        }
    }

    pub fn last_run(&self) -> Option<Run> {
        self.shared.lock().last_run
    }

    /// The last run that has ended, whatever the clock turns out to be.
    pub fn sure_last_run(&self) -> Option<Run> {
        let state = self.shared.lock();
        // A step of one run is believed at once.
        let proven = state.proven_run();
        state
            .last_run
            .map(|it| if it > proven + 1 { proven } else { it })
    }

    pub fn numbering(&self) -> Numbering {
        self.shared.lock().node.numbering().clone()
    }

    pub fn page(&self, mut from: Run) -> Result<RunPage, StoreError> {
        let (mut runs, mut bytes) = (Vec::new(), 0);
        let next = loop {
            let Some(run) = self.store.next_report(from)? else {
                break None;
            };
            let report = self.report(run)?;
            if report.status == RunStatus::Pending {
                break None;
            } else if bytes > PAGE_BYTES {
                break Some(run);
            }
            bytes += serde_json::to_vec(&report).expect("plain data").len();
            runs.extend((!self.numbering().rests_in(run)).then_some(report));
            from = run + 1;
        };
        Ok(RunPage { runs, next })
    }

    pub fn screen(&self, input: Input) -> Result<Screened, StoreError> {
        self.inquiry().screen(input, self.store)
    }

    pub fn track(&self, receipt: Receipt, key: Option<&str>) -> Result<Tracked, StoreError> {
        self.inquiry().track(receipt, key, self.store)
    }

    pub fn keys_since(
        &self,
        epoch: u32,
        run: Run,
        before: Option<u64>,
    ) -> Result<KeyPage, StoreError> {
        let since = Stamp { epoch, run };
        let taken = self
            .inquiry()
            .keys_since(since, before, KEYS_PER_PAGE, self.store)?;
        Ok(taken.into())
    }

    /// The dropped input that is listed under `id`.
    pub fn listed(&self, id: u64) -> Result<Option<Dropped>, StoreError> {
        Ok((self.inquiry().dropped(id, 1, self.store)?).pop_if(|it| it.place == id))
    }

    pub fn dropped(&self, from: u64) -> Result<DroppedPage, StoreError> {
        let mut dropped = self
            .inquiry()
            .dropped(from, DROPPED_PER_PAGE + 1, self.store)?;
        let next = dropped.drain(DROPPED_PER_PAGE.min(dropped.len())..).next();
        let inputs = dropped.into_iter().map(|it| {
            let Submission { add, set, .. } = (&Input::new(&it.field, it.change)).into();
            let (total, season) = match it.change {
                Change::Total { total, season } => (Some(total), Some(season)),
                _ => (None, None),
            };
            DroppedInput {
                id: it.place,
                key: it.key,
                field: it.field,
                add,
                set,
                total,
                season,
                run: it.run,
                void: it.is_void,
                receipt: it.receipt,
            }
        });
        Ok(DroppedPage {
            inputs: inputs.collect(),
            next: next.map(|it| it.place),
        })
    }

    /// The fate of an input that is named without its receipt.
    pub fn fate(&self, first_run: Run, key: Option<&str>) -> Result<Fate, StoreError> {
        // The key that a station issues for an input with none is its receipt.
        let issued = key.and_then(|key| key.parse::<Receipt>().ok());
        match issued.filter(|it| it.number.is_some() && it.first_run == first_run) {
            Some(receipt) => Ok(self.track(receipt, key)?.fate),
            None => self.inquiry().fate(first_run, key, self.store),
        }
    }

    /// Whether a run between these two dropped any input, which the station then lists.
    pub fn has_dropped(&self, first_run: Run, last: Run) -> Result<bool, StoreError> {
        let mut from = first_run.saturating_sub(1);
        while let Some(run) = self.store.next_run(from)?.filter(|&run| run <= last) {
            if Outcome::load(run, self.store)?.is_some_and(|it| it.dropped > 0) {
                return Ok(true);
            }
            from = run + 1;
        }
        Ok(false)
    }

    pub fn inquiry(&self) -> Inquiry {
        let state = self.shared.lock();
        state.node.inquiry(state.last_run)
    }
}

/// What `store` holds of a run that is over, less any abort that is taken back.
pub(super) fn saved_report(
    store: &DiskStore,
    identity: &Identity,
    run: Run,
    taken_back_from: Option<Run>,
) -> Result<RunReport, StoreError> {
    let is_taken_back = taken_back_from.is_some_and(|first| run >= first);
    let outcome = Outcome::load(run, store)?.filter(|it| it.is_witnessed() || !is_taken_back);
    let note = outcome.as_ref().map(|_| store.last_note(run..=run));
    let (_, note) = note.transpose()?.flatten().unwrap_or_default();
    let mut report = match outcome {
        Some(outcome) => RunReport::of(identity.id(), outcome, identity.fleet.fields()),
        None => RunReport::without_outcome(identity.id(), run, RunStatus::NoRecord),
    };
    if report.status != RunStatus::Committed {
        report.learned = Decision::learned(run, store)?;
    }
    (report.started_at, report.abort) = (note.true_start(), note.abort);
    store.restore_messages(&mut report)?;
    Ok(report)
}

/// How many runs there are up to the `last`.
pub(super) fn count(last: Option<Run>) -> Run {
    last.map_or(0, |run| run + 1)
}

/// Whether the store has the last word on `run`.
pub(super) fn is_settled(state: &State, run: Run) -> bool {
    Some(run) <= state.last_run && !state.node.is_saving(run)
}
