//! How a root's motion reaches every station.
//!
//! A station keeps the first motion that it holds whole, so a rover endorses one at most. Where the
//! root can draft none, a report of the reason travels instead.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::book::{Digest, Motion, hash};
use crate::fleet::lengths::frames::ATTEMPT_BITS;
use crate::wire::blob::{Blob, GENERATION, Gap, Share};
use crate::{Fleet, RunReport, Slot};

/// What a frame says of the blob that it has a share of. The greatest is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Proposal {
    pub is_motion: bool,
    /// 0 from the first root, 1 from the second, and more from each deputy that takes over.
    pub attempt: u8,
    pub digest: Digest,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Text {
    /// With the rovers that its drafter heard, which may be more than it counts.
    Motion(Vec<u8>, usize),
    Report(RunReport),
}

#[derive(Clone, Default)]
pub(super) struct Spread {
    /// The best that the station has met.
    pub followed: Option<Proposal>,
    blob: Blob,
    /// What the blob held, once it was whole.
    pub motion: Option<Arc<Motion>>,
    pub rovers_heard: usize,
    pub report: Option<RunReport>,
    /// The neighbours that lack something: each one's index, its gap, and when it said so.
    gaps: Vec<(usize, Gap, Slot)>,
}

impl Spread {
    /// Offers the station's own draft.
    pub fn propose(&mut self, fleet: &Fleet, text: &Text, attempt: u8, piece_len: usize) {
        let proposal = Proposal {
            is_motion: matches!(text, Text::Motion(..)),
            attempt,
            digest: hash(text),
        };
        if let Some(blob) = Blob::pack(&proposal.digest, text, piece_len)
            && self.meet(proposal)
        {
            self.blob = blob;
            self.open(fleet);
        }
    }

    /// Returns whether the share is news.
    pub fn hear(&mut self, fleet: &Fleet, proposal: Proposal, share: Share) -> bool {
        let is_news = self.meet(proposal) && !self.blob.is_whole() && self.blob.add(share);
        if is_news {
            self.open(fleet);
        }
        is_news
    }

    /// The attempt of a deputy that takes over now.
    pub fn next_attempt(&self) -> u8 {
        let last = self.followed.map_or(1, |it| it.attempt.max(1));
        (last + 1).min((1 << ATTEMPT_BITS) - 1)
    }

    /// The pieces of the motion that it follows.
    pub fn pieces(&self) -> usize {
        self.digest().map_or(0, |_| self.blob.pieces())
    }

    pub fn note_gap(&mut self, from: usize, gap: Option<Gap>, slot: Slot) {
        self.gaps.retain(|it| it.0 != from);
        self.gaps.extend(gap.map(|gap| (from, gap, slot)));
    }

    pub fn fingerprint(&self, mut state: &mut dyn Hasher) {
        (self.followed, self.motion.is_some()).hash(&mut state);
    }

    /// The digest of the motion that the station follows.
    pub fn digest(&self) -> Option<Digest> {
        Some(self.followed.filter(|it| it.is_motion)?.digest)
    }

    /// Whether it has the whole blob, as has every neighbour that has spoken `since`.
    pub fn is_done(&self, since: Slot) -> bool {
        self.blob.is_whole() && self.gaps.iter().all(|it| it.2 < since)
    }

    /// Its own gap, and a share for the neighbours that have spoken `since`.
    pub fn share(&self, since: Slot, draw: u64) -> Option<(Option<Gap>, Share)> {
        let fresh = self.gaps.iter().rev().filter(|it| it.2 >= since);
        let gaps = Vec::from_iter(fresh.map(|it| it.1).filter(|&it| self.blob.fills(it)));
        let (progress, generations) = (
            self.blob.progress(),
            self.blob.pieces().div_ceil(GENERATION),
        );
        let generation = match gaps.iter().map(|it| it.generation).min() {
            Some(slowest) => slowest,
            // Rovers cannot say what they lack.
            None if self.blob.is_whole() => (draw >> 32) as usize % generations,
            None => progress.saturating_sub(1) / GENERATION,
        };
        let share = |generation| self.blob.share_for(generation, &gaps, draw);
        Some((
            self.blob.gap(draw),
            (generation..generations).find_map(share)?,
        ))
    }

    /// Returns whether the station now follows this proposal.
    fn meet(&mut self, proposal: Proposal) -> bool {
        if self.followed.is_none_or(|it| it.digest != proposal.digest) {
            if self.motion.is_some() || self.followed > Some(proposal) {
                return false;
            }
            *self = Spread::default();
        }
        self.followed = self.followed.max(Some(proposal));
        true
    }

    fn open(&mut self, fleet: &Fleet) {
        let Some(proposal) = self.followed.filter(|_| self.blob.is_whole()) else {
            return;
        };
        match self.blob.unpack(&proposal.digest) {
            Some(Text::Motion(bytes, rovers_heard)) => {
                self.motion = Motion::from_bytes(fleet, &bytes).map(Arc::new);
                self.rovers_heard = rovers_heard;
            }
            Some(Text::Report(report)) => self.report = Some(report),
            None => self.blob.reject(),
        }
    }
}
