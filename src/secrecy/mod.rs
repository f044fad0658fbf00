//! Keeps the keys in a process's memory off the disk, where they would outlive their erasure.

use std::sync::OnceLock;
use std::{fs, io};

use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{
    DumpableBehavior, Pid, Resource, Rlimit, WaitOptions, getrlimit, set_dumpable_behavior,
    setrlimit, waitpid,
};

#[cfg(target_env = "gnu")]
mod part;

/// The limit on locked memory counts address space, and an allocation beyond it fails. So a lesser
/// one than this is of no use for all of it.
const AMPLE_BYTES: u64 = 4 << 30;

/// Says whether all memory that may have a key is still locked.
static IS_LOCKED: OnceLock<fn() -> bool> = OnceLock::new();

/// A limit on the size of core dumps does not stop one that is piped to a program.
pub fn forbid_dumps() -> io::Result<()> {
    Ok(set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
}

/// Hibernation writes even locked pages to swap. Linux refuses it while any process has secret memory,
/// so this keeps some until the process ends. A kernel before 6.5 may have none to give.
#[allow(unsafe_code)]
fn forbid_hibernation() {
    // SAFETY: the call takes no pointer, and only opens a descriptor.
    let open = || unsafe { libc::syscall(libc::SYS_memfd_secret, libc::O_CLOEXEC) };
    // A filter on system calls may kill whoever makes this one, so a child tries it first.
    // SAFETY: the child makes only these two calls, and neither allocates or takes a lock.
    let child = match unsafe { libc::fork() } {
        0 => unsafe { libc::_exit((open() < 0).into()) },
        pid => Pid::from_raw(pid.max(0)),
    };
    let end = child.and_then(|it| waitpid(Some(it), WaitOptions::empty()).ok()?);
    if end.is_some_and(|it| it.1.exit_status() == Some(0)) {
        open();
    }
}

/// Locks every page from its first use on, if the process may.
pub fn forbid_swapping() {
    forbid_hibernation();
    let maximum = getrlimit(Resource::Memlock).maximum;
    // Under a limit of 0, only a process that no limit binds gets the lock.
    let current = maximum.map(|it| if it < AMPLE_BYTES { 0 } else { it });
    let all = MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT;
    let locked =
        setrlimit(Resource::Memlock, Rlimit { current, maximum }).and_then(|()| mlockall(all));
    _ = locked.map(|()| IS_LOCKED.set(|| true));
}

/// The same for a station, whose keys fit an ordinary user's limit. Call it before any other thread starts.
pub fn forbid_swapping_of_station() {
    forbid_swapping();
    #[cfg(target_env = "gnu")]
    if IS_LOCKED.get().is_none() && part::lock().is_some() {
        _ = IS_LOCKED.set(part::has_all_keys);
    }
}

/// What to tell the operator if keys may be swapped.
pub fn risk_of_swapping() -> Option<String> {
    let is_locked = IS_LOCKED.get().is_some_and(|it| it());
    // Its first line is a heading.
    let has_swap = || fs::read_to_string("/proc/swaps").is_ok_and(|it| it.lines().count() > 1);
    (!is_locked && has_swap()).then(|| {
        "keys may reach swap, since too little memory can be locked: turn swap off, or lift the limit with \
         `ulimit -l unlimited` or systemd's LimitMEMLOCK=infinity"
            .to_owned()
    })
}
