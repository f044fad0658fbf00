use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use quiet_mesh_client::{
    Ack, Client, Error, Fate, NewOrder, OrderId, OrderStatus, RunReport, RunStatus, Status,
    Submission,
};
use quiet_mesh_core::{Catalog, Class, Place, Role, Run, StationId, Time, Timing};
use quiet_mesh_radio::control::{Clock, Control, LateFrames};
use quiet_mesh_radio::{Address, with_short_path};
use quiet_mesh_scenario::{Mesh, Scenario, generate};
use quiet_mesh_sim::air::TapFormat;
use quiet_mesh_station::{Daemon, Folder, Roster, Secret, Stopper, Volume, provision};
use quiet_mesh_testbed::channel::{Channel, Config};
pub use quiet_mesh_testing::{LONG, eventually, wait_until};
use tempfile::TempDir;

/// A roster of stations that all hear each other.
pub fn roster(roles: &[Role]) -> Roster {
    let mut class = Class::new(roles.len(), 1, roles.len() - 1, roles.len());
    class.period_s = 1;
    Roster::new(class, roles, vec!["census".into()])
}

pub fn rovers(count: usize) -> Roster {
    roster(&vec![Role::Rover; count])
}

/// The shortest fence, round so many rovers.
pub fn canyon(rovers: usize) -> Scenario {
    let mut scenario = generate::fenced_canyon(rovers, 200.0, 1);
    scenario.class.period_s = 1;
    scenario
}

/// A daemon on a thread.
pub struct Running {
    stopper: Stopper,
    thread: Option<JoinHandle<anyhow::Result<()>>>,
}

impl Running {
    pub fn start(daemon: Daemon) -> Self {
        Running {
            stopper: daemon.stopper(),
            thread: Some(thread::spawn(|| daemon.run())),
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.stopper.stop();
        if !thread::panicking() {
            self.thread.take().unwrap().join().unwrap().unwrap();
        }
    }
}

/// A held channel on a thread. Its one post hears every station.
pub struct Air {
    pub control: Control,
    thread: Option<JoinHandle<anyhow::Result<()>>>,
}

impl Air {
    pub fn start(dir: &Path, stations: usize, clock: Clock) -> Self {
        let place = |id| Place {
            x_m: id as f64,
            y_m: 0.0,
        };
        let mesh = Mesh {
            range_m: 100.0,
            stations: (0..stations).map(place).collect(),
            posts: vec![place(0)],
            ..Mesh::default()
        };
        Air::over(mesh, dir, clock)
    }

    /// Has the next channel in `dir` begin at `time`.
    pub fn resume_at(dir: &Path, time: Time) {
        let mark = serde_json::json!({"version": 1, "resume_at": time});
        std::fs::create_dir_all(dir).unwrap();
        std::fs::write(dir.join("clock.json"), mark.to_string()).unwrap();
    }

    fn over(mesh: Mesh, dir: &Path, clock: Clock) -> Self {
        let mut config = Config::new(mesh, dir);
        (config.hold, config.patience, config.clock) = (true, LONG, clock);
        config.tap.tap = TapFormat::Csv;
        // A busy machine wakes no thread within a slot.
        config.late_frames = Some(LateFrames::Wait);
        let channel = Channel::bind(&config).unwrap();
        Air {
            thread: Some(thread::spawn(|| channel.run())),
            control: Control::connect(dir, LONG).unwrap(),
        }
    }
}

impl Drop for Air {
    fn drop(&mut self) {
        if !thread::panicking() {
            self.control.stop().unwrap();
            self.thread.take().unwrap().join().unwrap().unwrap();
        }
    }
}

/// A provisioned fleet, with whichever of its processes have been started.
pub struct Site {
    pub stations: BTreeMap<StationId, Running>,
    pub air: Option<Air>,
    pub roster: Roster,
    dir: TempDir,
}

impl Site {
    pub fn provision(roster: &Roster) -> Self {
        let dir = TempDir::new().unwrap();
        let out = dir.path().join("fleet");
        provision(&out, roster, None, Secret::Insecure { seed: 1 }).unwrap();
        Site {
            stations: BTreeMap::new(),
            air: None,
            roster: Roster::load(&out).unwrap(),
            dir,
        }
    }

    /// A fleet with everything running, before its first run.
    pub fn start(roster: &Roster) -> Self {
        let mut site = Site::provision(roster);
        site.start_air(Clock::Virtual);
        site.start_stations(roster.ids());
        site
    }

    pub fn after_run_0(roster: &Roster) -> Self {
        let mut site = Site::start(roster);
        site.play_through(0);
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn folder(&self, id: StationId) -> Folder {
        Folder::of(&self.path("fleet"), id)
    }

    /// A path in the folder of station `id`.
    pub fn file(&self, id: StationId, name: &str) -> PathBuf {
        self.folder(id).path().join(name)
    }

    pub fn client(&self, id: StationId) -> Client {
        (self.folder(id).client().with_timeout(LONG)).with_notes(Some(self.path("notes")))
    }

    pub fn address(&self) -> Address {
        Address::of_channel(&self.path("air"))
    }

    pub fn control(&mut self) -> &mut Control {
        &mut self.air.as_mut().unwrap().control
    }

    pub fn start_air(&mut self, clock: Clock) {
        self.air = None;
        let stations = self.roster.class.stations;
        self.air = Some(Air::start(&self.path("air"), stations, clock));
    }

    /// Starts a channel that has played through `run`.
    pub fn start_air_after(&mut self, run: Run) {
        let slot = self.timing().slots_per_run;
        Air::resume_at(&self.path("air"), Time::At { run, slot });
        self.start_air(Clock::Virtual);
    }

    pub fn start_air_over(&mut self, scenario: &Scenario, clock: Clock) {
        self.air = Some(Air::over(scenario.mesh(), &self.path("air"), clock));
    }

    pub fn open(&self, folder: &Folder) -> anyhow::Result<Daemon> {
        Daemon::open(folder, self.address(), &Catalog::default())
    }

    /// Why station `id` does not start.
    pub fn refusal(&self, id: StationId) -> String {
        let refusal = self.open(&self.folder(id)).err();
        format!("{:#}", refusal.expect("the station started"))
    }

    /// Starts or restarts stations, and waits until they are on any air that there is.
    pub fn start_stations(&mut self, ids: impl IntoIterator<Item = StationId>) {
        for id in ids {
            self.stations.remove(&id);
            let daemon = self.open(&self.folder(id)).unwrap();
            self.stations.insert(id, Running::start(daemon));
        }
        self.await_time();
    }

    pub fn start_on(&mut self, id: StationId, volume: impl Volume) {
        self.stations.remove(&id);
        let daemon = Daemon::open_on(
            volume,
            &self.folder(id),
            self.address(),
            &Catalog::default(),
        );
        self.stations.insert(id, Running::start(daemon.unwrap()));
        self.await_time();
    }

    pub fn await_time(&mut self) {
        if self.air.is_some() {
            let ids: Vec<_> = self.stations.keys().copied().collect();
            for &id in &ids {
                eventually(|| self.status(id).clock);
            }
            assert!(self.control().wait_attached(&ids, LONG).unwrap());
        }
    }

    pub fn stop(&mut self, id: StationId) {
        self.stations.remove(&id).unwrap();
    }

    pub fn restart_wiped(&mut self, id: StationId) {
        self.stop(id);
        self.folder(id).wipe().unwrap();
        self.start_stations([id]);
    }

    /// Restarts a station with no store, and with all that is beside its identity.
    pub fn lose_store(&mut self, id: StationId) {
        self.stop(id);
        std::fs::remove_file(self.folder(id).store()).unwrap();
        self.start_stations([id]);
    }

    /// Copies the store of station 0.
    pub fn back_up(&self) {
        self.folder(0).back_up(&self.path("backup")).unwrap();
    }

    pub fn restart_from_backup(&mut self) {
        self.stop(0);
        self.folder(0).roll_back(&self.path("backup")).unwrap();
        self.start_stations([0]);
    }

    /// Provisions another fleet or epoch in the folder `name`.
    pub fn provision_in(&self, name: &str, roster: &Roster, seed: u64) -> anyhow::Result<PathBuf> {
        provision(&self.path(name), roster, None, Secret::Insecure { seed })?;
        Ok(self.path(name))
    }

    pub fn status(&self, id: StationId) -> Status {
        self.client(id).status().unwrap()
    }

    /// What station 0 says of an input.
    pub fn fate(&self, first_run: Run, key: Option<&str>) -> Fate {
        self.client(0).fate(first_run, key).unwrap()
    }

    pub fn timing(&self) -> Timing {
        Timing::of(&self.roster.class)
    }

    pub fn play_to(&mut self, run: Run, slot: u64) {
        let time = Time::At { run, slot };
        self.control().hold_at(time).unwrap();
        assert!(self.control().wait_until(time, LONG).unwrap());
    }

    pub fn play_through(&mut self, run: Run) {
        self.play_to(run, self.timing().slots_per_run);
    }

    /// Adds to a tally, and returns the first run that can count it.
    pub fn add(&self, id: StationId, amount: u32, key: &str) -> Run {
        self.offer(id, amount, Some(key)).unwrap().first_run
    }

    pub fn offer(&self, id: StationId, amount: u32, key: Option<&str>) -> Result<Ack, Error> {
        let mut submission = Submission::add(amount);
        submission.key = key.map(str::to_owned);
        // The caller vouches that no lost log has had the key counted.
        let status = self.client(id).status()?;
        submission.date = (status.lapse.and(status.resend)).and_then(|it| it.date.map(Box::new));
        self.client(id).submit(&submission)
    }

    pub fn order(&self, from: StationId, text: &str, to: Option<StationId>) -> OrderId {
        let order = NewOrder::new(text, to);
        self.client(from).order(&order).unwrap().id
    }

    pub fn order_status(&self, from: StationId, id: OrderId) -> OrderStatus {
        let report = self.client(from).wait_for_order(id, Duration::ZERO);
        report.unwrap().status
    }

    pub fn report(&self, id: StationId, run: Run) -> RunReport {
        self.client(id).run(run).unwrap()
    }

    /// The count and the sum that station `id` committed in `run`.
    pub fn census(&self, id: StationId, run: Run) -> (u64, u64) {
        let report = self.report(id, run);
        assert_eq!(report.status, RunStatus::Committed, "{report:?}");
        let value = |name: &str| report.result.as_ref().unwrap()[name].as_u64().unwrap();
        (value("count"), value("sum"))
    }

    /// The slots and frames that the post heard in `run`.
    pub fn tap(&self, run: Run) -> Vec<(u64, String)> {
        let text = std::fs::read_to_string(self.path(&format!("air/tap/run-{run}.csv"))).unwrap();
        let row = |line: &str| {
            let cells: Vec<&str> = line.split(',').collect();
            (cells[0].parse().unwrap(), cells[3].to_owned())
        };
        text.lines().skip(1).map(row).collect()
    }

    pub fn slots_heard(&self, runs: impl IntoIterator<Item = Run>) -> Vec<u64> {
        let taps = runs.into_iter().flat_map(|run| self.tap(run));
        taps.map(|(slot, _)| slot).collect()
    }

    pub fn connect(&self, id: StationId) -> UnixStream {
        let socket = self.folder(id).path().join(quiet_mesh_client::SOCKET);
        let stream = with_short_path(&socket, |path| UnixStream::connect(path)).unwrap();
        stream.set_read_timeout(Some(LONG)).unwrap();
        stream
    }

    /// One exchange: the response's code and body.
    pub fn http(&self, id: StationId, line: &str, body: &str) -> (u16, String) {
        let mut stream = self.connect(id);
        let request = format!(
            "{line} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        // A request that is too large is refused before its end.
        let _ = stream.write_all(request.as_bytes());
        response(stream)
    }
}

pub fn response(mut stream: UnixStream) -> (u16, String) {
    let mut bytes = Vec::new();
    // Unread bytes of the request turn the end into a reset.
    let _ = stream.read_to_end(&mut bytes);
    let text = String::from_utf8(bytes).unwrap();
    let (head, body) = text.split_once("\r\n\r\n").expect("a response");
    (head[9..12].parse().unwrap(), body.to_owned())
}

/// The name of the problem that `answer` is.
pub fn problem<T: std::fmt::Debug>(answer: Result<T, Error>) -> String {
    match answer {
        Err(Error::Refused(problem)) => problem.error,
        other => panic!("not refused: {other:?}"),
    }
}

pub fn await_alarm(client: &Client, words: &str) {
    let alarms = || client.status().unwrap().alarms;
    wait_until(|| alarms().iter().any(|it| it.contains(words)));
}

pub fn waiting_after(exclusions: &[Run]) -> Fate {
    Fate::Waiting {
        excluded_from: exclusions.into(),
        recovering: false,
    }
}

#[track_caller]
pub fn assert_says(text: impl ToString, words: &str) {
    let text = text.to_string();
    assert!(text.contains(words), "{text}");
}

/// Every file under `folder`.
pub fn files(folder: &Path) -> Vec<PathBuf> {
    let below = |entry: std::io::Result<std::fs::DirEntry>| match entry.unwrap().path() {
        path if path.is_dir() => files(&path),
        path => Vec::from_iter(path.is_file().then_some(path)),
    };
    folder.read_dir().unwrap().flat_map(below).collect()
}

pub fn copy_folder(from: &Path, to: &Path) {
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        std::fs::create_dir_all(copy.parent().unwrap()).unwrap();
        std::fs::copy(file, copy).unwrap();
    }
}
