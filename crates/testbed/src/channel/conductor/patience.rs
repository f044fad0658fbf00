//! How long a station is waited for.

use std::time::{Duration, Instant};

use quiet_mesh_core::StationId;
use quiet_mesh_radio::Planning;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::ToStation;

use super::Conductor;
use crate::channel::calendar::Calendar;
use crate::channel::pace::PLAN_LEAD;
use crate::channel::process::{self, Activity};
use crate::channel::refusals::WISH_LASTS;
use crate::channel::seats::{Presence, Seat};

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
        let now = self.seats.now;
        if now - self.last_audit < AUDIT_EVERY {
            return;
        }
        let gap = now - std::mem::replace(&mut self.last_audit, now);
        if gap > SLOW {
            // The channel itself was held up, perhaps with questions unsent or answers unread.
            self.last_answer = now;
            for id in self.seats.ids() {
                let sent = self.seats[id].owed.iter_mut().flat_map(|debt| &mut debt.1);
                sent.for_each(|sent| *sent = now);
            }
        }
        let (stalled, grace) = (now - self.last_answer, grace(calendar));
        let is_real = self.clock == Clock::Real;
        let (mut has_lost_any, mut has_looked) = (false, false);
        for id in self.seats.ids() {
            let seat = &mut self.seats[id];
            look_for_return(seat, now, self.patience);
            let Some(sent) = seat.owes_since().filter(|_| seat.is_on_air()) else {
                continue;
            };
            let waited = now - sent;
            if is_real && waited > grace && seat.presence == Presence::Present {
                self.seats[id].presence = Presence::Late;
                self.flow.cover_for(id, &mut self.seats);
                has_lost_any = true;
            }
            let holds_up = match self.clock {
                Clock::Virtual => waited.min(stalled) > SLOW || waited > self.patience,
                // A look takes as long as ten frames, and a fleet that is behind is slow all over.
                Clock::Real => waited > SLOW / 5 && !has_looked,
            };
            if holds_up && (self.seats[id].looked_at).is_none_or(|at| now - at >= LOOK_EVERY) {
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
        self.last_ping = self.seats.now;
        for id in self.seats.ids() {
            let seat = &self.seats[id];
            if seat.is_on_air() && seat.planning != Planning::Cued && seat.owes_since().is_none() {
                self.seats.ask_to_confirm(id, &ToStation::Ping);
            }
        }
    }

    /// Sends a few stations what waits for them. Waking them all at once would make frames late.
    fn trickle(&mut self, gap: Duration) {
        let stations = self.seats.own.len();
        let end = self.trickled + gap.div_duration_f64(TRICKLE).min(1.0);
        let [first, last] = [self.trickled, end].map(|it| (it * stations as f64) as usize);
        self.trickled = end.fract();
        for place in first..last {
            let id = self.seats.own[place % stations];
            if (self.seats[id].connection.as_ref()).is_some_and(|it| !it.output.is_empty()) {
                self.seats.flush_soon(id);
            }
        }
    }

    fn look_at(&mut self, id: StationId, waited: Duration, stalled: Duration) {
        self.seats[id].looked_at = Some(self.seats.now);
        let is_on_paced_fence =
            self.pace.air().is_some() && self.seats[id].planning != Planning::Ahead;
        let presence = match process::activity(self.seats[id].pid, waited < self.patience) {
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

/// Stops expecting a station that is between two requests for a seat, if it has gone.
fn look_for_return(seat: &mut Seat, now: Instant, patience: Duration) {
    let (since, pid, patience) = match (seat.retuning, seat.tries.last, seat.tries.pid) {
        (Some(left), ..) => (left, seat.pid, patience),
        // Only its silence can show that this one has died.
        (_, Some(asked), None) if !seat.is_astray() => (asked, None, WISH_LASTS),
        (_, Some(asked), pid) => (asked, pid, patience.max(WISH_LASTS)),
        _ => return,
    };
    let away = now - since;
    if away <= SLOW || seat.looked_for.is_some_and(|at| now - at < LOOK_EVERY) {
        return;
    }
    seat.looked_for = Some(now);
    let is_busy =
        || away < BUSY_PATIENCES * patience && process::activity(pid, false) == Activity::Busy;
    if pid.is_some_and(process::has_halted) || away > patience && !is_busy() {
        (seat.retuning, seat.tries.last) = (None, None);
    }
}

/// How long the real clock waits for an answer. The air stands still for at most twice this, which
/// is less than a run can make up for at its end.
pub(super) fn grace(calendar: &Calendar) -> Duration {
    let turnaround = Duration::from_nanos(calendar.0.turnaround_slots * calendar.0.slot_ns);
    (calendar.save_time() / 5).max(SLOW).max(turnaround)
}
