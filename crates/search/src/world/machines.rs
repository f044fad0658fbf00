//! The machines that have one rover's id. One is in service, and the others are out of reach.

use std::mem::{replace, swap, take};
use std::sync::Arc;

use quiet_mesh_check::{RecordedEvent, RecordedFault};
use quiet_mesh_core::{Fleet, Keys, Run, StationId, Time};
use quiet_mesh_sim::{Disk, Host, Power};
use rand::Rng;

use super::{Action, KeyLog, World};
use crate::Drive;

/// Which machine an epoch gives the id to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heir {
    /// New hardware.
    New,
    /// New hardware, with a copy of the last one's files.
    WithFiles,
    /// This machine out of reach, by `--replace`.
    Named(usize),
    /// The same, by taking back the epochs that replaced it.
    TakenBack(usize),
}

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
    backups: Vec<(D::Image, Keys)>,
    key_log: KeyLog,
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
            (_, None) => "a spare",
            _ => "a replaced machine",
        }
    }

    pub(super) fn show_clock_to_the_away(&mut self, time: Time) {
        (self.away.iter_mut()).for_each(|it| _ = it.host.advance(time));
    }

    /// New hardware begins an epoch that the fleet has put off.
    pub(super) fn start_spare(&mut self, id: StationId) {
        let roles = self.sim.fleet().roles().to_vec();
        let (Some(fleet), true) = (self.draft_epoch(roles), self.rovers.contains(&id)) else {
            return;
        };
        let joined = fleet.epoch();
        let fleet = fleet.with_hardware([(id, joined)].into());
        let mut host = self.new_host(&fleet, id);
        host.advance(self.sim.time());
        self.witness.count("spares that were put off", true);
        let (disk, serves_from) = (self.rng.random(), None);
        self.away.push(Away {
            machine: Machine {
                joined,
                disk,
                serves_from,
            },
            host,
            fleet,
            backups: Vec::new(),
            key_log: KeyLog::default(),
        });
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
        self.act(Action::Disk(id, Disk::default()));
        self.sim[id].call(|_, _| ());
        self.take_events();
        (0..self.machines()).for_each(|number| self.hang_up_errands(number));
        let (fleet, run) = (self.sim.fleet().clone(), self.sim.time().next_run());
        let mut other = match heir {
            Heir::Named(number) | Heir::TakenBack(number) => self.away.remove(number - 1),
            Heir::New | Heir::WithFiles => {
                let mut host = self.new_host(&fleet, id);
                host.crash();
                if heir == Heir::WithFiles {
                    let image = self.sim[id].store.image(self.rng.random());
                    host.store = D::open(image).expect("a sound store opens");
                }
                Away {
                    machine: Machine {
                        disk: self.rng.random(),
                        ..Machine::default()
                    },
                    host,
                    fleet: fleet.clone(),
                    backups: Vec::new(),
                    key_log: KeyLog::default(),
                }
            }
        };
        let last = self.dossiers[usize::from(id)].machine;
        let (name, keeps_number) = match (heir, other.machine.serves_from) {
            (Heir::New | Heir::WithFiles, _) => ("replacements", false),
            (_, None) => ("spares that joined", other.machine.joined > last.joined),
            (Heir::TakenBack(_), _) => ("replacements taken back", true),
            (Heir::Named(_), _) => ("machines that were let in again", false),
        };
        let kind = [RecordedFault::Rollback, RecordedFault::Wipe][usize::from(heir == Heir::New)];
        self.ail(id, kind, name);
        self.witness.event(RecordedEvent::Unnoticed { station: id });
        if !keeps_number {
            other.machine.joined = epoch;
        }
        other.machine.serves_from = Some(run);
        if other.host.running().is_none() {
            other.host.crash();
        }
        let dossier = &mut self.dossiers[usize::from(id)];
        dossier.lost_disk_in = Some(self.witness.clock().run);
        swap(&mut self.sim[id], &mut other.host);
        self.away.push(Away {
            machine: replace(&mut dossier.machine, other.machine),
            host: other.host,
            fleet,
            backups: replace(&mut dossier.backups, take(&mut other.backups)),
            key_log: replace(&mut dossier.key_log, take(&mut other.key_log)),
        });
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
