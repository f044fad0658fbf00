//! Whether what is synced in a folder outlives a reboot.

use std::io::Write;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Result, bail};
use procfs::process::{FDTarget, MountInfo, Process, all_processes};
use quiet_mesh_private::create_private;
use rustix::fs::{AtFlags, CWD, StatxFlags, major, minor, statfs, statx};

use crate::Folder;

/// Names a folder whose stations are only tried out, and so may be in memory. A relative one is
/// within the system's temporary folder.
pub const SCRATCH_VARIABLE: &str = "QUIET_MESH_SCRATCH";

/// Names a folder whose syncs the operator vouches for, where the station cannot see what keeps them.
const VOUCHED_VARIABLE: &str = "QUIET_MESH_SYNCS_LAST";

/// File systems whose files another machine keeps, perhaps in its memory.
const REMOTE: [&str; 11] = [
    "9p", "afs", "ceph", "cifs", "lustre", "nfs", "nfs4", "prl_fs", "smb3", "vboxsf", "virtiofs",
];

/// The `f_type` of each file system that has no device.
const IN_MEMORY: [(u32, &str); 2] = [(0x0102_1994, "tmpfs"), (0x8584_58f6, "ramfs")];

/// What only tmpfs adds to a folder's size for a name of one letter.
const ENTRY_ON_TMPFS: u64 = 20;

/// The options with which fuse-overlayfs ignores syncs.
const NO_SYNCS: [&str; 2] = ["volatile", "fsync=0"];

const NEVER_SYNCS: &str = "an overlay that is mounted `volatile`, and so never syncs";

const FUSE_OVERLAY: &str = "fuse.fuse-overlayfs";

/// How rootless containers and Docker Desktop pass writes on to their host.
const OF_CONTAINERS: [&str; 2] = [FUSE_OVERLAY, "fuse.grpcfuse"];

/// The place of that counter in a block device's `stat`.
const SECTORS_WRITTEN: usize = 6;

/// How much a write has that looks for its device, and how many there are.
const PROBE_SECTORS: usize = 128;
const PROBES: u32 = 4;

const PROBE_FILE: &str = ".probe-file";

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

    /// What a `copy` of this station's data would be on, if a reboot would lose it.
    pub fn volatile_medium_of(&self, copy: &Path) -> Option<String> {
        volatile_medium(copy, MAX_LAYERS).filter(|_| !self.is_scratch())
    }

    /// Fails unless a reboot keeps these `paths`, which hold what is saved for this station.
    pub fn check_paths_last(&self, paths: &[PathBuf]) -> Result<()> {
        if self.is_scratch() {
            return Ok(());
        }
        let vouched = env::var_os(VOUCHED_VARIABLE).and_then(|it| fs::canonicalize(it).ok());
        for path in paths {
            if let Some(medium) = volatile_medium(path, MAX_LAYERS) {
                bail!(
                    "{} is on {medium}, so a reboot would lose what the station has called saved: \
                     put it on a disk. Only to try a station out, set {SCRATCH_VARIABLE} to its \
                     folder's full path",
                    path.display()
                );
            }
            let Some(found) = path
                .ancestors()
                .find_map(|it| Path::new(".").join(it).canonicalize().ok())
            else {
                continue;
            };
            let is_vouched = vouched.as_ref().is_some_and(|it| found.starts_with(it));
            let mount = mount_of(&found).filter(|it| !is_vouched && hides_its_disk(&found, it));
            if let Some(mount) = mount {
                bail!(
                    "{} is on {}, which may keep in memory what the station has called saved: put it \
                     on a disk of this machine. If you know that a sync there outlasts a power cut, \
                     set {VOUCHED_VARIABLE}={}",
                    path.display(),
                    mount.fs_type,
                    mount.mount_point.display()
                );
            }
        }
        Ok(())
    }
}

/// Whether nothing on this machine shows what becomes of a sync at `path`.
fn hides_its_disk(path: &Path, mount: &MountInfo) -> bool {
    match &*mount.fs_type {
        FUSE_OVERLAY => path.is_dir() && programs_serving(path).is_some_and(|it| it.is_empty()),
        kind => REMOTE.contains(&kind) || OF_CONTAINERS.contains(&kind),
    }
}

/// What `path` is on or would be made on, if that is known not to last, or is a program that does not say.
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
        mount if mount.fs_type.split('.').next() == Some("fuse") => {
            volatile_program(path, &mount, layers)
        }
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
        return Some(NEVER_SYNCS.into());
    }
    let upper = option("upperdir")?.as_ref()?.replace(r"\040", " ");
    // An overlay reports its upper layer's size. In a container, or after a change of root, that
    // layer's path leads nowhere, or to something else.
    let blocks = statfs(path).ok()?.f_blocks;
    let medium = match statfs(&upper).is_ok_and(|it| it.f_blocks == blocks) {
        true => volatile_medium(upper.as_ref(), layers),
        false => None,
    };
    let medium = medium.or_else(|| volatile_hidden_layer(path, layers))?;
    Some(format!("an overlay that writes to {medium}"))
}

/// A program behind FUSE may keep its files anywhere. It is trusted only as far as what it names as its source.
fn volatile_program(path: &Path, mount: &MountInfo, layers: u32) -> Option<String> {
    if mount.fs_type == FUSE_OVERLAY && is_served_without_syncs(path) {
        return Some(NEVER_SYNCS.into());
    }
    let source = mount.mount_source.as_deref().map(Path::new);
    let is_elsewhere = |it: &&Path| it.is_absolute() && !it.starts_with(&mount.mount_point);
    let source = source
        .filter(is_elsewhere)
        .and_then(|it| Some((it, fs::metadata(it).ok()?)));
    let medium = match source {
        _ if OF_CONTAINERS.contains(&&*mount.fs_type) => volatile_hidden_layer(path, layers)?,
        Some((_, it)) if it.file_type().is_block_device() => {
            volatile_device(&device_folder(it.rdev()), layers)?
        }
        Some((source, it)) if it.is_dir() || it.is_file() => volatile_medium(source, layers)?,
        _ => "no disk that it names".into(),
    };
    Some(format!("a FUSE file system that writes to {medium}"))
}

/// What shows through of a layer that has no path.
fn volatile_hidden_layer(folder: &Path, layers: u32) -> Option<String> {
    if statfs(folder).ok()?.f_blocks == 0 || makes_folders_as_tmpfs(folder) {
        return Some("a file system in memory".into());
    }
    volatile_taker("/sys/block".as_ref(), layers, || {
        let probe = folder.join(PROBE_FILE);
        let synced = create_private(&probe).and_then(|mut it| {
            it.write_all(&[1; 512 * PROBE_SECTORS])?;
            it.sync_all()
        });
        drop(fs::remove_file(probe));
        synced.is_ok()
    })
}

/// The device in memory that takes a synced `write`, by the counters of the devices in `sysfs`. Other
/// programs write too, so the proof is a write that no disk can have taken.
fn volatile_taker(sysfs: &Path, layers: u32, write: impl Fn() -> bool) -> Option<String> {
    let devices = fs::read_dir(sysfs).ok()?.flatten().map(|it| it.path());
    let (memories, disks): (Vec<_>, Vec<_>) =
        devices.partition(|it| volatile_device(it, layers).is_some());
    let sectors = |device: &PathBuf| -> Option<usize> {
        let counters = fs::read_to_string(device.join("stat")).ok()?;
        counters
            .split_whitespace()
            .nth(SECTORS_WRITTEN)?
            .parse()
            .ok()
    };
    let written = || [&memories, &disks].map(|it| it.iter().filter_map(sectors).sum::<usize>());
    let goes_to_memory = |_| {
        let before = written();
        before[0] > 0 && write() && {
            let after = written();
            [0, 1].map(|it| after[it] >= before[it] + PROBE_SECTORS) == [true, false]
        }
    };
    (0..PROBES)
        .any(goes_to_memory)
        .then(|| "a device in memory".into())
}

/// It goes by a folder's growth, since an overlay may put hidden files in a new one.
fn makes_folders_as_tmpfs(folder: &Path) -> bool {
    let (probe, entry) = (folder.join(".probe"), folder.join(".probe/a"));
    // A crash may have left them.
    drop(fs::remove_dir(&entry));
    let made = [&probe, &entry].map(|it| {
        drop(fs::create_dir(it));
        fs::metadata(&probe)
    });
    drop([&entry, &probe].map(fs::remove_dir));
    matches!(made, [Ok(empty), Ok(it)] if it.len() == empty.len() + ENTRY_ON_TMPFS && it.blocks() == 0)
}

/// The kernel does not know a FUSE program's options.
fn is_served_without_syncs(folder: &Path) -> bool {
    let programs = programs_serving(folder).unwrap_or_default();
    let words = Vec::from_iter(programs.iter().flat_map(Process::cmdline).flatten());
    let mut options = words
        .iter()
        .flat_map(|it| it.trim_start_matches("-o").split(','));
    options.any(|it| NO_SYNCS.contains(&it))
}

/// The programs in sight that open what is opened in `folder`, if that takes a file.
fn programs_serving(folder: &Path) -> Option<Vec<Process>> {
    let probe = folder.join(PROBE_FILE);
    let file = create_private(&probe).ok()?;
    let inode = file.metadata().map(|it| it.ino()).ok();
    let holds_probe = |program: &Process| {
        program.fd().into_iter().flatten().flatten().any(|open| {
            matches!(&open.target, FDTarget::Path(it) if it.ends_with(PROBE_FILE))
                && fs::metadata(format!("/proc/{}/fd/{}", program.pid, open.fd))
                    .is_ok_and(|it| Some(it.ino()) == inode)
        })
    };
    let programs = all_processes().into_iter().flatten().flatten();
    let others = programs.filter(|it| it.pid as u32 != std::process::id());
    let servers = others.filter(holds_probe).collect();
    drop(file);
    drop(fs::remove_file(probe));
    Some(servers)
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
    fn a_hidden_layer_is_in_memory_if_its_writes_reach_no_disk() {
        let is_volatile = |takers: &[&str]| {
            let (sysfs, sectors) = (tempfile::tempdir().unwrap(), std::cell::Cell::new(0));
            let write = |devices: &[&str]| {
                sectors.set(sectors.get() + PROBE_SECTORS);
                for folder in devices.iter().map(|it| sysfs.path().join(it)) {
                    fs::create_dir_all(&folder).unwrap();
                    fs::write(
                        folder.join("stat"),
                        format!("0 0 0 0 0 0 {} 0", sectors.get()),
                    )
                    .unwrap();
                }
                true
            };
            write(&["zram0", "mmcblk0"]);
            volatile_taker(sysfs.path(), MAX_LAYERS, || write(takers)).is_some()
        };
        assert!(is_volatile(&["zram0"]));
        assert!(
            !is_volatile(&["mmcblk0"]) && !is_volatile(&["zram0", "mmcblk0"]) && !is_volatile(&[])
        );
    }

    #[test]
    fn tmpfs_shows_through_an_overlay_that_hides_files_in_each_folder() {
        let folder = tempfile::tempdir_in(MEMORY).unwrap();
        fs::create_dir_all(folder.path().join(".probe/.wh..wh..opq")).unwrap();
        assert!(makes_folders_as_tmpfs(folder.path()));
    }

    #[test]
    fn only_the_program_that_serves_a_folder_can_make_it_volatile() {
        use std::process::{Command, Stdio};

        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let are_volatile = |options| {
            let mut server = Command::new("sh")
                .args(["-c", "echo; read line", "-o", options])
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .stderr(create_private(&folders[0].path().join(PROBE_FILE)).unwrap())
                .spawn()
                .unwrap();
            std::io::Read::read_exact(server.stdout.as_mut().unwrap(), &mut [0]).unwrap();
            let found = folders
                .each_ref()
                .map(|it| is_served_without_syncs(it.path()));
            server.wait().unwrap();
            found
        };
        assert_eq!(are_volatile("upperdir=a,volatile"), [true, false]);
        assert_eq!(are_volatile("upperdir=volatile"), [false, false]);
    }

    #[test]
    fn a_file_system_whose_server_is_out_of_sight_is_not_trusted() {
        let folder = tempfile::tempdir().unwrap();
        let is_hidden = |kind| {
            let line = format!("30 1 0:50 / /card rw - {kind} server:/card rw");
            hides_its_disk(folder.path(), &MountInfo::from_line(&line).unwrap())
        };
        assert_eq!(
            ["nfs4", "cifs", "9p", FUSE_OVERLAY].map(is_hidden),
            [true; 4]
        );
        assert_eq!(["ext4", "overlay"].map(is_hidden), [false; 2]);
    }

    #[test]
    fn fuse_lasts_only_if_its_source_does() {
        let lasts = |source| {
            let line = format!("30 1 0:50 / /card rw - fuse.some {source} rw");
            volatile_program(
                "/card".as_ref(),
                &MountInfo::from_line(&line).unwrap(),
                MAX_LAYERS,
            )
            .is_none()
        };
        assert_eq!(
            ["memfs", "/dev/null", "/card", MEMORY].map(lasts),
            [false; 4]
        );
        // It stands for a disk, wherever the test runs.
        assert!(lasts("/proc"));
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
