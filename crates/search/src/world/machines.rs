//! The machines that have one rover's id. One is in service, and the others are out of reach.

use std::mem::swap;
use std::sync::Arc;

use quiet_mesh_check::{RecordedEvent, RecordedFault};
use quiet_mesh_core::{Fleet, Run, StationId, Time};
use quiet_mesh_sim::{Disk, Host, Power};
use rand::Rng;

use super::{Action, Heir, World};
use crate::Drive;

pub(super) const SPARE: &str = "a spare";

/// What the world knows of a machine, wherever it is.
#[derive(Clone, Copy, Default)]
pub(super) struct Machine {
    /// The epoch that let it in.
    pub joined: u32,
    /// Names its disk, until that is wiped or put back.
    pub disk: u64,
    /// The first run of its latest time in service.
    pub serves_from: Option<Run>,
}

/// A machine that hears nothing, and has heard of no later epoch. It may be running.
pub(super) struct Away<D: Drive> {
    pub machine: Machine,
    pub host: Host<D>,
    fleet: Arc<Fleet>,
    backups: Vec<super::Backup<D::Image>>,
}

impl<D: Drive> World<D> {
    /// How many machines have the marked id. Number 0 is in service.
    pub fn machines(&self) -> usize {
        1 + self.away.len()
    }

    pub(super) fn machine(&self, number: usize) -> (Machine, &Host<D>) {
        let id = self.marked.expect("only a marked id has machines");
        match number.checked_sub(1) {
            None => (self.dossiers[usize::from(id)].machine, &self.sim[id]),
            Some(at) => (self.away[at].machine, &self.away[at].host),
        }
    }

    pub(super) fn host_mut(&mut self, number: usize) -> &mut Host<D> {
        match number.checked_sub(1) {
            None => &mut self.sim[self.marked.expect("only a marked id has machines")],
            Some(at) => &mut self.away[at].host,
        }
    }

    pub(super) fn role(&self, number: usize) -> &'static str {
        match (number, self.machine(number).0.serves_from) {
            (0, _) => "the machine in service",
            (_, None) => SPARE,
            _ if self.away[number - 1].fleet.epoch() == self.sim.fleet().epoch() => "a copy",
            _ => "a replaced machine",
        }
    }

    pub(super) fn show_clock_to_the_away(&mut self, time: Time) {
        (self.away.iter_mut()).for_each(|it| _ = it.host.advance(time));
    }

    /// New hardware begins an epoch that the fleet has put off.
    pub(super) fn start_spare(&mut self, id: StationId) {
        let roles = self.sim.fleet().roles().to_vec();
        if !self.rovers.contains(&id) || !self.can_spare_votes_of(&[id]) {
            return;
        }
        let fleet = self.draft_epoch(roles, self.sim.fleet().season(), Some(id));
        let joined = fleet.epoch();
        let mut host = self.new_host(&fleet, id);
        host.advance(self.sim.time());
        self.witness.count("spares that were put off", true);
        let spare = self.keep_away(host, fleet, joined);
        self.away.push(spare);
    }

    /// A second process starts out of reach, from a copy of the folder in service.
    pub(super) fn start_copy(&mut self, id: StationId) {
        if self.rovers.contains(&id) && !self.dossiers[usize::from(id)].has_bad_disk {
            let copy = self.on_copied_files(id);
            self.witness.count("copies", true);
            self.has_copies = true;
            self.away.push(copy);
            self.restart_away(self.away.len());
        }
    }

    /// Between runs, the machine in service changes places with another of its epoch.
    pub(super) fn trade(&mut self, id: StationId, number: usize) {
        let is_current = self.away[number - 1].fleet.epoch() == self.sim.fleet().epoch();
        if self.sim.is_between_runs() && is_current && self.rovers.contains(&id) {
            self.let_go(id);
            let other = self.away.remove(number - 1);
            self.put_in_service(id, other, RecordedFault::Rollback, "copies that took over");
        }
    }

    pub(super) fn restart_away(&mut self, number: usize) {
        self.hang_up_errands(number);
        let Away { host, fleet, .. } = &mut self.away[number - 1];
        let started = host.restart(fleet, self.rng.random());
        started.expect("a sound disk boots");
        go_back_if_ahead(host, fleet, self.sim.time(), self.rng.random());
        host.advance(self.sim.time());
    }

    /// Takes the machine in service out of reach, as it is, and puts `heir` in its place for `epoch`.
    pub(super) fn hand_over(&mut self, id: StationId, heir: Heir, epoch: u32) {
        self.let_go(id);
        let mut other = match heir {
            Heir::Named(number) | Heir::TakenBack(number) => self.away.remove(number - 1),
            // The epoch starts new hardware afresh.
            Heir::New | Heir::WithFiles => self.on_copied_files(id),
        };
        let last = self.dossiers[usize::from(id)].machine;
        let (name, keeps_number) = match (heir, other.machine.serves_from) {
            (Heir::New | Heir::WithFiles, _) => ("replacements", false),
            (_, None) => ("spares that joined", other.machine.joined > last.joined),
            (Heir::TakenBack(_), _) => ("replacements taken back", true),
            (Heir::Named(_), _) => ("machines that were let in again", false),
        };
        if !keeps_number {
            other.machine.joined = epoch;
        }
        let kind = [RecordedFault::Rollback, RecordedFault::Wipe][usize::from(heir == Heir::New)];
        self.put_in_service(id, other, kind, name);
    }

    /// Ends what the machine in service has under way.
    fn let_go(&mut self, id: StationId) {
        self.act(Action::Disk(id, Disk::default()));
        self.sim[id].call(|_, _| ());
        self.take_events();
        (0..self.machines()).for_each(|number| self.hang_up_errands(number));
    }

    /// To `check`, another machine is another disk.
    fn put_in_service(
        &mut self,
        id: StationId,
        mut other: Away<D>,
        kind: RecordedFault,
        name: &'static str,
    ) {
        self.ail(id, kind, name);
        self.witness.event(RecordedEvent::Unnoticed { station: id });
        other.machine.serves_from = Some(self.sim.time().next_run());
        if other.host.running().is_none() {
            other.host.crash();
        }
        let dossier = &mut self.dossiers[usize::from(id)];
        dossier.lost_disk_in = Some(self.witness.clock().run);
        swap(&mut self.sim[id], &mut other.host);
        swap(&mut dossier.machine, &mut other.machine);
        swap(&mut dossier.backups, &mut other.backups);
        other.fleet = self.sim.fleet().clone();
        self.away.push(other);
    }

    /// A machine that is down, with a copy of the files in service.
    fn on_copied_files(&mut self, id: StationId) -> Away<D> {
        let fleet = self.sim.fleet().clone();
        let mut host = self.new_host(&fleet, id);
        host.crash();
        host.store = D::open(self.sim[id].store.image(self.rng.random())).expect("it is sound");
        let last = self.dossiers[usize::from(id)].machine;
        let mut copy = self.keep_away(host, fleet, last.joined);
        copy.machine.serves_from = last.serves_from;
        copy
    }

    fn keep_away(&mut self, host: Host<D>, fleet: Arc<Fleet>, joined: u32) -> Away<D> {
        Away {
            machine: Machine {
                joined,
                disk: self.rng.random(),
                ..Machine::default()
            },
            host,
            fleet,
            backups: Vec::new(),
        }
    }

    /// A machine in its first start.
    pub(super) fn new_host(&mut self, fleet: &Arc<Fleet>, id: StationId) -> Host<D> {
        let store = D::open(D::Image::default()).expect("an empty store opens");
        let secrets = (self.sim[id].keys.clone(), self.rng.random());
        Host::new(fleet, id, secrets, store).expect("a station boots on an empty store")
    }

    /// Restarts `id` on a clock that is so many `runs` ahead, which erases no key. After `actions` it
    /// is restarted on the true one.
    pub(super) fn mislead(&mut self, id: StationId, runs: Run, actions: Vec<Action>) {
        if self.sim.power(id) != Power::Up || self.dossiers[usize::from(id)].has_bad_disk {
            return;
        }
        self.crash(id);
        let (fleet, keys) = (self.sim.fleet().clone(), self.sim[id].keys.clone());
        let (run, slot) = (
            self.sim.time().next_run() + runs,
            fleet.timing().slots_per_run,
        );
        let started = self.sim[id].restart(&fleet, self.rng.random());
        started.expect("a sound disk boots");
        self.sim[id].advance(Time::At { run, slot });
        self.sim[id].keys = keys;
        self.witness.count("clocks that ran ahead", true);
        self.act_all(actions);
        self.act_all([Action::Crash(id), Action::Start(id)]);
    }
}

/// What a daemon does once its clock reads less than its disk.
pub(super) fn go_back_if_ahead<D: Drive>(
    host: &mut Host<D>,
    fleet: &Arc<Fleet>,
    time: Time,
    salt: u64,
) {
    if host.node.saved_at() > Some(time) {
        let (fleet, secrets) = (fleet.clone(), (host.keys.clone(), salt));
        let back = host.call(|node, _| node.go_back(time, fleet, secrets, node.recent()));
        back.transpose().expect("every epoch has the same fields");
        host.advance(time);
    }
}
