//! Carries out each [`Action`].

use quiet_mesh_check::{RecordedEvent, RecordedFault};
use quiet_mesh_core::{Change, Input, Order, OrderId, StationId, Time};
use quiet_mesh_sim::air::Medium;
use quiet_mesh_sim::{Disk, Power};
use rand::Rng;

use super::answers::FLOOD;
use super::machines::go_back_if_ahead;
use super::{Action, Backup, Client, Manner, Sender, World};
use crate::Drive;

/// One more than a station holds in memory.
const FLOOD_KEYS: usize = 4097;

impl<D: Drive> World<D> {
    /// From now on, the copy of a rover's log beside its identity outlives this `share` of its wipes
    /// and rollbacks.
    pub fn keep_logs(&mut self, share: f64) {
        self.logs_kept = share;
    }

    /// Does `action` now, between two blocks.
    pub fn act(&mut self, action: Action) {
        if action != Action::AskFates {
            self.witness.note(&action);
        }
        match action {
            Action::Offer(station, ..)
            | Action::Deliver(station, ..)
            | Action::Order(station, ..)
                if self.marked == Some(station) => {}
            Action::Offer(station, change) => {
                (self.witness).count("inputs offered mid-run", !self.sim.is_between_runs());
                self.offer(station, change, None);
            }
            Action::Deliver(station, add, how) => self.offer(station, Change::Add(add), Some(how)),
            Action::Order(station, to, last_run) => {
                let number = self.senders.len();
                let text = format!("order {number}{}", "!".repeat(number * 7 % 32));
                let id = OrderId::of_key(&text);
                let order = Order {
                    id,
                    to,
                    text,
                    last_run,
                    is_urgent: number % 4 == 3,
                    given: None,
                    place: None,
                };
                (self.senders).push(Sender::new(station, order, &self.witness));
            }
            Action::Withdraw(station) => {
                if let Some(latest) = self.senders.iter().rfind(|it| it.station == station) {
                    self.sim[station].call(|node, _| node.withdraw(latest.order.id));
                }
            }
            Action::Repeat(station) => {
                let mut own = self
                    .clients
                    .iter_mut()
                    .filter(|it| it.offer.station == station);
                let latest = own.rfind(|it| it.delivery.is_none() && it.first_run.is_some());
                latest
                    .into_iter()
                    .for_each(|it| it.is_due = !it.has_lost_disk);
            }
            Action::Flood(station) => {
                let (host, flood) = (&mut self.sim[station], self.rng.random::<u64>());
                let input = |number| Input::add(0).key(format!("flood {flood} {number}"));
                if (0..FLOOD_KEYS).all(|number| host.submit(FLOOD, &input(number))) {
                    self.witness.count("floods", true);
                    (self.witness).count("floods during recovery", host.node.status().recovering);
                }
            }
            Action::AskFates => self.ask_fates(false),
            Action::Crash(station) => self.crash(station),
            Action::CrashAfterWrite(station) => {
                // A write that fails as the power goes is one more way to lose it.
                let host = &mut self.sim[station];
                host.writing.take().map(|(write, _)| host.store.put(&write));
                self.crash(station);
            }
            Action::CutPower(station) if self.sim.power(station) == Power::Down => {
                self.witness.count("pledges cut short", true);
                self.sim.cut_power(station);
            }
            Action::Start(station) => self.start(station),
            Action::Pause(station) if self.sim.power(station) == Power::Up => {
                self.ail(station, RecordedFault::Pause, "pauses");
                self.sim.pause(station);
            }
            Action::Pause(_) | Action::CutPower(_) => {}
            Action::Backup(station) => {
                let host = &self.sim[station];
                let backup = Backup {
                    store: host.store.image(self.rng.random()),
                    keys: host.keys.clone(),
                    mark: host.mark.clone(),
                };
                self.dossiers[usize::from(station)].backups.push(backup);
            }
            Action::Wipe(station) => {
                self.lose_store(station, RecordedFault::Wipe, D::Image::default());
            }
            Action::Rollback(station, age) => {
                if let Some(backup) = self.backup(station, age) {
                    if !self.lose_store(station, RecordedFault::Rollback, backup.store) {
                        self.sim[station].mark = backup.mark;
                        self.dossiers[usize::from(station)].imaged_in =
                            Some(self.witness.clock().run);
                    }
                    self.sim[station].keys = backup.keys;
                }
            }
            Action::PutBack(station, age) => {
                if let Some(backup) = self.backup(station, age) {
                    self.lose_store(station, RecordedFault::Rollback, backup.store);
                }
            }
            Action::LoseMark(station) => {
                self.crash(station);
                self.witness.count("marks lost", true);
                self.sim[station].mark = None;
                self.dossiers[usize::from(station)].lost_disk_in = Some(self.witness.clock().run);
            }
            Action::Disk(station, disk) => {
                self.sim[station].disk = disk;
                self.sim[station].store.break_down(None);
                self.mark_disk(station, disk != Disk::default());
                self.witness.count("slow disks", disk.delay_blocks > 0);
                self.witness.count("failing disks", disk.fault.is_some());
            }
            Action::Tear(station) => {
                self.sim[station].store.break_down(Some(self.rng.random()));
                self.dossiers[usize::from(station)].was_torn = true;
                self.mark_disk(station, true);
            }
            Action::Cut(groups) => {
                self.witness.count("cuts", !groups.is_empty());
                self.sim.medium().set_cuts(&groups);
                self.cuts = groups;
            }
            Action::Links(links) => {
                (self.witness).count("changes to lossy and one-way links", links.is_some());
                let mut mesh = self.first_mesh.clone();
                mesh.links = links.or(mesh.links);
                *self.sim.medium() = Medium::new(mesh, self.rng.random());
                self.sim.medium().set_cuts(&self.cuts);
            }
            Action::Move(station, place) => {
                self.witness.count("moves", true);
                self.sim.medium().move_station(station, place);
            }
            Action::Deafen(stations) => self.ether.deaf = stations,
            Action::Mute(stations) => self.ether.mute = stations,
            Action::Jam(share) => self.ether.jam = share,
            Action::ClockBack(station, blocks) => self.show_earlier_clock(station, blocks),
            Action::NewEpoch(retired) => self.change_epoch(&retired, false, None),
            Action::NewSeason => self.change_epoch(&self.retired(), true, None),
            Action::Replace(heir) => self.change_epoch(&self.retired(), false, Some(heir)),
            Action::Spare => self.start_spare(self.marked.expect("an id is marked")),
            Action::Copy => self.start_copy(self.marked.expect("an id is marked")),
            Action::Trade(number) => self.trade(self.marked.expect("an id is marked"), number),
            Action::RestartAway(number) => self.restart_away(number),
            Action::ClockAhead(runs, actions) => {
                self.mislead(self.marked.expect("an id is marked"), runs, actions);
            }
            Action::Mark(kind, digit, to, visit) => self.begin_errand(kind, digit, to, visit),
            Action::Visit(mark, machine, visit) => self.visit(mark, machine, visit),
        }
        self.serve_clients();
    }

    pub fn act_all(&mut self, actions: impl IntoIterator<Item = Action>) {
        actions.into_iter().for_each(|action| self.act(action));
    }

    /// Ends every fault, and puts the mesh and the roster back as they began.
    pub fn heal(&mut self) {
        self.act_all([Action::Cut(Vec::new()), Action::Links(None)]);
        self.act_all([Action::Deafen(Vec::new()), Action::Mute(Vec::new())]);
        self.act(Action::Jam(0.0));
        // No machine can settle what a spare has taken until the fleet has reached the spare's epoch.
        if !self.retired().is_empty() || self.chain.len() as u32 - 1 > self.sim.fleet().epoch() {
            self.act(Action::NewEpoch(Vec::new()));
        }
        for station in [self.rovers(), self.relays()].concat() {
            if self.dossiers[usize::from(station)].has_bad_disk {
                self.act(Action::Disk(station, Disk::default()));
            }
            if self.sim.power(station) != Power::Up {
                self.act(Action::Start(station));
            }
        }
    }

    fn offer(&mut self, station: StationId, change: Change, manner: Option<Manner>) {
        let field = change.amount().map_or("priority", |_| "tally");
        // Which of two readings in flight came last is not for a client to know.
        let mut open = self
            .clients
            .iter()
            .filter(|it| it.is_due)
            .map(|it| &it.offer);
        if field == "tally" || !open.any(|it| it.station == station && it.input.field == field) {
            let offer = self.witness.offer(station, field, change);
            self.clients.push(Client::new(offer, manner));
        }
    }

    pub(super) fn ail(&mut self, station: StationId, kind: RecordedFault, name: &'static str) {
        self.witness.count(name, true);
        if let Some(status) = self.sim.node(station).map(|node| node.status()) {
            (self.witness).count("faults during recovery", status.recovering);
            self.witness.count("faults after a vote", status.voted);
        }
        (self.witness).count("faults between runs", self.sim.is_between_runs());
        let dossier = &mut self.dossiers[usize::from(station)];
        dossier.ailments.push(kind);
        dossier.troubled_in = self.sim.time().run();
        self.witness.fault(kind, &[station], false);
    }

    fn mark_disk(&mut self, station: StationId, is_bad: bool) {
        let was_bad = &mut self.dossiers[usize::from(station)].has_bad_disk;
        if std::mem::replace(was_bad, is_bad) != is_bad {
            self.witness.fault(RecordedFault::Disk, &[station], !is_bad);
        }
    }

    pub(super) fn crash(&mut self, station: StationId) {
        self.ail(station, RecordedFault::Crash, "crashes");
        let store = &self.sim[station].store;
        (self.witness).count("power cuts in a torn write", store.is_torn());
        let image = store.image(self.rng.random());
        self.power_off(station, image, false);
        let are_down = |ids: &[_]| ids.iter().all(|&id| self.sim.power(id) == Power::Down);
        let is_fence_down = self.relays.contains(&station) && are_down(&self.relays);
        let is_root = self.relays.first() == Some(&station) && !self.sim.is_between_runs();
        (self.witness).count("whole fleet down", are_down(&self.rovers));
        self.witness.count("whole fence down", is_fence_down);
        self.witness.count("roots killed in mid-run", is_root);
    }

    fn backup(&self, station: StationId, age: usize) -> Option<Backup<D::Image>> {
        let all = &self.dossiers[usize::from(station)].backups;
        all.iter().rev().nth(age).or(all.first()).cloned()
    }

    /// Kills `station`, and gives it a store that holds `image`. Returns whether its log outlives that.
    fn lose_store(&mut self, station: StationId, kind: RecordedFault, mut image: D::Image) -> bool {
        let name = ["rollbacks", "wipes"][usize::from(kind == RecordedFault::Wipe)];
        self.ail(station, kind, name);
        // A station goes on when it cannot write the second copy of its log.
        let is_whole = !self.dossiers[usize::from(station)].was_torn;
        let keeps_log = self.logs_kept > 0.0 && self.rng.random_bool(self.logs_kept) && is_whole;
        if keeps_log {
            image = D::beside(image, self.sim[station].store.image(self.rng.random()));
        }
        self.power_off(station, image, !keeps_log);
        self.witness.count("logs that outlived a store", keeps_log);
        let dossier = &mut self.dossiers[usize::from(station)];
        dossier.lost_disk_in = Some(self.witness.clock().run);
        if kind == RecordedFault::Rollback {
            dossier.put_back_in = dossier.lost_disk_in;
        }
        (self.witness).count("relays' disks lost", self.relays.contains(&station));
        if !keeps_log {
            dossier.machine.disk = dossier.machine.disk.wrapping_add(1);
            self.witness.event(RecordedEvent::Unnoticed { station });
        } else if kind == RecordedFault::Wipe {
            // A rollback takes the keys back too, so its identity is not intact.
            self.witness.event(RecordedEvent::LogKept { station });
        }
        keeps_log
    }

    fn power_off(&mut self, station: StationId, image: D::Image, is_lost: bool) {
        self.sim.crash(station);
        let clients = (self.clients.iter_mut()).filter(|it| it.offer.station == station);
        clients.for_each(|client| client.hang_up(is_lost));
        if self.marked == Some(station) {
            self.hang_up_errands(0);
        }
        match D::open(image) {
            Ok(store) => self.sim[station].store = store,
            Err(error) => (self.witness).flaw(station, format!("lost its store: {error}")),
        }
    }

    pub(super) fn start(&mut self, station: StationId) {
        if self.retired().contains(&station) {
            return;
        }
        for kind in self.dossiers[usize::from(station)].ailments.drain(..) {
            self.witness.fault(kind, &[station], true);
        }
        match self.sim.power(station) {
            Power::Up => return,
            Power::Paused => self.sim.resume(station),
            Power::Down => {
                if let Err(error) = self.sim.restart(station) {
                    (self.witness).flaw(station, format!("could not boot: {error}"));
                }
                // A daemon never goes back to before the end of run 0, and counts on from there.
                if let Some(run) = self.sim.time().run() {
                    self.sim[station].node.prove_clock((run == 1).into());
                }
                if self.marked == Some(station) {
                    let (fleet, time) = (self.sim.fleet().clone(), self.sim.time());
                    go_back_if_ahead(&mut self.sim[station], &fleet, time, self.rng.random());
                }
            }
        }
        self.take_events();
        if self.sim.fleet().is_rover(station) {
            self.ask_every_run(station);
        }
        self.wake_clients(station);
    }

    fn show_earlier_clock(&mut self, station: StationId, blocks: u64) {
        let timing = self.sim.fleet().timing();
        let (Time::At { run, .. }, Power::Up) = (self.sim.time(), self.sim.power(station)) else {
            return;
        };
        // The block before the next is the last that the station was told of.
        let per_run = timing.blocks_per_run();
        let Some(block) = (run * per_run + self.block()).checked_sub(blocks + 1) else {
            return;
        };
        let (run, slot) = (block / per_run, timing.block(block % per_run).first_slot);
        self.witness.count("clock steps back", true);
        if self.sim[station].advance(Time::At { run, slot }) {
            (self.witness).flaw(
                station,
                format!("would play slot {slot} of run {run} again"),
            );
        }
    }
}
