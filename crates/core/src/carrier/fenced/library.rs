//! What a station keeps in memory from run to run: the newest book, and recent decisions.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::Serialize;

use crate::book::decision::PackedDecision;
use crate::book::{Book, Edition};
use crate::wire::blob::{Blob, Share};
use crate::{Decision, Fleet, LEARNABLE_RUNS, Run, StationId};

/// One bit for each of the runs before this one, from the latest.
pub(super) type Recent = u32;
const _: () = assert!(Recent::BITS as Run == LEARNABLE_RUNS);

/// Names something that travels in pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(super) enum Label {
    Book(Edition),
    Orders { bid: u32, from: StationId },
    Decision(Run),
}

#[derive(Clone)]
pub(super) struct Library {
    pub book: Arc<Book>,
    pub edition: Option<Edition>,
    /// Decisions, and any book that is on its way to the root. Pieces may take runs to arrive.
    blobs: BTreeMap<Label, Blob>,
    pub learned: Vec<(Run, Decision)>,
    piece_len: usize,
}

impl Library {
    pub fn new(fleet: &Fleet, piece_len: usize) -> Self {
        Library {
            book: Arc::new(Book::new(fleet)),
            edition: None,
            blobs: BTreeMap::new(),
            learned: Vec::new(),
            piece_len,
        }
    }

    /// Keeps the newer of `book` and its own.
    pub fn hold_book(&mut self, fleet: &Fleet, book: Arc<Book>) {
        if book.edition(fleet) >= self.edition {
            (self.edition, self.book) = (book.edition(fleet), book);
        }
    }

    pub fn start_run(&mut self, run: Run) {
        let newest = self.edition;
        self.blobs.retain(|label, _| match *label {
            Label::Book(of) => Some(of) > newest,
            Label::Orders { .. } => false,
            Label::Decision(of) => of + LEARNABLE_RUNS >= run,
        });
    }

    pub fn hold(&mut self, label: Label, value: &impl Serialize) {
        if let Some(blob) = Blob::pack(&label, value, self.piece_len) {
            self.blobs.insert(label, blob);
        }
    }

    /// Cuts the book into pieces, and returns their label.
    pub fn offer_book(&mut self, fleet: &Fleet) -> Option<Label> {
        let label = Label::Book(self.edition?);
        self.hold(label, &self.book.to_bytes(fleet));
        Some(label)
    }

    pub fn get(&self, label: Label) -> Option<&Blob> {
        self.blobs.get(&label)
    }

    /// The books of which it has some pieces.
    pub fn partial_books(&self) -> impl Iterator<Item = Label> {
        let labels = self.blobs.keys().copied();
        labels.filter(|it| matches!(it, Label::Book(_)))
    }

    /// The decisions that it holds, of the runs before `run`.
    pub fn recent(&self, run: Run) -> Recent {
        let ages = self.blobs.iter().filter_map(|(label, blob)| match *label {
            Label::Decision(of) if blob.is_whole() => run.checked_sub(of + 1),
            _ => None,
        });
        (ages.filter(|&age| age < LEARNABLE_RUNS)).fold(0, |all, age| all | 1 << age)
    }

    /// Hashes the book, and how much has arrived of each blob that a motion may need.
    pub fn fingerprint(&self, mut state: &mut dyn Hasher) {
        self.book.hash(&mut state);
        let blobs = self
            .blobs
            .iter()
            .filter(|it| !matches!(it.0, Label::Decision(_)));
        blobs.for_each(|(label, blob)| (label, blob.rows().count()).hash(&mut state));
    }

    /// Returns whether the share is news.
    pub fn add(&mut self, fleet: &Fleet, run: Run, label: Label, share: Share) -> bool {
        let is_past = |of| of < run;
        let is_kept = match label {
            Label::Book(of) => is_past(of.run) && Some(of) > self.edition,
            Label::Decision(of) => is_past(of) && of + LEARNABLE_RUNS >= run,
            Label::Orders { .. } => true,
        };
        if !is_kept {
            return false;
        }
        let blob = self.blobs.entry(label).or_default();
        if blob.is_whole() || !blob.add(share) {
            return false;
        }
        if blob.is_whole() && self.open(fleet, label).is_none() {
            self.blobs.remove(&label);
        }
        true
    }

    fn open(&mut self, fleet: &Fleet, label: Label) -> Option<()> {
        let blob = &self.blobs[&label];
        match label {
            Label::Book(_) => {
                let bytes: Vec<u8> = blob.unpack(&label)?;
                self.hold_book(fleet, Arc::new(Book::from_bytes(fleet, &bytes)?));
            }
            Label::Decision(run) => {
                let packed: PackedDecision = blob.unpack(&label)?;
                (self.learned).push((run, packed.unpack(fleet.class().stations)?));
            }
            Label::Orders { .. } => {}
        }
        Some(())
    }
}
