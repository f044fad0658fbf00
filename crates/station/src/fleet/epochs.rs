//! The epochs in one station's folder, and how they get there and go.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::change::{Holdings, Pending, Refusal, Source, Standing};
use quiet_mesh_core::{Catalog, Fleet, Outfit, Serial, StationId};
use quiet_mesh_radio::PublicFleet;

use super::courier::CONFIRMED;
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

/// Start the name of an announcement that the station could not join, once it is committed and before.
const REFUSED: &str = "refused-";
const OFFERED: &str = "offered-";

/// A station's epochs. None is installed, entered or erased by anyone else while this is held.
pub(super) struct Epochs<'a> {
    pub folder: &'a Folder,
    pub in_force: Identity,
    /// In the order of their numbers. Only committed ones are ever several.
    pub waiting: Vec<Identity>,
    /// The later epochs that it has no keys for, in the order of their numbers.
    pub refused: Vec<Refused>,
    _turn: File,
}

pub(super) struct Refused {
    pub bytes: Vec<u8>,
    pub roster: Roster,
    standing: Standing,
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
        announcement: identity.announcement.clone(),
        rest: identity.card.roster.rest,
        rests: identity.card.roster.rests(),
        table_history: identity.card.roster.table_history.clone(),
        has_checked_rows: identity.card.roster.has_checked_rows,
        is_awaited: identity.is_awaited(),
    };
    Ok((outfit, identity.radio_fleet()))
}

/// The roster of the epoch that this folder is in, and of any that is pending.
pub fn epochs_held(folder: &Folder, catalog: &Catalog) -> Result<Vec<Roster>> {
    let epochs = Epochs::lock(folder, catalog)?;
    let pending = epochs.pending().map(|it| it.epoch.serial);
    let pending = epochs.rosters().find(|it| Some(it.serial()) == pending);
    Ok([&epochs.in_force.card.roster]
        .into_iter()
        .chain(pending)
        .cloned()
        .collect())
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
        let refused = refused_in(folder).filter_map(|(_, bytes, standing)| {
            let signed_for = |it: &Identity| Some(it.read_announcement(&bytes).ok()?.0);
            let roster = epochs.all().find_map(signed_for)?;
            let counts = roster.epoch > epochs.in_force.fleet.epoch()
                && epochs.all().all(|it| it.serial() != roster.serial());
            counts.then_some(Refused {
                bytes,
                roster,
                standing,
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

    /// The epoch that is to follow. Of several, it is the one that starts first.
    pub fn pending(&self) -> Option<Pending> {
        let with_keys = (self.waiting.iter()).map(|it| (&it.card.roster, it.standing(), true));
        let without = (self.refused.iter()).map(|it| (&it.roster, it.standing, false));
        let first = with_keys
            .chain(without)
            .min_by_key(|(it, ..)| (it.start().ns, Reverse(it.epoch)));
        first.map(|(roster, standing, has_keys)| roster.pending(standing, has_keys))
    }

    /// The standing that `new` gets here. Only the running station knows which command is `named`.
    pub fn admit(
        &self,
        new: &Roster,
        source: Source,
        named: Option<Serial>,
    ) -> Result<Standing, Refusal> {
        let holdings = Holdings {
            in_force: self.in_force.serial(),
            is_newcomer: self.in_force.is_newcomer(),
            is_unproven: self.in_force.is_unproven(),
            pending: self.pending(),
            named,
        };
        holdings.admit(&new.as_successor(), source)
    }

    /// Keeps the announcement of an epoch that the station cannot join, in the place of any other.
    pub fn keep_refused(
        &self,
        bytes: &[u8],
        roster: &Roster,
        standing: Standing,
    ) -> io::Result<()> {
        // The first that shut the station out says from when it is silent.
        let is_enough = |it: &Refused| match it.standing {
            Standing::Committed => roster.follows(&it.roster),
            Standing::Offered => it.bytes == bytes && standing == Standing::Offered,
        };
        if !self.refused.iter().any(is_enough) {
            self.make_way_for(roster)?;
            replace_file(&refused_path(self.folder, roster.serial(), standing), bytes)?;
        }
        Ok(())
    }

    /// Erases the later epochs, before `new` is put in place, so that no crash leaves two rivals. One that is
    /// committed stays if it is of the same line, and the station plays the two in turn.
    fn make_way_for(&self, new: &Roster) -> io::Result<()> {
        let is_before = |a: &Roster, b: &Roster| b.follows(a) && a.not_before < b.not_before;
        for it in &self.refused {
            if it.standing == Standing::Offered || !is_before(new, &it.roster) {
                let path = refused_path(self.folder, it.roster.serial(), it.standing);
                absent_is_fine(fs::remove_file(path))?;
            }
        }
        let stays = |it: &&Identity| {
            it.standing() == Standing::Committed && is_before(&it.card.roster, new)
        };
        (self.waiting.iter().filter(|it| !stays(it)))
            .try_for_each(|it| discard(self.folder, it.fleet.epoch()))
    }

    /// Has `write` make an epoch, and puts it in the place of any later one once it is whole on the disk.
    pub fn install(
        &self,
        catalog: &Catalog,
        write: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<()> {
        bring_in(self.folder, catalog, write, |new| {
            self.in_force.check_successor(new)?;
            (self
                .make_way_for(&new.card.roster)
                .and_then(|()| put(self.folder, new)))
            .with_context(|| cannot_write(self.folder))
        })
    }

    /// Holds the epoch of `roster` in memory, after the disk has refused its `files`. Returns whether it can.
    pub fn keep_unsaved(&self, roster: &Roster, files: Files, catalog: &Catalog) -> bool {
        let path = self.folder.epoch(roster.epoch);
        if self.make_way_for(roster).is_err() && !self.waiting.is_empty() || path.exists() {
            return false;
        }
        unsaved::keep(path.clone(), files);
        let is_sound =
            Identity::load(&path, catalog).and_then(|it| self.in_force.check_successor(&it));
        is_sound.inspect_err(|_| _ = unsaved::forget(&path)).is_ok()
    }
}

fn refused_path(folder: &Folder, serial: Serial, standing: Standing) -> PathBuf {
    folder.identity().join(match standing {
        Standing::Offered => format!("{OFFERED}{serial}"),
        Standing::Committed => format!("{REFUSED}{serial}"),
    })
}

/// Notes that the pending epoch is committed. After a disk has failed at that, a start waits for its beacon.
pub(crate) fn confirm(folder: &Folder, serial: Serial, epoch: Option<&Identity>) {
    let _turn = lock(folder);
    let [old, new] =
        [Standing::Offered, Standing::Committed].map(|it| refused_path(folder, serial, it));
    match epoch {
        Some(epoch) if epoch.is_on_disk().is_ok_and(|it| it) => epoch.mark(CONFIRMED),
        _ => drop(fs::rename(old, new)),
    }
}

/// Whether there is nothing to load but what is `running`. A load is most of a start's work.
pub(super) fn holds_only(folder: &Folder, running: &Identity) -> bool {
    numbers(folder).is_ok_and(|it| it == [running.fleet.epoch()])
        && refused_in(folder).next().is_none()
}

/// The announcements that the station could not join, whether or not they still count.
pub(super) fn refused_in(folder: &Folder) -> impl Iterator<Item = (PathBuf, Vec<u8>, Standing)> {
    let files = entries(&folder.identity()).unwrap_or_default().into_iter();
    files
        .filter(|(_, path)| path.extension().is_none())
        .filter_map(|(name, path)| {
            let standing = match name {
                _ if name.starts_with(REFUSED) => Standing::Committed,
                _ if name.starts_with(OFFERED) => Standing::Offered,
                _ => return None,
            };
            fs::read(&path).ok().map(|bytes| (path, bytes, standing))
        })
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

/// Puts `epoch` on the disk, if it is not there yet.
pub(crate) fn save(epoch: &Path) -> io::Result<()> {
    let Some(home) = epoch.parent().filter(|_| unsaved::has(epoch)) else {
        return Ok(());
    };
    let _turn = lock_home(home)?;
    let files = unsaved::files_of(epoch);
    // `rekey` may have brought it meanwhile.
    if let Some(files) = files.filter(|_| !epoch.exists()) {
        let incoming = incoming(home)?;
        unsaved::write_folder(&incoming, &files)
            .and_then(|()| files.keys().try_for_each(|it| sync(&incoming.join(it))))
            .and_then(|()| sync(&incoming))
            .and_then(|()| fs::rename(&incoming, epoch))
            .inspect_err(|_| erase_incoming(home))?;
    }
    sync(home)?;
    unsaved::forget(epoch);
    Ok(())
}

/// Where to make an epoch. It has a name of its own, since what another user has left may be out of reach.
fn incoming(home: &Path) -> io::Result<PathBuf> {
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

/// Keeps `epoch` from being replaced while the handle is open. None if it has been already.
pub(crate) fn hold(folder: &Folder, epoch: &Identity) -> io::Result<Option<File>> {
    let turn = lock(folder)?;
    Ok(epoch.is_on_disk()?.then_some(turn))
}

/// Erases every epoch before `running`. After a failure it can be called again.
pub(crate) fn retire_before(folder: &Folder, running: u32) -> Result<()> {
    let saved = save(&folder.epoch(running));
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
    (all.iter().try_for_each(|it| save(it))).with_context(|| only_in_memory(folder))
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

fn lock_home(home: &Path) -> io::Result<File> {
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
fn erase_incoming(home: &Path) {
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
