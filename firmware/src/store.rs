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
use quiet_mesh_core::{LEARNABLE_RUNS, Record, Run, Store, StoreError, Write};

use crate::{Nor, PAGE_LEN, STORE_PAGES};

/// A kind and a number, as in [`Record::key`]. The core has no kind above 127.
type Key = (u8, u64);

/// The kind of an epoch's papers.
pub(crate) const PAPERS: u8 = 128;

/// The latest run with a result. Every other result is of the [`LEARNABLE_RUNS`] before that.
const LATEST: Key = (129, 0);

pub struct FlashStore<F: Nor>(Box<Database<Pages<F>, NoopRawMutex>>);

impl<F: Nor> FlashStore<F> {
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
                    return Ok(Some(value));
                }
                Err(ReadError::KeyNotFound) => return Ok(None),
                Err(ReadError::BufferTooSmall) if room < MAX_VALUE_SIZE => room *= 2,
                Err(error) => return Err(failed(error)),
            }
        }
    }

    /// An empty value erases its key.
    pub(crate) fn commit(&self, changes: BTreeMap<Key, &[u8]>) -> Result<(), StoreError> {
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
        let mut changes = BTreeMap::from_iter(write.iter().map(|it| (it.0.key(), &it.1[..])));
        let runs = write.iter().filter_map(|it| match it.0 {
            Record::Outcome(run) | Record::Learned(run) => Some(run),
            _ => None,
        });
        let Some(newest) = runs.clone().max() else {
            return self.commit(changes);
        };
        let saved = self.read(LATEST)?.and_then(|it| it.try_into().ok());
        let saved = saved.map_or(newest, Run::from_le_bytes);
        let latest = saved.max(newest);
        let held = (saved.saturating_sub(LEARNABLE_RUNS)..=saved).chain(runs);
        for run in held.filter(|it| it + LEARNABLE_RUNS < latest) {
            changes.extend([Record::Outcome, Record::Learned].map(|it| (it(run).key(), &[][..])));
        }
        let latest = latest.to_le_bytes();
        changes.insert(LATEST, &latest);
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
