//! A simulated fleet with its clients, and a judge that hears all that they are told.

mod act;
mod answers;
mod duties;
mod epochs;

use std::collections::BTreeMap;

use quiet_mesh_check::{self as check, Report};
use quiet_mesh_core::{Fate, Keys, MemoryStore, OldRoster, Run, StationId, Time};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::{Power, Setup, Sim};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::duties::Duties;
use crate::clients::Clients;
use crate::deliveries::Deliveries;
use crate::ether::Ether;
use crate::senders::Senders;
use crate::witness::Witness;
use crate::{Coverage, Drive};

/// What a history came to.
#[derive(Debug)]
pub struct TrialReport {
    /// The designs that the fleet's class chose, in words.
    pub design: String,
    /// The judge's report on what the clients were told.
    pub report: Report,
    /// What else was wrong: on the air, at a store, or with the timing of an answer.
    pub faults: Vec<String>,
    /// What the history reached.
    pub coverage: Coverage,
    /// Every step, if [`World::keep_trace`] was called.
    pub trace: Vec<String>,
}

impl TrialReport {
    /// Every breach and fault, in words.
    pub fn failures(&self) -> Vec<String> {
        let breaches = self.report.breaches.iter();
        let breaches = breaches.map(|it| format!("promise {} ({:?}), {it}", it.promise, it.rule));
        breaches.chain(self.faults.iter().cloned()).collect()
    }
}

/// What the world knows of one station.
struct Dossier<D: Drive> {
    backups: Vec<(D::Image, Keys)>,
    /// The faults that its next start heals.
    ailments: Vec<check::RecordedFault>,
    has_bad_disk: bool,
    /// The latest run in which it was not up with a sound disk throughout.
    troubled_in: Option<Run>,
    /// The run of its latest wipe or rollback.
    lost_disk_in: Option<i64>,
    /// The latest committed run that had it as a member.
    counted_in: Option<Run>,
}

/// A fleet that is played block by block, with an [`Action`](crate::Action) between any two.
pub struct World<D: Drive = MemoryStore> {
    sim: Sim<D>,
    first_mesh: Mesh,
    cuts: Vec<Vec<StationId>>,
    rovers: Vec<StationId>,
    /// The first run of the present roster, if an epoch has changed it.
    roster_from: Option<i64>,
    /// Those of the epochs that have ended.
    rosters: Vec<OldRoster>,
    dossiers: Vec<Dossier<D>>,
    /// For each run, whether some station committed it and whether some station aborted it.
    endings: BTreeMap<Run, (bool, bool)>,
    clients: Clients,
    deliveries: Deliveries,
    senders: Senders,
    duties: Duties,
    ether: Ether,
    witness: Witness,
    coverage: Coverage,
    rng: SmallRng,
}

impl<D: Drive> World<D> {
    /// A new fleet, before its first run.
    pub fn new(setup: &Setup) -> Self {
        let fleet = &setup.fleet;
        let stations = 0..fleet.class().stations as StationId;
        let empty = |_| D::open(D::Image::default()).expect("an empty store opens");
        let dossier = |_| Dossier {
            backups: Vec::new(),
            ailments: Vec::new(),
            has_bad_disk: false,
            troubled_in: None,
            lost_disk_in: None,
            counted_in: None,
        };
        World {
            sim: Sim::with_stores(setup, empty).expect("a station boots on an empty store"),
            first_mesh: setup.mesh.clone(),
            cuts: Vec::new(),
            rovers: stations.clone().filter(|&id| fleet.is_rover(id)).collect(),
            roster_from: None,
            rosters: Vec::new(),
            dossiers: stations.map(dossier).collect(),
            endings: BTreeMap::new(),
            clients: Clients::default(),
            deliveries: Deliveries::default(),
            senders: Senders::default(),
            duties: Duties::default(),
            ether: Ether::new(fleet.class().schedule, setup.seed),
            witness: Witness::new(fleet),
            coverage: Coverage::default(),
            rng: SmallRng::seed_from_u64(!setup.seed),
        }
    }

    /// Keeps every step from now on, for [`TrialReport::trace`].
    pub fn keep_trace(&mut self) {
        self.witness.trace = Some(Vec::new());
    }

    /// The fleet, to look at.
    pub fn sim(&self) -> &Sim<D> {
        &self.sim
    }

    /// The rovers.
    pub fn rovers(&self) -> &[StationId] {
        &self.rovers
    }

    /// The stations of the fence, from its centre outward.
    pub fn relays(&self) -> Vec<StationId> {
        let Some(map) = self.sim.fleet().fence() else {
            return Vec::new();
        };
        (map.by_rank().iter().map(|&it| map.fence().relays[it].id)).collect()
    }

    /// The index of the next block, which between runs is one past the last.
    pub fn block(&self) -> u64 {
        let timing = self.sim.fleet().timing();
        let block = match self.sim.time() {
            Time::At { slot, .. } => timing.block_at(slot),
            Time::BeforeFirstRun => None,
        };
        block.map_or(timing.blocks_per_run(), |it| it.index)
    }

    /// Whether the clock is before the first run or at a deadline.
    pub fn is_between_runs(&self) -> bool {
        let deadline = self.sim.fleet().timing().slots_per_run;
        !matches!(self.sim.time(), Time::At { slot, .. } if slot < deadline)
    }

    /// Whether the promises' assumption would still hold if `station` lost its disk: no more than
    /// the spare disks go between a rover's last counted run and now, under one roster.
    pub fn can_spare_disk(&self, station: StationId) -> bool {
        let since = Some(self.all_counted_in());
        let is_lost = |&&id: &&StationId| {
            id == station || self.dossiers[usize::from(id)].lost_disk_in >= since
        };
        self.rovers.contains(&station)
            && since >= self.roster_from
            && self.rovers.iter().filter(is_lost).count()
                <= check::disks_tolerated(self.rovers.len())
    }

    /// The earliest of the rovers' last counted runs, or -1.
    fn all_counted_in(&self) -> i64 {
        let counted_in = |&id: &StationId| self.dossiers[usize::from(id)].counted_in;
        let earliest = self.rovers.iter().filter_map(counted_in).min();
        earliest.map_or(-1, |run| run as i64)
    }

    /// Plays one block.
    pub fn step(&mut self) {
        let run = match self.is_between_runs() {
            true => self.sim.time().next_run(),
            false => self.sim.time().next_run() - 1,
        };
        for (id, dossier) in (0..).zip(&mut self.dossiers) {
            if self.sim.power(id) != Power::Up || dossier.has_bad_disk {
                dossier.troubled_in = Some(run);
            }
        }
        self.sim.step(&mut self.ether);
        self.witness.set_time(self.sim.time());
        self.watch_duties();
        self.serve_clients();
        let is_over = self.is_between_runs();
        for station in self.rovers.clone() {
            let told = self.ask(station, run);
            if is_over && !told && self.dossiers[usize::from(station)].troubled_in < Some(run) {
                self.witness
                    .fault(station, "had no outcome at the deadline");
            }
        }
    }

    /// Plays on to the next deadline, and returns its run.
    pub fn play_run(&mut self) -> Run {
        self.step();
        while !self.is_between_runs() {
            self.step();
        }
        self.sim.time().next_run() - 1
    }

    /// Plays a whole run that every rover is owed. Returns whether each committed it as a member.
    pub fn play_calm_run(&mut self) -> bool {
        let run = self.play_run();
        let stations = self.rovers.clone();
        self.witness
            .event(check::RecordedEvent::Joined { run, stations });
        let (up, down) = (self.relays(), Vec::new());
        (self.witness).event(check::RecordedEvent::Relays { run, up, down });
        let outcome = |&id| self.sim.outcome(id, run).ok().flatten();
        (self.rovers.iter()).all(|id| outcome(id).is_some_and(|it| it.counted.is_some()))
    }

    /// What each offer's client was last told of it, in the order of the offers.
    pub fn fates(&self) -> Vec<Option<Fate>> {
        self.clients.fates().map(|fate| fate.cloned()).collect()
    }

    /// Plays calm runs until every delivery is over. Returns what each client was told, or None if
    /// that takes more than `runs`.
    pub fn finish_deliveries(&mut self, runs: usize) -> Option<Vec<Fate>> {
        for _ in 0..runs {
            self.act(crate::Action::AskFates);
            if self.deliveries.are_over() {
                return self.deliveries.fates().map(|fate| fate.cloned()).collect();
            }
            self.play_run();
        }
        None
    }

    /// Plays calm runs until every order has ended. Returns false if `runs` in a row end none.
    pub fn finish_orders(&mut self, runs: usize) -> bool {
        while let open @ 1.. = self.senders.open() {
            let mut ends_one = |_| {
                self.play_run();
                self.senders.open() < open
            };
            if !(0..runs).any(&mut ends_one) {
                return false;
            }
        }
        true
    }

    /// Asks every station about every run and input once more, and judges the history.
    pub fn finish(mut self) -> TrialReport {
        for station in self.rovers.clone() {
            self.ask_every_run(station);
        }
        self.clients.ask_fates(&self.sim, true, &mut self.witness);
        let mut coverage = self.coverage;
        let split = self
            .endings
            .values()
            .filter(|&&ending| ending == (true, true));
        coverage.add(
            "runs that some committed and some aborted",
            split.count() as u64,
        );
        coverage.add("frames", self.ether.frames);
        let fates = self.clients.fates().flatten();
        let unknown = fates.filter(|fate| matches!(fate, Fate::Unknown { .. }));
        coverage.add(
            "inputs whose fate was told as unknown",
            unknown.count() as u64,
        );
        let results = &self.witness.results;
        let followed = results.values().filter_map(|it| it["follows"].as_u64());
        let adopted = followed.filter(|run| self.endings.get(run).is_none_or(|it| !it.0));
        coverage.add(
            "runs that were followed though nobody committed them",
            adopted.count() as u64,
        );
        let (report, mut faults, trace) = self.witness.finish();
        faults.extend(self.ether.faults);
        coverage.add("runs", report.runs);
        coverage.add("runs committed", report.committed_runs);
        coverage.add("inputs acknowledged", report.acks);
        coverage.add("inputs lost with a disk", report.lost_with_disks);
        let class = self.sim.fleet().class();
        TrialReport {
            design: class.schedule.to_string(),
            report,
            faults,
            coverage,
            trace,
        }
    }
}
