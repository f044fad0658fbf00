use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quiet_mesh_radio::with_short_path;
use tokio::net::{UnixListener, UnixSocket};

use crate::Folder;

/// The kernel cuts this to its own limit.
const BACKLOG: u32 = u16::MAX as u32;

/// A socket of the API. Its mode says who may connect.
pub(super) struct Listener {
    pub socket: UnixListener,
    pub path: PathBuf,
    _lock: Option<File>,
}

impl Listener {
    /// For the station's own user. The caller holds the folder's lock.
    pub fn private(folder: &Folder) -> Result<Self> {
        Self::bind(folder.socket(), 0o600, None)
    }

    /// For the socket's group too.
    pub fn shared(path: &Path) -> Result<Self> {
        let cannot = || format!("cannot make the folder {}", path.display());
        fs::create_dir_all(path).with_context(cannot)?;
        let folder = Folder::new(path);
        Self::bind(folder.socket(), 0o660, Some(folder.lock()?))
    }

    /// The lock shows that any socket at `path` is stale.
    fn bind(path: PathBuf, mode: u32, lock: Option<File>) -> Result<Self> {
        let bind = || -> io::Result<UnixListener> {
            if fs::symlink_metadata(&path).is_ok_and(|found| found.file_type().is_socket()) {
                fs::remove_file(&path)?;
            }
            let socket = UnixSocket::new_stream()?;
            with_short_path(&path, |path| socket.bind(path))?;
            // Nobody can connect before the socket listens.
            fs::set_permissions(&path, Permissions::from_mode(mode))?;
            socket.listen(BACKLOG)
        };
        Ok(Listener {
            socket: bind().with_context(|| format!("cannot listen on {}", path.display()))?,
            path,
            _lock: lock,
        })
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        // The next start removes a socket that is left.
        let _ = fs::remove_file(&self.path);
    }
}
