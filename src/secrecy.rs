//! Keeps the keys in a process's memory off the disk, where they would outlive their erasure.

use std::{fs, io};

use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{
    DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit,
};

/// The limit on locked memory counts address space, and an allocation beyond it fails. So a lesser
/// one than this is of no use.
const AMPLE_BYTES: u64 = 4 << 30;

/// A limit on the size of core dumps does not stop one that is piped to a program.
pub fn forbid_dumps() -> io::Result<()> {
    Ok(set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
}

/// Locks every page from its first use on. Returns what to tell the operator if pages may still be swapped.
pub fn forbid_swapping() -> Option<String> {
    let maximum = getrlimit(Resource::Memlock).maximum;
    // Under a limit of 0, only a process that no limit binds gets the lock.
    let current = maximum.map(|it| if it < AMPLE_BYTES { 0 } else { it });
    let all = MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT;
    let locked =
        setrlimit(Resource::Memlock, Rlimit { current, maximum }).and_then(|()| mlockall(all));
    let swaps = || fs::read_to_string("/proc/swaps").unwrap_or_default();
    // Its first line is a heading.
    (locked.is_err() && swaps().lines().count() > 1).then(|| {
        "keys may reach swap, since memory cannot be locked: turn swap off, or lift the limit with \
         `ulimit -l unlimited` or systemd's LimitMEMLOCK=infinity"
            .to_owned()
    })
}
