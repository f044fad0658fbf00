use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};

pub use quiet_mesh_testing::wait_until;
use rustix::process::{Pid, Signal, kill_process};

use crate::common::process::Process;
use crate::workbench::Workbench;

/// A launcher in the background, which writes its stderr to the file `said`.
pub struct Running(Process);

impl Running {
    pub fn start(bench: &Workbench, line: &str) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_quiet-mesh"));
        command.args(line.split(' ')).current_dir(&***bench);
        command.env("TMPDIR", &***bench).stdout(Stdio::null());
        command.stderr(File::create(bench.join("said")).unwrap());
        let running = Running(Process(command.spawn().unwrap()));
        wait_until(|| bench.read("said").contains("the stations are up"));
        running
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0.0), signal).unwrap();
    }

    pub fn end(mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        self.0.0.wait().unwrap()
    }
}

/// The living processes that were given a path in the workbench, with their arguments.
pub fn children(bench: &Workbench) -> Vec<(Pid, Vec<PathBuf>)> {
    let folder = bench.canonicalize().unwrap().display().to_string();
    let child = |entry: fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        let arguments = line.split('\0').map(PathBuf::from).collect();
        line.contains(&folder).then_some((pid, arguments))
    };
    fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .filter_map(child)
        .collect()
}
