//! Real stations on apertures, each with a modem at the far end of a pseudo-terminal.

use std::io::{self, Read, Write};
use std::path::Path;
use std::thread;
use std::time::Duration;

use modem::Port;
use modem::line::{self, FromModem, ToModem};
use quiet_mesh_client::{Client, RunStatus, Submission};
use quiet_mesh_core::{
    Catalog, Class, Ground, GroundPoint, Origin, Place, Plan, Role, Run, ScheduleKind, Site,
    StationId, Time, Timing,
};
use quiet_mesh_radio::mio::{Registry, Token};
use quiet_mesh_radio::{Driver, Host, LinkState, PublicFleet, Radio};
use quiet_mesh_scenario::Mesh;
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

/// The modem's end of a line, and its GPS receiver.
struct Modem {
    port: TTYPort,
    /// Kept open, since a terminal that nobody has open hangs up.
    _far_end: TTYPort,
    input: Vec<u8>,
    fix: Option<(f64, f64)>,
}

impl Modem {
    /// Plugs a new modem in, as `device`.
    fn plug_in(device: &Path, fix: Option<(f64, f64)>) -> Self {
        let (mut port, far_end) = TTYPort::pair().unwrap();
        port.set_timeout(LONG).unwrap();
        std::os::unix::fs::symlink(far_end.name().unwrap(), device).unwrap();
        let mut modem = Modem {
            port,
            _far_end: far_end,
            input: Vec::new(),
            fix,
        };
        assert!(matches!(modem.receive_any(), ToModem::Timing(..)));
        modem
    }

    fn send(&mut self, message: FromModem) {
        self.port.write_all(&line::encode(&message)).unwrap();
    }

    fn receive(&mut self) -> ToModem {
        loop {
            match self.receive_any() {
                ToModem::Timing(..) | ToModem::Search => {}
                message => return message,
            }
        }
    }

    fn receive_any(&mut self) -> ToModem {
        let mut chunk = [0; 4096];
        loop {
            if let Some(message) = line::decode(&mut self.input) {
                return message;
            }
            let count = self.port.read(&mut chunk).unwrap();
            self.input.extend(&chunk[..count]);
        }
    }

    fn plan(&mut self, run: Run, block: u64) -> Option<Plan> {
        self.send(FromModem::WantPlan(run, block, self.fix));
        match self.receive() {
            ToModem::Plan(.., plan) => plan,
            other => panic!("not a plan: {other:?}"),
        }
    }
}

/// The driver or its radio, under a clock that plays runs as fast as it can. A station must be
/// told so, since it doubts a real clock that leaps from one run to the next.
struct Hurried<T>(T);

impl Driver for Hurried<Port> {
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
}

/// The modems, the air between them, and their stations' clients.
struct Field {
    modems: Vec<Modem>,
    clients: Vec<Client>,
    medium: Medium,
    timing: Timing,
}

impl Field {
    /// Plays a run, and says which stations went on the air.
    fn play(&mut self, run: Run) -> [bool; STATIONS] {
        let mut has_played = [false; STATIONS];
        for block in 0..self.timing.blocks_per_run() {
            let slot = block * self.timing.block_slots;
            self.tell_time(Time::At { run, slot });
            let plans = Vec::from_iter(self.modems.iter_mut().map(|it| it.plan(run, block)));
            (0..STATIONS).for_each(|id| has_played[id] |= plans[id].is_some());
            let plans = Vec::from_iter(plans.iter().map(Option::as_ref));
            for delivery in self.medium.resolve(run, slot, &plans).iter() {
                let speaker = &mut self.modems[usize::from(delivery.speaker)];
                speaker.send(FromModem::WantFrame(delivery.slot));
                let ToModem::Frame(slot, Some(frame)) = speaker.receive() else {
                    continue;
                };
                for &id in delivery.listeners {
                    self.modems[usize::from(id)].send(FromModem::Heard(slot, frame.clone()));
                }
            }
        }
        let slot = self.timing.slots_per_run;
        self.tell_time(Time::At { run, slot });
        has_played
    }

    fn tell_time(&mut self, now: Time) {
        for modem in &mut self.modems {
            modem.port.write_all(b"\x07line noise").unwrap();
            (0..2).for_each(|_| modem.send(FromModem::Clock(Some(now))));
        }
    }

    /// Plays on from `run` until one counts `count` rovers, and returns its sum and who is excluded.
    fn census(&mut self, run: &mut Run, count: usize) -> (u64, Vec<u16>) {
        eventually(|| {
            self.play(*run);
            let report = self.clients[0].wait_for_run(*run, LONG).unwrap();
            *run += 1;
            let result = report
                .result
                .filter(|_| report.status == RunStatus::Committed)?;
            (result["count"] == count)
                .then(|| (result["sum"].as_u64().unwrap(), report.excluded.unwrap()))
        })
    }

    fn await_alarm(&self, id: usize, words: &str) {
        let alarms = || self.clients[id].status().unwrap().alarms;
        wait_until(|| alarms().iter().any(|alarm| alarm.contains(words)));
    }
}

/// The fix of station `id`, on a line that runs north from the origin.
fn fix(id: usize) -> (f64, f64) {
    (ORIGIN.lat + 0.002 + 0.0003 * id as f64, ORIGIN.lon)
}

fn provision_fleet(out: &Path) -> Timing {
    let mut class = Class::new(STATIONS, 1, STATIONS - 1, STATIONS);
    class.schedule = ScheduleKind::Apertures;
    let mut roster = Roster::new(class, &[Role::Rover; STATIONS], vec!["census".into()]);
    roster.origin = Some(ORIGIN);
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

#[test]
fn a_fleet_on_modems_counts_a_rover_through_a_lost_fix_a_detour_and_a_pulled_plug() {
    let dir = tempfile::tempdir().unwrap();
    let (fleet, device) = (dir.path().join("fleet"), |id| {
        dir.path().join(format!("tty{id}"))
    });
    let timing = provision_fleet(&fleet);
    let folders: [_; STATIONS] = std::array::from_fn(|id| Folder::of(&fleet, id as u16));
    let stations: [_; STATIONS] = std::array::from_fn(|id| {
        let port = Hurried(Port(device(id).to_str().unwrap().into()));
        let daemon = Daemon::open(&folders[id], port, &Catalog::default()).unwrap();
        (daemon.stopper(), thread::spawn(|| daemon.run()))
    });
    let place = |id| ORIGIN.place(fix(id).0, fix(id).1).unwrap();
    let mesh = Mesh {
        range_m: RANGE_M,
        stations: (0..STATIONS).map(place).collect(),
        ..Mesh::default()
    };
    let mut field = Field {
        modems: (0..STATIONS)
            .map(|id| Modem::plug_in(&device(id), Some(fix(id))))
            .collect(),
        clients: folders.iter().map(Folder::client).collect(),
        medium: Medium::new(mesh, 0),
        timing,
    };
    field.tell_time(Time::BeforeFirstRun);
    for (id, client) in field.clients.iter().enumerate() {
        wait_until(|| client.status().unwrap().clock.is_some());
        client.submit(&Submission::add(1 << id)).unwrap();
    }
    let mut run = 0;
    assert_eq!(field.census(&mut run, 4), (15, vec![]));

    let far_off = (ORIGIN.lat, ORIGIN.lon + 0.1);
    for (bad_fix, alarm) in [(None, "no fix"), (Some(far_off), "beyond the ground")] {
        field.modems[3].fix = bad_fix;
        assert_eq!(field.play(run), [true, true, true, false]);
        run += 1;
        field.await_alarm(3, alarm);
        field.clients[3].submit(&Submission::add(100)).unwrap();
        assert_eq!(field.census(&mut run, 3), (7, vec![3]));
    }

    std::fs::remove_file(device(3)).unwrap();
    field.modems.pop();
    field.await_alarm(3, "the radio is down");
    field.modems.push(Modem::plug_in(&device(3), Some(fix(3))));
    assert_eq!(field.census(&mut run, 4), (215, vec![]));
    assert_eq!(field.clients[3].status().unwrap().alarms, [""; 0]);

    for (stopper, thread) in stations {
        stopper.stop();
        thread.join().unwrap().unwrap();
    }
}

/// Gives `test` the modem and a client of a station that has seen run 0 end, and that time.
fn with_one_station(test: impl FnOnce(&mut Modem, Client, Time)) {
    let dir = tempfile::tempdir().unwrap();
    let (fleet, device) = (dir.path().join("fleet"), dir.path().join("tty"));
    let slot = provision_fleet(&fleet).slots_per_run;
    let (folder, port) = (Folder::of(&fleet, 0), Port(device.to_str().unwrap().into()));
    let daemon = Daemon::open(&folder, port, &Catalog::default()).unwrap();
    let (stopper, thread) = (daemon.stopper(), thread::spawn(|| daemon.run()));
    let (mut modem, now) = (Modem::plug_in(&device, None), Time::At { run: 0, slot });
    modem.send(FromModem::Clock(Some(now)));
    folder.client().wait_for_run(0, LONG).unwrap();
    test(&mut modem, folder.client(), now);
    stopper.stop();
    thread.join().unwrap().unwrap();
}

#[test]
fn the_latest_run_is_stale_unless_the_modem_answers() {
    with_one_station(|modem, client, now| {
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
        // The answer to this follows every reading above.
        modem.send(FromModem::WantFrame(0));
        while !matches!(modem.receive(), ToModem::Frame(..)) {}
        assert!(client.latest_run().unwrap().stale);
    });
}

#[test]
fn a_modem_that_missed_the_timing_is_told_again_without_asking() {
    with_one_station(|modem, _, now| {
        // The line is never silent, so it is not opened anew.
        let told = eventually(|| {
            modem.send(FromModem::Clock(Some(now)));
            let told = (modem.port.bytes_to_read().unwrap() > 0).then(|| modem.receive_any());
            // The station also times the line, and searches for its fleet.
            told.filter(|it| !matches!(it, ToModem::WantClock | ToModem::Search))
        });
        assert!(matches!(told, ToModem::Timing(..)));
    });
}
