//! What one roll call has told a station.

use alloc::vec::Vec;

use super::frames::RollCall;
use crate::FenceMap;
use crate::fleet::timetable::ROLL_CALL_PERIODS;

#[derive(Clone, Default)]
pub(super) struct Roll {
    /// The roll call's block.
    pub block: Option<u64>,
    /// The relays that have answered, as far as the station knows. Ascending.
    pub up: Vec<usize>,
    /// Those that it heard itself, with their salts. Ascending.
    pub heard: Vec<(usize, u64)>,
    /// Whether a relay in range has an announcement to pass on.
    pub has_notice: bool,
    frames: usize,
}

impl Roll {
    /// Nothing of an earlier roll call may stay: a relay is pledged only by the one that it began.
    pub fn new(block: u64, own: Option<usize>) -> Self {
        Roll {
            block: Some(block),
            up: own.into_iter().collect(),
            ..Roll::default()
        }
    }

    pub fn is_up(&self, relay: usize) -> bool {
        self.up.binary_search(&relay).is_ok()
    }

    /// Whether it has lost most of the frames of its neighbours. It may know only from others that one is up.
    pub fn hears_badly(&self, neighbours: &[usize]) -> bool {
        let up = neighbours.iter().filter(|&&it| self.is_up(it)).count();
        2 * self.frames < up.max(self.heard.len()) * ROLL_CALL_PERIODS
    }

    pub fn hear(&mut self, map: &FenceMap, from: usize, frame: &RollCall) {
        self.frames += 1;
        insert(&mut self.heard, (from, frame.salt));
        let reported = map.near(from).iter().zip(&frame.up);
        (reported.filter(|it| *it.1)).for_each(|(&relay, _)| insert(&mut self.up, relay));
        self.has_notice |= frame.has_notice;
    }
}

fn insert<T: Ord>(relays: &mut Vec<T>, relay: T) {
    if let Err(place) = relays.binary_search(&relay) {
        relays.insert(place, relay);
    }
}
