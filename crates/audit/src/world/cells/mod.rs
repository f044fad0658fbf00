//! What goes on the air in a fence's cells, without the rest of the protocol.
//!
//! Fixed stations are the core's own [`Relay`](quiet_mesh_core::fence::transport::Relay), from the roll call to
//! the last call, and rovers its [`RoverScheduler`](quiet_mesh_core::fence::access::RoverScheduler). Posts are given only the
//! slots in which rovers may transmit, since no rover can change what they hear in any other.

mod fixed;
mod lives;
mod outset;
mod season;

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use quiet_mesh_core::fence::Index;
use quiet_mesh_core::fence::timetable::{Block, Layout, Stage, Timetable};
use quiet_mesh_core::{Slot, StationId, Timing};
use quiet_mesh_scenario::Scenario;

use crate::features::{PARTS, Slots};
pub(super) use fixed::Fixed;
pub(super) use lives::Lives;
pub(super) use outset::Outset;
pub(super) use season::Season;

/// A set of the slots in one half of a colour's. The first part is the start of the contests, when most rovers
/// contend, and the others are their second quarter, their second half and the blobs.
pub(crate) type Beats = Vec<Slots>;

/// The public side of a run on cells.
pub(crate) struct Cells {
    pub layout: Arc<Layout>,
    pub timing: Timing,
    pub timetable: Arc<Timetable>,
    /// Each station's index in the fence, if it has one.
    pub indices: Vec<Option<Index>>,
    /// By index and colour, the listener in whose cell a station may call while that one is up.
    pub calls_for: Vec<Vec<Option<Index>>>,
    /// By index, the stations that answer a listener.
    pub rolls: Vec<Vec<Index>>,
    pub openings: Vec<Opening>,
    /// The length of any [`Beats`].
    pub words: usize,
}

/// A block in which cells are open. The halves of the colours take turns, so each **round** has a slot for each.
pub(crate) struct Opening {
    pub block: Block,
    pub part: usize,
    /// The rounds of its part that come before it.
    first_round: usize,
}

impl Opening {
    pub fn add(&self, rounds: Range<usize>, beats: &mut Beats) {
        let (mut round, end) = (
            self.first_round + rounds.start,
            self.first_round + rounds.end,
        );
        while round < end {
            let count = (end - round).min(64 - round % 64);
            beats[round / 64].0[self.part] |= u64::MAX >> (64 - count) << (round % 64);
            round += count;
        }
    }
}

impl Cells {
    pub fn new(layout: Arc<Layout>, scenario: &Scenario) -> Result<Self> {
        let (shape, fence) = (layout.shape(), layout.fence());
        let timetable = scenario.class.timetable();
        let timetable = timetable.context("the class has no fence")?;
        let blocks = || timetable.blocks().iter().copied();
        let contests = blocks().filter(|it| it.stage == Stage::Contest).count();
        let (mut openings, mut rounds) = (Vec::new(), [0; PARTS]);
        for block in blocks().filter(|it| it.stage.opens_cells()) {
            let part = match block.stage {
                Stage::Contest => (4 * block.nth / contests).min(2),
                _ => 3,
            };
            openings.push(Opening {
                block,
                part,
                first_round: rounds[part],
            });
            rounds[part] += block.slots.div_ceil(2 * shape.colours);
        }
        let mut indices = vec![None; scenario.stations.len()];
        let mut calls_for = vec![vec![None; shape.colours]; shape.stations];
        let mut rolls = vec![Vec::new(); shape.stations];
        for (index, station) in (0..).zip(&fence.stations) {
            indices[usize::from(station.id)] = Some(index);
            if let Some(colour) = layout.colour(index) {
                rolls[usize::from(index)] = fence.roll(index, layout.open(colour));
                for caller in [fence.standby(index, layout.open(colour)), vec![index]].concat() {
                    calls_for[usize::from(caller)][colour] = Some(index);
                }
            }
        }
        Ok(Cells {
            timing: Timing::of(&scenario.class),
            timetable: timetable.into(),
            words: rounds.into_iter().fold(0, usize::max).div_ceil(64),
            layout,
            indices,
            calls_for,
            rolls,
            openings,
        })
    }

    pub fn colours(&self) -> usize {
        self.layout.shape().colours
    }

    pub fn halves(&self) -> usize {
        2 * self.colours()
    }

    pub fn id(&self, index: Index) -> StationId {
        self.layout.fence().stations[usize::from(index)].id
    }

    pub fn index(&self, id: StationId) -> Option<Index> {
        self.indices[usize::from(id)]
    }

    pub fn no_beats(&self) -> Beats {
        vec![Slots::NONE; self.words]
    }

    /// For each slot of a run in which rovers may transmit, a bit in its part.
    pub fn marks(&self) -> Vec<Slots> {
        let mut marks = vec![Slots::NONE; self.timing.slots_per_run as usize];
        for Opening { block, part, .. } in &self.openings {
            let marks = &mut marks[block.first_slot as usize..][..block.slots];
            marks.iter_mut().for_each(|it| it.0[*part] = 1);
        }
        marks
    }

    /// Where the `nth` block of a stage starts.
    pub fn first_slot(&self, stage: Stage, nth: usize) -> Slot {
        let blocks = self.timetable.blocks().iter();
        let block = blocks.filter(|it| it.stage == stage).take(nth + 1).last();
        block.expect("a run has that stage").first_slot
    }

    /// The share of a run's time that has passed at a slot.
    pub fn share_at(&self, slot: Slot) -> f64 {
        self.timing.ns_at(slot) as f64 / (1e9 * self.timing.deadline_seconds())
    }
}
