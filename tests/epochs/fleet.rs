use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::Command;

use quiet_mesh_client::Client;
use quiet_mesh_core::{PhaseKind, Time, Timing};
use quiet_mesh_radio::control::Control;
use quiet_mesh_scenario::Scenario;
use quiet_mesh_station::{OperatorFolder, Roster, RosterChanges, Secret, announce, provision};
use quiet_mesh_testbed::roster_of;
use quiet_mesh_testing::{LONG, wait_until};
use serde_json::Value;

use crate::common::process::Process;
use crate::common::{Scratch, assert_refused, json, printed, run};

/// They stand in a row, and each hears two on either side.
pub const ROVERS: usize = 8;

pub fn copy_folder(from: &Path, to: &Path) {
    let status = Command::new("cp").arg("-a").args([from, to]).status();
    assert!(status.unwrap().success());
}

pub struct Fleet {
    pub stations: BTreeMap<usize, Process>,
    channel: Option<Process>,
    pub dir: Scratch,
}

impl Fleet {
    pub fn provision(schedule: &str) -> Self {
        let fleet = Fleet::unprovisioned(schedule);
        fleet.run("provision mesh --out fleet --unfenced");
        fleet
    }

    /// The same with keys that follow from a seed, and so with the same schedule every time.
    pub fn seeded(schedule: &str) -> Self {
        Fleet::unprovisioned(schedule).with_seeded_keys()
    }

    /// The row inside a fence.
    pub fn fenced(algorithms: &[&str]) -> Self {
        let fleet = Fleet::unprovisioned_fence(algorithms);
        fleet.run("provision mesh --out fleet");
        fleet
    }

    pub fn with_seeded_keys(self) -> Self {
        let (scenario, out) = (self.scenario(), self.dir().join("fleet"));
        let (roster, secret) = (roster_of(&scenario).unwrap(), Secret::Insecure { seed: 1 });
        provision(&out, &roster, scenario.site().as_ref(), secret).unwrap();
        self
    }

    pub fn unprovisioned_fence(algorithms: &[&str]) -> Self {
        let fleet = Fleet::unprovisioned("one-speaker");
        fleet.change_scenario(|it| {
            it.algorithms = algorithms.iter().map(ToString::to_string).collect();
            it.lay_fence().unwrap();
        });
        fleet
    }

    pub fn unprovisioned_huddle() -> Self {
        let fleet = Fleet::unprovisioned("one-speaker");
        fleet.change_scenario(|it| {
            (it.stations.iter_mut()).for_each(|it| it.place.x_m /= 10.0);
            (it.class.max_degree, it.class.period_s) = (12, 600);
        });
        fleet
    }

    /// An empty folder, with no scenario yet.
    pub fn empty() -> Self {
        Fleet {
            stations: BTreeMap::new(),
            channel: None,
            dir: Scratch::new(),
        }
    }

    /// What an earlier release left, from an archive beside this file.
    pub fn unpacked(archive: &str) -> Self {
        let (fleet, root) = (Fleet::empty(), env!("CARGO_MANIFEST_DIR"));
        let mut tar = Command::new("tar");
        tar.args(["-xzf", &format!("{root}/tests/epochs/{archive}.tar.gz")]);
        assert!(tar.current_dir(fleet.dir()).status().unwrap().success());
        fleet
    }

    /// The same from a `folder`, which is copied `to` that path.
    pub fn copied(folder: &str, to: &str) -> Self {
        let (fleet, root) = (Fleet::empty(), env!("CARGO_MANIFEST_DIR"));
        fleet.copy(&format!("{root}/tests/epochs/{folder}/."), to);
        fleet
    }

    /// A fenced fleet that has counted `1 << id` for each rover in run 0.
    pub fn counted_fence() -> Self {
        let mut fleet = Fleet::fenced(&["census"]);
        fleet.count_each();
        fleet
    }

    pub fn unprovisioned(schedule: &str) -> Self {
        let fleet = Fleet::empty();
        let dir = &fleet.dir;
        let settings = format!(
            "range_m = 250\nruns = 1\n[class]\nschedule = \"{schedule}\"\nstations = 8\n\
             max_diameter = 7\nmin_degree = 1\nmax_degree = 5\nperiod_s = 1\n"
        );
        let rows: String = (0..ROVERS)
            .map(|id| format!("{id},{},0,rover\n", 90 * id))
            .collect();
        dir.write("mesh/scenario.toml", &settings);
        dir.write("mesh/stations.csv", &format!("id,x_m,y_m,role\n{rows}"));
        dir.write("mesh/posts.csv", "id,x_m,y_m\n0,50,0\n1,600,0\n");
        dir.write(
            "mesh/ground.csv",
            "line,x_m,y_m,width_m\n0,0,0,50\n0,650,0,50\n",
        );
        fleet
    }

    pub fn scenario(&self) -> Scenario {
        Scenario::load(self.dir().join("mesh")).unwrap()
    }

    pub fn change_scenario(&self, change: impl FnOnce(&mut Scenario)) {
        let (mut scenario, folder) = (self.scenario(), self.dir().join("mesh"));
        change(&mut scenario);
        fs::remove_dir_all(&folder).unwrap();
        scenario.save(&folder).unwrap();
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        printed(&self.dir, line)
    }

    /// Eight rovers that all hear each other, and have counted `1 << id` each in run 0.
    pub fn huddled() -> Self {
        let mut fleet = Fleet::unprovisioned_huddle();
        fleet.run("provision mesh --out fleet --unfenced");
        fleet.count_each();
        fleet
    }

    pub fn give(&self, ids: impl IntoIterator<Item = usize>, from: &str) {
        for id in ids {
            self.run(&format!("rekey fleet/station-{id} --from {from}"));
        }
    }

    pub fn restart(&mut self, id: usize) {
        self.stations.remove(&id);
        self.start_station(id);
    }

    /// Plays run by run, so that no station is late for a change of epoch.
    pub fn play(&self, runs: std::ops::RangeInclusive<u64>) {
        runs.for_each(|run| self.play_through(run));
    }

    pub fn erase(&self, folder: &str) {
        fs::remove_dir_all(self.dir().join(folder)).unwrap();
    }

    pub fn rename(&self, from: &str, to: &str) {
        fs::create_dir_all(self.dir().join(to).parent().unwrap()).unwrap();
        fs::rename(self.dir().join(from), self.dir().join(to)).unwrap();
    }

    #[track_caller]
    pub fn refuses(&self, line: &str, words: &str) {
        assert_refused(self.dir(), line, words);
    }

    pub fn roster(&self, out: &str) -> Roster {
        Roster::load(&self.dir().join(out)).unwrap()
    }

    pub fn copy(&self, from: &str, to: &str) {
        copy_folder(&self.dir().join(from), &self.dir().join(to));
    }

    pub fn has(&self, path: &str) -> bool {
        self.dir().join(path).exists()
    }

    /// Starts the fleet, and has run 0 count `1 << id` for each rover.
    pub fn count_each(&mut self) {
        self.start("virtual");
        for id in 0..ROVERS {
            self.run(&format!("submit fleet/station-{id} --add {}", 1 << id));
        }
        self.play_through(0);
        assert_eq!(self.result(0, 0)["sum"], 255);
    }

    /// Starts every station, on a channel that is held before the first run.
    pub fn start(&mut self, clock: &str) {
        self.start_channel(clock);
        (0..self.scenario().stations.len()).for_each(|id| self.start_station(id));
    }

    pub fn start_channel(&mut self, clock: &str) {
        self.start_channel_of("mesh", clock);
    }

    pub fn start_channel_of(&mut self, scenario: &str, clock: &str) {
        self.channel = None;
        let line = format!("channel {scenario} --dir air --hold --clock {clock} --tap csv");
        self.channel = Some(Process::start(self.dir(), &line, "air.log"));
    }

    pub fn start_station(&mut self, id: usize) {
        self.stations.insert(id, Process::station(self.dir(), id));
    }

    /// The same, with no wait for its radio.
    pub fn switch_on(&mut self, id: usize) {
        self.switch_on_in(&format!("fleet/station-{id}"), id, "air");
    }

    pub fn switch_on_in(&mut self, folder: &str, id: usize, channel: &str) {
        let line = format!("station {folder} --channel {channel}");
        let process = Process::start(self.dir(), &line, &format!("{id}.log"));
        self.stations.insert(id, process);
        wait_until(|| !self.shown(folder).is_empty());
    }

    /// Stops any station `id`, and gives its place to the folder that `epoch` made for it.
    pub fn field_hardware(&mut self, id: usize, epoch: &str) {
        self.stations.remove(&id);
        let place = format!("fleet/station-{id}");
        drop(fs::remove_dir_all(self.dir().join(&place)));
        self.rename(&format!("{epoch}/station-{id}"), &place);
    }

    /// Lets new hardware take part with no wait to hear the `epoch` of its folder.
    pub fn tell_in_force(&self, id: usize, epoch: &str) {
        self.give([id], &format!("{epoch}/announcement --catch-up"));
    }

    /// Signs the next epoch, and gives it to station 0 alone.
    pub fn announce(&self, first_run: u64, options: &str) {
        let line = "provision mesh --out next --after fleet --over-the-air --first-run";
        self.run(format!("{line} {first_run} {options}").trim());
        self.give([0], "next/announcement");
    }

    /// [`Self::announce`] for a fleet that is [`Self::seeded`].
    pub fn announce_seeded(&self, first_run: u64, retired: usize) {
        self.sign_seeded(first_run, retired);
        self.give([0], "next/announcement");
    }

    pub fn sign_seeded(&self, first_run: u64, retired: usize) {
        let last = OperatorFolder::open(&self.dir().join("fleet")).unwrap();
        let changes = RosterChanges {
            retire: vec![retired as u16],
            ..Default::default()
        };
        let mut roster = roster_of(&self.scenario()).unwrap();
        roster.not_before = first_run;
        let roster = roster.after(&last.roster, &changes).unwrap();
        let (site, secret) = (last.site().unwrap(), Secret::Insecure { seed: 2 });
        let out = self.dir().join("next");
        announce(&out, &last, &roster, site.as_ref(), secret, &changes).unwrap();
    }

    /// Plays until `is_done` after one of `runs`, and returns that run.
    #[track_caller]
    pub fn play_until(&self, mut runs: Range<u64>, mut is_done: impl FnMut(u64) -> bool) -> u64 {
        let done = runs.find(|&run| {
            self.play_through(run);
            is_done(run)
        });
        done.expect("one of the runs does it")
    }

    /// The stations that station 0 does not know to have its next epoch.
    pub fn lacking(&self) -> Value {
        self.status(0)["next_epoch"]["lacking"].take()
    }

    pub fn play_through(&self, run: u64) {
        self.run(&format!("steer air hold {run} --wait"));
    }

    /// Plays `run` up to its first block of this `kind`, by the timing of the epoch that the fleet began with.
    pub fn play_to_phase(&self, run: u64, kind: PhaseKind) {
        let timing = Timing::of(&self.roster("fleet").class);
        let slot = (0..).find(|&it| timing.block_at(it).unwrap().kind == kind);
        let time = Time::At {
            run,
            slot: slot.unwrap(),
        };
        let mut air = Control::connect(&self.dir().join("air"), LONG).unwrap();
        air.hold_at(time).unwrap();
        assert!(air.wait_until(time, LONG).unwrap());
    }

    pub fn client(&self, id: usize) -> Client {
        Client::new(self.dir().join(format!("fleet/station-{id}")))
    }

    pub fn status(&self, id: usize) -> Value {
        serde_json::json!(self.client(id).status().unwrap())
    }

    pub fn alarms(&self, id: usize) -> String {
        self.status(id)["alarms"].to_string()
    }

    /// What `status` prints of the station in `folder`, which is nothing until that is up.
    pub fn shown(&self, folder: &str) -> String {
        String::from_utf8(run(self.dir(), &format!("status {folder}")).stdout).unwrap()
    }

    pub fn await_all_in(&self, epoch: u32) {
        (self.stations.keys()).for_each(|&id| self.await_epoch(id, epoch));
    }

    pub fn await_epoch(&self, id: usize, epoch: u32) {
        wait_until(|| {
            let status = self.status(id);
            status["epoch"] == epoch && !status["clock"].is_null()
        });
    }

    pub fn result(&self, id: usize, run: u64) -> Value {
        let line = format!("result fleet/station-{id} --run {run} --wait");
        json(self.dir(), &line)["result"].take()
    }

    /// The slot, the post and the bytes of each frame that was heard in a run that is over.
    pub fn tap(&self, run: u64) -> Vec<(u64, String, Vec<u8>)> {
        let text = fs::read_to_string(self.dir().join(format!("air/tap/run-{run}.csv"))).unwrap();
        let row = |line: &str| {
            let cells: Vec<_> = line.split(',').collect();
            let (slot, frame) = (cells[0].parse(), hex::decode(cells[3]));
            (slot.unwrap(), cells[1].to_owned(), frame.unwrap())
        };
        text.lines().skip(1).map(row).collect()
    }
}
