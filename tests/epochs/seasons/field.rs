//! The stations of a season, and what befalls them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fmt::Display;
use std::fs::File;
use std::ops::Range;
use std::process::{Command, Output};

use quiet_mesh_client::{Client, RadioState};
use quiet_mesh_station::Folder;
use quiet_mesh_testing::wait_until;
use rand::prelude::*;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;

use crate::common::process::Process;
use crate::fleet::Fleet;

const THIS_RELEASE: &str = env!("CARGO_BIN_EXE_quiet-mesh");

pub struct Field {
    channel: Option<Process>,
    pub fleet: Fleet,
    program: OsString,
    stations: usize,
    /// The last run played.
    pub run: u64,
    /// It is printed after a failure, so that a log which is cut short keeps the reason.
    steps: RefCell<Vec<String>>,
}

impl Field {
    /// A fleet that has played run 0, on any `released` program.
    pub fn new(is_fenced: bool, released: Option<OsString>) -> Self {
        let fleet = match is_fenced {
            true => Fleet::unprovisioned_fence(&["census"]),
            false => Fleet::unprovisioned_huddle(),
        };
        fleet.change_scenario(|it| {
            (it.class.period_s, it.algorithms) = (600, vec!["census".into(), "orders:64".into()]);
        });
        let mut field = Field {
            channel: None,
            stations: fleet.scenario().stations.len(),
            fleet,
            program: released.unwrap_or(THIS_RELEASE.into()),
            run: 0,
            steps: RefCell::default(),
        };
        field.must("provision mesh --out fleet --unfenced");
        field.start_all();
        field.must("steer air hold 0 --wait");
        field
    }

    pub fn note(&self, step: impl Display) {
        (self.steps.borrow_mut()).push(format!("run {}: {step}", self.run));
    }

    pub fn upgrade(&mut self) {
        if self.program != THIS_RELEASE {
            self.fleet.stations.clear();
            (self.channel, self.program) = (None, THIS_RELEASE.into());
            self.start_all();
        }
    }

    pub fn ids(&self) -> Range<usize> {
        0..self.stations
    }

    pub fn folder(&self, id: usize) -> Folder {
        Folder::of(&self.fleet.dir().join("fleet"), id as u16)
    }

    pub fn client(&self, id: usize) -> Client {
        self.folder(id).client()
    }

    /// A write past the limit of a [full disk](Self::fill_disk) fails, and does not end the process.
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new("sh");
        (command.args(["-c", "trap '' XFSZ; exec \"$0\" \"$@\""])).arg(&self.program);
        command
            .args(line.split_whitespace())
            .current_dir(self.fleet.dir());
        command
    }

    /// Runs a command that may be refused.
    pub fn attempt(&self, line: &str) -> Output {
        let output = self.command(line).output().unwrap();
        if !line.starts_with("steer air hold") {
            let complaint = String::from_utf8_lossy(&output.stderr);
            self.note(format_args!("{line} {}", complaint.trim()));
        }
        assert!(matches!(output.status.code(), Some(0 | 2)), "{output:?}");
        output
    }

    #[track_caller]
    pub fn must(&self, line: &str) {
        let output = self.attempt(line);
        assert!(output.status.success(), "{output:?}\n{}", self.statuses());
    }

    fn start(&self, line: &str, log: &str) -> Process {
        let log = self.fleet.dir().join(log);
        let log = File::options().create(true).append(true).open(log);
        Process(self.command(line).stderr(log.unwrap()).spawn().unwrap())
    }

    pub fn start_all(&mut self) {
        self.note("start all");
        if self.channel.is_none() {
            let line = "channel mesh --dir air --hold --clock virtual";
            self.channel = Some(self.start(line, "air.log"));
        }
        let is_down = |id: &usize| !self.fleet.stations.contains_key(id);
        let down = Vec::from_iter(self.ids().filter(is_down));
        for &id in &down {
            let line = format!("station fleet/station-{id} --channel air --debuggable");
            let process = self.start(&line, &format!("{id}.log"));
            self.fleet.stations.insert(id, process);
        }
        // The channel refuses one that has missed a change of the timing.
        let has_tried =
            |id| (self.client(id).status()).is_ok_and(|it| it.radio != RadioState::Down);
        down.into_iter().for_each(|id| wait_until(|| has_tried(id)));
    }

    pub fn play(&mut self) {
        self.run += 1;
        self.must(&format!("steer air hold {} --wait", self.run));
    }

    /// That of the last run, at rover `id`.
    pub fn result(&self, id: usize) -> Value {
        self.client(id)
            .run(self.run)
            .unwrap()
            .result
            .unwrap_or_default()
    }

    pub fn statuses(&self) -> String {
        let status = |id| self.command(&format!("status fleet/station-{id}")).output();
        String::from_iter(
            self.ids()
                .map(|id| String::from_utf8(status(id).unwrap().stdout).unwrap()),
        )
    }

    /// The channel keeps time only for a station, and plays the timing that most have.
    pub fn kill(&mut self, id: usize) {
        if self.fleet.stations.len() > self.stations - 3 {
            self.note(format_args!("kill {id}"));
            self.fleet.stations.remove(&id);
        }
    }

    pub fn kill_in_mid_run(&mut self, id: usize, share: f64) {
        if let Ok(status) = self.client(id).status() {
            let (run, slot) = (
                self.run + 1,
                (status.slots_per_run as f64 * share / 2.0) as u64,
            );
            self.must(&format!("steer air hold {run} --slot {slot} --wait"));
            self.kill(id);
        }
    }

    pub fn cut(&self, rng: &mut StdRng) {
        let cut = self.ids().filter(|_| rng.random_bool(0.4));
        let cut = BTreeSet::from_iter(cut.chain([0]).map(|it| format!(" {it}")));
        self.must(&format!("steer air cut{}", String::from_iter(cut)));
    }

    pub fn heal(&self) {
        self.must("steer air heal");
    }

    /// Lets station `id` write to no file past its first `bytes`.
    pub fn fill_disk(&self, id: usize, bytes: u64) {
        self.note(format_args!("limit the disk of {id} to {bytes}"));
        (self.fleet.stations.get(&id)).inspect(|it| limit_files(it, Some(bytes)));
    }

    pub fn mend_disks(&self) {
        self.note("mend disks");
        (self.fleet.stations.values()).for_each(|it| limit_files(it, None));
    }

    pub fn back_up(&mut self, id: usize) {
        self.note(format_args!("back up {id}"));
        self.fleet.stations.remove(&id);
        let backup = self.fleet.dir().join(format!("backup-{id}"));
        self.folder(id).back_up(&backup).unwrap();
        self.start_all();
    }

    /// Puts back the store of rover `id`, if it has a backup.
    pub fn restore(&mut self, id: usize) -> bool {
        let backup = self.fleet.dir().join(format!("backup-{id}"));
        if backup.exists() {
            self.note(format_args!("restore {id}"));
            self.fleet.stations.remove(&id);
            std::fs::copy(&backup, self.folder(id).store()).unwrap();
            self.start_all();
        }
        backup.exists()
    }
}

/// A season does not repeat, and its folder goes with the test.
impl Drop for Field {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        println!("{}", self.steps.borrow().join("\n"));
        for (id, station) in &mut self.fleet.stations {
            if let Ok(Some(status)) = station.0.try_wait() {
                println!("station {id} had ended, with {status}");
            }
        }
        for name in self.ids().map(|id| id.to_string()).chain(["air".into()]) {
            let log = std::fs::read(self.fleet.dir().join(format!("{name}.log")));
            println!(
                "{name}.log:\n{}",
                String::from_utf8_lossy(&log.unwrap_or_default())
            );
        }
    }
}

fn limit_files(station: &Process, current: Option<u64>) {
    let (pid, maximum) = (Pid::from_child(&station.0), None);
    prlimit(Some(pid), Resource::Fsize, Rlimit { current, maximum }).unwrap();
}
