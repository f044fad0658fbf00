//! What the channel remembers of the stations that it has turned away.

use std::time::{Duration, Instant};

use quiet_mesh_core::{Run, StationId, Time};
use quiet_mesh_radio::PublicFleet;
use quiet_mesh_radio::control::RefusedAttach;

/// A refused station that gets a core tries again well within this.
pub(crate) const WISH_LASTS: Duration = Duration::from_secs(3);

/// How many different refusals are remembered.
const KEPT: usize = 100;

/// A station that has no endpoint tries each of its epochs in turn, on timers of wall time. The virtual clock
/// would play any number of runs meanwhile, so it waits until the station has nothing new to try, or has gone.
///
/// Before any one run, each station's tries are reopened only so many times. So the wait ends.
#[derive(Default)]
pub(crate) struct Tries {
    /// The fleets that it has been refused for, since the channel last changed.
    refused: Vec<PublicFleet>,
    pub has_tried_all: bool,
    /// When it last asked in vain, unless it has had an endpoint or gone since.
    pub last: Option<Instant>,
    /// The process that asked, if it runs on this machine.
    pub pid: Option<i32>,
    /// The time that it knew, while the clock has yet to get there.
    pub ahead: Option<Time>,
    /// The run that was next when it last got an endpoint.
    attached_before: Option<Run>,
}

impl Tries {
    pub fn note(&mut self, fleet: &PublicFleet, is_refused: bool, now: Instant) {
        self.has_tried_all = self.was_refused(fleet) || self.refused.len() == KEPT;
        self.last = Some(now);
        if is_refused && !self.has_tried_all {
            self.refused.push(fleet.clone());
        }
    }

    pub fn was_refused(&self, fleet: &PublicFleet) -> bool {
        self.refused.contains(fleet)
    }

    /// The channel has another fleet or time, or the endpoint is free, so any refusal may be out of date.
    pub fn reopen(&mut self) {
        (self.refused, self.has_tried_all) = Default::default();
    }

    pub fn note_time(&mut self, time: Time) {
        if self.ahead.take_if(|it| *it <= time).is_some() {
            self.reopen();
        }
    }

    /// A station may be attached in one epoch only to learn that another has begun, again and again.
    pub fn note_endpoint(&mut self, next_run: Run) {
        self.last = None;
        if self.attached_before.replace(next_run) != Some(next_run) {
            self.reopen();
        }
    }

    pub fn are_awaited(&self) -> bool {
        !self.has_tried_all && self.last.is_some()
    }

    /// Whether it still wants what it `asked` for then. Only its own later requests can show otherwise.
    pub fn stand_by(&self, asked: Instant) -> bool {
        self.last.is_some_and(|last| last - asked < WISH_LASTS)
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
