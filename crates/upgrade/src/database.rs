//! Reads the redb database in which formats 1 to 9 kept their records. It writes nothing.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};

use crate::records::{Key, Records};

const MAGIC: &[u8] = b"redb";

/// From format 5 on, the database follows a page with the count of its commits.
const HEAD_PAGE: usize = 4096;

/// This byte of redb's names the current commit, and no checksum covers it. So from format 6 on its
/// upper half is the complement of its lower half.
const GUARDED_BYTE: usize = 9;

const TABLE: TableDefinition<Key, &[u8]> = TableDefinition::new("records");
const OWNER: Key = (u8::MAX, 0);
const COMMITS: Key = (u8::MAX, 1);

/// Whether a store's file that begins with these two pages is of an earlier format.
pub fn is_older_store(start: &[u8]) -> bool {
    let is_at = |offset| (start.get(offset..)).is_some_and(|it: &[u8]| it.starts_with(MAGIC));
    is_at(0) || is_at(HEAD_PAGE)
}

/// The id of the fleet that `file` belongs to, and its records.
pub(crate) fn read(mut file: Vec<u8>) -> Result<(Vec<u8>, Records)> {
    ensure!(file.len() > HEAD_PAGE + GUARDED_BYTE, "it is cut short");
    let synced = synced_commits(&file);
    let start = match synced.is_some() || !file.starts_with(MAGIC) {
        true => HEAD_PAGE,
        false => 0,
    };
    let flags = &mut file[start + GUARDED_BYTE];
    let is_guarded = *flags >> 4 == !*flags & 0x0f;
    ensure!(is_guarded || *flags >> 4 == 0, "its header has changed");
    *flags &= 0x0f;
    let memory = InMemoryBackend::new();
    memory.set_len((file.len() - start) as u64)?;
    memory.write(0, &file[start..])?;
    drop(file);
    let mut builder = Database::builder();
    builder.set_cache_size(1 << 20);
    builder.set_check_integrity_on_open(true);
    let database = builder.create_with_backend(memory)?;
    let table = database.begin_read()?.open_table(TABLE)?;
    let records = table.iter()?.map(|found| {
        let (key, value) = found?;
        Ok((key.value(), value.value().to_vec()))
    });
    let mut records: BTreeMap<_, _> = records.collect::<Result<_>>()?;
    let commits = records.remove(&COMMITS);
    let commits = commits.and_then(|it| it.first_chunk().copied().map(u64::from_le_bytes));
    ensure!(
        commits >= synced.filter(|&it| it > 0),
        "its last write is gone"
    );
    let owner = records.remove(&OWNER).context("it has no owner")?;
    Ok((owner, Records(records)))
}

fn synced_commits(file: &[u8]) -> Option<u64> {
    let sum = blake3::derive_key("quiet-mesh store head", &file[..16]);
    (file[16..32] == sum[..16]).then(|| u64::from_le_bytes(file.as_chunks().0[0]))
}
