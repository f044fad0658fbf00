use crate::StationId;
use crate::frame::{FrameWriter, Layout};
use crate::mix::mix;
use crate::parity::{CHECK_BITS, MAX_PARITIES, Parities};
use crate::sample::Sample;
use crate::set::StationSet;
use crate::table::Table;
use crate::widths::{Widths, choose_widths, is_wide, wide_rows};

/// A wide row costs about this many bits more than a usual one.
const WIDE_ROW_BITS: usize = 10;

/// A bit more in every parity costs about as much as this many wide rows, which go plain.
const WIDE_ROWS_PER_PARITY_BIT: usize = 2;

/// Random parities are solved nine times in ten when they outnumber the unknowns by this many.
const SPARE_PARITIES: f32 = 3.0;

/// The entries of one frame, as they are chosen.
pub(super) struct Packer<'a> {
    layout: Layout,
    table: &'a Table,
    seed: u64,
    widths: Widths,
    usual_row_bits: usize,
    chosen: StationSet,
    count: usize,
    /// The bits left, but for the list of ids.
    room: usize,
}

impl<'a> Packer<'a> {
    pub fn new(writer: &FrameWriter<'_>, table: &'a Table, seed: u64) -> Self {
        let widths = choose_widths(table, table.len().div_ceil(WIDE_ROW_BITS));
        let layout = writer.layout;
        Packer {
            layout,
            table,
            seed,
            widths,
            usual_row_bits: widths.iter().sum::<u32>() as usize,
            chosen: table.present().emptied(),
            count: 0,
            room: writer.bits.room() - layout.widths_len(&widths) - layout.sample_overhead(),
        }
    }

    /// The bits left.
    pub fn room(&self) -> usize {
        self.room - self.layout.ids_len(self.count)
    }

    /// How many of `ids` are not in the frame.
    pub fn left_out(&self, ids: &StationSet) -> usize {
        ids.iter().filter(|&id| !self.chosen.contains(id)).count()
    }

    /// Adds plain entries until one would leave less than `reserve` bits. The frame's first entry
    /// may use the reserve, so that the widest entry can be sent.
    pub fn pack(&mut self, ids: impl Iterator<Item = StationId>, reserve: usize) {
        for id in ids.filter(|&id| self.table.present().contains(id)) {
            if self.chosen.contains(id) {
                continue;
            }
            let len = self.row_len(id);
            let reserve = if self.count == 0 { 0 } else { reserve };
            if len + self.layout.ids_len(self.count + 1) + reserve > self.room {
                return;
            }
            self.chosen.insert(id);
            self.count += 1;
            self.room -= len;
        }
    }

    /// As [`Self::pack`], from a random point.
    pub fn pack_any(&mut self, ids: &StationSet, reserve: usize) {
        self.pack(ids.iter_from(mix(self.seed, 1 << 33)), reserve);
    }

    /// Writes the plain entries, and a sample of at most `bytes`.
    pub fn finish(self, writer: &mut FrameWriter<'_>, bytes: usize) {
        writer.entries(self.table, &self.chosen, &self.widths);
        let room = writer.bits.room() - self.layout.sample_overhead();
        writer.sample(self.table.present(), bytes.min(room / 8), self.seed, None);
    }

    /// Writes the plain entries, and the largest sample whose parities should serve a neighbour
    /// that lacks `lacking` entries of the table.
    pub fn finish_coded(mut self, writer: &mut FrameWriter<'_>, lacking: usize, stations: usize) {
        let widths = choose_widths(self.table, WIDE_ROWS_PER_PARITY_BIT);
        let mut wide = wide_rows(self.table, &widths);
        wide.merge(&self.chosen, |wide, chosen| wide & !chosen);
        let parity_bits = widths.iter().sum::<u32>() as usize;
        let overhead = self.layout.widths_len(&widths) + CHECK_BITS as usize;
        let room = self.room.saturating_sub(overhead);
        let share = lacking as f32 / self.table.len() as f32;
        let mut sample = Sample::new(stations);
        let (mut rows, mut plain, mut bits, mut fewest) = (0, self.count, 0, 0);
        for place in Sample::order(stations, self.seed) {
            let held = self.table.present().byte(place);
            let more_bits = bits
                + 8
                + wide
                    .in_byte(place)
                    .map(|id| self.row_len(id))
                    .sum::<usize>();
            let more_plain = plain + wide.byte(place).count_ones() as usize;
            let more_rows = rows + held.count_ones();
            let expected = share * more_rows as f32;
            let needed = more_rows.min((expected + expected.sqrt() + SPARE_PARITIES) as u32);
            let len = more_bits + self.layout.ids_len(more_plain) + needed as usize * parity_bits;
            if needed > MAX_PARITIES || len > room {
                break;
            }
            sample.add(place, held);
            (rows, plain, bits, fewest) = (more_rows, more_plain, more_bits, needed);
        }
        if fewest == 0 {
            return self.finish(writer, usize::MAX);
        }
        let count = (room - bits - self.layout.ids_len(plain)) / parity_bits.max(1);
        let count = (count as u32).clamp(fewest, MAX_PARITIES.min(rows));
        wide.merge(&sample.held, |wide, held| wide & held);
        self.chosen.merge(&wide, |chosen, wide| chosen | wide);
        let parities = Parities::of(self.table, &sample.held, count, widths, self.seed);
        writer.entries(self.table, &self.chosen, &self.widths);
        writer.sample(
            self.table.present(),
            sample.bytes,
            self.seed,
            Some(&parities),
        );
    }

    #[inline]
    fn row_len(&self, id: StationId) -> usize {
        1 + match is_wide(self.table.row(id), &self.widths) {
            true => self.layout.wide_row_len(self.table.row(id)),
            false => self.usual_row_bits,
        }
    }
}
