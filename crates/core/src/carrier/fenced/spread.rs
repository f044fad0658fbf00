//! How the committee's one motion reaches every station.
//!
//! Each member endorses the first motion that it meets, and no other, so only one can have a
//! majority. Where nobody can draft one, a report of the reason travels instead.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::book::{Digest, Motion, hash};
use crate::fleet::lengths::frames::COMMITTEE;
use crate::wire::blob::{Blob, GENERATION, Gap, Share};
use crate::{Fleet, RunReport, Slot};

/// What a frame says of the blob that it has a share of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Proposal {
    pub digest: Digest,
    pub is_motion: bool,
    /// One bit for each member of the committee.
    pub endorsers: u8,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Text {
    Motion(Vec<u8>),
    Report(RunReport),
}

#[derive(Clone, Default)]
pub(super) struct Spread {
    /// The best that the station has met.
    pub followed: Option<Proposal>,
    blob: Blob,
    /// What the blob held, once it was whole.
    pub motion: Option<Arc<Motion>>,
    pub report: Option<RunReport>,
    member: Option<Member>,
    /// The neighbours that lack something: each one's index, its gap, and when it said so.
    gaps: Vec<(usize, Gap, Slot)>,
}

#[derive(Clone)]
struct Member {
    place: usize,
    draft: Option<(Proposal, Blob)>,
    endorsed: Option<Digest>,
}

impl Proposal {
    fn strength(&self) -> (bool, u32) {
        (self.is_motion, self.endorsers.count_ones())
    }
}

impl Spread {
    /// Takes the station's `place` in the committee, and what it would propose.
    pub fn join(&mut self, place: usize, text: &Text, piece_len: usize) {
        let proposal = Proposal {
            digest: hash(text),
            is_motion: matches!(text, Text::Motion(_)),
            endorsers: 0,
        };
        let blob = Blob::pack(&proposal.digest, text, piece_len);
        self.member = Some(Member {
            place,
            draft: blob.map(|blob| (proposal, blob)),
            endorsed: None,
        });
    }

    /// The member's time has come once as many blocks have passed as members are before it. If by the middle
    /// member's time there is only a report, the rest go too, or their motion could not spread.
    pub fn propose(&mut self, fleet: &Fleet, blocks: usize) {
        let is_late = blocks >= COMMITTEE / 2 && self.followed.is_some_and(|it| !it.is_motion);
        let member = (self.member.as_ref()).filter(|it| it.place <= blocks || is_late);
        if let Some(&(proposal, _)) = member.and_then(|it| it.draft.as_ref())
            && (self.followed).is_none_or(|it| proposal.is_motion && !it.is_motion)
        {
            self.meet(fleet, proposal);
        }
    }

    pub fn hear(&mut self, fleet: &Fleet, proposal: Proposal, share: Share) {
        if self.meet(fleet, proposal) && !self.blob.is_whole() && self.blob.add(share) {
            self.open(fleet);
        }
    }

    pub fn note_gap(&mut self, from: usize, gap: Option<Gap>, slot: Slot) {
        self.gaps.retain(|it| it.0 != from);
        self.gaps.extend(gap.map(|gap| (from, gap, slot)));
    }

    pub fn is_endorsed_by(&self, majority: u32) -> bool {
        (self.followed).is_some_and(|it| it.strength() >= (true, majority))
    }

    /// Hashes what it follows, and what it would propose and has endorsed.
    pub fn fingerprint(&self, mut state: &mut dyn Hasher) {
        let member = self.member.as_ref();
        let member = member.map(|it| (it.draft.as_ref().map(|it| it.0), it.endorsed));
        (self.followed, self.motion.is_some(), member).hash(&mut state);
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
    fn meet(&mut self, fleet: &Fleet, mut proposal: Proposal) -> bool {
        match &mut self.followed {
            Some(own) if own.digest == proposal.digest => {
                own.endorsers |= proposal.endorsers;
                return true;
            }
            Some(own) if own.strength() >= proposal.strength() && own.is_motion => return false,
            Some(_) if !proposal.is_motion => return false,
            _ => {}
        }
        (self.blob, self.motion, self.report) = Default::default();
        self.gaps.clear();
        if let Some(member) = &mut self.member {
            if proposal.is_motion
                && *member.endorsed.get_or_insert(proposal.digest) == proposal.digest
            {
                proposal.endorsers |= 1 << member.place;
            }
            // A deputy that would have proposed the same carries on, should the root fail.
            if let Some((_, blob)) = member
                .draft
                .as_ref()
                .filter(|it| it.0.digest == proposal.digest)
            {
                self.blob = blob.clone();
            }
        }
        self.followed = Some(proposal);
        self.open(fleet);
        true
    }

    fn open(&mut self, fleet: &Fleet) {
        let Some(proposal) = self.followed.filter(|_| self.blob.is_whole()) else {
            return;
        };
        match self.blob.unpack(&proposal.digest) {
            Some(Text::Motion(bytes)) => {
                self.motion = Motion::from_bytes(fleet, &bytes).map(Arc::new)
            }
            Some(Text::Report(report)) => self.report = Some(report),
            None => self.blob.reject(),
        }
    }
}
