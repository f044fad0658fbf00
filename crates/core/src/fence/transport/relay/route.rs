//! What a relay's turns in a crossing are good for. That follows from its distance to the root.

use super::super::gather::Turn;
use super::context::Context;
use crate::fence::frames::row_room;
use crate::fence::timetable::{Block, Stage};
use crate::wire::mix::mix;

/// One relay in one block. Distances are in tens of metres.
#[derive(Clone, Copy)]
pub(super) struct Route<'a> {
    pub context: &'a Context,
    pub block: &'a Block,
    pub distance: u16,
}

impl Route<'_> {
    /// How near the root its frame at `offset` brings a row. A first turn is quiet, and brings it no nearer.
    pub fn front(self, offset: usize) -> u16 {
        match self.block.stage.is_inward() && offset < self.context.layout.shape().first_turns() {
            true => u16::MAX,
            false => self.distance,
        }
    }

    pub fn turn(self, offset: usize) -> Turn {
        let (timetable, stage) = (&self.context.timetable, self.block.stage);
        let share = 10.0 * f64::from(self.distance) / self.context.layout.depth_m();
        Turn {
            front: self.front(offset),
            due: if stage == Stage::Reports {
                0
            } else if stage == Stage::Pool {
                timetable.load().rovers
            } else {
                timetable.rows_due(offset, share)
            },
            is_central: self.distance <= self.reach(),
        }
    }

    /// Whether rows have had their time by `offset` in the gather.
    pub fn rows_have_passed(self, offset: usize) -> bool {
        let reaches = 10.0 * f64::from(self.distance) / self.context.layout.fence().design.reach_m;
        self.front(offset) < u16::MAX
            && self
                .context
                .timetable
                .rows_have_passed(self.block, offset, reaches)
    }

    /// The bits that each of its frames has for rows.
    pub fn row_room(self) -> usize {
        row_room(self.block.body_len).unwrap_or(0)
    }

    /// Seeds the choices in its frame at `offset`.
    pub fn draw(self, offset: usize) -> u64 {
        let own = mix(
            self.context.salt ^ self.context.run,
            self.context.station.into(),
        );
        mix(own, self.block.first_slot + offset as u64)
    }

    pub fn reach(self) -> u16 {
        (self.context.layout.fence().design.reach_m / 10.0) as u16
    }
}
