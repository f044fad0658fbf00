//! The files `identity/log-trace` and `identity/key-list`. By them a rover whose log is lost or put back knows that
//! at its start, and which keys went with it.
//!
//! Neither is synced. The trace is written last and has the list's length and checksum, so after a power cut the
//! two are an earlier state, or the list counts for nothing. Both only say less.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use quiet_mesh_core::layout::{ListedKey, Trace};
use quiet_mesh_core::{KEYS_KEPT, Node, Prepared, Record, Store, StoreError};
use quiet_mesh_private::open_private;
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::folder::overwrite;

/// A key's hash and its run.
const KEY_LEN: usize = 16;

/// A longer list is begun again from the keys that the log has.
const MOST_BYTES: u64 = 4 * KEYS_KEPT * KEY_LEN as u64;

pub(crate) struct KeyList {
    trace_path: PathBuf,
    list_path: PathBuf,
    written: Extent,
    /// Keys of the log that the file has yet to get.
    waiting: Vec<ListedKey>,
}

/// The part of the list that counts.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Extent {
    len: u64,
    checksum: u32,
}

impl Extent {
    fn with(self, bytes: &[u8]) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(bytes);
        Extent {
            len: self.len + bytes.len() as u64,
            checksum: hasher.finalize(),
        }
    }
}

impl KeyList {
    /// Gives the `node`, which has just started from `store`, what the files say.
    pub fn open(folder: &Folder, node: &mut Node, store: &dyn Store) -> Result<Self, StoreError> {
        let [trace_path, list_path] = folder.traces();
        let saved = fs::read(&trace_path).ok();
        let saved = saved.and_then(|it| Record::Log.decode::<(Trace, Extent)>(&it).ok());
        let (trace, written) = saved.unzip();
        let mut bytes = fs::read(&list_path).unwrap_or_default();
        let written = written.filter(|it| {
            bytes.truncate(it.len as usize);
            let found = Extent::default().with(&bytes);
            (found.len, found.checksum) == (it.len, it.checksum) && it.len < MOST_BYTES
        });
        let keys = written.map(|_| Vec::from_iter(bytes.as_chunks().0.iter().map(decode)));
        Ok(KeyList {
            waiting: node.recall_trace(trace, keys, store)?,
            written: written.unwrap_or_default(),
            trace_path,
            list_path,
        })
    }

    /// Follows a write that is synced. No client and no run may have heard of it yet.
    pub fn note(&mut self, prepared: &Prepared) -> io::Result<()> {
        let Some(trace) = prepared.trace() else {
            return Ok(());
        };
        let records = prepared.write().into_iter().flatten();
        self.waiting.extend(records.filter_map(ListedKey::of));
        if !self.waiting.is_empty() {
            let bytes = Vec::from_iter(self.waiting.iter().flat_map(encode));
            let file = open_private(&self.list_path, File::options().write(true).create(true))?;
            file.write_all_at(&bytes, self.written.len)?;
            (self.written, self.waiting) = (self.written.with(&bytes), Vec::new());
        }
        overwrite(
            &self.trace_path,
            &Record::Log.encode(&(trace, self.written)),
        )
    }
}

fn encode(key: &ListedKey) -> [u8; KEY_LEN] {
    (u128::from(key.hash) << 64 | u128::from(key.run)).to_le_bytes()
}

fn decode(bytes: &[u8; KEY_LEN]) -> ListedKey {
    let both = u128::from_le_bytes(*bytes);
    let (hash, run) = ((both >> 64) as u64, both as u64);
    ListedKey { hash, run }
}
