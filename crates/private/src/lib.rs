//! Whatever holds a tally, a result, an order, a key or a mesh's shape is its owner's alone, whoever
//! made its folder and whatever the umask. Every command makes and checks such files here.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

const KEEPS_NO_MODE: &str = "its file system keeps no permissions: use one that does, such as \
    ext4, or mount it with umask=077";

/// Makes a folder, and those above it. One that is there stays as it is, since it may be shared.
pub fn create_private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Where Linux keeps files in memory. A reboot empties it, and it can be written when no disk can.
pub const MEMORY: &str = "/dev/shm";

/// Makes this user's [`folder_in_memory`].
pub fn create_folder_in_memory(memory: &Path) -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    create_private_folder(&path_in_memory(memory, user))?;
    folder_in_memory(memory, user)
}

/// A `user`'s folder in [`MEMORY`]. Anyone can make a name there, so it fails unless that is the user's alone.
pub fn folder_in_memory(memory: &Path, user: u32) -> io::Result<PathBuf> {
    let path = path_in_memory(memory, user);
    match path.symlink_metadata()? {
        it if it.is_dir() && it.uid() == user && !is_open(&path) => Ok(path),
        _ => Err(ErrorKind::PermissionDenied.into()),
    }
}

fn path_in_memory(memory: &Path, user: u32) -> PathBuf {
    memory.join(format!("quiet-mesh-{user}"))
}

/// Makes a file that only its owner can read, or fails. It never replaces one.
pub fn create_private_file(path: &Path, content: &[u8]) -> io::Result<File> {
    let mut options = File::options();
    let mut file = open_private(path, options.read(true).write(true).create_new(true))?;
    file.write_all(content)?;
    Ok(file)
}

/// Creates or empties a file that only its owner can read.
pub fn create_private(path: &Path) -> io::Result<File> {
    let file = open_private(path, File::options().write(true).create(true))?;
    // A file that is refused keeps what it held.
    if file.metadata()?.len() > 0 {
        file.set_len(0)?;
    }
    Ok(file)
}

/// Opens a file with `options`. Whether it is new or not, no other user can read it afterwards.
pub fn open_private(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    keep_if_private(path, options.mode(0o600).open(path)?, chmod)
}

/// Closes a file or a folder to other users, since copying may have opened it. It may be absent.
pub fn close(path: &Path) -> io::Result<()> {
    close_by(path, chmod)
}

/// Makes the name of `folder` outlast a power cut. A mount point's is on another file system, which may be
/// read-only and take no sync.
pub fn sync_name_of(folder: &Path) -> io::Result<()> {
    let parent = File::open(folder.join(".."))?;
    match parent.metadata()?.dev() == folder.metadata()?.dev() {
        true => parent.sync_all(),
        false => Ok(()),
    }
}

type Chmod = fn(&Path, u32) -> io::Result<()>;

fn chmod(path: &Path, mode: u32) -> io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(mode))
}

/// Whether the file system says that other users have any right to `path`.
fn is_open(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|it| it.mode() & 0o077 != 0)
}

/// Some file systems accept any mode and keep none, so the outcome is read back.
fn close_by(path: &Path, chmod: Chmod) -> io::Result<()> {
    if is_open(path) {
        let name = path.display();
        let refusal =
            |kind, why| io::Error::new(kind, format!("other users can read {name}, and {why}"));
        chmod(path, fs::metadata(path)?.mode() & 0o700).map_err(|it| {
            refusal(
                it.kind(),
                format!("its permissions cannot be changed: {it}"),
            )
        })?;
        if is_open(path) {
            return Err(refusal(ErrorKind::Unsupported, KEEPS_NO_MODE.into()));
        }
        log::warn!("other users could read {name}, and now cannot");
    }
    Ok(())
}

fn keep_if_private(path: &Path, file: File, chmod: Chmod) -> io::Result<File> {
    let found = file.metadata()?;
    // A pipe or a device, such as /dev/stdout, keeps nothing.
    if found.is_file()
        && let Err(refusal) = close_by(path, chmod)
        && is_open(&fs::canonicalize(path)?.with_file_name("."))
    {
        if found.len() == 0 {
            drop(fs::remove_file(path));
        }
        return Err(refusal);
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    const IGNORE_MODE: Chmod = |_, _| Ok(());

    #[test]
    fn a_folder_that_stays_open_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        chmod(folder.path(), 0o777).unwrap();
        let refusal = close_by(folder.path(), IGNORE_MODE).unwrap_err();
        assert!(refusal.to_string().contains(KEEPS_NO_MODE));
        close(folder.path()).unwrap();
        assert!(!is_open(folder.path()));
    }

    #[test]
    fn no_key_is_written_where_others_could_read_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("keys");
        for (folder_mode, file_mode, is_kept) in [
            (0o777, 0o777, false),
            (0o700, 0o777, true),
            (0o777, 0o600, true),
        ] {
            let file = File::create(&path).unwrap();
            chmod(folder.path(), folder_mode).unwrap();
            chmod(&path, file_mode).unwrap();
            assert_eq!(keep_if_private(&path, file, IGNORE_MODE).is_ok(), is_kept);
            assert_eq!(path.exists(), is_kept);
        }
    }

    #[test]
    fn a_file_that_was_there_is_closed_or_refused_and_never_lost() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("store");
        fs::write(&path, "tallies").unwrap();
        chmod(folder.path(), 0o755).unwrap();
        chmod(&path, 0o644).unwrap();
        keep_if_private(&path, File::open(&path).unwrap(), IGNORE_MODE).unwrap_err();
        open_private(&path, File::options().write(true)).unwrap();
        assert!(!is_open(&path) && is_open(folder.path()));
        assert_eq!(fs::read(&path).unwrap(), b"tallies");
    }
}

#[test]
fn a_mount_point_s_parent_need_take_no_sync() {
    // Like squashfs, sysfs has no sync. Linux has another file system mounted on this folder of it.
    let mount_point = Path::new("/sys/fs/cgroup");
    sync_name_of(mount_point).unwrap();
}
