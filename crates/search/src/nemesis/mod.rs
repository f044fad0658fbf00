//! Draws the faults and inputs of one trial. Even their rates and kinds come from the seed, since
//! a history with few kinds of fault goes deeper into each.

mod faults;
mod victims;

use std::collections::BTreeMap;

use quiet_mesh_core::{Change, StationId, Time};
use quiet_mesh_scenario::{FaultKind, Mesh};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::{Action, Drive, Manner, World};

/// The faults that a scenario can name, and those that only a simulator can play.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Named(FaultKind),
    Disk,
    /// A quorum is cut off from the rest, and later some of it restarts on the other side.
    Defect,
    /// Only a few learn how the vote went.
    Hush,
    Links,
    Move,
    Deafen,
    Mute,
    Jam,
    Clock,
    Blackout,
    /// Some of the relays nearest the centre are cut off, with all that lies on their side or alone.
    Schism,
    /// Every relay loses power, and with it the book.
    Amnesia,
}

const FENCE_KINDS: [Kind; 3] = [Kind::Schism, Kind::Schism, Kind::Amnesia];

const KINDS: [Kind; 15] = {
    use FaultKind::*;
    use Kind::*;
    [
        Named(Crash),
        Named(Pause),
        Named(Wipe),
        Named(Rollback),
        Disk,
        Named(Cut),
        Defect,
        Hush,
        Links,
        Move,
        Deafen,
        Mute,
        Jam,
        Clock,
        Blackout,
    ]
};

/// Over this many rovers a fault strikes a share of them, and not one or two.
const LARGE_FLEET: usize = 30;

pub(crate) struct Nemesis {
    rng: SmallRng,
    mesh: Mesh,
    kinds: Vec<Kind>,
    faults_per_run: f64,
    inputs_per_run: f64,
    /// The chance that clients ask after their inputs at a deadline.
    curiosity: f64,
    /// The rover that gets more than its share of inputs and faults, so that they pile up.
    victim: Option<StationId>,
    /// Whether to lose more disks than promise 3 allows for.
    pub is_reckless: bool,
    block: u64,
    later: BTreeMap<u64, Vec<Action>>,
}

impl Nemesis {
    pub fn new(mesh: &Mesh, world: &World<impl Drive>, mut rng: SmallRng) -> Self {
        let (rovers, share) = (world.rovers(), rng.random_range(0.2..0.9));
        let mut kinds = KINDS.to_vec();
        kinds.extend(FENCE_KINDS.iter().filter(|_| !world.relays().is_empty()));
        kinds.retain(|_| rng.random_bool(share));
        let most_faults = if rovers.len() > LARGE_FLEET {
            4.0
        } else {
            10.0
        };
        Nemesis {
            mesh: mesh.clone(),
            kinds,
            faults_per_run: f64::powf(most_faults, rng.random_range(-0.2..1.0)),
            inputs_per_run: rng.random_range(0.3..1.5) * (rovers.len() + 2) as f64,
            curiosity: [0.0, 0.3, 1.0][rng.random_range(0..3)],
            victim: rovers.choose(&mut rng).copied().filter(|_| rng.random()),
            is_reckless: rng.random_ratio(1, 16),
            block: 0,
            later: BTreeMap::new(),
            rng,
        }
    }

    /// Acts before the next block.
    pub fn strike(&mut self, world: &mut World<impl Drive>) {
        self.block += 1;
        self.act_due(world);
        for _ in 0..self.times(self.inputs_per_run, world) {
            self.input(world);
        }
        for _ in 0..self.times(self.faults_per_run, world) {
            if let Some(&kind) = self.kinds.choose(&mut self.rng) {
                self.fault(kind, world);
            }
        }
        if self.kinds.contains(&Kind::Named(FaultKind::Rollback)) {
            for _ in 0..self.times(2.0, world) {
                self.each_of_group(world, Action::Backup);
            }
        }
        if world.is_between_runs() && self.rng.random_bool(self.curiosity) {
            world.act(Action::AskFates);
        }
        self.act_due(world);
    }

    /// Now and then begins an epoch: with new keys alone, or with rovers retired and reinstated.
    pub fn rekey(&mut self, world: &mut World<impl Drive>) {
        if !world.is_between_runs() || !self.rng.random_ratio(1, 3) {
            return;
        }
        let mut retired = world.retired();
        if self.rng.random_ratio(2, 3) && (self.is_reckless || world.has_no_disk_at_stake()) {
            retired.retain(|_| self.rng.random());
            if self.rng.random_ratio(2, 3) {
                retired.extend(self.group(world));
            }
        }
        world.act(Action::NewEpoch(retired));
    }

    fn act_due(&mut self, world: &mut World<impl Drive>) {
        for action in self.later.remove(&self.block).unwrap_or_default() {
            match action {
                Action::Wipe(station) if !self.may_lose_disk(station, world) => {}
                action => world.act(action),
            }
        }
    }

    fn may_lose_disk(&self, station: StationId, world: &World<impl Drive>) -> bool {
        self.is_reckless || world.can_spare_disk(station)
    }

    /// How often to do now what is done `per_run` times a run. Half goes to the edges of phases.
    fn times(&mut self, per_run: f64, world: &World<impl Drive>) -> u64 {
        let timing = world.sim().fleet().timing();
        // On the fence every block is the edge of a phase, or near one.
        if timing.timetable.is_some() {
            return (per_run / timing.blocks_per_run() as f64 + self.rng.random::<f64>()) as u64;
        }
        let slot = match world.sim().time() {
            Time::At { slot, .. } => slot,
            Time::BeforeFirstRun => timing.slots_per_run,
        };
        let block = timing.block_slots;
        let edges = [
            block,
            timing.entry_slot,
            timing.entry_slot + block,
            timing.vote_slot,
            timing.vote_slot + block,
            timing.guard_slot,
            timing.slots_per_run,
        ];
        let on_edge = f64::from(u8::from(edges.contains(&slot))) / edges.len() as f64;
        let mean = per_run / 2.0 * (on_edge + 1.0 / timing.blocks_per_run() as f64);
        (mean + self.rng.random::<f64>()) as u64
    }

    fn input(&mut self, world: &mut World<impl Drive>) {
        let station = self.rover(world);
        // Amounts that differ widely let the judge tell from a sum which of them it holds.
        let bits = self.rng.random_range(1..=22);
        if world.has_orders() && self.rng.random_ratio(1, 3) {
            let to = Some(self.rover(world)).filter(|_| self.rng.random_ratio(3, 4));
            let last_run = world.sim().time().next_run() + self.rng.random_range(0..4);
            return world.act(match self.rng.random_range(0..8) {
                0 => Action::Offer(station, Change::Clear),
                1..=3 => Action::Offer(
                    station,
                    Change::Subtract(self.rng.random_range(1..1 << bits)),
                ),
                4 => Action::Withdraw(station),
                5 => Action::Order(station, to, Some(last_run)),
                _ => Action::Order(station, to, None),
            });
        }
        world.act(match self.rng.random_range(0..10) {
            0 => Action::Repeat(station),
            1 => Action::Offer(station, Change::Set(self.rng.random_range(0..128))),
            kind => {
                let amount = self.rng.random_range(1..1 << bits);
                match kind {
                    2 | 3 => Action::Deliver(station, amount, Manner::Waits),
                    4 => Action::Deliver(station, amount, Manner::Asks),
                    5 => Action::Deliver(station, amount, Manner::MissesAck),
                    _ => Action::Offer(station, Change::Add(amount)),
                }
            }
        });
    }

    fn at(&mut self, block: u64, action: Action) {
        self.later.entry(block).or_default().push(action);
    }

    /// The turn just before the next run's first block.
    fn next_start(&self, world: &World<impl Drive>) -> u64 {
        self.block + world.sim().fleet().timing().blocks_per_run() - world.block()
    }

    /// When a fault that begins now ends: at once, soon, around a run's start, or runs later.
    fn end(&mut self, world: &World<impl Drive>) -> u64 {
        let run = world.sim().fleet().timing().blocks_per_run();
        let start = self.next_start(world);
        let end = match self.rng.random_range(0..8) {
            0 | 1 => self.block,
            2 => self.block + self.rng.random_range(1..4),
            3 | 4 => self.block + self.rng.random_range(1..=run),
            5 => (start + self.rng.random_range(0..4)).saturating_sub(1),
            6 => start + run,
            _ => self.block + self.rng.random_range(run..4 * run),
        };
        end.max(self.block)
    }
}
