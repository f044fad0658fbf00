//! The actions that make up each kind of fault.

use quiet_mesh_check::quorum_of;
use quiet_mesh_core::{Change, PhaseKind, StationId, Timing};
use quiet_mesh_scenario::{FaultKind, Link};
use quiet_mesh_sim::{Disk, WriteFault};
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Kind, Nemesis};
use crate::meshes::near;
use crate::{Action, Drive};

impl<D: Drive> Nemesis<'_, D> {
    pub(super) fn fault(&mut self, kind: Kind) {
        let end = self.end();
        match kind {
            Kind::Named(FaultKind::Cut) => {
                let size = self.side();
                let side = self.some(size);
                self.until(
                    Action::Cut(vec![self.with_followers(side)]),
                    end,
                    Action::Cut(Vec::new()),
                );
            }
            Kind::Named(kind) => {
                for station in self.group() {
                    self.fell(kind, station, end);
                }
            }
            Kind::Schism => {
                let mut side = self.relays();
                if self.rng.random() {
                    let x_m = |id: &StationId| self.mesh.stations[usize::from(*id)].x_m;
                    let (edge_m, all) = (x_m(&side[0]), 0..self.mesh.stations.len() as StationId);
                    side = all.filter(|id| x_m(id) <= edge_m).collect();
                }
                self.until(Action::Cut(vec![side]), end, Action::Cut(Vec::new()));
            }
            Kind::Blackout => {
                for station in [self.world.rovers(), self.world.relays()].concat() {
                    let start = end + u64::from(self.rng.random_ratio(1, 4));
                    self.fell(FaultKind::Crash, station, start);
                }
            }
            Kind::WholeFence => self.strike_fence(end),
            Kind::Shift => self.change_shift(),
            Kind::Disk => {
                for station in self.group() {
                    self.spoil_disk(station);
                    self.at(end, Action::Disk(station, Disk::default()));
                }
            }
            Kind::Defect => self.defect(),
            Kind::Hush => self.hush(),
            Kind::Links => {
                let links = self.poor_links();
                self.until(Action::Links(Some(links)), end, Action::Links(None));
            }
            Kind::Move => {
                for station in self.group() {
                    let home = self.mesh.stations[usize::from(station)];
                    let away = near(home, 2.0 * self.mesh.range_m, &mut self.rng);
                    self.until(
                        Action::Move(station, away),
                        end,
                        Action::Move(station, home),
                    );
                }
            }
            Kind::Deafen | Kind::Mute => {
                let action = [Action::Deafen, Action::Mute][usize::from(kind == Kind::Mute)];
                let group = self.group();
                self.until(action(group), end, action(Vec::new()));
            }
            Kind::Jam => {
                let share = 1.0 - self.rng.random::<f64>().powi(3);
                self.until(Action::Jam(share), end, Action::Jam(0.0));
            }
            Kind::Clock => {
                let run = self.run_blocks;
                let blocks = self.rng.random_range(1..3 * run);
                self.each_of_group(|station| Action::ClockBack(station, blocks));
            }
        }
    }

    pub(super) fn fell(&mut self, kind: FaultKind, station: StationId, end: u64) {
        let may_lose_disk = self.may_lose_disk(station, kind == FaultKind::Wipe);
        self.world.act(match kind {
            FaultKind::Pause => Action::Pause(station),
            FaultKind::Wipe if may_lose_disk => Action::Wipe(station),
            FaultKind::Rollback if may_lose_disk => {
                Action::Rollback(station, self.rng.random_range(0..3usize).pow(2))
            }
            _ if self.rng.random() => Action::CrashAfterWrite(station),
            _ => Action::Crash(station),
        });
        if self.world.relays().contains(&station) && self.rng.random() {
            self.world.act(Action::CutPower(station));
        }
        self.at(end, Action::Start(station));
    }

    fn strike_fence(&mut self, end: u64) {
        use FaultKind::*;
        let kinds = [None, Some(Crash), Some(Pause), Some(Wipe), Some(Rollback)];
        let kind = kinds[self.rng.random_range(0..kinds.len())];
        for relay in self.world.relays().to_vec() {
            let end = end + u64::from(self.rng.random_ratio(1, 4));
            match kind {
                Some(kind) => self.fell(kind, relay, end),
                None => {
                    self.spoil_disk(relay);
                    self.at(end, Action::Disk(relay, Disk::default()));
                }
            }
        }
    }

    /// Each of a few runs has its own rovers on. A parked one belongs to the fence, and stays.
    fn change_shift(&mut self) {
        let mut free = self.world.rovers().to_vec();
        free.retain(|it| !self.world.relays().contains(it));
        let off: fn(_) -> _ = [Action::Crash, Action::Pause][self.rng.random_range(0..2)];
        let (start, runs) = (self.next_start(), self.rng.random_range(1..=4));
        for run in 0..runs {
            free.shuffle(&mut self.rng);
            let on = [0, 0, 1, free.len() / 3][self.rng.random_range(0..4)];
            for &rover in free.iter().skip(on) {
                self.at(start + run * self.run_blocks, off(rover));
                self.at(start + (run + 1) * self.run_blocks, Action::Start(rover));
            }
        }
    }

    fn spoil_disk(&mut self, station: StationId) {
        let run = self.run_blocks as u32;
        let delay_blocks = [0, 1, 2, 4, run][self.rng.random_range(0..5)];
        let faults = [None, None, Some(WriteFault::Lost), Some(WriteFault::Landed)];
        let disk = Disk::new(delay_blocks, faults[self.rng.random_range(0..4)]);
        self.world.act(Action::Disk(station, disk));
        if disk.fault.is_none() && self.rng.random_ratio(2, 3) {
            self.world.act(Action::Tear(station));
            // An input is a write for the disk to tear.
            for amount in 1..self.rng.random_range(1..4) {
                if self.world.rovers().contains(&station) {
                    self.world.act(Action::Offer(station, Change::Add(amount)));
                }
            }
            if self.rng.random() {
                let cut = self.end();
                self.at(cut, Action::Crash(station));
                self.at(cut, Action::Start(station));
            }
        }
    }

    /// Two quorums, one after the other, that share as few voters as can be. Those restart in
    /// between: within a run, which invites a second vote, or after it with no disk.
    fn defect(&mut self) {
        let timing = self.timing.clone();
        let voters = self.some(usize::MAX);
        let spare = voters.len() - quorum_of(voters.len());
        let (first, second) = (&voters[..spare], &voters[voters.len() - spare..]);
        let [first, second] = [first, second].map(|it| self.with_followers(it.to_vec()));
        let start = self.next_start();
        let run = timing.blocks_per_run();
        let after_vote = vote_block(&timing) + self.rng.random_range(1..4);
        let (turn, end, fall): (_, _, fn(_) -> _) = match self.rng.random() {
            true => (after_vote, run, Action::Crash),
            false => (run, 2 * run, Action::Wipe),
        };
        self.at(start, Action::Cut(vec![first]));
        self.at(start + turn, Action::Cut(vec![second]));
        for &station in &voters[spare..voters.len() - spare] {
            self.at(start + turn, fall(station));
            self.at(start + turn, Action::Start(station));
        }
        self.at(start + end, Action::Cut(Vec::new()));
    }

    fn hush(&mut self) {
        let timing = self.timing.clone();
        let start = self.next_start();
        let vote = vote_block(&timing);
        let from = start + [vote, self.rng.random_range(1..=vote)][self.rng.random_range(0..2)];
        let deaf = self.some(self.world.voters().len() - 1);
        let deaf = self.with_followers(deaf);
        self.at(from, Action::Deafen(deaf));
        self.at(start + timing.blocks_per_run(), Action::Deafen(Vec::new()));
    }

    fn poor_links(&mut self) -> Vec<Link> {
        let (one_way, most_loss) = (self.rng.random_range(0.0..0.7), self.rng.random::<f64>());
        let mut links = Vec::new();
        for (a, hearers) in (0..).zip(self.mesh.hearers()) {
            for b in hearers.into_iter().filter(|&b| a < b) {
                let (a, b) = if self.rng.random() { (a, b) } else { (b, a) };
                links.push(Link {
                    a,
                    b,
                    loss: most_loss * self.rng.random::<f64>(),
                    one_way: self.rng.random_bool(one_way),
                });
            }
        }
        links
    }
}

/// The block in which the vote begins.
fn vote_block(timing: &Timing) -> u64 {
    let mut blocks = (0..timing.blocks_per_run()).map(|index| timing.block(index));
    let is_vote = |it: &quiet_mesh_core::Block| match it.kind {
        PhaseKind::Gossip => it.first_slot >= timing.vote_slot,
        kind => kind == PhaseKind::Count,
    };
    blocks.find(is_vote).expect("a run has a vote").index
}
