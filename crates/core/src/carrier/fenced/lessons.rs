//! Which missed decision a relay sends, in a turn that the gathering can spare.
//!
//! A rover asks its listeners for those that it lacks. A relay says in the roll call which it holds,
//! so a decision also passes along the fence, to those that a break kept from it.

use alloc::vec::Vec;

use super::frames::Load;
use super::library::{Label, Library, Recent};
use crate::Run;
use crate::wire::blob::{Blob, GENERATION};
use crate::wire::mix::mix;

/// How many times over a decision is sent in one run, if there are turns for that.
const LAPS: usize = 2;

#[derive(Clone, Default)]
pub(super) struct Lessons {
    /// Those that rovers in the relay's cell lack, and those that relays in its range do.
    pub asked: Recent,
    pub lacked: Recent,
    /// The frames that each has had in this run, from the latest.
    sent: [usize; Recent::BITS as usize],
}

/// A decision that is due.
pub(super) struct Lesson<'a> {
    age: usize,
    label: Label,
    blob: &'a Blob,
    /// Whether a rover waits for its first lap.
    pub is_awaited: bool,
}

impl Lessons {
    /// One decision is finished before the next is begun, since a part of each is of no use. The
    /// oldest is forgotten first, so it goes first, unless it takes more than the `turns` of one run.
    pub fn next<'a>(&self, run: Run, library: &'a Library, turns: usize) -> Option<Lesson<'a>> {
        let has = |set: Recent, age: usize| set >> age & 1 == 1;
        let ages = (0..self.sent.len()).filter(|&age| has(self.asked | self.lacked, age));
        let due = ages.filter_map(|age| {
            let label = Label::Decision(run.checked_sub(1 + age as Run)?);
            let blob = library.get(label)?;
            // A random sum or two are no news.
            let rows = blob.rows().count();
            let lap = self.sent[age].checked_div(rows + rows.saturating_sub(1).min(2))?;
            let is_long = blob.pieces() > turns;
            let place = if is_long { age } else { self.sent.len() - age };
            let is_awaited = lap == 0 && has(self.asked, age);
            let lesson = Lesson {
                age,
                label,
                blob,
                is_awaited,
            };
            (lap < LAPS).then_some(((lap, !is_awaited, is_long, place), lesson))
        });
        due.min_by_key(|it| it.0).map(|it| it.1)
    }

    pub fn note_sent(&mut self, lesson: &Lesson) {
        self.sent[lesson.age] += 1;
    }
}

impl Lesson<'_> {
    /// A random sum, since the relay does not know which pieces are missing.
    pub fn load(&self, draw: u64) -> Option<Load> {
        let rows = Vec::from_iter(self.blob.rows());
        let generation = rows[mix(draw, 0) as usize % rows.len()] / GENERATION;
        Some(Load::Share(self.label, self.blob.share(generation, draw)?))
    }
}
