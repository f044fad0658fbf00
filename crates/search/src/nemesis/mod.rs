//! Draws the faults and inputs of one trial. Even their rates and kinds come from the seed, since
//! a history with few kinds of fault goes deeper into each.

mod disks;
mod faults;
mod marked;
mod victims;

use std::collections::BTreeMap;

use quiet_mesh_core::{Change, StationId, Time, Timing};
use quiet_mesh_scenario::{FaultKind, Mesh};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::disks::Disks;
use self::marked::{TURNS, Turn};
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
    /// Every relay has one fault at once.
    WholeFence,
    /// The rovers go off together, and none, one or some come on.
    Shift,
}

const FENCE_KINDS: [Kind; 6] = {
    use Kind::*;
    [Schism, Schism, Defect, WholeFence, WholeFence, Shift]
};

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

/// A flood costs as much as a small trial, so few seeds have any.
const FLOODS_ONE_SEED_IN: u32 = 8;
const FLOODS_PER_RUN: f64 = 0.5;

pub(crate) struct Nemesis<'a, D: Drive> {
    world: &'a mut World<D>,
    timing: Timing,
    run_blocks: u64,
    rng: SmallRng,
    floods: Option<SmallRng>,
    mesh: Mesh,
    kinds: Vec<Kind>,
    turns: Vec<Turn>,
    faults_per_run: f64,
    inputs_per_run: f64,
    /// The chance that clients ask after their inputs at a deadline.
    curiosity: f64,
    /// The rover that gets more than its share of inputs and faults, so that they pile up.
    victim: Option<StationId>,
    /// Whether to lose more disks than promise 3 allows for.
    is_reckless: bool,
    /// Whether to break what the promises assume of clients.
    is_unassuming: bool,
    /// Whether the true time soon passes a clock that has run ahead.
    has_short_leads: bool,
    disks: Option<Disks>,
    block: u64,
    later: BTreeMap<u64, Vec<Action>>,
}

impl<'a, D: Drive> Nemesis<'a, D> {
    pub fn new(world: &'a mut World<D>, mesh: &Mesh, seeds: [u64; 2]) -> Self {
        let [mut rng, mut floods] = seeds.map(SmallRng::seed_from_u64);
        let timing = world.sim().fleet().timing().clone();
        let (rovers, share) = (world.rovers(), rng.random_range(0.2..0.9));
        let mut kinds = KINDS.to_vec();
        kinds.extend(FENCE_KINDS.iter().filter(|_| !world.relays().is_empty()));
        kinds.retain(|_| rng.random_bool(share));
        let most_faults = [10.0, 4.0][usize::from(rovers.len() > LARGE_FLEET)];
        Nemesis {
            mesh: mesh.clone(),
            kinds,
            turns: Vec::new(),
            is_unassuming: false,
            has_short_leads: false,
            faults_per_run: f64::powf(most_faults, rng.random_range(-0.2..1.0)),
            inputs_per_run: rng.random_range(0.3..1.5) * (rovers.len() + 2) as f64,
            curiosity: [0.0, 0.3, 1.0][rng.random_range(0..3)],
            victim: rovers.choose(&mut rng).copied().filter(|_| rng.random()),
            is_reckless: rng.random_ratio(1, 16),
            disks: None,
            block: 0,
            later: BTreeMap::new(),
            floods: floods.random_ratio(1, FLOODS_ONE_SEED_IN).then_some(floods),
            run_blocks: timing.blocks_per_run(),
            timing,
            world,
            rng,
        }
    }

    /// Picks the rover whose id goes to other machines.
    pub fn mark_a_rover(&mut self, is_unassuming: bool, has_short_leads: bool) {
        let id = self.rover();
        self.world.mark(id);
        let share = self.rng.random_range(0.15..0.9);
        self.turns = TURNS.to_vec();
        self.turns.retain(|_| self.rng.random_bool(share));
        // A history of machines needs many runs that commit.
        self.faults_per_run *= self.rng.random::<f64>().powi(3);
        (self.is_unassuming, self.has_short_leads) = (is_unassuming, has_short_leads);
    }

    /// Plays so many `runs`. Returns whether it may have lost more disks than promise 3 allows for.
    pub fn rage(mut self, runs: u64, changes_epochs: bool) -> bool {
        for _ in 0..runs * self.run_blocks {
            if changes_epochs {
                self.rekey();
            }
            self.strike();
            self.strike_disks();
            if let Some(id) = self.world.marked {
                self.strike_marked(id, runs);
            }
            self.flood();
            self.world.step();
        }
        self.is_reckless
    }

    /// Most floods go to a rover that is recovering.
    fn flood(&mut self) {
        if let Some(rng) = &mut self.floods
            && rng.random_bool(FLOODS_PER_RUN / self.run_blocks as f64)
        {
            let is_recovering = |id| self.world.sim().node(id).map(|it| it.status().recovering);
            let weight = |&id: &_| 1 + 7 * i32::from(is_recovering(id) == Some(true));
            let station = self.world.rovers().choose_weighted(rng, weight);
            (self.world).act(Action::Flood(*station.expect("a fleet has a rover")));
        }
    }

    fn strike(&mut self) {
        self.block += 1;
        self.act_due();
        for _ in 0..self.times(self.inputs_per_run) {
            self.input();
        }
        for _ in 0..self.times(self.faults_per_run) {
            if let Some(&kind) = self.kinds.choose(&mut self.rng) {
                self.fault(kind);
            }
        }
        if self.kinds.contains(&Kind::Named(FaultKind::Rollback)) {
            for _ in 0..self.times(2.0) {
                self.each_of_group(Action::Backup);
            }
        }
        if self.world.sim().is_between_runs() && self.rng.random_bool(self.curiosity) {
            self.world.act(Action::AskFates);
        }
        self.act_due();
    }

    /// Now and then begins an epoch: with new keys alone, or with rovers retired and reinstated.
    fn rekey(&mut self) {
        if !self.world.sim().is_between_runs() || !self.rng.random_ratio(1, 3) {
            return;
        }
        let mut retired = self.world.retired();
        if self.rng.random_ratio(2, 3) && (self.is_reckless || self.world.has_no_disk_at_stake()) {
            retired.retain(|_| self.rng.random());
            if self.rng.random_ratio(2, 3) {
                retired.extend(self.group());
            }
        }
        self.world.act(Action::NewEpoch(retired));
    }

    fn act_due(&mut self) {
        for action in self.later.remove(&self.block).unwrap_or_default() {
            match action {
                Action::Wipe(station) if !self.may_lose_disk(station, true) => {}
                action => self.world.act(action),
            }
        }
    }

    fn may_lose_disk(&mut self, station: StationId, is_wipe: bool) -> bool {
        match self.disks {
            Some(_) => {
                self.world.note_marks();
                self.world.has_another_holder(station)
                    && (is_wipe || self.world.can_spare_an_image(station))
            }
            None => self.is_reckless || self.world.can_spare_disk(station, is_wipe),
        }
    }

    /// How often to do now what is done `per_run` times a run. Half goes to the edges of phases.
    fn times(&mut self, per_run: f64) -> u64 {
        let timing = self.timing.clone();
        // On the fence every block is the edge of a phase, or near one.
        if timing.timetable.is_some() {
            return (per_run / self.run_blocks as f64 + self.rng.random::<f64>()) as u64;
        }
        let slot = match self.world.sim().time() {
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
            timing.cutoff_slot,
            timing.slots_per_run,
        ];
        let on_edge = f64::from(u8::from(edges.contains(&slot))) / edges.len() as f64;
        let mean = per_run / 2.0 * (on_edge + 1.0 / self.run_blocks as f64);
        (mean + self.rng.random::<f64>()) as u64
    }

    fn input(&mut self) {
        let station = self.rover();
        // Amounts that differ widely let the judge tell from a sum which of them it holds.
        let bits = self.rng.random_range(1..=22);
        let has_orders = self.world.sim().fleet().class().order_bytes > 0;
        let action = if has_orders && self.rng.random_ratio(1, 3) {
            let to = Some(self.rover()).filter(|_| self.rng.random_ratio(3, 4));
            let last_run = self.world.sim().time().next_run() + self.rng.random_range(0..4);
            match self.rng.random_range(0..8) {
                0 => Action::Offer(station, Change::Clear),
                1..=3 => Action::Offer(station, Change::Subtract(self.amount(bits))),
                4 => Action::Withdraw(station),
                5 => Action::Order(station, to, Some(last_run)),
                _ => Action::Order(station, to, None),
            }
        } else {
            match self.rng.random_range(0..10) {
                0 => Action::Repeat(station),
                1 => Action::Offer(station, Change::Set(self.rng.random_range(0..128))),
                2 | 3 => Action::Deliver(station, self.amount(bits), Manner::Waits),
                4 => Action::Deliver(station, self.amount(bits), Manner::Asks),
                5 => Action::Deliver(station, self.amount(bits), Manner::MissesAck),
                _ => Action::Offer(station, Change::Add(self.amount(bits))),
            }
        };
        self.world.act(action);
    }

    fn amount(&mut self, bits: i32) -> u32 {
        self.rng.random_range(1..1 << bits)
    }

    /// Does `action` now, and `undo` before block `end`.
    fn until(&mut self, action: Action, end: u64, undo: Action) {
        self.world.act(action);
        self.at(end, undo);
    }

    fn at(&mut self, block: u64, action: Action) {
        self.later.entry(block).or_default().push(action);
    }

    /// The turn just before the next run's first block.
    fn next_start(&self) -> u64 {
        self.block + self.run_blocks - self.world.block()
    }

    /// When a fault that begins now ends: at once, soon, around a run's start, or runs later.
    fn end(&mut self) -> u64 {
        let run = self.run_blocks;
        let start = self.next_start();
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
