//! A fleet whose stations may be in different epochs, the air that they share, and what must stay true of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use quiet_mesh_core::{Block, Decision, Event, PhaseKind, Run, RunReport, Serial, StationId, Time};
use quiet_mesh_sim::Setup;
use quiet_mesh_sim::air::Medium;

use super::operator::Operator;
use super::station::{Station, listening};
use crate::Coverage;

pub(super) struct World {
    pub operator: Operator,
    pub stations: Vec<Station>,
    pub medium: Medium,
    /// The run under way, or else the next.
    pub run: Run,
    /// Each run's decision, as it was first told, and the epoch of the station that told it.
    pub decisions: BTreeMap<Run, (Decision, Serial)>,
    /// What each rover has acknowledged.
    pub acknowledged: BTreeMap<StationId, u64>,
    /// Every epoch that any station has been in.
    pub begun: BTreeSet<Serial>,
    /// The fixed stations that have held each epoch.
    holders: BTreeMap<Serial, BTreeSet<StationId>>,
    /// The last run that any station has heard decided.
    last_decided: Run,
    pub faults: Vec<String>,
    pub coverage: Coverage,
    pub trace: Option<Vec<String>>,
}

impl World {
    pub fn new(setup: &Setup, keeps_trace: bool) -> Self {
        let operator = Operator::new(&setup.fleet, setup.seed);
        let ids = 0..setup.fleet.roles().len() as StationId;
        World {
            stations: ids.map(|id| Station::new(id, &operator)).collect(),
            operator,
            medium: Medium::new(setup.mesh.clone(), setup.seed),
            run: 0,
            decisions: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            begun: [0].into(),
            holders: BTreeMap::new(),
            last_decided: 0,
            faults: Vec::new(),
            coverage: Coverage::new(),
            trace: keeps_trace.then(Vec::new),
        }
    }

    pub fn note(&mut self, what: impl Display) {
        (self.trace.iter_mut()).for_each(|it| it.push(format!("run {}: {what}", self.run)));
    }

    pub fn fail(&mut self, what: impl Display) {
        self.note(&what);
        self.faults.push(format!("run {}: {what}", self.run));
    }

    pub fn count(&mut self, what: &'static str, has_happened: bool) {
        if has_happened {
            *self.coverage.entry(what).or_default() += 1;
        }
    }

    /// Plays one period: a run in each part of it that an epoch uses. `between` comes before each block.
    pub fn play_period(&mut self, mut between: impl FnMut(&mut World)) {
        let (run, timing) = (self.run, self.stations[0].epoch().fleet.timing().clone());
        let shifts = BTreeSet::from_iter(self.stations.iter().map(|it| it.epoch().shift_ns));
        self.count("periods with two timetables", shifts.len() > 1);
        let mut played = None;
        // A station may change to another part at the period's first reading.
        while let Some(shift_ns) = (self.stations.iter().map(|it| it.epoch().shift_ns))
            .filter(|&it| Some(it) > played)
            .min()
        {
            for block in (0..timing.blocks_per_run()).map(|it| timing.block(it)) {
                between(self);
                self.tell_time(shift_ns, run, block.first_slot);
                if block.kind != PhaseKind::Silence {
                    let has_beacon =
                        (block.first_slot..block.end_slot()).any(|it| timing.is_beacon(it));
                    self.play_block(shift_ns, &block, has_beacon);
                }
            }
            self.tell_time(shift_ns, run, timing.slots_per_run);
            played = Some(shift_ns);
        }
        if self.trace.is_some() {
            let state = |it: &Station| {
                let pending = it
                    .changes
                    .pending()
                    .map(|it| format!("({} {:?})", name(it.epoch.serial), it.standing));
                format!(
                    "{}{}{}",
                    ["down ", ""][usize::from(it.is_up())],
                    name(it.epoch().serial),
                    pending.unwrap_or_default()
                )
            };
            let (states, result) = (
                Vec::from_iter(self.stations.iter().map(state)),
                self.decisions.get(&run),
            );
            self.note(format!(
                "{:?} {states:?}",
                result.map(|it| it.0.result.to_string())
            ));
        }
        let reports = self
            .stations
            .iter()
            .filter_map(|it| it.host.node.last_report());
        let stalls = BTreeSet::from_iter(
            reports
                .filter(|it| it.run == run)
                .map(|it| format!("{:?}", it.stall)),
        );
        self.note(format_args!("stalls: {stalls:?}"));
        self.run += 1;
    }

    fn tell_time(&mut self, shift_ns: i64, run: Run, slot: u64) {
        for id in 0..self.stations.len() {
            let station = &mut self.stations[id];
            if station.is_up() && station.epoch().shift_ns == shift_ns {
                let run = run.saturating_add_signed(station.clock_error);
                let is_killed = station
                    .advance(Time::At { run, slot }, &self.operator)
                    .is_err();
                self.count("kills at a write", is_killed);
                self.watch(id as StationId);
            }
        }
    }

    fn play_block(&mut self, shift_ns: i64, block: &Block, has_beacon: bool) {
        let (run, is_on_fence) = (self.run, self.stations[0].epoch().fleet.fence().is_some());
        let plans = Vec::from_iter(self.stations.iter_mut().map(|it| {
            match it.epoch().shift_ns == shift_ns {
                true => it
                    .plan(run, block)
                    .filter(|plan| it.clock_error == 0 && !plan.transmit.is_empty()),
                false => {
                    (has_beacon && it.is_up() && it.changes.searches()).then(|| listening(block))
                }
            }
        }));
        let plans = Vec::from_iter(plans.iter().map(Option::as_ref));
        for reception in self.medium.resolve(run, block.first_slot, &plans).iter() {
            let (slot, mut frame) = (reception.slot, vec![0; block.frame_len]);
            let opens = |&id: &StationId| self.stations[usize::from(id)].host.node.opens(slot);
            // On a fence only a beacon is for the couriers.
            if is_on_fence && !has_beacon && !reception.listeners.iter().any(opens) {
                continue;
            }
            let speaker = &mut self.stations[usize::from(reception.speaker)];
            speaker.changes.frame(&speaker.host.node, slot, &mut frame);
            for &id in reception.listeners {
                let it = &mut self.stations[usize::from(id)];
                if it.epoch().shift_ns != shift_ns {
                    if it.changes.overhear(&frame) {
                        *self
                            .coverage
                            .entry("beacons that a search found")
                            .or_default() += 1;
                    }
                    continue;
                }
                if !it.changes.is_shut_out(run) {
                    it.host.node.hear(slot, &frame);
                }
                it.changes.hear(&it.host.node, slot, &frame);
            }
        }
        for id in (0..self.stations.len()).filter(|_| has_beacon) {
            let it = &mut self.stations[id];
            if it.is_up() && it.epoch().shift_ns != shift_ns {
                let is_killed = it.follow(&self.operator).is_err();
                self.count("kills at a write", is_killed);
            }
        }
    }

    /// Checks what station `id` holds, and what it has told since it was last watched.
    pub fn watch(&mut self, id: StationId) {
        let station = &mut self.stations[usize::from(id)];
        let (epoch, events) = (
            station.epoch().clone(),
            std::mem::take(&mut station.host.events),
        );
        let (node, is_decided) = (&station.host.node, |it: &&RunReport| it.stall.is_none());
        let decided = (node.last_report().filter(is_decided).map(|it| it.run))
            .or(node.last_commit().map(|it| it.run));
        self.last_decided = self.last_decided.max(decided.unwrap_or(0));
        let (fleet, has_right_clock) = (&epoch.fleet, station.clock_error == 0);
        if let Some((held, _, keys)) = station.identity.pending.clone() {
            (self.holders.entry(held.epoch.serial).or_default())
                .extend(fleet.index_of(id).map(|_| id));
            let stays = held.epoch.fleet.roles()[usize::from(id)] != quiet_mesh_core::Role::Retired;
            if keys.is_some() != stays {
                self.fail(format!(
                    "station {id} has keys that are not its due, or lacks its own"
                ));
            }
        }
        if self.begun.insert(epoch.serial) {
            self.note(format!("station {id} begins epoch {}", name(epoch.serial)));
            self.count("changes that began", true);
            self.count("changes that began late", self.run > fleet.link().start.run);
            if self
                .begun
                .iter()
                .any(|&it| !self.operator.descends(epoch.serial, it))
            {
                self.fail("two rival epochs have begun");
            }
            let holders = self.holders.get(&epoch.serial).map_or(0, BTreeSet::len);
            let parents_rest = epoch
                .parent
                .map_or(1, |it| self.operator.epochs[&it].fleet.rest());
            let has_committed =
                holders > 0 && self.last_decided + 2 * parents_rest >= fleet.link().start.run;
            if !has_committed
                && fleet
                    .fence()
                    .is_some_and(|it| 5 * holders < 4 * it.fence().stations.len())
            {
                self.fail("an epoch began with no commit, and without the whole fence");
            }
            if has_right_clock && self.run + 1 < fleet.link().start.run {
                self.fail("an epoch began before its first run");
            }
        }
        for event in events {
            match event {
                Event::Answer {
                    ticket,
                    answer: Ok(_),
                } => *self.acknowledged.entry(id).or_default() += ticket,
                Event::Outcome(outcome) => outcome
                    .decision
                    .into_iter()
                    .for_each(|it| self.take_decision(outcome.run, it, epoch.serial)),
                _ => {}
            }
        }
    }

    fn take_decision(&mut self, run: Run, decision: Decision, epoch: Serial) {
        let first = self
            .decisions
            .entry(run)
            .or_insert_with(|| (decision.clone(), epoch));
        if first.0 != decision {
            self.fail(format!("promise 2 is broken: run {run} has two results"));
        }
        let before = self.decisions.range(..run).next_back().map(|it| *it.0);
        if decision.result["follows"]
            .as_u64()
            .is_some_and(|it| Some(it) < before)
        {
            self.fail(format!(
                "promise 3 is broken: run {run} undoes a committed one"
            ));
        }
    }
}

/// An epoch's number, and its place among all that were signed.
pub(super) fn name(serial: Serial) -> String {
    format!("{}.{}", serial >> 44, serial as u16)
}
