//! Which of a radio's readings a station believes, and what it may do under them.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use quiet_mesh_core::{
    Block, ClockProof, ClockStep, MAX_RUN_JUMP, RUNS_OF_PROOF, Run, Slot, Time, Timing,
};
use quiet_mesh_radio::modem::unix_second;
use rustix::time::{ClockId, clock_gettime};

use super::lead::Lead;

/// A step forward is doubted unless time has passed to match. Where the station cannot tell, as
/// after a restart, it follows this many runs. At the usual period that is just under a week, so a
/// wrong week number from GPS is caught. A rover that [is cued](Calendar::is_cued) follows any.
const FOLLOWED_STEP: Run = 1000;

/// A real clock may get this far ahead of the computer's.
const TOLERANCE_NS: i128 = 2_000_000_000;

pub(super) const BEHIND: &str = "the clock is behind what the station has seen";

/// Why a reading is not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum BadReading {
    #[error("{BEHIND}, which is run {0}")]
    Behind(Run),
    #[error(
        "the clock has leapt to run {0}, and is not believed until it has kept time from there"
    )]
    Doubted(Run),
    #[error("the clock reads run {0}, which is too far ahead to be right")]
    Absurd(Run),
    #[error("the clock gave a time that starts no block")]
    Misaligned,
}

/// What a reading is held against.
#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// The computer's own clock, which counts its sleep too.
    uptime: Duration,
    /// A virtual clock may run at any speed while it is not heard.
    is_virtual: bool,
    /// The line may have held every reading up for this long.
    delay: Duration,
    /// It owes an answer, so it may have become slower since.
    owes_answer: bool,
}

impl Pace {
    pub fn now(is_virtual: bool) -> Self {
        let uptime = clock_gettime(ClockId::Boottime)
            .try_into()
            .unwrap_or_default();
        Pace {
            uptime,
            is_virtual,
            ..Pace::default()
        }
    }

    pub fn delayed(self, delay: Duration, owes_answer: bool) -> Self {
        Pace {
            delay,
            owes_answer,
            ..self
        }
    }

    fn ns(self) -> i128 {
        self.uptime.as_nanos() as i128
    }
}

/// When an epoch's runs are.
#[derive(Clone, PartialEq)]
pub(super) struct Calendar {
    pub timing: Timing,
    pub shift_ns: i64,
    /// Whether the station speaks only where it is invited, as it never is on a wrong clock.
    pub is_cued: bool,
}

impl Calendar {
    fn ns_at(&self, run: Run, slot: Slot) -> i128 {
        let start = i128::from(run) * i128::from(self.timing.period_ns);
        i128::from(self.shift_ns) + start + i128::from(self.timing.ns_at(slot))
    }

    fn gps_start(&self, run: Run) -> Option<Timestamp> {
        let since = SignedDuration::from_nanos(self.ns_at(run, 0).try_into().ok()?);
        Timestamp::new(unix_second(since.as_secs())?, since.subsec_nanos()).ok()
    }
}

/// A reading that is believed.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub time: Time,
    /// The clock is sure to have reached this run, so the keys before it may be erased.
    pub sure_run: Run,
    /// A long step, until the clock is proven.
    pub unproven: Option<ClockStep>,
    pub start: Option<RunStart>,
}

/// When a run started, by the computer's clock.
#[derive(Clone, Copy)]
pub(crate) struct RunStart {
    pub run: Run,
    pub at: Timestamp,
    /// Otherwise it rests on one reading, which may have been late.
    pub is_timed: bool,
    /// When the computer had booted, by its clock as `at` was taken. Only a step of the clock moves that.
    booted_at: Timestamp,
    /// The same by its number, if its radio keeps GPS time.
    pub(super) by_number: Option<Timestamp>,
}

impl RunStart {
    pub fn new(run: Run, at: Timestamp, is_timed: bool) -> Self {
        let booted_at = booted_at();
        RunStart {
            run,
            at,
            is_timed,
            booted_at,
            by_number: None,
        }
    }

    /// [`Self::at`] by the clock as it is set now. Steps count in whole seconds, so that the time between two
    /// readings does not pass for one.
    pub fn by_present_clock(&self) -> Timestamp {
        let step = booted_at().duration_since(self.booted_at).as_secs_f64();
        self.at + SignedDuration::from_secs(step.round() as i64)
    }

    /// How long ago it was.
    pub fn age(&self) -> Option<Duration> {
        Timestamp::now()
            .duration_since(self.by_present_clock())
            .try_into()
            .ok()
    }
}

fn booted_at() -> Timestamp {
    Timestamp::now() - Pace::now(false).uptime
}

pub(super) struct Timekeeper {
    calendar: Calendar,
    latest: Time,
    /// Whether the radio's last reading was `latest`.
    is_current: bool,
    /// What a real clock is held against.
    lead: Option<Lead>,
    /// The uptime at a virtual clock's last reading, unless it has gone unheard since.
    heard_at: Option<Duration>,
    /// The first and the last run of a series of doubted readings.
    doubted: Option<(Run, Run)>,
    proof: ClockProof,
    /// Frames before this slot of the current block are not built again.
    next_frame: Slot,
}

impl Timekeeper {
    /// The clock is known to have reached `sure_run`.
    pub fn new(calendar: Calendar, latest: Time, sure_run: Run) -> Self {
        Timekeeper {
            calendar,
            latest,
            is_current: false,
            lead: None,
            heard_at: None,
            doubted: None,
            proof: ClockProof::new(sure_run, latest.run()),
            next_frame: 0,
        }
    }

    /// The same for the next epoch, whose readings are held against this one's. Its keys are at
    /// `keys_run`, and what was believed of any later time must be proven again.
    pub fn succeed(&self, calendar: Calendar, latest: Time, keys_run: Run) -> Self {
        // A shorter period that begins late has had runs go by. A virtual clock skips them only if it is told.
        if self.lead.is_none() && keys_run > latest.next_run() {
            let reached = Time::At {
                run: keys_run,
                slot: 0,
            };
            return Timekeeper::new(calendar, reached, keys_run);
        }
        let mut fresh = Timekeeper::new(calendar.clone(), latest, self.sure_run().min(keys_run));
        fresh.proof.unproven = (fresh.proof.unproven).map(|it| self.proof.unproven.unwrap_or(it));
        let loosen = |lead: Lead| {
            // A radio may begin another calendar with no wait for its first run.
            let periods_ns = self.calendar.timing.period_ns + calendar.timing.period_ns;
            // It may also count on from a run that was believed, which a longer period has later.
            let seen = self.latest.run().filter(|&run| run >= keys_run);
            let later_ns = seen.map_or(0, |it| calendar.ns_at(it, 0) - self.calendar.ns_at(it, 0));
            lead.loosened(i128::from(periods_ns) + later_ns.max(0))
        };
        Timekeeper {
            lead: (self.lead).map(|it| {
                if calendar == self.calendar {
                    it
                } else {
                    loosen(it)
                }
            }),
            ..fresh
        }
    }

    /// [`ClockProof::resume`].
    pub fn resume_proof(&mut self, step: ClockStep) {
        self.proof.resume(step);
    }

    pub fn sure_run(&self) -> Run {
        self.proof.sure_run
    }

    /// [`Self::now`], with what follows from it.
    pub fn reading(&self) -> Option<Reading> {
        let time = self.now()?;
        Some(Reading {
            time,
            sure_run: self.proof.sure_run,
            unproven: self.proof.unproven,
            start: self.run_start(time, Pace::now(false)),
        })
    }

    fn run_start(&self, now: Time, pace: Pace) -> Option<RunStart> {
        let Time::At { run, slot } = now else {
            return None;
        };
        let timed = self.lead.and_then(|lead| lead.time(pace.ns()));
        // A virtual clock keeps no pace.
        let slot = if self.lead.is_some() { slot } else { 0 };
        let played_ns =
            timed.unwrap_or(self.calendar.ns_at(run, slot)) - self.calendar.ns_at(run, 0);
        let played = SignedDuration::from_nanos(played_ns.try_into().ok()?);
        let (at, is_timed) = (Timestamp::now().checked_sub(played).ok()?, timed.is_some());
        Some(RunStart {
            by_number: self.calendar.gps_start(run),
            ..RunStart::new(run, at, is_timed)
        })
    }

    pub fn latest(&self) -> Time {
        self.latest
    }

    /// The time, while the radio has a clock that is believed.
    pub fn now(&self) -> Option<Time> {
        self.is_current.then_some(self.latest)
    }

    pub fn lose_time(&mut self) {
        (self.is_current, self.heard_at) = (false, None);
    }

    /// Takes a reading. `keys_run` is the run that the station's keys are at.
    pub fn read(&mut self, now: Time, keys_run: Run, pace: Pace) -> Result<(), BadReading> {
        self.is_current = false;
        if now < self.latest {
            self.lead.iter_mut().for_each(Lead::forget_floor);
            return Err(BadReading::Behind(self.latest.run().unwrap_or(0)));
        }
        if let Time::At { run, slot } = now {
            if self
                .calendar
                .timing
                .block_at(slot)
                .map_or(self.calendar.timing.slots_per_run, |it| it.first_slot)
                != slot
            {
                return Err(BadReading::Misaligned);
            }
            self.check_step(run, slot, keys_run, pace)?;
        }
        if now > self.latest {
            self.next_frame = 0;
        }
        self.note_pace(now, keys_run, pace);
        (self.latest, self.is_current) = (now, true);
        Ok(())
    }

    /// Whether a block of `run` is still to come, and near enough for its keys to be derived.
    pub fn may_plan(&self, run: Run, block: u64) -> bool {
        let is_coming = |now: Time| {
            let slot = self.calendar.timing.block(block).first_slot;
            Time::At { run, slot } >= now && run <= now.next_run().saturating_add(FOLLOWED_STEP)
        };
        block < self.calendar.timing.blocks_per_run() && self.now().is_some_and(is_coming)
    }

    /// Whether a frame that was received in `slot` is news.
    pub fn may_hear(&self, slot: Slot) -> bool {
        let is_news = |it: Block| {
            (self.calendar.timing.heard_by(it.first_slot)..it.end_slot()).contains(&slot)
        };
        self.current_block().is_some_and(is_news)
    }

    /// Whether the frame of `slot` may be built. It says so once at most.
    pub fn take_slot(&mut self, slot: Slot) -> bool {
        let is_free = self.current_block().is_some_and(|it| {
            it.frame_len > 0 && (it.first_slot.max(self.next_frame)..it.end_slot()).contains(&slot)
        });
        if is_free {
            self.next_frame = slot + 1;
        }
        is_free
    }

    fn current_block(&self) -> Option<Block> {
        match self.now()? {
            Time::At { slot, .. } => self.calendar.timing.block_at(slot),
            Time::BeforeFirstRun => None,
        }
    }

    fn check_step(
        &mut self,
        run: Run,
        slot: Slot,
        keys_run: Run,
        pace: Pace,
    ) -> Result<(), BadReading> {
        // Runs have gone by while the clock was wrong.
        let (first, unseen) = match self.doubted.take() {
            Some((first, last)) if (last..=last + 1).contains(&run) => (first, 0),
            Some((first, last)) => (run, last - first + 1),
            None => (run, 0),
        };
        if run.saturating_sub(keys_run) > MAX_RUN_JUMP {
            return Err(BadReading::Absurd(run));
        }
        let step = run.saturating_sub(keys_run.max(self.latest.run().unwrap_or(0)));
        let period_ns = self.calendar.timing.period_ns;
        let is_in_pace = match pace.is_virtual {
            true => self.heard_at.map(|before| {
                let passed_ns = pace.uptime.saturating_sub(before).as_nanos() as u64;
                step <= passed_ns / period_ns + unseen + 1
            }),
            false => (self.lead)
                .map(|lead| self.calendar.ns_at(run, slot) <= lead.bound(pace.ns()) + TOLERANCE_NS),
        };
        if is_in_pace.unwrap_or(step <= FOLLOWED_STEP || self.calendar.is_cued) {
            self.proof
                .follow(self.latest.run(), run, is_in_pace.is_some());
        } else if run - first >= RUNS_OF_PROOF {
            (self.proof, self.lead) = (ClockProof::new(run, None), None);
        } else {
            self.doubted = Some((first, run));
            return Err(BadReading::Doubted(first));
        }
        Ok(())
    }

    /// The line has taken this long to answer.
    pub fn note_delay(&mut self, delay: Duration) {
        let delay_ns = self.allowance_ns(delay);
        self.lead.iter_mut().for_each(|it| it.allow_for(delay_ns));
    }

    /// To believe a longer step could cost more runs than to doubt it.
    fn allowance_ns(&self, delay: Duration) -> i128 {
        let most_ns = RUNS_OF_PROOF * self.calendar.timing.period_ns;
        delay.as_nanos().min(most_ns.into()) as i128
    }

    fn note_pace(&mut self, now: Time, keys_run: Run, pace: Pace) {
        let (calendar, uptime) = (&self.calendar, pace.ns());
        let delay_ns = self.allowance_ns(pace.delay);
        self.heard_at = pace.is_virtual.then_some(pace.uptime);
        match now {
            _ if pace.is_virtual => self.lead = None,
            Time::At { run, slot } if run >= keys_run => {
                // A reading stands until the next is due.
                let next = calendar.timing.block_at(slot).map(|it| it.end_slot());
                let bound = next.map_or(calendar.ns_at(run + 1, 0), |it| calendar.ns_at(run, it));
                let lead = self.lead.get_or_insert(Lead::new(bound + delay_ns, uptime));
                let delay_ns = (!pace.owes_answer).then_some(delay_ns);
                lead.note(calendar.ns_at(run, slot), delay_ns, uptime);
            }
            _ => {
                self.lead = Some(Lead::new(
                    calendar.ns_at(keys_run + 1, 0) + delay_ns,
                    uptime,
                ))
            }
        }
    }
}

#[test]
fn a_run_s_start_follows_a_step_of_the_computer_s_clock() {
    let (now, hour) = (Timestamp::now(), SignedDuration::from_hours(1));
    let mut start = RunStart::new(3, now + hour, true);
    start.booted_at += hour;
    assert!(start.by_present_clock().duration_since(now).abs() < hour / 60);
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::Class;
    use rand::prelude::*;

    use super::*;

    fn keeper_at(timing: Timing, latest: Time) -> Timekeeper {
        Timekeeper::new(
            Calendar {
                timing,
                shift_ns: 0,
                is_cued: false,
            },
            latest,
            0,
        )
    }

    /// A real clock with the usual period, whose readings arrive `late_s` after their time.
    struct Real(Timekeeper);

    impl Real {
        /// It has read all of run 0 on time.
        fn after_run_0() -> Self {
            let timing = Timing::of(&Class::new(3, 1, 2, 3));
            let mut clock = Real(keeper_at(timing.clone(), Time::BeforeFirstRun));
            let starts = (0..timing.blocks_per_run()).map(|it| timing.block(it).first_slot);
            for slot in starts.chain([timing.slots_per_run]) {
                assert!(clock.read(0, slot, 0));
            }
            clock
        }

        fn pace(&self, run: Run, slot: Slot, late_s: i64) -> Pace {
            let ns = self.0.calendar.ns_at(run, slot) as i64 + (late_s + 5000) * 1_000_000_000;
            Pace {
                uptime: Duration::from_nanos(ns as u64),
                ..Pace::default()
            }
        }

        fn read(&mut self, run: Run, slot: Slot, late_s: i64) -> bool {
            let pace = self.pace(run, slot, late_s);
            self.0.read(Time::At { run, slot }, 0, pace).is_ok()
        }
    }

    #[test]
    fn a_step_of_one_run_or_less_is_doubted_and_small_ones_do_not_add_up() {
        let deadline = Real::after_run_0().0.calendar.timing.slots_per_run;
        for slot in [0, deadline] {
            assert!(!Real::after_run_0().read(1, slot, -590));
            assert!(Real::after_run_0().read(1, slot, -1));
        }
        // As when a cold receiver has the leap seconds wrong.
        assert!(!Real::after_run_0().read(1, 0, -3));
        let mut clock = Real::after_run_0();
        let believed =
            [1, 2].map(|run| [0, deadline].map(|it| clock.read(run, it, -2 * run as i64)));
        assert_eq!(believed, [[true; 2], [false; 2]]);
    }

    #[test]
    fn a_reading_that_waited_through_a_pause_spoils_neither_the_next_nor_the_start_of_its_run() {
        let mut clock = Real::after_run_0();
        assert!(clock.read(1, 0, 1900));
        let start = (clock.0).run_start(Time::At { run: 1, slot: 0 }, clock.pace(1, 0, 1900));
        let ago = Timestamp::now().duration_since(start.unwrap().at).as_secs();
        assert!((1899..1960).contains(&ago), "{ago}");
        assert!(clock.read(4, clock.0.calendar.timing.slots_per_run, 99));
        assert_eq!(clock.0.sure_run(), 4);
    }

    #[test]
    fn readings_that_all_waited_as_long_do_not_make_a_timely_one_a_leap() {
        let mut clock = Real::after_run_0();
        let deadline = clock.0.calendar.timing.slots_per_run;
        for (run, slot) in [(1, 0), (1, deadline), (2, 0), (2, deadline)] {
            assert!(clock.read(run, slot, 200));
        }
        assert!(!clock.read(3, 0, -200));
        assert!(clock.read(3, 0, 0));
        assert_eq!(clock.0.sure_run(), 3);
    }

    #[test]
    fn a_timely_reading_is_believed_after_ones_that_were_as_late_as_the_line_was_slow() {
        let is_believed_after = |late_s, delay_s| {
            let mut class = Class::new(3, 1, 2, 3);
            class.period_s = 8;
            let mut clock = Real(keeper_at(Timing::of(&class), Time::BeforeFirstRun));
            let deadline = clock.0.calendar.timing.slots_per_run;
            for (run, slot) in [(0, 0), (0, deadline), (1, 0), (1, deadline)] {
                let pace =
                    (clock.pace(run, slot, late_s)).delayed(Duration::from_secs(delay_s), false);
                assert!(clock.0.read(Time::At { run, slot }, 0, pace).is_ok());
            }
            clock.read(2 + late_s as Run / 8, 0, 0)
        };
        for (late_s, delay_s) in [(1, 0), (3, 3), (15, 15)] {
            assert!(is_believed_after(late_s, delay_s), "{late_s} s");
        }
        // These are steps of the clock.
        for (late_s, delay_s) in [(3, 0), (6, 3), (20, 1000)] {
            assert!(!is_believed_after(late_s, delay_s), "{late_s} s");
        }
    }

    #[test]
    fn late_readings_since_the_start_are_told_from_a_step_by_timing_the_line() {
        let is_believed_after = |late_s, answer_s: Option<u64>| {
            let mut class = Class::new(3, 1, 2, 3);
            class.period_s = 8;
            let mut clock = Real(keeper_at(Timing::of(&class), Time::BeforeFirstRun));
            let deadline = clock.0.calendar.timing.slots_per_run;
            let delay = Duration::from_secs(answer_s.unwrap_or(0));
            assert!(clock.read(0, 0, late_s));
            answer_s.inspect(|_| clock.0.note_delay(delay));
            for (run, slot) in [(0, deadline), (1, 0), (1, deadline)] {
                let pace = clock
                    .pace(run, slot, late_s)
                    .delayed(delay, answer_s.is_none());
                assert!(clock.0.read(Time::At { run, slot }, 0, pace).is_ok());
            }
            clock.read(2, 0, 0)
        };
        assert!(is_believed_after(1, Some(0)));
        assert!(is_believed_after(3, Some(3)), "a right clock is doubted");
        assert!(!is_believed_after(3, Some(0)), "a step is believed");
    }

    #[test]
    fn a_clock_that_was_ahead_and_has_stepped_back_is_doubted_if_it_leaps_again() {
        let mut clock = Real::after_run_0();
        let deadline = clock.0.calendar.timing.slots_per_run;
        assert!(!clock.read(0, 0, 500));
        for (run, slot) in [(1, 0), (1, deadline), (2, 0), (2, deadline)] {
            assert!(clock.read(run, slot, 500));
        }
        assert!(!clock.read(3, 0, 0));
    }

    #[test]
    fn a_new_epoch_holds_its_first_reading_against_the_old_one() {
        let old = Real::after_run_0().0;
        let latest = Time::At { run: 0, slot: 0 };
        let mut clock = Real(old.succeed(old.calendar.clone(), latest, 0));
        assert!(!clock.read(900, 0, -899 * 600));
        assert!(clock.read(1, 0, 0));
    }

    #[test]
    fn a_longer_period_goes_on_from_a_run_that_was_believed_under_the_shorter() {
        for (run, is_believed) in [(9, true), (12, false)] {
            let mut old = Real::after_run_0();
            assert!(old.read(8, 0, 0));
            let (mut longer, pace) = (old.0.calendar.clone(), old.pace(8, 0, 1));
            longer.shift_ns -= 3 * longer.timing.period_ns as i64;
            longer.timing.period_ns *= 4;
            let mut keeper = old.0.succeed(longer, Time::At { run: 0, slot: 0 }, 1);
            let read = keeper.read(Time::At { run, slot: 0 }, 1, pace);
            assert_eq!(read.is_ok(), is_believed, "run {run}");
        }
    }

    #[test]
    fn a_step_is_followed_only_if_time_has_passed_to_match() {
        let timing = Timing::of(&Class::new(3, 1, 2, 3));
        let mut keeper = keeper_at(timing.clone(), Time::BeforeFirstRun);
        // The run that the clock reads, how many periods have really passed, and the verdict.
        #[rustfmt::skip]
        let readings = [
            (2, 2, true), (23, 3, false), (4, 4, true), (40, 40, true),
            (42, 40, false), (43, 41, false), (44, 42, true),
        ];
        for (run, periods, is_believed) in readings {
            let uptime = Duration::from_nanos(periods * timing.period_ns);
            let pace = Pace {
                uptime,
                ..Pace::default()
            };
            keeper.lose_time();
            let read = keeper.read(Time::At { run, slot: 0 }, 0, pace);
            assert_eq!(read.is_ok(), is_believed, "run {run}");
        }
    }

    #[test]
    fn no_radio_can_turn_time_back_or_have_a_frame_built_twice() {
        let timing = Timing::of(&Class::new(3, 1, 2, 3));
        let (blocks, block_slots) = (timing.blocks_per_run(), timing.block_slots);
        let mut frames = 0;
        for seed in 0..2000 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (mut now, mut last_frame) = (Time::At { run: 1, slot: 0 }, None);
            let mut keeper = keeper_at(timing.clone(), now);
            for _ in 0..60 {
                let block = [0, 1, blocks - 1, blocks, blocks + 1][rng.random_range(0..5)];
                let run = rng.random_range(0..4);
                let slot = block * block_slots + rng.random_range(0..3);
                let time = Time::At { run, slot };
                if rng.random_ratio(1, 5) && keeper.read(time, 0, Pace::default()).is_ok() {
                    assert!(time >= now && slot == block * block_slots && block <= blocks);
                    now = time;
                } else if keeper.take_slot(slot) {
                    let run = now.run().unwrap();
                    let (frame, slot) = (Some(Time::At { run, slot }), block * block_slots);
                    assert!(last_frame < frame && now == Time::At { run, slot } && block < blocks);
                    (last_frame, frames) = (frame, frames + 1);
                }
                assert!(!keeper.may_plan(run, block) || block < blocks && time >= now);
            }
        }
        assert!(frames > 500, "{frames}");
    }
}
