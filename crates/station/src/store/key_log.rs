//! The keys that a rover has taken, on whichever store.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use quiet_mesh_core::{KEYS_KEPT, MemoryStore, Record, Taking, Write};

use super::own_files::open_private;
use super::{KEYS, RedbStore};

/// A key's generation, its hash, its record's length and its record, with zeros after that.
pub(super) type Line = [u8; LINE_LEN];

const LINE_LEN: usize = 96;

/// In the place of a generation, for a key that an earlier store took.
const LOST: u8 = u8::MAX;

/// So many keys share a write as a store is brought up to date.
pub(super) const KEYS_PER_WRITE: usize = 32 << 10;

/// The older file, and the one that grows.
pub(super) struct KeyLog(pub [PathBuf; 2]);

impl KeyLog {
    /// Adds `lines`, all or none. The older file goes as the store's oldest keys do.
    pub fn append(&self, lines: &[Line]) -> io::Result<()> {
        let ([older, newer], Some(first)) = (&self.0, lines.first()) else {
            return Ok(());
        };
        let (mut count, last) = last_line(newer)?.unwrap_or((0, *first));
        if count >= KEYS_KEPT && last[0] != first[0] && last[0].max(first[0]) != LOST {
            fs::rename(newer, older)?;
            count = 0;
        }
        let (file, end) = (open_private(newer)?, count * LINE_LEN as u64);
        (file.write_all_at(lines.as_flattened(), end)).inspect_err(|_| drop(file.set_len(end)))
    }

    /// Gives `store` the keys that it lacks. Returns those that only it has: a crash came between
    /// the two, an older release took them, or the log was lost.
    pub fn restore(&self, store: &RedbStore) -> Result<Vec<Record>> {
        let (mut stored, mut logged) = (Vec::new(), Vec::new());
        let kinds = KEYS.into_iter().chain([Record::LostKey as fn(_) -> _]);
        store.for_each(kinds.clone(), |key| {
            stored.extend(Taking::read(&key).map(|it| it.id()))
        })?;
        stored.sort_unstable();
        let is_lacking = |it: &Taking| stored.binary_search(&it.id()).is_err();
        let mut lacking = 0;
        self.for_each_line(|line| {
            if let Some(taking) = taking_in(line) {
                logged.push(taking.id());
                lacking += usize::from(is_lacking(&taking));
            }
            Ok(())
        })?;
        // Each write takes one range of hashes, or it would touch most pages of the store.
        let writes = lacking.div_ceil(KEYS_PER_WRITE) as u128;
        for part in 0..writes {
            let mut keys = MemoryStore::default();
            self.for_each_line(|line| {
                let is_due = (u128::from(hash_in(line)) * writes) >> u64::BITS == part;
                let taking = is_due.then(|| taking_in(line)).flatten().filter(is_lacking);
                if let Some(taking) = taking {
                    taking.file_as_lost(&mut keys, |record| store.saved(record))?;
                }
                Ok(())
            })?;
            store.write(&Write::from_iter(keys.0), &Default::default())?;
        }
        drop(stored);
        logged.sort_unstable();
        let mut unlogged = Vec::new();
        store.for_each(kinds, |key| {
            if Taking::read(&key).is_some_and(|it| logged.binary_search(&it.id()).is_err()) {
                unlogged.push(key.0);
            }
        })?;
        Ok(unlogged)
    }

    fn for_each_line(&self, mut visit: impl FnMut(&Line) -> Result<()>) -> Result<()> {
        let mut line = [0; LINE_LEN];
        for path in self.0.iter().filter(|path| path.exists()) {
            let mut file = BufReader::new(File::open(path)?);
            for _ in 0..path.metadata()?.len() / LINE_LEN as u64 {
                file.read_exact(&mut line)?;
                visit(&line)?;
            }
        }
        Ok(())
    }
}

pub(super) fn line_of((record, bytes): &(Record, Vec<u8>)) -> Option<Line> {
    let (generation, hash) = match *record {
        Record::Key(generation, hash) => (generation, hash),
        Record::LostKey(hash) => (LOST, hash),
        _ => return None,
    };
    let head = [generation].into_iter().chain(hash.to_le_bytes());
    let mut content = head.chain([bytes.len() as u8]).chain(bytes.iter().copied());
    Some(std::array::from_fn(|_| content.next().unwrap_or(0)))
}

fn hash_in(line: &Line) -> u64 {
    u64::from_le_bytes(line[1..].as_chunks().0[0])
}

/// None if a power cut has damaged the line.
fn taking_in(line: &Line) -> Option<Taking> {
    let (&len, bytes) = line[9..].split_first()?;
    let record = match line[0] {
        LOST => Record::LostKey(hash_in(line)),
        generation => Record::Key(generation, hash_in(line)),
    };
    Taking::read(&(record, bytes.get(..len.into())?.to_vec()))
}

/// How many whole lines the file has, and the last of them.
fn last_line(path: &Path) -> io::Result<Option<(u64, Line)>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let (count, mut line) = (file.metadata()?.len() / LINE_LEN as u64, [0; LINE_LEN]);
    let Some(last) = count.checked_sub(1) else {
        return Ok(None);
    };
    file.read_exact_at(&mut line, last * LINE_LEN as u64)?;
    Ok(Some((count, line)))
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use quiet_mesh_core::{Change, FORMAT_VERSION, InputNumber, Store};

    use super::*;
    use crate::{FileVolume, Folder};

    /// The record of the key with this `serial`, laid out as the core does it.
    fn key(generation: u8, serial: u64) -> (Record, Vec<u8>) {
        let hash: [u8; 16] = blake3::hash(&serial.to_le_bytes()).as_bytes().as_chunks().0[0];
        let record = Record::Key(generation, u64::from_le_bytes(hash.as_chunks().0[0]));
        let number = InputNumber { session: 1, serial };
        let keyed = (hash, [0u8; 16], Change::Add(1), 0u64, number);
        (record, record.encode(FORMAT_VERSION, &keyed))
    }

    #[test]
    #[ignore = "takes minutes, and 600 MB of disk"]
    fn a_million_keys_outlive_their_store_and_go_with_their_generation() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        fs::create_dir(folder.identity()).unwrap();
        let start = |what: &str| {
            let began = Instant::now();
            let store = RedbStore::open(FileVolume(folder.store()), "fleet").unwrap();
            let (store, opened) = (store.with_own_files(&folder).unwrap(), began.elapsed());
            store.prepare().unwrap();
            println!(
                "{what}: opened after {opened:?}, ready after {:?}",
                began.elapsed()
            );
            store
        };
        let take = |store: &RedbStore, generation, serials: std::ops::Range<u64>| {
            let keys = serials.map(|serial| key(generation, serial));
            let write = keys.chain([(Record::OwnEntry, vec![1])]).collect();
            store.save(&write).unwrap();
        };
        let lines = || {
            folder
                .taken_keys()
                .map(|it| last_line(&it).unwrap().map_or(0, |it| it.0))
        };
        let store = start("empty");
        (0..KEYS_KEPT)
            .step_by(1024)
            .for_each(|at| take(&store, 0, at..at + 1024));
        take(&store, 0, KEYS_KEPT..KEYS_KEPT + 5);
        assert_eq!(lines(), [0, KEYS_KEPT + 5]);
        take(&store, 1, KEYS_KEPT + 5..KEYS_KEPT + 7);
        assert_eq!(lines(), [KEYS_KEPT + 5, 2]);
        drop(store);
        drop(start("kept"));
        fs::remove_file(folder.store()).unwrap();
        drop(start("lost"));
        let store = start("restored");
        assert_eq!(lines(), [KEYS_KEPT + 5, 2]);
        for serial in [0, KEYS_KEPT / 2, KEYS_KEPT + 6] {
            let (taking, mut more) = (Taking::read(&key(0, serial)), MemoryStore::default());
            taking
                .unwrap()
                .file_as_lost(&mut more, |it| store.get(it))
                .unwrap();
            assert!(more.0.is_empty());
        }
    }
}
