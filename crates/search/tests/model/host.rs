//! One real node with its disk, and what each thing that can befall it makes of it.
//!
//! Millions of a fleet's states are made of a few thousand of these, so each step of a host is
//! played once and remembered.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex};

use quiet_mesh_core::{
    Block, Boot, Event, Fleet, Input, Keys, MemoryStore, Node, Order, OrderFate, OrderId, Outcome,
    Record, Run, Slot, StationId, Time, insecure_secret,
};
use quiet_mesh_search::next_epoch;
use quiet_mesh_sim::{Disk, WriteFault};

use crate::air::{Air, Group, is_played};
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
    /// A hash of the proposal that it has sent to its disk in this run.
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
    /// The size of its table, once it has endorsed a proposal.
    pub backs: Option<usize>,
    /// Names the proposal that it holds.
    pub proposal: Option<u64>,
    /// The run in which it says that its order was delivered.
    pub delivered: Option<Run>,
}

/// A copy of a store and of its mark. The default is an empty disk.
#[derive(Clone, Default)]
pub struct Backup {
    store: Arc<MemoryStore>,
    store_hash: u64,
    mark: Option<Vec<u8>>,
}

/// How much of a disk is lost, or goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Extent {
    Store,
    /// The mark too, so that nothing shows what a backup lacks.
    Image,
}

impl Hash for Backup {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.store_hash, &self.mark).hash(state);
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
    Restart(Option<(Backup, Extent)>),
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
    known: Mutex<HashMap<u64, Arc<Host>>>,
    steps: Mutex<HashMap<u64, Box<[After]>>>,
}

pub fn hash_of(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

impl Hosts {
    pub fn new(fleet: Arc<Fleet>) -> Self {
        let (known, steps) = Default::default();
        Hosts {
            fleet,
            known,
            steps,
        }
    }

    /// What `play` makes of `hosts`. It is played only the first time that they meet this `step`.
    fn recall(
        &self,
        hosts: &[&Host],
        step: impl Hash,
        play: impl FnOnce(&mut [Host]),
    ) -> Box<[After]> {
        let key = hash_of((Vec::from_iter(hosts.iter().map(|it| it.hash)), step));
        let mut steps = self.steps.lock().unwrap();
        let after = steps.entry(key).or_insert_with(|| {
            let mut hosts = Vec::from_iter(hosts.iter().copied().cloned());
            play(&mut hosts);
            hosts.into_iter().map(|host| self.finish(host)).collect()
        });
        after.clone()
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
        self.recall(&[host], &what, |hosts| hosts[0].undergo(&what))[0].clone()
    }

    /// Has the second of a `pair` hear the first, and the other way too if `is_mutual`, until there is no news.
    pub fn talk(&self, pair: [&Host; 2], is_mutual: bool) -> Box<[After]> {
        self.recall(&pair, is_mutual, |pair| {
            let [speaker, listener] = pair.as_mut_array().unwrap();
            let both = |a: &Host, b: &Host| hash_of((&a.station.node, &b.station.node));
            let (mut quiet_turns, mut seen) = (0, HashSet::from([both(speaker, listener)]));
            while quiet_turns < QUIET_TURNS {
                listener.hear(speaker, quiet_turns);
                if is_mutual {
                    speaker.hear(listener, quiet_turns);
                }
                let is_news = seen.insert(both(speaker, listener));
                quiet_turns = if is_news { 0 } else { quiet_turns + 1 };
            }
        })
    }

    /// Plays the block of the fence that `hosts` have advanced to.
    pub fn play_block(&self, hosts: &[Arc<Host>], air: Air, asleep: Group) -> Box<[After]> {
        let hosts = Vec::from_iter(hosts.iter().map(Arc::as_ref));
        self.recall(&hosts, (air, asleep), |hosts| {
            let (run, block) = (hosts[0].run(), hosts[0].block().unwrap());
            let stations = hosts.iter_mut().map(|it| &mut it.station);
            air.play(&self.fleet, &block, stations.collect(), asleep);
            let slot = self.slot_after(&block);
            for host in hosts {
                host.time = Time::At { run, slot };
                host.advance();
            }
        })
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
            proposal: node.proposal_digest(),
            delivered: match node.order_fate(OrderId::of_key(ORDER)) {
                Some(OrderFate::Delivered { run, .. }) => Some(run),
                _ => None,
            },
        };
        let is_rover = self.fleet.index_of(host.station.id).is_none();
        let store = match is_rover {
            true => host.store_hash(),
            false => hash_of(host.station.store.0.get(&Record::Replica)),
        };
        let files = (store, &host.station.mark);
        let disk = (host.stalled, host.kept_disk, host.saved, files);
        host.hash = hash_of((node, host.salt, host.fleet.epoch(), disk));
        let mut known = self.known.lock().unwrap();
        let known = known.entry(host.hash);
        After {
            host: known.or_insert_with(|| Arc::new(host)).clone(),
            acks,
            recovered_from_mesh,
        }
    }
}

impl Host {
    pub fn backup(&self) -> Backup {
        Backup {
            store: Arc::new(self.station.store.clone()),
            store_hash: self.store_hash(),
            mark: self.station.mark.clone(),
        }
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
        let records = [Record::Snapshot, Record::Outcome(self.run())];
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

    fn undergo(&mut self, what: &Befall) {
        match *what {
            Befall::Clock(until) => {
                while self.time < until {
                    self.tick();
                }
            }
            Befall::Add(amount) => _ = self.station.submit(amount.into(), &Input::add(amount)),
            Befall::Restart(ref older) => {
                if let Some((Backup { store, mark, .. }, extent)) = older {
                    if *extent == Extent::Image {
                        self.station.mark.clone_from(mark);
                    }
                    (self.station.store, self.kept_disk) = (MemoryStore::clone(store), false);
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
                    place: None,
                    is_urgent: false,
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
            // Any later snapshot has been settled. It goes with an outcome, unless the rover gives none.
            let is_new = std::mem::replace(waited, 1) == 0;
            let is_settled = self.station.node.proposal_digest().is_none()
                || write.iter().any(|it| matches!(it.0, Record::Outcome(_)));
            if is_new && !is_settled {
                let proposal = write.iter().find(|it| it.0 == Record::Snapshot);
                self.saved = proposal.map(hash_of).or(self.saved);
            }
            // A note that the replica is lost is far shorter.
            let replica = (write.iter()).find(|it| it.0 == Record::Replica && it.1.len() > 64);
            self.saved = replica.filter(|_| is_new).map(hash_of).or(self.saved);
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
