//! The store's file: a head of one page, and then a redb database.
//!
//! redb writes only to memory, and [`StoreFile::flush`] repeats its steps on the disk. So redb
//! never sees a failed write, after which it would have to be opened and verified again.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use redb::backends::InMemoryBackend;
use redb::{BackendError, StorageBackend};

use super::page_sums::PageSums;
use super::{Fault, NO_PANIC, Volume};

/// The head has a page to itself, so that a torn one harms nothing.
const HEAD_PAGE: u64 = 4096;

/// Files of formats 1 to 4 have no head, and begin with this.
const HEADLESS: &[u8] = b"redb";

/// This byte of redb's names the current commit, and no checksum covers it. So on the disk its
/// upper half is the complement of its lower half. Format 5 left that half empty.
const GUARDED_BYTE: u64 = 9;

/// How many commits had been synced, the salt of the start that wrote this, and a checksum.
///
/// It shows a database that has fallen back to an earlier commit, or been overwritten by a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Head([u8; 32]);

#[derive(Clone, Debug)]
pub(super) struct StoreFile(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    view: RwLock<View>,
    disk: Mutex<OnDisk>,
    sums: PageSums,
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
    /// The file's inode, unless it has just been made.
    inode: Option<u64>,
    /// Whether the file that was found at the start, and its name, are yet to be synced.
    is_unsettled: bool,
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
        let (mut head, mut inode) = (None, None);
        if let Some(file) = volume.open()? {
            inode = Some(volume.inode()?);
            // A killed process may have left its last write unsynced. After a failed sync, here or
            // in an earlier process, the cache holds pages that the disk will never get.
            if let Err(error) = file.sync_data() {
                log::warn!("cannot sync the store, so only what its disk holds is read: {error}");
            }
            volume.forget_cache()?;
            let (len, found) = (file.len()?, Head::of(&*file)?);
            (view, head) = (View::of_file(file, len, found)?, Some(found));
        }
        let parts = Parts {
            view: RwLock::new(view),
            disk: Mutex::new(OnDisk {
                head: Some(head),
                inode,
                is_unsettled: head.is_some(),
                steps: 0,
                room: 0,
            }),
            sums: PageSums::default(),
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
        let inode = file.is_some().then(|| volume.inode()).transpose()?;
        if disk.inode.is_some() && disk.inode != inode {
            return Err(Fault::Replaced);
        }
        let head = Head::new(commits, self.0.salt);
        let file = match has_head {
            true => {
                let file = file.ok_or(Fault::Replaced)?;
                if disk.is_unsettled {
                    file.sync_data()?;
                    volume.sync_name()?;
                }
                disk.follow(&steps, &*file)?;
                disk.head = None;
                file.write(0, &head.0)?;
                file
            }
            false => {
                let (mut image, len) = (head.0.to_vec(), self.len()?);
                image.resize((HEAD_PAGE + len) as usize, 0);
                self.read(0, &mut image[HEAD_PAGE as usize..])?;
                guard(0, &mut image[HEAD_PAGE as usize..]);
                image.resize((HEAD_PAGE + 2 * len) as usize, 0);
                (disk.head, disk.inode) = (None, None);
                volume.create(&image)?;
                (disk.room, disk.inode) = (2 * len, Some(volume.inode()?));
                volume.open()?.ok_or(Fault::Replaced)?
            }
        };
        (disk.head, disk.steps, disk.is_unsettled) = (Some(Some(head)), 0, false);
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
        }
        let has_head = !head.0.starts_with(HEADLESS) || head.commits().is_some();
        let (start, mut found) = (if has_head { HEAD_PAGE } else { 0 }, [0]);
        file.read(start + GUARDED_BYTE, &mut found)?;
        let is_of_format_5 = has_head && found[0] >> 4 == 0;
        if found[0] != guarded(found[0]) && !is_of_format_5 {
            return damaged("its header has changed");
        }
        Ok(View::over(file, start, len - start))
    }
}

fn guarded(flags: u8) -> u8 {
    flags & 0x0f | !flags << 4
}

/// The guarded byte, if it is among the database's `bytes` from `offset` on.
fn guarded_byte(offset: u64, bytes: &mut [u8]) -> Option<&mut u8> {
    bytes.get_mut(GUARDED_BYTE.checked_sub(offset)? as usize)
}

fn guard(offset: u64, bytes: &mut [u8]) {
    if let Some(byte) = guarded_byte(offset, bytes) {
        *byte = guarded(*byte);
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
        if let Some(byte) = guarded_byte(offset, out) {
            *byte &= 0x0f;
        }
        Ok(self.0.sums.verify(offset, out)?)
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
        self.0.sums.forget_from(len);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.view_mut().steps.push(Step::Sync);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut view = self.view_mut();
        view.len = view.len.max(offset + data.len() as u64);
        self.0.sums.note(offset, data);
        let mut data = data.to_vec();
        guard(offset, &mut data);
        view.steps.push(Step::Write(offset, data.into()));
        Ok(())
    }
}
