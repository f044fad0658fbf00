//! Which missed decisions a station asks for, hands back and sends on.
//!
//! Each frame of a roll call tells a page of the decisions that its sender holds. A rover asks its
//! listeners for those that it lacks, and hands back those that they do. A relay also sends what its
//! neighbours lack, so a decision passes along the fence. The latest goes first: it is kept for so
//! long that the older ones can wait.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::ages::{Ages, PAGES, Page};
use super::frames::Load;
use super::library::{Label, Library};
use crate::Run;
use crate::fleet::timetable::ROLL_CALL_PERIODS;
use crate::wire::blob::GENERATION;
use crate::wire::mix::mix;

/// How many times over a decision is sent in one run, if there are turns for that.
const LAPS: usize = 2;

/// A run's first roll call tells the latest pages. The two after it tell the next run the rest.
const _: () = assert!(PAGES == 3 * ROLL_CALL_PERIODS);

/// What the relays in range have said that they hold, by the ages of one run.
#[derive(Clone, Copy, Default)]
pub(super) struct Shelves {
    /// The pages that a listener has told, and what some listener holds.
    told: Ages,
    held: Ages,
    /// What some relay lacks.
    lacked: Ages,
}

#[derive(Clone, Default)]
pub(super) struct Lessons {
    pub shelves: Shelves,
    /// Those that rovers in the relay's cell lack.
    pub asked: Ages,
    /// The frames that each has had in this run.
    sent: BTreeMap<Run, usize>,
}

/// A decision that is due.
pub(super) struct Lesson {
    pub run: Run,
    /// Whether a rover waits for its first lap.
    pub is_awaited: bool,
}

impl Shelves {
    pub fn hear(&mut self, page: usize, holds: Page, is_listener: bool) {
        self.lacked.0[page] |= !holds;
        if is_listener {
            self.told.0[page] = Page::MAX;
            self.held.0[page] |= holds;
        }
    }

    /// Those of `sought` that a listener has.
    pub fn offered(&self, sought: &Ages) -> Ages {
        self.held.combine(sought, |held, sought| held & sought)
    }

    /// Those of `own` that no listener has.
    pub fn wanted(&self, own: &Ages) -> Ages {
        let lacked = self.told.combine(&self.held, |told, held| told & !held);
        lacked.combine(own, |lacked, own| lacked & own)
    }
}

impl Lessons {
    pub fn new(shelves: Shelves) -> Self {
        Lessons {
            shelves,
            ..Lessons::default()
        }
    }

    /// One decision is finished before the next is begun, since a part of each is of no use.
    pub fn next(&self, now: Run, library: &Library) -> Option<Lesson> {
        let archive = &library.archive;
        let parts = Ages::of(now, library.partial_decisions());
        let sets = [
            (&self.asked, &archive.held, true),
            (&self.shelves.lacked, &archive.held, false),
            (&self.shelves.lacked, &parts, false),
        ];
        let mut turns = (0..LAPS).flat_map(|lap| sets.map(|set| (lap, set)));
        turns.find_map(|(lap, (due, own, is_asked))| {
            let mut runs = due.combine(own, |due, own| due & own).runs(now);
            let run = runs.find(|run| {
                // A random sum or two are no news.
                let rows = library.rows_of(Label::Decision(*run));
                let frames = rows + rows.saturating_sub(1).min(2);
                self.sent.get(run).unwrap_or(&0) < &((lap + 1) * frames)
            })?;
            let is_awaited = is_asked && lap == 0;
            Some(Lesson { run, is_awaited })
        })
    }

    pub fn note_sent(&mut self, lesson: &Lesson) {
        *self.sent.entry(lesson.run).or_default() += 1;
    }
}

impl Lesson {
    /// A random sum, since the relay does not know which pieces are missing.
    pub fn load(&self, library: &Library, draw: u64) -> Option<Load> {
        let label = Label::Decision(self.run);
        let blob = library.get(label)?;
        let rows = Vec::from_iter(blob.rows());
        let generation = rows[mix(draw, 0) as usize % rows.len()] / GENERATION;
        Some(Load::Share(label, blob.share(generation, draw)?))
    }
}
