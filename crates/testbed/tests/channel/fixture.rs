use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut};
use std::thread::{self, JoinHandle};

use quiet_mesh_core::{Class, Place, Run, Slot, StationId, Time, Timing};
use quiet_mesh_radio::control::{ChannelStatus, Control};
use quiet_mesh_radio::{Address, Planning, PublicFleet};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::air::{Medium, Tap, TapFormat};
use quiet_mesh_testbed::channel::{Channel, Config};
pub use quiet_mesh_testing::{LONG, eventually};
use tempfile::TempDir;

use crate::toy::{Station, Toy};

pub const STATIONS: StationId = 12;

pub fn toy_fleet() -> PublicFleet {
    PublicFleet {
        timing: Timing {
            turnaround_slots: 1,
            timetable: None,
            stations: STATIONS as usize,
            frame_len: 24,
            block_slots: 128,
            slots_per_run: 40 * 128,
            cutoff_slot: 39 * 128,
            slot_ns: 200_000,
            period_ns: 1_500_000_000,
            ..Timing::of(&Class::new(4, 2, 1, 3))
        },
        shift_ns: 0,
        id: [1; 32],
        fingerprint: [1; 32],
    }
}

pub fn at(run: Run, block: u64) -> Time {
    let slot = block * toy_fleet().timing.block_slots;
    Time::At { run, slot }
}

pub fn deadline(run: Run) -> Time {
    at(run, toy_fleet().timing.blocks_per_run())
}

pub fn everyone() -> Vec<StationId> {
    (0..STATIONS).collect()
}

/// A held channel with a tap, over a line in which each station reaches two each way. Post 0
/// hears station 0 alone.
pub fn config() -> Site {
    let dir = tempfile::tempdir().unwrap();
    let place = |x_m| Place { x_m, y_m: 0.0 };
    let mesh = Mesh {
        range_m: 25.0,
        stations: (0..STATIONS)
            .map(|id| place(f64::from(id) * 10.0))
            .collect(),
        posts: [-20.0, 30.0, 90.0].map(place).into(),
        ..Mesh::default()
    };
    let mut config = Config::new(mesh, dir.path());
    (config.hold, config.patience, config.tap.tap) = (true, LONG, TapFormat::Csv);
    Site { config, _dir: dir }
}

/// A channel's settings, with a folder that goes when they do.
pub struct Site {
    config: Config,
    _dir: TempDir,
}

impl Deref for Site {
    type Target = Config;

    fn deref(&self) -> &Config {
        &self.config
    }
}

impl DerefMut for Site {
    fn deref_mut(&mut self) -> &mut Config {
        &mut self.config
    }
}

/// A channel on a thread, which is stopped when this is dropped.
pub struct Running {
    pub control: Control,
    thread: Option<JoinHandle<anyhow::Result<()>>>,
}

impl Running {
    pub fn start(config: &Site) -> Self {
        let channel = Channel::bind(config).unwrap();
        Running {
            thread: Some(thread::spawn(|| channel.run())),
            control: Control::connect(&config.dir, LONG).unwrap(),
        }
    }

    /// Starts a channel, and attaches every station to its Unix socket.
    pub fn with_stations(config: &Site) -> (Self, Vec<Station>) {
        Running::with_fleet(config, &toy_fleet())
    }

    pub fn with_fleet(config: &Site, fleet: &PublicFleet) -> (Self, Vec<Station>) {
        let mut running = Running::start(config);
        let stations = all_of(fleet, config);
        running.await_stations(&everyone());
        (running, stations)
    }

    pub fn await_stations(&mut self, ids: &[StationId]) {
        assert!(self.control.wait_attached(ids, LONG).unwrap());
    }

    pub fn play_to(&mut self, time: Time) {
        self.control.hold_at(time).unwrap();
        assert!(self.control.wait_until(time, LONG).unwrap());
    }

    pub fn status(&mut self) -> ChannelStatus {
        self.control.status().unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(thread) = self.thread.take().filter(|_| !thread::panicking()) {
            self.control.stop().unwrap();
            thread.join().unwrap().unwrap();
        }
    }
}

pub fn station(config: &Config, id: StationId) -> Station {
    station_of(&toy_fleet(), config, id)
}

pub fn all_of(fleet: &PublicFleet, config: &Config) -> Vec<Station> {
    Vec::from_iter((0..STATIONS).map(|id| station_of(fleet, config, id)))
}

/// Whether the last time that each was told is `time`.
pub fn are_at(stations: &[Station], time: Time) -> bool {
    (stations.iter()).all(|it| it.toy().times.last() == Some(&time))
}

pub fn station_of(fleet: &PublicFleet, config: &Config, id: StationId) -> Station {
    let address = Address::of_channel(&config.dir);
    Station::start(address, id, fleet.clone(), Time::BeforeFirstRun)
}

/// Plays `runs` in the simulator's order with no sockets. The site has the tap.
pub fn reference(config: &Config, runs: Run) -> (Vec<Toy>, Site) {
    reference_for(&toy_fleet().timing, config, runs, |_, _| {})
}

/// `before_block` may change the air.
pub fn reference_for(
    timing: &Timing,
    config: &Config,
    runs: Run,
    before_block: impl Fn(Time, &mut Medium),
) -> (Vec<Toy>, Site) {
    let site = self::config();
    let mut medium = Medium::with_loss_key(config.mesh.clone(), config.loss_key);
    let mut toys: Vec<Toy> = (0..STATIONS)
        .map(|id| Toy::new(id, timing.clone()))
        .collect();
    let tell = |toys: &mut [Toy], time| toys.iter_mut().for_each(|toy| toy.advance(time));
    tell(&mut toys, Time::BeforeFirstRun);
    for run in 0..runs {
        let mut tap = Tap::open(&site.tap_dir, config.tap, timing, &config.post_ids, run).unwrap();
        let mut pledges = BTreeMap::new();
        let mut unheard: VecDeque<(Slot, StationId, Vec<u8>)> = VecDeque::new();
        let pass_on = |toys: &mut [Toy], unheard: &mut VecDeque<_>, slot| {
            let is_silent = timing.frame_len_at(slot) == 0;
            let is_due =
                |it: &mut (Slot, _, _)| is_silent || it.0 + timing.turnaround_slots <= slot;
            while let Some((slot, id, frame)) = unheard.pop_front_if(is_due) {
                toys[usize::from(id)].hear(slot, Vec::as_slice(&frame));
            }
        };
        for block in 0..timing.blocks_per_run() {
            let slot = timing.block(block).first_slot;
            pass_on(&mut toys, &mut unheard, slot);
            tell(&mut toys, Time::At { run, slot });
            before_block(Time::At { run, slot }, &mut medium);
            let plan = |(id, toy): (_, &mut Toy)| {
                let (place, is_relay) = (medium.fix(id, run), toy.planning() == Planning::Pledged);
                let pledged = timing.pledge(block).filter(|_| is_relay);
                pledges.extend(pledged.map(|it| ((id, it), toy.plan(run, it, place))));
                (pledges.remove(&(id, block))).unwrap_or_else(|| toy.plan(run, block, place))
            };
            let plans: Vec<_> = (0..).zip(&mut toys).map(plan).collect();
            let listens = |id: StationId, heard: Slot| {
                let (plan, offset) = (plans[usize::from(id)].as_ref(), (heard - slot) as usize);
                plan.is_some_and(|it| it.listen[offset / 64] >> (offset % 64) & 1 == 1)
            };
            // The channel asks for every frame that reaches a rover which cannot transmit.
            let mut overheard = plans.clone();
            for (toy, plan) in toys.iter().zip(&mut overheard) {
                if toy.planning() == Planning::Cued && timing.block(block).kind.is_for_rovers() {
                    plan.iter_mut().for_each(|it| it.listen.fill(!0));
                }
            }
            let plans: Vec<_> = overheard.iter().map(Option::as_ref).collect();
            for delivery in medium.resolve(run, slot, &plans).iter() {
                pass_on(&mut toys, &mut unheard, delivery.slot);
                let speaker = &mut toys[usize::from(delivery.speaker)];
                let frame = speaker.frame(delivery.slot).unwrap();
                let listeners = delivery
                    .listeners
                    .iter()
                    .filter(|&&id| listens(id, delivery.slot));
                unheard.extend(listeners.map(|&id| (delivery.slot, id, frame.clone())));
                tap.record(delivery.slot, delivery.posts, &frame).unwrap();
            }
        }
        let slot = timing.slots_per_run;
        pass_on(&mut toys, &mut unheard, slot);
        tell(&mut toys, Time::At { run, slot });
        tap.flush().unwrap();
    }
    (toys, site)
}

/// The hex of [`crate::toy::MAGIC`].
pub const MAGIC_HEX: &str = "746f796672616d65";

/// A row of a tap.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    pub slot: u64,
    pub post: u32,
    pub frame: String,
}

pub fn tap_rows(config: &Config, run: Run) -> Vec<Row> {
    let text = std::fs::read_to_string(config.tap_dir.join(format!("run-{run}.csv"))).unwrap();
    let row = |line: &str| {
        let cells: Vec<&str> = line.split(',').collect();
        Row {
            slot: cells[0].parse().unwrap(),
            post: cells[1].parse().unwrap(),
            frame: cells[3].into(),
        }
    };
    text.lines().skip(1).map(row).collect()
}
