//! How the proposal reaches every station. Each frame is the XOR of a random choice of its pieces, so
//! any frame makes up for any that was lost, and a rover need only overhear.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::fence::Index;
use crate::fence::timetable::widths::{DISTANCE, PIECE_HEAD, PROGRESS, WORD};
use crate::snapshot::hash;
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::blob::{Blob, GENERATION, Share};
use crate::wire::mix::mix;

/// A neighbour that has been silent for so many slots holds nobody up.
const FRESH_SLOTS: usize = 24;

/// What the acceptors tell the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Text {
    /// The run's one proposal.
    Proposal(Vec<u8>),
    /// Why there is none.
    Report(Vec<u8>),
}

impl Text {
    /// What a lock and a vote name.
    pub fn digest(&self) -> u64 {
        hash(self)
    }
}

#[derive(Clone, Default)]
pub(super) struct Spread {
    /// Whether the best text that it has met is a proposal, and its digest.
    followed: Option<(bool, u64)>,
    blob: Blob,
    /// What has been sent from as far out as this station, so that it need not be again.
    passed: Blob,
    pub text: Option<Text>,
    /// How far each neighbour had got, and when it said so.
    progress: BTreeMap<Index, (usize, usize)>,
}

impl Spread {
    /// Starts with the station's own draft, in frames of `body_len` bytes.
    pub fn propose(&mut self, text: Text, body_len: usize) {
        let digest = text.digest();
        if let Some(blob) = Blob::pack(&digest, &text, piece_len(body_len)) {
            self.followed = Some((matches!(text, Text::Proposal(_)), digest));
            (self.blob, self.text) = (blob, Some(text));
        }
    }

    /// Takes no sum to have passed, since those that took it on may have died with it.
    pub fn recall(&mut self) {
        self.progress.clear();
        self.passed = Blob::default();
    }

    /// That of the proposal, as soon as one piece has come.
    pub fn digest(&self) -> Option<u64> {
        Some(self.followed.filter(|it| it.0)?.1)
    }

    pub fn proposal(&self) -> Option<&[u8]> {
        match &self.text {
            Some(Text::Proposal(bytes)) => Some(bytes),
            _ => None,
        }
    }

    pub fn note_sent(&mut self, offset: usize, draw: u64) {
        if let Some(share) = self.due(offset, draw) {
            self.passed.add(share);
        }
    }

    pub fn write(
        &self,
        distance: u16,
        offset: usize,
        draw: u64,
        bits: &mut BitWriter,
    ) -> Option<()> {
        self.write_share(distance, self.due(offset, draw)?, bits)
    }

    /// A sum that has not passed yet, or else one from the first generation in which it can help a neighbour.
    fn due(&self, offset: usize, draw: u64) -> Option<Share> {
        let mut gaps = (0..4).filter_map(|it| self.passed.gap(mix(draw, it)));
        if let Some(gap) = gaps.find(|&it| self.blob.fills(it)) {
            return self.blob.share_for(gap.generation, &[gap], draw);
        }
        let own = self.blob.progress();
        let fresh = self
            .progress
            .values()
            .filter(|it| it.1 + FRESH_SLOTS >= offset);
        let behind = fresh.map(|it| it.0).filter(|&it| self.blob.is_ahead_of(it));
        let generation = match behind.min() {
            Some(slowest) => slowest / GENERATION,
            // Rovers cannot say what they lack.
            None if self.blob.is_whole() => (draw >> 32) as usize % own.div_ceil(GENERATION),
            None => own.saturating_sub(1) / GENERATION,
        };
        self.blob.share(generation, draw)
    }

    /// Writes the `nth` piece alone.
    pub fn write_piece(&self, nth: usize, bits: &mut BitWriter) -> Option<()> {
        self.write_share(
            0,
            self.blob.row(nth.checked_rem(self.blob.pieces())?)?,
            bits,
        )
    }

    fn write_share(&self, distance: u16, share: Share, bits: &mut BitWriter) -> Option<()> {
        let (is_proposal, digest) = self.followed?;
        bits.put(distance.into(), DISTANCE);
        bits.put(is_proposal.into(), 1);
        bits.put(digest, WORD);
        bits.put(self.blob.progress() as u64, PROGRESS);
        share.write(bits);
        Some(())
    }

    /// [`read`](Self::read) for a rover, which passes nothing on and so has no use for pieces of a whole.
    pub fn overhear(&mut self, offset: usize, body_len: usize, bits: &mut BitReader) -> Option<()> {
        self.read(u16::MAX, 0, offset, body_len, bits)?;
        self.text.is_some().then(|| self.blob = Blob::default())
    }

    /// A station keeps the first proposal that it holds whole.
    pub fn read(
        &mut self,
        own_distance: u16,
        from: Index,
        offset: usize,
        body_len: usize,
        bits: &mut BitReader,
    ) -> Option<()> {
        let is_beyond = bits.take(DISTANCE) >= own_distance.into();
        let met = (bits.take_flag(), bits.take(WORD));
        if Some(met) > self.followed && self.proposal().is_none() {
            *self = Spread::default();
        }
        if *self.followed.get_or_insert(met) != met {
            return None;
        }
        (self.progress).insert(from, (bits.take(PROGRESS) as usize, offset));
        let share = Share::read(bits, piece_len(body_len))?;
        if is_beyond {
            self.passed.add(share.bare());
        }
        if self.text.is_none() && self.blob.add(share) && self.blob.is_whole() {
            self.text = self.blob.unpack(&met.1);
            if self.text.is_none() {
                self.blob.reject();
            }
        }
        Some(())
    }
}

fn piece_len(body_len: usize) -> usize {
    body_len - PIECE_HEAD.div_ceil(8) as usize
}
