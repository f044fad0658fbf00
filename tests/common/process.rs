use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command};

use quiet_mesh_testing::wait_until;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use super::run;

pub fn test_build() -> Command {
    Command::new(env!("CARGO_BIN_EXE_quiet-mesh"))
}

/// Killed with SIGKILL when it is dropped.
pub struct Process(pub Child);

impl Process {
    pub fn start(dir: &Path, line: &str, log: &str) -> Self {
        Self::start_as(test_build(), dir, line, log)
    }

    pub fn start_as(mut command: Command, dir: &Path, line: &str, log: &str) -> Self {
        let log = File::create(dir.join(log)).unwrap();
        command.args(line.split(' ')).current_dir(dir);
        command.env("XDG_STATE_HOME", dir);
        Process(
            command
                .stdout(log.try_clone().unwrap())
                .stderr(log)
                .spawn()
                .unwrap(),
        )
    }

    pub fn station(dir: &Path, id: usize) -> Self {
        Self::station_as(test_build(), dir, id)
    }

    pub fn station_as(program: Command, dir: &Path, id: usize) -> Self {
        let line = format!("station fleet/station-{id} --channel air --debuggable");
        let process = Process::start_as(program, dir, &line, &format!("{id}.log"));
        let status = format!("status fleet/station-{id}");
        wait_until(|| String::from_utf8_lossy(&run(dir, &status).stdout).contains("attached"));
        process
    }

    /// Returns once every thread has stopped. They all run on until the one that takes the signal
    /// gets a core, and on a busy machine they can play a whole run in that time.
    pub fn pause(&self) {
        let pid = Pid::from_child(&self.0);
        kill_process(pid, Signal::STOP).unwrap();
        let (_, status) = waitpid(Some(pid), WaitOptions::UNTRACED).unwrap().unwrap();
        assert!(status.stopped());
    }

    /// Ends it as an operator would.
    pub fn stop(mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        assert!(self.0.wait().unwrap().success());
    }

    pub fn resume(&self) {
        kill_process(Pid::from_child(&self.0), Signal::CONT).unwrap();
    }

    /// A line of /proc's status, in KiB.
    pub fn memory(&self, name: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.id())).unwrap();
        let line = status.lines().find(|line| line.starts_with(name)).unwrap();
        line.split_whitespace().nth(1).unwrap().parse().unwrap()
    }

    /// Its private memory in KiB: all but its threads' stacks, and those. A thread's stack follows a guard page.
    pub fn private_memory(&self) -> [u64; 2] {
        let maps = fs::read_to_string(format!("/proc/{}/smaps", self.0.id())).unwrap();
        let (mut kib, mut is_stack, mut was_guard) = ([0; 2], false, false);
        for line in maps.lines() {
            match Vec::from_iter(line.split_whitespace())[..] {
                ["Anonymous:", size, _] => {
                    kib[usize::from(is_stack)] += size.parse::<u64>().unwrap()
                }
                [range, rights, _, _, _, ref name @ ..] if !range.ends_with(':') => {
                    is_stack = name == ["[stack]"] || was_guard && name.is_empty();
                    was_guard = rights == "---p";
                }
                _ => {}
            }
        }
        kib
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
