//! The daemon's redb store, on a disk that tears writes and forgets what was not synced.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use quiet_mesh_core::{Record, Store, StoreError, Write};
use quiet_mesh_station::redb::{BackendError, StorageBackend};
use quiet_mesh_station::{RedbStore, Volume};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Drive;

/// The most that a disk writes whole.
const SECTOR: usize = 512;

/// The daemon's store on a simulated disk.
pub struct Redb {
    store: RedbStore,
    disk: TornDisk,
}

#[derive(Clone, Debug, Default)]
struct TornDisk(Arc<Mutex<Surface>>);

#[derive(Debug, Default)]
struct Surface {
    /// What reads see. None until the store is made.
    bytes: Option<Vec<u8>>,
    /// What survives any power cut.
    synced: Vec<u8>,
    /// What may survive one, in order.
    unsynced: Vec<Change>,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug)]
enum Change {
    Resize(usize),
    Sector(usize, Vec<u8>),
}

#[derive(Debug)]
struct Flaw {
    rng: SmallRng,
    /// The operations that succeed before one fails.
    fuse: u32,
    /// Whether the disk works again after a failure, for a while.
    is_fitful: bool,
}

impl Change {
    fn apply(&self, bytes: &mut Vec<u8>) {
        match self {
            Change::Resize(len) => bytes.resize(*len, 0),
            Change::Sector(at, data) => {
                let end = at + data.len();
                bytes.resize(bytes.len().max(end), 0);
                bytes[*at..end].copy_from_slice(data);
            }
        }
    }
}

impl Flaw {
    /// A commit is about a dozen operations.
    const LONGEST_FUSE: u32 = 30;

    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Flaw {
            fuse: rng.random_range(0..Self::LONGEST_FUSE),
            is_fitful: rng.random(),
            rng,
        }
    }
}

impl Surface {
    /// Does an operation. One that fails makes any part of its changes.
    fn operate(&mut self, mut changes: Vec<Change>) -> io::Result<()> {
        let mut result = Ok(());
        match &mut self.flaw {
            Some(Flaw { fuse: 0, rng, .. }) => {
                changes.retain(|_| rng.random());
                result = Err(io::ErrorKind::StorageFull.into());
                if let Some(flaw) = self.flaw.as_mut().filter(|flaw| flaw.is_fitful) {
                    flaw.fuse = flaw.rng.random_range(0..2 * Flaw::LONGEST_FUSE);
                }
            }
            Some(flaw) => flaw.fuse -= 1,
            None => {}
        }
        for change in changes {
            change.apply(self.bytes.get_or_insert_default());
            self.unsynced.push(change);
        }
        result
    }
}

impl TornDisk {
    fn surface(&self) -> MutexGuard<'_, Surface> {
        self.0.lock().expect("no thread has panicked")
    }
}

impl StorageBackend for TornDisk {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.surface().bytes.as_ref().map_or(0, Vec::len) as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let surface = self.surface();
        let mut rest = surface
            .bytes
            .as_ref()
            .and_then(|it| it.get(offset as usize..));
        Ok(io::Read::read_exact(rest.get_or_insert_default(), out)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.surface().operate(vec![Change::Resize(len as usize)])?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut surface = self.surface();
        surface.operate(Vec::new())?;
        for change in std::mem::take(&mut surface.unsynced) {
            change.apply(&mut surface.synced);
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let places = (offset as usize..).step_by(SECTOR);
        let sectors = places.zip(data.chunks(SECTOR));
        let changes = sectors.map(|(at, data)| Change::Sector(at, data.to_vec()));
        Ok(self.surface().operate(changes.collect())?)
    }
}

impl Volume for TornDisk {
    fn open(&self) -> io::Result<Option<Arc<dyn StorageBackend>>> {
        let exists = self.surface().bytes.is_some();
        Ok(exists.then(|| Arc::new(self.clone()) as _))
    }

    fn create(&self, image: &[u8]) -> io::Result<()> {
        let mut surface = self.surface();
        surface.operate(Vec::new())?;
        (surface.bytes, surface.synced) = (Some(image.to_vec()), image.to_vec());
        Ok(())
    }
}

impl Store for Redb {
    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        self.store.get(record)
    }

    fn put(&mut self, write: &Write) -> Result<(), StoreError> {
        self.store.put(write)
    }
}

impl Drive for Redb {
    type Image = Option<Vec<u8>>;

    fn image(&self, seed: u64) -> Self::Image {
        let surface = self.disk.surface();
        surface.bytes.as_ref()?;
        let mut rng = SmallRng::seed_from_u64(seed);
        let share = [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4)];
        let mut image = surface.synced.clone();
        for change in surface.unsynced.iter().filter(|_| rng.random_bool(share)) {
            change.apply(&mut image);
        }
        Some(image)
    }

    fn open(image: Self::Image) -> Result<Self, StoreError> {
        let disk = TornDisk(Arc::new(Mutex::new(Surface {
            synced: image.clone().unwrap_or_default(),
            bytes: image,
            ..Surface::default()
        })));
        let store = RedbStore::open(disk.clone(), "search")?;
        Ok(Redb { store, disk })
    }

    fn break_down(&mut self, seed: Option<u64>) {
        self.disk.surface().flaw = seed.map(Flaw::new);
    }

    fn is_torn(&self) -> bool {
        !self.disk.surface().unsynced.is_empty()
    }

    fn own_keys(&self) -> Result<Vec<Record>, StoreError> {
        self.store.keys()
    }
}
