use procfs::process::Process;

/// What a station's process is doing, where it runs on this machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Activity {
    /// Asleep, or on another machine.
    Unknown,
    /// Running, or waiting for a core or a disk.
    Busy,
    /// By a signal. A tracer's stops are too short to count.
    Stopped,
}

/// The most telling state among the threads of a process. A `glance` sees only the first, which a
/// stop stops too.
pub(crate) fn activity(pid: Option<i32>, glance: bool) -> Activity {
    let activity = |state| match state {
        'T' => Activity::Stopped,
        'R' | 'D' => Activity::Busy,
        _ => Activity::Unknown,
    };
    let activities = pid.into_iter().flat_map(thread_states).map(activity);
    (activities.take(if glance { 1 } else { usize::MAX })).fold(Activity::Unknown, Activity::max)
}

/// Whether a process on this machine has ended or is stopped.
pub(crate) fn has_halted(pid: i32) -> bool {
    matches!(thread_states(pid).next(), None | Some('T' | 'Z'))
}

pub(crate) fn thread_states(pid: i32) -> impl Iterator<Item = char> {
    let threads = Process::new(pid).and_then(|it| it.tasks()).into_iter();
    (threads.flatten().flatten().flat_map(|it| it.stat())).map(|it| it.state)
}

/// Makes room for a socket to each station, as far as the hard limit allows.
pub fn raise_descriptor_limit(stations: usize) -> anyhow::Result<()> {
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

/// The process at the other end of a Unix socket, unless it is this one.
pub(crate) fn peer(stream: &mio::net::UnixStream) -> Option<i32> {
    let credentials = rustix::net::sockopt::socket_peercred(stream).ok()?;
    (credentials.pid != rustix::process::getpid()).then(|| credentials.pid.as_raw_pid())
}
