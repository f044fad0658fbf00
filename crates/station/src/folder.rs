use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_client::Client;
use quiet_mesh_core::{StationId, StoreError};
use quiet_mesh_private::{close, create_private, open_private, sync_name_of};
pub(crate) use quiet_mesh_private::{create_private_file, create_private_folder};
use quiet_mesh_radio::Spot;
use rayon::prelude::*;

use crate::store::Fault;

/// The operator's record of an epoch, beside the stations' folders.
pub(crate) const ROSTER_FILE: &str = "roster.json";

/// The stations' names by id, beside that record and in each rover's folder. No key depends on it.
pub(crate) const NAMES_FILE: &str = "names.json";

const SPOT_FILE: &str = "stand-in.json";

/// One station's folder. Its identity is kept apart from its state, which may be lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Folder(PathBuf);

/// A running station's hold on its folder.
pub(crate) struct Lock(File);

/// Closing is not enough: a child that another thread is starting has a copy of the handle.
impl Drop for Lock {
    fn drop(&mut self) {
        drop(self.0.unlock());
    }
}

impl Folder {
    /// The folder at `path`.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Folder(path.into())
    }

    /// The folder of station `id` in a fleet that was provisioned into `fleet`.
    pub fn of(fleet: &Path, id: StationId) -> Self {
        Folder(fleet.join(format!("station-{id}")))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// A client of the station that runs here.
    pub fn client(&self) -> Client {
        Client::new(&self.0)
    }

    /// The one file that holds the station's state. A station makes it when it first starts.
    pub fn store(&self) -> PathBuf {
        self.0.join("state/store.redb")
    }

    /// Copies the store to the file `backup`. The station must be down or have no write under
    /// way. The backup of a station that has saved nothing is no file.
    pub fn back_up(&self, backup: &Path) -> io::Result<()> {
        mirror(&self.store(), backup)
    }

    /// Puts a backup in the store's place, and leaves nothing later. The station must be down.
    pub fn roll_back(&self, backup: &Path) -> io::Result<()> {
        self.remove_own_files()?;
        mirror(backup, &self.store())
    }

    /// Removes the store and keeps the identity. The station must be down.
    pub fn wipe(&self) -> io::Result<()> {
        remove_if_present(&self.store())?;
        self.remove_own_files()?;
        remove_if_present(&self.last_run())
    }

    fn remove_own_files(&self) -> io::Result<()> {
        let keys = [self.taken_keys(), self.traces()].into_iter().flatten();
        let mut files = keys.chain([self.log()]);
        files.try_for_each(|file| remove_if_present(&file))
    }

    /// Fails, with what to do instead, unless this is a station's folder.
    pub fn check(&self) -> Result<()> {
        let path = self.0.display();
        fs::read_dir(&self.0).with_context(|| format!("cannot open the folder {path}"))?;
        ensure!(
            !self.0.join(ROSTER_FILE).exists() || self.identity().exists(),
            "{path} holds a whole fleet: name one station's folder in it"
        );
        ensure!(
            self.identity().is_dir(),
            "{path} is not a station's folder: it has no `identity`. `quiet-mesh provision` makes one"
        );
        Ok(())
    }

    /// Says what to do about a store that does not open. Only a damaged one is to be moved.
    pub(crate) fn unusable_store(&self, error: StoreError) -> anyhow::Error {
        let advice = match &error {
            StoreError::Format(_) => " with this version of the program",
            StoreError::Foreign(_) => " (put this station's own store there, or move it away)",
            _ => "",
        };
        let cause = Fault::behind(&error).map_or(error.into(), anyhow::Error::from);
        let store = self.store();
        cause.context(format!("cannot use {}{advice}", store.display()))
    }

    /// Notes where the stand-in has this new hardware, for a channel whose scenario is older.
    pub fn keep_spot(&self, spot: Spot) -> io::Result<()> {
        replace_file(&self.0.join(SPOT_FILE), &serde_json::to_vec(&spot)?)
    }

    /// What [`Self::keep_spot`] has noted.
    pub fn spot(&self) -> Option<Spot> {
        serde_json::from_slice(&fs::read(self.0.join(SPOT_FILE)).ok()?).ok()
    }

    /// Keeps any other station out for as long as the handle is open. The kernel drops the lock
    /// with the process, so none is ever stale.
    pub(crate) fn lock(&self) -> Result<Lock> {
        self.hold(File::open(&self.0)?)
    }

    /// The same for the folder of `--api`. Other users can open that, and so could lock it.
    pub(crate) fn lock_shared_api(&self) -> Result<Lock> {
        let path = self.0.join(quiet_mesh_client::API_LOCK);
        ensure!(
            !self.identity().is_dir(),
            "{} is a station's folder: give --api another",
            self.0.display()
        );
        let handle = open_private(&path, File::options().write(true).create(true));
        self.hold(handle.with_context(|| format!("cannot open {}", path.display()))?)
    }

    /// Whether a station runs here. It takes no lock, since that could keep one from starting.
    pub fn is_in_use(&self) -> bool {
        let is_listed = |it: fs::Metadata| {
            let (inode, locks) = (format!(":{} ", it.ino()), fs::read_to_string("/proc/locks"));
            locks.is_ok_and(|all| {
                all.lines()
                    .any(|it| it.contains("FLOCK") && it.contains(&inode))
            })
        };
        self.0.metadata().is_ok_and(is_listed)
    }

    fn hold(&self, handle: File) -> Result<Lock> {
        match handle.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("a station is already running in {}", self.0.display())
            }
            locked => locked.with_context(|| format!("cannot lock {}", self.0.display()))?,
        }
        Ok(Lock(handle))
    }

    /// The identity, the state and all that is in them. Any of it may be a link or a mount.
    pub(crate) fn parts(&self) -> Vec<PathBuf> {
        let within = |folders: &[PathBuf]| -> Vec<PathBuf> {
            let entries = folders.iter().flat_map(fs::read_dir).flatten().flatten();
            entries.map(|it| it.path()).collect()
        };
        let tops = vec![self.identity(), self.0.join("state")];
        let entries = within(&tops);
        let epochs_files = within(&entries);
        [tops, entries, epochs_files].concat()
    }

    /// Closes the folder to other users, with what it links to, since copying may have opened them.
    pub(crate) fn make_private(&self) -> io::Result<()> {
        let is_entrance =
            |it: &&PathBuf| it.parent() == self.identity().parent() || it.is_symlink();
        (self.parts().iter().filter(is_entrance)).try_for_each(|path| close(path))?;
        // Its owner may have let others pass, to a folder of `--api` in it. Or it may be another user's, as
        // a mounted volume often is.
        let is_open_to_all = fs::metadata(&self.0)?.mode() & 0o006 != 0;
        drop(is_open_to_all.then(|| close(&self.0)));
        if fs::metadata(&self.0)?.mode() & 0o077 != 0 {
            for name in [NAMES_FILE, SPOT_FILE, "gateway"] {
                close(&self.0.join(name))?;
            }
        }
        Ok(())
    }

    /// A number that a copy of the folder does not have, unless the whole disk was copied: when its
    /// identity was made, or where the file system does not say, its inode.
    pub(crate) fn birth(&self) -> io::Result<u64> {
        let identity = fs::metadata(self.identity())?;
        let made = identity
            .created()
            .ok()
            .and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Ok(made.map_or(identity.ino(), |it| it.as_nanos() as u64))
    }

    pub(crate) fn socket(&self) -> PathBuf {
        self.0.join(quiet_mesh_client::SOCKET)
    }

    pub(crate) fn last_run(&self) -> PathBuf {
        self.0.join("state/last-run")
    }

    /// The log lies with the identity, which is never put back from a backup.
    pub(crate) fn log(&self) -> PathBuf {
        self.identity().join("own-entry")
    }

    /// So does a fixed station's copy of its link estimates.
    pub(crate) fn link_estimates(&self) -> PathBuf {
        self.identity().join("gauges")
    }

    /// Writes that in place, which a full disk allows, and with no sync, for which an outcome would wait.
    pub(crate) fn keep_link_estimates(&self, copy: &[u8]) -> io::Result<()> {
        overwrite(&self.link_estimates(), copy)
    }

    /// What a rover's log [leaves outside itself](crate::key_list): its last write's trace, and its keys.
    pub(crate) fn traces(&self) -> [PathBuf; 2] {
        ["log-trace", "key-list"].map(|name| self.identity().join(name))
    }

    /// The files of keys that the converter reads, the older first.
    pub(crate) fn taken_keys(&self) -> [PathBuf; 2] {
        ["taken-keys.old", "taken-keys"].map(|name| self.identity().join(name))
    }

    pub(crate) fn identity(&self) -> PathBuf {
        self.0.join("identity")
    }

    pub(crate) fn epoch(&self, epoch: u32) -> PathBuf {
        self.identity().join(format!("epoch-{epoch}"))
    }

    /// Names the boot of the computer that made the folder.
    pub(crate) fn made_in(&self) -> PathBuf {
        self.identity().join("made-in")
    }

    /// Present until the station first starts. Only it can tell a new station from a wiped one.
    pub(crate) fn never_started(&self) -> PathBuf {
        self.identity().join("never-started")
    }
}

pub(crate) fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = open_private(path, File::options().write(true).create(true))?;
    file.write_all_at(bytes, 0)?;
    file.set_len(bytes.len() as u64)
}

fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    if !from.try_exists()? {
        return remove_if_present(to);
    }
    to.parent().map_or(Ok(()), create_private_folder)?;
    io::copy(&mut File::open(from)?, &mut create_private(to)?).map(drop)
}

pub(crate) fn remove_if_present(file: &Path) -> io::Result<()> {
    absent_is_fine(fs::remove_file(file))
}

pub(crate) fn absent_is_fine(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Puts `content` in the file at `path`, whole or not at all, for the owner of its folder.
pub(crate) fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let (home, new) = (path.with_file_name("."), path.with_extension("new"));
    remove_if_present(&new)?;
    let file = create_private_file(&new, content)?;
    give_to_owner_of(&home, &new)?;
    file.sync_all()?;
    fs::rename(&new, path)?;
    sync(&home)
}

/// What root installs must be of use to the user whom the station runs as.
pub(crate) fn give_to_owner_of(model: &Path, path: &Path) -> io::Result<()> {
    let owner = Some(fs::metadata(model)?.uid());
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| lchown(entry?.path(), owner, None))?;
    }
    lchown(path, owner, None)
}

/// Makes a file's bytes or a folder's entries survive a power cut.
pub(crate) fn sync(path: &Path) -> io::Result<()> {
    File::open(Path::new(".").join(path))?.sync_all()
}

/// Syncs everything in a new folder. Syncs that wait together share the disk's flushes, while one
/// sync of the whole file system would wait for every other program's writes too.
pub fn sync_tree(root: &Path) -> Result<()> {
    fn below(path: &Path) -> io::Result<()> {
        if path.is_dir() {
            let entries: Vec<_> = fs::read_dir(path)?.collect();
            (entries.into_par_iter()).try_for_each(|entry| below(&entry?.path()))?;
        }
        sync(path)
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(32).build()?;
    pool.install(|| below(root))?;
    Ok(sync_name_of(root)?)
}

#[test]
fn a_copy_of_its_handle_does_not_keep_a_folder_locked() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::new(dir.path());
    let lock = folder.lock().unwrap();
    let _inherited = lock.0.try_clone().unwrap();
    assert!(folder.lock().is_err());
    drop(lock);
    assert!(folder.lock().is_ok());
}
