//! The epochs in one station's folder. The earliest is in force, and any later ones wait.

use std::fs;
use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::NextEpoch;
use quiet_mesh_core::Catalog;

use super::identity::KEYS;
use super::{Identity, KeyFile};
use crate::Folder;
use crate::folder::{absent_is_fine, sync};

/// Where an epoch lies while it is being copied in.
const INCOMING: &str = "incoming";

/// Where an epoch lies while it is being erased.
const OUTGOING: &str = "outgoing";

/// The epoch in force.
pub(crate) fn current(folder: &Folder, catalog: &Catalog) -> Result<Identity> {
    folder.check()?;
    let first = numbers(folder)?.into_iter().min();
    let first = first.with_context(|| format!("{} is empty", folder.identity().display()))?;
    Identity::load(&folder.epoch(first), catalog)
}

/// The epoch that is installed to follow `current`.
pub(crate) fn next(
    folder: &Folder,
    current: &Identity,
    catalog: &Catalog,
) -> Result<Option<Identity>> {
    let later = |&epoch: &u32| epoch > current.fleet.epoch();
    let Some(epoch) = numbers(folder)?.into_iter().filter(later).min() else {
        return Ok(None);
    };
    let next = Identity::load(&folder.epoch(epoch), catalog)?;
    check_succession(current, &next)?;
    Ok(Some(next))
}

/// Copies the identity in `from`, a folder that was provisioned for a later epoch, into the
/// same station's `folder`. The station changes to it before that epoch's first run.
pub fn install_epoch(folder: &Folder, from: &Folder, catalog: &Catalog) -> Result<NextEpoch> {
    let (mut last, new) = (current(folder, catalog)?, current(from, catalog)?);
    while let Some(later) = next(folder, &last, catalog)? {
        last = later;
    }
    let epoch = new.fleet.epoch();
    let is_installed = (last.id(), &last.card.key_id) == (new.id(), &new.card.key_id);
    if !is_installed {
        check_succession(&last, &new)?;
        let incoming = folder.identity().join(INCOMING);
        let cannot = || format!("cannot write to {}", folder.identity().display());
        erase(&incoming).with_context(cannot)?;
        (new.copy_to(&incoming))
            .and_then(|()| give_to_owner_of(&folder.identity(), &incoming))
            .and_then(|()| fs::rename(&incoming, folder.epoch(epoch)))
            .and_then(|()| sync(&folder.identity()))
            .with_context(cannot)?;
    }
    let first_run = new.first_run();
    Ok(NextEpoch { epoch, first_run })
}

/// Erases an epoch that has ended, keys first. After a failure it can be called again.
pub(crate) fn retire(folder: &Folder, ended: &Identity) -> io::Result<()> {
    finish_retiring(folder)?;
    absent_is_fine(fs::rename(&ended.path, folder.identity().join(OUTGOING)))?;
    sync(&folder.identity())?;
    finish_retiring(folder)
}

/// Erases what a crash during [`retire`] has left.
pub(crate) fn finish_retiring(folder: &Folder) -> io::Result<()> {
    erase(&folder.identity().join(OUTGOING))
}

fn erase(path: &Path) -> io::Result<()> {
    absent_is_fine(KeyFile::erase(&path.join(KEYS)))?;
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

fn check_succession(old: &Identity, new: &Identity) -> Result<()> {
    let path = new.path.display();
    ensure!(
        new.fleet_id() == old.fleet_id(),
        "{path} belongs to another fleet: provision a new epoch with --after"
    );
    ensure!(
        new.id() == old.id(),
        "{path} is for station {}, but this is station {}",
        new.id(),
        old.id()
    );
    ensure!(
        new.fleet.epoch() > old.fleet.epoch() && new.first_run() > old.first_run(),
        "{path} does not come after epoch {}, which this station has from run {}",
        old.fleet.epoch(),
        old.first_run()
    );
    ensure!(
        new.fleet.fields() == old.fleet.fields(),
        "{path} has other input fields than this station's store"
    );
    Ok(())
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
