//! Finds a page of the store that changes on the disk while the station runs.
//!
//! redb verifies its pages only as it opens. Later it would panic on a bad one, miss a record in
//! it, or copy it under a fresh checksum.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Mutex, MutexGuard};

use super::NO_PANIC;

const PAGE: u64 = 4096;

/// The checksum of each page, by its number, as it was last written or first read.
#[derive(Debug, Default)]
pub(super) struct PageSums(Mutex<BTreeMap<u64, u64>>);

impl PageSums {
    /// `data` has been written at `offset`.
    pub fn note(&self, offset: u64, data: &[u8]) {
        let mut known = self.known();
        for page in offset / PAGE..(offset + data.len() as u64).div_ceil(PAGE) {
            known.remove(&page);
        }
        known.extend(whole_pages(offset, data));
    }

    /// The database now ends at `len`.
    pub fn forget_from(&self, len: u64) {
        self.known().split_off(&(len / PAGE));
    }

    /// Fails if `data`, read at `offset`, is not what was there.
    pub fn verify(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        for (page, sum) in whole_pages(offset, data) {
            if *self.known().entry(page).or_insert(sum) != sum {
                let what = format!("page {page} has changed on the disk");
                return Err(io::Error::new(ErrorKind::InvalidData, what));
            }
        }
        Ok(())
    }

    fn known(&self) -> MutexGuard<'_, BTreeMap<u64, u64>> {
        self.0.lock().expect(NO_PANIC)
    }
}

fn whole_pages(offset: u64, data: &[u8]) -> impl Iterator<Item = (u64, u64)> {
    let first = offset.div_ceil(PAGE);
    let aligned = data.get((first * PAGE - offset) as usize..);
    let pages = aligned.unwrap_or_default().chunks_exact(PAGE as usize);
    let sum = |page| u64::from_le_bytes(blake3::hash(page).as_bytes().as_chunks().0[0]);
    (first..).zip(pages.map(sum))
}
