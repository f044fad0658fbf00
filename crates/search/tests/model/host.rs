//! One real node with its disk, and what each thing that can befall it makes of it.
//!
//! Millions of a fleet's states are made of a few thousand of these, so each step of a host is
//! played once and remembered.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use dashmap::DashMap;
use quiet_mesh_core::{
    Boot, Event, Fleet, Input, Keys, MemoryStore, Node, OldRoster, Order, OrderFate, OrderId,
    Outcome, Record, Role, Run, Slot, StationId, Store, Time, Write, insecure_secret,
};
use quiet_mesh_search::refit;

use crate::air::{Air, slots};

pub const ORDER: &str = "go";

/// Enough frames for a speaker to come to each of its topics.
const FRAMES_PER_TURN: Slot = 12;

/// A talk ends after so many turns with no news, since a request and its answer are none.
const QUIET_TURNS: usize = 2;

#[derive(Clone)]
pub struct Host {
    pub id: StationId,
    pub fleet: Arc<Fleet>,
    node: Node,
    /// Tells a copy from its original.
    salt: u64,
    store: MemoryStore,
    time: Time,
    writing: Option<Write>,
    pub stalled: bool,
    /// Whether the store has every write of the latest run.
    pub kept_disk: bool,
    /// What it tells of the latest run.
    pub outcome: Option<Outcome>,
    /// What it would enter next, unless it is recovering.
    pub tally: Option<u64>,
    /// The size of its table, once it has endorsed a motion.
    pub backs: Option<usize>,
    /// A hash of the motion that it has sent to its disk in this run.
    pub saved: Option<u64>,
    /// Names the motion that it holds.
    pub motion: Option<u64>,
    /// The run in which it says that its order was delivered.
    pub delivered: Option<Run>,
    pub hash: u64,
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
    /// Whether the write landed, and whether it says so.
    Unstall(bool, bool),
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
        let (keys, store) = (Keys::new(&insecure_secret(0), 0), MemoryStore::default());
        let boot = Boot::First { salt };
        let mut host = Host {
            id,
            fleet: self.fleet.clone(),
            salt,
            node: Node::boot(self.fleet.clone(), id, keys, boot, &store).unwrap(),
            store,
            time: Time::BeforeFirstRun,
            writing: None,
            stalled: false,
            kept_disk: true,
            outcome: None,
            tally: None,
            backs: None,
            saved: None,
            motion: None,
            delivered: None,
            hash: 0,
        };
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
            seen.insert(hash_of((&speaker.node, &listener.node)));
            listener.hear(&speaker, quiet_turns, &self.fleet);
            if is_mutual {
                speaker.hear(&listener, quiet_turns, &self.fleet);
            }
            let is_quiet = seen.contains(&hash_of((&speaker.node, &listener.node)));
            quiet_turns = if is_quiet { quiet_turns + 1 } else { 0 };
        }
        let after = [speaker, listener].map(|host| self.finish(host));
        self.talks.entry(key).or_insert(after).clone()
    }

    /// Plays the block of the fence that `hosts` have advanced to.
    pub fn play_block(&self, hosts: &[Arc<Host>], air: Air) -> Box<[After]> {
        let key = hash_of((Vec::from_iter(hosts.iter().map(|it| it.hash)), air));
        if let Some(known) = self.blocks.get(&key) {
            return known.clone();
        }
        let mut hosts = Vec::from_iter(hosts.iter().map(|it| Host::clone(it)));
        let (timing, block) = (self.fleet.timing(), hosts[0].block().unwrap());
        let mut frame = vec![0; block.frame_len];
        for slot in slots(timing, self.fleet.fence().unwrap().shape().period, &block) {
            for speaker in 0..hosts.len() {
                hosts[speaker].node.frame(slot, &mut frame);
                for (listener, host) in hosts.iter_mut().enumerate() {
                    if air.carries(speaker, listener) {
                        host.node.hear(slot, &frame);
                    }
                }
            }
        }
        hosts.iter_mut().for_each(Host::tick);
        let after = Box::from_iter(hosts.into_iter().map(|host| self.finish(host)));
        self.blocks.entry(key).or_insert(after).clone()
    }

    fn finish(&self, mut host: Host) -> After {
        let (mut acks, mut recovered_from_mesh) = (Vec::new(), false);
        host.write();
        while let Some(event) = host.node.poll_event() {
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
        let status = host.node.status();
        host.tally = (!status.recovering).then(|| status.input[0]);
        host.backs = status.voted.then_some(status.entries);
        host.motion = host.node.motion_digest();
        host.delivered = match host.node.order_fate(OrderId::of_key(ORDER)) {
            Some(OrderFate::Delivered { run, .. }) => Some(run),
            _ => None,
        };
        host.outcome = host.node.outcome(host.run(), &host.store).unwrap();
        host.hash = hash_of((
            &host.node,
            (host.stalled, host.salt, host.fleet.epoch()),
            host.kept_disk,
            host.saved,
            host.store_hash(),
        ));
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
        Backup(Arc::new(self.store.clone()), self.store_hash())
    }

    fn run(&self) -> Run {
        self.time.run().unwrap_or(0)
    }

    /// Outcomes of earlier runs never act on a station again, so they do not tell two stores apart.
    fn store_hash(&self) -> u64 {
        let outcome = Record::Outcome(self.run());
        let records = [Record::Ledger, Record::Book, Record::Outbox, outcome];
        hash_of(records.map(|record| self.store.0.get(&record)))
    }

    fn block(&self) -> Option<quiet_mesh_core::Block> {
        match self.time {
            Time::At { slot, .. } => self.fleet.timing().block_at(slot),
            Time::BeforeFirstRun => None,
        }
    }

    fn reboot(&mut self) -> Node {
        let (keys, boot) = (
            self.node.keys().clone(),
            Boot::Restart {
                salt: self.salt + 1,
            },
        );
        let node = Node::boot(self.fleet.clone(), self.id, keys, boot, &self.store).unwrap();
        (self.stalled, self.writing) = (false, None);
        std::mem::replace(&mut self.node, node)
    }

    fn undergo(&mut self, what: Befall) {
        match what {
            Befall::Clock(until) => {
                while self.time < until {
                    self.tick();
                }
            }
            Befall::Add(amount) => {
                (self.node).submit(amount.into(), &Input::add(amount), &self.store);
            }
            Befall::Restart(older) => {
                if let Some(Backup(older, _)) = older {
                    (self.store, self.kept_disk) = ((*older).clone(), false);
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
                };
                self.node.order(order).unwrap();
            }
            Befall::Swap(old, new) => {
                let (fleet, mut roles) = (self.fleet.clone(), self.fleet.roles().to_vec());
                roles.swap(old.into(), new.into());
                let stays = |&id: &StationId| fleet.is_rover(id) && id != old;
                let roster = OldRoster {
                    epoch: 0,
                    quorum: fleet.quorum(),
                    voters: (0..roles.len() as StationId).filter(stays).collect(),
                };
                assert_eq!(roles[usize::from(old)], Role::Retired);
                let next = refit(&fleet, 1, roles, fleet.class().order_bytes > 0);
                self.fleet = next.unwrap().following(vec![roster], 0);
                let previous = self.reboot();
                if self.id != new {
                    self.node.succeed(&previous);
                }
                self.advance();
            }
            Befall::Stall => self.stalled = true,
            Befall::Unstall(landed, synced) => {
                self.stalled = false;
                if let Some(write) = self.writing.take() {
                    self.store.0.extend(write.into_iter().filter(|_| landed));
                    self.node.written(synced);
                }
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
        assert!(self.node.advance(self.time));
        self.write();
    }

    fn write(&mut self) {
        while self.writing.is_none()
            && let Some(write) = self.node.poll_write()
        {
            // Any later book has been settled, and goes with an outcome.
            if !write.iter().any(|it| matches!(it.0, Record::Outcome(_))) {
                let motion = write.iter().find(|it| it.0 == Record::Book);
                self.saved = motion.map(hash_of).or(self.saved);
            }
            if self.stalled {
                self.writing = Some(write);
            } else {
                self.store.put(&write).unwrap();
                self.node.written(true);
            }
        }
    }

    fn hear(&mut self, speaker: &Host, turn: usize, fleet: &Fleet) {
        let Time::At { slot, .. } = self.time else {
            return;
        };
        let mut frame = vec![0; fleet.timing().frame_len];
        let slots = (slot + turn as Slot * FRAMES_PER_TURN..).take(FRAMES_PER_TURN as usize);
        for slot in slots {
            speaker.node.frame(slot, &mut frame);
            self.node.hear(slot, &frame);
        }
        // A new block would come now, and with it any vote that has fallen due.
        self.advance();
    }
}
