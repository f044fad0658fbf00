//! What the channel remembers of the stations that it has turned away.

use std::time::{Duration, Instant};

use quiet_mesh_core::StationId;
use quiet_mesh_radio::PublicFleet;
use quiet_mesh_radio::control::RefusedAttach;

/// A refused station tries again well within this.
pub(crate) const WISH_LASTS: Duration = Duration::from_secs(3);

/// How many different refusals are remembered.
const KEPT: usize = 100;

/// A station that has no seat tries each of its epochs in turn, on timers of wall time. The virtual clock
/// would play any number of runs meanwhile, so it waits until the station has nothing new to try.
#[derive(Default)]
pub(crate) struct Tries {
    /// The fleets that it has been refused for, since the channel last changed.
    refused: Vec<PublicFleet>,
    has_tried_all: bool,
    last: Option<Instant>,
}

impl Tries {
    pub fn note(&mut self, fleet: &PublicFleet, is_refused: bool, now: Instant) {
        self.has_tried_all = self.refused.contains(fleet) || self.refused.len() == KEPT;
        self.last = Some(now);
        if is_refused && !self.has_tried_all {
            self.refused.push(fleet.clone());
        }
    }

    /// The channel has another fleet or time, so any refusal may be out of date.
    pub fn reopen(&mut self) {
        (self.refused, self.has_tried_all) = Default::default();
    }

    pub fn are_awaited(&self, now: Instant) -> bool {
        !self.has_tried_all && self.last.is_some_and(|it| now - it < WISH_LASTS)
    }
}

/// The latest refusals. Each is logged once, however often the station retries.
#[derive(Default)]
pub(crate) struct Refusals(pub Vec<RefusedAttach>);

impl Refusals {
    pub fn note(&mut self, station: Option<StationId>, reason: &str) {
        let same = |known: &&mut RefusedAttach| known.station == station && known.reason == reason;
        if let Some(known) = self.0.iter_mut().find(same) {
            known.times += 1;
            return;
        }
        match station {
            Some(id) => log::warn!("refused station {id}: {reason}"),
            None => log::warn!("refused a connection: {reason}"),
        }
        if self.0.len() == KEPT {
            self.0.remove(0);
        }
        self.0.push(RefusedAttach {
            station,
            reason: reason.into(),
            times: 1,
        });
    }
}
