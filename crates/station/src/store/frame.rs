//! The bytes of a store's file, and of the log's.
//!
//! A file is a head of one page, one frame for each write, and zeros. A frame begins on a sector
//! of its own, so a torn one harms no other. Its checksum covers that of the frame before it, so nothing
//! that a failed write has left can follow a later one.
//!
//! | Part | Bytes |
//! |---|---|
//! | Head | The magic, how far the file was known to be synced, and a CRC-32 |
//! | Frame | Its checksum, the length of its records, the records, and zeros up to a sector's end |
//! | Record | A CRC-32 of the rest, the kind, the index, the value's length, and the value |

use super::Fault;

pub(super) const PAGE: u64 = 4096;
const SECTOR: u64 = 512;

const MAGIC: &[u8] = b"quiet-mesh frames\n";

pub(super) const FRAME_HEAD: usize = size_of::<Sum>() + 4;
pub(super) const RECORD_HEAD: usize = 17;

/// A record's kind and index.
pub(super) type Key = (u8, u64);

/// BLAKE3 of a frame, and so of every frame before it.
pub(super) type Sum = [u8; 16];

/// One write.
#[derive(Clone)]
pub(super) struct Frame(Vec<u8>);

pub(super) fn head(synced: u64) -> Vec<u8> {
    let mut page = [MAGIC, &synced.to_le_bytes()].concat();
    page.extend(crc32fast::hash(&page).to_le_bytes());
    page.resize(PAGE as usize, 0);
    page
}

/// How far the file with this first `page` had been synced. None if that is torn, or no head.
pub(super) fn synced_by(page: &[u8]) -> Option<u64> {
    let synced = u64::from_le_bytes(*page.strip_prefix(MAGIC)?.first_chunk()?);
    let len = MAGIC.len() + 12;
    (page.get(..len)? == &head(synced)[..len]).then_some(synced)
}

/// The key and the value of the first record in `bytes`.
fn first_in(bytes: &[u8]) -> Option<(Key, &[u8])> {
    let (head, rest) = bytes.split_first_chunk::<RECORD_HEAD>()?;
    let key = (head[4], u64::from_le_bytes(*head[5..].first_chunk()?));
    Some((
        key,
        rest.get(..u32::from_le_bytes(*head.last_chunk()?) as usize)?,
    ))
}

/// The records that fill `bytes`, each verified, since a damaged key must not pass for another.
pub(super) fn verified(mut bytes: &[u8]) -> Result<Vec<(Key, &[u8])>, Fault> {
    let mut records = Vec::new();
    while !bytes.is_empty() {
        let is_sound = |(_, value): &(Key, &[u8])| {
            bytes.starts_with(&crc32fast::hash(&bytes[4..RECORD_HEAD + value.len()]).to_le_bytes())
        };
        let record = first_in(bytes).filter(is_sound);
        let record = record.ok_or_else(|| Fault::Damaged("a record has changed".into()))?;
        bytes = &bytes[RECORD_HEAD + record.1.len()..];
        records.push(record);
    }
    Ok(records)
}

impl Default for Frame {
    fn default() -> Self {
        Frame(vec![0; FRAME_HEAD])
    }
}

impl Frame {
    /// The frame that `read` gives from its start on, if it fits in `room` and follows `last`.
    pub fn read(
        &mut self,
        room: u64,
        last: Sum,
        mut read: impl FnMut(&mut [u8]) -> std::io::Result<()>,
    ) -> Result<Option<Sum>, Fault> {
        if room < SECTOR {
            return Ok(None);
        }
        self.0.resize(SECTOR as usize, 0);
        read(&mut self.0)?;
        let len = self.0[..FRAME_HEAD].last_chunk().expect("a head");
        let len = FRAME_HEAD as u64 + u64::from(u32::from_le_bytes(*len));
        if len.next_multiple_of(SECTOR) > room {
            return Ok(None);
        }
        self.0.resize(len.next_multiple_of(SECTOR) as usize, 0);
        read(&mut self.0[SECTOR as usize..])?;
        self.0.truncate(len as usize);
        Ok(Some(self.sum(last)).filter(|sum| self.0.starts_with(sum)))
    }

    /// An empty value erases the record.
    pub fn push(&mut self, (kind, index): Key, value: &[u8]) {
        let start = self.0.len();
        self.0.extend([0, 0, 0, 0, kind]);
        self.0.extend(index.to_le_bytes());
        self.0.extend((value.len() as u32).to_le_bytes());
        self.0.extend(value);
        let crc = crc32fast::hash(&self.0[start + 4..]);
        self.0[start..][..4].copy_from_slice(&crc.to_le_bytes());
    }

    /// Each record, and how far into the frame it lies.
    pub fn records(&self) -> impl Iterator<Item = (u64, Key, &[u8])> {
        let mut next = FRAME_HEAD;
        std::iter::from_fn(move || {
            let (offset, (key, value)) = (next, first_in(&self.0[next..])?);
            next += RECORD_HEAD + value.len();
            Some((offset as u64, key, value))
        })
    }

    /// The same write, with the records of the `wanted` kinds alone.
    pub fn only(&self, wanted: fn(u8) -> bool) -> Frame {
        let mut part = Frame::default();
        let records = self.records().filter(|(_, key, _)| wanted(key.0));
        records.for_each(|(_, key, value)| part.push(key, value));
        part
    }

    /// Its length on the disk.
    pub fn room(&self) -> u64 {
        (self.0.len() as u64).next_multiple_of(SECTOR)
    }

    /// Its sectors as they follow the frame with the checksum `last`, and its own checksum.
    pub fn sealed(&self, last: Sum) -> (Vec<u8>, Sum) {
        let mut sealed = self.clone();
        let len = u32::try_from(self.0.len() - FRAME_HEAD).expect("a write is under 4 GiB");
        sealed.0[size_of::<Sum>()..FRAME_HEAD].copy_from_slice(&len.to_le_bytes());
        let sum = sealed.sum(last);
        sealed.0[..sum.len()].copy_from_slice(&sum);
        sealed.0.resize(self.room() as usize, 0);
        (sealed.0, sum)
    }

    fn sum(&self, last: Sum) -> Sum {
        let key = std::array::from_fn(|at| last[at % last.len()]);
        let hash = blake3::keyed_hash(&key, &self.0[last.len()..]);
        hash.as_bytes().as_chunks().0[0]
    }
}
