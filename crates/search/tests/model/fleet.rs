//! A few real nodes, and everything that an adversary can do to them next.

use std::collections::HashSet;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use quiet_mesh_core::{PhaseKind, Run, Slot, StationId, Time};
use quiet_mesh_sim::WriteFault;

use crate::air::{Air, Group};
use crate::history::{ADDRESSEE, History, Sight, X};
use crate::host::{After, Backup, Befall, Extent, Host, Hosts, hash_of};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// The clock goes on to the next phase.
    Tick,
    /// The second group hears the first until it has no more to learn.
    Talk(Group, Group),
    /// On the fence: who hears whom from now on.
    Air(Air),
    /// These relays hear nothing in the next block, not even noise.
    Lapse(Group),
    Add,
    /// X sends an order to its addressee.
    Order,
    /// A new epoch retires station 1, and brings in the last.
    Swap,
    Restart(StationId),
    Wipe(StationId, Extent),
    WipeRelays(Group, Extent),
    StallRelays(Group),
    Backup,
    Rollback(Extent),
    /// The station's writes stay in flight from now on.
    Stall(StationId),
    /// They end, and the disk is sound again.
    Unstall(StationId, Option<WriteFault>),
}

#[derive(Clone)]
pub struct State {
    known: Arc<Hosts>,
    hosts: Vec<Arc<Host>>,
    pub run: Run,
    pub slot: Slot,
    pub air: Air,
    pub asleep: Group,
    backup: Option<Backup>,
    pub history: History,
    recovered_from_mesh: bool,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.history, &self.backup, self.air, self.asleep).hash(state);
        self.hosts.iter().for_each(|host| host.hash.hash(state));
    }
}

/// Nodes can be compared only by their hashes.
impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        hash_of(self) == hash_of(other)
    }
}

impl fmt::Debug for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (run, slot) = (self.run, self.slot);
        write!(f, "run {run}, slot {slot}: {:?}", self.history)
    }
}

impl State {
    /// A fleet at the deadline of run 0, which has counted X's first input.
    /// A station whose id is there twice has a copy.
    pub fn new(known: Arc<Hosts>, ids: &[StationId]) -> Self {
        let salt = |place: usize| 2 * u64::from(ids[..place].contains(&ids[place]));
        let boot = |place| known.boot(ids[place], salt(place));
        let mut state = State {
            hosts: (0..ids.len()).map(boot).collect(),
            air: Air::Whole,
            asleep: 0,
            known,
            run: 0,
            slot: 0,
            backup: None,
            history: History::default(),
            recovered_from_mesh: false,
        };
        state.play(Move::Add);
        state.announce();
        while !state.is_at_deadline() {
            if !state.is_fenced() {
                state.play(Move::Talk(state.everyone(), state.everyone()));
            }
            state.play(Move::Tick);
        }
        assert!(state.shows(Sight::Commit) && !state.shows(Sight::Abort));
        state
    }

    pub fn everyone(&self) -> Group {
        (1 << self.hosts.len()) - 1
    }

    pub fn is_fenced(&self) -> bool {
        self.known.fleet.fence().is_some()
    }

    /// What the next block is for.
    pub fn phase(&self) -> Option<PhaseKind> {
        Some(self.known.fleet.timing().block_at(self.slot)?.kind)
    }

    pub fn is_at_deadline(&self) -> bool {
        self.slot == self.known.fleet.timing().slots_per_run
    }

    pub fn is_closed(&self) -> bool {
        self.slot >= self.known.fleet.timing().cutoff_slot
    }

    pub fn is_stalled(&self, id: StationId) -> bool {
        self.host(id).stalled
    }

    pub fn has_backup(&self) -> bool {
        self.backup.is_some()
    }

    pub fn shows(&self, sight: Sight) -> bool {
        let backed = || self.hosts.iter().filter_map(|host| host.told.backs);
        match sight {
            Sight::RecoveryFromTheMesh => self.recovered_from_mesh,
            Sight::TwoNominations => backed().min() != backed().max(),
            Sight::Delivery => self.host(X).told.delivered.is_some(),
            Sight::CommitOfANewRoster => {
                self.host(X).fleet.epoch() > 0 && self.shows(Sight::Commit) && self.run > 1
            }
            _ => self.history.shows(sight),
        }
    }

    pub fn play(&mut self, step: Move) {
        match step {
            Move::Tick => self.tick(),
            Move::Talk(speakers, listeners) => self.talk(speakers, listeners),
            Move::Add => self.befall(X, Befall::Add(self.history.next_amount())),
            Move::Air(air) => self.air = air,
            Move::Lapse(relays) => self.asleep = relays,
            Move::Order => self.befall(X, Befall::Order(ADDRESSEE)),
            Move::Swap => {
                let last = self.hosts.len() as StationId - 1;
                (self.ids(self.everyone())).for_each(|id| self.befall(id, Befall::Swap(1, last)));
            }
            Move::Restart(id) => self.befall(id, Befall::Restart(None)),
            Move::Wipe(id, extent) => self.lose_disk(id, Backup::default(), extent),
            Move::WipeRelays(relays, extent) => self
                .ids(relays)
                .for_each(|id| self.lose_disk(id, Backup::default(), extent)),
            Move::StallRelays(relays) => self
                .ids(relays)
                .for_each(|id| self.befall(id, Befall::Stall)),
            Move::Backup => self.backup = Some(self.host(X).backup()),
            Move::Rollback(extent) => self.lose_disk(X, self.backup.clone().unwrap(), extent),
            Move::Stall(id) => self.befall(id, Befall::Stall),
            Move::Unstall(id, fault) => self.befall(id, Befall::Unstall(fault)),
        }
        self.ask_everyone();
    }

    fn host(&self, id: StationId) -> &Host {
        &self.hosts[usize::from(id)]
    }

    fn ids(&self, group: Group) -> impl Iterator<Item = StationId> + use<> {
        (0..self.hosts.len() as StationId).filter(move |id| group >> id & 1 == 1)
    }

    fn befall(&mut self, id: StationId, what: Befall) {
        self.replace(id, self.known.step(self.host(id), what));
    }

    fn replace(&mut self, id: StationId, after: After) {
        for (amount, first_run) in after.acks {
            self.history.acknowledged(amount, first_run);
        }
        self.recovered_from_mesh |= after.recovered_from_mesh;
        self.hosts[usize::from(id)] = after.host;
    }

    fn lose_disk(&mut self, id: StationId, older: Backup, extent: Extent) {
        self.history.lost_disk(id, self.run);
        self.befall(id, Befall::Restart(Some((older, extent))));
    }

    /// Goes on to the next start, vote, guard or deadline. No rank is heard between the rank slot
    /// and the vote, so every station with a quorum's entries proposes: the worst that an election
    /// can come to. On the fence it plays one block.
    fn tick(&mut self) {
        let timing = self.known.fleet.timing();
        if let Some(block) = timing.block_at(self.slot).filter(|_| self.is_fenced()) {
            self.slot = self.known.slot_after(&block);
            let asleep = std::mem::take(&mut self.asleep);
            for (place, after) in (0..).zip(self.known.play_block(&self.hosts, self.air, asleep)) {
                self.replace(place, after);
            }
            return;
        }
        let phases = [timing.vote_slot, timing.cutoff_slot, timing.slots_per_run];
        self.slot = phases.into_iter().find(|&it| it > self.slot).unwrap_or(0);
        if self.slot == 0 {
            self.run += 1;
            self.history.start_run(self.run);
        }
        self.announce();
    }

    fn announce(&mut self) {
        let (run, slot) = (self.run, self.slot);
        for id in self.ids(self.everyone()) {
            self.befall(id, Befall::Clock(Time::At { run, slot }));
        }
    }

    fn talk(&mut self, speakers: Group, listeners: Group) {
        let (is_mutual, mut seen) = (speakers == listeners, HashSet::new());
        while seen.insert(hash_of(&*self)) {
            for a in self.ids(speakers) {
                let others = self.ids(listeners);
                for b in others.filter(|&b| a < b || a > b && !is_mutual) {
                    let after = self.known.talk([self.host(a), self.host(b)], is_mutual);
                    for (id, after) in [a, b].into_iter().zip(after) {
                        self.replace(id, after);
                    }
                }
            }
        }
    }

    fn ask_everyone(&mut self) {
        let is_at_deadline = self.is_at_deadline();
        for (id, host) in (0..).zip(&self.hosts) {
            if host.told.outcome.is_some() && !is_at_deadline {
                self.history.breach("an outcome came early");
            }
            self.history
                .tell(id, host.told.outcome.as_ref(), host.kept_disk);
            host.saved.into_iter().for_each(|it| self.history.saved(it));
            host.told
                .proposal
                .into_iter()
                .for_each(|it| self.history.held(it));
        }
        (self.host(X).told.delivered).inspect(|&run| self.history.delivered(run));
        // This is what X would enter next, so a wrong tally shows a run sooner than in a result.
        if let Some(tally) = self.host(X).told.tally {
            self.history.check_tally(Run::MAX, tally);
        }
    }
}
