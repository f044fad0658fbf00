//! The plans of a run on the fence.
//!
//! A relay's plan follows from the key and the fence alone. A rover's follows from its [`Cues`]
//! too, and is such that what any post hears does not. A spare's follows from the roll call too.

pub(crate) mod cues;
pub(crate) mod drawn_poll;
pub(crate) mod open;

use alloc::sync::Arc;
use alloc::vec::Vec;

use self::cues::{Cues, Gate};
use self::open::CellRule;
use super::draws::Draws;
use super::{Schedule, Senses};
use crate::fleet::timetable::{CellSlot, Timetable};
use crate::{
    Block, Direction, FULL_RANGE, FenceMap, Fleet, PhaseKind, Place, Plan, Role, Spare, StationId,
};

#[derive(Clone)]
pub(super) struct CellSchedule {
    fleet: Arc<Fleet>,
    map: Arc<FenceMap>,
    timetable: Timetable,
    first: StationId,
    rule: CellRule,
    /// Each station's place among the class's rovers.
    numbers: Vec<usize>,
    /// Each relay's salt.
    salts: Vec<u64>,
    /// Whether each station was away from its place when the last roll call began.
    has_moved: Vec<bool>,
}

/// One station's plan for one block, while it is made.
struct Draft<'a> {
    draws: &'a Draws,
    block: &'a Block,
    id: StationId,
    plan: &'a mut Plan,
}

impl CellSchedule {
    pub(super) fn new(fleet: &Arc<Fleet>, first: StationId, stations: usize) -> Self {
        let numbers = CellRule::numbers(fleet.roles()).skip(first.into());
        let timetable = fleet.timing().timetable.expect("cells have phases");
        CellSchedule {
            numbers: numbers.take(stations).collect(),
            salts: vec![0; stations],
            rule: CellRule::new(timetable, fleet.class().rovers()),
            map: fleet.fence().expect("cells need a fence").clone(),
            timetable,
            fleet: fleet.clone(),
            first,
            has_moved: vec![false; stations],
        }
    }

    fn take_turns(&self, relay: usize, draft: &mut Draft) {
        for offset in 0..draft.block.slots as usize {
            match self.timetable.turn_at(draft.block, offset) {
                Some((direction, turn)) if turn == self.map.turn(relay, direction) => {
                    draft.speak(offset, FULL_RANGE);
                }
                Some(_) => draft.listen(offset),
                None => {}
            }
        }
        let colour = self.map.colour(relay);
        match colour.and_then(|it| self.timetable.roll_call_echo(draft.block, it)) {
            Some(offset) => draft.speak(offset, self.map.echo(relay)),
            None => draft.plan.ranges.clear(),
        }
    }

    /// The plan of the `nth` station at a relay's place, which calls only if it has the relay's `salt`.
    fn keep_cells(&self, Spare { relay, nth }: Spare, salt: Option<u64>, draft: &mut Draft) {
        let (own, call) = (self.map.colour(relay), self.map.call(relay));
        let cell = (own.and(salt)).map(|it| self.rule.open(draft.draws, draft.block, relay, it));
        let mut calls = cell.as_ref().map(|it| it.caller(draft.id, nth));
        for (offset, colour, slot) in self.timetable.cell_slots(draft.block) {
            match (calls.as_mut().filter(|_| own == Some(colour)), slot) {
                (None, CellSlot::Echo) => {}
                (None, _) => draft.cover(offset, self.map.cover(relay, colour)),
                (Some(_), CellSlot::Echo) if nth > 0 => {}
                (Some(_), CellSlot::Echo) => draft.speak(offset, self.map.echo(relay)),
                (Some(calls), _) => match calls(slot) {
                    true => draft.speak(offset, call),
                    false if nth > 0 => {}
                    false => draft.listen(offset),
                },
            }
        }
    }

    /// Rovers count only on a relay that has answered the roll call, so its spares may rest otherwise.
    fn stand_in(&self, spare: Spare, cues: &Cues, fix: Option<Place>, draft: &mut Draft) {
        if cues.heard.is_empty() || Gate::of_relay(&self.map, spare.relay, fix) != Gate::Open {
            return;
        }
        if cues.up.binary_search(&spare.relay).is_ok() {
            self.keep_cells(spare, cues.salt_of(spare.relay), draft);
        }
        self.greet(spare, draft);
    }

    /// Spares speak, and relays listen.
    fn greet(&self, Spare { relay, nth }: Spare, draft: &mut Draft) {
        let own = (self.map.turn(relay, Direction::Outward), nth);
        for offset in 0..draft.block.slots as usize {
            match self.timetable.greeting_at(draft.block, offset) {
                Some(_) if nth == 0 => draft.listen(offset),
                Some(it) if (it.turn, it.nth) == own => draft.speak(offset, FULL_RANGE),
                _ => {}
            }
        }
    }

    fn visit_cells(&self, cues: &Cues, fix: Option<Place>, draft: &mut Draft) {
        if !cues.contends && cues.seats.is_empty() {
            return;
        }
        let number = self.numbers[usize::from(draft.id - self.first)];
        for (listener, range) in cues.cells(&self.map, fix).unwrap_or_default() {
            let seat = cues.seats.iter().find(|it| it.listener == listener);
            let salt = cues.salt_of(listener);
            let number = (cues.contends && seat.is_none() && salt.is_some()).then_some(number);
            // Only a poll in pairs of slots can be answered without the listener's draws.
            let seat = seat.filter(|_| salt.is_some() || self.timetable.spares == 0);
            let cell = (self.rule).open(draft.draws, draft.block, listener, salt.unwrap_or(0));
            let mut speaks = cell.rover(draft.id, cues.salt, number, seat.copied());
            let (own, slots) = (
                self.map.colour(listener),
                self.timetable.cell_slots(draft.block),
            );
            for (offset, _, slot) in slots.filter(|it| own == Some(it.1)) {
                if slot == CellSlot::Echo {
                    draft.listen(offset);
                } else if speaks(slot) {
                    draft.speak(offset, range);
                }
            }
        }
        draft.plan.speak.sort_unstable();
    }
}

impl Schedule for CellSchedule {
    fn plan(&mut self, draws: &Draws, block: u64, senses: &Senses, plans: &mut [Plan]) {
        let block = self.fleet.timing().block(block);
        for (at, plan) in plans.iter_mut().enumerate() {
            let id = self.first + at as StationId;
            let mut draft = Draft::new(draws, &block, id, plan);
            if let Some(relay) = self.map.index_of(id) {
                // Rovers count on its covers from the roll call on, wherever it then finds itself.
                if !block.kind.opens_cells() {
                    let gate = Gate::of_relay(&self.map, relay, (senses.fix)(id));
                    self.has_moved[at] = gate == Gate::Moved;
                }
                match block.kind {
                    _ if self.has_moved[at] => draft.listen_throughout(),
                    kind if kind.opens_cells() => {
                        let own = Spare { relay, nth: 0 };
                        self.keep_cells(own, Some(self.salts[at]), &mut draft);
                        self.greet(own, &mut draft);
                    }
                    _ => self.take_turns(relay, &mut draft),
                }
            } else if self.fleet.roles()[usize::from(id)] != Role::Retired {
                match (senses.cues)(id).filter(|it| it.block == block.index) {
                    Some(cues) if block.kind.opens_cells() => {
                        let fix = (senses.fix)(id);
                        match self.map.spares().work_of(id) {
                            Some(spare) => self.stand_in(spare, &cues, fix, &mut draft),
                            None => self.visit_cells(&cues, fix, &mut draft),
                        }
                    }
                    Some(cues) if cues.listens => draft.listen_throughout(),
                    _ => {}
                }
            }
        }
    }

    fn set_salt(&mut self, id: StationId, salt: u64) {
        self.salts[usize::from(id - self.first)] = salt;
    }

    fn is_on_ground(&self, fix: Option<Place>) -> bool {
        let spare = self.map.spares().work_of(self.first);
        match self.map.index_of(self.first).or(spare.map(|it| it.relay)) {
            Some(relay) => Gate::of_relay(&self.map, relay, fix) == Gate::Open,
            None => fix.is_some_and(|fix| !self.map.listeners_for(fix).is_empty()),
        }
    }
}

impl<'a> Draft<'a> {
    fn new(draws: &'a Draws, block: &'a Block, id: StationId, plan: &'a mut Plan) -> Self {
        plan.clear();
        let words = block.slots.div_ceil(64) as usize;
        plan.transmit.resize(words, 0);
        plan.listen.resize(words, 0);
        Draft {
            draws,
            block,
            id,
            plan,
        }
    }

    fn cover(&mut self, offset: usize, range: u16) {
        if range > 0 {
            self.plan.transmit[offset / 64] |= 1 << (offset % 64);
            self.plan.ranges.resize(64 * self.plan.transmit.len(), 0);
            self.plan.ranges[offset] = range;
        }
    }

    fn speak(&mut self, offset: usize, range: u16) {
        self.cover(offset, range);
        self.plan.speak.push(offset as u32);
    }

    fn listen(&mut self, offset: usize) {
        self.plan.listen[offset / 64] |= 1 << (offset % 64);
    }

    fn listen_throughout(&mut self) {
        if self.block.kind != PhaseKind::Silence {
            (0..self.block.slots as usize).for_each(|offset| self.listen(offset));
        }
    }
}
