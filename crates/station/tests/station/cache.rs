//! The store behind Linux's page cache, which keeps what a failed sync did not write and never
//! tries it again.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use quiet_mesh_core::{Record, Store, StoreError};
use quiet_mesh_station::{Bytes, DiskStore, Volume};

const PAGE: usize = 4096;

#[derive(Clone, Debug, Default)]
struct Card(Arc<Mutex<Layers>>);

#[derive(Debug, Default)]
struct Layers {
    cached: Vec<u8>,
    held: Vec<u8>,
    dirty: BTreeSet<usize>,
    /// How many syncs succeed before one fails.
    fuse: Option<u32>,
    /// What a power cut would leave under the store's name, until that is synced.
    renamed_over: Option<Vec<u8>>,
    fails_names: bool,
}

impl Card {
    fn layers(&self) -> MutexGuard<'_, Layers> {
        self.0.lock().unwrap()
    }

    fn start(&self) -> Result<DiskStore, StoreError> {
        DiskStore::open(self.clone(), "fleet")
    }

    fn cut_power(&self) {
        let mut it = self.layers();
        it.held = it.renamed_over.take().unwrap_or(it.held.clone());
        (it.cached, it.dirty) = (it.held.clone(), BTreeSet::new());
    }
}

impl Bytes for Card {
    fn len(&self) -> io::Result<u64> {
        Ok(self.layers().cached.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        out.copy_from_slice(&self.layers().cached[offset as usize..][..out.len()]);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let it = &mut *self.layers();
        let (dirty, fails) = (std::mem::take(&mut it.dirty), it.fuse == Some(0));
        it.fuse = it.fuse.and_then(|it| it.checked_sub(1));
        if fails {
            return Err(io::Error::other("the card failed"));
        }
        for page in dirty.into_iter().map(|it| it * PAGE..(it + 1) * PAGE) {
            it.held[page.clone()].copy_from_slice(&it.cached[page]);
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let (mut it, at) = (self.layers(), offset as usize);
        let len = (it.cached.len().max(at + data.len())).next_multiple_of(PAGE);
        it.cached.resize(len, 0);
        it.held.resize(len, 0);
        it.cached[at..][..data.len()].copy_from_slice(data);
        it.dirty.extend(at / PAGE..(at + data.len()).div_ceil(PAGE));
        Ok(())
    }

    fn forget_cache(&self) -> io::Result<()> {
        let it = &mut *self.layers();
        let pages = it.cached.chunks_mut(PAGE).zip(it.held.chunks(PAGE));
        let clean = (pages.enumerate()).filter(|(page, _)| !it.dirty.contains(page));
        clean.for_each(|(_, (cached, held))| cached.copy_from_slice(held));
        Ok(())
    }
}

impl Volume for Card {
    fn open(&self) -> io::Result<Option<Arc<dyn Bytes>>> {
        Ok((!self.layers().cached.is_empty()).then(|| Arc::new(self.clone()) as _))
    }

    /// Only an empty card is given one.
    fn draft(&self) -> io::Result<Arc<dyn Bytes>> {
        assert!(self.layers().cached.is_empty());
        Ok(Arc::new(self.clone()))
    }

    fn install(&self) -> io::Result<()> {
        Ok(())
    }

    fn sync_name(&self) -> io::Result<()> {
        let mut it = self.layers();
        if it.fails_names {
            return Err(io::Error::other("the card failed"));
        }
        it.renamed_over = None;
        Ok(())
    }
}

fn save(store: &DiskStore, runs: std::ops::Range<u64>) -> Result<(), StoreError> {
    let record = |run| (Record::Outcome(run), vec![1; 300]);
    store.save(&runs.map(record).collect())
}

fn holds(store: &DiskStore, mut runs: std::ops::Range<u64>) -> bool {
    runs.all(|run| store.get(Record::Outcome(run)).unwrap().is_some())
}

#[test]
fn nothing_is_built_on_what_a_failed_sync_left_in_the_cache() {
    for fuse in 0..8 {
        let card = Card::default();
        let store = card.start().unwrap();
        save(&store, 0..300).unwrap();
        card.layers().fuse = Some(fuse);
        let saved = save(&store, 300..600);
        drop(store);
        let store = card.start().unwrap();
        save(&store, 1000..1001)
            .or_else(|_| save(&store, 1000..1001))
            .unwrap();
        card.cut_power();
        let store = card.start().unwrap();
        assert!(holds(&store, 0..300) && holds(&store, 1000..1001), "{fuse}");
        assert!(saved.is_err() || holds(&store, 300..600), "{fuse}");
    }
}

#[test]
fn a_backup_that_never_reached_the_disk_is_not_taken_for_a_store() {
    let card = Card::default();
    save(&card.start().unwrap(), 0..300).unwrap();
    card.layers().held.fill(0);
    assert!(card.start().is_err());
}

#[test]
fn a_restored_store_takes_no_write_until_its_name_is_synced() {
    let card = Card::default();
    save(&card.start().unwrap(), 0..1).unwrap();
    let before = card.layers().held.clone();
    card.layers().renamed_over = Some(before);
    card.layers().fails_names = true;
    let store = card.start().unwrap();
    assert!(holds(&store, 0..1) && save(&store, 1..2).is_err());
    card.layers().fails_names = false;
    save(&store, 1..2).unwrap();
    card.cut_power();
    assert!(holds(&card.start().unwrap(), 0..2));
}
