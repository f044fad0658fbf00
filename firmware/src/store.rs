//! The core's records in `ekv`, whose transactions are atomic.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::convert::Infallible;
use core::fmt::Debug;

use ekv::config::MAX_VALUE_SIZE;
use ekv::flash::{Flash, PageID};
use ekv::{Config, Database, ReadError};
use embassy_futures::block_on;
use embassy_sync::blocking_mutex::raw::NoopRawMutex;
use quiet_mesh_core::{Input, LEARNABLE_RUNS, Outcome, Record, Run, Store, StoreError, Write};
use serde::{Deserialize, Serialize};

use crate::forgotten::Place;
use crate::{Nor, PAGE_LEN, STORE_PAGES};

/// A kind and a number, as in [`Record::key`]. The core has no kind above 127.
pub(crate) type Key = (u8, u64);

/// The kind of an epoch's papers.
pub(crate) const PAPERS: u8 = 128;

/// Release 0.10.0 noted only its latest run, and kept the [`LEARNABLE_RUNS`] before that.
const LATEST: Key = (129, 0);

const KEPT: Key = (130, 0);

/// The kind of the blocks of [`crate::forgotten`].
const FORGOTTEN: u8 = 131;

/// A proof of the clock that is under way.
pub(crate) const PROOF: Key = (132, 0);

/// The serial of the last epoch to be committed.
pub(crate) const CONFIRMED: Key = (PROOF.0, 1);

/// That of an epoch which the rover was flashed with, until it has heard that to be in force.
pub(crate) const AWAITED: Key = (PROOF.0, 2);

/// The kind of what follows a value of `MAX_VALUE_SIZE`. Only a snapshot is that long, so it goes by that one's kind.
const REST: u8 = 133;

/// The runs that have records, in ascending order. A wrong clock can make any number of aborts, so
/// only a later result displaces a result.
#[derive(Default, Serialize, Deserialize)]
struct Kept {
    results: Vec<Run>,
    aborts: Vec<Run>,
    /// No result of this run or a later one has been erased.
    whole_from: Run,
}

impl Kept {
    /// Returns the run that must give way.
    fn add(&mut self, run: Run, has_result: bool) -> Option<Run> {
        let has_result = has_result || self.results.contains(&run);
        self.aborts.retain(|&it| it != run);
        let runs = match has_result {
            true => &mut self.results,
            false => &mut self.aborts,
        };
        runs.insert(runs.binary_search(&run).err()?, run);
        let oldest = (runs.len() as Run > LEARNABLE_RUNS + 1).then(|| runs.remove(0))?;
        if has_result {
            self.whole_from = self.whole_from.max(oldest + 1);
        }
        Some(oldest)
    }
}

pub struct FlashStore<F: Nor>(Box<Database<Pages<F>, NoopRawMutex>>);

impl<F: Nor> FlashStore<F> {
    /// Whether the log may once have held the key of `input`, and no longer does.
    pub fn may_have_forgotten(&self, input: &Input) -> Result<bool, StoreError> {
        let Some(hash) = input.key_hash() else {
            return Ok(false);
        };
        let place = Place::of(hash);
        let block = self.read((FORGOTTEN, place.block.into()))?;
        Ok(block.is_some_and(|it| place.is_set(&it)) && self.get(Record::Key(hash))?.is_none())
    }

    /// A fresh `seed` for each start spreads the wear.
    #[inline(never)]
    pub fn new(flash: F, seed: u32) -> Self {
        let mut config = Config::default();
        config.random_seed = seed;
        FlashStore(Database::new(Pages(flash), config).into())
    }

    /// Only provisioning does this. A store that does not open is never taken for an empty one.
    pub fn format(&self) -> Result<(), StoreError> {
        block_on(self.0.format()).map_err(failed)
    }

    pub(crate) fn read(&self, key: Key) -> Result<Option<Vec<u8>>, StoreError> {
        let (transaction, mut room) = (block_on(self.0.read_transaction()), 1024);
        loop {
            let mut value = vec![0; room];
            match block_on(transaction.read(&bytes_of(key), &mut value)) {
                Ok(len) => {
                    value.truncate(len);
                    if len == MAX_VALUE_SIZE && key.0 != REST {
                        let rest = self.read((REST, key.0.into()))?.unwrap_or_default();
                        value.reserve_exact(rest.len());
                        value.extend(rest);
                    }
                    return Ok(Some(value));
                }
                Err(ReadError::KeyNotFound) => return Ok(None),
                Err(ReadError::BufferTooSmall) if room < MAX_VALUE_SIZE => room *= 2,
                Err(error) => return Err(failed(error)),
            }
        }
    }

    /// Whether it may once have held a result of `run`, if it holds none.
    pub(crate) fn may_have_erased(&self, run: Run) -> Result<bool, StoreError> {
        Ok(run < self.kept()?.whole_from)
    }

    fn kept(&self) -> Result<Kept, StoreError> {
        if let Some(bytes) = self.read(KEPT)? {
            return postcard::from_bytes(&bytes).map_err(failed);
        }
        let latest = self.read(LATEST)?.and_then(|it| it.try_into().ok());
        let end = latest.map_or(0, |it| Run::from_le_bytes(it) + 1);
        let whole_from = end.saturating_sub(LEARNABLE_RUNS + 1);
        Ok(Kept {
            results: (whole_from..end).collect(),
            aborts: Vec::new(),
            whole_from,
        })
    }

    /// An empty value erases its key.
    pub(crate) fn commit(&self, mut changes: BTreeMap<Key, &[u8]>) -> Result<(), StoreError> {
        let long = changes.iter_mut().filter_map(|(key, value)| {
            let rest;
            (*value, rest) = value.split_at_checked(MAX_VALUE_SIZE)?;
            Some(((REST, key.0.into()), rest))
        });
        let rests = Vec::from_iter(long);
        changes.extend(rests);
        let mut transaction = block_on(self.0.write_transaction());
        for (key, value) in changes {
            match value {
                [] => block_on(transaction.delete(&bytes_of(key))),
                _ => block_on(transaction.write(&bytes_of(key), value)),
            }
            .map_err(failed)?;
        }
        block_on(transaction.commit()).map_err(failed)
    }
}

impl<F: Nor> Store for FlashStore<F> {
    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        self.read(record.key())
    }

    fn put(&mut self, write: &Write) -> Result<(), StoreError> {
        let (mut changes, mut kept) = (BTreeMap::new(), None);
        let mut blocks = BTreeMap::new();
        for (record, bytes) in write {
            changes.insert(record.key(), &bytes[..]);
            let is_abort = |it: Outcome| it.decision.is_none();
            let (run, has_result) = match *record {
                Record::Outcome(run) => (run, !record.decode(bytes).is_ok_and(is_abort)),
                Record::Learned(run) => (run, true),
                Record::Key(hash) if bytes.is_empty() => {
                    // The filter is saved with the key's erasure.
                    let place = Place::of(hash);
                    let key = (FORGOTTEN, place.block.into());
                    let saved = self.read(key)?.unwrap_or_default();
                    place.set(blocks.entry(key).or_insert(saved));
                    continue;
                }
                _ => continue,
            };
            let kept = match &mut kept {
                Some(kept) => kept,
                none => none.insert(self.kept()?),
            };
            if let Some(run) = kept.add(run, has_result) {
                changes
                    .extend([Record::Outcome, Record::Learned].map(|it| (it(run).key(), &[][..])));
            }
        }
        let kept = kept.map(|it| postcard::to_allocvec(&it).expect("plain data"));
        changes.extend(kept.as_deref().map(|it| (KEPT, it)));
        changes.extend(blocks.iter().map(|(&key, block)| (key, &block[..])));
        self.commit(changes)
    }
}

/// They sort as the keys do.
fn bytes_of((kind, number): Key) -> [u8; 9] {
    let mut bytes = [kind; 9];
    bytes[1..].copy_from_slice(&number.to_be_bytes());
    bytes
}

fn failed(error: impl Debug) -> StoreError {
    StoreError::Backend(format!("the flash store failed: {error:?}").into())
}

struct Pages<F>(F);

impl<F: Nor> Flash for Pages<F> {
    type Error = Infallible;

    fn page_count(&self) -> usize {
        STORE_PAGES
    }

    async fn erase(&mut self, page: PageID) -> Result<(), Infallible> {
        self.0.erase(page.index());
        Ok(())
    }

    async fn read(&mut self, page: PageID, at: usize, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.read(page.index() * PAGE_LEN + at, bytes);
        Ok(())
    }

    async fn write(&mut self, page: PageID, at: usize, bytes: &[u8]) -> Result<(), Infallible> {
        self.0.write(page.index() * PAGE_LEN + at, bytes);
        Ok(())
    }
}
