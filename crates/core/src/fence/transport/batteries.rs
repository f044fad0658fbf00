//! Fixed stations' battery levels. Each rides in the station's answers to the roll call, and in one run
//! of a few its listeners make a row of it.

use alloc::vec::Vec;

use crate::fence::frames::BATTERY_TURNS as TURNS;
use crate::fence::{Fence, Index};
use crate::{Run, StationId};

const PERCENT_A_LEVEL: u8 = 5;

/// It is 0 for none.
pub(super) fn level(percent: Option<u8>) -> u8 {
    percent.map_or(0, |it| 1 + it.min(100) / PERCENT_A_LEVEL)
}

/// None unless it is the turn of `station`.
pub(super) fn place(station: Index, run: Run) -> Option<usize> {
    (usize::from(station) % TURNS == turn(run)).then_some(usize::from(station) / TURNS)
}

/// What these `levels`, one for each place, say in `run`.
pub(super) fn percents(fence: &Fence, run: Run, levels: &[u8]) -> Vec<(StationId, u8)> {
    let due = fence.stations.iter().skip(turn(run)).step_by(TURNS);
    let percent = |level: &u8| level.checked_sub(1)?.checked_mul(PERCENT_A_LEVEL);
    Vec::from_iter((due.zip(levels)).filter_map(|(it, level)| Some((it.id, percent(level)?))))
}

fn turn(run: Run) -> usize {
    (run % TURNS as Run) as usize
}
