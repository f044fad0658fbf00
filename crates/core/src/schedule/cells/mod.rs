//! The plans of a run on the fence.
//!
//! A relay's plan follows from the key and the fence alone. A rover's follows from its [`Cues`]
//! too, and is such that what any post hears does not.

pub(crate) mod cues;

use alloc::sync::Arc;
use alloc::vec::Vec;

use self::cues::{Cues, Gate};
use super::draws::{Bits, Draws, Purpose, Stream, WORD_VALUES};
use super::{Schedule, Senses};
use crate::fleet::levels::cell_levels;
use crate::fleet::timetable::{CellSlot, Timetable};
use crate::{Block, FULL_RANGE, FenceMap, Fleet, PhaseKind, Place, Plan, Role, StationId};

#[derive(Clone)]
pub(super) struct CellSchedule {
    fleet: Arc<Fleet>,
    map: Arc<FenceMap>,
    timetable: Timetable,
    first: StationId,
    /// For each level, the draws below which it or a lower one is chosen, and a speaker speaks.
    levels: Vec<(u32, u32)>,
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
        let mut below = 0.0;
        let levels = cell_levels(fleet.rovers()).into_iter().map(|level| {
            below += level.share;
            [below, level.probability]
                .map(|it| (it * WORD_VALUES) as u32)
                .into()
        });
        CellSchedule {
            levels: levels.collect(),
            map: fleet.fence().expect("cells need a fence").clone(),
            timetable: fleet.timing().timetable.expect("cells have phases"),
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
        draft.plan.ranges.clear();
    }

    fn keep_cells(&self, relay: usize, draft: &mut Draft) {
        let (own, call) = (self.map.colour(relay), self.map.call(relay));
        let draws = own.map(|_| (self.levels_of(relay, draft), draft.coins(0, relay)));
        for (offset, colour, slot) in self.timetable.cell_slots(draft.block) {
            let Some((levels, coins)) = draws.as_ref().filter(|_| own == Some(colour)) else {
                if slot != CellSlot::Echo {
                    draft.cover(offset, self.map.cover(relay, colour));
                }
                continue;
            };
            match slot {
                CellSlot::Echo => draft.speak(offset, self.map.echo(relay)),
                CellSlot::Contest { round } if coins[round] < levels[round] => {
                    draft.speak(offset, call);
                }
                CellSlot::Poll { pair, half } if coins[pair] % 2 == half => {
                    draft.speak(offset, call);
                }
                _ => draft.listen(offset),
            }
        }
    }

    fn visit_cells(&self, cues: &Cues, fix: Option<Place>, draft: &mut Draft) {
        if !cues.contends && cues.seats.is_empty() {
            return;
        }
        let mut cells = vec![None; self.map.colours()];
        for (listener, range) in cues.cells(&self.map, fix).unwrap_or_default() {
            let colour = self.map.colour(listener).expect("a listener has a colour");
            let coins = draft.coins(cues.salt, listener);
            cells[colour] = Some((listener, range, self.levels_of(listener, draft), coins));
        }
        for (offset, colour, slot) in self.timetable.cell_slots(draft.block) {
            let Some((listener, range, levels, coins)) = &cells[colour] else {
                continue;
            };
            let mut seats = cues.seats.iter().filter(|it| it.listener == *listener);
            let speaks = match slot {
                CellSlot::Contest { round } => {
                    cues.contends && seats.next().is_none() && coins[round] < levels[round]
                }
                CellSlot::Poll { pair, .. } => seats.any(|seat| match draft.block.kind {
                    PhaseKind::Parcels => seat.has_parcels,
                    _ => seat.number == pair,
                }),
                CellSlot::Echo => {
                    draft.listen(offset);
                    false
                }
            };
            if speaks {
                draft.speak(offset, *range);
            }
        }
    }

    /// For each round, the coins below which a speaker of this cell speaks.
    fn levels_of(&self, listener: usize, draft: &Draft) -> Vec<u32> {
        let stream = Stream::new(Purpose::Level, draft.block.index, listener as StationId);
        let mut words = draft.words(stream);
        for word in &mut words {
            let level = self.levels.partition_point(|&(below, _)| below <= *word);
            *word = self.levels[level.min(self.levels.len() - 1)].1;
        }
        words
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
                    kind if kind.opens_cells() => self.keep_cells(relay, &mut draft),
                    _ => self.take_turns(relay, &mut draft),
                }
            } else if self.fleet.roles()[usize::from(id)] == Role::Rover {
                match (senses.cues)(id).filter(|it| it.block == block.index) {
                    Some(cues) if block.kind.opens_cells() => {
                        self.visit_cells(&cues, (senses.fix)(id), &mut draft);
                    }
                    Some(cues) if cues.listens => draft.listen_throughout(),
                    _ => {}
                }
            }
        }
    }

    fn is_on_ground(&self, fix: Option<Place>) -> bool {
        match self.map.index_of(self.first) {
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

    /// This station's own coins in one cell.
    fn coins(&self, salt: u64, listener: usize) -> Vec<u32> {
        let position = self.block.index << 16 | listener as u64;
        self.words(Stream::new(
            Purpose::Coin,
            position ^ salt.rotate_left(32),
            self.id,
        ))
    }

    /// At least one word for each round or pair of the block.
    fn words(&self, stream: Stream) -> Vec<u32> {
        let mut bits: Vec<Bits> = Vec::new();
        let count = self.block.slots.div_ceil(4) as usize;
        self.draws.fill(stream, count, &mut bits);
        let words = bits.as_flattened().as_chunks().0;
        words.iter().map(|&it| u32::from_le_bytes(it)).collect()
    }
}

#[test]
fn one_speaker_is_heard_as_often_from_a_depot_as_from_an_empty_cell() {
    let worst_gap = |levels: &[crate::ContentionLevel], rovers: i32| {
        let heard = |speakers: i32| {
            let alone = |p: f64| f64::from(speakers) * p * (1.0 - p).powi(speakers - 1);
            levels
                .iter()
                .map(|it| it.share * alone(it.probability))
                .sum::<f64>()
        };
        (1..=rovers + 1)
            .map(|it| (heard(it) / heard(1) - 1.0).abs())
            .fold(0.0, f64::max)
    };
    for rovers in [1, 12, 40, 100, 800, 10_000] {
        assert!(
            worst_gap(&cell_levels(rovers as usize), rovers) < 1e-4,
            "{rovers}"
        );
    }
    assert!(worst_gap(&cell_levels(40), 800) > 0.1);
}
