//! A record is its format, its value, and 8 bytes of BLAKE3 that cover its key too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A record's kind and index.
pub(crate) type Key = (u8, u64);

pub(crate) const LEDGER: Key = (0, 0);
/// The key of the snapshot in every release up to 0.8.0.
pub const SNAPSHOT: Key = (1, 0);
pub(crate) const OUTCOME: u8 = 3;
pub(crate) const LEARNED: u8 = 4;
pub(crate) const INDEX: Key = (7, 0);
pub(crate) const SESSION: u8 = 8;
/// One kind for each generation.
pub(crate) const KEYS: RangeInclusive<u8> = 9..=11;
pub(crate) const OWN_ENTRY: Key = (12, 0);
pub(crate) const LOST_KEY: u8 = 14;
pub(crate) const OUTBOX: Key = (17, 0);
pub(crate) const ADOPTED: Key = (18, 0);
pub(crate) const UNPROVEN: Key = (19, 0);
pub(crate) const HANDOVERS: Key = (20, 0);
pub(crate) const HELD: u8 = 21;
/// The station's own notes of its runs, which are bare JSON.
pub(crate) const NOTES: u8 = 252;

#[derive(Default)]
pub(crate) struct Records(pub BTreeMap<Key, Vec<u8>>);

/// Reads a value part by part, since formats differ in which parts they have.
#[derive(Clone, Copy)]
pub(crate) struct Value<'a> {
    pub format: u8,
    pub bytes: &'a [u8],
}

impl Records {
    pub fn get(&self, key: Key) -> Result<Option<Value<'_>>> {
        self.0.get(&key).map(|it| Value::of(key, it)).transpose()
    }

    pub fn require(&self, key: Key) -> Result<Value<'_>> {
        (self.get(key)?).with_context(|| format!("it lacks record {key:?}"))
    }

    /// Each index and value of `kind`.
    pub fn of_kind(&self, kind: u8) -> impl Iterator<Item = Result<(u64, Value<'_>)>> {
        let records = self.0.range((kind, 0)..=(kind, u64::MAX));
        records.map(|(&key, bytes)| Ok((key.1, Value::of(key, bytes)?)))
    }

    pub fn put(&mut self, format: u8, key: Key, value: &impl Serialize) {
        self.0.insert(key, encoded_as(format, key, value));
    }
}

/// The record of `value`, which has the layout of `format`.
pub(crate) fn encoded_as(format: u8, key: Key, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![format];
    match key.0 {
        OUTCOME | LEARNED => bytes.extend(serde_json::to_vec(value).expect("plain data")),
        _ => bytes.extend(postcard::to_allocvec(value).expect("plain data")),
    }
    bytes.extend(checksum(key, &bytes));
    bytes
}

impl<'a> Value<'a> {
    pub fn of(key: Key, record: &'a [u8]) -> Result<Self> {
        match record.split_last_chunk() {
            Some((content @ &[format, ref bytes @ ..], &sum)) if checksum(key, content) == sum => {
                Ok(Value { format, bytes })
            }
            _ => bail!("at record {key:?}"),
        }
    }

    /// The next part.
    pub fn part<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (part, rest) = postcard::take_from_bytes(self.bytes)?;
        self.bytes = rest;
        Ok(part)
    }

    /// The next part, which formats before `first` lack.
    pub fn since<T: DeserializeOwned + Default>(&mut self, first: u8) -> Result<T> {
        match self.format >= first {
            true => self.part(),
            false => Ok(T::default()),
        }
    }

    pub fn json<T: DeserializeOwned>(self) -> Result<T> {
        Ok(serde_json::from_slice(self.bytes)?)
    }
}

fn checksum((kind, index): Key, content: &[u8]) -> [u8; 8] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[kind]).update(&index.to_le_bytes());
    hasher.update(content).finalize().as_bytes().as_chunks().0[0]
}

/// Of a key, or of a field's name.
pub(crate) fn hash(name: &str) -> [u8; 16] {
    blake3::hash(name.as_bytes()).as_bytes().as_chunks().0[0]
}
