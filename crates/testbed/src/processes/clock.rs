//! Lets the channel's clock go from one cue to the next.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use quiet_mesh_core::{Slot, StationId, Time};
use quiet_mesh_radio::control::{ChannelStatus, Clock, Control};

use super::turned_away::TurnedAway;
use super::waiters::Waiters;
use super::{PATIENCE, Processes, TICK};

/// How long before a deadline on the real clock the clients start to wait for it.
const WAITERS_LEAD: Duration = Duration::from_secs(3);

/// How long stations get to reach the channel once the play is to end.
const LAST_CALL: Duration = Duration::from_secs(20);

/// How long they get before their processes are looked at, which is slow for a whole fleet.
const FIRST_LOOK: Duration = Duration::from_secs(1);

impl Processes<'_> {
    /// As [`Backend::play`](quiet_mesh_sim::player::Backend::play). Returns the time, and whether it is `until`.
    pub(super) fn let_clock_go(&mut self, until: Time, hold: Time) -> Result<(Time, bool)> {
        if self.standing {
            self.settle()?;
        }
        let paced = self.paced(hold);
        let (block, offset) = self.split(until);
        // A fault in mid-run concerns a few stations, and waking the rest would cost as much as their run.
        let is_quiet = self.clock == Clock::Virtual
            && self.pace.is_none()
            && matches!(hold, Time::At { slot, .. } if slot < self.timing.cutoff_slot);
        self.air.ask(|control| match is_quiet {
            true => control.hold_quietly_at(hold),
            false => control.hold_at(paced),
        })?;
        let mut reached = self.air.ask(|control| control.wait_until(block, TICK))?;
        let status = self.air.ask(Control::status)?;
        self.note_exits(&status.absent);
        self.timing = status.timing.as_ref().unwrap_or(&self.timing).clone();
        if self.clock == Clock::Real {
            self.watch_deadline(&status);
            self.watch_lateness(&status);
            if reached && status.time == block {
                let due = announced(&status) + offset;
                let left = due.duration_since(SystemTime::now()).unwrap_or_default();
                sleep(left.min(TICK));
                reached = left <= TICK;
            }
        }
        self.note_frozen(&[status.absent, status.unresponsive].concat());
        self.standing = reached && until == hold;
        self.quiet_hold = Some(hold).filter(|_| is_quiet && self.standing);
        Ok((status.time, reached))
    }

    /// Has `stations` act on the time at which the clock stands, before anything is done to them.
    pub(super) fn catch_up(&mut self, stations: &[StationId]) -> Result<()> {
        if let Some(hold) = self.quiet_hold {
            self.air.ask(|it| it.confirm(stations))?;
            while !self.air.ask(|it| it.wait_until(hold, TICK))?
                && !self.stop.load(Ordering::Relaxed)
            {}
        }
        Ok(())
    }

    /// Waits until the stations that have just been started or woken are on the air, or stopped.
    pub(super) fn settle(&mut self) -> Result<()> {
        let started = Instant::now();
        self.turned_away = TurnedAway::default();
        while !self.try_settle(started)? {
            if self.stop.load(Ordering::Relaxed) && started.elapsed() > LAST_CALL {
                self.starting.clear();
            }
        }
        Ok(())
    }

    /// Waits a moment of [`Self::settle`], which began at `started`. Returns whether that is over.
    pub(super) fn try_settle(&mut self, started: Instant) -> Result<bool> {
        let starting = Vec::from_iter(self.starting.iter().copied());
        if starting.is_empty() || self.air.ask(|it| it.wait_attached(&starting, TICK))? {
            self.starting.clear();
            return Ok(true);
        }
        self.note_exits(&starting);
        if started.elapsed() < FIRST_LOOK {
            return Ok(false);
        }
        let status = self.air.ask(Control::status)?;
        let mut missing = [status.absent, status.unresponsive].concat();
        self.note_frozen(&missing);
        self.starting.retain(|id| !self.frozen.contains(id));
        missing.retain(|id| self.starting.contains(id));
        if status.attached > 0 && self.turned_away.is_final(&missing, &status.refusals) {
            // It may have missed an epoch. Only an operator or a later run can change that.
            for id in &missing {
                self.starting.remove(id);
                let refusal = status.refusals.iter().rfind(|it| it.station == Some(*id));
                let reason = refusal.map_or("see its log", |it| &it.reason);
                self.warnings.push(format!(
                    "the runs go on without station {id}, which the channel refuses: {reason}"
                ));
            }
        } else if started.elapsed() > PATIENCE {
            let reason = status
                .refusals
                .last()
                .map_or("see their logs", |it| &it.reason);
            bail!("stations {missing:?} have not reached the channel: {reason}");
        }
        Ok(false)
    }

    /// Brings the clock to a stand wherever it is.
    pub(super) fn stand(&mut self) -> Result<()> {
        self.quiet_hold = None;
        self.air.ask(|it| it.hold_at(Time::BeforeFirstRun))?;
        let asked = Instant::now();
        while !self.air.ask(Control::status)?.held {
            ensure!(
                asked.elapsed() < PATIENCE,
                "the channel's clock does not stop"
            );
            sleep(TICK);
        }
        Ok(())
    }

    /// How far a paced clock may have gone by now, up to `hold`.
    fn paced(&mut self, hold: Time) -> Time {
        let (Some(pace), Some(run)) = (self.pace, hold.run()) else {
            return hold;
        };
        let since = self.run_started.filter(|&(started, _)| started == run);
        let (_, since) = *self
            .run_started
            .insert(since.unwrap_or((run, Instant::now())));
        let share = since.elapsed().as_secs_f64() / pace;
        let run_ns = self.timing.ns_at(self.timing.slots_per_run);
        let slot = self.timing.slot_at((share * run_ns as f64) as u64);
        hold.min(self.split(Time::At { run, slot }).0)
    }

    /// The start of the block that holds `time`, and how long ago that was.
    fn split(&self, time: Time) -> (Time, Duration) {
        let Time::At { run, slot: later } = time else {
            return (time, Duration::ZERO);
        };
        let slot = (self.timing.block_at(later)).map_or(later, |block| block.first_slot);
        (Time::At { run, slot }, self.length(slot..later))
    }

    fn length(&self, slots: Range<Slot>) -> Duration {
        Duration::from_nanos(self.timing.ns_at(slots.end) - self.timing.ns_at(slots.start))
    }

    fn watch_lateness(&mut self, status: &ChannelStatus) {
        let now = (status.counts.late_frames, status.time.run());
        let (frames, run) = self.lateness_told;
        if now.0 > frames && now.1 != run {
            self.warnings
                .push(status.counts.lateness(now.1.unwrap_or(0)));
            self.lateness_told = now;
        }
        self.lateness_told.0 = now.0;
    }

    fn watch_deadline(&mut self, status: &ChannelStatus) {
        // The first reading of a run can come before the clock has started to move.
        let Time::At {
            run,
            slot: slot @ 1..,
        } = status.time
        else {
            return;
        };
        let left = self.length(slot..self.timing.slots_per_run);
        let due = announced(status) + left;
        let lead =
            WAITERS_LEAD.max(self.length(self.timing.cutoff_slot..self.timing.slots_per_run));
        if let Some(waiters) = &mut self.waiters {
            waiters.due = waiters.due.min(due);
        } else if !left.is_zero() && left <= lead {
            let clients = self.stations.up().into_iter().map(|id| self.client(id));
            self.waiters = Some(Waiters::start(run, clients.collect(), due));
        }
    }
}

fn announced(status: &ChannelStatus) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros(status.time_unix_us)
}
