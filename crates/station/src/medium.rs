//! Whether what is synced in a folder outlives a reboot.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Result, bail};
use procfs::process::{MountInfo, Process};
use rustix::fs::{AtFlags, CWD, StatxFlags, major, minor, statfs, statx};

use crate::Folder;

/// Names a folder whose stations are only tried out, and so may be in memory. A relative one is
/// within the system's temporary folder.
pub const SCRATCH_VARIABLE: &str = "QUIET_MESH_SCRATCH";

/// The `f_type` of each file system that has no device.
const IN_MEMORY: [(u32, &str); 2] = [(0x0102_1994, "tmpfs"), (0x8584_58f6, "ramfs")];

/// The size that only tmpfs gives an empty folder.
const EMPTY_ON_TMPFS: u64 = 40;

/// Links, overlays and devices are followed this far, since they may lead round in a circle.
const MAX_LAYERS: u32 = 8;

impl Folder {
    /// Whether this station is only tried out.
    pub fn is_scratch(&self) -> bool {
        let scratch = env::var_os(SCRATCH_VARIABLE).filter(|it| !it.is_empty());
        let scratch = scratch.and_then(|it| env::temp_dir().join(it).canonicalize().ok());
        (scratch.zip(self.path().canonicalize().ok())).is_some_and(|(it, own)| own.starts_with(it))
    }

    /// A reboot would otherwise undo inputs, votes and the erasure of keys, and nothing would show it.
    pub(crate) fn check_lasts(&self) -> Result<()> {
        self.check_paths_last(&self.parts())
    }

    /// The same for any `paths` that hold what is saved for this station.
    pub fn check_paths_last(&self, paths: &[PathBuf]) -> Result<()> {
        for path in paths.iter().filter(|_| !self.is_scratch()) {
            if let Some(medium) = volatile_medium(path, MAX_LAYERS) {
                bail!(
                    "{} is on {medium}, so a reboot would lose what the station has called saved: \
                     put it on a disk. Only to try a station out, set {SCRATCH_VARIABLE} to its \
                     folder's full path",
                    path.display()
                );
            }
        }
        Ok(())
    }
}

/// What `path` is on or would be made on, if that is known not to last.
fn volatile_medium(path: &Path, layers: u32) -> Option<String> {
    let layers = layers.checked_sub(1)?;
    let Ok(found) = fs::metadata(path) else {
        let parent = path.parent()?;
        let target = fs::read_link(path).map_or(parent.into(), |it| parent.join(it));
        return volatile_medium(&target, layers);
    };
    let kind = statfs(path).ok()?.f_type as u32;
    if let Some((_, name)) = IN_MEMORY.iter().find(|it| it.0 == kind) {
        return Some(format!("{name}, which is in memory"));
    }
    let on_device = |it| volatile_device(&device_folder(it), layers);
    on_device(found.dev()).or_else(|| match mount_of(path)? {
        mount if mount.fs_type == "overlay" => volatile_overlay(path, &mount, layers),
        // Btrfs gives its files a device of its own.
        mount => on_device(fs::metadata(mount.mount_source?).ok()?.rdev()),
    })
}

fn mount_of(path: &Path) -> Option<MountInfo> {
    let found = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
    let mut mounts = Process::myself().ok()?.mountinfo().ok()?.into_iter();
    mounts.find(|it| it.mnt_id as u64 == found.stx_mnt_id)
}

fn volatile_overlay(path: &Path, mount: &MountInfo, layers: u32) -> Option<String> {
    let option = |name| mount.super_options.get(name);
    if option("volatile").is_some() || option("fsync") == Some(&Some("volatile".into())) {
        return Some("an overlay that is mounted `volatile`, and so never syncs".into());
    }
    let upper = option("upperdir")?.as_ref()?.replace(r"\040", " ");
    // An overlay reports its upper layer's size. In a container, or after a change of root, that
    // layer's path leads nowhere, or to something else.
    let blocks = statfs(path).ok()?.f_blocks;
    let medium = match statfs(&upper).is_ok_and(|it| it.f_blocks == blocks) {
        true => volatile_medium(upper.as_ref(), layers),
        false => None,
    };
    let is_in_memory = || blocks == 0 || makes_folders_as_tmpfs(path);
    let medium = medium.or_else(|| is_in_memory().then(|| "a file system in memory".into()))?;
    Some(format!("an overlay that writes to {medium}"))
}

fn makes_folders_as_tmpfs(folder: &Path) -> bool {
    let probe = folder.join(".probe");
    // One that a crash has left serves as well.
    drop(fs::create_dir(&probe));
    let made = fs::metadata(&probe);
    drop(fs::remove_dir(&probe));
    made.is_ok_and(|it| it.len() == EMPTY_ON_TMPFS && it.blocks() == 0)
}

fn device_folder(device: u64) -> PathBuf {
    format!("/sys/dev/block/{}:{}", major(device), minor(device)).into()
}

/// The same for the block device that has this `folder` in sysfs, and for all that it is built on.
fn volatile_device(folder: &Path, layers: u32) -> Option<String> {
    let (layers, mut folder) = (layers.checked_sub(1)?, folder.canonicalize().ok()?);
    if folder.join("partition").exists() {
        folder.pop();
    }
    let name = folder.file_name()?.to_str()?;
    if ["ram", "zram"].contains(&name.trim_end_matches(|it: char| it.is_ascii_digit())) {
        return Some(format!("/dev/{name}, which is in memory"));
    }
    if let Ok(file) = fs::read_to_string(folder.join("loop/backing_file")) {
        let medium = volatile_medium(file.trim_end().as_ref(), layers)?;
        return Some(format!("an image on {medium}"));
    }
    let mut members = fs::read_dir(folder.join("slaves")).ok()?.flatten();
    members.find_map(|it| volatile_device(&it.path(), layers))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// It is tmpfs on any Linux, and in containers.
    const MEMORY: &str = "/dev/shm";

    #[test]
    fn a_device_is_in_memory_if_anything_that_it_is_built_on_is() {
        let sysfs = tempfile::tempdir().unwrap();
        let at = |name: &str| sysfs.path().join(name);
        let folders = "zram0 ram1/ram1p1/partition mmcblk0/mmcblk0p2/partition loop0/loop dm-0/slaves dm-1/slaves";
        (folders.split(' ')).for_each(|it| fs::create_dir_all(at(it)).unwrap());
        fs::write(at("loop0/loop/backing_file"), format!("{MEMORY}/image\n")).unwrap();
        symlink(at("ram1/ram1p1"), at("dm-0/slaves/ram1p1")).unwrap();
        symlink(at("mmcblk0/mmcblk0p2"), at("dm-1/slaves/mmcblk0p2")).unwrap();
        let is_volatile = |name| volatile_device(&at(name), MAX_LAYERS).is_some();
        assert_eq!(
            ["zram0", "ram1/ram1p1", "loop0", "dm-0"].map(is_volatile),
            [true; 4]
        );
        assert_eq!(["mmcblk0/mmcblk0p2", "dm-1"].map(is_volatile), [false; 2]);
    }

    #[test]
    fn an_overlay_is_in_memory_if_its_upper_layer_is_whether_or_not_that_can_be_seen() {
        let folder = tempfile::tempdir_in(MEMORY).unwrap();
        let medium = |path: &Path, options: &str| {
            let line = format!("30 1 0:50 / / rw - overlay overlay rw,lowerdir=/ro,{options}");
            volatile_overlay(path, &MountInfo::from_line(&line).unwrap(), MAX_LAYERS)
        };
        let seen = medium(folder.path(), &format!("upperdir={MEMORY}"));
        assert!(seen.unwrap().contains("tmpfs"));
        assert!(medium(folder.path(), "upperdir=/gone").is_some());
        assert!(medium(folder.path(), "fsync=volatile").is_some());
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
        assert!(!makes_folders_as_tmpfs("/proc".as_ref()));
    }
}
