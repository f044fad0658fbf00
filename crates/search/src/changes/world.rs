//! A fleet whose stations may be in different epochs, the air that they share, and what must stay true of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use quiet_mesh_core::{
    Block, Decision, Event, PhaseKind, Received, Role, Run, Serial, StationId, Time,
};
use quiet_mesh_sim::Setup;
use quiet_mesh_sim::air::{Frame, Medium};

use super::operator::{Operator, Signed};
use super::station::{Station, listening};
use crate::Coverage;

/// One block in which a fixed station has transmitted, or a post has heard a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Sound {
    pub run: Run,
    pub shift_ns: i64,
    pub block: (u64, PhaseKind),
    /// A digest of when and how far every fixed station has transmitted.
    pub fence: u64,
    /// And of the slot of each frame that posts have heard, and which posts those were.
    pub posts: u64,
}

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
    /// The voters that have had the keys of each epoch while it was a command.
    holders: BTreeMap<Serial, BTreeSet<StationId>>,
    /// Those that any station has taken for committed.
    committed: BTreeSet<Serial>,
    pub tap: Vec<Sound>,
    pub faults: Vec<String>,
    pub coverage: Coverage,
    pub trace: Option<Vec<String>>,
}

impl World {
    pub fn new(setup: &Setup, keeps_trace: bool) -> Self {
        let operator = Operator::new(&setup.fleet, setup.seed);
        let ids = 0..setup.fleet.roles().len() as StationId;
        World {
            stations: ids
                .map(|id| Station::new(id, operator.epochs[&0].clone(), &operator))
                .collect(),
            operator,
            medium: Medium::new(setup.mesh.clone(), setup.seed),
            run: 0,
            decisions: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            begun: [0].into(),
            holders: BTreeMap::new(),
            committed: [0].into(),
            tap: Vec::new(),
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
        self.play_parts(|world, _, _| between(world));
    }

    /// The same, and `between` is told the part's shift and the block.
    pub fn play_parts(&mut self, mut between: impl FnMut(&mut World, i64, &Block)) {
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
                between(self, shift_ns, &block);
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
                true if it.host.node.time().is_some() || !it.changes.awaits_epoch() => it
                    .plan(run, block)
                    .filter(|plan| it.clock_error == 0 && !plan.transmit.is_empty()),
                _ => (has_beacon && it.is_up() && it.changes.searches()).then(|| listening(block)),
            }
        }));
        let plans = Vec::from_iter(plans.iter().map(Option::as_ref));
        let (mut fence, mut posts) = (0, 0);
        for (id, _) in &self.stations[0].identity.in_force.epoch.fleet.link().fixed {
            let plan = plans[usize::from(*id)].filter(|it| it.transmit.iter().any(|&it| it > 0));
            plan.inspect(|it| fence = digest((fence, id, &it.transmit, &it.speak, &it.ranges)));
        }
        let receptions = self.medium.resolve(run, block.first_slot, &plans);
        for it in receptions.iter().filter(|it| !it.posts.is_empty()) {
            posts = digest((posts, it.slot, it.posts));
        }
        self.tap.extend(((fence, posts) != (0, 0)).then_some(Sound {
            run,
            shift_ns,
            block: (block.index, block.kind),
            fence,
            posts,
        }));
        for reception in receptions.iter() {
            let (slot, mut frame) = (reception.slot, vec![0; block.frame_len]);
            let opens = |&id: &StationId| self.stations[usize::from(id)].host.node.opens(slot);
            // On a fence only a beacon is for the couriers.
            if is_on_fence && !has_beacon && !reception.listeners.iter().any(opens) {
                continue;
            }
            let speaker = &mut self.stations[usize::from(reception.speaker)];
            speaker.changes.frame(&speaker.host.node, slot, &mut frame);
            let frame = Frame::new(frame);
            for &id in reception.listeners {
                let it = &mut self.stations[usize::from(id)];
                if it.epoch().shift_ns != shift_ns || it.host.node.time().is_none() {
                    if it.changes.overhear(frame.bytes()) {
                        *self
                            .coverage
                            .entry("beacons that a search found")
                            .or_default() += 1;
                    }
                    continue;
                }
                if !it.changes.is_shut_out(run) {
                    it.host.node.receive(slot, &frame);
                }
                it.changes.hear(&it.host.node, slot, frame.bytes());
            }
        }
        for id in (0..self.stations.len()).filter(|_| has_beacon) {
            let it = &mut self.stations[id];
            if it.is_up() && it.epoch().shift_ns != shift_ns {
                let is_killed = it.follow_search(&self.operator).is_err();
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
        let (node, fleet) = (&station.host.node, &epoch.fleet);
        let has_decided =
            node.status().decided || node.last_report().is_some_and(|it| it.stall.is_none());
        let (committed, awaits) = (
            station.changes.committed().cloned(),
            station.changes.awaits_epoch(),
        );
        let has_right_clock = station.clock_error == 0;
        if let Some((held, pending, _)) = station.identity.pending.clone() {
            let holders = self.holders.entry(held.epoch.serial).or_default();
            holders.extend((pending.has_keys && fleet.may_vote(id)).then_some(id));
            let is_due = self.has_keys_of(id, &held.epoch);
            if pending.has_keys != is_due {
                self.fail(format!(
                    "station {id} has keys that are not its due, or lacks its own"
                ));
            }
        }
        if let Some(it) = committed.filter(|it| self.committed.insert(it.epoch.serial)) {
            let holders = self.holders.get(&it.epoch.serial).map_or(0, BTreeSet::len);
            if !it.epoch.is_forced && (!has_decided || holders < fleet.link().floor.quorum.into()) {
                self.fail("a change took force that no quorum of its holders had committed");
            }
            if (self.committed.iter()).any(|&other| !self.operator.descends(it.epoch.serial, other))
            {
                self.fail("two rival epochs are committed");
            }
        }
        if !awaits && self.begun.insert(epoch.serial) {
            self.note(format!("station {id} begins epoch {}", name(epoch.serial)));
            self.count("changes that began", true);
            self.count(
                "changes that began late",
                self.run >= fleet.link().start.run,
            );
            if (self.begun.iter()).any(|&it| {
                !self.operator.descends(epoch.serial, it)
                    && !self.operator.descends(it, epoch.serial)
            }) {
                self.fail("two rival epochs have begun");
            }
            // The last run of a parent that rests comes so long before.
            let parent = epoch.parent.map(|it| &self.operator.epochs[&it]);
            if has_right_clock
                && self.run + parent.map_or(1, |it| it.fleet.rest()) < fleet.link().start.run
                && self.stations[usize::from(id)].identity.joined != epoch.serial
            {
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

    /// Whether `epoch` has the hardware that is station `id`.
    pub fn has_keys_of(&self, id: StationId, epoch: &Signed) -> bool {
        let joined = self.stations[usize::from(id)].identity.joined;
        epoch.fleet.roles()[usize::from(id)] != Role::Retired
            && epoch.memberships[usize::from(id)].since
                == self.operator.epochs[&joined].fleet.epoch()
            && self.operator.descends(epoch.serial, joined)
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

fn digest(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// An epoch's number, and its place among all that were signed.
pub(super) fn name(serial: Serial) -> String {
    format!("{}.{}", serial >> 44, serial as u16)
}
