//! A file's name on the disk, and what the station knows to lie there.

use std::sync::Arc;
use std::time::Instant;

use super::frame::{Frame, head};
use super::segment::{Draft, Segment, Tip};
use super::{Bytes, Fault, Volume};

/// A file is written afresh once its dead records take twice the room of the live ones, and this
/// much more. So that adds at most half to what the station writes.
const SLACK: u64 = 1 << 20;

/// The zeros that a file should have after its frames. A write over them changes no metadata, so its
/// sync needs no commit of the file system's journal, and if it fails it does not abort that.
const ROOM: u64 = 32 << 10;

static ZEROS: [u8; 16 << 10] = [0; _];

pub(super) struct StoreFile {
    volume: Box<dyn Volume>,
    /// That of the file, or none if there is no file. It is not known after a failed change of name.
    inode: Option<Option<u64>>,
    /// None if the file must be written afresh before it takes a frame.
    pub tip: Option<Tip>,
    /// The file is at least so long.
    len: u64,
    /// Whether the file and its name are known to be synced.
    is_settled: bool,
    /// A full disk must not have every write wait for a long file that cannot be finished.
    rests_until: Instant,
    next_reading: Instant,
}

impl StoreFile {
    pub fn new(volume: impl Volume) -> Self {
        StoreFile {
            volume: Box::new(volume),
            inode: None,
            tip: None,
            len: 0,
            is_settled: false,
            rests_until: Instant::now(),
            next_reading: Instant::now(),
        }
    }

    /// The file, as its disk holds it.
    pub fn open(&mut self) -> Result<Option<Arc<dyn Bytes>>, Fault> {
        let file = self.volume.open()?;
        if let Some(file) = &file {
            // A killed process may have left its last write unsynced. After a failed sync, here or
            // in an earlier process, the cache holds pages that the disk will never get.
            if let Err(error) = file.sync() {
                log::warn!("a sync has failed, so only what the disk holds is read: {error}");
            }
            file.forget_cache()?;
        }
        self.inode = Some(file.as_ref().map(|it| it.inode()).transpose()?);
        Ok(file)
    }

    /// Opens the file by its name, so that nothing is saved where the next start would not find it.
    pub fn find(&self) -> Result<Option<Arc<dyn Bytes>>, Fault> {
        let file = self.volume.open()?;
        let inode = file.as_ref().map(|it| it.inode()).transpose()?;
        let is_whole = match (self.tip, &file) {
            (Some(tip), Some(file)) => tip.is_in(&**file)?,
            _ => true,
        };
        match is_whole && self.inode.is_none_or(|known| known == inode) {
            true => Ok(file),
            false => Err(Fault::Replaced),
        }
    }

    /// Syncs the file that was found at the start. A backup may just have been given its name.
    pub fn settle(&mut self) -> Result<Arc<dyn Bytes>, Fault> {
        let file = self.find()?.ok_or(Fault::Replaced)?;
        if !self.is_settled {
            file.sync()?;
            self.volume.sync_name()?;
            self.is_settled = true;
        }
        Ok(file)
    }

    /// Adds `frame`, and syncs it. After a failure the next frame takes its place.
    pub fn append(&mut self, frame: &Frame) -> Result<Tip, Fault> {
        let file = self.settle()?;
        let tip = self
            .tip
            .expect("the file is current")
            .write(&*file, frame)?;
        file.sync()?;
        self.tip = Some(tip);
        // It tells damage from a torn write. The other file does too, so it needs no sync of its own.
        let _ = file.write(0, &head(tip.end));
        Ok(tip)
    }

    /// Whether a reading of the whole file shows damage. That takes a thousandth of the time at most.
    pub fn is_found_damaged(&mut self) -> bool {
        let began = Instant::now();
        let Some(tip) = self.tip.filter(|_| began >= self.next_reading) else {
            return false;
        };
        let read = |file: Arc<dyn Bytes>| {
            forget_folios(&*file);
            let found = Segment::read(file.clone(), |_| false).map(|it| it.tip);
            forget_folios(&*file);
            found
        };
        let found = self.find().ok().flatten().map(read);
        self.next_reading = Instant::now() + 1000 * began.elapsed();
        found != Some(Ok(tip))
    }

    /// Puts another file in its place, whole or not at all. It is read back by `check` first.
    pub fn rewrite<T>(
        &mut self,
        fill: impl FnOnce(&mut Draft) -> Result<(), Fault>,
        check: impl FnOnce(Arc<dyn Bytes>) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let began = Instant::now();
        let write = || {
            let mut draft = Draft::new(self.volume.draft()?);
            fill(&mut draft)?;
            let (file, tip) = draft.finish()?;
            add_room(&*file, tip.end, tip)?;
            let checked = check(file.clone())?;
            forget_folios(&*file);
            Ok::<_, Fault>((file.inode()?, tip, checked))
        };
        let (inode, tip, checked) = write().inspect_err(|_| {
            self.volume.discard();
            self.rest_after(began);
        })?;
        (self.inode, self.tip, self.len, self.is_settled) = (None, None, 0, false);
        self.volume.install()?;
        self.volume.sync_name()?;
        (self.inode, self.tip, self.is_settled) = (Some(Some(inode)), Some(tip), true);
        Ok(checked)
    }

    /// Has zeros ready for the next frames. Without them a frame only makes the file longer.
    pub fn make_room(&mut self) {
        let Some(tip) = self
            .tip
            .filter(|it| it.end + ROOM > self.len && !self.is_resting())
        else {
            return;
        };
        let extend = || {
            let file = self.find()?.ok_or(Fault::Replaced)?;
            if tip.end + ROOM > file.len()? {
                add_room(&*file, file.len()?, tip)?;
                forget_folios(&*file);
            }
            Ok::<_, Fault>(file.len()?)
        };
        let began = Instant::now();
        match extend() {
            Ok(len) => self.len = len,
            Err(_) => self.rest_after(began),
        }
    }

    fn rest_after(&mut self, began: Instant) {
        self.rests_until = Instant::now() + 10 * began.elapsed();
    }

    pub fn is_resting(&self) -> bool {
        Instant::now() < self.rests_until
    }

    /// Whether the file is due to be written afresh, if its `live` records were `times` as large.
    pub fn is_bloated(&self, live: u64, times: usize) -> bool {
        !self.is_resting()
            && self
                .tip
                .is_some_and(|it| it.end > times as u64 * (3 * live + SLACK))
    }
}

/// Adds zeros to a `file` that is `len` long, and syncs it.
fn add_room(file: &dyn Bytes, len: u64, tip: Tip) -> std::io::Result<()> {
    let room = (tip.end / 4).clamp(2 * ROOM, SLACK);
    for offset in (len..len + room).step_by(ZEROS.len()) {
        file.write(offset, &ZEROS)?;
    }
    file.sync()
}

/// A long read or write leaves large folios in the cache, and a small write then dirties all of one.
pub(super) fn forget_folios(file: &dyn Bytes) {
    let _ = file.forget_cache();
}
