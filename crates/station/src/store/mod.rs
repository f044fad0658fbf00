//! The core's records on a disk: all of them in the store, and those of the log and the snapshot once
//! more beside the identity, where no backup of the store replaces them.
//!
//! A write is synced to the store, then to the log, and only then is it done. So a log that has a
//! write which the store lacks shows that the store is old, lost, or damaged in its last write.

mod fault;
mod frame;
mod messages;
mod notes;
mod open;
mod queue;
mod segment;
mod store_file;
mod volume;

pub(crate) use self::queue::{Eraser, Queue};
use std::borrow::Cow;
use std::ops::{ControlFlow, RangeInclusive};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock};

use quiet_mesh_core::{Record, Run, Store, StoreError, Write};

pub(crate) use fault::Fault;
use frame::{Frame, Key};
pub(crate) use notes::{Notes, RunNote};
use segment::{Draft, OWNER, Segment};
use store_file::StoreFile;
pub use volume::{Bytes, FileVolume, Volume};

const NO_PANIC: &str = "no thread has panicked";

/// Holds the format that a file has been converted to. Files of formats before 13 lack it.
const FORMAT: Key = (254, 0);

/// In the middle of a run a file must be so many times as untidy before a save waits for it.
const PATIENCE_IN_A_RUN: usize = 4;

/// A station's store. It only reads its files until the first write, so a damaged one stays as it
/// was found. Reads go on whether a write succeeds or not.
pub struct DiskStore {
    view: RwLock<View>,
    writer: Mutex<Writer>,
    /// A fault that no later write can mend.
    condemned: OnceLock<Fault>,
    /// Whether it has found a file that an earlier release had last written.
    pub(crate) was_converted: bool,
    /// Why the log lacks the last write.
    log_error: Mutex<Option<String>>,
}

/// What the last write that was synced left.
#[derive(Clone)]
struct View {
    store: Arc<Segment>,
    /// The log, until the store has taken it in the place of its own copy.
    log: Option<Arc<Segment>>,
    /// The same for a newer snapshot that lay with the log.
    snapshot: Option<Arc<Segment>>,
}

struct Writer {
    store: StoreFile,
    log: Option<StoreFile>,
    /// Files that the converter reads. They go once the log has all that they had.
    outdated: Vec<PathBuf>,
}

/// Whether the file beside the identity has the records of this kind.
fn is_logged(kind: u8) -> bool {
    let is_log = |record: Record| record.is_log() || matches!(record, Record::Key(_));
    [
        OWNER.0,
        FORMAT.0,
        notes::UNSAVED_EPOCH.0,
        messages::MESSAGES,
    ]
    .contains(&kind)
        || is_snapshot(kind)
        || Record::from_key((kind, 0)).is_some_and(is_log)
}

fn is_snapshot(kind: u8) -> bool {
    Record::from_key((kind, 0)).is_some_and(Record::is_snapshot)
}

/// A snapshot is saved twice a run, and most of a fenced fleet's rows are the empty ones of its relays.
fn packed(key: Key, value: &[u8]) -> Cow<'_, [u8]> {
    match key == Record::Snapshot.key() && !value.is_empty() {
        true => lz4_flex::compress_prepend_size(value).into(),
        false => value.into(),
    }
}

impl View {
    fn of(store: Arc<Segment>) -> Self {
        let (log, snapshot) = (None, None);
        View {
            store,
            log,
            snapshot,
        }
    }

    fn segment(&self, kind: u8) -> &Segment {
        let taken = if is_snapshot(kind) {
            &self.snapshot
        } else {
            &self.log
        };
        (taken.as_ref().filter(|_| is_logged(kind))).unwrap_or(&self.store)
    }

    /// Copies the records of the `wanted` kinds.
    fn copy_to(&self, draft: &mut Draft, wanted: fn(u8) -> bool) -> Result<(), Fault> {
        for kind in (0..=u8::MAX).filter(|&it| wanted(it)) {
            self.segment(kind)
                .walk((kind, 0)..=(kind, u64::MAX), |key, value| {
                    draft.push(key, value)?;
                    Ok(ControlFlow::<()>::Continue(()))
                })?;
        }
        Ok(())
    }
}

impl DiskStore {
    /// [`Store::put`] for a store that other threads read meanwhile. One thread writes at a time.
    pub fn save(&self, write: &Write) -> Result<(), StoreError> {
        self.save_noted(write, &Notes::default(), || ())
    }

    /// The same with `notes`. It calls `between` once the store has synced, ahead of the second copy.
    pub(crate) fn save_noted(
        &self,
        write: &Write,
        notes: &Notes,
        between: impl FnOnce(),
    ) -> Result<(), StoreError> {
        let mut frame = self.frame_of(notes)?;
        (write.iter())
            .for_each(|(record, value)| frame.push(record.key(), &packed(record.key(), value)));
        let mut writer = self.writer();
        let mut append = || {
            self.bring_up_to_date(&mut writer)?;
            let tip = writer.store.append(&frame)?;
            self.view().store.note(&frame, tip);
            Ok(())
        };
        append().inspect_err(|fault| self.report(fault))?;
        between();
        self.copy_to_log(&mut writer, Some(&frame));
        Ok(())
    }

    /// Saves what opening has made, converted or taken from the log, ahead of any write.
    pub(crate) fn prepare(&self) -> Result<(), Fault> {
        let mut writer = self.writer();
        let settled = (self.bring_up_to_date(&mut writer)).and_then(|()| writer.store.settle());
        settled.inspect_err(|fault| self.report(fault))?;
        self.copy_to_log(&mut writer, None);
        Ok(())
    }

    /// Frees the room of dead records if it is time, and makes room for more. No vote waits for it `between_runs`.
    pub fn tidy(&self, between_runs: bool) {
        let (mut writer, times) = (self.writer(), [PATIENCE_IN_A_RUN, 1][between_runs as usize]);
        let live = |wanted| self.view().store.live(wanted);
        let [all, logged] = [|_| true, is_logged as fn(_) -> _].map(live);
        let is_crowded = self.view().store.is_crowded(times) && !writer.store.is_resting();
        if self.condemned().is_none() && (is_crowded || writer.store.is_bloated(all, times)) {
            (self.rewrite(&mut writer)).unwrap_or_else(|fault| self.report(&fault));
        }
        // Nothing else reads the log until the store is lost.
        let is_due = |log: &mut StoreFile| {
            log.is_bloated(logged, times) || between_runs && log.is_found_damaged()
        };
        if writer.log.as_mut().is_some_and(is_due) {
            // The long file goes on serving.
            let _ = self.rewrite_log(&mut writer);
        }
        let Writer { store, log, .. } = &mut *writer;
        log.iter_mut().chain([store]).for_each(StoreFile::make_room);
    }

    /// Takes no more writes, unless `fault` may pass.
    pub(crate) fn report(&self, fault: &Fault) {
        if !matches!(fault, Fault::Disk(_)) {
            self.condemned.get_or_init(|| fault.clone());
        }
    }

    pub(crate) fn condemned(&self) -> Option<&Fault> {
        self.condemned.get()
    }

    pub(crate) fn log_error(&self) -> Option<String> {
        self.log_error.lock().expect(NO_PANIC).clone()
    }

    fn bring_up_to_date(&self, writer: &mut Writer) -> Result<(), Fault> {
        match (self.condemned(), writer.store.tip) {
            (Some(fault), _) => Err(fault.clone()),
            (None, Some(_)) => Ok(()),
            (None, None) => self.rewrite(writer),
        }
    }

    fn rewrite(&self, writer: &mut Writer) -> Result<(), Fault> {
        writer.store.find()?;
        let fill = |draft: &mut Draft| self.view().copy_to(draft, |_| true);
        let check = |file: Arc<dyn Bytes>| {
            let segment = Segment::read(file, |_| true)?;
            let is_whole = segment.get(OWNER)?.is_some();
            (is_whole.then_some(segment)).ok_or(Fault::Disk("the disk has garbled a write".into()))
        };
        let store = writer.store.rewrite(fill, check)?.into();
        *self.view.write().expect(NO_PANIC) = View::of(store);
        Ok(())
    }

    /// Gives the log its part of the store's last `frame`, or all that it should have. A log that cannot
    /// be written raises an alarm. The station then goes on, but acknowledges no input.
    fn copy_to_log(&self, writer: &mut Writer, frame: Option<&Frame>) {
        let Some(log) = &mut writer.log else { return };
        let appended = log.tip.and_then(|_| match frame {
            Some(frame) => log.append(&frame.only(is_logged)).map(drop).ok(),
            None => log.settle().map(drop).ok(),
        });
        if appended.is_none() {
            log.tip = None;
            if log.is_resting() && self.log_error().is_some() {
                return;
            }
        }
        let error = appended.map_or_else(|| self.rewrite_log(writer).err(), |()| None);
        if error.is_none() {
            (writer.outdated.drain(..)).for_each(|path| drop(std::fs::remove_file(path)));
        }
        *self.log_error.lock().expect(NO_PANIC) = error.map(|it| it.to_string());
    }

    fn rewrite_log(&self, writer: &mut Writer) -> Result<(), Fault> {
        let fill = |draft: &mut Draft| self.view().copy_to(draft, is_logged);
        let log = writer.log.as_mut().expect("it has a log");
        (log.rewrite(fill, |_| Ok(()))).inspect_err(|fault| self.report(fault))
    }

    /// Visits the records of `kind` with these `indices` in order, until a visit gives something.
    fn find<T>(
        &self,
        kind: u8,
        indices: RangeInclusive<u64>,
        mut visit: impl FnMut(u64, &[u8]) -> Option<T>,
    ) -> Result<Option<T>, Fault> {
        let keys = (kind, *indices.start())..=(kind, *indices.end());
        let found = self.view().segment(kind).walk(keys, |key, value| {
            Ok(visit(key.1, value).map_or(ControlFlow::Continue(()), ControlFlow::Break))
        });
        found.inspect_err(|fault| self.report(fault))
    }

    /// Visits each [`Record::Refusal`].
    pub(crate) fn visit_refusals(&self, mut visit: impl FnMut(Record, &[u8])) -> Result<(), Fault> {
        let found = self.find(Record::Refusal(0).key().0, 0..=u64::MAX, |hash, value| {
            visit(Record::Refusal(hash), value);
            None::<()>
        });
        found.map(drop)
    }

    /// The first index from this one on that has a record of this kind.
    fn first(&self, (kind, from): Key) -> Result<Option<u64>, Fault> {
        self.find(kind, from..=u64::MAX, |index, _| Some(index))
    }

    fn view(&self) -> View {
        self.view.read().expect(NO_PANIC).clone()
    }

    fn writer(&self) -> MutexGuard<'_, Writer> {
        self.writer.lock().expect(NO_PANIC)
    }
}

impl Store for DiskStore {
    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        let (kind, index) = record.key();
        let unpacked = |value: &[u8]| match record {
            Record::Snapshot => lz4_flex::decompress_size_prepended(value).ok(),
            _ => Some(value.into()),
        };
        let value = self.find(kind, index..=index, |_, value| Some(unpacked(value)))?;
        value
            .map(|it| it.ok_or(StoreError::Damaged(record)))
            .transpose()
    }

    fn put(&mut self, write: &Write) -> Result<(), StoreError> {
        self.save(write)
    }

    fn next_run(&self, from: Run) -> Result<Option<Run>, StoreError> {
        let own = self.first(Record::Outcome(from).key())?;
        let learned = self.find(
            Record::Learned(from).key().0,
            from..=own.unwrap_or(Run::MAX),
            |run, _| Some(run),
        )?;
        Ok(learned.or(own))
    }
}

#[test]
#[should_panic(expected = "a save would wait")]
fn known_issue_a_rewrite_holds_up_no_save() {
    struct Watched(FileVolume, Arc<OnceLock<std::sync::Weak<DiskStore>>>);

    impl Volume for Watched {
        fn open(&self) -> std::io::Result<Option<Arc<dyn Bytes>>> {
            self.0.open()
        }

        fn draft(&self) -> std::io::Result<Arc<dyn Bytes>> {
            if let Some(store) = self.1.get().and_then(|it| it.upgrade()) {
                assert!(store.writer.try_lock().is_ok(), "a save would wait");
            }
            self.0.draft()
        }

        fn install(&self) -> std::io::Result<()> {
            self.0.install()
        }
    }

    let (dir, watched) = (tempfile::TempDir::new().unwrap(), Arc::new(OnceLock::new()));
    let volume = Watched(FileVolume(dir.path().join("store")), watched.clone());
    let store = Arc::new(DiskStore::open(volume, "fleet").unwrap());
    for _ in 0..8 {
        store
            .save(&vec![(Record::LinkEstimates, vec![0; 1 << 20])])
            .unwrap();
    }
    watched.get_or_init(|| Arc::downgrade(&store));
    store.tidy(true);
}
