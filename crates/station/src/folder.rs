use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use quiet_mesh_client::Client;
use quiet_mesh_core::StationId;

/// One station's folder. Its identity is kept apart from its state, which may be lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Folder(PathBuf);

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

    /// The one file that holds the station's state. It is absent until the first write.
    pub fn store(&self) -> PathBuf {
        self.0.join("state/store.redb")
    }

    /// Copies the store to the file `backup`. The station must be down or have no write under
    /// way. The backup of a station that has saved nothing is no file.
    pub fn back_up(&self, backup: &Path) -> io::Result<()> {
        mirror(&self.store(), backup)
    }

    /// Puts a backup in the store's place. The station must be down.
    pub fn roll_back(&self, backup: &Path) -> io::Result<()> {
        mirror(backup, &self.store())
    }

    /// Removes the store and keeps the identity. The station must be down.
    pub fn wipe(&self) -> io::Result<()> {
        remove_if_present(&self.store())
    }

    pub(crate) fn identity(&self) -> PathBuf {
        self.0.join("identity")
    }

    pub(crate) fn epoch(&self, epoch: u32) -> PathBuf {
        self.identity().join(format!("epoch-{epoch}"))
    }

    /// Present until the station first starts. Only it can tell a new station from a wiped one.
    pub(crate) fn never_started(&self) -> PathBuf {
        self.identity().join("never-started")
    }
}

fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    if !from.try_exists()? {
        return remove_if_present(to);
    }
    to.parent().map_or(Ok(()), create_private_folder)?;
    fs::copy(from, to).map(drop)
}

pub(crate) fn remove_if_present(file: &Path) -> io::Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

pub(crate) fn create_private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Makes a file that only its owner can read. It never replaces one.
pub(crate) fn create_private_file(path: &Path, content: &[u8]) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create_new(true).mode(0o600);
    let mut file = options.open(path)?;
    file.write_all(content)?;
    Ok(file)
}
