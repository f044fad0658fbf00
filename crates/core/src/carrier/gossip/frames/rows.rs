//! How the rows of a list of entries are written.
//!
//! Tallies are heavy-tailed, so a value takes its column's usual width and one bit more, and two
//! bits for each that it is wider. A column that is 0 throughout the list takes none.
//!
//! After an abort most rows have one mark other than 0. The list then gives that *common mark*
//! once, and each row's mark is XORed with it, so that aborts do not make the next run slower.

use super::Widths;
use crate::carrier::gossip::table::{Table, row::COLUMNS, row::Row};
use crate::wire::bits::{BitReader, BitWriter, Malformed, number_len, width_of};

/// Holds any width, plus one.
const WIDTH_BITS: u32 = 6;

/// In the place of the first width, says that a common mark comes before the widths.
const HAS_COMMON_MARK: u64 = (1 << WIDTH_BITS) - 1;

/// The code of one list, and the room that its rows take so far.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowCode {
    columns: usize,
    common_mark: u32,
    usual: Widths,
    /// A bit for each column in which some row is not 0.
    used: u32,
    rows: usize,
    /// The bits of a row in which no value is wider than usual.
    usual_row_bits: usize,
    bits: usize,
}

impl RowCode {
    /// The code that is shortest for all of `table`, with no rows yet.
    pub fn of(table: &Table) -> Self {
        let mut usual = Widths::default();
        for ((usual, counts), planes) in usual.iter_mut().zip(table.widths()).zip(table.planes()) {
            // One bit more costs each row that fits a bit, and saves one in each that is two wider.
            let (mut fitting, mut much_wider) = (0, table.len() - usize::from(counts[0]));
            let is_best = |&width: &usize| {
                fitting += usize::from(counts[width]);
                much_wider -= usize::from(counts[width + 1]);
                fitting >= much_wider
            };
            *usual = (0..planes.len()).find(is_best).unwrap_or(0) as u32;
        }
        let mut code = Self::empty(table.planes().len(), usual);
        code.common_mark = table.common_mark();
        if code.common_mark != 0 {
            code.usual[0] = 0;
            code.bits += (number_len(HAS_COMMON_MARK, WIDTH_BITS)
                + number_len(code.common_mark.into(), u32::BITS)) as usize;
        }
        code
    }

    /// The code that is shortest for `row`, with no rows yet.
    pub fn of_row(row: &[u32]) -> Self {
        let width = |column| {
            row.get(column)
                .map_or(0, |&value: &u32| width_of(value.into()))
        };
        Self::empty(row.len(), core::array::from_fn(width))
    }

    fn empty(columns: usize, usual: Widths) -> Self {
        RowCode {
            columns,
            common_mark: 0,
            usual,
            used: 0,
            rows: 0,
            usual_row_bits: 0,
            bits: columns,
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The bits of the widths and the rows.
    pub fn bits(&self) -> usize {
        self.bits
    }

    /// The code of the list with `row` added.
    #[inline]
    pub fn with(mut self, row: &[u32]) -> Self {
        for (column, (&value, &usual)) in row.iter().zip(&self.usual).enumerate() {
            let value = self.coded(column, value);
            if value != 0 && self.used >> column & 1 == 0 {
                self.used |= 1 << column;
                let header = number_len(u64::from(usual) + 1, WIDTH_BITS) - 1;
                self.bits += header as usize + self.rows * (usual as usize + 1);
                self.usual_row_bits += usual as usize + 1;
            }
            let excess = width_of(value.into()).saturating_sub(usual);
            self.bits += (2 * excess).saturating_sub(1) as usize;
        }
        self.rows += 1;
        self.bits += self.usual_row_bits;
        self
    }

    pub fn write_widths(&self, bits: &mut BitWriter<'_>) {
        if self.common_mark != 0 {
            bits.put_number(HAS_COMMON_MARK, WIDTH_BITS);
            bits.put_number(self.common_mark.into(), u32::BITS);
        }
        for (column, &usual) in self.usual[..self.columns].iter().enumerate() {
            let used = u64::from(self.used >> column & 1);
            bits.put_number(used * (u64::from(usual) + 1), WIDTH_BITS);
        }
    }

    #[inline]
    pub fn write(&self, bits: &mut BitWriter<'_>, row: &[u32]) {
        for (column, (&value, &usual)) in row.iter().zip(&self.usual).enumerate() {
            if self.used >> column & 1 == 1 {
                bits.put_usual(self.coded(column, value), usual);
            }
        }
    }

    #[inline]
    fn coded(&self, column: usize, value: u32) -> u32 {
        match column {
            0 => value ^ self.common_mark,
            _ => value,
        }
    }
}

/// Reads the rows of one list.
pub(crate) struct RowReader {
    common_mark: u32,
    usual: [Option<u32>; COLUMNS],
}

impl RowReader {
    pub fn new(bits: &mut BitReader<'_>, columns: usize) -> Result<Self, Malformed> {
        let (mut first, mut common_mark) = (bits.take_number(WIDTH_BITS)?, 0);
        if first == HAS_COMMON_MARK {
            common_mark = bits.take_number(u32::BITS)? as u32;
            first = bits.take_number(WIDTH_BITS)?;
        }
        let width = |number: u64| (number as u32).checked_sub(1);
        let mut usual = [None; COLUMNS];
        usual[0] = width(first);
        for usual in &mut usual[1..columns] {
            *usual = width(bits.take_number(WIDTH_BITS)?);
        }
        Ok(RowReader { common_mark, usual })
    }

    /// No value may be wider than its column's `most` bits.
    #[inline]
    pub fn read(&self, bits: &mut BitReader<'_>, most: &[u32]) -> Result<Row, Malformed> {
        let mut row = Row::default();
        for ((value, usual), &most) in row.iter_mut().zip(self.usual).zip(most) {
            if let Some(usual) = usual {
                *value = bits.take_usual(usual, most)?;
            }
        }
        row[0] ^= self.common_mark;
        Ok(row)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Run;
    use crate::wire::mix::mix;

    const RUN: Run = 1 << 30;

    /// Twenty members, whose snapshots lag by `lag` of a random number.
    fn table_of(seed: u64, lag: impl Fn(u64) -> Run) -> Table {
        let member = |id: u16| {
            let draw = mix(seed, id.into());
            let tally = (draw >> 32 >> (seed % 24) >> (draw % 9)) as u32;
            let rare = u32::from(draw.is_multiple_of(31));
            (id, [lag(draw) as u32, tally, 100 * rare])
        };
        Table::of_census(20, RUN, (0..20).map(member))
    }

    #[test]
    fn a_mark_that_all_rows_have_is_written_once() {
        let bits = |lag| {
            let table = table_of(0, |_| lag);
            let rows = (0..20).map(|id| table.row(id));
            rows.fold(RowCode::of(&table), RowCode::with).bits()
        };
        assert_eq!([1, 5000].map(|lag| bits(lag) - bits(0)), [15, 27]);
    }

    #[test]
    fn rows_read_back_and_take_exactly_the_bits_that_were_counted() {
        for seed in 0..2000 {
            let common = [0, 1, 100, RUN][seed as usize / 500];
            let table = table_of(seed, |draw| match draw % 10 < seed % 11 {
                true => common,
                false => draw >> 34 >> (draw % 31),
            });
            let rows = || (0..seed as u16 % 21).map(|id| table.row(id));
            let code = rows().fold(RowCode::of(&table), RowCode::with);
            let mut bytes = [0; 512];
            let mut writer = BitWriter::new(&mut bytes);
            code.write_widths(&mut writer);
            rows().for_each(|row| code.write(&mut writer, row));
            assert_eq!(8 * 512 - writer.room(), code.bits());

            let mut bits = BitReader::new(&bytes);
            let reader = RowReader::new(&mut bits, code.columns).unwrap();
            for row in rows() {
                let read = reader.read(&mut bits, &[32; COLUMNS]).unwrap();
                assert_eq!(&read[..row.len()], row);
            }
        }
    }
}
