use std::fs;

/// What a station's process is doing, where it runs on this machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Activity {
    /// By a signal or a debugger.
    Stopped,
    /// Running, or waiting for a core or a disk.
    Busy,
    /// Asleep, or on another machine.
    Unknown,
}

pub(crate) fn activity(pid: Option<i32>) -> Activity {
    let stat = pid.and_then(|pid| fs::read(format!("/proc/{pid}/stat")).ok());
    // The state follows the command's name, which is in brackets and may hold any byte.
    let state = stat.and_then(|stat| stat.rsplit(|&byte| byte == b')').next()?.get(1).copied());
    match state {
        Some(b'T' | b't') => Activity::Stopped,
        Some(b'R' | b'D') => Activity::Busy,
        _ => Activity::Unknown,
    }
}

/// Makes room for a socket to each station, as far as the hard limit allows.
pub(crate) fn raise_descriptor_limit(stations: usize) -> anyhow::Result<()> {
    use rustix::process::{Resource, getrlimit, setrlimit};

    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit)?;
    let needed = stations as u64 + 32;
    anyhow::ensure!(
        limit.current.is_none_or(|most| most >= needed),
        "{stations} stations need {needed} open files, which is past the hard limit (`ulimit -Hn`)"
    );
    Ok(())
}

/// The process at the other end of a Unix socket.
pub(crate) fn peer(stream: &mio::net::UnixStream) -> Option<i32> {
    let credentials = rustix::net::sockopt::socket_peercred(stream).ok()?;
    Some(credentials.pid.as_raw_pid())
}
