//! How the proposal reaches every station. Each frame is the XOR of a random choice of its pieces, so
//! any frame makes up for any that was lost, and a rover need only overhear.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::Discard;
use crate::fence::Index;
use crate::fence::frames::{Piece, TextId};
use crate::fence::timetable::Timetable;
use crate::wire::blob::{Blob, GENERATION, Share};
use crate::wire::mix::mix;

/// A neighbour that has been silent for so many slots holds nobody up.
const FRESH_SLOTS: usize = 24;

/// With so many random sums beyond its pieces, all but one rover in 256 have a text whole. Rovers that stand together
/// hear the same sums, and so lack it together.
const SPARE_SUMS: usize = 8;

/// What the acceptors tell the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Text {
    /// The run's one proposal.
    Proposal(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Why there is none.
    Report(Vec<u8>),
}

/// The invariant: it follows a text only once that is locked. At a relay all but the bytes go the same way for a
/// proposal as for a report, since in a recovery a rover decides which there is.
#[derive(Clone, Default)]
pub(super) struct Spread {
    /// What it has of a launch before the locks, which they may not choose.
    draft: Option<(TextId, Blob)>,
    /// The tag of a relay's list of acceptors. It follows their text, and until then the first that it meets.
    own_list: Option<u8>,
    followed: Option<TextId>,
    blob: Blob,
    /// What has been sent from as far out as this station, so that it need not be again.
    passed: Blob,
    text: Option<Text>,
    neighbours: BTreeMap<Index, Neighbour>,
    /// The sums that a rover beside it could have heard too. A rover sleeps through the launch.
    sums_heard: usize,
}

/// How far it had got, and the slot of the block in which it said so.
#[derive(Clone, Copy)]
struct Neighbour {
    progress: usize,
    offset: usize,
}

impl Spread {
    /// For a relay whose acceptors have this tag.
    pub fn under(own_list: Option<u8>) -> Spread {
        Spread {
            own_list,
            ..Spread::default()
        }
    }

    /// Takes the station's own draft, to launch it.
    pub fn hold_draft(&mut self, (digest, text): (u64, &Text), timetable: &Timetable) {
        let is_proposal = matches!(text, Text::Proposal(_));
        // A report is padded too, since a relay that lacks it asks for a retry.
        let pieces = timetable.text_pieces();
        let blob = Blob::pack_padded(&digest, text, timetable.format().text_piece_len, pieces);
        debug_assert!(is_proposal || blob.as_ref().is_some_and(|it| it.pieces() == pieces));
        let id = TextId {
            list: self.own_list.expect("an acceptor has one"),
            is_proposal,
            digest,
        };
        self.draft = blob.map(|it| (id, it));
    }

    /// The `nth` piece of that alone.
    pub fn draft_piece(&self, nth: usize) -> Option<Piece> {
        let (id, blob) = self.draft.as_ref()?;
        plain_piece(*id, blob, nth)
    }

    /// A retry launches another draft only if the first was not locked.
    pub fn hear_draft(&mut self, piece: Piece, is_retry: bool) {
        self.draft.take_if(|it| is_retry && it.0 != piece.text);
        let (id, blob) = self.draft.get_or_insert((piece.text, Blob::default()));
        if *id == piece.text {
            blob.add(piece.share);
        }
    }

    /// Follows the draft that it holds, if that has this `digest`.
    pub fn choose(&mut self, digest: u64) {
        if let Some(&(id, _)) = self.draft.as_ref().filter(|it| it.0.digest == digest) {
            _ = self.follow_at_relay(id);
        }
    }

    /// The proposal or the report, once it is whole.
    pub fn text(&self) -> Option<&Text> {
        self.text.as_ref()
    }

    /// Takes no sum to have passed, since those that took it on may have died with it.
    pub fn recall(&mut self) {
        self.neighbours.clear();
        self.passed = Blob::default();
    }

    /// Whether it lacks the text, or a rover beside it well may.
    pub fn is_short(&self, has_rovers: bool) -> bool {
        self.text.is_none() || has_rovers && self.sums_heard < self.blob.pieces() + SPARE_SUMS
    }

    /// Whether it has met the text of its own acceptors, which have then nothing left to choose.
    pub fn follows_own_list(&self) -> bool {
        (self.followed).is_some_and(|it| Some(it.list) == self.own_list)
    }

    /// The tag of the acceptors whose text it holds whole.
    pub fn whole_list(&self) -> Option<u8> {
        Some(self.text.as_ref().and(self.followed)?.list)
    }

    /// That of the proposal, as soon as one piece has come.
    pub fn digest(&self) -> Option<u64> {
        Some(self.followed.filter(|it| it.is_proposal)?.digest)
    }

    /// For a model checker.
    pub fn draft_id(&self) -> Option<(u64, usize)> {
        (self.draft.as_ref()).map(|(id, blob)| (id.digest, blob.rank()))
    }

    /// For a rover that has read its text. It keeps only the kind, since a microcontroller needs the room.
    pub fn forget_bytes(&mut self) {
        if let Some(Text::Proposal(bytes) | Text::Report(bytes)) = &mut self.text {
            *bytes = Vec::new();
        }
    }

    pub fn proposal(&self) -> Option<&[u8]> {
        match &self.text {
            Some(Text::Proposal(bytes)) => Some(bytes),
            Some(Text::Report(_)) | None => None,
        }
    }

    pub fn note_sent(&mut self, offset: usize, draw: u64) {
        if let Some(share) = self.due(offset, draw) {
            self.passed.add(share);
        }
    }

    /// What it says at this `distance` from the root, in the spread.
    pub fn sum(&self, distance: u16, offset: usize, draw: u64) -> Option<Piece> {
        Some(Piece {
            distance,
            text: self.followed?,
            progress: self.blob.progress(),
            share: self.due(offset, draw)?,
        })
    }

    /// A sum that has not passed yet, or else one from the first generation in which it can help a neighbour.
    fn due(&self, offset: usize, draw: u64) -> Option<Share> {
        let (own, neighbours) = (self.blob.progress(), self.neighbours.values());
        let fresh = neighbours.filter(|it| it.offset + FRESH_SLOTS >= offset);
        let fresh = fresh.map(|it| it.progress);
        // At a fence's end nobody passes sums on, so its rovers would get only the first generations.
        let first = match fresh
            .clone()
            .min()
            .filter(|_| self.blob.pieces() > GENERATION)
        {
            Some(slowest) if slowest.min(own) == self.blob.pieces() => slowest.div_ceil(GENERATION),
            slowest => slowest.unwrap_or(0).min(own) / GENERATION,
        };
        let gap_from = |first| {
            let mut gaps = (0..4).filter_map(|it| self.passed.gap(first, mix(draw, it)));
            gaps.find(|&it| self.blob.fills(it))
        };
        // One sum that it lacks must not hold up the later generations for all beyond it.
        let gap = (first..self.blob.pieces().div_ceil(GENERATION)).find_map(gap_from);
        if let Some(gap) = gap {
            return self.blob.share_for(gap.generation, &[gap], draw);
        }
        let behind = fresh.filter(|&it| self.blob.is_ahead_of(it));
        let generation = match behind.min() {
            Some(slowest) => slowest / GENERATION,
            // Rovers cannot say what they lack, so each piece is as likely. The last generation may be short.
            None if self.blob.is_whole() => (draw >> 32) as usize % own / GENERATION,
            None => own.saturating_sub(1) / GENERATION,
        };
        self.blob.share(generation, draw)
    }

    /// The `nth` piece alone, for the launch that follows the locks.
    pub fn plain_piece(&self, nth: usize) -> Option<Piece> {
        plain_piece(self.followed?, &self.blob, nth)
    }

    /// [`hear`](Self::hear) for a rover, which passes nothing on and so has no use for pieces of a whole.
    pub fn overhear(&mut self, piece: Piece) -> Result<(), Discard> {
        let rank = |it: TextId| (it.is_proposal, it.digest);
        let is_better = Some(rank(piece.text)) > self.followed.map(rank);
        self.follow(piece.text, is_better && self.proposal().is_none())?;
        self.add(piece);
        if self.text.is_some() {
            self.blob = Blob::default();
        }
        Ok(())
    }

    pub fn hear(
        &mut self,
        piece: Piece,
        from: Index,
        offset: usize,
        own_distance: u16,
        is_launch: bool,
    ) -> Result<(), Discard> {
        self.follow_at_relay(piece.text)?;
        self.sums_heard += usize::from(!is_launch);
        let progress = piece.progress;
        self.neighbours.insert(from, Neighbour { progress, offset });
        if piece.distance >= own_distance {
            self.passed.add(piece.share.bare());
        }
        self.add(piece);
        Ok(())
    }

    fn follow_at_relay(&mut self, met: TextId) -> Result<(), Discard> {
        let is_own = |it: TextId| Some(it.list) == self.own_list;
        let is_better = self.followed.is_none_or(|it| is_own(met) && !is_own(it));
        self.follow(met, is_better)
    }

    fn follow(&mut self, met: TextId, is_better: bool) -> Result<(), Discard> {
        if is_better {
            assert!(!self.follows_own_list(), "its own acceptors' text stays");
            let own = self.draft.take_if(|it| it.0 == met);
            *self = Spread {
                draft: self.draft.take(),
                followed: Some(met),
                blob: own.map(|it| it.1).unwrap_or_default(),
                ..Spread::under(self.own_list)
            };
            self.unpack(met);
        }
        (self.followed == Some(met))
            .then_some(())
            .ok_or(Discard::Unrelated)
    }

    fn add(&mut self, piece: Piece) {
        if self.text.is_none() && self.blob.add(piece.share) {
            self.unpack(piece.text);
        }
    }

    fn unpack(&mut self, id: TextId) {
        if self.blob.is_whole() {
            self.text = self.blob.unpack(&id.digest);
            if self.text.is_none() {
                self.blob.reject();
            }
        }
    }
}

fn plain_piece(text: TextId, blob: &Blob, nth: usize) -> Option<Piece> {
    Some(Piece {
        distance: 0,
        text,
        progress: blob.progress(),
        share: blob.row(nth.checked_rem(blob.pieces())?)?,
    })
}

#[test]
fn a_relay_that_lacks_one_sum_passes_the_later_generations_on() {
    let whole = Blob::pack(&0, &vec![7_u8; 3 * GENERATION * 4], 4).unwrap();
    let mut spread = Spread::default();
    for row in (1..whole.pieces()).filter_map(|it| whole.row(it)) {
        spread.blob.add(row);
    }
    (0..2 * whole.pieces()).for_each(|it| spread.note_sent(it, mix(0, it as u64)));
    assert_eq!(spread.passed.rank(), whole.pieces() - 1);
}

#[test]
fn a_short_last_generation_gets_only_its_share_of_the_spare_sums() {
    let blob = Blob::pack_padded(&0, &0, 16, GENERATION + 4).unwrap();
    let spread = Spread {
        passed: blob.clone(),
        blob,
        ..Spread::default()
    };
    let sums = (0..900).filter_map(|it| spread.due(0, mix(0, it)));
    assert!((50..150).contains(&sums.filter(|it| it.generation == 1).count()));
}
