//! The turns of the pool, in which the likely proposers get the rows that they lack.

use super::stage::{Block, Stage};
use crate::fence::frames::ACCEPTORS;

/// The first of the acceptors ask for rows, so that any of them can propose.
pub(crate) const POOLERS: usize = 5;

/// They ask, all answer, they ask again, and they answer.
pub(super) const POOL_SLOTS: usize = 3 * POOLERS + ACCEPTORS;

#[derive(Clone, Copy)]
pub(crate) enum PoolTurn {
    /// The pooler at this place says which rows it lacks.
    Asks(usize),
    /// The acceptor at this place on the list sends some. The furthest go first, since rows wait at their last hop.
    Brings(usize),
    /// The pooler at this place does.
    Answers(usize),
}

impl Block {
    pub(crate) fn pool_turn(&self, offset: usize) -> Option<PoolTurn> {
        const AGAIN: usize = POOLERS + ACCEPTORS;
        (self.stage == Stage::Pool).then_some(match offset % POOL_SLOTS {
            it @ ..POOLERS => PoolTurn::Asks(it),
            it @ ..AGAIN => PoolTurn::Brings(AGAIN - 1 - it),
            it if it < AGAIN + POOLERS => PoolTurn::Asks(it - AGAIN),
            it => PoolTurn::Answers(POOL_SLOTS - 1 - it),
        })
    }

    /// Which part of the rows is asked for at `offset`, and of how many. One frame could not list all that are absent.
    pub(crate) fn pool_part(&self, offset: usize) -> (usize, usize) {
        (offset / POOL_SLOTS, self.slots / POOL_SLOTS)
    }

    /// The place of the pooler that asks at `offset`, if any does.
    pub(crate) fn asker(&self, offset: usize) -> Option<usize> {
        match self.pool_turn(offset)? {
            PoolTurn::Asks(place) => Some(place),
            PoolTurn::Brings(_) | PoolTurn::Answers(_) => None,
        }
    }
}
