//! Which of a radio's readings a station believes, and what it may do under them.

use std::time::Duration;

use quiet_mesh_core::{Block, MAX_RUN_JUMP, Run, Slot, Time, Timing};
use rustix::time::{ClockId, clock_gettime};

/// A step forward erases the keys of every run before, so it is doubted unless time has passed to
/// match. Where the station cannot tell, as after a restart, it trusts this many runs. At the usual
/// period that is just under a week, so a wrong week number from GPS is caught.
const TRUSTED_STEP: Run = 1000;

/// A doubted clock is believed once it has counted on through this many starts of a run.
const RUNS_OF_PROOF: Run = 2;

/// Why a reading is not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum BadReading {
    #[error("the clock is behind what the station has seen, which is run {0}")]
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
}

impl Pace {
    pub fn now(is_virtual: bool) -> Self {
        let uptime = clock_gettime(ClockId::Boottime)
            .try_into()
            .unwrap_or_default();
        Pace { uptime, is_virtual }
    }
}

pub(super) struct Timekeeper {
    timing: Timing,
    latest: Time,
    /// Whether the radio's last reading was `latest`.
    is_current: bool,
    /// The pace at `latest`, unless any time may have passed since.
    pace: Option<Pace>,
    /// The first and the last run of a series of doubted readings.
    doubted: Option<(Run, Run)>,
    /// Frames before this slot of the current block are not built again.
    next_frame: Slot,
}

impl Timekeeper {
    pub fn new(timing: Timing, latest: Time) -> Self {
        Timekeeper {
            timing,
            latest,
            is_current: false,
            pace: None,
            doubted: None,
            next_frame: 0,
        }
    }

    pub fn latest(&self) -> Time {
        self.latest
    }

    /// The time, while the radio has a clock that is believed.
    pub fn now(&self) -> Option<Time> {
        self.is_current.then_some(self.latest)
    }

    pub fn lose_time(&mut self) {
        self.is_current = false;
        self.pace.take_if(|pace| pace.is_virtual);
    }

    /// Takes a reading. `keys_run` is the run that the station's keys are at.
    pub fn read(&mut self, now: Time, keys_run: Run, pace: Pace) -> Result<(), BadReading> {
        self.is_current = false;
        if now < self.latest {
            return Err(BadReading::Behind(self.latest.run().unwrap_or(0)));
        }
        if let Time::At { run, slot } = now {
            if self
                .timing
                .block_at(slot)
                .map_or(self.timing.slots_per_run, |it| it.first_slot)
                != slot
            {
                return Err(BadReading::Misaligned);
            }
            self.check_step(run, keys_run, pace)?;
        }
        if now > self.latest {
            self.next_frame = 0;
        }
        (self.latest, self.is_current, self.pace) = (now, true, Some(pace));
        Ok(())
    }

    /// Whether a block of `run` is still to come, and near enough for its keys to be derived.
    pub fn may_plan(&self, run: Run, block: u64) -> bool {
        let is_coming = |now: Time| {
            let slot = self.timing.block(block).first_slot;
            Time::At { run, slot } >= now && run <= now.next_run().saturating_add(TRUSTED_STEP)
        };
        block < self.timing.blocks_per_run() && self.now().is_some_and(is_coming)
    }

    /// Whether a frame that was received in `slot` is news.
    pub fn may_hear(&self, slot: Slot) -> bool {
        let is_news =
            |it: Block| (self.timing.heard_by(it.first_slot)..it.end_slot()).contains(&slot);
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
            Time::At { slot, .. } => self.timing.block_at(slot),
            Time::BeforeFirstRun => None,
        }
    }

    fn check_step(&mut self, run: Run, keys_run: Run, pace: Pace) -> Result<(), BadReading> {
        // Runs have gone by while the clock was wrong.
        let (first, unseen) = match self.doubted.take() {
            Some((first, last)) if (last..=last + 1).contains(&run) => (first, 0),
            Some((first, last)) => (run, last - first + 1),
            None => (run, 0),
        };
        let trusted = self.pace.map_or(TRUSTED_STEP, |before| {
            let passed_ns = pace.uptime.saturating_sub(before.uptime).as_nanos() as u64;
            passed_ns / self.timing.period_ns + unseen + 1
        });
        let step = run.saturating_sub(keys_run.max(self.latest.run().unwrap_or(0)));
        if run.saturating_sub(keys_run) > MAX_RUN_JUMP {
            Err(BadReading::Absurd(run))
        } else if step > trusted && run - first < RUNS_OF_PROOF {
            self.doubted = Some((first, run));
            Err(BadReading::Doubted(first))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::Class;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_step_is_followed_only_if_time_has_passed_to_match() {
        let timing = Timing::of(&Class::new(3, 1, 2, 3));
        let mut keeper = Timekeeper::new(timing, Time::BeforeFirstRun);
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
                is_virtual: false,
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
            let mut keeper = Timekeeper::new(timing, now);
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
