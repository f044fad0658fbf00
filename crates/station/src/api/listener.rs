use std::cell::RefCell;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::task::{Context, Poll};

use anyhow::{Context as _, Result};
use quiet_mesh_client::spare_socket;
use quiet_mesh_private::{MEMORY, create_folder_in_memory};
use quiet_mesh_radio::with_short_path;
use tokio::net::{UnixListener, UnixSocket, UnixStream};

use crate::folder::{Folder, Lock};

/// The kernel cuts this to its own limit.
const BACKLOG: u32 = u16::MAX as u32;

/// A socket of the API, which is made again if it is removed.
pub(super) struct Listener {
    folder: Folder,
    /// Whether the socket's group may connect too.
    is_shared: bool,
    bound: RefCell<Result<Bound>>,
    /// What clients turn to if the folder could hold no socket at the start.
    spare: Option<(UnixListener, PathBuf)>,
}

struct Bound {
    socket: UnixListener,
    _lock: Option<Lock>,
}

impl Listener {
    /// For the station's own user. The caller holds the folder's lock. A disk that is read-only or
    /// full must not keep the station from starting.
    pub fn private(folder: &Folder) -> Result<Self> {
        let is_bad_disk = |error: &anyhow::Error| {
            let kind = error.downcast_ref().map(io::Error::kind);
            matches!(
                kind,
                Some(ErrorKind::ReadOnlyFilesystem | ErrorKind::StorageFull)
            )
        };
        let bound = match bind(folder, false) {
            Err(error) if !is_bad_disk(&error) => return Err(error),
            bound => bound,
        };
        Ok(Listener {
            folder: folder.clone(),
            is_shared: false,
            spare: bound.is_err().then(|| bind_spare(folder).ok()).flatten(),
            bound: RefCell::new(bound),
        })
    }

    pub fn shared(path: &Path) -> Result<Self> {
        let folder = Folder::new(path);
        Ok(Listener {
            bound: RefCell::new(Ok(bind(&folder, true)?)),
            folder,
            is_shared: true,
            spare: None,
        })
    }

    pub fn poll_accept(&self, context: &mut Context) -> Poll<io::Result<UnixStream>> {
        if let Some((spare, _)) = &self.spare
            && let Poll::Ready(accepted) = spare.poll_accept(context)
        {
            return Poll::Ready(accepted.map(|it| it.0));
        }
        match &*self.bound.borrow() {
            Ok(bound) => bound.socket.poll_accept(context).map_ok(|it| it.0),
            Err(_) => Poll::Pending,
        }
    }

    /// Makes the socket if it is not there. Returns whether it has.
    pub fn mend(&self) -> bool {
        let mut bound = self.bound.borrow_mut();
        if bound.is_err() || self.path().try_exists().is_ok_and(|exists| !exists) {
            // The folder's lock is let go first.
            *bound = Err(anyhow::anyhow!("it was removed"));
            *bound = bind(&self.folder, self.is_shared);
            return bound.is_ok();
        }
        false
    }

    /// Why clients cannot connect.
    pub fn fault(&self) -> Option<String> {
        (self.bound.borrow().as_ref().err())
            .filter(|_| !self.spare.as_ref().is_some_and(|it| it.1.exists()))
            .map(|error| format!("clients cannot connect: {error:#}"))
    }

    fn path(&self) -> PathBuf {
        self.folder.socket()
    }
}

/// The folder's lock shows that any socket there is stale.
fn bind(folder: &Folder, is_shared: bool) -> Result<Bound> {
    let lock = || {
        let cannot = || format!("cannot make the folder {}", folder.path().display());
        create_shared_folder(folder.path()).with_context(cannot)?;
        folder.lock_shared_api()
    };
    let (path, lock) = (folder.socket(), is_shared.then(lock).transpose()?);
    Ok(Bound {
        socket: listen(&path, is_shared)
            .with_context(|| format!("cannot listen on {}", path.display()))?,
        _lock: lock,
    })
}

fn bind_spare(folder: &Folder) -> io::Result<(UnixListener, PathBuf)> {
    let name = spare_socket(&folder.path().metadata()?);
    let path = create_folder_in_memory(MEMORY.as_ref())?.join(name);
    Ok((listen(&path, false)?, path))
}

fn listen(path: &Path, is_shared: bool) -> io::Result<UnixListener> {
    // A client takes a socket that it may not use for a final refusal, so the name comes last.
    let unready = path.with_extension("new");
    for stale in [path, &unready] {
        if fs::symlink_metadata(stale).is_ok_and(|found| found.file_type().is_socket()) {
            fs::remove_file(stale)?;
        }
    }
    if path.symlink_metadata().is_ok() {
        return Err(ErrorKind::AddrInUse.into());
    }
    let socket = UnixSocket::new_stream()?;
    with_short_path(&unready, |path| socket.bind(path))?;
    // Nobody can connect before the socket listens.
    let mode = if is_shared { 0o660 } else { 0o600 };
    fs::set_permissions(&unready, Permissions::from_mode(mode))?;
    let listener = socket.listen(BACKLOG)?;
    fs::rename(&unready, path)?;
    Ok(listener)
}

/// Makes each missing folder so that the group can pass, whatever the umask.
fn create_shared_folder(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|it| *it != "" && !it.exists());
    let missing = Vec::from_iter(missing.filter(|it| it.file_name().is_some()));
    fs::create_dir_all(path)?;
    missing.into_iter().try_for_each(|it| {
        // A set-group-ID bit that it has inherited chooses the socket's group.
        let inherited = fs::metadata(it)?.permissions().mode() & 0o2000;
        fs::set_permissions(it, Permissions::from_mode(inherited | 0o750))
    })
}

impl Drop for Listener {
    fn drop(&mut self) {
        drop(self.spare.take().map(|it| fs::remove_file(it.1)));
        if self.bound.get_mut().is_ok() {
            // The next start removes a socket that is left.
            let _ = fs::remove_file(self.path());
        }
    }
}

#[test]
fn a_client_reaches_the_spare_socket_of_its_own_folder_alone() {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()
        .unwrap();
    let _entered = runtime.enter();
    let scratch = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [own, other] = scratch.each_ref().map(|it| Folder::new(it.path()));
    let listener = Listener {
        spare: Some(bind_spare(&own).unwrap()),
        folder: own.clone(),
        is_shared: false,
        bound: RefCell::new(Err(anyhow::anyhow!("it is read-only"))),
    };
    let call = |folder: &Folder| quiet_mesh_client::Client::new(folder.path()).begin_status();
    assert!(call(&own).is_ok() && call(&other).is_err() && listener.fault().is_none());
    runtime
        .block_on(std::future::poll_fn(|it| listener.poll_accept(it)))
        .unwrap();
}

#[test]
fn a_socket_has_its_name_only_once_its_group_can_use_it() {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()
        .unwrap();
    let (_entered, folder) = (runtime.enter(), tempfile::tempdir().unwrap());
    let (path, is_over) = (folder.path().join("api.sock"), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                let mode = path.metadata().map(|it| it.permissions().mode() & 0o777);
                assert_eq!(mode.unwrap_or(0o660), 0o660);
            }
        });
        let listened = (0..2000).try_for_each(|_| listen(&path, true).map(drop));
        is_over.store(true, SeqCst);
        listened.unwrap();
    });
}
