//! What befalls the marked id: its machines, its seasons and its clients.

use quiet_mesh_core::StationId;
use quiet_mesh_scenario::FaultKind;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Nemesis;
use crate::marks::MAX_MARKS;
use crate::{Action, Drive, Heir, MarkKind, Visit};

/// Over this many machines with one id, none is added.
const MAX_MACHINES: usize = 4;

/// A lead that the true clock never makes up, and the least that a station takes back.
const LEADS: [u64; 2] = [900, 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    Fall(FaultKind),
    Backup,
    Spare,
    Copy,
    RestartAway,
    ClockAhead,
    Season,
    Replace,
    MoveFiles,
    Return,
    TakeBack,
    Correct,
    Read,
    Resume,
    Bare,
}

pub(super) const TURNS: [Turn; 19] = {
    use {FaultKind::*, Turn::*};
    [
        Fall(Crash),
        Fall(Pause),
        Fall(Wipe),
        Fall(Rollback),
        Fall(Cut),
        Backup,
        Spare,
        Copy,
        RestartAway,
        ClockAhead,
        Season,
        Replace,
        MoveFiles,
        Return,
        TakeBack,
        Correct,
        Read,
        Resume,
        Bare,
    ]
};

impl<D: Drive> Nemesis<'_, D> {
    pub(super) fn strike_marked(&mut self, id: StationId, runs: u64) {
        for _ in 0..self.times(f64::from(MAX_MARKS) * 1.5 / runs as f64) {
            let to = self.machine();
            let action = self.mark(to);
            self.world.act(action);
        }
        for _ in 0..self.times(self.world.marks() as f64) {
            let machine = self.machine();
            let action = self.visit(machine);
            self.world.act(action);
        }
        for _ in 0..self.times(2.0) {
            self.turn(id);
        }
        if self.world.sim().is_between_runs() && self.rng.random_ratio(2, 3) {
            self.turn_epoch(id);
        }
    }

    fn turn(&mut self, id: StationId) {
        let (end, machines) = (self.end(), self.world.machines());
        // A fleet's only rover is a quorum wherever it runs.
        let has_room = machines < MAX_MACHINES && self.world.rovers().len() > 1;
        match self.turns.choose(&mut self.rng) {
            Some(Turn::Fall(FaultKind::Cut)) => {
                self.until(Action::Cut(vec![vec![id]]), end, Action::Cut(Vec::new()));
            }
            Some(&Turn::Fall(kind)) => self.fell(kind, id, end),
            Some(Turn::Backup) => self.world.act(Action::Backup(id)),
            Some(Turn::Spare) if has_room => self.world.act(Action::Spare),
            Some(Turn::Copy) if has_room => self.world.act(Action::Copy),
            Some(Turn::RestartAway) if machines > 1 => {
                let number = self.rng.random_range(1..machines);
                self.world.act(Action::RestartAway(number));
            }
            Some(Turn::ClockAhead) => {
                let mut actions = vec![self.mark(0), self.visit(0)];
                actions.extend(self.rng.random::<bool>().then_some(Action::Backup(id)));
                let lead = LEADS[usize::from(self.has_short_leads)];
                self.world.act(Action::ClockAhead(lead, actions));
            }
            _ => {}
        }
    }

    fn turn_epoch(&mut self, id: StationId) {
        let machines = self.world.machines();
        let away = self.rng.random_range(1..machines.max(2));
        let action = match self.turns.choose(&mut self.rng) {
            Some(Turn::Season) => return self.world.act(Action::NewSeason),
            Some(Turn::Replace) if machines < MAX_MACHINES => Action::Replace(Heir::New),
            Some(Turn::MoveFiles) if machines < MAX_MACHINES => Action::Replace(Heir::WithFiles),
            Some(Turn::Return | Turn::Spare) if machines > 1 => Action::Replace(Heir::Named(away)),
            Some(Turn::TakeBack) if machines > 1 => Action::Replace(Heir::TakenBack(away)),
            Some(Turn::Copy) if machines > 1 => Action::Trade(away),
            _ => return,
        };
        if self.may_lose_disk(id, false) {
            self.world.act_all([action, Action::Start(id)]);
        }
    }

    fn machine(&mut self) -> usize {
        let any = self.rng.random_range(0..self.world.machines());
        [0, any][self.rng.random_range(0..2)]
    }

    fn mark(&mut self, to: usize) -> Action {
        let kind = match self.rng.random_range(0..4) {
            0 if self.turns.contains(&Turn::Correct) => MarkKind::Correction,
            1 if self.turns.contains(&Turn::Read) => MarkKind::Reading,
            _ => MarkKind::Addition,
        };
        let visit = [Visit::Unanswered, Visit::Next, Visit::Next][self.rng.random_range(0..3)];
        Action::Mark(kind, self.rng.random_range(0..MAX_MARKS), to, visit)
    }

    fn visit(&mut self, machine: usize) -> Action {
        let marks = self.world.marks();
        // Half go to the latest few, whose fates are still open.
        let first = [0, marks.saturating_sub(3)][self.rng.random_range(0..2)];
        let Some(mark) = (first < marks).then(|| self.rng.random_range(first..marks)) else {
            return self.mark(machine);
        };
        let knows_key = self.is_unassuming || self.world.has_taken(machine, mark);
        let visit = match self.rng.random_range(0..8) {
            0 => Visit::Unanswered,
            1 if self.turns.contains(&Turn::Resume) => Visit::Resume(0),
            2 if self.turns.contains(&Turn::Resume) => Visit::Resume(self.rng.random_range(0..3)),
            3 if self.turns.contains(&Turn::Bare) && knows_key => Visit::Bare,
            4 => Visit::ByKey,
            _ => Visit::Next,
        };
        Action::Visit(mark, machine, visit)
    }
}
