//! What is inside a frame's seal. `../README.md` has the layout.

use super::{
    CHECK_BITS, CallSign, Header, Layout, PARITY_COUNT_BITS, Parities, Parts, RowCode, RowReader,
    Sample, Widths,
};
use crate::StationId;
use crate::basics::set::StationSet;
use crate::carrier::gossip::table::{Table, row::Row};
use crate::wire::bits::{BitReader, BitWriter, Malformed, width_of};

pub(crate) struct FrameWriter<'a> {
    pub bits: BitWriter<'a>,
    pub layout: Layout,
    sender: CallSign,
}

impl<'a> FrameWriter<'a> {
    pub fn new(body: &'a mut [u8], layout: Layout, sender: CallSign) -> Self {
        FrameWriter {
            bits: BitWriter::new(body),
            layout,
            sender,
        }
    }

    pub fn header(&mut self, header: Header) {
        header.write(&mut self.bits, self.sender, self.layout.id_bits);
    }

    /// A list of the first of `choices` that leaves room to begin `whole`. It is empty if there is
    /// none, or if `whole` needs no such help.
    pub fn excerpt(&mut self, whole: &StationSet, choices: impl Iterator<Item = StationSet>) {
        let layout = self.layout;
        let room = self.bits.room() - 2 * (1 + layout.parts());
        let is_needed = layout.ids_len(whole.len()).min(layout.stations) > room;
        let mut choices = choices.take_while(|_| is_needed);
        let excerpt = choices.find(|it| layout.ids_len(it.len()) <= room);
        self.set(
            &excerpt.unwrap_or_else(|| whole.emptied()),
            core::iter::empty,
        );
    }

    /// A list of `set` if that fits, or else as many of its parts as do, taken in `order`.
    pub fn set<I: Iterator<Item = usize>>(&mut self, set: &StationSet, order: impl FnOnce() -> I) {
        let (layout, len) = (self.layout, set.len());
        let is_listed = layout.ids_len(len) < self.bits.room();
        self.bits.put(is_listed.into(), 1);
        if is_listed {
            self.bits.put(len as u64, layout.id_bits);
            return self.list(set, len, |_, _| {});
        }
        let mut room = self.bits.room() - layout.parts();
        let mut parts: Parts = 0;
        for part in order() {
            if let Some(rest) = room.checked_sub(layout.ids_of(part).len()) {
                (room, parts) = (rest, parts | 1 << part);
            }
        }
        self.bits.put(parts.into(), layout.parts() as u32);
        for (place, bits) in layout.bytes_of(parts) {
            self.bits.put(set.byte(place).into(), bits);
        }
    }

    /// The plain entries of `ids`.
    pub fn entries(&mut self, table: &Table, ids: &StationSet, code: &RowCode) {
        self.bits.put(code.rows() as u64, self.layout.id_bits);
        code.write_widths(&mut self.bits);
        self.list(ids, code.rows(), |bits, id| code.write(bits, table.row(id)));
    }

    /// The gap before each of the `count` ids, and whatever `after` puts behind it.
    fn list(
        &mut self,
        ids: &StationSet,
        count: usize,
        after: impl Fn(&mut BitWriter<'_>, StationId),
    ) {
        let (gap_bits, mut next) = (self.layout.gap_bits(count), 0);
        for id in ids.iter() {
            self.bits.put_rice((id - next).into(), gap_bits);
            next = id + 1;
            after(&mut self.bits, id);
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

    pub fn header(&mut self) -> Result<(CallSign, Header), Malformed> {
        Header::read(&mut self.bits, self.layout.id_bits)
    }

    /// What the frame has of a set.
    pub fn set(&mut self) -> Result<StationSet, Malformed> {
        let mut set = StationSet::new(self.layout.stations);
        if self.bits.take_flag()? {
            let count = self.bits.take(self.layout.id_bits)? as usize;
            self.list(count, |_, id| {
                set.insert(id);
                Ok(())
            })?;
            return Ok(set);
        }
        let parts = self.bits.take(self.layout.parts() as u32)? as Parts;
        for (place, bits) in self.layout.bytes_of(parts) {
            set.add_byte(place, self.bits.take(bits)? as u8);
        }
        Ok(set)
    }

    /// Passes each plain entry to `take`.
    #[inline]
    pub fn entries(&mut self, mut take: impl FnMut(StationId, &Row)) -> Result<(), Malformed> {
        let layout = self.layout;
        let count = self.bits.take(layout.id_bits)? as usize;
        let rows = RowReader::new(&mut self.bits, layout.columns)?;
        self.list(count, |bits, id| {
            (rows.read(bits, layout.column_bits())).map(|row| take(id, &row))
        })
    }

    /// Passes `count` ids to `take`, which reads whatever is behind each.
    #[inline]
    fn list(
        &mut self,
        count: usize,
        mut take: impl FnMut(&mut BitReader<'_>, StationId) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let (gap_bits, mut next) = (self.layout.gap_bits(count), 0);
        for _ in 0..count {
            let id = next + self.bits.take_rice(gap_bits)?;
            next = id + 1;
            if id >= self.layout.stations as u64 {
                return Err(Malformed::OutOfRange);
            }
            take(&mut self.bits, id as StationId)?;
        }
        Ok(())
    }

    fn widths(&mut self) -> Result<Widths, Malformed> {
        let mut widths = Widths::default();
        for (width, &most) in widths.iter_mut().zip(self.layout.column_bits()) {
            *width = most.min(self.bits.take_number(width_of(most.into()))? as u32);
        }
        Ok(widths)
    }

    pub fn sample(&mut self, seed: u64) -> Result<Sample, Malformed> {
        let mut sample = Sample::new(self.layout.stations);
        let bytes = self.bits.take(self.layout.sample_len_bits)? as usize;
        for place in Sample::order(self.layout.stations, seed).take(bytes) {
            sample.add(place, self.bits.take(8)? as u8);
        }
        Ok(sample)
    }

    pub fn parities(&mut self) -> Result<Option<Parities>, Malformed> {
        let count = self.bits.take(PARITY_COUNT_BITS)? as u32;
        if count == 0 {
            return Ok(None);
        }
        let widths = self.widths()?;
        Ok(Some(Parities {
            count,
            widths,
            check: self.bits.take(CHECK_BITS)?,
            planes: (0..widths.iter().sum())
                .map(|_| self.bits.take(count))
                .collect::<Result<_, _>>()?,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::carrier::gossip::frames::{Name, Nomination, PARTS, Stage};
    use crate::{Class, MAX_STATIONS, TAG_LEN, Timing};

    /// What one frame of `body_len` bytes tells of `set`, if it starts with part `first`.
    fn told(set: &StationSet, stations: usize, body_len: usize, first: usize) -> StationSet {
        let (mut body, layout) = (vec![0; body_len], Layout::new(stations, &[]));
        let order = || (0..layout.parts()).map(|part| (first + part) % layout.parts());
        FrameWriter::new(&mut body, layout, CallSign(7)).set(set, order);
        FrameReader::new(&body, layout).set().unwrap()
    }

    #[test]
    fn an_excerpt_is_the_first_choice_that_fits_and_the_set_behind_it_still_reads() {
        for (stations, is_needed) in [(40, false), (800, true), (3_000, true)] {
            let first = |size: usize| {
                let mut set = StationSet::new(stations);
                (0..size).for_each(|index| set.insert((index * 7 % stations) as StationId));
                set
            };
            let (whole, layout) = (first(stations / 2), Layout::new(stations, &[]));
            for most in 10..=stations / 2 {
                let mut body = [0; 50];
                let mut writer = FrameWriter::new(&mut body, layout, CallSign(7));
                writer.excerpt(&whole, [most, 10].map(first).into_iter());
                writer.set(&whole, || 0..layout.parts());
                let mut reader = FrameReader::new(&body, layout);
                let [excerpt, rest] = [(); 2].map(|()| reader.set().unwrap());
                let size = match is_needed {
                    true if most <= 40 || excerpt.len() == most => most,
                    true => 10,
                    false => 0,
                };
                assert_eq!(excerpt, first(size), "{most} of {stations}");
                assert!(is_needed || rest == whole);
                assert_eq!(rest.without(&whole).len(), 0);
            }
        }
    }

    #[test]
    fn the_shortest_frame_of_any_roster_holds_a_whole_part_of_the_voters() {
        for stations in 1..=MAX_STATIONS {
            let mut class = Class::new(stations, 10, 4, 10);
            (class.input_bits, class.min_cut) = (1, 4);
            let mut body = vec![0; Timing::of(&class).frame_len - TAG_LEN];
            let (layout, voters) = (
                Layout::new(stations, &[]),
                StationSet::new(stations).complement(),
            );
            let mut writer = FrameWriter::new(&mut body, layout, CallSign(7));
            writer.header(Header::Votes(Nomination::new(
                Name {
                    digest: 0,
                    table: (stations, 0),
                },
                Stage::Proposed,
            )));
            writer.excerpt(&voters, core::iter::empty());
            writer.set(&voters, || 0..1);
            let mut reader = FrameReader::new(&body, layout);
            reader.header().unwrap();
            let told = reader.set().unwrap().len() + reader.set().unwrap().len();
            assert!(told >= layout.ids_of(0).len(), "{stations} stations");
        }
    }

    #[test]
    fn a_set_of_any_size_gets_across_and_a_small_one_in_one_frame() {
        const BODY_LEN: usize = 50;
        for stations in [40, 800, 1_000, 3_000] {
            let mut set = StationSet::new(stations);
            for size in 1..=stations {
                set.insert((size * 7 % stations) as StationId);
                let mut heard = told(&set, stations, BODY_LEN, 0);
                assert!(size > 20 || heard == set, "{size} of {stations}");
                for first in 1..PARTS {
                    heard |= &told(&set, stations, BODY_LEN, first);
                }
                assert_eq!(heard, set, "{size} of {stations}");
            }
        }
    }
}
