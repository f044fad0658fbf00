//! How long a station is waited for.

use std::time::{Duration, Instant};

use quiet_mesh_core::StationId;
use quiet_mesh_radio::Planning;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::ToStation;

use super::Conductor;
use crate::channel::calendar::Calendar;
use crate::channel::endpoints::{Endpoint, Presence};
use crate::channel::pace::PLAN_LEAD;
use crate::channel::process::{self, Activity};
use crate::channel::refusals::WISH_LASTS;

/// How often the stations' debts are looked at. On a fence one stopped process holds up all the
/// rest until it is noticed.
const AUDIT_EVERY: Duration = Duration::from_millis(2);

/// A station that has owed an answer for this long is looked at, though others still answer.
const SLOW: Duration = Duration::from_millis(50);

/// The longest that the real clock keeps what nobody waits on from a station.
const TRICKLE: Duration = Duration::from_millis(500);

/// How often one slow station's process is looked at, since a whole fleet may be slow at once.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A station that is visibly working, or is one of many that are slow, gets this many patiences.
const BUSY_PATIENCES: u32 = 12;

impl Conductor {
    /// Stops waiting for the stations that have owed an answer for too long.
    pub(super) fn audit_debts(&mut self, calendar: &Calendar) {
        let now = self.endpoints.now;
        // The virtual clock looks at no station before it is slow, and each audit visits them all.
        let every = if self.clock == Clock::Real {
            AUDIT_EVERY
        } else {
            SLOW / 4
        };
        if now - self.last_audit < every {
            return;
        }
        let gap = now - std::mem::replace(&mut self.last_audit, now);
        if gap > SLOW {
            // The channel itself was held up, perhaps with questions unsent or answers unread.
            self.last_answer = now;
            for id in self.endpoints.ids() {
                let sent = self.endpoints[id]
                    .owed
                    .iter_mut()
                    .flat_map(|debt| &mut debt.1);
                sent.for_each(|sent| *sent = now);
            }
        }
        let (stalled, grace) = (now - self.last_answer, grace(calendar));
        let is_real = self.clock == Clock::Real;
        let (mut has_lost_any, mut has_looked) = (false, false);
        for id in self.endpoints.ids() {
            let endpoint = &mut self.endpoints[id];
            look_for_return(endpoint, now, self.patience);
            let Some(sent) = endpoint.owes_since().filter(|_| endpoint.is_on_air()) else {
                continue;
            };
            let waited = now - sent;
            if is_real && waited > grace && endpoint.presence == Presence::Present {
                self.endpoints[id].presence = Presence::Late;
                self.flow.cover_for(id, &mut self.endpoints);
                has_lost_any = true;
            }
            let holds_up = match self.clock {
                Clock::Virtual => waited.min(stalled) > SLOW || waited > self.patience,
                // A look takes as long as ten frames, and a fleet that is behind is slow all over.
                Clock::Real => waited > SLOW / 5 && !has_looked,
            };
            if holds_up && (self.endpoints[id].looked_at).is_none_or(|at| now - at >= LOOK_EVERY) {
                self.look_at(id, waited, stalled);
                has_looked = true;
            }
        }
        if has_lost_any && now - self.last_ping > grace {
            self.ping_speakers();
        }
        if is_real {
            self.time_strays(calendar);
            self.trickle(gap);
        }
    }

    /// Stations fail together, as when a machine freezes. If each were found out only at its turn to
    /// speak, after the one before it, the waits would add up.
    fn ping_speakers(&mut self) {
        self.last_ping = self.endpoints.now;
        for id in self.endpoints.ids() {
            let endpoint = &self.endpoints[id];
            if endpoint.is_on_air()
                && endpoint.planning != Planning::Cued
                && endpoint.owes_since().is_none()
            {
                self.endpoints.ask_to_confirm(id, &ToStation::Ping);
            }
        }
    }

    /// Sends a few stations what waits for them. Waking them all at once would make frames late.
    fn trickle(&mut self, gap: Duration) {
        let stations = self.endpoints.own.len();
        let end = self.trickled + gap.div_duration_f64(TRICKLE).min(1.0);
        let [first, last] = [self.trickled, end].map(|it| (it * stations as f64) as usize);
        self.trickled = end.fract();
        for place in first..last {
            let id = self.endpoints.own[place % stations];
            if (self.endpoints[id].connection.as_ref()).is_some_and(|it| !it.output.is_empty()) {
                self.endpoints.flush_soon(id);
            }
        }
    }

    fn look_at(&mut self, id: StationId, waited: Duration, stalled: Duration) {
        self.endpoints[id].looked_at = Some(self.endpoints.now);
        let is_on_paced_fence =
            self.pace.air().is_some() && self.endpoints[id].planning != Planning::Ahead;
        let presence = match process::activity(self.endpoints[id].pid, waited < self.patience) {
            Activity::Stopped => Presence::Frozen,
            Activity::Unknown if waited.min(stalled) > self.patience => Presence::Away,
            // The others are taken off when their plans run out, which takes as long.
            _ if is_on_paced_fence && waited > PLAN_LEAD => Presence::Away,
            _ if waited > BUSY_PATIENCES * self.patience => Presence::Away,
            _ => return,
        };
        self.withdraw(id, presence);
    }
}

/// Stops expecting a station that is between two requests for an endpoint, if it has gone.
fn look_for_return(endpoint: &mut Endpoint, now: Instant, patience: Duration) {
    let (since, pid, patience) = match (endpoint.retuning, endpoint.tries.last, endpoint.tries.pid)
    {
        (Some(left), ..) => (left, endpoint.pid, patience),
        // Only its silence can show that this one has died.
        (_, Some(asked), None) if !endpoint.is_astray() => (asked, None, WISH_LASTS),
        (_, Some(asked), pid) => (asked, pid, patience.max(WISH_LASTS)),
        _ => return,
    };
    let away = now - since;
    if away <= SLOW || endpoint.looked_for.is_some_and(|at| now - at < LOOK_EVERY) {
        return;
    }
    endpoint.looked_for = Some(now);
    let is_busy =
        || away < BUSY_PATIENCES * patience && process::activity(pid, false) == Activity::Busy;
    if pid.is_some_and(process::has_halted) || away > patience && !is_busy() {
        (endpoint.retuning, endpoint.tries.last) = (None, None);
    }
}

/// How long the real clock waits for an answer. The air stands still for at most twice this, which
/// is less than a run can make up for at its end.
pub(super) fn grace(calendar: &Calendar) -> Duration {
    let turnaround = Duration::from_nanos(calendar.0.turnaround_slots * calendar.0.slot_ns);
    (calendar.save_time() / 5).max(SLOW).max(turnaround)
}
