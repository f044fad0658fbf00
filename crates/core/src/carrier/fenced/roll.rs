//! What one roll call has told a station.

use alloc::vec::Vec;

use super::frames::RollCall;
use super::library::Recent;
use crate::FenceMap;
use crate::fleet::timetable::ROLL_CALL_PERIODS;

/// A relay that lost this share of a roll call's frames or less hears well. The last period is cut short.
const USUAL_LOSS: f64 = 0.125;

/// No relay waits longer than one that lost this share.
const WORST_LOSS: f64 = 0.99;

#[derive(Clone, Default)]
pub(super) struct Roll {
    /// The roll call's block.
    pub block: Option<u64>,
    /// The relays that have answered, as far as the station knows. Ascending.
    pub up: Vec<usize>,
    /// Those that it heard itself, with their salts. Ascending.
    pub heard: Vec<(usize, u64)>,
    /// The decisions that some listener in range can pass on, and those that some relay cannot.
    pub held: Recent,
    pub lacked: Recent,
    /// Whether a relay in range has an announcement to pass on.
    pub has_notice: bool,
    /// The sender of each frame.
    senders: Vec<usize>,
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
        2 * self.senders.len() < up.max(self.heard.len()) * ROLL_CALL_PERIODS
    }

    /// The periods of silence that prove as much to this relay as `periods` do to one that hears well.
    pub fn patience(&self, neighbours: &[usize], periods: usize) -> usize {
        let up = neighbours.iter().filter(|&&it| self.is_up(it)).count();
        let frames = self.senders.iter().filter(|it| neighbours.contains(it));
        let loss = 1.0 - frames.count() as f64 / (up * ROLL_CALL_PERIODS).max(1) as f64;
        let factor = libm::log(USUAL_LOSS) / libm::log(loss.clamp(USUAL_LOSS, WORST_LOSS));
        libm::round(factor * periods as f64) as usize
    }

    pub fn hear(&mut self, map: &FenceMap, from: usize, frame: &RollCall) {
        self.senders.push(from);
        insert(&mut self.heard, (from, frame.salt));
        let reported = map.near(from).iter().zip(&frame.up);
        (reported.filter(|it| *it.1)).for_each(|(&relay, _)| insert(&mut self.up, relay));
        self.has_notice |= frame.has_notice;
        if map.colour(from).is_some() {
            self.held |= frame.holds;
        }
        self.lacked |= !frame.holds;
    }
}

fn insert<T: Ord>(relays: &mut Vec<T>, relay: T) {
    if let Err(place) = relays.binary_search(&relay) {
        relays.insert(place, relay);
    }
}
