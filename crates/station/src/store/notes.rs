//! What a station saves of its runs, beside the core's records.

use std::ops::RangeInclusive;

use jiff::Timestamp;
use quiet_mesh_client::{AbortReport, RunReport};
use quiet_mesh_core::{Outcome, Record, Run, StoreError};
use serde::{Deserialize, Serialize};

use super::frame::{Frame, Key};
use super::{DiskStore, Fault};

/// The kind that holds each [`RunNote`].
pub(super) const NOTES: u8 = 252;

/// Holds [`Notes::unsaved_epoch`].
pub(super) const UNSAVED_EPOCH: Key = (251, 0);

/// What the station knows of a run besides its outcome.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RunNote {
    /// By the computer's clock.
    #[serde(rename = "at")]
    pub started_at: Option<Timestamp>,
    #[serde(rename = "gps", skip_serializing_if = "Option::is_none")]
    pub gps_start: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub abort: Option<AbortReport>,
}

impl RunNote {
    /// When the run started, by the best clock that the station had.
    pub fn true_start(&self) -> Option<Timestamp> {
        self.gps_start.or(self.started_at)
    }
}

/// What a station saves with a write of the core's.
#[derive(Default)]
pub(crate) struct Notes {
    /// One for each of its outcomes.
    pub runs: Vec<(Run, RunNote)>,
    /// Its outcomes, and the results that it has learned.
    pub reports: Vec<RunReport>,
    /// Any abort from this run on was saved on a wrong clock.
    pub taken_back_from: Option<Run>,
    /// The announcement of the write's epoch, while the identity lacks that. A start installs it from here.
    pub unsaved_epoch: Option<Vec<u8>>,
}

impl DiskStore {
    /// The start of the frame that saves `notes`.
    pub(super) fn frame_of(&self, notes: &Notes) -> Result<Frame, StoreError> {
        let (mut frame, mut from) = (Frame::default(), notes.taken_back_from);
        while let Some(run) = from.map_or(Ok(None), |it| self.first(Record::Outcome(it).key()))? {
            if Outcome::load(run, self)?.is_some_and(|it| !it.is_witnessed()) {
                frame.push(Record::Outcome(run).key(), &[]);
                frame.push((NOTES, run), &[]);
            }
            from = run.checked_add(1);
        }
        for (run, note) in &notes.runs {
            let json = serde_json::to_vec(note).expect("plain data");
            frame.push((NOTES, *run), &json);
        }
        self.push_messages(&mut frame, &notes.reports)?;
        if notes.unsaved_epoch != self.unsaved_epoch()? {
            frame.push(
                UNSAVED_EPOCH,
                notes.unsaved_epoch.as_deref().unwrap_or_default(),
            );
        }
        Ok(frame)
    }

    /// That of the last write.
    pub(crate) fn unsaved_epoch(&self) -> Result<Option<Vec<u8>>, StoreError> {
        let (kind, index) = UNSAVED_EPOCH;
        Ok(self.find(kind, index..=index, |_, bytes| Some(bytes.to_vec()))?)
    }

    /// Those of `runs` that the station has played to their ends.
    pub(crate) fn ended_runs(&self, runs: RangeInclusive<Run>) -> Result<Vec<Run>, StoreError> {
        let mut ended = Vec::new();
        self.find(NOTES, runs, |run, _| {
            ended.push(run);
            None::<()>
        })?;
        Ok(ended)
    }

    /// The last run up to `last` whose start the station has timed, and when that was. A run that it slept through
    /// has a note with no time.
    pub(crate) fn last_start(&self, last: Run) -> Option<(Run, Timestamp)> {
        let (run, note) = self.last_note(0..=last).ok()??;
        let earlier = || {
            let runs = self.ended_runs(0..=run).ok()?.into_iter().rev();
            let mut notes = runs.filter_map(|it| self.last_note(it..=it).ok()?);
            notes.find_map(|(run, note)| Some((run, note.started_at?)))
        };
        note.started_at.map(|at| (run, at)).or_else(earlier)
    }

    /// The last of `runs` that has a note, and that note.
    pub(crate) fn last_note(
        &self,
        runs: RangeInclusive<Run>,
    ) -> Result<Option<(Run, RunNote)>, StoreError> {
        let mut last = None;
        self.find(NOTES, runs, |run, json| {
            last = Some((run, serde_json::from_slice(json)));
            None::<()>
        })?;
        let note = last.map(|(run, note)| note.map(|it| (run, it))).transpose();
        Ok(note.map_err(|error| Fault::Damaged(error.to_string()))?)
    }
}

#[test]
fn a_doubted_abort_is_erased_unless_it_brought_an_order() {
    let dir = tempfile::TempDir::new().unwrap();
    let store = DiskStore::open(super::FileVolume(dir.path().join("store")), "fleet").unwrap();
    for (run, received) in [(4, vec!["mayday".into()]), (5, Vec::new())] {
        let outcome = Outcome {
            run,
            received,
            ..Outcome::default()
        };
        let bytes = Record::Outcome(run).encode(&outcome);
        store.save(&vec![(Record::Outcome(run), bytes)]).unwrap();
    }
    let notes = Notes {
        taken_back_from: Some(4),
        ..Notes::default()
    };
    store.save_noted(&Vec::new(), &notes, || ()).unwrap();
    let kept = [4, 5].map(|run| Outcome::load(run, &store).unwrap().is_some());
    assert_eq!(kept, [true, false]);
}
