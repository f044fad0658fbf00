//! What a station keeps in memory from run to run: the newest book, and recent decisions.

use alloc::borrow::Cow;
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::Serialize;

use super::archive::Archive;
use crate::book::decision::PackedDecision;
use crate::book::{Book, Edition};
use crate::wire::blob::{Blob, Share};
use crate::{Decision, Fleet, KEPT_RUNS, Run, StationId};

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
    pub archive: Archive,
    /// Orders, any book that is on its way to the root, and decisions whose pieces are still arriving.
    blobs: BTreeMap<Label, Blob>,
    pub learned: Vec<(Run, Decision)>,
    piece_len: usize,
}

impl Library {
    pub fn new(fleet: &Fleet, piece_len: usize) -> Self {
        Library {
            book: Arc::new(Book::new(fleet)),
            edition: None,
            archive: Archive::default(),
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
            Label::Decision(of) => of + KEPT_RUNS >= run,
        });
        self.archive.start_run(run);
    }

    pub fn hold(&mut self, label: Label, value: &impl Serialize) {
        if let Some(blob) = Blob::pack(&label, value, self.piece_len) {
            self.blobs.insert(label, blob);
        }
    }

    pub fn hold_decision(&mut self, run: Run, decision: PackedDecision) {
        self.blobs.remove(&Label::Decision(run));
        self.archive.keep(run, decision);
    }

    /// Cuts the book into pieces, and returns their label.
    pub fn offer_book(&mut self, fleet: &Fleet) -> Option<Label> {
        let label = Label::Book(self.edition?);
        self.hold(label, &self.book.to_bytes(fleet));
        Some(label)
    }

    /// Most decisions are far shorter than a piece, so each is cut only when it is sent.
    pub fn get(&self, label: Label) -> Option<Cow<'_, Blob>> {
        match self.archived(label) {
            Some(decision) => Blob::pack(&label, decision, self.piece_len).map(Cow::Owned),
            None => self.blobs.get(&label).map(Cow::Borrowed),
        }
    }

    /// The rows that it holds of a book or of orders.
    pub fn rows(&self, label: Label) -> impl Iterator<Item = usize> {
        self.blobs.get(&label).into_iter().flat_map(Blob::rows)
    }

    /// How many rows it holds of a blob.
    pub fn rows_of(&self, label: Label) -> usize {
        match self.archived(label) {
            Some(decision) => Blob::pieces_for(decision, self.piece_len),
            None => self.blobs.get(&label).map_or(0, |it| it.rows().count()),
        }
    }

    fn archived(&self, label: Label) -> Option<&PackedDecision> {
        match label {
            Label::Decision(run) => self.archive.get(run),
            _ => None,
        }
    }

    /// The books of which it has some pieces.
    pub fn partial_books(&self) -> impl Iterator<Item = Label> {
        let labels = self.blobs.keys().copied();
        labels.filter(|it| matches!(it, Label::Book(_)))
    }

    /// The decisions of which it has only some pieces.
    pub fn partial_decisions(&self) -> impl Iterator<Item = Run> {
        self.blobs.keys().filter_map(|label| match *label {
            Label::Decision(run) => Some(run),
            _ => None,
        })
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
            Label::Decision(of) => is_past(of) && of + KEPT_RUNS >= run,
            Label::Orders { .. } => true,
        };
        if !is_kept || self.archived(label).is_some() {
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
                let sought = Some(packed.clone()).filter(|_| self.archive.seeks(run));
                let decision = sought.and_then(|it| it.unpack(fleet.class().stations));
                self.learned.extend(decision.map(|it| (run, it)));
                self.hold_decision(run, packed);
            }
            Label::Orders { .. } => {}
        }
        Some(())
    }
}
