use crate::StationId;
use crate::basics::set::StationSet;
use crate::carrier::gossip::frames::{
    CHECK_BITS, FrameWriter, Layout, MAX_PARITIES, Parities, RowCode, Sample, choose_widths,
    wide_rows,
};
use crate::carrier::gossip::table::Table;
use crate::wire::mix::mix;

/// A bit more in every parity costs about as much as this many wide rows, which go plain.
const WIDE_ROWS_PER_PARITY_BIT: usize = 4;

/// Random parities are solved nine times in ten when they outnumber the unknowns by this many.
const SPARE_PARITIES: f32 = 3.0;

/// The entries of one frame, as they are chosen.
pub(super) struct Packer<'a> {
    layout: Layout,
    table: &'a Table,
    seed: u64,
    chosen: StationSet,
    code: RowCode,
    /// The bits for the list, the sample's bytes and the parities.
    room: usize,
}

impl<'a> Packer<'a> {
    pub fn new(writer: &FrameWriter<'_>, table: &'a Table, seed: u64) -> Self {
        Packer {
            layout: writer.layout,
            table,
            seed,
            chosen: table.present().emptied(),
            code: RowCode::of(table),
            room: writer.bits.room() - writer.layout.sample_overhead(),
        }
    }

    /// The bits left.
    pub fn room(&self) -> usize {
        self.room - self.list_len(&self.code)
    }

    /// How many of `ids` are not in the frame.
    pub fn left_out(&self, ids: &StationSet) -> usize {
        ids.iter().filter(|&id| !self.chosen.contains(id)).count()
    }

    /// Adds plain entries until one would leave less than `reserve` bits. The frame's first entry
    /// may use the reserve and a code of its own, so that the widest entry can be sent.
    pub fn pack(&mut self, ids: impl Iterator<Item = StationId>, reserve: usize) {
        for id in ids.filter(|&id| self.table.present().contains(id)) {
            if self.chosen.contains(id) {
                continue;
            }
            let row = self.table.row(id);
            let mut code = self.code.with(row);
            if self.list_len(&code) + reserve > self.room {
                if self.code.rows() > 0 {
                    return;
                }
                code = RowCode::of_row(row).with(row);
            }
            self.chosen.insert(id);
            self.code = code;
        }
    }

    /// As [`Self::pack`], from a random point.
    pub fn pack_any(&mut self, ids: &StationSet, reserve: usize) {
        self.pack(ids.iter_from(mix(self.seed, 1 << 33)), reserve);
    }

    /// Writes the plain entries, and a sample of at most `bytes`.
    pub fn finish(self, writer: &mut FrameWriter<'_>, bytes: usize) {
        writer.entries(self.table, &self.chosen, &self.code);
        let room = writer.bits.room() - self.layout.sample_overhead();
        writer.sample(self.table.present(), bytes.min(room / 8), self.seed, None);
    }

    /// Writes the plain entries, and the largest sample whose parities should serve a neighbour
    /// that lacks `lacking` entries of the table.
    pub fn finish_coded(mut self, writer: &mut FrameWriter<'_>, lacking: usize, stations: usize) {
        let widths = choose_widths(self.table, WIDE_ROWS_PER_PARITY_BIT);
        let mut wide = wide_rows(self.table, &widths);
        wide -= &self.chosen;
        let parity_bits = widths.iter().sum::<u32>() as usize;
        let overhead = self.layout.widths_len(&widths) + CHECK_BITS as usize;
        let room = self.room.saturating_sub(overhead);
        let share = lacking as f32 / self.table.len() as f32;
        let mut sample = Sample::new(stations);
        let (mut rows, mut fewest) = (0, 0);
        for place in Sample::order(stations, self.seed) {
            let held = self.table.present().byte(place);
            let plain = wide.in_byte(place).map(|id| self.table.row(id));
            let code = plain.fold(self.code, RowCode::with);
            let more_rows = rows + held.count_ones();
            let expected = share * more_rows as f32;
            let needed = more_rows.min((expected + libm::sqrtf(expected) + SPARE_PARITIES) as u32);
            let len = self.list_len(&code) + 8 * (sample.bytes + 1) + needed as usize * parity_bits;
            if needed > MAX_PARITIES || len > room {
                break;
            }
            sample.add(place, held);
            (rows, self.code, fewest) = (more_rows, code, needed);
        }
        if fewest == 0 {
            return self.finish(writer, usize::MAX);
        }
        let count = (room - 8 * sample.bytes - self.list_len(&self.code)) / parity_bits.max(1);
        let count = (count as u32).clamp(fewest, MAX_PARITIES.min(rows));
        self.chosen |= &wide.and(&sample.held);
        let parities = Parities::of(self.table, &sample.held, count, widths, self.seed);
        writer.entries(self.table, &self.chosen, &self.code);
        writer.sample(
            self.table.present(),
            sample.bytes,
            self.seed,
            Some(&parities),
        );
    }

    #[inline]
    fn list_len(&self, code: &RowCode) -> usize {
        self.layout.ids_len(code.rows()) + code.bits()
    }
}
