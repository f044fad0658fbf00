//! The epochs in one station's folder, and how they get there and go.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{Catalog, Fleet, StationId};

use super::identity::{BY_HAND, Card, ENTERED, KEYS, RECIPIENT};
use super::key_file::overwrite;
use super::standing::{Standing, standing};
use super::{Identity, Roster};
use crate::Folder;
use crate::folder::{absent_is_fine, create_private_folder, give_to_owner_of, sync};

/// Starts the name of a folder in which an epoch lies while it is being copied in.
const INCOMING: &str = "incoming";

/// Where an epoch lies while it is being erased.
const OUTGOING: &str = "outgoing";

/// A station's epochs. None is installed, entered or erased by anyone else while this is held.
pub(super) struct Epochs<'a> {
    pub folder: &'a Folder,
    pub in_force: Identity,
    /// In the order of their numbers. A crash may have left some that are superseded.
    pub waiting: Vec<Identity>,
    /// The latest announcement that the station could not join, and its roster.
    pub refused: Option<(Vec<u8>, Roster)>,
    _turn: File,
}

/// The epoch in force: the latest that the station has entered, or else its earliest.
pub(crate) fn current(folder: &Folder, catalog: &Catalog) -> Result<Identity> {
    Identity::load(&folder.epoch(epoch_of(folder)?), catalog)
}

/// The number of the epoch that this folder is in.
pub fn epoch_of(folder: &Folder) -> Result<u32> {
    folder.check()?;
    let all = numbers(folder)?;
    let entered = all.iter().rfind(|&&it| is_entered(folder, it));
    let kept = all.iter().find(|&&it| !is_erased(folder, it));
    let epoch = entered.max(kept).or(all.last()).copied();
    epoch.with_context(|| format!("{} has no epoch: {BY_HAND}", folder.identity().display()))
}

/// The epochs before `running` that the station has been in, and still has the keys of, in order.
pub(crate) fn former(folder: &Folder, running: &Identity, catalog: &Catalog) -> Vec<Identity> {
    (numbers(folder).unwrap_or_default().into_iter())
        .filter(|&it| it < running.fleet.epoch())
        .filter(|&it| is_entered(folder, it) && !is_erased(folder, it))
        .filter_map(|it| Identity::load(&folder.epoch(it), catalog).ok())
        .collect()
}

/// Has every epoch after `running` wait again. On a disk that fails, a start returns to it once more.
pub(crate) fn return_to(folder: &Folder, running: &Identity) {
    let _turn = lock(folder);
    let all = numbers(folder).unwrap_or_default();
    for epoch in all.into_iter().filter(|&it| it > running.fleet.epoch()) {
        drop(fs::remove_file(folder.epoch(epoch).join(ENTERED)));
    }
}

/// The id of the station whose folder this is.
pub fn station_of(folder: &Folder, catalog: &Catalog) -> Result<StationId> {
    Ok(current(folder, catalog)?.id())
}

/// The fleet of the epoch that this folder is in, and its roster.
pub fn fleet_of(folder: &Folder, catalog: &Catalog) -> Result<(Arc<Fleet>, Roster)> {
    let identity = current(folder, catalog)?;
    Ok((identity.fleet, identity.card.roster))
}

impl<'a> Epochs<'a> {
    pub fn lock(folder: &'a Folder, catalog: &Catalog) -> Result<Self> {
        folder.check()?;
        let turn = lock(folder)?;
        let in_force = current(folder, catalog)?;
        let later = (numbers(folder)?.into_iter()).filter(|&it| it > in_force.fleet.epoch());
        let load = |epoch| {
            let later = Identity::load(&folder.epoch(epoch), catalog)?;
            in_force.check_successor(&later).map(|()| later)
        };
        let mut epochs = Epochs {
            waiting: later.map(load).collect::<Result<_>>()?,
            folder,
            in_force,
            refused: None,
            _turn: turn,
        };
        let refused = fs::read(folder.refused_announcement()).ok();
        epochs.refused = refused.and_then(|bytes| {
            let signed_for = |it: &Identity| Some(it.verify(&bytes)?.roster(&it.card.roster));
            let (roster, last) = (
                epochs.all().find_map(signed_for)?,
                &epochs.last().card.roster,
            );
            // An operator key that has been replaced supersedes nothing.
            let counts = roster.lineage == last.lineage || roster.made() < last.made();
            counts.then_some((bytes, roster))
        });
        Ok(epochs)
    }

    pub fn all(&self) -> impl Iterator<Item = &Identity> {
        [&self.in_force].into_iter().chain(&self.waiting)
    }

    /// The one that was made last.
    pub fn last(&self) -> &Identity {
        (self.waiting.iter().max_by_key(|it| it.card.roster.made())).unwrap_or(&self.in_force)
    }

    pub fn refused(&self) -> Option<&Roster> {
        self.refused.as_ref().map(|it| &it.1)
    }

    pub fn standing(&self) -> Standing {
        self.standing_with(None, self.refused())
    }

    /// How the station would stand with `new` waiting as well, in the last place.
    pub fn standing_with(&self, new: Option<&Roster>, refused: Option<&Roster>) -> Standing {
        let waiting = Vec::from_iter(self.waiting.iter().map(|it| &it.card.roster).chain(new));
        let in_force = &self.in_force;
        standing(in_force.id(), &in_force.card.roster, &waiting, refused)
    }

    /// Has `write` make an epoch, puts it in its place once it is whole on the disk, and erases any
    /// that it supersedes.
    pub fn install(
        &self,
        catalog: &Catalog,
        write: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<()> {
        bring_in(self.folder, catalog, write, |new| {
            self.in_force.check_successor(new)?;
            (self.put_in_place(new)).with_context(|| cannot_write(self.folder))
        })
    }

    fn put_in_place(&self, new: &Identity) -> Result<()> {
        let (folder, roster) = (self.folder, &new.card.roster);
        let standing = self.standing_with(Some(roster), None);
        let (mut twins, mut superseded) = (Vec::new(), Vec::new());
        for (place, it) in self.waiting.iter().enumerate() {
            match it.fleet.epoch() {
                epoch if epoch == roster.epoch => twins.push(epoch),
                _ if [standing.next, standing.latest].contains(&Some(place)) => {}
                // The later of a queue's epochs wait their turn.
                _ if roster.issued_ms == 0 => {}
                epoch => superseded.push(epoch),
            }
        }
        twins.into_iter().try_for_each(|it| discard(folder, it))?;
        put(folder, new)?;
        if self.is_refusal_void(roster)? {
            absent_is_fine(fs::remove_file(folder.refused_announcement()))?;
            sync(&folder.identity())?;
        }
        Ok((superseded.into_iter()).try_for_each(|it| discard(folder, it))?)
    }

    /// Whether `new` takes the place of the refused epoch. If that has begun, the fleet is in it
    /// until `new` begins.
    fn is_refusal_void(&self, new: &Roster) -> Result<bool> {
        let Some(refused) = self.refused().filter(|it| it.made() <= new.made()) else {
            return Ok(self.refused.is_none());
        };
        Ok(self.in_force.open_keys()?.1.run() < refused.first_run)
    }
}

/// Erases every epoch that has lost a file, and puts `new` in the folder if that leaves none.
/// It asks `check` before it changes anything.
pub(super) fn replace_lost(
    folder: &Folder,
    new: &Identity,
    catalog: &Catalog,
    check: impl FnOnce() -> Result<()>,
) -> Result<()> {
    folder.check()?;
    let _turn = lock(folder)?;
    let is_lost = |&epoch: &u32| {
        let error = Identity::load(&folder.epoch(epoch), catalog).err();
        let cause = error.and_then(|it| it.downcast::<io::Error>().ok());
        cause.is_some_and(|it| it.kind() == ErrorKind::NotFound)
    };
    let (lost, kept): (Vec<_>, Vec<_>) = numbers(folder)?.into_iter().partition(is_lost);
    if lost.is_empty() && !kept.is_empty() {
        return Ok(());
    }
    for (card, _) in (lost.iter().chain(&kept)).flat_map(|&it| Card::load(&folder.epoch(it))) {
        let fleet_id = card.roster.fleet_id.as_deref().unwrap_or_default();
        new.check_is_for(fleet_id, card.station)?;
    }
    check()?;
    let epoch = new.fleet.epoch();
    ensure!(
        lost.iter()
            .all(|&it| it < epoch || it == epoch && !is_entered(folder, it)),
        "epoch {epoch} does not come after the one whose files this station has lost"
    );
    (lost.iter().try_for_each(|&it| discard(folder, it))).with_context(|| cannot_write(folder))?;
    if !kept.is_empty() {
        return Ok(());
    }
    bring_in(
        folder,
        catalog,
        |path| new.copy_to(path),
        |new| put(folder, new).with_context(|| cannot_write(folder)),
    )
}

/// Has `write` make an epoch beside the others, and `place` it once it is whole.
fn bring_in(
    folder: &Folder,
    catalog: &Catalog,
    write: impl FnOnce(&Path) -> io::Result<()>,
    place: impl FnOnce(&Identity) -> Result<()>,
) -> Result<()> {
    let home = folder.identity();
    erase_incoming(folder);
    // Under a name of its own, since what another user has left may be out of reach.
    let incoming = home.join(format!("{INCOMING}-{:x}", getrandom::u64()?));
    let install = || {
        create_private_folder(&incoming)
            .and_then(|()| give_to_owner_of(&home, &incoming))
            .and_then(|()| write(&incoming))
            .and_then(|()| give_to_owner_of(&home, &incoming))
            .with_context(|| cannot_write(folder))?;
        let new = Identity::load(&incoming, catalog)?;
        new.sync().with_context(|| cannot_write(folder))?;
        place(&new)
    };
    install().inspect_err(|_| erase_incoming(folder))
}

fn put(folder: &Folder, new: &Identity) -> io::Result<()> {
    fs::rename(&new.path, folder.epoch(new.fleet.epoch()))?;
    sync(&folder.identity())
}

fn cannot_write(folder: &Folder) -> String {
    format!("cannot write to {}", folder.identity().display())
}

/// Keeps `epoch` from being superseded while the handle is open. None if it has been already.
pub(crate) fn hold(folder: &Folder, epoch: &Identity) -> io::Result<Option<File>> {
    let turn = lock(folder)?;
    Ok(epoch.is_on_disk()?.then_some(turn))
}

/// Erases every epoch before `running`. After a failure it can be called again.
pub(crate) fn retire_before(folder: &Folder, running: u32) -> Result<()> {
    let _turn = lock(folder)?;
    erase_incoming(folder);
    let mut ended = numbers(folder)?;
    ended.retain(|&epoch| epoch < running);
    // A station that could not mark its epoch starts in its earliest, which must not be one that it skipped.
    ended.sort_by_key(|&epoch| (is_entered(folder, epoch), epoch));
    let discarded = ended.iter().try_for_each(|&it| discard(folder, it));
    if discarded.is_err() {
        (ended.iter()).try_for_each(|&it| overwrite_keys(&folder.epoch(it)))?;
    }
    Ok(discarded.and_then(|()| finish_retiring(folder))?)
}

/// Erases what a crash while an epoch was erased has left.
pub(crate) fn finish_retiring(folder: &Folder) -> io::Result<()> {
    erase(&folder.identity().join(OUTGOING))
}

fn is_entered(folder: &Folder, epoch: u32) -> bool {
    folder.epoch(epoch).join(ENTERED).exists()
}

fn is_erased(folder: &Folder, epoch: u32) -> bool {
    let keys = fs::read(folder.epoch(epoch).join(KEYS)).map(zeroize::Zeroizing::new);
    keys.is_ok_and(|it| it.iter().all(|&byte| byte == 0))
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

/// Erases what it can of any epochs that were never put in place.
fn erase_incoming(folder: &Folder) {
    let all = entries(folder).unwrap_or_default();
    for (_, path) in all.iter().filter(|it| it.0.starts_with(INCOMING)) {
        if let Err(error) = erase(path) {
            log::warn!("cannot erase {}: {error}", path.display());
        }
    }
}

fn erase(path: &Path) -> io::Result<()> {
    match overwrite_keys(path) {
        // Root's files, which can only be removed.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
        overwritten => overwritten?,
    }
    absent_is_fine(fs::remove_dir_all(path))
}

fn overwrite_keys(epoch: &Path) -> io::Result<()> {
    let files = [KEYS, RECIPIENT].map(|name| epoch.join(name));
    (files.iter()).try_for_each(|it| absent_is_fine(overwrite(it)))
}

fn entries(folder: &Folder) -> io::Result<Vec<(String, PathBuf)>> {
    let named = |it: fs::DirEntry| (it.file_name().to_string_lossy().into(), it.path());
    (fs::read_dir(folder.identity())?.map(|it| it.map(named))).collect()
}

/// In ascending order.
fn numbers(folder: &Folder) -> Result<Vec<u32>> {
    let all = entries(folder);
    let all = all.with_context(|| format!("cannot read {}", folder.identity().display()))?;
    let number = |(name, _): &(String, _)| name.strip_prefix("epoch-")?.parse().ok();
    let mut numbers = Vec::from_iter(all.iter().filter_map(number));
    numbers.sort_unstable();
    Ok(numbers)
}
