//! The core's records in a redb database.

mod fault;
mod file;
mod key_log;
mod own_files;
mod page_sums;
mod upgrade;
mod volume;

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, OnceLock, RwLock};

use anyhow::{Context, Result};
use jiff::Timestamp;
use quiet_mesh_client::AbortReport;
use quiet_mesh_core::{KEY_GENERATIONS, Outcome, Receipt, Record, Run, Store, StoreError, Write};
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, Table, TableDefinition};
use serde::{Deserialize, Serialize};

pub(crate) use fault::Fault;
use file::StoreFile;
use own_files::OwnFiles;
pub use volume::{FileVolume, Volume};

use crate::Folder;

type Key = (u8, u64);
type Snapshot = ReadOnlyTable<Key, &'static [u8]>;
type Records<'a> = Table<'a, Key, &'static [u8]>;

const RECORDS: TableDefinition<Key, &[u8]> = TableDefinition::new("records");

/// Holds the fleet's id, under a kind that no record of the core has.
const OWNER: Key = (u8::MAX, 0);

/// Holds the number of commits.
const COMMITS: Key = (u8::MAX, 1);

/// The kind that holds each [`RunNote`].
const NOTES: u8 = 252;

/// Each generation of keys.
const KEYS: [fn(u64) -> Record; KEY_GENERATIONS as usize] = [
    |hash| Record::Key(0, hash),
    |hash| Record::Key(1, hash),
    |hash| Record::Key(2, hash),
];

const CACHE_BYTES: usize = 256 << 10;

const NO_PANIC: &str = "no thread has panicked";

/// A station's store. It only reads its volume until the first write, so a damaged one stays as it
/// was found. A write takes two syncs, and reads go on whether it succeeds or not.
pub struct RedbStore {
    volume: Box<dyn Volume>,
    file: StoreFile,
    /// What the last write that was synced left. None only if redb could not be opened again.
    snapshot: RwLock<Option<Snapshot>>,
    writer: Mutex<Writer>,
    /// A fault that no later write can mend.
    condemned: OnceLock<Fault>,
    own_files: Option<OwnFiles>,
    /// Whether those may have keys that the database lacks.
    lacks_keys: AtomicBool,
}

/// What the station knows of a run besides its outcome.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RunNote {
    #[serde(rename = "at")]
    pub started_at: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub abort: Option<AbortReport>,
}

/// What a station saves with a write of the core's.
#[derive(Default)]
pub(crate) struct Notes {
    /// One for each of its outcomes.
    pub runs: Vec<(Run, RunNote)>,
    /// Any abort from this run on was saved on a wrong clock.
    pub taken_back_from: Option<Run>,
}

struct Writer {
    /// None after a failed read, which redb does not get over.
    database: Option<Database>,
    commits: u64,
}

impl RedbStore {
    /// Opens the store of a station of fleet `fleet_id`, and verifies every page of it.
    pub fn open(volume: impl Volume, fleet_id: &str) -> Result<Self, StoreError> {
        let (file, synced) = StoreFile::open(&volume)?;
        let is_new = redb::StorageBackend::len(&file).is_ok_and(|len| len == 0);
        let mut writer = Writer::open(&file).map_err(Fault::from)?;
        if is_new {
            writer.commit(|table| Ok(table.insert(OWNER, fleet_id.as_bytes()).map(drop)?))?;
        }
        if writer.commits < synced {
            return Err(Fault::Damaged("its last write is gone".into()).into());
        }
        let inspect = |table: Snapshot| -> Result<_> {
            let owner = table.get(OWNER)?.context("it has no owner")?;
            Ok((
                owner.value() == fleet_id.as_bytes(),
                upgrade::is_due(&table)?,
            ))
        };
        match inspect(writer.snapshot()?).map_err(Fault::from)? {
            (false, _) => return Err(StoreError::Foreign("another fleet".into())),
            (true, true) => writer.commit(upgrade::run)?,
            (true, false) => {}
        }
        Ok(RedbStore {
            volume: Box::new(volume),
            file,
            snapshot: RwLock::new(Some(writer.snapshot()?)),
            writer: Mutex::new(writer),
            condemned: OnceLock::new(),
            own_files: None,
            lacks_keys: false.into(),
        })
    }

    /// Keeps [`Record::OwnEntry`], and a copy of each key, beside the identity in `folder`.
    pub(crate) fn with_own_files(mut self, folder: &Folder) -> Result<Self> {
        (self.own_files, self.lacks_keys) = (Some(OwnFiles::open(folder)?), true.into());
        Ok(self)
    }

    /// Takes back the keys that a later store had, and copies any of its own that have no copy.
    /// Until that has succeeded, no key can be looked up and nothing else is saved.
    pub(crate) fn restore_keys(&self) -> Result<(), Fault> {
        if let Some(files) = self
            .own_files
            .as_ref()
            .filter(|_| self.lacks_keys.load(SeqCst))
        {
            files.exchange_keys(self).map_err(|error| {
                let behind = error.downcast_ref().and_then(Fault::behind);
                behind.unwrap_or_else(|| Fault::Disk(format!("{error:#}")))
            })?;
            self.lacks_keys.store(false, SeqCst);
        }
        Ok(())
    }

    /// Visits each record of these `kinds`.
    fn for_each(
        &self,
        kinds: impl IntoIterator<Item = fn(u64) -> Record>,
        mut visit: impl FnMut((Record, Vec<u8>)),
    ) -> Result<(), StoreError> {
        let visited = self.read(|table| {
            for kind in kinds {
                for found in table.range(kind(0).key()..=kind(u64::MAX).key())? {
                    let (place, bytes) = found?;
                    visit((kind(place.value().1), bytes.value().to_vec()));
                }
            }
            Ok(Some(()))
        });
        visited.map(drop)
    }

    fn saved(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        self.read(|table| Ok(table.get(record.key())?.map(|it| it.value().to_vec())))
    }

    /// Why the files beside the identity are not up to date.
    pub(crate) fn own_files_error(&self) -> Option<String> {
        self.own_files.as_ref()?.error()
    }

    /// [`Store::put`] for a store that other threads read meanwhile. One thread writes at a time.
    pub fn save(&self, write: &Write) -> Result<(), StoreError> {
        self.save_noted(write, &Notes::default())
    }

    pub(crate) fn save_noted(&self, write: &Write, notes: &Notes) -> Result<(), StoreError> {
        if self.lacks_keys.load(SeqCst) {
            self.prepare().inspect_err(|fault| self.report(fault))?;
        }
        self.write(write, notes)
    }

    fn write(&self, write: &Write, notes: &Notes) -> Result<(), StoreError> {
        let taken_back =
            (notes.taken_back_from).map_or(Ok(Vec::new()), |it| self.aborts_from(it))?;
        self.change(|table| {
            for &run in &taken_back {
                table.remove(Record::Outcome(run).key())?;
                table.remove((NOTES, run))?;
            }
            let is_apart = |record| record == Record::OwnEntry && self.own_files.is_some();
            for (record, bytes) in write.iter().filter(|it| !is_apart(it.0)) {
                table.insert(record.key(), &**bytes)?;
            }
            for (run, note) in &notes.runs {
                table.insert((NOTES, *run), &*serde_json::to_vec(note)?)?;
            }
            // Faster than keys arrive, and never so many that a write is slow.
            if let Some(expired) = write.iter().find_map(|(record, _)| record.outdates()) {
                let expired = expired.start().key()..=expired.end().key();
                let erased = table.extract_if(expired, |_, _| true)?;
                erased
                    .take(2 * write.len())
                    .try_for_each(|it| it.map(drop))?;
            }
            Ok(())
        })?;
        self.own_files.iter().for_each(|files| files.note(write));
        Ok(())
    }

    /// The runs from `first` on that are saved as aborted.
    fn aborts_from(&self, mut first: Run) -> Result<Vec<Run>, StoreError> {
        let mut aborts = Vec::new();
        while let Some(run) = self.first_run(Record::Outcome, first)? {
            let outcome = Outcome::load(run, self)?;
            aborts.extend(outcome.filter(|it| it.decision.is_none()).map(|it| it.run));
            first = run + 1;
        }
        Ok(aborts)
    }

    /// Saves what opening has repaired or upgraded, which takes several syncs, and the keys of a lost
    /// store, ahead of any write.
    pub(crate) fn prepare(&self) -> Result<(), Fault> {
        self.flush(&self.writer.lock().expect(NO_PANIC))?;
        self.restore_keys()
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

    fn change(&self, edit: impl FnOnce(&mut Records) -> Result<()>) -> Result<(), StoreError> {
        let mut writer = self.writer.lock().expect(NO_PANIC);
        let change = || {
            // So that no more than one failed write waits in memory.
            self.flush(&writer)?;
            if writer.database.is_none() {
                let mut snapshot = self.snapshot.write().expect(NO_PANIC);
                *snapshot = None;
                *writer = Writer::open(&self.file)?;
                *snapshot = Some(writer.snapshot()?);
            }
            writer.commit(edit)?;
            self.flush(&writer)?;
            *self.snapshot.write().expect(NO_PANIC) = Some(writer.snapshot()?);
            Ok(())
        };
        Ok(change().inspect_err(|fault| self.report(fault))?)
    }

    fn flush(&self, writer: &Writer) -> Result<(), Fault> {
        match self.condemned() {
            Some(fault) => Err(fault.clone()),
            None => self.file.flush(&*self.volume, writer.commits),
        }
    }

    /// A receipt for an input that an older format took, where it takes one to tell the fate.
    pub(crate) fn old_receipt(&self, run: Run, key: &str) -> Result<Option<Receipt>, StoreError> {
        self.read(|table| upgrade::receipt(table, run, key))
    }

    /// The last of `runs` that has a note, and that note.
    pub(crate) fn last_note(
        &self,
        runs: RangeInclusive<Run>,
    ) -> Result<Option<(Run, RunNote)>, StoreError> {
        self.read(|table| {
            let mut notes = table.range((NOTES, *runs.start())..=(NOTES, *runs.end()))?;
            let Some((key, json)) = notes.next_back().transpose()? else {
                return Ok(None);
            };
            Ok(Some((key.value().1, serde_json::from_slice(json.value())?)))
        })
    }

    /// The first run from `from` on that has a record of the kind that `kind` makes.
    fn first_run(&self, kind: fn(Run) -> Record, from: Run) -> Result<Option<Run>, StoreError> {
        self.read(|table| {
            let mut range = table.range(kind(from).key()..=kind(Run::MAX).key())?;
            Ok(range.next().transpose()?.map(|(key, _)| key.value().1))
        })
    }

    fn read<T>(
        &self,
        query: impl FnOnce(&Snapshot) -> Result<Option<T>>,
    ) -> Result<Option<T>, StoreError> {
        let snapshot = self.snapshot.read().expect(NO_PANIC);
        let found = query(snapshot.as_ref().ok_or_else(unreadable)?).map_err(Fault::from);
        Ok(found.inspect_err(|fault| self.report(fault))?)
    }
}

impl Writer {
    fn open(file: &StoreFile) -> Result<Self> {
        let mut builder = Database::builder();
        builder.set_cache_size(CACHE_BYTES);
        builder.set_check_integrity_on_open(true);
        let database = builder.create_with_backend(file.clone())?;
        let commits = match database.begin_read()?.open_table(RECORDS) {
            Err(redb::TableError::TableDoesNotExist(_)) => None,
            table => (table?.get(COMMITS)?).and_then(|it| it.value().first_chunk().copied()),
        };
        Ok(Writer {
            database: Some(database),
            commits: commits.map_or(0, u64::from_le_bytes),
        })
    }

    fn commit(&mut self, edit: impl FnOnce(&mut Records) -> Result<()>) -> Result<(), Fault> {
        let database = self.database.take().ok_or_else(unreadable)?;
        let commit = || -> Result<()> {
            let mut transaction = database.begin_write()?;
            // With one, a damaged last commit would pass for a torn one, and be dropped.
            transaction.set_two_phase_commit(true);
            let mut table = transaction.open_table(RECORDS)?;
            edit(&mut table)?;
            table.insert(COMMITS, &(self.commits + 1).to_le_bytes()[..])?;
            drop(table);
            Ok(transaction.commit()?)
        };
        commit()?;
        (self.database, self.commits) = (Some(database), self.commits + 1);
        Ok(())
    }

    fn snapshot(&self) -> Result<Snapshot, Fault> {
        let database = self.database.as_ref().ok_or_else(unreadable)?;
        let open = || anyhow::Ok(database.begin_read()?.open_table(RECORDS)?);
        Ok(open()?)
    }
}

fn unreadable() -> Fault {
    Fault::Disk("the disk has failed a read".into())
}

impl Store for RedbStore {
    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        if let (Record::OwnEntry, Some(files)) = (record, &self.own_files) {
            return Ok(files.entry());
        }
        if matches!(record, Record::LostKey(_)) && self.lacks_keys.load(SeqCst) {
            let why = "the store has yet to save the keys in identity/taken-keys";
            return Err(Fault::Disk(why.into()).into());
        }
        self.saved(record)
    }

    fn put(&mut self, write: &Write) -> Result<(), StoreError> {
        self.save(write)
    }

    fn keys(&self) -> Result<Vec<Record>, StoreError> {
        let mut keys = Vec::new();
        self.for_each(KEYS, |key| keys.push(key.0)).map(|()| keys)
    }

    fn next_run(&self, from: Run) -> Result<Option<Run>, StoreError> {
        let own = self.first_run(Record::Outcome, from)?;
        let learned = self.first_run(Record::Learned, from)?;
        Ok(own.into_iter().chain(learned).min())
    }
}
