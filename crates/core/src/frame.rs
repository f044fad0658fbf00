//! What is inside a frame's seal. docs/protocol.md has the layout.

use std::ops::Range;

use crate::bits::{BitReader, BitWriter, number_len, width_of};
use crate::entry::{Entry, Stamped, Values};
use crate::set::StationSet;
use crate::table::Digest;
use crate::{Field, Run, StationId};

const KIND_BITS: u32 = 2;
const HINT_BITS: u32 = 24;
const SLICE_INDEX_BITS: u32 = 3;

/// The low bits of a digest. They steer the gossip, and no decision rests on them.
pub(crate) fn hint(digest: Digest) -> u32 {
    digest as u32 & ((1 << HINT_BITS) - 1)
}

/// The start of a frame of entries: how the sender's table stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Report {
    /// Whether this is the table that the sender votes for or knows to be decided.
    pub settled: bool,
    pub len: usize,
    pub hint: u32,
    /// The largest table that the sender has heard of.
    pub largest: usize,
    /// Which slice of the sender's known-set follows.
    pub slice: usize,
}

/// The start of a frame about one proposed table. A set of stations follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Proposal {
    pub digest: Digest,
    pub len: usize,
    pub decided: bool,
    /// Whether the sender holds this table.
    pub held: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Header {
    Entries(Report),
    /// The set is the stations that voted for the table.
    Votes(Proposal),
    /// The set is the stations that have an entry in the table.
    Shape(Proposal),
    /// A request for an earlier run's decision, or a piece of one. The proposal is the table that
    /// the sender holds.
    Past(Proposal),
}

/// The widths of a frame's parts, which follow from the roster's size.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    stations: usize,
    id_bits: u32,
    slice_words: usize,
}

impl Layout {
    pub fn new(stations: usize) -> Self {
        Layout {
            stations,
            id_bits: width_of(stations as u64),
            slice_words: stations.div_ceil(64).div_ceil(1 << SLICE_INDEX_BITS),
        }
    }

    /// The bytes that a frame of votes needs.
    pub fn votes_len(&self) -> usize {
        ((KIND_BITS + 2 * self.id_bits + Digest::BITS + 2) as usize + self.stations).div_ceil(8)
    }

    pub fn slices(&self) -> usize {
        self.stations.div_ceil(64 * self.slice_words)
    }

    /// The words of a set that are in `slice`.
    pub fn slice(&self, slice: usize) -> Range<usize> {
        let words = self.stations.div_ceil(64);
        (slice * self.slice_words).min(words)..((slice + 1) * self.slice_words).min(words)
    }

    fn word_bits(&self, index: usize) -> u32 {
        (self.stations - 64 * index).min(64) as u32
    }
}

pub(crate) struct FrameWriter<'a> {
    pub bits: BitWriter<'a>,
    layout: Layout,
    fields: &'a [Field],
    run: Run,
}

impl<'a> FrameWriter<'a> {
    pub fn new(body: &'a mut [u8], layout: Layout, fields: &'a [Field], run: Run) -> Self {
        FrameWriter {
            bits: BitWriter::new(body),
            layout,
            fields,
            run,
        }
    }

    pub fn header(&mut self, sender: StationId, header: Header) {
        let (bits, id_bits) = (&mut self.bits, self.layout.id_bits);
        let kind = match header {
            Header::Entries(_) => 0,
            Header::Votes(_) => 1,
            Header::Shape(_) => 2,
            Header::Past(_) => 3,
        };
        bits.put(kind, KIND_BITS);
        bits.put(sender.into(), id_bits);
        match header {
            Header::Entries(report) => {
                bits.put(report.settled.into(), 1);
                bits.put(report.len as u64, id_bits);
                bits.put(report.hint.into(), HINT_BITS);
                bits.put(report.largest as u64, id_bits);
                bits.put(report.slice as u64, SLICE_INDEX_BITS);
            }
            Header::Votes(proposal) | Header::Shape(proposal) | Header::Past(proposal) => {
                bits.put(proposal.digest, Digest::BITS);
                bits.put(proposal.len as u64, id_bits);
                bits.put(proposal.decided.into(), 1);
                bits.put(proposal.held.into(), 1);
            }
        }
    }

    pub fn set(&mut self, set: &StationSet, words: Range<usize>) {
        for index in words {
            self.bits
                .put(set.words[index], self.layout.word_bits(index));
        }
    }

    /// Adds an entry, or returns false if it does not fit.
    #[inline]
    pub fn entry(&mut self, id: StationId, entry: &Entry) -> bool {
        let age = match entry {
            Entry::Sound(_) => None,
            Entry::Flagged(stamped) => Some(stamped.run.map_or(0, |run| self.run - run + 1)),
        };
        let values = || self.fields.iter().zip(entry.values());
        let lens = values().map(|(field, &value)| number_len(value.into(), field.bits));
        let len = self.layout.id_bits
            + 1
            + age.map_or(0, |age| number_len(age, Run::BITS))
            + lens.sum::<u32>();
        if len as usize > self.bits.room() {
            return false;
        }
        self.bits.put(u64::from(id) + 1, self.layout.id_bits);
        self.bits.put(age.is_some().into(), 1);
        if let Some(age) = age {
            self.bits.put_number(age, Run::BITS);
        }
        for (field, &value) in values() {
            self.bits.put_number(value.into(), field.bits);
        }
        true
    }

    /// Ends any list of entries, and pads the frame with as much of `salt` as fits.
    pub fn finish(mut self, salt: u64) {
        self.bits.put(0, self.layout.id_bits);
        self.bits.put(salt, u64::BITS);
    }
}

pub(crate) struct FrameReader<'a> {
    pub bits: BitReader<'a>,
    layout: Layout,
    fields: &'a [Field],
    run: Run,
}

impl<'a> FrameReader<'a> {
    pub fn new(body: &'a [u8], layout: Layout, fields: &'a [Field], run: Run) -> Self {
        FrameReader {
            bits: BitReader::new(body),
            layout,
            fields,
            run,
        }
    }

    pub fn header(&mut self) -> Option<(StationId, Header)> {
        let (bits, id_bits) = (&mut self.bits, self.layout.id_bits);
        let kind = bits.take(KIND_BITS);
        let sender = bits.take(id_bits) as StationId;
        let proposal = |bits: &mut BitReader<'_>| Proposal {
            digest: bits.take(Digest::BITS),
            len: bits.take(id_bits) as usize,
            decided: bits.take_flag(),
            held: bits.take_flag(),
        };
        let header = match kind {
            0 => Header::Entries(Report {
                settled: bits.take_flag(),
                len: bits.take(id_bits) as usize,
                hint: bits.take(HINT_BITS) as u32,
                largest: bits.take(id_bits) as usize,
                slice: bits.take(SLICE_INDEX_BITS) as usize,
            }),
            1 => Header::Votes(proposal(bits)),
            2 => Header::Shape(proposal(bits)),
            _ => Header::Past(proposal(bits)),
        };
        (usize::from(sender) < self.layout.stations).then_some((sender, header))
    }

    /// The next word of a set, which is its word `index`.
    pub fn word(&mut self, index: usize) -> u64 {
        self.bits.take(self.layout.word_bits(index))
    }

    pub fn set(&mut self) -> StationSet {
        let words = 0..self.layout.stations.div_ceil(64);
        StationSet {
            words: words.map(|index| self.word(index)).collect(),
        }
    }

    #[inline]
    pub fn entry(&mut self) -> Option<(StationId, Entry)> {
        let id = self.bits.take(self.layout.id_bits).checked_sub(1)?;
        let age = self
            .bits
            .take_flag()
            .then(|| self.bits.take_number(Run::BITS));
        let mut values = Values::default();
        for (value, field) in values.iter_mut().zip(self.fields) {
            *value = self.bits.take_number(field.bits) as u32;
        }
        let entry = match age {
            None => Entry::Sound(values),
            Some(0) => Entry::Flagged(Stamped { run: None, values }),
            Some(age) => Entry::Flagged(Stamped {
                run: Some(self.run.checked_sub(age - 1)?),
                values,
            }),
        };
        let is_valid = (id as usize) < self.layout.stations && !self.bits.is_past_end();
        is_valid.then_some((id as StationId, entry))
    }
}
