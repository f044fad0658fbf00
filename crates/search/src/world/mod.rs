//! A simulated fleet with its clients, and a judge that hears all that they are told.

mod act;
mod action;
mod answers;
mod clients;
mod duties;
mod epochs;
mod errands;
mod ether;
mod holders;
mod lasting;
mod machines;
mod senders;
mod verdict;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use quiet_mesh_check::{RecordedFault, disks_tolerated};
use quiet_mesh_core::{Decision, Fate, Fleet, Keys, MemoryStore, Run, Slot, StationId, Time};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::{Power, Setup, Sim};
use rand::SeedableRng;
use rand::rngs::SmallRng;

pub use self::action::{Action, Heir, Manner, Visit};
use self::errands::Errand;
use self::machines::{Away, Machine};
pub use self::verdict::TrialReport;
pub(crate) use self::verdict::WRONG_STATE;
pub use self::witness::Coverage;
use self::{clients::Client, duties::Duties, ether::Ether, senders::Sender, witness::Witness};
use crate::Drive;
use crate::marks::Story;
use crate::meshes::by_rank;

const RUNS_FOR_A_RECEIPT: usize = 32;

#[derive(Clone)]
struct Backup<Image> {
    store: Image,
    keys: Keys,
    mark: Option<Vec<u8>>,
}

/// What the world knows of one station.
#[derive(Default)]
struct Dossier<Image> {
    backups: Vec<Backup<Image>>,
    machine: Machine,
    /// The faults that its next start heals.
    ailments: Vec<RecordedFault>,
    has_bad_disk: bool,
    was_torn: bool,
    /// The latest run in which it was not up with a sound disk throughout.
    troubled_in: Option<Run>,
    /// The latest in which it was up at all.
    up_in: Option<Run>,
    /// The run of its latest wipe or rollback, and of its latest rollback.
    lost_disk_in: Option<i64>,
    put_back_in: Option<i64>,
    /// That of its latest rollback which took its mark back too.
    imaged_in: Option<i64>,
    /// The latest committed run that had it as a member.
    counted_in: Option<Run>,
}

/// A fleet that is played block by block, with an [`Action`] between any two.
pub struct World<D: Drive = MemoryStore> {
    sim: Sim<D>,
    first_mesh: Mesh,
    /// The share of the range over which a link joins nobody, on apertures.
    longest_link: f64,
    cuts: Vec<Vec<StationId>>,
    rovers: Vec<StationId>,
    relays: Vec<StationId>,
    /// Each epoch so far, with its first run.
    epochs: Vec<(Run, Arc<Fleet>)>,
    dossiers: Vec<Dossier<D::Image>>,
    /// The runs that some station committed, and that some station aborted.
    committed: BTreeSet<Run>,
    aborted: BTreeSet<Run>,
    /// Each run's decision, as it was first told.
    decisions: BTreeMap<Run, Decision>,
    /// The last run that a quorum was seen to have marked. It may have committed, and be told only later.
    last_marked: Option<Run>,
    /// Every epoch that was made, though only a spare be given it.
    chain: Vec<Arc<Fleet>>,
    /// The id that gets marks and no other inputs, and the machines out of reach that have it.
    pub(crate) marked: Option<StationId>,
    away: Vec<Away<D>>,
    /// Each mark's client, and what the judge knows of it.
    errands: Vec<Errand>,
    stories: Vec<Story>,
    moments: u64,
    /// A client's place here is its ticket.
    clients: Vec<Client>,
    senders: Vec<Sender>,
    duties: Duties,
    ether: Ether,
    witness: Witness,
    rng: SmallRng,
    /// The share of lost stores that leave the log behind.
    logs_kept: f64,
    /// Whether a report of a clone may be true.
    has_copies: bool,
    keeps_every_commit: bool,
}

impl<D: Drive> World<D> {
    /// A new fleet, before its first run.
    pub fn new(setup: &Setup) -> Self {
        let fleet = &setup.fleet;
        let stations = 0..fleet.class().stations as StationId;
        let empty = |_| D::open(D::Image::default()).expect("an empty store opens");
        World {
            sim: Sim::with_stores(setup, empty).expect("a station boots on an empty store"),
            first_mesh: setup.mesh.clone(),
            longest_link: setup.site.as_ref().map_or(1.0, |it| it.longest_link),
            logs_kept: 0.0,
            has_copies: false,
            keeps_every_commit: false,
            cuts: Vec::new(),
            rovers: stations.clone().filter(|&id| fleet.is_rover(id)).collect(),
            relays: fleet.fence().map(|it| by_rank(it)).unwrap_or_default(),
            epochs: vec![(0, fleet.clone())],
            dossiers: stations.map(|_| Dossier::default()).collect(),
            committed: BTreeSet::new(),
            aborted: BTreeSet::new(),
            decisions: BTreeMap::new(),
            last_marked: None,
            chain: vec![fleet.clone()],
            marked: None,
            away: Vec::new(),
            errands: Vec::new(),
            stories: Vec::new(),
            moments: 0,
            clients: Vec::new(),
            senders: Vec::new(),
            duties: Duties::default(),
            ether: Ether::new(fleet.class().schedule, setup.seed),
            witness: Witness::new(fleet),
            rng: SmallRng::seed_from_u64(!setup.seed),
        }
    }

    /// Keeps every step from now on, for [`TrialReport::trace`].
    pub fn keep_trace(&mut self) {
        self.witness.trace = Some(Vec::new());
    }

    /// Lets `rover` have marks and other machines, and no other inputs. The fleet must run `marks`.
    pub fn mark(&mut self, rover: StationId) {
        self.marked = Some(rover);
        self.dossiers[usize::from(rover)].machine.serves_from = Some(0);
    }

    pub fn sim(&self) -> &Sim<D> {
        &self.sim
    }

    pub fn rovers(&self) -> &[StationId] {
        &self.rovers
    }

    /// The stations of the fence, from its centre outward.
    pub fn relays(&self) -> &[StationId] {
        &self.relays
    }

    /// The stations of the fence, or else the rovers.
    pub fn voters(&self) -> &[StationId] {
        [&self.relays, &self.rovers][usize::from(!self.does_fence_vote())]
    }

    pub(crate) fn does_fence_vote(&self) -> bool {
        !self.relays.is_empty()
    }

    /// Every id on the roster.
    pub fn stations(&self) -> Range<StationId> {
        0..self.dossiers.len() as StationId
    }

    /// The index of the next block, which between runs is one past the last.
    pub fn block(&self) -> u64 {
        let timing = self.sim.fleet().timing();
        let block = timing.block_at(self.sim.next_block().1);
        let block = block.filter(|_| !self.sim.is_between_runs());
        block.map_or(timing.blocks_per_run(), |it| it.index)
    }

    /// Whether the promises' assumption would still hold if `station` had its disk wiped, or else put back.
    /// With no fence, no more than the spare disks go between a rover's last counted run and now, under one roster.
    /// On a fence, no more than the spare relays' go between two commits, unless all are wipes and no rover's goes.
    pub fn can_spare_disk(&self, station: StationId, is_wipe: bool) -> bool {
        let lost = |ids: &[StationId], since: i64| {
            let is_lost = |&&id: &&StationId| {
                id == station || self.dossiers[usize::from(id)].lost_disk_in >= Some(since)
            };
            ids.iter().filter(is_lost).count()
        };
        let rovers_lost = lost(&self.rovers, self.all_counted_in());
        if !self.does_fence_vote() {
            let roster_from = self.changes(|it| it.roles().to_vec()).pop();
            return self.rovers.contains(&station)
                && Some(self.all_counted_in()) >= roster_from.map(|it| it as i64)
                && rovers_lost <= disks_tolerated(self.rovers.len());
        }
        let since = self.committed.last().map_or(-1, |&it| it as i64);
        let is_put_back =
            |&id: &StationId| self.dossiers[usize::from(id)].put_back_in >= Some(since);
        lost(&self.relays, since) <= disks_tolerated(self.relays.len())
            || is_wipe && rovers_lost == 0 && !self.relays.iter().any(is_put_back)
    }

    /// The earliest of the rovers' last counted runs, or -1.
    fn all_counted_in(&self) -> i64 {
        let counted_in = |&id: &StationId| self.dossiers[usize::from(id)].counted_in;
        let earliest = self.rovers.iter().filter_map(counted_in).min();
        earliest.map_or(-1, |run| run as i64)
    }

    /// Plays one block.
    pub fn step(&mut self) {
        let (run, slot) = self.sim.next_block();
        self.show_clock_to_the_away(Time::At { run, slot });
        for (id, dossier) in (0..).zip(&mut self.dossiers) {
            dossier.up_in = (dossier.up_in).max((self.sim.power(id) == Power::Up).then_some(run));
            if self.sim.power(id) != Power::Up || dossier.has_bad_disk {
                dossier.troubled_in = Some(run);
            }
        }
        self.sim.step(&mut self.ether);
        self.witness.set_time(self.sim.time());
        if self.sim.is_between_runs() {
            self.show_clock_to_the_away(self.sim.time());
        }
        self.watch_duties();
        self.serve_clients();
        let is_over = self.sim.is_between_runs();
        for station in self.rovers.clone() {
            let told = self.ask(station, run);
            if is_over {
                self.watch_heard(station, run);
            }
            if is_over && !told && self.dossiers[usize::from(station)].troubled_in < Some(run) {
                (self.witness).flaw(station, "had no outcome at the deadline");
            }
        }
    }

    /// Plays on until the next block's run has reached `slot`, and returns that run.
    pub fn play_to(&mut self, slot: Slot) -> Run {
        let (run, _) = self.sim.next_block();
        while self.sim.time() < (Time::At { run, slot }) {
            self.step();
        }
        run
    }

    /// Plays on to the next deadline, and returns its run.
    pub fn play_run(&mut self) -> Run {
        self.play_to(self.sim.fleet().timing().slots_per_run)
    }

    /// Plays a whole run that every rover is owed. Returns whether each committed it as a member.
    pub fn play_calm_run(&mut self) -> bool {
        self.play_owed_run(&[]).1
    }

    /// What each offer's client was last told of it by its key, in the order of the offers.
    pub fn fates(&self) -> Vec<Option<Fate>> {
        self.clients.iter().map(|it| it.fate.clone()).collect()
    }

    /// Plays calm runs until every delivery is over. Returns false if that takes more than `runs`.
    pub fn finish_deliveries(&mut self, runs: usize) -> bool {
        for _ in 0..runs {
            self.act(Action::AskFates);
            if self.finish_errands()
                && (self.clients.iter().flat_map(|it| &it.delivery)).all(|it| it.0.is_over())
            {
                return true;
            }
            self.play_run();
        }
        false
    }

    /// Plays calm runs until every order has ended. Returns false if `runs` in a row end none. On a fence no rover
    /// may have heard the run that carried one, and if it cannot be repeated, it waits out the time for a receipt.
    pub fn finish_orders(&mut self, runs: usize) -> bool {
        let open = |world: &Self| world.senders.iter().filter(|it| it.is_open).count();
        let mut idle_runs = 0;
        let patience = |world: &Self| {
            let mut open = world.senders.iter().filter(|it| it.is_open);
            let may_wait = world.does_fence_vote() && open.all(|it| it.is_past_repeating());
            runs + RUNS_FOR_A_RECEIPT * usize::from(may_wait)
        };
        while let (before @ 1.., true) = (open(self), idle_runs < patience(self)) {
            self.play_run();
            idle_runs = (idle_runs + 1) * usize::from(open(self) == before);
        }
        open(self) == 0
    }
}
