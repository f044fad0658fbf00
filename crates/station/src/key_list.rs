//! The files `identity/log-trace` and `identity/key-list`. By them a rover whose log is lost or put back knows that
//! at its start, and which keys went with it.
//!
//! Neither is synced. Each key has a checksum, and the trace is written last and has the number of keys. So after a
//! power cut the two are an earlier state, or the list is known to be short, and the log completes it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use quiet_mesh_core::layout::{ListedKey, Trace};
use quiet_mesh_core::{KEYS_KEPT, Node, Prepared, Record, StationId, StoreError};
use quiet_mesh_private::open_private;

use crate::folder::overwrite;
use crate::{DiskStore, Folder};

/// A key's hash, its run, and the CRC-32 of both.
const KEY_LEN: usize = 16;

/// A longer list is begun again from the keys that the log has.
const MOST_KEYS: u64 = 4 * KEYS_KEPT;

pub(crate) struct KeyList {
    trace_path: PathBuf,
    list_path: PathBuf,
    /// The fleet and the id that both files are of.
    owner: (String, StationId),
    /// How many sound keys the file begins with.
    len: u64,
    /// Keys of the log that it has yet to get.
    waiting: Vec<ListedKey>,
}

impl KeyList {
    /// Gives the `node`, which has just started from `store`, what the files say.
    pub fn open(
        folder: &Folder,
        owner: (String, StationId),
        node: &mut Node,
        store: &DiskStore,
    ) -> Result<Self, StoreError> {
        let [trace_path, list_path] = folder.traces();
        let saved = fs::read(&trace_path).ok();
        let saved = saved.and_then(|it| {
            Record::Log
                .decode::<((Trace, u64), (String, StationId))>(&it)
                .ok()
        });
        // An operator may have copied them from another rover.
        let is_foreign = saved.as_ref().is_some_and(|it| it.1 != owner);
        let (trace, traced_len) = saved.filter(|_| !is_foreign).map(|it| it.0).unzip();
        let bytes = fs::read(&list_path).unwrap_or_default();
        let mut keys = Vec::from_iter(bytes.as_chunks().0.iter().map_while(decode));
        if is_foreign || keys.len() as u64 > MOST_KEYS {
            keys.clear();
        }
        let len = keys.len() as u64;
        let is_whole = traced_len.is_some_and(|it| it <= len);
        // A refusal has no place in the log, which would say whether it came after the trace.
        let mut refused = BTreeSet::new();
        store.visit_refusals(|record, bytes| refused.extend(ListedKey::of(record, bytes)))?;
        keys.iter().for_each(|it| _ = refused.remove(it));
        let mut waiting = node.recall_trace(trace, (keys, is_whole), store)?;
        waiting.extend(refused);
        Ok(KeyList {
            waiting,
            owner,
            len,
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
        (self.waiting).extend(records.filter_map(|(record, bytes)| ListedKey::of(*record, bytes)));
        if !self.waiting.is_empty() {
            let bytes = Vec::from_iter(self.waiting.iter().flat_map(encode));
            let file = open_private(&self.list_path, File::options().write(true).create(true))?;
            let start = self.len * KEY_LEN as u64;
            // Sound keys beyond a damaged one must not pass for part of the list later.
            if file.metadata()?.len() > start {
                file.set_len(start)?;
            }
            file.write_all_at(&bytes, start)?;
            self.len += std::mem::take(&mut self.waiting).len() as u64;
        }
        overwrite(
            &self.trace_path,
            &Record::Log.encode(&((trace, self.len), &self.owner)),
        )
    }
}

/// A run beyond 32 bits comes only from a wrong clock, and an earlier one is always safe.
fn encode(key: &ListedKey) -> [u8; KEY_LEN] {
    let run = u32::try_from(key.run).unwrap_or(0);
    let both = u128::from(key.hash) << 32 | u128::from(run);
    (both << 32 | u128::from(crc32fast::hash(&both.to_le_bytes()))).to_le_bytes()
}

fn decode(bytes: &[u8; KEY_LEN]) -> Option<ListedKey> {
    let all = u128::from_le_bytes(*bytes);
    let (hash, run) = ((all >> 64) as u64, ((all >> 32) as u32).into());
    Some(ListedKey { hash, run }).filter(|it| encode(it) == *bytes)
}
