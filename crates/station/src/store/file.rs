//! The store's file: a head of one page, and then a redb database.
//!
//! redb writes only to memory, and [`StoreFile::flush`] repeats its steps on the disk. So redb
//! never sees a failed write, after which it would have to be opened and verified again.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use redb::backends::InMemoryBackend;
use redb::{BackendError, StorageBackend};

use super::{Fault, NO_PANIC, Volume};

/// The head has a page to itself, so that a torn one harms nothing.
const HEAD_PAGE: u64 = 4096;

/// Files of formats 1 to 4 have no head, and begin with this.
const HEADLESS: &[u8] = b"redb";

/// In those files, the upper half of this byte is the complement of its lower half.
const GUARDED_BYTE: usize = 9;

/// How many commits had been synced, the salt of the start that wrote this, and a checksum.
///
/// A commit takes one sync, so redb takes a damaged last commit for a torn one, and drops it. The
/// head is written after that sync, and tells the two apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Head([u8; 32]);

#[derive(Clone, Debug)]
pub(super) struct StoreFile(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    view: RwLock<View>,
    disk: Mutex<OnDisk>,
    salt: u64,
}

/// The database as redb sees it.
#[derive(Debug)]
struct View {
    base: Arc<dyn StorageBackend>,
    /// Where the database starts in `base`.
    start: u64,
    /// The base's bytes from here on have been cut off.
    base_len: u64,
    len: u64,
    steps: Vec<Step>,
}

#[derive(Clone, Debug)]
enum Step {
    Write(u64, Arc<[u8]>),
    Grow(u64),
    Shrink(u64),
    Sync,
}

#[derive(Debug)]
struct OnDisk {
    /// What the volume's file begins with, unless a write of that has failed.
    head: Option<Option<Head>>,
    /// How many steps are synced. Taking those again could undo later ones.
    steps: usize,
    /// The room for the database that is known to be synced.
    room: u64,
}

impl Head {
    fn new(commits: u64, salt: u64) -> Self {
        let content = [commits, salt].map(u64::to_le_bytes).concat();
        let sum = blake3::derive_key("quiet-mesh store head", &content);
        Head(
            *[content, sum.into()]
                .concat()
                .first_chunk()
                .expect("48 bytes"),
        )
    }

    fn of(file: &dyn StorageBackend) -> Result<Self, Fault> {
        let mut bytes = [0; 32];
        file.read(0, &mut bytes)?;
        Ok(Head(bytes))
    }

    fn commits(self) -> Option<u64> {
        let [commits, salt] = [0, 1].map(|at| u64::from_le_bytes(self.0.as_chunks().0[at]));
        (self == Head::new(commits, salt)).then_some(commits)
    }
}

impl StoreFile {
    /// The file on `volume`, or an empty one, and how many commits it must hold.
    pub fn open(volume: &dyn Volume) -> Result<(Self, u64), Fault> {
        let mut view = View::over(Arc::new(InMemoryBackend::new()), 0, 0);
        let mut head = None;
        if let Some(file) = volume.open()? {
            // A killed process may have left its last write unsynced, and it is about to be
            // served. If this fails, so will the next write.
            let _ = file.sync_data();
            let (len, found) = (file.len()?, Head::of(&*file)?);
            (view, head) = (View::of_file(file, len, found)?, Some(found));
        }
        let parts = Parts {
            view: RwLock::new(view),
            disk: Mutex::new(OnDisk {
                head: Some(head),
                steps: 0,
                room: 0,
            }),
            salt: getrandom::u64().map_err(|error| Fault::Disk(error.to_string()))?,
        };
        let commits = head.and_then(Head::commits).unwrap_or(0);
        Ok((StoreFile(Arc::new(parts)), commits))
    }

    /// Brings the file on `volume` up to date with redb, which has made `commits` and is idle.
    pub fn flush(&self, volume: &dyn Volume, commits: u64) -> Result<(), Fault> {
        let mut disk = self.0.disk.lock().expect(NO_PANIC);
        let (steps, has_head) = (self.view().steps.clone(), self.view().start > 0);
        if steps.is_empty() {
            return Ok(());
        }
        // By its name each time, so that nothing is saved to a file that the next start would not find.
        let file = volume.open()?;
        let found = match file.as_deref().map(Head::of).transpose() {
            Err(Fault::Damaged(_)) => return Err(Fault::Replaced),
            found => found?,
        };
        if disk.head.is_some_and(|known| known != found) {
            return Err(Fault::Replaced);
        }
        let head = Head::new(commits, self.0.salt);
        let file = match has_head {
            true => {
                let file = file.ok_or(Fault::Replaced)?;
                disk.follow(&steps, &*file)?;
                disk.head = None;
                file.write(0, &head.0)?;
                file
            }
            false => {
                let (mut image, len) = (head.0.to_vec(), self.len()?);
                image.resize((HEAD_PAGE + len) as usize, 0);
                self.read(0, &mut image[HEAD_PAGE as usize..])?;
                image.resize((HEAD_PAGE + 2 * len) as usize, 0);
                disk.head = None;
                volume.create(&image)?;
                disk.room = 2 * len;
                volume.open()?.ok_or(Fault::Replaced)?
            }
        };
        (disk.head, disk.steps) = (Some(Some(head)), 0);
        let mut view = self.view_mut();
        *view = View::over(file, HEAD_PAGE, view.len);
        Ok(())
    }

    fn view(&self) -> RwLockReadGuard<'_, View> {
        self.0.view.read().expect(NO_PANIC)
    }

    fn view_mut(&self) -> RwLockWriteGuard<'_, View> {
        self.0.view.write().expect(NO_PANIC)
    }
}

impl OnDisk {
    /// Takes `steps` on `file`.
    ///
    /// redb syncs after it has doubled its file, and often shrinks it again. So the file is kept at
    /// twice redb's greatest length, which redb takes as free pages, and that sync is not needed.
    fn follow(&mut self, steps: &[Step], file: &dyn StorageBackend) -> Result<(), Fault> {
        let (mut room, mut is_synced) = (file.len()?.saturating_sub(HEAD_PAGE), true);
        for (index, step) in steps.iter().enumerate().skip(self.steps) {
            match *step {
                Step::Write(at, ref data) => {
                    file.write(HEAD_PAGE + at, data)?;
                    is_synced = false;
                }
                Step::Grow(len) => {
                    room = room.max(2 * len);
                    file.set_len(HEAD_PAGE + room)?;
                    is_synced &= len <= self.room;
                }
                Step::Sync if !is_synced => {
                    file.sync_data()?;
                    (self.steps, self.room, is_synced) = (index + 1, room, true);
                }
                Step::Shrink(_) | Step::Sync => {}
            }
        }
        Ok(())
    }
}

impl View {
    fn over(base: Arc<dyn StorageBackend>, start: u64, len: u64) -> Self {
        View {
            base,
            start,
            base_len: len,
            len,
            steps: Vec::new(),
        }
    }

    fn of_file(file: Arc<dyn StorageBackend>, len: u64, head: Head) -> Result<Self, Fault> {
        let damaged = |what: &str| Err(Fault::Damaged(what.to_owned()));
        // redb would make a new database of no bytes.
        if len <= HEAD_PAGE {
            return damaged("it is cut short");
        } else if !head.0.starts_with(HEADLESS) || head.commits().is_some() {
            return Ok(View::over(file, HEAD_PAGE, len - HEAD_PAGE));
        }
        let flags = head.0[GUARDED_BYTE] & 0x0f;
        if head.0[GUARDED_BYTE] != flags | !flags << 4 {
            return damaged("its header has changed");
        }
        Ok(View {
            steps: vec![Step::Write(GUARDED_BYTE as u64, [flags].into())],
            ..View::over(file, 0, len)
        })
    }
}

impl StorageBackend for StoreFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.view().len)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let view = self.view();
        let end = offset.saturating_add(out.len() as u64);
        if end > view.len {
            return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
        }
        let place = |at: u64| (at.clamp(offset, end) - offset) as usize;
        let (old, new) = out.split_at_mut(place(view.base_len));
        if !old.is_empty() {
            view.base.read(view.start + offset, old)?;
        }
        new.fill(0);
        for step in &view.steps {
            match *step {
                Step::Write(at, ref data) => {
                    let overlap = &mut out[place(at)..place(at + data.len() as u64)];
                    let skipped = (offset.saturating_sub(at) as usize).min(data.len());
                    overlap.copy_from_slice(&data[skipped..][..overlap.len()]);
                }
                Step::Shrink(len) => out[place(len)..].fill(0),
                Step::Grow(_) | Step::Sync => {}
            }
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let mut view = self.view_mut();
        let step = if len > view.len {
            Step::Grow
        } else {
            Step::Shrink
        };
        (view.len, view.base_len) = (len, view.base_len.min(len));
        view.steps.push(step(len));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.view_mut().steps.push(Step::Sync);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut view = self.view_mut();
        view.len = view.len.max(offset + data.len() as u64);
        view.steps.push(Step::Write(offset, data.into()));
        Ok(())
    }
}
