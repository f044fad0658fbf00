use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::PathBuf;

use anyhow::{Context, Result};
use mio::net::{UnixListener, UnixStream};
use mio::{Interest, Registry, Token};
use quiet_mesh_radio::with_short_path;
use rustix::net::sockopt::socket_peercred;

use crate::Folder;

/// The API's socket. Only the folder's owner, the station's own user and root get through.
pub(super) struct Listener {
    socket: UnixListener,
    path: PathBuf,
    users: [u32; 3],
}

impl Listener {
    /// The caller holds the folder's lock, which shows that any socket there is stale.
    pub fn bind(folder: &Folder, registry: &Registry, token: Token) -> Result<Self> {
        let path = folder.socket();
        let bind = || -> io::Result<UnixListener> {
            if fs::symlink_metadata(&path).is_ok_and(|found| found.file_type().is_socket()) {
                fs::remove_file(&path)?;
            }
            let mut socket = with_short_path(&path, |path| UnixListener::bind(path))?;
            fs::set_permissions(&path, Permissions::from_mode(0o600))?;
            registry.register(&mut socket, token, Interest::READABLE)?;
            Ok(socket)
        };
        let owner = fs::metadata(folder.path())?.uid();
        Ok(Listener {
            socket: bind().with_context(|| format!("cannot listen on {}", path.display()))?,
            users: [owner, rustix::process::geteuid().as_raw(), 0],
            path,
        })
    }

    /// The next client, if one is waiting. The socket's mode comes just after its binding, so each
    /// client's user is checked as well.
    pub fn accept(&self) -> io::Result<Option<UnixStream>> {
        loop {
            let (stream, _) = match self.socket.accept() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                accepted => accepted?,
            };
            if socket_peercred(&stream).is_ok_and(|peer| self.users.contains(&peer.uid.as_raw())) {
                return Ok(Some(stream));
            }
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        // The next start removes a socket that is left.
        let _ = fs::remove_file(&self.path);
    }
}
