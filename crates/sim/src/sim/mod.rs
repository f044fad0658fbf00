mod playing;

use std::collections::VecDeque;
use std::sync::Arc;

use crate::air::Medium;
use quiet_mesh_core::{
    Boot, Event, Fleet, FleetPlanner, Input, Keys, MemoryStore, Node, Order, OrderId, OrderRefusal,
    Outcome, Plan, Role, Run, ScheduleKind, Site, Slot, StationId, Store, StoreError, Time,
    insecure_secret,
};
use quiet_mesh_scenario::Mesh;

use crate::host::Host;
use crate::{Disk, Power, Probe};

/// What a simulation plays.
#[derive(Clone)]
pub struct Setup {
    /// The class, roster and algorithm.
    pub fleet: Arc<Fleet>,
    /// Where the stations and posts are.
    pub mesh: Mesh,
    /// The ground, which a class on apertures needs.
    pub site: Option<Site>,
    /// The source of the keys and of link loss.
    pub seed: u64,
}

impl Setup {
    /// The planner of every station.
    pub fn planner(&self) -> FleetPlanner {
        let class = self.fleet.class();
        match (class.schedule, &self.site) {
            (ScheduleKind::Apertures, Some(site)) => {
                FleetPlanner::apertures(class, self.fleet.roles(), site)
            }
            (ScheduleKind::Cells, _) => FleetPlanner::cells(&self.fleet),
            _ => FleetPlanner::new(class),
        }
    }
}

/// A fleet and its air. Every station starts up, new, before the first run.
pub struct Sim<S = MemoryStore> {
    fleet: Arc<Fleet>,
    medium: Medium,
    planner: FleetPlanner,
    seed: u64,
    keys: Keys,
    hosts: Vec<Host<S>>,
    plans: Vec<Plan>,
    in_fence: Vec<bool>,
    /// The frames that some station has yet to hear, end to end.
    frames: Vec<u8>,
    time: Time,
    events: Vec<(StationId, Event)>,
    restarts: u64,
}

impl Sim {
    /// A fleet whose stores are in memory.
    pub fn new(setup: &Setup) -> Self {
        Self::with_stores(setup, |_| MemoryStore::default()).expect("an empty store opens")
    }
}

impl<S: Store> Sim<S> {
    /// A fleet with the given stores.
    pub fn with_stores(
        setup: &Setup,
        mut store: impl FnMut(StationId) -> S,
    ) -> Result<Self, StoreError> {
        let fleet = setup.fleet.clone();
        let keys = Keys::new(&insecure_secret(setup.seed), 0);
        let host = |(id, &role)| Host {
            id,
            node: None,
            paused: false,
            on_air: false,
            store: store(id),
            keys: keys_for(role, &keys),
            disk: Disk::default(),
            writing: None,
            inbox: VecDeque::new(),
            pledge: None,
        };
        let mut sim = Sim {
            medium: Medium::new(setup.mesh.clone(), setup.seed),
            planner: setup.planner(),
            hosts: (0..).zip(fleet.roles()).map(host).collect(),
            seed: setup.seed,
            keys,
            plans: vec![Plan::default(); fleet.class().stations],
            in_fence: in_fence(&fleet),
            frames: Vec::new(),
            time: Time::BeforeFirstRun,
            events: Vec::new(),
            restarts: 0,
            fleet,
        };
        for id in 0..sim.hosts.len() as StationId {
            if sim.fleet.roles()[usize::from(id)] != Role::Retired {
                sim.boot(id, Boot::First { salt: 0 })?;
            }
        }
        Ok(sim)
    }

    /// The fleet.
    pub fn fleet(&self) -> &Arc<Fleet> {
        &self.fleet
    }

    /// The clock: the start of the next block, or a deadline.
    pub fn time(&self) -> Time {
        self.time
    }

    /// The air, for cuts and moves.
    pub fn medium(&mut self) -> &mut Medium {
        &mut self.medium
    }

    /// Plays the next block. After a run's last block, its deadline passes too.
    pub fn step(&mut self, probe: &mut (impl Probe + ?Sized)) {
        let timing = *self.fleet.timing();
        let (run, first_slot) = match self.time {
            Time::At { run, slot } if slot < timing.slots_per_run => (run, slot),
            between_runs => (between_runs.next_run(), 0),
        };
        if first_slot == 0 {
            self.keys.advance_to(run);
            let key = self
                .keys
                .schedule_key(run)
                .expect("the keys are at this run");
            self.planner.start_run(&key);
        }
        let block = timing
            .block_at(first_slot)
            .expect("it is before the deadline");
        self.announce(run, first_slot);
        self.play(run, block, probe);
        let slot = block.end_slot();
        self.time = Time::At { run, slot };
        if slot == timing.slots_per_run {
            self.announce(run, slot);
        }
    }

    /// Plays on to the next deadline, and returns its run.
    pub fn play_run(&mut self, probe: &mut (impl Probe + ?Sized)) -> Run {
        loop {
            self.step(probe);
            if let Time::At { run, slot } = self.time
                && slot == self.fleet.timing().slots_per_run
            {
                return run;
            }
        }
    }

    /// Offers an input to a station, and returns false unless that is up. The answer is an event,
    /// at once unless the disk is slow.
    pub fn submit(&mut self, id: StationId, ticket: u64, input: &Input) -> bool {
        let host = &mut self.hosts[usize::from(id)];
        let taken = (host.node.as_mut().filter(|_| !host.paused))
            .map(|node| node.submit(ticket, input, &host.store));
        host.serve(&mut self.events);
        taken.is_some()
    }

    /// Offers an order to a station. One that is not up has no time lock.
    pub fn order(&mut self, id: StationId, order: Order) -> Result<(), OrderRefusal> {
        let host = &mut self.hosts[usize::from(id)];
        let node = host.node.as_mut().filter(|_| !host.paused);
        let answer = node.ok_or(OrderRefusal::NoTimeLock)?.order(order);
        host.serve(&mut self.events);
        answer
    }

    /// Withdraws an order at a station that is up.
    pub fn withdraw(&mut self, id: StationId, order: OrderId) {
        let host = &mut self.hosts[usize::from(id)];
        if let Some(node) = host.running() {
            node.withdraw(order);
        }
        host.serve(&mut self.events);
    }

    /// What the stations have reported since the last call.
    pub fn take_events(&mut self) -> Vec<(StationId, Event)> {
        std::mem::take(&mut self.events)
    }

    /// A station's protocol, unless it is down.
    pub fn node(&self, id: StationId) -> Option<&Node> {
        self.hosts[usize::from(id)].node.as_ref()
    }

    /// What a station answers when asked about `run`. One that is down has no answer.
    pub fn outcome(&self, id: StationId, run: Run) -> Result<Option<Outcome>, StoreError> {
        self.node(id)
            .map_or(Ok(None), |node| node.outcome(run, self.store(id)))
    }

    /// Whether a station runs.
    pub fn power(&self, id: StationId) -> Power {
        self.hosts[usize::from(id)].power()
    }

    /// A station's store. A copy of it is a backup.
    pub fn store(&self, id: StationId) -> &S {
        &self.hosts[usize::from(id)].store
    }

    /// A station's store, to wipe or roll back while the station is down.
    pub fn store_mut(&mut self, id: StationId) -> &mut S {
        &mut self.hosts[usize::from(id)].store
    }

    /// A station's saved keys, which outlive its store unless they are replaced here.
    pub fn keys_mut(&mut self, id: StationId) -> &mut Keys {
        &mut self.hosts[usize::from(id)].keys
    }

    /// Makes a station's disk slow, failing or sound from now on.
    pub fn set_disk(&mut self, id: StationId, disk: Disk) {
        self.hosts[usize::from(id)].disk = disk;
    }

    /// Kills a station. A write in flight is lost.
    pub fn crash(&mut self, id: StationId) {
        let host = &mut self.hosts[usize::from(id)];
        (host.node, host.writing, host.paused) = (None, None, false);
        host.inbox.clear();
    }

    /// Kills a station just after any write in flight has reached the disk.
    pub fn crash_after_write(&mut self, id: StationId) -> Result<(), StoreError> {
        let host = &mut self.hosts[usize::from(id)];
        let landed = host
            .writing
            .take()
            .map_or(Ok(()), |(write, _)| host.store.put(&write));
        self.crash(id);
        landed
    }

    /// Starts a station from its store, killing it first if need be.
    pub fn restart(&mut self, id: StationId) -> Result<(), StoreError> {
        self.crash(id);
        let salt = self.new_salt();
        self.boot(id, Boot::Restart { salt })
    }

    fn new_salt(&mut self) -> u64 {
        self.restarts += 1;
        self.restarts.wrapping_mul(0x9E37_79B9_7F4A_7C15)
    }

    /// Kills every station, and gives it the new keys of `fleet`, a later epoch of the same class.
    /// The clock must be between runs.
    pub fn begin_epoch(&mut self, fleet: Arc<Fleet>) {
        assert!(fleet.class() == self.fleet.class());
        let secret = insecure_secret(self.seed.wrapping_add(fleet.epoch().into()));
        self.keys = Keys::new(&secret, self.time.run().unwrap_or(0));
        for (id, &role) in (0..).zip(fleet.roles()) {
            self.crash(id);
            *self.keys_mut(id) = keys_for(role, &self.keys);
        }
        if fleet.fence().is_some() {
            self.planner = FleetPlanner::cells(&fleet);
        }
        (self.in_fence, self.fleet) = (in_fence(&fleet), fleet);
    }

    /// Starts a station in the new epoch as a daemon's changeover does, from its `previous` node.
    pub fn succeed(&mut self, id: StationId, previous: &Node) -> Result<(), StoreError> {
        let (salt, host) = (self.new_salt(), &mut self.hosts[usize::from(id)]);
        let (fleet, boot) = (self.fleet.clone(), Boot::Restart { salt });
        let node = Node::boot(fleet, id, host.keys.clone(), boot, &host.store)?;
        host.node.insert(node).succeed(previous);
        self.tell_time(id.into(), self.time);
        Ok(())
    }

    /// Stops a station.
    pub fn pause(&mut self, id: StationId) {
        self.hosts[usize::from(id)].paused = true;
    }

    /// Lets a stopped station go on.
    pub fn resume(&mut self, id: StationId) {
        self.hosts[usize::from(id)].paused = false;
        self.tell_time(id.into(), self.time);
    }

    /// Shows one station a clock of its own, until the next block. Returns whether it would play.
    pub fn tell(&mut self, id: StationId, time: Time) -> bool {
        self.tell_time(id.into(), time);
        self.hosts[usize::from(id)].on_air
    }

    fn boot(&mut self, id: StationId, boot: Boot) -> Result<(), StoreError> {
        let host = &mut self.hosts[usize::from(id)];
        let node = Node::boot(self.fleet.clone(), id, host.keys.clone(), boot, &host.store)?;
        host.node = Some(node);
        self.tell_time(id.into(), self.time);
        Ok(())
    }

    fn announce(&mut self, run: Run, slot: Slot) {
        for index in 0..self.hosts.len() {
            if let Some((_, waited)) = &mut self.hosts[index].writing {
                *waited += 1;
            }
            self.tell_time(index, Time::At { run, slot });
        }
    }

    fn tell_time(&mut self, index: usize, time: Time) {
        let host = &mut self.hosts[index];
        host.on_air = host.running().is_some_and(|node| node.advance(time));
        host.serve(&mut self.events);
    }
}

fn in_fence(fleet: &Fleet) -> Vec<bool> {
    let holds_place = |id| fleet.fence().is_some_and(|map| map.index_of(id).is_some());
    (0..).take(fleet.roles().len()).map(holds_place).collect()
}

fn keys_for(role: Role, keys: &Keys) -> Keys {
    match role {
        Role::Rover | Role::Relay => keys.clone(),
        Role::Retired => keys.without_seal(),
    }
}
