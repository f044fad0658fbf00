//! Holds frames to the radio's turnaround on the real clock.
//!
//! A station has that long from its slot's start, or from the question if the channel was behind.
//! Filler then goes out in the same slot, so the posts hear the same.

use std::mem::take;
use std::time::{Duration, Instant};

use quiet_mesh_core::{StationId, Timing};
use quiet_mesh_radio::control::{Clock, LateFrames};
use quiet_mesh_radio::wire::{self, WireError};

use super::Conductor;
use crate::channel::calendar::Calendar;
use crate::channel::endpoints::{FrameRef, Owed, Presence};

/// A process that sleeps cannot be woken and answer much sooner.
const LEAST_TURNAROUND: Duration = Duration::from_micros(500);

impl Conductor {
    /// Whether a station's late frames are dropped. By default they are if it could be in time.
    pub(super) fn is_strict(&self, timing: &Timing, is_on_this_machine: bool) -> bool {
        let slots = timing.phases().filter(|it| it.frame_len > 0);
        let least_ns = slots.map(|it| it.slot_ns * timing.turnaround_slots).min();
        let can_keep_up =
            is_on_this_machine && least_ns.map(Duration::from_nanos) >= Some(LEAST_TURNAROUND);
        self.clock == Clock::Real
            && (self.late_frames).map_or(can_keep_up, |it| it == LateFrames::Drop)
    }

    /// Sends filler for the frames whose time is up.
    pub(super) fn drop_late_frames(&mut self, calendar: &Calendar) {
        let mut speakers = take(&mut self.endpoints.speakers);
        speakers.retain(|&id| {
            for place in 0..self.endpoints[id].owed.len() {
                if let (Owed::Frame(Some(frame)), Some(asked)) = self.endpoints[id].owed[place] {
                    if !self.is_late(frame, Some(asked), self.endpoints.now, calendar) {
                        return true;
                    }
                    self.endpoints[id].owed[place].0 = Owed::Frame(None);
                    self.flow.fill(frame, Presence::Late);
                }
            }
            false
        });
        self.endpoints.speakers = speakers;
    }

    /// Takes the answer to a station's oldest question, which was for `frame`.
    pub(super) fn take_frame(
        &mut self,
        id: StationId,
        frame: FrameRef,
        bytes: Option<&[u8]>,
        calendar: &Calendar,
    ) -> Result<(), WireError> {
        if bytes.is_some_and(|it| it.len() != self.flow.locate(frame).1.frame_len) {
            return Err(WireError::Invalid("a frame of the wrong length"));
        }
        let (endpoint, is_strict) = (&self.endpoints[id], self.endpoints[id].is_strict);
        // The channel may have been too busy to read it.
        let ago = |at| Instant::now().checked_sub(wire::uptime().checked_sub(at)?);
        let built =
            (endpoint.pid.and(endpoint.built_at).and_then(ago)).unwrap_or(self.endpoints.now);
        if is_strict && self.is_late(frame, endpoint.owes_since(), built, calendar) {
            self.flow.fill(frame, Presence::Late);
            return Ok(());
        }
        let (lag, is_behind) = (
            self.lag(frame, built, calendar),
            self.is_late(frame, None, built, calendar),
        );
        let counts = &mut self.flow.counts;
        counts.slowest_frame_us = counts.slowest_frame_us.max(lag.as_micros() as u64);
        counts.delayed_frames += u64::from(is_behind && is_strict);
        counts.late_frames += u64::from(is_behind && !is_strict);
        self.flow.carry(frame, bytes);
        Ok(())
    }

    /// Whether a turnaround has passed by `now` since its slot began, and since it was `asked` for.
    fn is_late(
        &self,
        frame: FrameRef,
        asked: Option<Instant>,
        now: Instant,
        calendar: &Calendar,
    ) -> bool {
        let turnaround_ns = calendar.0.turnaround_slots * self.flow.locate(frame).1.slot_ns;
        let waited = asked.map_or(Duration::MAX, |it| now - it);
        self.lag(frame, now, calendar).min(waited) > Duration::from_nanos(turnaround_ns)
    }

    /// How long before `now` its slot began, if the real clock runs.
    fn lag(&self, frame: FrameRef, now: Instant, calendar: &Calendar) -> Duration {
        let air = self.pace.air_at(self.endpoints.now).unwrap_or_default();
        (air + (now - self.endpoints.now)).saturating_sub(
            calendar.air_time(self.flow.locate(frame).0) + (self.endpoints.now - now),
        )
    }
}
