//! The epochs in one station's folder, and how they get there and go.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::chain::is_wanted;
use quiet_mesh_core::{Catalog, Fleet, Outfit, StationId};
use quiet_mesh_radio::PublicFleet;

use super::courier::{UNECHOED, UNSPREAD};
use super::identity::{BY_HAND, Card, ENTERED, KEYS, RECIPIENT};
use super::key_file::overwrite;
use super::unsaved::{self, Files};
use super::{Identity, Roster};
use crate::Folder;
use crate::folder::{absent_is_fine, create_private_folder, give_to_owner_of, replace_file, sync};

/// Starts the name of a folder in which an epoch lies while it is being copied in.
const INCOMING: &str = "incoming";

/// Where an epoch lies while it is being erased.
const OUTGOING: &str = "outgoing";

/// Starts the name of an announcement that the station could not join.
const REFUSED: &str = "refused-";

/// A station's epochs. None is installed, entered or erased by anyone else while this is held.
pub(super) struct Epochs<'a> {
    pub folder: &'a Folder,
    pub in_force: Identity,
    /// In the order of their numbers. A crash may have left some that are cancelled.
    pub waiting: Vec<Identity>,
    /// The later epochs that it has no keys for, in the order of their numbers.
    pub refused: Vec<Refused>,
    _turn: File,
}

pub(super) struct Refused {
    path: PathBuf,
    pub bytes: Vec<u8>,
    pub roster: Roster,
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
        drop(unsaved::remove(&folder.epoch(epoch).join(ENTERED)));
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

/// What the firmware of the station in this folder is flashed with, and what its radio shows a channel.
pub fn outfit_of(folder: &Folder, catalog: &Catalog) -> Result<(Outfit, PublicFleet)> {
    let identity = current(folder, catalog)?;
    let outfit = Outfit {
        id: identity.id(),
        charter: identity.card.roster.charter(),
        terrain: identity.card.roster.terrain(identity.site.as_ref()),
        keys: identity.open_keys()?.1,
        recipient: identity.recipient()?,
        announcement: identity.announcement()?,
    };
    Ok((outfit, identity.radio_fleet()))
}

/// The roster of each epoch that this folder holds, from the one in force.
pub fn epochs_held(folder: &Folder, catalog: &Catalog) -> Result<Vec<Roster>> {
    let epochs = Epochs::lock(folder, catalog)?;
    Ok(epochs.rosters().cloned().collect())
}

/// The numbers of those that the station was handed, and has not heard any other to have.
pub fn unspread_epochs(folder: &Folder, catalog: &Catalog) -> Result<Vec<u32>> {
    let epochs = Epochs::lock(folder, catalog)?;
    let unspread = epochs.waiting.iter().filter(|it| it.may_be_held_alone());
    Ok(unspread.map(|it| it.fleet.epoch()).collect())
}

impl Folder {
    /// Whether a station has ever run here.
    pub fn has_started(&self) -> bool {
        let epochs = numbers(self).unwrap_or_default();
        self.store().exists() || epochs.into_iter().any(|it| is_entered(self, it))
    }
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
            refused: Vec::new(),
            _turn: turn,
        };
        let refused = refused_in(folder).filter_map(|(path, bytes)| {
            let signed_for = |it: &Identity| Some(it.verify(&bytes)?.roster(&it.card.roster));
            let roster = epochs.all().find_map(signed_for)?;
            let counts = roster.epoch > epochs.in_force.fleet.epoch()
                && epochs.all().all(|it| !it.card.roster.displaces(&roster));
            counts.then_some(Refused {
                path,
                bytes,
                roster,
            })
        });
        epochs.refused = refused.collect();
        epochs.refused.sort_by_key(|it| it.roster.epoch);
        Ok(epochs)
    }

    pub fn all(&self) -> impl Iterator<Item = &Identity> {
        [&self.in_force].into_iter().chain(&self.waiting)
    }

    /// The highest that it has keys for.
    pub fn last(&self) -> &Identity {
        self.waiting.last().unwrap_or(&self.in_force)
    }

    /// With keys or without.
    pub fn rosters(&self) -> impl Iterator<Item = &Roster> {
        (self.all().map(|it| &it.card.roster)).chain(self.refused.iter().map(|it| &it.roster))
    }

    /// Whether no higher epoch of these starts as soon as `roster`, which would then never be played.
    pub fn leave_time_for(&self, roster: &Roster) -> bool {
        // One that the station cannot join for lack of a terrain may need this one's.
        let retirements = self
            .refused
            .iter()
            .map(|it| &it.roster)
            .filter(|it| !self.stays_in(it));
        let spread = self.all().filter(|it| !it.is_unspread());
        let held = spread.map(|it| &it.card.roster).chain(retirements);
        let held = held.filter(|it| !roster.displaces(it));
        is_wanted(
            &roster.link(),
            &Vec::from_iter(held.map(Roster::link)),
            i128::MIN,
        )
    }

    /// Keeps the announcement of an epoch that the station cannot join.
    pub fn keep_refused(&self, bytes: &[u8], roster: &Roster) -> io::Result<()> {
        if self.refused.iter().all(|it| it.bytes != bytes) {
            let name = format!("{REFUSED}{}", roster.serial());
            replace_file(&self.folder.identity().join(name), bytes)?;
            self.discard_if(|it| roster.cancels(it))?;
        }
        Ok(())
    }

    fn discard_if(&self, is_void: impl Fn(&Roster) -> bool) -> io::Result<()> {
        for refused in self.refused.iter().filter(|it| is_void(&it.roster)) {
            absent_is_fine(fs::remove_file(&refused.path))?;
        }
        let mut void = self.waiting.iter().filter(|it| is_void(&it.card.roster));
        void.try_for_each(|it| discard(self.folder, it.fleet.epoch()))
    }

    /// Has `write` make an epoch, puts it in its place once it is whole on the disk, and erases any
    /// that it cancels.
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

    /// Holds the epoch of `roster` in memory, after the disk has refused its `files`. Returns whether it can.
    pub fn keep_unsaved(&self, roster: &Roster, files: Files, catalog: &Catalog) -> bool {
        let path = self.folder.epoch(roster.epoch);
        if self.all().any(|it| roster.displaces(&it.card.roster)) || path.exists() {
            return false;
        }
        unsaved::keep(path.clone(), files);
        let new = Identity::load(&path, catalog);
        if new
            .and_then(|it| self.in_force.check_successor(&it))
            .is_err()
        {
            unsaved::forget(&path);
            return false;
        }
        // One that is cancelled is never played, even if it stays on the disk.
        drop(self.discard_if(|it| roster.cancels(it)));
        true
    }

    fn put_in_place(&self, new: &Identity) -> Result<()> {
        let roster = &new.card.roster;
        let is_displaced = |it: &Roster| roster.displaces(it) && it.serial() != roster.serial();
        self.discard_if(is_displaced)?;
        let is_sure = !new.is_unspread();
        put(self.folder, new)?;
        let is_void = |it: &Roster| is_sure && roster.cancels(it) || roster.displaces(it);
        Ok(self.discard_if(|it| !is_displaced(it) && is_void(it))?)
    }
}

impl Roster {
    /// Whether `other` is of another chain, and was made no later. A key that has been replaced can sign
    /// such an epoch, and so can a second copy of the operator's folder.
    pub(super) fn displaces(&self, other: &Roster) -> bool {
        self.epoch <= other.epoch
            && self.issued_ms >= other.issued_ms + u64::from(self.epoch < other.epoch)
    }

    fn cancels(&self, other: &Roster) -> bool {
        !is_wanted(&other.link(), [&self.link()], i128::MIN)
    }
}

/// Whether there is nothing to load but what is `running`. A load is most of a start's work.
pub(super) fn holds_only(folder: &Folder, running: &Identity) -> bool {
    numbers(folder).is_ok_and(|it| it == [running.fleet.epoch()])
        && refused_in(folder).next().is_none()
}

/// The announcements that the station could not join, whether or not they still count.
pub(super) fn refused_in(folder: &Folder) -> impl Iterator<Item = (PathBuf, Vec<u8>)> {
    let files = entries(&folder.identity()).unwrap_or_default().into_iter();
    (files.filter(|(name, path)| name.starts_with(REFUSED) && path.extension().is_none()))
        .filter_map(|(_, path)| fs::read(&path).ok().map(|bytes| (path, bytes)))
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
    for (card, _) in
        (lost.iter().chain(&kept)).flat_map(|&it| Card::load(&folder.epoch(it), catalog))
    {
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
    let incoming = incoming(&home)?;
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
    install().inspect_err(|_| erase_incoming(&home))
}

/// Where to make an epoch. It has a name of its own, since what another user has left may be out of reach.
pub(super) fn incoming(home: &Path) -> io::Result<PathBuf> {
    erase_incoming(home);
    let name = getrandom::u64().map_err(io::Error::other)?;
    Ok(home.join(format!("{INCOMING}-{name:x}")))
}

fn put(folder: &Folder, new: &Identity) -> io::Result<()> {
    fs::rename(&new.path, folder.epoch(new.fleet.epoch()))?;
    sync(&folder.identity())
}

fn cannot_write(folder: &Folder) -> String {
    format!("cannot write to {}", folder.identity().display())
}

/// Notes that the fleet has an `epoch` which the station was handed, and erases those that it cancels.
pub(crate) fn note_spread(folder: &Folder, epoch: &Identity, catalog: &Catalog) -> Result<()> {
    let epochs = Epochs::lock(folder, catalog)?;
    for mark in [UNSPREAD, UNECHOED] {
        absent_is_fine(fs::remove_file(epoch.path.join(mark)))?;
    }
    Ok(epochs.discard_if(|it| epoch.card.roster.cancels(it))?)
}

/// Keeps `epoch` from being cancelled while the handle is open. None if it has been already.
pub(crate) fn hold(folder: &Folder, epoch: &Identity) -> io::Result<Option<File>> {
    let turn = lock(folder)?;
    Ok(epoch.is_on_disk()?.then_some(turn))
}

/// Erases every epoch before `running`. After a failure it can be called again.
pub(crate) fn retire_before(folder: &Folder, running: u32) -> Result<()> {
    let saved = unsaved::save(&folder.epoch(running));
    let _turn = lock(folder)?;
    erase_incoming(&folder.identity());
    let mut ended = numbers(folder)?;
    ended.retain(|&epoch| epoch < running && !unsaved::forget(&folder.epoch(epoch)));
    saved.with_context(|| only_in_memory(folder))?;
    // A station that could not mark its epoch starts in its earliest, which must not be one that it skipped.
    ended.sort_by_key(|&epoch| (is_entered(folder, epoch), epoch));
    let discarded = ended.iter().try_for_each(|&it| discard(folder, it));
    if discarded.is_err() {
        (ended.iter()).try_for_each(|&it| overwrite_keys(&folder.epoch(it)))?;
    }
    Ok(discarded.and_then(|()| finish_retiring(folder))?)
}

/// Saves each epoch that waits in memory.
pub(crate) fn save_all(folder: &Folder) -> Result<()> {
    let all = unsaved::epochs_in(&folder.identity());
    (all.iter().try_for_each(|it| unsaved::save(it))).with_context(|| only_in_memory(folder))
}

fn only_in_memory(folder: &Folder) -> String {
    format!(
        "a later epoch is only in memory, since the station {}",
        cannot_write(folder)
    )
}

/// Erases what a crash while an epoch was erased has left.
pub(crate) fn finish_retiring(folder: &Folder) -> io::Result<()> {
    erase(&folder.identity().join(OUTGOING))
}

fn is_entered(folder: &Folder, epoch: u32) -> bool {
    unsaved::exists(&folder.epoch(epoch).join(ENTERED))
}

fn is_erased(folder: &Folder, epoch: u32) -> bool {
    let keys = fs::read(folder.epoch(epoch).join(KEYS)).map(zeroize::Zeroizing::new);
    keys.is_ok_and(|it| it.iter().all(|&byte| byte == 0))
}

fn lock(folder: &Folder) -> io::Result<File> {
    lock_home(&folder.identity())
}

pub(super) fn lock_home(home: &Path) -> io::Result<File> {
    let handle = File::open(home)?;
    handle.lock().map(|()| handle)
}

fn discard(folder: &Folder, epoch: u32) -> io::Result<()> {
    if unsaved::forget(&folder.epoch(epoch)) {
        return Ok(());
    }
    finish_retiring(folder)?;
    fs::rename(folder.epoch(epoch), folder.identity().join(OUTGOING))?;
    sync(&folder.identity())?;
    finish_retiring(folder)
}

/// Erases what it can of any epochs that were never put in place.
pub(super) fn erase_incoming(home: &Path) {
    let all = entries(home).unwrap_or_default();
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

fn entries(home: &Path) -> io::Result<Vec<(String, PathBuf)>> {
    let mut paths = BTreeSet::from_iter(unsaved::epochs_in(home));
    for entry in fs::read_dir(home)? {
        paths.insert(entry?.path());
    }
    let named = |it: PathBuf| Some((it.file_name()?.to_string_lossy().into(), it));
    Ok(paths.into_iter().filter_map(named).collect())
}

/// In ascending order.
fn numbers(folder: &Folder) -> Result<Vec<u32>> {
    let all = entries(&folder.identity());
    let all = all.with_context(|| format!("cannot read {}", folder.identity().display()))?;
    let number = |(name, _): &(String, _)| name.strip_prefix("epoch-")?.parse().ok();
    let mut numbers = Vec::from_iter(all.iter().filter_map(number));
    numbers.sort_unstable();
    Ok(numbers)
}
