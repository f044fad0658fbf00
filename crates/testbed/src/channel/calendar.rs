use std::ops::Range;
use std::time::Duration;

use quiet_mesh_core::{Block, Run, Slot, Time, Timing};
use quiet_mesh_radio::PublicFleet;

/// A block's number, counted through all runs.
pub(crate) type Serial = u64;

/// The readings of one fleet's clock: each block's start, and each deadline. It has the timing,
/// and the air time at which run 0 starts.
#[derive(Clone, Debug)]
pub(crate) struct Calendar(pub Timing, Duration);

impl Calendar {
    /// Air time counts from the earliest shift that there is, so all of a fleet's epochs share it.
    pub fn of(fleet: &PublicFleet) -> Self {
        let first_start = Duration::from_nanos(fleet.shift_ns.abs_diff(i64::MIN));
        Calendar(fleet.timing.clone(), first_start)
    }

    /// The first reading at or after `time`, within its run.
    pub fn round_up(&self, time: Time) -> Time {
        let Time::At { run, slot } = time else {
            return time;
        };
        let slot = match self.0.block_at(slot) {
            Some(block) if block.first_slot == slot => slot,
            Some(block) => block.end_slot(),
            None => self.0.slots_per_run,
        };
        Time::At { run, slot }
    }

    /// The deadline of the run of `time`.
    pub fn deadline(&self, time: Time) -> Time {
        let slot = self.0.slots_per_run;
        time.run().map_or(time, |run| Time::At { run, slot })
    }

    /// The latest deadline that has passed at `time`.
    pub fn last_deadline(&self, time: Time) -> Time {
        let over = time
            .run()
            .and_then(|run| run.checked_sub((!self.is_idle(time)).into()));
        over.map_or(Time::BeforeFirstRun, |run| {
            self.deadline(Time::At { run, slot: 0 })
        })
    }

    /// The reading `blocks` after `time`, or its run's deadline if that is sooner.
    pub fn later(&self, time: Time, blocks: u64) -> Time {
        self.deadline(time)
            .min(self.start(self.serial(time) + blocks))
    }

    /// The reading after `time`.
    pub fn next(&self, time: Time) -> Time {
        match self.is_idle(time) {
            true => self.start(self.serial(time)),
            false => self.later(time, 1),
        }
    }

    /// Whether no run is under way.
    pub fn is_idle(&self, time: Time) -> bool {
        self.deadline(time) == time
    }

    /// The first block that starts at or after the reading `time`.
    pub fn serial(&self, time: Time) -> Serial {
        let Time::At { run, slot } = time else {
            return 0;
        };
        let blocks = self.0.blocks_per_run();
        run * blocks + self.0.block_at(slot).map_or(blocks, |block| block.index)
    }

    /// A block's run, and its place in that run.
    pub fn locate(&self, serial: Serial) -> (Run, Block) {
        let blocks = self.0.blocks_per_run();
        (serial / blocks, self.0.block(serial % blocks))
    }

    /// The reading at which a block starts.
    pub fn start(&self, serial: Serial) -> Time {
        let (run, Block { first_slot, .. }) = self.locate(serial);
        Time::At {
            run,
            slot: first_slot,
        }
    }

    /// The blocks whose plans a relay hands over with that of `serial`.
    pub fn pledge(&self, serial: Serial) -> Range<Serial> {
        let index = serial % self.0.blocks_per_run();
        let (first, blocks) = (serial - index, self.0.pledge(index));
        first + blocks.start..first + blocks.end
    }

    /// The first reading from `time` on that is within no pledge. The relays' pledges die with the
    /// channel, so going on within one would leave rovers to speak without cover.
    pub fn after_pledge(&self, time: Time) -> Time {
        let serial = self.serial(time);
        let earlier = serial - serial % self.0.blocks_per_run()..serial;
        let pledges = earlier
            .map(|it| self.pledge(it))
            .filter(|it| !it.is_empty());
        self.later(
            time,
            pledges.fold(serial, |end, it| end.max(it.end)) - serial,
        )
    }

    /// The time that a run leaves stations to save their outcomes.
    pub fn save_time(&self) -> Duration {
        let timing = &self.0;
        Duration::from_nanos(timing.ns_at(timing.slots_per_run) - timing.ns_at(timing.cutoff_slot))
    }

    /// The air time at which `time` comes.
    pub fn air_time(&self, time: Time) -> Duration {
        let (run, slot): (Run, Slot) = match time {
            Time::BeforeFirstRun => (0, 0),
            Time::At { run, slot } => (run, slot),
        };
        let run_start = u128::from(run) * u128::from(self.0.period_ns);
        self.1 + Duration::from_nanos_u128(run_start + u128::from(self.0.ns_at(slot)))
    }

    /// The latest reading that has come at `air`.
    pub fn reading_at(&self, air: Duration) -> Time {
        let Some(ns) = air.checked_sub(self.1).map(|it| it.as_nanos()) else {
            return Time::BeforeFirstRun;
        };
        let period = u128::from(self.0.period_ns);
        let slot = self.0.slot_at((ns % period) as u64);
        Time::At {
            run: (ns / period).try_into().unwrap_or(Run::MAX),
            slot: self.0.block_at(slot).map_or(slot, |it| it.first_slot),
        }
    }
}
