//! Real stations, each with a mock modem at the far end of a pseudo-terminal. The mock knows only what
//! the line tells it, and its clock waits for each answer.

mod common;

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::iter::from_fn;
use std::path::Path;
use std::thread;
use std::time::Duration;

use common::process::Process;
use common::{Scratch, printed};
use quiet_mesh_client::{Client, RadioState, RunStatus, Status, Submission};
use quiet_mesh_core::{
    Catalog, Class, FULL_RANGE, Ground, GroundPoint, Origin, PhaseKind, Place, Plan, Role, Run,
    ScheduleKind, Site, StationId, SyncWords, Time, Timing,
};
use quiet_mesh_radio::mio::{Registry, Token};
use quiet_mesh_radio::modem::line::{self, Act, FromModem, Kind, ToModem};
use quiet_mesh_radio::modem::{self, BAUD};
use quiet_mesh_radio::{Driver, Host, LinkState, Planning, PublicFleet, Radio};
use quiet_mesh_scenario::{Mesh, Scenario};
use quiet_mesh_sim::air::Medium;
use quiet_mesh_station::{Daemon, Folder, Roster, Secret, provision};
use quiet_mesh_testing::{LONG, eventually, wait_until};
use serialport::{SerialPort, TTYPort};

const STATIONS: usize = 4;
const RANGE_M: f64 = 250.0;
const ORIGIN: Origin = Origin {
    lat: 38.4,
    lon: -110.8,
};

type Planned = (SyncWords, Vec<Act>);

/// The modem's end of a line, and its GPS receiver.
struct Modem {
    port: TTYPort,
    /// Kept open, since a terminal that nobody has open hangs up.
    _far_end: TTYPort,
    input: Vec<u8>,
    fix: Option<(f64, f64)>,
    told: Option<(Timing, Planning)>,
    pledge: BTreeMap<(Run, u64), Planned>,
    search: Option<u32>,
    /// Whether the line carries nothing.
    is_cut: bool,
}

impl Modem {
    /// Plugs a new modem in, as `device`.
    fn plug_in(device: &Path) -> Self {
        let (mut port, far_end) = TTYPort::pair().unwrap();
        port.set_timeout(LONG).unwrap();
        std::os::unix::fs::symlink(far_end.name().unwrap(), device).unwrap();
        let mut modem = Modem {
            port,
            _far_end: far_end,
            input: Vec::new(),
            fix: None,
            told: None,
            pledge: BTreeMap::new(),
            search: None,
            is_cut: false,
        };
        modem.await_timing();
        modem
    }

    fn await_timing(&mut self) {
        self.told = Some(eventually(|| match self.receive_any() {
            ToModem::Timing(fleet, planning) => Some((fleet.timing, planning)),
            _ => None,
        }));
    }

    fn send(&mut self, message: FromModem) {
        if !self.is_cut {
            self.port.write_all(&line::encode(&message)).unwrap();
        }
    }

    fn ask(&mut self, question: FromModem) -> Option<ToModem> {
        self.send(question);
        while !self.is_cut {
            match self.receive_any() {
                ToModem::Timing(..) | ToModem::WantClock => {}
                ToModem::Search(word) => self.search = Some(word),
                answer => return Some(answer),
            }
        }
        None
    }

    /// Returns once the station has taken all that was sent.
    fn flush(&mut self) {
        self.ask(FromModem::WantFrame(u64::MAX));
    }

    fn receive_any(&mut self) -> ToModem {
        let mut chunk = [0; 4096];
        loop {
            if let Some(message) = from_fn(|| line::decode(&mut self.input)).find_map(Result::ok) {
                return message;
            }
            let count = self.port.read(&mut chunk).unwrap();
            self.input.extend(&chunk[..count]);
        }
    }

    fn ask_plan(&mut self, run: Run, block: u64) -> Option<Planned> {
        match self.ask(FromModem::WantPlan(run, block, self.fix))? {
            ToModem::Plan(.., plan) => plan,
            other => panic!("not a plan: {other:?}"),
        }
    }

    /// What it plays in a block.
    fn plan(&mut self, run: Run, block: u64) -> Option<Planned> {
        let (timing, planning) = self.told.clone()?;
        if planning != Planning::Pledged {
            return self.ask_plan(run, block);
        } else if timing.block(block).pledged_at.is_some() {
            return self.pledge.remove(&(run, block));
        }
        let plan = self.ask_plan(run, block)?;
        let ask = |it| Some(((run, it), self.ask_plan(run, it)?));
        let pledge: Option<Vec<_>> = timing.pledge(block).map(ask).collect();
        self.pledge.extend(pledge?);
        Some(plan)
    }
}

/// The acts of a block of so many `slots`, as the simulated air takes them.
fn on_air(acts: &[Act], slots: u64) -> Plan {
    let mask = |is_set: fn(&Act) -> bool| {
        let mut words = vec![0; slots.div_ceil(64) as usize];
        (acts.iter().enumerate())
            .for_each(|(nth, it)| words[nth / 64] |= u64::from(is_set(it)) << (nth % 64));
        words
    };
    let is_muffled = |it: &Act| it.kind == Kind::Listen && it.range < FULL_RANGE;
    let sends = |it: &Act| matches!(it.kind, Kind::Cover | Kind::Speak);
    let mut ranges = Vec::from_iter(acts.iter().map(|it| it.range * u16::from(sends(it))));
    ranges.resize(slots.next_multiple_of(64) as usize, 0);
    Plan {
        transmit: mask(sends),
        listen: mask(|it| it.kind == Kind::Listen),
        speak: Vec::from_iter(
            (0..acts.len() as u32).filter(|&it| acts[it as usize].kind == Kind::Speak),
        ),
        ranges,
        muffled: mask(is_muffled),
        hearing: acts
            .iter()
            .copied()
            .find(is_muffled)
            .map_or(0, |it| it.range),
    }
}

/// The driver or its radio, under a clock that plays runs as fast as it can. A station must be
/// told so, since it doubts a real clock that leaps from one run to the next.
struct Hurried<T>(T);

impl Driver for Hurried<modem::Modem> {
    fn open(
        &mut self,
        station: StationId,
        fleet: PublicFleet,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Box<dyn Radio>> {
        Ok(Box::new(Hurried(
            self.0.open(station, fleet, registry, token)?,
        )))
    }
}

impl Radio for Hurried<Box<dyn Radio>> {
    fn serve(&mut self, host: &mut dyn Host) {
        host.clock(true);
        self.0.serve(host);
    }

    fn ask_time(&mut self) -> bool {
        self.0.ask_time()
    }

    fn timeout(&self) -> Option<Duration> {
        self.0.timeout()
    }

    fn state(&self) -> &LinkState {
        self.0.state()
    }

    fn trouble(&self) -> Option<String> {
        self.0.trouble()
    }
}

/// Starts a station, and returns what stops it.
fn start(folder: &Folder, driver: impl Driver + 'static) -> Box<dyn FnOnce()> {
    let daemon = Daemon::open(folder, driver, &Catalog::default()).unwrap();
    let (stopper, thread) = (daemon.stopper(), thread::spawn(|| daemon.run()));
    Box::new(move || {
        stopper.stop();
        thread.join().unwrap().unwrap();
    })
}

fn station(dir: &Path, id: usize) -> (Folder, modem::Modem) {
    let port = format!("{}/tty{id}", dir.display());
    (
        Folder::of(&dir.join("fleet"), id as u16),
        modem::Modem::new(port, BAUD, None),
    )
}

/// The stations, their modems, and the air between those.
struct Field {
    dir: Scratch,
    stops: BTreeMap<usize, Box<dyn FnOnce()>>,
    modems: Vec<Modem>,
    medium: Medium,
    run: Run,
}

impl Field {
    fn new(dir: Scratch, mesh: Mesh) -> Self {
        Self::from_run(0, dir, mesh)
    }

    /// Each rover has the input `1 << id`.
    fn from_run(run: Run, dir: Scratch, mesh: Mesh) -> Self {
        let (stations, medium) = (mesh.stations.len(), Medium::new(mesh, 0));
        let (stops, modems) = Default::default();
        let mut field = Field {
            dir,
            stops,
            modems,
            medium,
            run,
        };
        (0..stations).for_each(|id| field.start(id));
        for id in 0..stations {
            (field.modems).push(Modem::plug_in(&field.dir.join(format!("tty{id}"))));
            // On a busy machine this takes so long that a station would give a silent modem up.
            for modem in &mut field.modems {
                let slot = modem.told.as_ref().unwrap().0.slots_per_run;
                let before = run.checked_sub(1).map(|run| Time::At { run, slot });
                modem.send(FromModem::Clock(before.or(Some(Time::BeforeFirstRun))));
            }
        }
        for id in 0..STATIONS {
            wait_until(|| field.client(id).status().unwrap().clock.is_some());
            field.client(id).submit(&Submission::add(1 << id)).unwrap();
        }
        field
    }

    fn start(&mut self, id: usize) {
        let (folder, driver) = station(&self.dir, id);
        self.stops.insert(id, start(&folder, Hurried(driver)));
    }

    fn client(&self, id: usize) -> Client {
        station(&self.dir, id).0.client()
    }

    fn timing(&self) -> Timing {
        self.modems[0].told.clone().unwrap().0
    }

    /// Returns what each modem played.
    fn play_block(&mut self, index: u64) -> Vec<Option<Planned>> {
        let (run, timing) = (self.run, self.timing());
        let block = timing.block(index);
        self.tell_time(block.first_slot);
        let played = Vec::from_iter(self.modems.iter_mut().map(|it| it.plan(run, index)));
        let plans = Vec::from_iter(
            played
                .iter()
                .map(|it| Some(on_air(&it.as_ref()?.1, block.slots))),
        );
        let plans = Vec::from_iter(plans.iter().map(Option::as_ref));
        for delivery in self.medium.resolve(run, block.first_slot, &plans).iter() {
            let word = |id: u16| {
                played[usize::from(id)]
                    .as_ref()
                    .map(|it| it.0.frame(&timing, delivery.slot))
            };
            let speaker = &mut self.modems[usize::from(delivery.speaker)];
            let Some(ToModem::Frame(slot, Some(frame))) =
                speaker.ask(FromModem::WantFrame(delivery.slot))
            else {
                continue;
            };
            let sent = word(delivery.speaker);
            for &id in delivery.listeners.iter().filter(|&&id| word(id) == sent) {
                self.modems[usize::from(id)].send(FromModem::Heard(slot, frame.clone()));
            }
            // One that is cut off stays between its runs, as if it had another timing.
            for modem in (self.modems.iter_mut()).filter(|it| it.is_cut && it.search == sent) {
                let overheard = line::encode(&FromModem::Overheard(frame.clone()));
                modem.port.write_all(&overheard).unwrap();
            }
        }
        played
    }

    /// Plays the rest of a run, and says which rovers went on the air.
    fn play_from(&mut self, block: u64) -> [bool; STATIONS] {
        let played =
            Vec::from_iter((block..self.timing().blocks_per_run()).map(|it| self.play_block(it)));
        self.tell_time(self.timing().slots_per_run);
        self.modems.iter_mut().for_each(Modem::flush);
        self.run += 1;
        std::array::from_fn(|id| played.iter().any(|it| it[id].is_some()))
    }

    fn tell_time(&mut self, slot: u64) {
        let run = self.run;
        for modem in self.modems.iter_mut().filter(|it| !it.is_cut) {
            modem.search = None;
            (0..2).for_each(|_| modem.send(FromModem::Clock(Some(Time::At { run, slot }))));
        }
    }

    /// Plays on until a run counts `count` rovers, and returns its sum and who is excluded.
    fn census(&mut self, count: usize) -> (u64, Vec<u16>) {
        eventually(|| {
            self.play_from(0);
            let report = self.client(0).wait_for_run(self.run - 1, LONG).unwrap();
            let result = (report.result).filter(|_| report.status == RunStatus::Committed)?;
            (result["count"] == count)
                .then(|| (result["sum"].as_u64().unwrap(), report.excluded.unwrap()))
        })
    }

    fn await_alarm(&self, id: usize, words: &str) {
        let alarms = || self.client(id).status().unwrap().alarms;
        wait_until(|| alarms().iter().any(|alarm| alarm.contains(words)));
    }

    /// Pulls a modem's plug, and plugs in one that knows nothing.
    fn replug(&mut self, id: usize) {
        let device = self.dir.join(format!("tty{id}"));
        std::fs::remove_file(&device).unwrap();
        self.modems.remove(id);
        self.await_alarm(id, "the radio is down");
        self.modems.insert(id, Modem::plug_in(&device));
    }

    fn stop(self) {
        self.stops.into_values().for_each(|stop| stop());
    }
}

/// The fix of station `id`, on a line that runs north from the origin.
fn fix(id: usize) -> (f64, f64) {
    (ORIGIN.lat + 0.002 + 0.0003 * id as f64, ORIGIN.lon)
}

fn provision_fleet(out: &Path, period_s: u64, first_run: Run) -> Timing {
    let mut class = Class::new(STATIONS, 1, STATIONS - 1, STATIONS);
    (class.schedule, class.period_s) = (ScheduleKind::Apertures, period_s);
    let mut roster = Roster::new(class, &[Role::Rover; STATIONS], vec!["census".into()]);
    (roster.origin, roster.not_before) = (Some(ORIGIN), first_run);
    let point = |y_m| GroundPoint {
        place: Place { x_m: 0.0, y_m },
        width_m: 100.0,
    };
    let site = Site {
        ground: Ground {
            lines: vec![vec![point(0.0), point(600.0)]],
        },
        range_m: RANGE_M,
        secret: [1; 32],
        cover_backoff: 1.0,
        longest_link: 0.9,
        shortest_cover: 0.12,
    };
    provision(out, &roster, Some(&site), Secret::Insecure { seed: 1 }).unwrap();
    Timing::of(&roster.class)
}

fn unfenced_field(first_run: Run) -> Field {
    let dir = Scratch::new();
    provision_fleet(&dir.join("fleet"), 600, first_run);
    let place = |id| ORIGIN.place(fix(id).0, fix(id).1).unwrap();
    let mesh = Mesh {
        range_m: RANGE_M,
        stations: (0..STATIONS).map(place).collect(),
        ..Mesh::default()
    };
    let mut field = Field::from_run(first_run, dir, mesh);
    (0..STATIONS).for_each(|id| field.modems[id].fix = Some(fix(id)));
    assert_eq!(field.census(4), (15, vec![]));
    field
}

#[test]
fn a_run_on_a_real_radio_is_dated_by_gps_time_and_base_camp_is_told_of_its_wrong_clock() {
    // Run 3,000,000 starts so many periods after 1980-01-06, less 18 leap seconds.
    let (first_run, first_second) = (3_000_000, 315_964_782 + 1_800_000_000);
    let field = unfenced_field(first_run);
    let report = field.client(0).run(field.run - 1).unwrap();
    let second = first_second + 600 * (report.run - first_run) as i64;
    assert_eq!(report.started_at.unwrap().as_second(), second);
    let status = field.client(0).status().unwrap();
    let error_s = status.time.unwrap().as_second() - second;
    assert!(status.clock_error_s.unwrap().abs_diff(error_s) <= LONG.as_secs());
    let line = "gateway fleet/station-0 --listen 127.0.0.1:0";
    let _gateway = Process::start(&field.dir, line, "gateway.log");
    let console = field
        .dir
        .join("fleet/station-0/gateway/history.sqlite.console");
    let has_alarm = |it: String| it.contains("far from GPS time");
    wait_until(|| std::fs::read_to_string(&console).is_ok_and(has_alarm));
    field.stop();
}

#[test]
fn a_fleet_on_modems_counts_a_rover_through_a_lost_fix_a_detour_and_a_pulled_plug() {
    let mut field = unfenced_field(0);
    // These modems count from 0, which is no date.
    assert_eq!(field.client(0).status().unwrap().clock_error_s, None);

    let far_off = (ORIGIN.lat, ORIGIN.lon + 0.1);
    for (bad_fix, alarm) in [(None, "no fix"), (Some(far_off), "beyond the ground")] {
        field.modems[3].fix = bad_fix;
        assert_eq!(field.play_from(0), [true, true, true, false]);
        field.await_alarm(3, alarm);
        field.client(3).submit(&Submission::add(100)).unwrap();
        assert_eq!(field.census(3), (7, vec![3]));
    }

    field.replug(3);
    field.modems[3].fix = Some(fix(3));
    assert_eq!(field.census(4), (215, vec![]));
    assert_eq!(field.client(3).status().unwrap().alarms, [""; 0]);
    field.stop();
}

/// Four rovers behind a fence, on an SX1262's rate with this `turnaround`.
fn provision_fence(turnaround: u64) -> Scratch {
    let dir = Scratch::new();
    let settings = format!(
        "range_m = 250\nruns = 1\n[class]\nstations = 4\nmax_diameter = 3\nmin_degree = 1\nmax_degree = 3\n\
         radio = {{ bits_per_s = 300000, overhead_us = 1750, max_frame_len = 255, turnaround_slots = {turnaround} }}"
    );
    dir.write("bare/scenario.toml", &settings);
    dir.write(
        "bare/stations.csv",
        "id,x_m,y_m\n0,0,0\n1,90,0\n2,180,0\n3,270,0",
    );
    dir.write(
        "bare/ground.csv",
        "line,x_m,y_m,width_m\n0,0,0,50\n0,300,0,50",
    );
    printed(&dir, "plan bare --out mesh --runs 0");
    printed(&dir, "provision mesh --out fleet");
    dir
}

fn fenced_field() -> Field {
    let dir = provision_fence(12);
    let mesh = Scenario::load(dir.join("mesh")).unwrap().mesh();
    let mut field = Field::new(dir, mesh);
    assert_eq!(field.census(4), (15, vec![]));
    field
}

#[test]
fn a_line_that_is_too_slow_for_the_fence_is_refused_with_the_cure() {
    let line = "station fleet/station-0 --modem tty";
    provision_fence(1).refuses(line, "it takes `turnaround_slots = ");
    provision_fence(12).refuses(&format!("{line} --baud 9600"), "it takes --baud ");
}

#[test]
fn a_faulty_modem_on_a_fence_costs_only_time_and_raises_an_alarm() {
    let mut field = fenced_field();
    for (id, sum) in [(3, 115), (STATIONS, 215)] {
        field.client(3).submit(&Submission::add(100)).unwrap();
        let blocks = field.timing().blocks_per_run();
        for block in 0..blocks / 2 {
            field.modems[id].port.write_all(b"\x07line noise").unwrap();
            field.modems[id].is_cut = block % 3 == 1;
            field.play_block(block);
        }
        field.await_alarm(id, "noisy");
        field.replug(id);
        field.modems[id].send(FromModem::Clock(None));
        field.await_alarm(id, "no GPS time");
        field.modems[id].send(FromModem::Missed);
        field.await_alarm(id, "too slow");
        field.play_from(blocks / 2);
        assert_eq!(field.census(4), (sum, vec![]));
    }
    assert_eq!(field.client(3).status().unwrap().alarms, [""; 0]);
    field.await_alarm(3, "says nothing");
    assert_eq!(field.census(4), (215, vec![]));
    field.stop();
}

#[test]
fn a_relays_modem_has_all_its_covers_when_its_station_dies_and_the_next_start_keeps_out() {
    let mut field = fenced_field();
    let (run, timing) = (field.run, field.timing());
    let invitations = (0..).find(|&it| timing.block(it).kind == PhaseKind::Invitations);
    let pledged = timing.pledge(invitations.unwrap());
    (0..pledged.start).for_each(|it| drop(field.play_block(it)));
    let covers = |plan: &Planned| plan.1.iter().filter(|it| it.kind == Kind::Cover).count();
    let promised = |&id: &usize| field.modems[id].pledge.values().map(covers).sum::<usize>();
    let mut relays = Vec::from_iter(STATIONS..field.modems.len());
    relays.sort_by_key(promised);
    let dead = relays.pop().filter(|it| promised(it) > 0).unwrap();
    field.stops.remove(&dead).unwrap()();
    field.start(dead);

    for block in pledged.clone() {
        let played = field.play_block(block);
        assert!(played[dead].is_some());
        assert_eq!(field.modems[dead].ask_plan(run, block), None);
        // A pledge is just what a station that lives would have had its modem do.
        for &id in &relays {
            assert_eq!(field.modems[id].ask_plan(run, block), played[id]);
        }
    }
    field.play_from(pledged.end);
    assert_eq!(field.census(4), (15, vec![]));
    field.stop();
}

#[test]
fn a_rover_that_missed_an_epoch_finds_the_beacon_by_its_sync_word() {
    let mut field = fenced_field();
    field.medium.set_cuts(&[vec![3]]);
    wait_until(|| field.census(3) == (7, vec![3]) && field.modems[3].search.is_some());
    field.modems[3].is_cut = true;
    let line = "provision mesh --out next --after fleet --over-the-air --first-run";
    printed(&field.dir, &format!("{line} {}", field.run + 12));
    printed(&field.dir, "rekey fleet/station-0 --from next");
    wait_until(|| {
        field.play_from(0);
        field.dir.join("fleet/station-3/identity/epoch-1").exists()
    });
    field.medium.set_cuts(&[]);
    field.modems[3].is_cut = false;
    assert_eq!(field.census(4), (15, vec![]));
    assert_eq!(field.client(3).status().unwrap().epoch, 1);
    field.stop();
}

/// Gives `test` the modem and a client of a station that has seen run 0 end, and that time.
fn with_one_station(period_s: u64, test: impl FnOnce(&mut Modem, Client, Time)) {
    let dir = Scratch::new();
    let slot = provision_fleet(&dir.join("fleet"), period_s, 0).slots_per_run;
    let (folder, driver) = station(&dir, 0);
    let stop = start(&folder, driver);
    let (mut modem, now) = (Modem::plug_in(&dir.join("tty0")), Time::At { run: 0, slot });
    modem.send(FromModem::Clock(Some(now)));
    folder.client().wait_for_run(0, LONG).unwrap();
    // The outcome can be told before the status has stopped saying that there is no modem.
    wait_until(|| folder.client().status().unwrap().radio == RadioState::Attached);
    test(&mut modem, folder.client(), now);
    stop();
}

#[test]
fn the_latest_run_is_stale_unless_the_modem_answers() {
    with_one_station(600, |modem, client, now| {
        wait_until(|| {
            thread::scope(|scope| {
                let latest = scope.spawn(|| client.latest_run());
                while !latest.is_finished() {
                    modem.send(FromModem::Clock(Some(now)));
                    thread::sleep(Duration::from_millis(20));
                }
                latest.join().unwrap().is_ok_and(|it| !it.stale)
            })
        });
        modem.flush();
        assert!(client.latest_run().unwrap().stale);
    });
}

#[test]
fn a_modem_that_missed_the_timing_is_told_again_without_asking() {
    with_one_station(600, |modem, _, now| {
        // The line is never silent, so it is not opened anew.
        let told = eventually(|| {
            modem.send(FromModem::Clock(Some(now)));
            let told = (modem.port.bytes_to_read().unwrap() > 0).then(|| modem.receive_any());
            // The station also times the line, and searches for its fleet.
            told.filter(|it| !matches!(it, ToModem::WantClock | ToModem::Search(_)))
        });
        assert!(matches!(told, ToModem::Timing(..)));
    });
}

#[test]
fn readings_that_waited_on_the_line_are_not_taken_for_the_time() {
    let dir = Scratch::new();
    let slot = provision_fleet(&dir.join("fleet"), 600, 0).slots_per_run;
    let (folder, driver) = station(&dir, 0);
    let stop = start(&folder, driver);
    let mut modem = Modem::plug_in(&dir.join("tty0"));
    stop();
    (0..2).for_each(|run| modem.send(FromModem::Clock(Some(Time::At { run, slot: 0 }))));

    let (stop, client) = (start(&folder, station(&dir, 0).1), folder.client());
    wait_until(|| {
        modem.send(FromModem::Clock(Some(Time::At { run: 1, slot })));
        let status = client.status().unwrap();
        assert_eq!(status.alarms.iter().find(|it| it.contains("leapt")), None);
        status.last_run == Some(1)
    });
    assert_eq!(client.submit(&Submission::add(1)).unwrap().first_run, 2);
    stop();
}

#[test]
fn a_modem_that_restarts_raises_an_alarm_which_outlasts_its_next_reading() {
    with_one_station(600, |modem, client, now| {
        let says_so = |it: &Status| it.alarms.iter().any(|it| it.contains("has restarted"));
        for (message, radio) in [
            (FromModem::WantTiming, RadioState::Down),
            (FromModem::Clock(Some(now)), RadioState::Attached),
        ] {
            modem.send(message);
            let status = eventually(|| client.status().ok().filter(|it| it.radio == radio));
            assert!(says_so(&status), "{:?}", status.alarms);
        }
    });
}

#[test]
fn a_modem_that_talks_and_never_tells_the_time_raises_an_alarm() {
    with_one_station(600, |modem, client, _| {
        wait_until(|| {
            modem.flush();
            let alarms = client.status().unwrap().alarms;
            alarms.iter().any(|it| it.contains("no reading"))
        });
    });
}

#[test]
fn a_clock_that_stands_still_raises_an_alarm() {
    with_one_station(1, |modem, client, now| {
        wait_until(|| {
            modem.send(FromModem::Clock(Some(now)));
            modem.flush();
            let alarms = client.status().unwrap().alarms;
            alarms.iter().any(|it| it.contains("stood still"))
        });
    });
}
