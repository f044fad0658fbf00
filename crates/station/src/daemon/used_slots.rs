//! Which slots a station must not use again, though its clock may offer them.

use std::mem::take;
use std::sync::Arc;

use quiet_mesh_core::{Run, Slot, Time, Timing};

use super::slot_note::{Found, Marks, SlotNote};
use crate::fleet::Identity;

/// How often a clock that waits has the note written in a run. Such a clock plays a run in seconds,
/// and a write for each block would add a tenth to its cost.
const CLAIMS_PER_RUN: u64 = 32;

/// How far this epoch's keys have been used, by this process and by those before it.
pub(super) struct UsedSlots {
    timing: Timing,
    marks: Marks,
    /// The part of the claim that may have been used.
    sealed_until: Time,
    /// Frames before this are filler, since they may have been sealed by an earlier start.
    filler_until: Time,
    note: Arc<SlotNote>,
    is_unnoted: bool,
}

impl UsedSlots {
    /// Reads the note of an epoch whose keys are at `keys_run`, and makes it this boot's. Only a
    /// station that `is_entering` the epoch may lack one: keys look the same before and in run 0.
    pub(super) fn open(identity: &Identity, keys_run: Run, is_entering: bool) -> Self {
        let timing = *identity.fleet.timing();
        let (note, found) = SlotNote::open(identity);
        let distrust = |marks: Marks| {
            let deadline = identity.deadline(keys_run.max(marks.seen.run().unwrap_or(0)));
            Marks {
                silent_until: deadline.max(marks.silent_until),
                // The next run may have begun while its keys were being synced.
                claimed_until: end_of_blocks(&timing, deadline, 1).max(marks.claimed_until),
                ..marks
            }
        };
        // A note that lags the keys was put back, or has lost writes with no reboot.
        let reaches_keys = |marks: Marks| {
            let noted = identity.begins().max(marks.seen).max(marks.claimed_until);
            noted.run().unwrap_or(0) >= keys_run
        };
        let marks = match found {
            Found::Current(marks) if reaches_keys(marks) => marks,
            Found::Nothing if is_entering && reaches_keys(Marks::UNUSED) => Marks::UNUSED,
            Found::Current(marks) | Found::FromEarlierBoot(marks) => distrust(marks),
            Found::Nothing | Found::Damaged => distrust(Marks::UNUSED),
        };
        note.begin(marks);
        UsedSlots {
            timing,
            marks,
            sealed_until: marks.claimed_until,
            filler_until: marks.claimed_until,
            note: Arc::new(note),
            is_unnoted: false,
        }
    }

    /// The latest reading that the station is known to have followed.
    pub(super) fn seen(&self) -> Time {
        self.marks.seen
    }

    /// The run that the station sits out at `now`, for not knowing how much of it was played.
    pub(super) fn sits_out(&self, now: Time) -> Option<Run> {
        let until = self.marks.silent_until;
        until.run().filter(|_| now < until)
    }

    pub(super) fn may_plan(&self, run: Run, block: u64) -> bool {
        let slot = self.timing.block(block).first_slot;
        Time::At { run, slot } >= self.marks.silent_until
    }

    pub(super) fn follow(&mut self, now: Time, clock_waits: bool) {
        let is_later = now > self.marks.seen;
        self.marks.seen = self.marks.seen.max(now);
        if clock_waits {
            return self.claim_current_block();
        }
        // No frame may wait for the note, so each block is claimed during the one before it.
        let mut until = end_of_blocks(&self.timing, now, 1);
        if until.run() == now.run() {
            until = end_of_blocks(&self.timing, until, 1);
        }
        self.is_unnoted |= is_later || until > self.marks.claimed_until;
        self.marks.claimed_until = self.marks.claimed_until.max(until);
    }

    /// Whether the frame for `slot` of the current block may be sealed, or must be filler.
    pub(super) fn may_seal(&mut self, slot: Slot) -> bool {
        let seen = self.marks.seen;
        let is_unused = (seen.run()).is_some_and(|run| Time::At { run, slot } >= self.filler_until);
        if is_unused {
            self.sealed_until = end_of_blocks(&self.timing, seen, 1);
            self.claim_current_block();
        }
        is_unused
    }

    /// Gives back what is claimed and not used, so that a restart loses nothing. Only a clock that
    /// waits lets it be claimed again in time.
    pub(super) fn settle(&mut self) {
        self.marks.claimed_until = self.sealed_until;
        self.is_unnoted = true;
    }

    pub(super) fn is_unnoted(&self) -> bool {
        self.is_unnoted
    }

    /// The note and what to write in it, if it is behind.
    pub(super) fn take_unnoted(&mut self) -> Option<(Arc<SlotNote>, Marks)> {
        take(&mut self.is_unnoted).then(|| (self.note.clone(), self.marks))
    }

    fn claim_current_block(&mut self) {
        let (timing, seen) = (&self.timing, self.marks.seen);
        if end_of_blocks(timing, seen, 1) > self.marks.claimed_until {
            let blocks = timing.blocks_per_run().div_ceil(CLAIMS_PER_RUN);
            self.marks.claimed_until = end_of_blocks(timing, seen, blocks);
            self.is_unnoted = true;
        }
    }
}

/// The end of the next `count` blocks from the reading `time`, or their run's deadline if sooner.
fn end_of_blocks(timing: &Timing, time: Time, count: u64) -> Time {
    let block = match time {
        Time::At { run, slot } => timing.block_at(slot).map(|block| (run, block.index)),
        Time::BeforeFirstRun => None,
    };
    let (run, first) = block.unwrap_or((time.next_run(), 0));
    let slot = (timing.block((first + count).min(timing.blocks_per_run()) - 1)).end_slot();
    Time::At { run, slot }
}
