//! Which slots a station must not use again, though its clock may offer them.

use std::mem::take;
use std::sync::Arc;

use quiet_mesh_core::{Run, Slot, Time, Timing};

use super::slot_note::{Found, Marks, SlotNote};
use crate::fleet::Identity;

/// How far this epoch's keys have been used, by this process and by those before it.
pub(crate) struct UsedSlots {
    timing: Timing,
    marks: Marks,
    /// Frames before this are filler, since they may have been sealed for an earlier radio.
    filler_until: Time,
    note: Arc<SlotNote>,
    is_unnoted: bool,
}

impl UsedSlots {
    /// Reads the note of an epoch whose keys are at `keys_run`, and makes it this boot's.
    pub(super) fn open(identity: &Identity, keys_run: Run) -> Self {
        let timing = *identity.fleet.timing();
        let (note, found) = SlotNote::open(identity);
        let distrust = |marks: Marks| {
            let deadline = identity.deadline(keys_run.max(marks.seen.run().unwrap_or(0)));
            Marks {
                silent_until: deadline,
                // The next run may have begun while its keys were being synced.
                sealed_until: end_of_next_block(&timing, deadline),
                ..marks
            }
        };
        let are_keys_new = keys_run == identity.begins().run().unwrap_or(0);
        let marks = match found {
            Found::Current(marks) => marks,
            Found::Nothing if are_keys_new => Marks::UNUSED,
            Found::FromEarlierBoot(marks) => distrust(marks),
            Found::Nothing | Found::Damaged => distrust(Marks::UNUSED),
        };
        note.begin(marks);
        UsedSlots {
            timing,
            marks,
            filler_until: marks.sealed_until,
            note: Arc::new(note),
            is_unnoted: false,
        }
    }

    /// The latest reading that the station is known to have followed.
    pub(super) fn seen(&self) -> Time {
        self.marks.seen
    }

    /// The run that the station sits out at `now`, for not knowing how much of it was played.
    pub fn sits_out(&self, now: Time) -> Option<Run> {
        let until = self.marks.silent_until;
        until.run().filter(|_| now < until)
    }

    pub(super) fn may_plan(&self, run: Run, block: u64) -> bool {
        let slot = block * self.timing.block_slots;
        Time::At { run, slot } >= self.marks.silent_until
    }

    /// On a clock that does not wait, a frame cannot wait for the note. So the note claims each
    /// block while the one before it is played.
    pub(super) fn follow(&mut self, now: Time, clock_waits: bool) {
        self.is_unnoted |= now > self.marks.seen;
        self.marks.seen = self.marks.seen.max(now);
        if !clock_waits {
            let next = end_of_next_block(&self.timing, now);
            self.claim(match is_between_runs(&self.timing, now) {
                true => next,
                false => end_of_next_block(&self.timing, next),
            });
        }
    }

    /// Claims the current block for a frame in `slot`, unless that must be filler.
    pub(super) fn may_seal(&mut self, slot: Slot) -> bool {
        let seen = self.marks.seen;
        let is_unused = (seen.run()).is_some_and(|run| Time::At { run, slot } >= self.filler_until);
        if is_unused {
            self.claim(end_of_next_block(&self.timing, seen));
        }
        is_unused
    }

    /// A radio asks for no slot twice, but a new one does not know what the last one asked for.
    pub(super) fn change_radio(&mut self) {
        self.filler_until = self.marks.sealed_until;
    }

    pub(super) fn is_unnoted(&self) -> bool {
        self.is_unnoted
    }

    /// The note and what to write in it, if it is behind.
    pub(super) fn take_unnoted(&mut self) -> Option<(Arc<SlotNote>, Marks)> {
        take(&mut self.is_unnoted).then(|| (self.note.clone(), self.marks))
    }

    fn claim(&mut self, until: Time) {
        self.is_unnoted |= until > self.marks.sealed_until;
        self.marks.sealed_until = self.marks.sealed_until.max(until);
    }
}

fn is_between_runs(timing: &Timing, time: Time) -> bool {
    !matches!(time, Time::At { slot, .. } if slot < timing.slots_per_run)
}

/// The end of the first block that starts at or after the reading `time`.
fn end_of_next_block(timing: &Timing, time: Time) -> Time {
    let (run, start) = match time {
        Time::At { run, slot } if slot < timing.slots_per_run => (run, slot),
        _ => (time.next_run(), 0),
    };
    let slot = start + timing.block_slots;
    Time::At { run, slot }
}
