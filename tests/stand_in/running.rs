use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};

pub use quiet_mesh_testing::wait_until;
use rustix::process::{Pid, Signal, kill_process};

use crate::common::printed;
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

    /// Makes an epoch `after` that one with these `changes`, and gives it to station `via`. Returns its folder
    /// and its first run.
    pub fn announce(
        &self,
        bench: &Workbench,
        after: &str,
        changes: &str,
        via: u16,
    ) -> (String, usize) {
        // The clock stands while the launcher does, at the end of the run.
        self.signal(Signal::STOP);
        let first_run = bench.lines("out", "joined").len() + 8;
        let out = format!("epoch-{first_run}");
        let after = format!("--after {after} --first-run {first_run}");
        let provision = format!("provision mesh --out {out} {after} --over-the-air {changes}");
        printed(bench, provision.trim_end());
        let rekey = format!("rekey out/fleet/station-{via} --from {out}/announcement --catch-up");
        printed(bench, &rekey);
        self.signal(Signal::CONT);
        (out, first_run)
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
