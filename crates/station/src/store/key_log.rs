//! The keys that a rover has taken, on whichever store, in the order that it took them.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use quiet_mesh_core::{
    KEYS_KEPT, Record, Store, Write, key_of_lost_store, lacks_key, place_of_key,
};

use super::RedbStore;
use super::own_files::open_private;

/// A key's generation, its hash, its record's length and its record, with zeros after that.
const LINE_LEN: usize = 96;

/// So many keys share a write as a store is brought up to date.
const KEYS_PER_WRITE: usize = 16 << 10;

/// The older file, and the one that grows.
pub(super) struct KeyLog(pub [PathBuf; 2]);

impl KeyLog {
    /// Adds the keys in `write`. The older file goes as the store's oldest keys do.
    pub fn append(&self, write: &Write) -> io::Result<()> {
        let lines = Vec::from_iter(write.iter().filter_map(line_of));
        let ([older, newer], Some(first)) = (&self.0, lines.first()) else {
            return Ok(());
        };
        let (mut count, last) = last_line(newer)?.unwrap_or((0, *first));
        if count >= KEYS_KEPT && last[0] != first[0] {
            fs::rename(newer, older)?;
            count = 0;
        }
        open_private(newer)?.write_all_at(lines.as_flattened(), count * LINE_LEN as u64)
    }

    /// Gives `store` the keys that it lacks, if it lacks the last.
    pub fn restore(&self, store: &RedbStore) -> Result<()> {
        let last = last_line(&self.0[1])?.and_then(|it| key_in(&it.1));
        if let Some(key) = last
            && !lacks_key(store, &key)?
        {
            return Ok(());
        }
        let mut keys = BTreeMap::new();
        self.for_each_line(|line| {
            if let Some(key) = key_in(line)
                && (keys.contains_key(&key.0) || lacks_key(store, &key)?)
            {
                keys.extend([key]);
            }
            if keys.len() == KEYS_PER_WRITE {
                store.save(&Write::from_iter(std::mem::take(&mut keys)))?;
            }
            Ok(())
        })?;
        if !keys.is_empty() {
            store.save(&Write::from_iter(keys))?;
        }
        Ok(())
    }

    /// Adds the keys that only `store` has: a crash came between the two, or an older release took them.
    pub fn complete(&self, store: &RedbStore) -> Result<()> {
        let (hasher, mut logged, mut missing) = (RandomState::new(), HashSet::new(), Vec::new());
        self.for_each_line(|line| {
            logged.insert(hasher.hash_one(line));
            Ok(())
        })?;
        store.for_each_key(|key| {
            if line_of(&key).is_some_and(|line| !logged.contains(&hasher.hash_one(line))) {
                missing.push(key.0);
            }
        })?;
        let mut placed = Vec::new();
        for record in missing {
            placed.extend(place_of_key(store, record)?.map(|place| (place, record)));
        }
        placed.sort_unstable();
        for records in placed.chunks(KEYS_PER_WRITE) {
            let mut write = Write::new();
            for &(_, record) in records {
                write.extend(store.get(record)?.map(|bytes| (record, bytes)));
            }
            self.append(&write)?;
        }
        Ok(())
    }

    fn for_each_line(&self, mut visit: impl FnMut(&[u8; LINE_LEN]) -> Result<()>) -> Result<()> {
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

fn line_of((record, bytes): &(Record, Vec<u8>)) -> Option<[u8; LINE_LEN]> {
    let Record::Key(generation, hash) = *record else {
        return None;
    };
    let head = [generation].into_iter().chain(hash.to_le_bytes());
    let mut content = head.chain([bytes.len() as u8]).chain(bytes.iter().copied());
    Some(std::array::from_fn(|_| content.next().unwrap_or(0)))
}

/// None if a power cut has damaged the line.
fn key_in([generation, rest @ ..]: &[u8; LINE_LEN]) -> Option<(Record, Vec<u8>)> {
    let (hash, rest) = rest.split_first_chunk()?;
    let record = Record::Key(*generation, u64::from_le_bytes(*hash));
    let (&len, bytes) = rest.split_first()?;
    key_of_lost_store(&(record, bytes.get(..len.into())?.to_vec()))
}

/// How many whole lines the file has, and the last of them.
fn last_line(path: &Path) -> io::Result<Option<(u64, [u8; LINE_LEN])>> {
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
