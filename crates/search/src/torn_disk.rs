//! The daemon's store, on a disk that tears writes and forgets what was not synced.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use quiet_mesh_core::{Record, Store, StoreError, Write};
use quiet_mesh_station::{Bytes, DiskStore, Volume};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Drive;

/// The most that a disk writes whole.
const SECTOR: usize = 512;

/// The daemon's store and its copy of the log, on a simulated disk.
pub struct TornStore {
    store: DiskStore,
    disks: [TornDisk; 2],
}

#[derive(Clone, Default)]
struct TornDisk(Arc<Mutex<Surface>>);

#[derive(Default)]
struct Surface {
    /// Each file that was ever made. The last is the draft.
    files: Vec<File>,
    /// The one that has the store's name, and the one that is sure to after a power cut.
    named: Option<usize>,
    named_for_good: Option<usize>,
    flaw: Option<Flaw>,
}

#[derive(Default)]
struct File {
    /// What reads see.
    bytes: Vec<u8>,
    /// What survives any power cut.
    synced: Vec<u8>,
    /// What may survive one, in order.
    unsynced: Vec<Sector>,
}

struct Handle(TornDisk, usize);

struct Sector(usize, Vec<u8>);

struct Flaw {
    rng: SmallRng,
    /// The operations that succeed before one fails.
    fuse: u32,
    /// Whether the disk works again after a failure, for a while.
    is_fitful: bool,
}

impl Sector {
    fn apply(&self, bytes: &mut Vec<u8>) {
        let end = self.0 + self.1.len();
        bytes.resize(bytes.len().max(end), 0);
        bytes[self.0..end].copy_from_slice(&self.1);
    }
}

impl Flaw {
    /// A save is three operations.
    const LONGEST_FUSE: u32 = 8;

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
    /// Begins an operation. One that fails keeps any part of its `changes`.
    fn operate(&mut self, changes: &mut Vec<Sector>) -> io::Result<()> {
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
        result
    }
}

impl TornDisk {
    fn holding(image: Option<Vec<u8>>) -> Self {
        let file = |bytes: Vec<u8>| File {
            synced: bytes.clone(),
            bytes,
            unsynced: Vec::new(),
        };
        let named = image.is_some().then_some(0);
        TornDisk(Arc::new(Mutex::new(Surface {
            files: Vec::from_iter(image.map(file)),
            named,
            named_for_good: named,
            flaw: None,
        })))
    }

    fn image(&self, rng: &mut SmallRng) -> Option<Vec<u8>> {
        let surface = self.surface();
        let file = &surface.files[[surface.named, surface.named_for_good][rng.random_range(0..2)]?];
        let share = [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4)];
        let mut image = file.synced.clone();
        for change in file.unsynced.iter().filter(|_| rng.random_bool(share)) {
            change.apply(&mut image);
        }
        Some(image)
    }

    fn surface(&self) -> MutexGuard<'_, Surface> {
        self.0.lock().expect("no thread has panicked")
    }
}

impl Bytes for Handle {
    fn len(&self) -> io::Result<u64> {
        Ok(self.0.surface().files[self.1].bytes.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let bytes = &self.0.surface().files[self.1].bytes;
        io::Read::read_exact(&mut bytes.get(offset as usize..).unwrap_or_default(), out)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let sectors = (offset as usize..).step_by(SECTOR).zip(data.chunks(SECTOR));
        let mut sectors = Vec::from_iter(sectors.map(|(at, data)| Sector(at, data.to_vec())));
        let mut surface = self.0.surface();
        let (result, file) = (surface.operate(&mut sectors), &mut surface.files[self.1]);
        sectors.iter().for_each(|it| it.apply(&mut file.bytes));
        file.unsynced.extend(sectors);
        result
    }

    fn sync(&self) -> io::Result<()> {
        let mut surface = self.0.surface();
        surface.operate(&mut Vec::new())?;
        let file = &mut surface.files[self.1];
        (file.unsynced.drain(..)).for_each(|it| it.apply(&mut file.synced));
        Ok(())
    }
}

impl Volume for TornDisk {
    fn open(&self) -> io::Result<Option<Arc<dyn Bytes>>> {
        Ok((self.surface().named).map(|file| Arc::new(Handle(self.clone(), file)) as _))
    }

    fn draft(&self) -> io::Result<Arc<dyn Bytes>> {
        let files = &mut self.surface().files;
        files.push(File::default());
        Ok(Arc::new(Handle(self.clone(), files.len() - 1)))
    }

    fn install(&self) -> io::Result<()> {
        let mut surface = self.surface();
        surface.operate(&mut Vec::new())?;
        surface.named = Some(surface.files.len() - 1);
        Ok(())
    }

    fn sync_name(&self) -> io::Result<()> {
        let mut surface = self.surface();
        surface.operate(&mut Vec::new())?;
        surface.named_for_good = surface.named;
        Ok(())
    }
}

impl Store for TornStore {
    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        self.store.get(record)
    }

    fn put(&mut self, write: &Write) -> Result<(), StoreError> {
        self.store.put(write).inspect(|()| self.store.tidy(true))
    }
}

impl Drive for TornStore {
    type Image = [Option<Vec<u8>>; 2];

    fn image(&self, seed: u64) -> Self::Image {
        let mut rng = SmallRng::seed_from_u64(seed);
        self.disks.each_ref().map(|it| it.image(&mut rng))
    }

    fn open(image: Self::Image) -> Result<Self, StoreError> {
        let disks = image.map(TornDisk::holding);
        let store = DiskStore::open(disks[0].clone(), "search")?.with_log(disks[1].clone())?;
        Ok(TornStore { store, disks })
    }

    fn break_down(&mut self, seed: Option<u64>) {
        for (disk, salt) in self.disks.iter().zip(0..) {
            disk.surface().flaw = seed.map(|seed| Flaw::new(seed ^ salt));
        }
    }

    fn is_torn(&self) -> bool {
        let mut surfaces = self.disks.iter().map(TornDisk::surface);
        surfaces.any(|it| {
            it.named
                .is_some_and(|file| !it.files[file].unsynced.is_empty())
        })
    }

    fn beside([store, _]: Self::Image, [_, log]: Self::Image) -> Self::Image {
        [store, log]
    }
}
