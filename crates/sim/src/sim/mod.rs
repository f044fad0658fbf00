mod commons;
mod playing;

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use crate::air::Medium;
use quiet_mesh_core::{
    Event, Fleet, FleetPlanner, Input, Keys, MemoryStore, Node, Order, OrderRefusal, Outcome, Plan,
    Role, Run, ScheduleKind, Site, Slot, StationId, Store, StoreError, TableHistory, Time,
    insecure_secret, operator_secret,
};
use quiet_mesh_scenario::Mesh;

use crate::{Host, Power, Probe};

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
    /// The planner of every station. On a fence there is none, since nodes make the plans.
    pub fn planner(&self) -> Option<FleetPlanner> {
        let class = self.fleet.class();
        match (class.schedule, &self.site) {
            (ScheduleKind::Apertures, Some(site)) => {
                Some(FleetPlanner::apertures(class, self.fleet.roles(), site))
            }
            (ScheduleKind::Cells, _) => None,
            _ => Some(FleetPlanner::new(class)),
        }
    }
}

/// A fleet and its air. Every station starts up, new, before the first run. Indexing it by a
/// station's id gives that [`Host`].
pub struct Sim<S = MemoryStore> {
    fleet: Arc<Fleet>,
    medium: Medium,
    planner: Option<FleetPlanner>,
    seed: u64,
    keys: Keys,
    /// The secret of the epoch's operator.
    operator: [u8; 32],
    hosts: Vec<Host<S>>,
    plans: Vec<Plan>,
    in_fence: Vec<bool>,
    time: Time,
    restarts: u64,
}

impl Sim {
    /// A fleet whose stores are in memory.
    pub fn new(setup: &Setup) -> Self {
        Self::with_stores(setup, |_| MemoryStore::default()).expect("an empty store opens")
    }
}

impl<S: Store + Send> Sim<S> {
    /// A fleet with the given stores.
    pub fn with_stores(
        setup: &Setup,
        mut store: impl FnMut(StationId) -> S,
    ) -> Result<Self, StoreError> {
        let fleet = commons::sharing(&setup.fleet);
        let keys = Keys::new(&insecure_secret(setup.seed), 0);
        let start = |(id, &role)| {
            let mut host = Host::new(&fleet, id, (keys_for(role, &keys), 0), store(id))?;
            match role {
                Role::Retired => host.crash(),
                _ => _ = host.advance(Time::BeforeFirstRun),
            }
            Ok(host)
        };
        let hosts = (0..).zip(fleet.roles()).map(start);
        Ok(Sim {
            hosts: hosts.collect::<Result<_, StoreError>>()?,
            medium: Medium::new(setup.mesh.clone(), setup.seed),
            planner: setup.planner(),
            seed: setup.seed,
            keys,
            operator: operator_secret(&insecure_secret(setup.seed)),
            plans: vec![Plan::default(); fleet.class().stations],
            in_fence: in_fence(&fleet),
            time: Time::BeforeFirstRun,
            restarts: 0,
            fleet,
        })
    }

    /// The fleet.
    pub fn fleet(&self) -> &Arc<Fleet> {
        &self.fleet
    }

    /// The clock: the start of the next block, or a deadline.
    pub fn time(&self) -> Time {
        self.time
    }

    /// Whether the clock is before the first run or at a deadline.
    pub fn is_between_runs(&self) -> bool {
        !matches!(self.time, Time::At { slot, .. } if slot < self.fleet.timing().slots_per_run)
    }

    /// The run and the first slot of the next block.
    pub fn next_block(&self) -> (Run, Slot) {
        match self.time {
            Time::At { run, slot } if !self.is_between_runs() => (run, slot),
            time => (time.next_run(), 0),
        }
    }

    /// The air, for cuts and moves.
    pub fn medium(&mut self) -> &mut Medium {
        &mut self.medium
    }

    /// Plays the next block. After a run's last block, its deadline passes too.
    pub fn step(&mut self, probe: &mut (impl Probe + ?Sized)) {
        let (timing, (run, first_slot)) = (self.fleet.timing().clone(), self.next_block());
        if first_slot == 0 {
            self.keys.advance_to(run);
            let key = self
                .keys
                .schedule_key(run)
                .expect("the keys are at this run");
            self.planner.iter_mut().for_each(|it| it.start_run(&key));
        }
        let block = timing
            .block_at(first_slot)
            .expect("it is before the deadline");
        self.play(run, block, probe);
        let slot = block.end_slot();
        self.time = Time::At { run, slot };
        if slot == timing.slots_per_run {
            self.announce(self.time, true);
        }
    }

    /// Plays on until the next block's run has reached `slot`, and returns that run.
    pub fn play_to(&mut self, slot: Slot, probe: &mut (impl Probe + ?Sized)) -> Run {
        let (run, _) = self.next_block();
        while self.time < (Time::At { run, slot }) {
            self.step(probe);
        }
        run
    }

    /// Plays on to the next deadline, and returns its run.
    pub fn play_run(&mut self, probe: &mut (impl Probe + ?Sized)) -> Run {
        self.play_to(self.fleet.timing().slots_per_run, probe)
    }

    /// See [`Host::submit`].
    pub fn submit(&mut self, id: StationId, ticket: u64, input: &Input) -> bool {
        self[id].submit(ticket, input)
    }

    /// Offers an order to a station. One that is not up has no time lock.
    pub fn order(&mut self, id: StationId, order: Order) -> Result<(), OrderRefusal> {
        let answer = self[id].call(|node, _| node.order(order));
        answer.ok_or(OrderRefusal::NoTimeLock)?
    }

    /// What the stations have reported since the last call, station by station.
    pub fn take_events(&mut self) -> Vec<(StationId, Event)> {
        let mut events = Vec::new();
        for host in self.hosts.iter_mut().filter(|it| !it.events.is_empty()) {
            events.extend(host.events.drain(..).map(|event| (host.id, event)));
        }
        events
    }

    /// A station's protocol, unless it is down.
    pub fn node(&self, id: StationId) -> Option<&Node> {
        (self.power(id) != Power::Down).then(|| &self[id].node)
    }

    /// See [`Host::outcome`].
    pub fn outcome(&self, id: StationId, run: Run) -> Result<Option<Outcome>, StoreError> {
        self[id].outcome(run)
    }

    /// Whether a station runs.
    pub fn power(&self, id: StationId) -> Power {
        self[id].power
    }

    /// Kills a station. A write in flight is lost.
    pub fn crash(&mut self, id: StationId) {
        self[id].crash();
    }

    /// Kills a station and its radio, which plays nothing out.
    pub fn cut_power(&mut self, id: StationId) {
        self[id].crash();
        self[id].pledge.clear();
    }

    /// Starts a station from its store, killing it first if need be.
    pub fn restart(&mut self, id: StationId) -> Result<(), StoreError> {
        let salt = self.fresh_salt();
        self.hosts[usize::from(id)].restart(&self.fleet, salt)?;
        self.tell_time(id);
        Ok(())
    }

    /// Kills every station, and gives it the new keys of `fleet`, a later epoch of the same class.
    /// The clock must be between runs.
    pub fn begin_epoch(&mut self, fleet: Arc<Fleet>) {
        assert!(fleet.class() == self.fleet.class());
        let secret = insecure_secret(self.seed.wrapping_add(fleet.epoch().into()));
        let old = std::mem::replace(&mut self.operator, operator_secret(&secret));
        let history = TableHistory::after(&self.fleet, &fleet, [&old, &self.operator]);
        self.keys =
            Keys::new(&secret, self.time.run().unwrap_or(0)).with_row_key(&self.operator, &history);
        let fleet = fleet.with_table_history(history);
        for (host, &role) in self.hosts.iter_mut().zip(fleet.roles()) {
            let writing = host.writing.take();
            host.crash();
            (host.keys, host.writing) = (keys_for(role, &self.keys), writing);
        }
        (self.in_fence, self.fleet) = (in_fence(&fleet), commons::sharing(&fleet));
    }

    /// Starts a station that was up as the epoch began, as a daemon's changeover does.
    pub fn succeed(&mut self, id: StationId) -> Result<(), StoreError> {
        let salt = self.fresh_salt();
        self.hosts[usize::from(id)].succeed(&self.fleet, salt)?;
        self.tell_time(id);
        Ok(())
    }

    /// Stops a station that is up.
    pub fn pause(&mut self, id: StationId) {
        if self.power(id) == Power::Up {
            self[id].power = Power::Paused;
        }
    }

    /// Lets a stopped station go on.
    pub fn resume(&mut self, id: StationId) {
        if self.power(id) == Power::Paused {
            self[id].power = Power::Up;
        }
        self.tell_time(id);
    }

    /// Has a station act on the time at which the clock stands, before the next block would.
    pub fn tell_time(&mut self, id: StationId) {
        self.hosts[usize::from(id)].advance(self.time);
    }

    /// The same for every station.
    pub fn tell_time_to_all(&mut self) {
        self.announce(self.time, false);
    }

    fn fresh_salt(&mut self) -> u64 {
        self.restarts += 1;
        self.restarts.wrapping_mul(0x9E37_79B9_7F4A_7C15)
    }

    fn announce(&mut self, time: Time, has_passed: bool) {
        let is_shared = self.is_worth_threads();
        playing::each(&mut self.hosts, is_shared, |host| {
            host.tick(time, has_passed)
        });
    }
}

impl<S> Index<StationId> for Sim<S> {
    type Output = Host<S>;

    fn index(&self, id: StationId) -> &Host<S> {
        &self.hosts[usize::from(id)]
    }
}

impl<S> IndexMut<StationId> for Sim<S> {
    fn index_mut(&mut self, id: StationId) -> &mut Host<S> {
        &mut self.hosts[usize::from(id)]
    }
}

fn in_fence(fleet: &Fleet) -> Vec<bool> {
    let holds_place = |id| fleet.index_of(id).is_some();
    (0..).take(fleet.roles().len()).map(holds_place).collect()
}

fn keys_for(role: Role, keys: &Keys) -> Keys {
    match role {
        Role::Rover | Role::Relay => keys.clone(),
        Role::Retired => keys.without_seal(),
    }
}
