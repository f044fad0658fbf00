//! Carries out each [`Action`].

use quiet_mesh_check::{RecordedEvent, RecordedFault};
use quiet_mesh_core::{Role, StationId, Time};
use quiet_mesh_sim::air::Medium;
use quiet_mesh_sim::{Disk, Power};
use rand::Rng;

use super::World;
use crate::{Action, Drive};

impl<D: Drive> World<D> {
    /// Does `action` now, between two blocks.
    pub fn act(&mut self, action: Action) {
        if action != Action::AskFates {
            self.witness.note(&action);
        }
        match action {
            Action::Offer(station, change) => {
                self.coverage
                    .count_if("inputs offered mid-run", !self.is_between_runs());
                self.clients.offer(station, change, &mut self.witness);
            }
            Action::Deliver(station, amount, manner) => {
                (self.deliveries).begin(station, amount, manner, &mut self.witness);
            }
            Action::Order(from, to, last_run) => {
                (self.senders).begin((from, to), last_run, &mut self.witness);
            }
            Action::Withdraw(station) => self.senders.withdraw(station, &mut self.sim),
            Action::Repeat(station) => self.clients.repeat(station),
            Action::Flood(station) => {
                let flooded = self.clients.flood(station, &mut self.sim);
                let is_recovering =
                    (self.sim.node(station)).is_some_and(|it| it.status().recovering);
                self.coverage.count_if("floods", flooded);
                self.coverage
                    .count_if("floods during recovery", flooded && is_recovering);
            }
            Action::AskFates => {
                self.clients.ask_fates(&self.sim, false, &mut self.witness);
                self.track_deliveries(None);
            }
            Action::Crash(station) => self.crash(station),
            Action::CrashAfterWrite(station) => {
                // A write that fails as the power goes is one more way to lose it.
                let _ = self.sim.crash_after_write(station);
                self.crash(station);
            }
            Action::Start(station) => self.start(station),
            Action::Pause(station) if self.sim.power(station) == Power::Up => {
                self.ail(station, RecordedFault::Pause, "pauses");
                self.sim.pause(station);
            }
            Action::Pause(_) => {}
            Action::Backup(station) => {
                let image = self.sim.store(station).image(self.rng.random());
                let backup = (image, self.sim.keys_mut(station).clone());
                self.dossiers[usize::from(station)].backups.push(backup);
            }
            Action::Wipe(station) => {
                self.lose_disk(station, RecordedFault::Wipe, "wipes", D::Image::default());
            }
            Action::Rollback(station, age) => self.roll_back(station, age),
            Action::Disk(station, disk) => {
                self.sim.set_disk(station, disk);
                self.sim.store_mut(station).break_down(None);
                self.mark_disk(station, disk != Disk::default());
                self.coverage.count_if("slow disks", disk.delay_blocks > 0);
                self.coverage
                    .count_if("failing disks", disk.fault.is_some());
            }
            Action::Tear(station) => {
                let seed = Some(self.rng.random());
                self.sim.store_mut(station).break_down(seed);
                self.mark_disk(station, true);
            }
            Action::Cut(groups) => {
                self.coverage.count_if("cuts", !groups.is_empty());
                self.sim.medium().set_cuts(&groups);
                self.cuts = groups;
            }
            Action::Links(links) => {
                self.coverage
                    .count_if("changes to lossy and one-way links", links.is_some());
                let mut mesh = self.first_mesh.clone();
                mesh.links = links.or(mesh.links);
                *self.sim.medium() = Medium::new(mesh, self.rng.random());
                self.sim.medium().set_cuts(&self.cuts);
            }
            Action::Move(station, place) => {
                self.coverage.add("moves", 1);
                self.sim.medium().move_station(station, place);
            }
            Action::Deafen(stations) => self.ether.deaf = stations,
            Action::Mute(stations) => self.ether.mute = stations,
            Action::Jam(share) => self.ether.jam = share,
            Action::ClockBack(station, blocks) => self.show_earlier_clock(station, blocks),
            Action::NewEpoch(retired) => self.change_epoch(&retired),
        }
        self.serve_clients();
    }

    /// Ends every fault, and puts the mesh and the roster back as they began.
    pub fn heal(&mut self) {
        let air = [
            Action::Cut(Vec::new()),
            Action::Links(None),
            Action::Deafen(Vec::new()),
            Action::Mute(Vec::new()),
            Action::Jam(0.0),
        ];
        for action in air {
            self.act(action);
        }
        if !self.retired().is_empty() {
            self.act(Action::NewEpoch(Vec::new()));
        }
        for station in [self.rovers.clone(), self.relays()].concat() {
            if self.dossiers[usize::from(station)].has_bad_disk {
                self.act(Action::Disk(station, Disk::default()));
            }
            if self.sim.power(station) != Power::Up {
                self.act(Action::Start(station));
            }
        }
    }

    fn ail(&mut self, station: StationId, kind: RecordedFault, name: &'static str) {
        self.coverage.add(name, 1);
        let status = self.sim.node(station).map(|node| node.status());
        let between_runs = self.is_between_runs();
        if let Some(status) = status {
            self.coverage
                .count_if("faults during recovery", status.recovering);
            self.coverage.count_if("faults after a vote", status.voted);
        }
        self.coverage.count_if("faults between runs", between_runs);
        let dossier = &mut self.dossiers[usize::from(station)];
        dossier.ailments.push(kind);
        dossier.troubled_in = self.sim.time().run();
        let stations = vec![station];
        self.witness.event(RecordedEvent::Fault { kind, stations });
    }

    fn mark_disk(&mut self, station: StationId, is_bad: bool) {
        let (kind, stations) = (RecordedFault::Disk, vec![station]);
        let was_bad = &mut self.dossiers[usize::from(station)].has_bad_disk;
        match (std::mem::replace(was_bad, is_bad), is_bad) {
            (false, true) => self.witness.event(RecordedEvent::Fault { kind, stations }),
            (true, false) => self.witness.event(RecordedEvent::Healed { kind, stations }),
            _ => {}
        }
    }

    pub(super) fn crash(&mut self, station: StationId) {
        self.ail(station, RecordedFault::Crash, "crashes");
        let is_torn = self.sim.store(station).is_torn();
        self.coverage
            .count_if("power cuts in a torn write", is_torn);
        let image = self.sim.store(station).image(self.rng.random());
        self.power_off(station, image);
        let all_down = (self.rovers.iter()).all(|&id| self.sim.power(id) == Power::Down);
        self.coverage.count_if("whole fleet down", all_down);
        let relays = self.relays();
        let all_down = relays.iter().all(|&id| self.sim.power(id) == Power::Down);
        (self.coverage).count_if("whole fence down", all_down && relays.contains(&station));
        let is_root = relays.first() == Some(&station) && !self.is_between_runs();
        self.coverage.count_if("roots killed in mid-run", is_root);
    }

    fn power_off(&mut self, station: StationId, image: D::Image) {
        self.sim.crash(station);
        self.clients.hang_up(station);
        self.deliveries.hang_up(station);
        match D::open(image) {
            Ok(store) => *self.sim.store_mut(station) = store,
            Err(error) => self
                .witness
                .fault(station, format!("lost its store: {error}")),
        }
    }

    fn lose_disk(
        &mut self,
        station: StationId,
        kind: RecordedFault,
        name: &'static str,
        to: D::Image,
    ) {
        self.ail(station, kind, name);
        self.power_off(station, to);
        self.clients.give_up(station);
        self.deliveries.lose_disk(station);
        self.dossiers[usize::from(station)].lost_disk_in = Some(self.witness.clock.run);
    }

    fn roll_back(&mut self, station: StationId, age: usize) {
        let backups = &self.dossiers[usize::from(station)].backups;
        let backup = backups.iter().rev().nth(age).or(backups.first());
        if let Some((image, keys)) = backup.cloned() {
            self.lose_disk(station, RecordedFault::Rollback, "rollbacks", image);
            *self.sim.keys_mut(station) = keys;
        }
    }

    pub(super) fn start(&mut self, station: StationId) {
        if self.sim.fleet().roles()[usize::from(station)] == Role::Retired {
            return;
        }
        let ailments = std::mem::take(&mut self.dossiers[usize::from(station)].ailments);
        for kind in ailments {
            let stations = vec![station];
            self.witness.event(RecordedEvent::Healed { kind, stations });
        }
        match self.sim.power(station) {
            Power::Up => return,
            Power::Paused => self.sim.resume(station),
            Power::Down => {
                if let Err(error) = self.sim.restart(station) {
                    self.witness
                        .fault(station, format!("could not boot: {error}"));
                }
            }
        }
        self.take_events();
        if self.sim.fleet().is_rover(station) {
            self.ask_every_run(station);
        }
        self.track_deliveries(Some(station));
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
        let earlier = Time::At {
            run: block / per_run,
            slot: timing.block(block % per_run).first_slot,
        };
        self.coverage.add("clock steps back", 1);
        if self.sim.tell(station, earlier) {
            self.witness
                .fault(station, format!("would play {earlier:?} again"));
        }
    }
}
