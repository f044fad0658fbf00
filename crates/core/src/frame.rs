//! What is inside a frame's seal. docs/protocol.md has the layout.

use crate::bits::{BitReader, BitWriter, number_len, width_of};
use crate::entry::{COLUMNS, Row};
use crate::parity::{CHECK_BITS, MAX_PARITIES, Parities};
use crate::sample::Sample;
use crate::set::StationSet;
use crate::table::{Digest, Table};
use crate::widths::{Widths, is_wide};
use crate::{Field, StationId};

const KIND_BITS: u32 = 2;
const HINT_BITS: u32 = 24;
const DENSEST_BITS: u32 = 4;
const MARK_BITS: u32 = 32;
const PARITY_COUNT_BITS: u32 = width_of(MAX_PARITIES as u64);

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
    /// The highest degree that it has heard of, in sixteenths of the class's.
    pub densest: u8,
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

/// A set of stations is sent in parts, as many of which as fit go in one frame.
pub(crate) const PARTS: usize = 16;

/// Which parts of a set a frame has, a bit for each.
pub(crate) type Parts = u16;

/// The widths of a frame's parts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    stations: usize,
    id_bits: u32,
    sample_len_bits: u32,
    columns: usize,
    column_bits: Widths,
}

impl Layout {
    pub fn new(stations: usize, fields: &[Field]) -> Self {
        let mut column_bits = [MARK_BITS; COLUMNS];
        for (bits, field) in column_bits[1..].iter_mut().zip(fields) {
            *bits = field.bits;
        }
        Layout {
            stations,
            id_bits: width_of(stations as u64),
            sample_len_bits: width_of(stations.div_ceil(8) as u64),
            columns: 1 + fields.len(),
            column_bits,
        }
    }

    fn column_bits(&self) -> &[u32] {
        &self.column_bits[..self.columns]
    }

    /// The low bits of each gap between ids that are written out, when `count` ids are listed.
    /// The rest of a gap is unary, as in Rice's code.
    fn gap_bits(&self, count: usize) -> u32 {
        width_of((self.stations / count.max(1)) as u64).saturating_sub(1)
    }

    /// The most bits that a list of `count` ids takes.
    #[inline]
    pub fn ids_len(&self, count: usize) -> usize {
        let gap_bits = self.gap_bits(count);
        self.id_bits as usize + count * (1 + gap_bits as usize) + (self.stations >> gap_bits)
    }

    #[inline]
    pub fn wide_row_len(&self, row: &[u32]) -> usize {
        let columns = row.iter().zip(self.column_bits());
        columns
            .map(|(&value, &bits)| number_len(value.into(), bits) as usize)
            .sum()
    }

    pub fn widths_len(&self, widths: &Widths) -> usize {
        let columns = widths.iter().zip(self.column_bits());
        columns
            .map(|(&width, &bits)| number_len(width.into(), width_of(bits.into())) as usize)
            .sum()
    }

    /// The bits of a sample besides its bytes and parities.
    pub fn sample_overhead(&self) -> usize {
        (self.sample_len_bits + PARITY_COUNT_BITS) as usize
    }

    /// The words of a set in each of its parts.
    pub fn part_words(&self) -> usize {
        self.stations.div_ceil(64 * PARTS)
    }

    /// The parts that a set has.
    pub fn parts(&self) -> usize {
        self.stations.div_ceil(64 * self.part_words())
    }

    /// The index and the bits of each word in `part` of a set.
    pub fn words_of(&self, part: usize) -> impl Iterator<Item = (usize, u32)> + use<> {
        let (stations, words) = (self.stations, self.part_words());
        let indices = part * words..((part + 1) * words).min(stations.div_ceil(64));
        indices.map(move |index| (index, (stations - 64 * index).min(64) as u32))
    }
}

pub(crate) struct FrameWriter<'a> {
    pub bits: BitWriter<'a>,
    pub layout: Layout,
}

impl<'a> FrameWriter<'a> {
    pub fn new(body: &'a mut [u8], layout: Layout) -> Self {
        FrameWriter {
            bits: BitWriter::new(body),
            layout,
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
                bits.put(report.densest.into(), DENSEST_BITS);
            }
            Header::Votes(proposal) | Header::Shape(proposal) | Header::Past(proposal) => {
                bits.put(proposal.digest, Digest::BITS);
                bits.put(proposal.len as u64, id_bits);
                bits.put(proposal.decided.into(), 1);
                bits.put(proposal.held.into(), 1);
            }
        }
    }

    /// As many parts of `set` as fit, taken in `order`.
    pub fn set(&mut self, set: &StationSet, order: impl Iterator<Item = usize>) {
        let layout = self.layout;
        let mut room = self.bits.room() - layout.parts();
        let mut parts: Parts = 0;
        for part in order {
            let len: u32 = layout.words_of(part).map(|(_, bits)| bits).sum();
            if let Some(rest) = room.checked_sub(len as usize) {
                (room, parts) = (rest, parts | 1 << part);
            }
        }
        self.bits.put(parts.into(), layout.parts() as u32);
        for part in (0..layout.parts()).filter(|part| parts >> part & 1 == 1) {
            for (index, bits) in layout.words_of(part) {
                self.bits.put(set.words[index], bits);
            }
        }
    }

    /// The plain entries of `ids`.
    pub fn entries(&mut self, table: &Table, ids: &StationSet, widths: &Widths) {
        let count = ids.len();
        let gap_bits = self.layout.gap_bits(count);
        self.bits.put(count as u64, self.layout.id_bits);
        self.widths(widths);
        let mut next = 0;
        for id in ids.iter() {
            let gap = u64::from(id - next);
            next = id + 1;
            let wide = is_wide(table.row(id), widths);
            self.bits.put_unary(gap >> gap_bits);
            self.bits.put(gap << 1 | u64::from(wide), gap_bits + 1);
            let columns = table
                .row(id)
                .iter()
                .zip(widths)
                .zip(self.layout.column_bits());
            for ((&value, &width), &bits) in columns {
                if wide {
                    self.bits.put_number(value.into(), bits);
                } else if width > 0 {
                    self.bits.put(value.into(), width);
                }
            }
        }
    }

    /// Up to `bytes` bytes of the known-set, and their parities.
    pub fn sample(
        &mut self,
        known: &StationSet,
        bytes: usize,
        seed: u64,
        parities: Option<&Parities>,
    ) {
        let stations = self.layout.stations;
        let bytes = bytes.min(stations.div_ceil(8));
        self.bits.put(bytes as u64, self.layout.sample_len_bits);
        for place in Sample::order(stations, seed).take(bytes) {
            self.bits.put(known.byte(place).into(), 8);
        }
        self.bits
            .put(parities.map_or(0, |it| it.count.into()), PARITY_COUNT_BITS);
        if let Some(parities) = parities {
            self.widths(&parities.widths);
            self.bits.put(parities.check, CHECK_BITS);
            for &plane in &parities.planes {
                self.bits.put(plane, parities.count);
            }
        }
    }

    fn widths(&mut self, widths: &Widths) {
        for (&width, &most) in widths.iter().zip(self.layout.column_bits()) {
            self.bits.put_number(width.into(), width_of(most.into()));
        }
    }
}

pub(crate) struct FrameReader<'a> {
    pub bits: BitReader<'a>,
    layout: Layout,
}

impl<'a> FrameReader<'a> {
    pub fn new(body: &'a [u8], layout: Layout) -> Self {
        FrameReader {
            bits: BitReader::new(body),
            layout,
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
                densest: bits.take(DENSEST_BITS) as u8,
            }),
            1 => Header::Votes(proposal(bits)),
            2 => Header::Shape(proposal(bits)),
            _ => Header::Past(proposal(bits)),
        };
        (usize::from(sender) < self.layout.stations).then_some((sender, header))
    }

    /// Passes each word of a set that the frame has to `take`, with its index.
    #[inline]
    pub fn set(&mut self, mut take: impl FnMut(usize, u64)) {
        let parts = self.bits.take(self.layout.parts() as u32);
        for part in (0..self.layout.parts()).filter(|part| parts >> part & 1 == 1) {
            for (index, bits) in self.layout.words_of(part) {
                take(index, self.bits.take(bits));
            }
        }
    }

    /// Passes each plain entry to `take`.
    #[inline]
    pub fn entries(&mut self, mut take: impl FnMut(StationId, &Row)) {
        let count = self.bits.take(self.layout.id_bits) as usize;
        let (gap_bits, widths) = (self.layout.gap_bits(count), self.widths());
        let mut next = 0;
        let mut row = Row::default();
        for _ in 0..count {
            let high = self.bits.take_unary();
            let low = self.bits.take(gap_bits + 1);
            let id = next + (high << gap_bits | low >> 1);
            next = id + 1;
            for ((value, &width), &bits) in
                row.iter_mut().zip(&widths).zip(self.layout.column_bits())
            {
                *value = match (low & 1, width) {
                    (1, _) => self.bits.take_number(bits),
                    (_, 0) => 0,
                    _ => self.bits.take(width),
                } as u32;
            }
            if self.bits.is_past_end() || id >= self.layout.stations as u64 {
                return;
            }
            take(id as StationId, &row);
        }
    }

    fn widths(&mut self) -> Widths {
        let mut widths = Widths::default();
        for (width, &most) in widths.iter_mut().zip(self.layout.column_bits()) {
            *width = most.min(self.bits.take_number(width_of(most.into())) as u32);
        }
        widths
    }

    pub fn sample(&mut self, seed: u64) -> Option<Sample> {
        let mut sample = Sample::new(self.layout.stations);
        let bytes = self.bits.take(self.layout.sample_len_bits) as usize;
        for place in Sample::order(self.layout.stations, seed).take(bytes) {
            sample.add(place, self.bits.take(8) as u8);
        }
        (!self.bits.is_past_end()).then_some(sample)
    }

    pub fn parities(&mut self) -> Option<Parities> {
        let count = Some(self.bits.take(PARITY_COUNT_BITS) as u32).filter(|&count| count > 0)?;
        let widths = self.widths();
        let parities = Parities {
            count,
            widths,
            check: self.bits.take(CHECK_BITS),
            planes: (0..widths.iter().sum())
                .map(|_| self.bits.take(count))
                .collect(),
        };
        (!self.bits.is_past_end()).then_some(parities)
    }
}
