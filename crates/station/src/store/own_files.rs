//! The files beside a rover's identity, which no backup of the store replaces: its own entry, and a
//! [log of the keys](super::key_log) that it has taken.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use quiet_mesh_core::{Record, Taking, Write};

use super::key_log::{KEYS_PER_WRITE, KeyLog, Line, line_of};
use super::{NO_PANIC, RedbStore};
use crate::Folder;
use crate::folder::sync;

/// No vote or acknowledgement waits for these files, so they are synced at most this often.
const SYNC_PAUSE: Duration = Duration::from_secs(1);

/// Begins a file that has its record's length next. An older one begins with the record's format.
const HAS_LENGTH: u8 = 0;

pub(super) struct OwnFiles {
    entry: PathBuf,
    keys: KeyLog,
    /// The lines that the log has yet to take, as after a full disk.
    backlog: Mutex<Vec<Line>>,
    /// Wakes the thread that syncs them, which ends with this.
    changed: SyncSender<()>,
    /// Of the last write, and of the last sync.
    errors: Arc<Mutex<[Option<String>; 2]>>,
}

impl OwnFiles {
    pub fn open(folder: &Folder) -> io::Result<Self> {
        let (changed, changes) = sync_channel(1);
        let files = OwnFiles {
            entry: folder.own_entry(),
            keys: KeyLog(folder.taken_keys()),
            backlog: Mutex::default(),
            changed,
            errors: Arc::default(),
        };
        let mut paths = Vec::from(folder.taken_keys());
        paths.extend([folder.own_entry(), folder.identity()]);
        let errors = files.errors.clone();
        let syncer = thread::Builder::new().name("own-files".into());
        syncer.spawn(move || keep_synced(&paths, &changes, &errors))?;
        Ok(files)
    }

    pub fn entry(&self) -> Option<Vec<u8>> {
        let bytes = fs::read(&self.entry).ok()?;
        let [HAS_LENGTH, rest @ ..] = &*bytes else {
            return Some(bytes);
        };
        let (len, record) = rest.split_first_chunk()?;
        Some(record.get(..u32::from_le_bytes(*len) as usize)?.to_vec())
    }

    /// Takes its part of a `write` that the store has synced.
    pub fn note(&self, write: &Write) {
        let Some((_, entry)) = write.iter().find(|it| it.0 == Record::OwnEntry) else {
            return;
        };
        // The keys go first: an input that is brought back with no key could be taken twice.
        self.wrote(self.log_keys(write).and(self.write_entry(entry)));
    }

    /// Gives `store` and the log each the keys that only the other has. A log that cannot be written
    /// raises an alarm, and stops no station.
    pub fn exchange_keys(&self, store: &RedbStore) -> anyhow::Result<()> {
        let mut logged = Ok(());
        for records in self.keys.restore(store)?.chunks(KEYS_PER_WRITE) {
            let mut keys = Write::new();
            for &record in records {
                let key = (record, store.saved(record)?.unwrap_or_default());
                let is_held = || Taking::read(&key).map_or(Ok(false), |it| it.is_held(store));
                if matches!(record, Record::LostKey(_)) || is_held()? {
                    keys.push(key);
                }
            }
            logged = self.log_keys(&keys);
        }
        self.wrote(logged);
        Ok(())
    }

    /// Adds the keys in `write` to the log, after any that it could not take before.
    fn log_keys(&self, write: &Write) -> io::Result<()> {
        let mut lines = self.backlog.lock().expect(NO_PANIC);
        lines.extend(write.iter().filter_map(line_of));
        self.keys.append(&lines).map(|()| *lines = Vec::new())
    }

    fn wrote(&self, written: Result<(), impl ToString>) {
        self.errors.lock().expect(NO_PANIC)[0] = written.err().map(|it| it.to_string());
        // If there is no room, a sync is due already.
        let _ = self.changed.try_send(());
    }

    pub fn error(&self) -> Option<String> {
        let [of_write, of_sync] = self.errors.lock().expect(NO_PANIC).clone();
        of_write.or(of_sync)
    }

    /// One write in place, so that a kill leaves the old record or the new.
    fn write_entry(&self, record: &[u8]) -> io::Result<()> {
        let len = (record.len() as u32).to_le_bytes();
        open_private(&self.entry)?.write_all_at(&[&[HAS_LENGTH], &len[..], record].concat(), 0)
    }
}

pub(super) fn open_private(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.write(true).create(true).mode(0o600).open(path)
}

fn keep_synced(paths: &[PathBuf], changes: &Receiver<()>, errors: &Mutex<[Option<String>; 2]>) {
    for () in changes {
        let mut present = paths.iter().filter(|path| path.exists());
        let synced = present.try_for_each(|path| sync(path));
        errors.lock().expect(NO_PANIC)[1] = synced.err().map(|it| it.to_string());
        thread::sleep(SYNC_PAUSE);
    }
}
