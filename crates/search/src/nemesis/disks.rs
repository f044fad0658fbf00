//! Losses of disks, drawn from the words of the promises' assumption: any number that voters can notice, beside as many
//! images as a quorum can spare, for as long as one station holds the last commit. That one may be off.

use quiet_mesh_check::quorum_of;
use quiet_mesh_core::StationId;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Nemesis;
use crate::{Action, Drive};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Loss {
    BothFiles,
    OldFiles,
    Mark,
    /// A backup with no mark, as on a new card.
    Restored,
    Image,
}

const LOSSES: [Loss; 6] = {
    use Loss::*;
    [BothFiles, BothFiles, OldFiles, Mark, Restored, Image]
};

/// What lasts through one trial.
pub(super) struct Disks {
    /// The rover that goes off for good, and the block in which it does.
    absentee: (StationId, u64),
    /// The stations that the present shift has off.
    off: Vec<StationId>,
}

impl<D: Drive> Nemesis<'_, D> {
    /// Adds these losses to a trial of so many `runs`. Returns the rover that goes off for good.
    pub fn lose_disks(&mut self, runs: u64) -> StationId {
        let absentee = (
            self.rover(),
            self.rng.random_range(0..runs * self.run_blocks),
        );
        self.disks = Some(Disks {
            absentee,
            off: Vec::new(),
        });
        // A run must commit before it can be undone.
        self.faults_per_run *= self.rng.random::<f64>().powi(3);
        self.is_reckless = false;
        self.world.hold_to_every_commit();
        absentee.0
    }

    pub(super) fn strike_disks(&mut self) {
        let Some((absentee, _)) =
            (self.disks.as_ref().map(|it| it.absentee)).filter(|it| it.1 <= self.block)
        else {
            return self.strike_disks_but(None);
        };
        self.strike_disks_but(Some(absentee));
        if self.world.sim().node(absentee).is_some() {
            self.world.act(Action::Crash(absentee));
        }
    }

    fn strike_disks_but(&mut self, absentee: Option<StationId>) {
        if self.disks.is_none() {
            return;
        }
        // Most strikes come between runs, where a shift can commit before the next.
        let chance = match self.world.sim().is_between_runs() {
            true => 1.0,
            false => 0.25 / self.run_blocks as f64,
        };
        if !self.rng.random_bool(chance) {
            return;
        }
        if self.rng.random_ratio(1, 3) {
            self.stations()
                .into_iter()
                .for_each(|it| self.world.act(Action::Backup(it)));
        }
        let has_calamity = self.rng.random_ratio(1, 3);
        if has_calamity {
            self.calamity();
        }
        if has_calamity || self.rng.random() {
            self.next_shift(absentee);
        }
    }

    fn stations(&self) -> Vec<StationId> {
        let mut all = [self.world.rovers(), self.world.relays()].concat();
        all.sort_unstable();
        all.dedup();
        all
    }

    /// Strikes the voters that were on, or any, and some other rovers.
    fn calamity(&mut self) {
        self.world.note_marks();
        let off = self.disks.as_ref().map_or(Vec::new(), |it| it.off.clone());
        let mut victims = self.world.voters().to_vec();
        victims.shuffle(&mut self.rng);
        match self.rng.random_range(0..4) {
            0 => victims.truncate(self.side()),
            1 => {}
            _ => victims.retain(|it| !off.contains(it)),
        }
        let share = [0.0, 0.0, 0.3, 1.0][self.rng.random_range(0..4)];
        let others = self
            .world
            .rovers()
            .iter()
            .filter(|it| !self.world.voters().contains(it));
        victims.extend(others.filter(|_| self.rng.random_bool(share)));
        let kinds = self.rng.random_range(1..=3);
        let losses = Vec::from_iter(LOSSES.choose_multiple(&mut self.rng, kinds).copied());
        let age = self.rng.random_range(0..3);
        for (nth, station) in victims.into_iter().enumerate() {
            let loss = match *losses.choose(&mut self.rng).expect("it has one") {
                _ if nth == 0 && self.rng.random() => Loss::Image,
                loss => loss,
            };
            let loss = match loss {
                Loss::Image if !self.world.can_spare_an_image(station) => Loss::BothFiles,
                loss => loss,
            };
            if loss == Loss::Mark || self.world.has_another_holder(station) {
                self.world.act_all(match loss {
                    Loss::BothFiles => vec![Action::Wipe(station)],
                    Loss::OldFiles => vec![Action::PutBack(station, age)],
                    Loss::Mark => vec![Action::LoseMark(station)],
                    Loss::Restored => {
                        vec![Action::PutBack(station, age), Action::LoseMark(station)]
                    }
                    Loss::Image => vec![Action::Rollback(station, age)],
                });
            }
        }
    }

    /// Has every voter on, or a bare quorum, and none, one, some or all of the other rovers.
    fn next_shift(&mut self, absentee: Option<StationId>) {
        let mut off = self.world.voters().to_vec();
        off.shuffle(&mut self.rng);
        let spare = off.len() - quorum_of(off.len());
        off.truncate([0, 0, 1.min(spare), spare][self.rng.random_range(0..4)]);
        let mut free = self.world.rovers().to_vec();
        free.retain(|it| !self.world.voters().contains(it));
        free.shuffle(&mut self.rng);
        let on = [0, 1, 1, free.len() / 2, free.len()][self.rng.random_range(0..5)];
        off.extend(free.into_iter().skip(on).chain(absentee));
        for station in self.stations() {
            if !off.contains(&station) {
                self.world.act(Action::Start(station));
            } else if self.world.sim().node(station).is_some() {
                self.world.act(Action::Crash(station));
            }
        }
        (self.disks.iter_mut()).for_each(|it| it.off.clone_from(&off));
    }
}
