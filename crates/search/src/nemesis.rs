//! Draws the faults and inputs of one trial. Even their rates and kinds come from the seed, since
//! a history with few kinds of fault goes deeper into each.

use std::collections::BTreeMap;

use quiet_mesh_core::{Change, PhaseKind, StationId, Time};
use quiet_mesh_scenario::{FaultKind, Link, Mesh};
use quiet_mesh_sim::{Disk, Power, WriteFault};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::meshes::near;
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

/// The root, its deputies, and those that would follow them.
const CENTRE: usize = 7;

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

    fn fault(&mut self, kind: Kind, world: &mut World<impl Drive>) {
        let end = self.end(world);
        match kind {
            Kind::Named(FaultKind::Cut) => {
                let size = self.side(world);
                let side = self.some(size, world);
                world.act(Action::Cut(vec![self.with_relays(side, world)]));
                self.at(end, Action::Cut(Vec::new()));
            }
            Kind::Named(kind) => {
                for station in self.group(world) {
                    self.fell(kind, station, end, world);
                }
            }
            Kind::Schism => {
                let mut side = self.relays(world);
                if self.rng.random() {
                    let x_m = |id: &StationId| self.mesh.stations[usize::from(*id)].x_m;
                    let (edge_m, all) = (x_m(&side[0]), 0..self.mesh.stations.len() as StationId);
                    side = all.filter(|id| x_m(id) <= edge_m).collect();
                }
                world.act(Action::Cut(vec![side]));
                self.at(end, Action::Cut(Vec::new()));
            }
            Kind::Blackout | Kind::Amnesia => {
                let rovers = world.rovers().iter().filter(|_| kind == Kind::Blackout);
                for station in Vec::from_iter(rovers.copied().chain(world.relays())) {
                    let start = end + u64::from(self.rng.random_ratio(1, 4));
                    self.fell(FaultKind::Crash, station, start, world);
                }
            }
            Kind::Disk => {
                for station in self.group(world) {
                    self.spoil_disk(station, world);
                    self.at(end, Action::Disk(station, Disk::default()));
                }
            }
            Kind::Defect => self.defect(world),
            Kind::Hush => self.hush(world),
            Kind::Links => {
                world.act(Action::Links(Some(self.poor_links())));
                self.at(end, Action::Links(None));
            }
            Kind::Move => {
                for station in self.group(world) {
                    let home = self.mesh.stations[usize::from(station)];
                    let away = near(home, 2.0 * self.mesh.range_m, &mut self.rng);
                    world.act(Action::Move(station, away));
                    self.at(end, Action::Move(station, home));
                }
            }
            Kind::Deafen | Kind::Mute => {
                let action = [Action::Deafen, Action::Mute][usize::from(kind == Kind::Mute)];
                world.act(action(self.group(world)));
                self.at(end, action(Vec::new()));
            }
            Kind::Jam => {
                world.act(Action::Jam(1.0 - self.rng.random::<f64>().powi(3)));
                self.at(end, Action::Jam(0.0));
            }
            Kind::Clock => {
                let run = world.sim().fleet().timing().blocks_per_run();
                let blocks = self.rng.random_range(1..3 * run);
                self.each_of_group(world, |station| Action::ClockBack(station, blocks));
            }
        }
    }

    fn fell(
        &mut self,
        kind: FaultKind,
        station: StationId,
        end: u64,
        world: &mut World<impl Drive>,
    ) {
        let may_lose_disk = self.may_lose_disk(station, world);
        world.act(match kind {
            FaultKind::Pause => Action::Pause(station),
            FaultKind::Wipe if may_lose_disk => Action::Wipe(station),
            FaultKind::Rollback if may_lose_disk => {
                Action::Rollback(station, self.rng.random_range(0..3usize).pow(2))
            }
            _ if self.rng.random() => Action::CrashAfterWrite(station),
            _ => Action::Crash(station),
        });
        self.at(end, Action::Start(station));
    }

    fn spoil_disk(&mut self, station: StationId, world: &mut World<impl Drive>) {
        let run = world.sim().fleet().timing().blocks_per_run() as u32;
        let delay_blocks = [0, 1, 2, 4, run][self.rng.random_range(0..5)];
        let faults = [None, None, Some(WriteFault::Lost), Some(WriteFault::Landed)];
        let disk = Disk {
            delay_blocks,
            fault: faults[self.rng.random_range(0..4)],
        };
        world.act(Action::Disk(station, disk));
        if disk.fault.is_none() && self.rng.random_ratio(2, 3) {
            world.act(Action::Tear(station));
            // An input is a write for the disk to tear.
            for amount in 1..self.rng.random_range(1..4) {
                if world.rovers().contains(&station) {
                    world.act(Action::Offer(station, Change::Add(amount)));
                }
            }
            if self.rng.random() {
                let cut = self.end(world);
                self.at(cut, Action::Crash(station));
                self.at(cut, Action::Start(station));
            }
        }
    }

    /// Two quorums, one after the other, that share as few rovers as can be. Those restart in
    /// between: within a run, which invites a second vote, or after it with no disk.
    fn defect(&mut self, world: &mut World<impl Drive>) {
        let timing = *world.sim().fleet().timing();
        let rovers = self.some(usize::MAX, world);
        let spare = rovers.len() - world.sim().fleet().quorum();
        let (first, second) = (&rovers[..spare], &rovers[rovers.len() - spare..]);
        let start = self.next_start(world);
        let run = timing.blocks_per_run();
        let after_vote = vote_block(world) + self.rng.random_range(1..4);
        let (turn, end, fall): (_, _, fn(_) -> _) = match self.rng.random() {
            true => (after_vote, run, Action::Crash),
            false => (run, 2 * run, Action::Wipe),
        };
        self.at(start, Action::Cut(vec![first.to_vec()]));
        self.at(start + turn, Action::Cut(vec![second.to_vec()]));
        for &station in &rovers[spare..rovers.len() - spare] {
            self.at(start + turn, fall(station));
            self.at(start + turn, Action::Start(station));
        }
        self.at(start + end, Action::Cut(Vec::new()));
    }

    fn hush(&mut self, world: &mut World<impl Drive>) {
        let timing = *world.sim().fleet().timing();
        let start = self.next_start(world);
        let vote = vote_block(world);
        let from = start + [vote, self.rng.random_range(1..=vote)][self.rng.random_range(0..2)];
        let deaf = self.some(world.rovers().len() - 1, world);
        self.at(from, Action::Deafen(deaf));
        self.at(start + timing.blocks_per_run(), Action::Deafen(Vec::new()));
    }

    fn poor_links(&mut self) -> Vec<Link> {
        let (one_way, most_loss) = (self.rng.random_range(0.0..0.7), self.rng.random::<f64>());
        let mut links = Vec::new();
        for (a, hearers) in (0..).zip(self.mesh.hearers()) {
            for b in hearers.into_iter().filter(|&b| a < b) {
                let (a, b) = if self.rng.random() { (a, b) } else { (b, a) };
                links.push(Link {
                    a,
                    b,
                    loss: most_loss * self.rng.random::<f64>(),
                    one_way: self.rng.random_bool(one_way),
                });
            }
        }
        links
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

    fn rover(&mut self, world: &World<impl Drive>) -> StationId {
        let any = *world
            .rovers()
            .choose(&mut self.rng)
            .expect("a fleet has a rover");
        let small = world.rovers().len() <= LARGE_FLEET;
        (self.victim.filter(|_| small && self.rng.random())).unwrap_or(any)
    }

    /// The size of one side of a cut: an even split, just over or under a quorum, or any.
    fn side(&mut self, world: &World<impl Drive>) -> usize {
        let (rovers, quorum) = (world.rovers().len(), world.sim().fleet().quorum());
        let any = self.rng.random_range(1..=rovers);
        [rovers / 2, quorum, quorum - 1, 1, any][self.rng.random_range(0..5)]
    }

    /// Up to `count` rovers: a stretch of the mesh, or any.
    fn some(&mut self, count: usize, world: &World<impl Drive>) -> Vec<StationId> {
        let mut rovers = world.rovers().to_vec();
        rovers.shuffle(&mut self.rng);
        if rovers.len() > LARGE_FLEET || self.rng.random() {
            let x_m = |id: &StationId| self.mesh.stations[usize::from(*id)].x_m;
            rovers.sort_by(|a, b| x_m(a).total_cmp(&x_m(b)));
        }
        rovers.truncate(count);
        rovers
    }

    /// The rovers on one `side` of a cut, and the relays that are nearest to them.
    fn with_relays(&self, mut side: Vec<StationId>, world: &World<impl Drive>) -> Vec<StationId> {
        let place = |id: &StationId| self.mesh.stations[usize::from(*id)];
        for relay in world.relays() {
            let apart_m = |id: &&StationId| place(id).distance(place(&relay)) as u64;
            let nearest = world.rovers().iter().min_by_key(apart_m);
            side.extend(nearest.is_some_and(|it| side.contains(it)).then_some(relay));
        }
        side
    }

    /// The first root, or a few relays at the centre, or a few anywhere.
    fn relays(&mut self, world: &World<impl Drive>) -> Vec<StationId> {
        let mut relays = world.relays();
        relays.truncate([1, CENTRE, CENTRE, usize::MAX][self.rng.random_range(0..4)]);
        let count = self.rng.random_range(1..=4);
        (relays.choose_multiple(&mut self.rng, count).copied()).collect()
    }

    /// Whom one fault strikes.
    fn group(&mut self, world: &World<impl Drive>) -> Vec<StationId> {
        if !world.relays().is_empty() && self.rng.random() {
            return self.relays(world);
        }
        let rovers = world.rovers();
        let count = match self.rng.random_range(0..8) {
            0 if rovers.len() > LARGE_FLEET => rovers.len() * 3 / 10,
            _ if rovers.len() > LARGE_FLEET => self.rng.random_range(1..=rovers.len() / 20),
            0 | 1 => self.rng.random_range(1..=rovers.len()),
            _ => return vec![self.rover(world)],
        };
        rovers
            .choose_multiple(&mut self.rng, count)
            .copied()
            .collect()
    }

    fn each_of_group(
        &mut self,
        world: &mut World<impl Drive>,
        action: impl Fn(StationId) -> Action,
    ) {
        for station in self.group(world) {
            if world.sim().power(station) == Power::Up {
                world.act(action(station));
            }
        }
    }
}

/// The block in which the vote begins.
fn vote_block(world: &World<impl Drive>) -> u64 {
    let timing = world.sim().fleet().timing();
    let mut blocks = (0..timing.blocks_per_run()).map(|index| timing.block(index));
    let is_vote = |it: &quiet_mesh_core::Block| match it.kind {
        PhaseKind::Gossip => it.first_slot >= timing.vote_slot,
        kind => kind == PhaseKind::Votes,
    };
    blocks.find(is_vote).expect("a run has a vote").index
}
