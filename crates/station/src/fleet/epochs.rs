//! The epochs in one station's folder: the one in force, and the latest that waits to begin.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use quiet_mesh_core::{Catalog, StationId};

use super::Identity;
use super::identity::{ENTERED, KEYS, RECIPIENT};
use super::install::check_succession;
use super::key_file::overwrite;
use crate::Folder;
use crate::folder::{absent_is_fine, sync};

/// Where an epoch lies while it is being copied in.
const INCOMING: &str = "incoming";

/// Where an epoch lies while it is being erased.
const OUTGOING: &str = "outgoing";

/// A station's epochs. None is installed, entered or erased by anyone else while this is held.
pub(super) struct Epochs<'a> {
    pub folder: &'a Folder,
    pub in_force: Identity,
    pub waiting: Option<Identity>,
    _turn: File,
}

/// The epoch that a station starts in: its earliest.
pub(crate) fn current(folder: &Folder, catalog: &Catalog) -> Result<Identity> {
    folder.check()?;
    let first = numbers(folder)?.into_iter().min();
    let first = first.with_context(|| format!("{} is empty", folder.identity().display()))?;
    Identity::load(&folder.epoch(first), catalog)
}

/// The id of the station whose folder this is.
pub fn station_of(folder: &Folder, catalog: &Catalog) -> Result<StationId> {
    Ok(current(folder, catalog)?.id())
}

/// The epoch that follows `current`: one that the station has entered before, or else the latest.
pub(super) fn next(
    folder: &Folder,
    current: &Identity,
    catalog: &Catalog,
) -> Result<Option<Identity>> {
    let mut later = numbers(folder)?;
    later.retain(|&epoch| epoch > current.fleet.epoch());
    let entered = later.iter().filter(|&&it| is_entered(folder, it)).min();
    let Some(&epoch) = entered.or(later.iter().max()) else {
        return Ok(None);
    };
    let next = Identity::load(&folder.epoch(epoch), catalog)?;
    check_succession(current, &next)?;
    Ok(Some(next))
}

impl<'a> Epochs<'a> {
    pub fn lock(folder: &'a Folder, catalog: &Catalog) -> Result<Self> {
        folder.check()?;
        let turn = lock(folder)?;
        let mut in_force = current(folder, catalog)?;
        let waiting = loop {
            match next(folder, &in_force, catalog)? {
                Some(next) if is_entered(folder, next.fleet.epoch()) => in_force = next,
                waiting => break waiting,
            }
        };
        Ok(Epochs {
            folder,
            in_force,
            waiting,
            _turn: turn,
        })
    }

    pub fn last(&self) -> &Identity {
        self.waiting.as_ref().unwrap_or(&self.in_force)
    }

    /// Has `write` make an epoch, and once it is whole on the disk puts it in the place of any that
    /// waits.
    pub fn install(
        &self,
        catalog: &Catalog,
        write: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<()> {
        let (folder, home) = (self.folder, self.folder.identity());
        let incoming = home.join(INCOMING);
        let cannot = || format!("cannot write to {}", home.display());
        (erase(&incoming).and_then(|()| write(&incoming))).with_context(cannot)?;
        let new = Identity::load(&incoming, catalog)?;
        check_succession(&self.in_force, &new)?;
        let (epoch, mut superseded) = (new.fleet.epoch(), numbers(folder)?);
        superseded.retain(|&it| it > self.in_force.fleet.epoch());
        // The highest number counts, so a lower one can stay until the new epoch is in place.
        let (lower, higher): (Vec<_>, _) = superseded.into_iter().partition(|&it| it < epoch);
        let discard = |all: Vec<u32>| all.into_iter().try_for_each(|it| discard(folder, it));
        give_to_owner_of(&home, &incoming)
            .and_then(|()| new.sync())
            .and_then(|()| discard(higher))
            .and_then(|()| fs::rename(&incoming, folder.epoch(epoch)))
            .and_then(|()| absent_is_fine(fs::remove_file(folder.refused_announcement())))
            .and_then(|()| sync(&home))
            .and_then(|()| discard(lower))
            .with_context(cannot)
    }
}

/// Keeps `epoch` from being superseded while the handle is open. None if it has been already.
pub(crate) fn hold(folder: &Folder, epoch: &Identity) -> io::Result<Option<File>> {
    let turn = lock(folder)?;
    Ok(epoch.is_on_disk()?.then_some(turn))
}

/// Erases every epoch before `running`, keys first. After a failure it can be called again.
pub(crate) fn retire_before(folder: &Folder, running: u32) -> Result<()> {
    let _turn = lock(folder)?;
    finish_retiring(folder)?;
    let mut ended = numbers(folder)?;
    ended.retain(|&epoch| epoch < running);
    // A station starts in its earliest epoch, which must not be one that it has skipped.
    ended.sort_by_key(|&epoch| (is_entered(folder, epoch), epoch));
    Ok(ended.into_iter().try_for_each(|it| discard(folder, it))?)
}

/// Erases what a crash while an epoch was erased has left.
pub(crate) fn finish_retiring(folder: &Folder) -> io::Result<()> {
    erase(&folder.identity().join(OUTGOING))
}

fn is_entered(folder: &Folder, epoch: u32) -> bool {
    folder.epoch(epoch).join(ENTERED).exists()
}

fn lock(folder: &Folder) -> io::Result<File> {
    let handle = File::open(folder.identity())?;
    handle.lock().map(|()| handle)
}

fn discard(folder: &Folder, epoch: u32) -> io::Result<()> {
    finish_retiring(folder)?;
    fs::rename(folder.epoch(epoch), folder.identity().join(OUTGOING))?;
    sync(&folder.identity())?;
    finish_retiring(folder)
}

fn erase(path: &Path) -> io::Result<()> {
    for name in [KEYS, RECIPIENT] {
        absent_is_fine(overwrite(&path.join(name)))?;
    }
    absent_is_fine(fs::remove_dir_all(path))
}

/// An epoch that root installs must be readable by the user whom the station runs as.
fn give_to_owner_of(model: &Path, folder: &Path) -> io::Result<()> {
    use std::os::unix::fs::{MetadataExt, chown};

    let owner = Some(fs::metadata(model)?.uid());
    for entry in fs::read_dir(folder)? {
        chown(entry?.path(), owner, None)?;
    }
    chown(folder, owner, None)
}

fn numbers(folder: &Folder) -> Result<Vec<u32>> {
    let number = |entry: fs::DirEntry| {
        let name = entry.file_name();
        name.to_str()?.strip_prefix("epoch-")?.parse().ok()
    };
    let entries = fs::read_dir(folder.identity()).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries =
        entries.with_context(|| format!("cannot read {}", folder.identity().display()))?;
    Ok(entries.into_iter().filter_map(number).collect())
}
