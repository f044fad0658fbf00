//! The files of epochs that were announced while the disk took no write, or had no time. They wait in memory, where
//! this process alone finds them under the paths that they will have.
//!
//! A restart goes back to the last epoch on the disk, and catches up from there. So until an epoch is
//! [saved](super::epochs::save), no earlier one is erased, and the store takes no write in it but with
//! its [announcement](crate::store::Notes::unsaved_epoch).

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use zeroize::Zeroizing;

use crate::folder::{create_private_file, create_private_folder};

/// The content of an epoch's folder, by name.
pub(super) type Files = BTreeMap<String, Zeroizing<Vec<u8>>>;

fn held() -> MutexGuard<'static, BTreeMap<PathBuf, Files>> {
    static HELD: Mutex<BTreeMap<PathBuf, Files>> = Mutex::new(BTreeMap::new());
    HELD.lock().expect("nothing panics under this lock")
}

/// Does `work` on the files of the epoch that `file` is in, with its name, if that is unsaved.
fn with<T>(file: &Path, work: impl FnOnce(&mut Files, &str) -> T) -> Option<T> {
    Some(work(
        held().get_mut(file.parent()?)?,
        file.file_name()?.to_str()?,
    ))
}

pub(super) fn keep(epoch: PathBuf, files: Files) {
    held().insert(epoch, files);
}

pub(super) fn files_of(epoch: &Path) -> Option<Files> {
    held().get(epoch).cloned()
}

/// Returns whether it was unsaved.
pub(super) fn forget(epoch: &Path) -> bool {
    held().remove(epoch).is_some()
}

pub(crate) fn has(epoch: &Path) -> bool {
    held().contains_key(epoch)
}

/// Those of the identity in `home`.
pub(crate) fn epochs_in(home: &Path) -> Vec<PathBuf> {
    Vec::from_iter(
        held()
            .keys()
            .filter(|it| it.parent() == Some(home))
            .cloned(),
    )
}

/// A file of an epoch, saved or not.
pub(super) fn read(file: &Path) -> io::Result<Zeroizing<Vec<u8>>> {
    match with(file, |files, name| files.get(name).cloned()) {
        Some(content) => content.ok_or(ErrorKind::NotFound.into()),
        None => fs::read(file).map(Zeroizing::new),
    }
}

pub(super) fn exists(file: &Path) -> bool {
    with(file, |files, name| files.contains_key(name)).unwrap_or_else(|| file.exists())
}

pub(super) fn remove(file: &Path) -> io::Result<()> {
    with(file, |files, name| files.remove(name)).map_or_else(|| fs::remove_file(file), |_| Ok(()))
}

/// Returns false, and does nothing, if the file's epoch is on the disk.
pub(super) fn write(file: &Path, content: &[u8]) -> bool {
    with(file, |files, name| {
        files.insert(name.into(), content.to_vec().into())
    })
    .is_some()
}

/// Writes `files` to the new folder `path`.
pub(super) fn write_folder(path: &Path, files: &Files) -> io::Result<()> {
    create_private_folder(path)?;
    (files.iter()).try_for_each(|(name, it)| create_private_file(&path.join(name), it).map(drop))
}
