//! A child process that cannot outlive its parent.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{self, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};

use crate::channel::thread_states;
use quiet_mesh_sim::player::ProcessUsage;

/// How long a process gets to act on a signal.
const GRACE: Duration = Duration::from_secs(10);

/// Gives a child the id of the process that started it.
pub const LAUNCHER: &str = "QUIET_MESH_LAUNCHER";

/// If a cluster has started this process, has the kernel kill it when that ends. Call it first of all.
pub fn die_with_launcher() -> io::Result<()> {
    let Ok(launcher) = std::env::var(LAUNCHER) else {
        return Ok(());
    };
    set_parent_process_death_signal(Some(Signal::KILL))?;
    match launcher.parse() == Ok(Pid::as_raw(getppid())) {
        true => Ok(()),
        false => Err(io::Error::other("the cluster has ended")),
    }
}

/// Dropping it kills it.
pub(super) struct Child {
    process: process::Child,
    log: PathBuf,
}

/// How a child ended unbidden.
pub(super) struct Exit {
    pub how: String,
    /// Whether it failed, as against being ended from outside.
    pub failed: bool,
}

impl Child {
    /// The kernel kills the child when the calling thread ends, however that ends and even if the
    /// child is stopped. In a process group of its own, it is spared the terminal's Ctrl-C.
    pub fn spawn(command: &mut Command, log: PathBuf) -> Result<Self> {
        let file = File::options().append(true).create(true).open(&log);
        let file = file.with_context(|| format!("opening {}", log.display()))?;
        command.stdin(Stdio::null()).process_group(0);
        command.stdout(file.try_clone()?).stderr(file);
        command.env(LAUNCHER, process::id().to_string());
        let program = command.get_program().display().to_string();
        let process = command
            .spawn()
            .with_context(|| format!("starting {program}"))?;
        Ok(Child { process, log })
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        // Once it is reaped, its id may be another process's.
        if !self.has_ended() {
            kill_process(Pid::from_child(&self.process), signal)?;
        }
        Ok(())
    }

    pub fn usage(&self) -> ProcessUsage {
        ProcessUsage::of(self.process.id())
    }

    /// Whether every thread has stopped or ended.
    pub fn is_still(&self) -> bool {
        thread_states(self.process.id() as i32).all(|it| matches!(it, 'T' | 't' | 'Z' | 'X'))
    }

    pub fn has_ended(&mut self) -> bool {
        matches!(self.process.try_wait(), Ok(Some(_)))
    }

    pub fn exit(&mut self) -> Option<Exit> {
        let status = self.process.try_wait().ok()??;
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let failed = !status.success() && status.signal() != Some(Signal::KILL.as_raw());
        let mut how = format!(
            "ended unplanned ({status}); its log is {}",
            self.log.display()
        );
        let lines = Vec::from_iter(log.lines().filter(|_| failed));
        for line in &lines[lines.len().saturating_sub(3)..] {
            how += &format!("\n  {line}");
        }
        Some(Exit { how, failed })
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Gives children their time to act on a signal.
pub(super) fn wait_for(mut done: impl FnMut() -> bool) {
    let started = Instant::now();
    while !done() && started.elapsed() < GRACE {
        sleep(Duration::from_millis(1));
    }
}
