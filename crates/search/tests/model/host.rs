//! One real node with its disk, and what each thing that can befall it makes of it.
//!
//! Millions of a fleet's states are made of a few thousand of these, so each step of a host is
//! played once and remembered.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use dashmap::DashMap;
use quiet_mesh_core::{
    Block, Boot, Event, Fleet, Input, Keys, MemoryStore, Node, Order, OrderFate, OrderId, Outcome,
    Plan, Record, Run, Slot, StationId, Time, insecure_secret,
};
use quiet_mesh_search::next_epoch;
use quiet_mesh_sim::{Disk, WriteFault};

use crate::air::{Air, Group, is_played, reaches, turns};
use crate::history::ORDER;

/// Enough frames for a speaker to come to each of its topics.
const FRAMES_PER_TURN: Slot = 12;

/// A talk ends after so many turns with no news, since a request and its answer are none.
const QUIET_TURNS: usize = 2;

#[derive(Clone)]
pub struct Host {
    /// Its disk ends no write by itself.
    station: quiet_mesh_sim::Host,
    pub fleet: Arc<Fleet>,
    /// Tells a copy from its original.
    salt: u64,
    time: Time,
    pub stalled: bool,
    /// Whether the store has every write of the latest run.
    pub kept_disk: bool,
    /// A hash of the motion that it has sent to its disk in this run.
    pub saved: Option<u64>,
    pub told: Told,
    pub hash: u64,
}

/// What a host says as it stands.
#[derive(Clone, Default)]
pub struct Told {
    /// Of the latest run.
    pub outcome: Option<Outcome>,
    /// What it would enter next, unless it is recovering.
    pub tally: Option<u64>,
    /// The size of its table, once it has endorsed a motion.
    pub backs: Option<usize>,
    /// Names the motion that it holds.
    pub motion: Option<u64>,
    /// The run in which it says that its order was delivered.
    pub delivered: Option<Run>,
}

/// A copy of a store.
#[derive(Clone, Default)]
pub struct Backup(Arc<MemoryStore>, u64);

impl Hash for Backup {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.1.hash(state);
    }
}

/// What can befall one host.
#[derive(Hash)]
pub enum Befall {
    /// The clock goes through every block up to this time.
    Clock(Time),
    Add(u32),
    Order(StationId),
    /// The next epoch begins, in which the second station has taken the first one's place.
    Swap(StationId, StationId),
    /// With its own store, or with this one.
    Restart(Option<Backup>),
    Stall,
    Unstall(Option<WriteFault>),
}

/// A host after a step, and what it told its client on the way.
#[derive(Clone)]
pub struct After {
    pub host: Arc<Host>,
    /// Each input's amount and first run.
    pub acks: Vec<(u32, Run)>,
    pub recovered_from_mesh: bool,
}

/// The hosts that one search has met, and the steps that it has played.
pub struct Hosts {
    pub fleet: Arc<Fleet>,
    blocks: DashMap<u64, Box<[After]>>,
    known: DashMap<u64, Arc<Host>>,
    steps: DashMap<(u64, u64), After>,
    talks: DashMap<(u64, u64, bool), [After; 2]>,
}

pub fn hash_of(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

impl Hosts {
    pub fn new(fleet: Arc<Fleet>) -> Self {
        let (blocks, known, steps, talks) = Default::default();
        Hosts {
            fleet,
            blocks,
            known,
            steps,
            talks,
        }
    }

    pub fn boot(&self, id: StationId, salt: u64) -> Arc<Host> {
        let keys = (Keys::new(&insecure_secret(0), 0), salt);
        let station = quiet_mesh_sim::Host::new(&self.fleet, id, keys, MemoryStore::default());
        let mut host = Host {
            station: station.unwrap(),
            fleet: self.fleet.clone(),
            salt,
            time: Time::BeforeFirstRun,
            stalled: false,
            kept_disk: true,
            saved: None,
            told: Told::default(),
            hash: 0,
        };
        host.station.disk = Disk::new(u32::MAX, None);
        host.advance();
        self.finish(host).host
    }

    pub fn step(&self, host: &Host, what: Befall) -> After {
        let key = (host.hash, hash_of(&what));
        if let Some(known) = self.steps.get(&key) {
            return known.clone();
        }
        let mut host = host.clone();
        host.undergo(what);
        let after = self.finish(host);
        self.steps.entry(key).or_insert(after).clone()
    }

    /// Has `listener` hear `speaker`, and the other way too if `is_mutual`, until there is no news.
    pub fn talk(&self, speaker: &Host, listener: &Host, is_mutual: bool) -> [After; 2] {
        let key = (speaker.hash, listener.hash, is_mutual);
        if let Some(known) = self.talks.get(&key) {
            return known.clone();
        }
        let (mut speaker, mut listener) = (speaker.clone(), listener.clone());
        let (mut quiet_turns, mut seen) = (0, HashSet::new());
        while quiet_turns < QUIET_TURNS {
            seen.insert(hash_of((&speaker.station.node, &listener.station.node)));
            listener.hear(&speaker, quiet_turns);
            if is_mutual {
                speaker.hear(&listener, quiet_turns);
            }
            let is_quiet = seen.contains(&hash_of((&speaker.station.node, &listener.station.node)));
            quiet_turns = if is_quiet { quiet_turns + 1 } else { 0 };
        }
        let after = [speaker, listener].map(|host| self.finish(host));
        self.talks.entry(key).or_insert(after).clone()
    }

    /// Plays the block of the fence that `hosts` have advanced to.
    pub fn play_block(&self, hosts: &[Arc<Host>], air: Air, asleep: Group) -> Box<[After]> {
        let key = hash_of((Vec::from_iter(hosts.iter().map(|it| it.hash)), air, asleep));
        if let Some(known) = self.blocks.get(&key) {
            return known.clone();
        }
        let mut hosts = Vec::from_iter(hosts.iter().map(|it| Host::clone(it)));
        let block = hosts[0].block().unwrap();
        let mut frame = vec![0; block.frame_len];
        let plan = |it: &Host| {
            (
                it.station.id,
                it.station.node.plan(block.index).unwrap_or_default(),
            )
        };
        let plans = Vec::from_iter(hosts.iter().map(plan));
        let mut speeches = Vec::new();
        for (speaker, (id, plan)) in plans.iter().enumerate() {
            speeches.extend(
                turns(&self.fleet, *id, &block, plan)
                    .iter()
                    .map(|&it| (it, speaker)),
            );
        }
        speeches.sort_unstable();
        for (offset, speaker) in speeches {
            let (slot, (from, plan)) = (block.first_slot + u64::from(offset), &plans[speaker]);
            hosts[speaker].station.node.frame(slot, &mut frame);
            for (listener, (to, Plan { listen, .. })) in plans.iter().enumerate() {
                if listen
                    .get(offset as usize / 64)
                    .is_some_and(|it| it >> (offset % 64) & 1 == 1)
                    && air.carries(speaker, listener)
                    && asleep >> listener & 1 == 0
                    && reaches(&self.fleet, [*from, *to], plan, offset)
                {
                    hosts[listener].station.node.hear(slot, &frame);
                }
            }
        }
        let (run, slot) = (hosts[0].run(), self.slot_after(&block));
        for host in &mut hosts {
            host.time = Time::At { run, slot };
            host.advance();
        }
        let after = Box::from_iter(hosts.into_iter().map(|host| self.finish(host)));
        self.blocks.entry(key).or_insert(after).clone()
    }

    /// Where the next block that is played begins.
    pub fn slot_after(&self, block: &Block) -> Slot {
        match self.fleet.timing().block_at(block.end_slot()) {
            Some(next) if !is_played(&self.fleet, &next) => self.slot_after(&next),
            _ => block.end_slot(),
        }
    }

    fn finish(&self, mut host: Host) -> After {
        let (mut acks, mut recovered_from_mesh) = (Vec::new(), false);
        host.write();
        for event in host.station.events.drain(..) {
            match event {
                Event::Answer { ticket, answer } => {
                    let ack = answer.expect("the disk is sound when an input is offered");
                    acks.push((ticket as u32, ack.first_run));
                }
                Event::Outcome(outcome) => {
                    recovered_from_mesh |= outcome.recovery.is_some_and(|it| it.disk_was_old);
                }
                _ => {}
            }
        }
        let (node, status) = (&host.station.node, host.station.node.status());
        host.told = Told {
            outcome: host.station.outcome(host.run()).unwrap(),
            tally: (!status.recovering).then(|| status.input[0]),
            backs: status.voted.then_some(status.entries),
            motion: node.motion_digest(),
            delivered: match node.order_fate(OrderId::of_key(ORDER)) {
                Some(OrderFate::Delivered { run, .. }) => Some(run),
                _ => None,
            },
        };
        let disk = (
            host.stalled,
            host.kept_disk,
            host.saved,
            self.fleet
                .index_of(host.station.id)
                .is_none()
                .then(|| host.store_hash()),
        );
        host.hash = hash_of((node, host.salt, host.fleet.epoch(), disk));
        let known = self.known.entry(host.hash);
        After {
            host: known.or_insert_with(|| Arc::new(host)).clone(),
            acks,
            recovered_from_mesh,
        }
    }
}

impl Host {
    pub fn backup(&self) -> Backup {
        Backup(Arc::new(self.station.store.clone()), self.store_hash())
    }

    fn run(&self) -> Run {
        self.time.run().unwrap_or(0)
    }

    /// Outcomes of earlier runs never act on a station again, and nor do the numbers of its writes
    /// and inputs, so they do not tell two stores apart.
    fn store_hash(&self) -> u64 {
        let (id, store) = (self.station.id, &self.station.store);
        let (keys, boot) = (self.station.keys.clone(), Boot::Restart { salt: 0 });
        let node = Node::boot(self.fleet.clone(), id, keys, boot, store).unwrap();
        let records = [Record::Book, Record::Outcome(self.run())];
        hash_of((node, records.map(|record| store.0.get(&record))))
    }

    fn block(&self) -> Option<Block> {
        match self.time {
            Time::At { slot, .. } => self.fleet.timing().block_at(slot),
            Time::BeforeFirstRun => None,
        }
    }

    fn reboot(&mut self) {
        self.stalled = false;
        self.station.restart(&self.fleet, self.salt + 1).unwrap();
    }

    fn undergo(&mut self, what: Befall) {
        match what {
            Befall::Clock(until) => {
                while self.time < until {
                    self.tick();
                }
            }
            Befall::Add(amount) => _ = self.station.submit(amount.into(), &Input::add(amount)),
            Befall::Restart(older) => {
                if let Some(Backup(older, _)) = older {
                    (self.station.store, self.kept_disk) = ((*older).clone(), false);
                }
                self.reboot();
                self.advance();
            }
            Befall::Order(to) => {
                let order = Order {
                    id: OrderId::of_key(ORDER),
                    to: Some(to),
                    text: ORDER.to_owned(),
                    last_run: None,
                    given: None,
                };
                self.station.node.order(order).unwrap();
            }
            Befall::Swap(old, new) => {
                let mut roles = self.fleet.roles().to_vec();
                roles.swap(old.into(), new.into());
                self.fleet = next_epoch(&[&self.fleet], roles, |_| ()).unwrap();
                assert!(!self.fleet.is_rover(old));
                match self.station.id == new {
                    true => self.reboot(),
                    false => self.station.succeed(&self.fleet, self.salt + 1).unwrap(),
                }
                self.advance();
            }
            Befall::Stall => self.stalled = true,
            Befall::Unstall(fault) => {
                self.stalled = false;
                self.station.end_write(fault);
            }
        }
    }

    fn tick(&mut self) {
        let (run, slot) = match self.time.run().zip(self.block()) {
            Some((run, block)) => (run, block.end_slot()),
            None => (self.time.next_run(), 0),
        };
        self.kept_disk |= slot == 0;
        self.saved.take_if(|_| slot == 0);
        self.time = Time::At { run, slot };
        self.advance();
    }

    fn advance(&mut self) {
        assert!(self.station.advance(self.time));
        self.write();
    }

    fn write(&mut self) {
        while self.station.call(|_, _| ()).is_some()
            && let Some((write, waited)) = &mut self.station.writing
        {
            // Any later book has been settled. It goes with an outcome, unless the rover gives none.
            let is_new = std::mem::replace(waited, 1) == 0;
            let is_settled = self.station.node.motion_digest().is_none()
                || write.iter().any(|it| matches!(it.0, Record::Outcome(_)));
            if is_new && !is_settled {
                let motion = write.iter().find(|it| it.0 == Record::Book);
                self.saved = motion.map(hash_of).or(self.saved);
            }
            if self.stalled {
                break;
            }
            self.station.end_write(None);
        }
    }

    fn hear(&mut self, speaker: &Host, turn: usize) {
        let Time::At { slot, .. } = self.time else {
            return;
        };
        let mut frame = vec![0; self.fleet.timing().frame_len];
        let slots = (slot + turn as Slot * FRAMES_PER_TURN..).take(FRAMES_PER_TURN as usize);
        for slot in slots {
            speaker.station.node.frame(slot, &mut frame);
            self.station.node.hear(slot, &frame);
        }
        // A new block would come now, and with it any vote that has fallen due.
        self.advance();
    }
}
