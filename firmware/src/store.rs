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
use crate::packing::{pack, unpack};
use crate::{Nor, PAGE_LEN, STORE_PAGES};

/// A kind and a number, as in [`Record::key`]. The core has no kind above 127.
pub(crate) type Key = (u8, u64);

/// The kind of an epoch's papers.
pub(crate) const PAPERS: u8 = 128;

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

/// With these, the fullest log and the largest snapshot, the store still has room for every write.
const RESULTS_ROOM: usize = 24 << 10;
const ABORTS_ROOM: usize = 8 << 10;

/// The runs that have records, in ascending order. A wrong clock can make any number of aborts, so
/// only a later result displaces a result.
#[derive(Default, Serialize, Deserialize)]
struct Kept {
    /// Each with the bytes that it takes.
    results: Vec<(Run, usize)>,
    aborts: Vec<(Run, usize)>,
    /// No result of this run or a later one has been erased.
    whole_from: Run,
}

impl Kept {
    /// Takes a record of `len` bytes. Returns the runs that must give way.
    fn add(&mut self, run: Run, has_result: bool, len: usize) -> Vec<Run> {
        let has_result = has_result || self.results.iter().any(|it| it.0 == run);
        let mut len = len;
        for runs in [&mut self.results, &mut self.aborts] {
            runs.retain(|it| {
                len = if it.0 == run { len.max(it.1) } else { len };
                it.0 != run
            });
        }
        let (runs, room) = match has_result {
            true => (&mut self.results, RESULTS_ROOM),
            false => (&mut self.aborts, ABORTS_ROOM),
        };
        runs.insert(runs.partition_point(|it| it.0 < run), (run, len));
        let mut gone = Vec::new();
        while runs.len() as Run > LEARNABLE_RUNS + 1
            || runs.len() > 1 && runs.iter().map(|it| it.1).sum::<usize>() > room
        {
            gone.push(runs.remove(0).0);
        }
        if let Some(last) = gone.last().filter(|_| has_result) {
            self.whole_from = self.whole_from.max(last + 1);
        }
        gone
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
        let kept = self.read(KEPT)?.map(|it| postcard::from_bytes(&it));
        Ok(kept.transpose().map_err(failed)?.unwrap_or_default())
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
        let bytes = self.read(record.key())?;
        Ok(match record {
            Record::Outcome(_) | Record::Learned(_) => bytes.map(|it| unpack(&it).unwrap_or(it)),
            _ => bytes,
        })
    }

    fn put(&mut self, write: &Write) -> Result<(), StoreError> {
        self.put_after(None, write)
    }
}

impl<F: Nor> FlashStore<F> {
    /// Saves `write`, having erased the aborts from the run that is `taken_back` on.
    pub(crate) fn put_after(
        &mut self,
        taken_back: Option<Run>,
        write: &Write,
    ) -> Result<(), StoreError> {
        let (mut changes, mut kept) = (BTreeMap::new(), None);
        if let Some(first) = taken_back {
            let aborts = &mut kept.insert(self.kept()?).aborts;
            while let Some((run, _)) = aborts.pop_if(|it| it.0 >= first) {
                changes.insert(Record::Outcome(run).key(), &[][..]);
            }
        }
        let mut blocks = BTreeMap::new();
        let is_of_a_run = |it| matches!(it, Record::Outcome(_) | Record::Learned(_));
        let packed = Vec::from_iter(
            write
                .iter()
                .map(|it| is_of_a_run(it.0).then(|| pack(&it.1))?),
        );
        for ((record, bytes), packed) in write.iter().zip(&packed) {
            // Only the fates of inputs need these, and each start would leave one for good.
            if matches!(record, Record::Session(_)) {
                continue;
            }
            let value = packed.as_ref().unwrap_or(bytes);
            changes.insert(record.key(), &value[..]);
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
            for run in kept.add(run, has_result, value.len()) {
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
