//! A list of rows, as the gather and the pool carry them.

use alloc::vec::Vec;

use super::format::Format;
use crate::wire::bits::{BitReader, BitWriter, Malformed, width_of};

/// The different asks for missed results that one gather carries.
pub(crate) const ASKS: usize = 16;

/// So many fixed stations take turns in one row for a battery's level.
pub(crate) const BATTERY_TURNS: usize = 8;

const COUNT: u32 = 16;
/// The length of the shortest row.
const LEN: u32 = u8::BITS;
/// The width in which each row says how much longer it is.
const EXCESS: u32 = 4;
/// The first row's number.
const NUMBER: u32 = 17;
/// The low bits of the Rice code for the gaps between numbers.
const LOW: u32 = 4;

/// What the rows' numbers stand for: first the rovers, then asks and batteries, and then fixed stations.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowNumbers {
    pub rovers: usize,
    /// From here on a row has no bytes, and says only that its station is up.
    pub first_station: usize,
    pub end: usize,
    /// See [`RowList::unit`].
    unit: usize,
}

impl RowNumbers {
    pub fn of(format: &Format) -> RowNumbers {
        let first_station = format.rovers + ASKS + format.stations.div_ceil(BATTERY_TURNS);
        RowNumbers {
            rovers: format.rovers,
            first_station,
            end: first_station + format.stations,
            unit: RowList::unit(format.longest_row),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Row<'a> {
    pub number: usize,
    /// Whether its rover holds the root's announcement.
    pub is_holder: bool,
    pub bytes: &'a [u8],
}

/// Rows in ascending order of number. A relay hears thousands of lists, so their bytes lie side by side.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RowList {
    heads: Vec<Head>,
    bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Head {
    number: u32,
    is_holder: bool,
    len: u16,
}

impl<'a> FromIterator<Row<'a>> for RowList {
    fn from_iter<I: IntoIterator<Item = Row<'a>>>(rows: I) -> RowList {
        let mut bytes = Vec::new();
        let heads = Vec::from_iter(rows.into_iter().map(|row| {
            bytes.extend(row.bytes);
            Head {
                number: row.number as u32,
                is_holder: row.is_holder,
                len: row.bytes.len() as u16,
            }
        }));
        debug_assert!(heads.is_sorted_by(|a, b| a.number < b.number));
        RowList { heads, bytes }
    }
}

impl RowList {
    /// The bits before the first row.
    pub(super) const HEAD: u32 = COUNT + LEN + EXCESS + 1 + NUMBER + LOW;

    /// The most bytes of a row.
    pub const LONGEST_ROW: usize = u8::MAX as usize;

    /// The bytes that a length counts in. The window's rows may be longer than that, but are all alike.
    pub fn unit(longest_row: usize) -> usize {
        if longest_row > Self::LONGEST_ROW {
            16
        } else {
            1
        }
    }

    /// The bits after the head that a list is given for one row of `len` bytes, with some to spare.
    pub fn least_room(len: usize) -> usize {
        8 * len + 18
    }

    /// The bits that each row takes in a list of neighbouring rows of `len` bytes.
    pub fn usual_bits(len: usize) -> usize {
        (8 * len + 3).max(4)
    }

    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        let mut rest = &self.bytes[..];
        self.heads.iter().map(move |head| {
            let bytes;
            (bytes, rest) = rest.split_at(head.len.into());
            Row {
                number: head.number as usize,
                is_holder: head.is_holder,
                bytes,
            }
        })
    }

    pub(super) fn emit(&self, numbers: RowNumbers, bits: &mut BitWriter) {
        let sized = self.iter().filter(|it| it.number < numbers.first_station);
        let (shortest, longest) = sized.fold((None, 0), |(shortest, longest), it| {
            let len = it.bytes.len() / numbers.unit;
            (Some(len.min(shortest.unwrap_or(len))), len.max(longest))
        });
        let shortest = shortest.unwrap_or(0);
        let excess = width_of((longest - shortest) as u64);
        let has_marks = self.heads.iter().any(|it| it.is_holder);
        let mut next = self.heads.first().map_or(0, |it| it.number as usize);
        let span = (self.heads.last()).map_or(0, |it| it.number as usize + 1 - next);
        let low = low_bits(span, self.heads.len());
        bits.put(self.heads.len() as u64, COUNT);
        bits.put(shortest as u64, LEN);
        bits.put(excess.into(), EXCESS);
        bits.put(has_marks.into(), 1);
        bits.put(next as u64, NUMBER);
        bits.put(low.into(), LOW);
        for row in self.iter() {
            bits.put_rice((row.number - next) as u64, low);
            bits.put(row.is_holder.into(), has_marks.into());
            next = row.number + 1;
            if row.number < numbers.first_station {
                bits.put((row.bytes.len() / numbers.unit - shortest) as u64, excess);
                row.bytes.iter().for_each(|&it| bits.put(it.into(), 8));
            }
        }
    }

    pub(super) fn parse(numbers: RowNumbers, bits: &mut BitReader) -> Result<Self, Malformed> {
        let (count, shortest) = (bits.take(COUNT)? as usize, bits.take(LEN)?);
        let (excess, has_marks) = (bits.take(EXCESS)? as u32, bits.take_flag()?);
        let (mut next, low) = (bits.take(NUMBER)? as usize, bits.take(LOW)? as u32);
        let mut list = RowList {
            heads: Vec::with_capacity(count.min(bits.remaining())),
            bytes: Vec::with_capacity(bits.remaining() / 8 + size_of::<u64>()),
        };
        for _ in 0..count {
            let number = next + bits.take_rice(low)? as usize;
            let is_holder = has_marks && bits.take_flag()?;
            let len = match number < numbers.first_station {
                true => (shortest + bits.take(excess)?) as usize,
                false => 0,
            };
            if number >= numbers.end || len > Self::LONGEST_ROW {
                return Err(Malformed::OutOfRange);
            }
            let len = len * numbers.unit;
            bits.take_unaligned(len, &mut list.bytes)?;
            list.heads.push(Head {
                number: number as u32,
                is_holder,
                len: len as u16,
            });
            next = number + 1;
        }
        Ok(list)
    }
}

/// Says how long a list would be, as rows are chosen for it in any order.
pub(crate) struct ListSize {
    first_station: usize,
    rows: usize,
    least_number: usize,
    greatest_number: usize,
    has_marks: bool,
    /// Of the rows that state a length.
    sized: usize,
    shortest: usize,
    longest: usize,
    bytes: usize,
}

impl ListSize {
    pub fn new(numbers: RowNumbers) -> ListSize {
        ListSize {
            first_station: numbers.first_station,
            rows: 0,
            least_number: usize::MAX,
            greatest_number: 0,
            has_marks: false,
            sized: 0,
            shortest: usize::MAX,
            longest: 0,
            bytes: 0,
        }
    }

    /// Adds a row, and returns the most bits that the list then takes after its head.
    #[inline]
    pub fn add(&mut self, row: Row) -> usize {
        let len = row.bytes.len();
        if row.number < self.first_station {
            self.sized += 1;
            (self.shortest, self.longest) = (self.shortest.min(len), self.longest.max(len));
        }
        (self.rows, self.bytes) = (self.rows + 1, self.bytes + len);
        self.has_marks |= row.is_holder;
        self.least_number = self.least_number.min(row.number);
        self.greatest_number = self.greatest_number.max(row.number);
        let span = self.greatest_number + 1 - self.least_number;
        let low = low_bits(span, self.rows);
        let each = low as usize + 1 + usize::from(self.has_marks);
        let excess = width_of(self.longest.saturating_sub(self.shortest) as u64) as usize;
        self.rows * each + ((span - self.rows) >> low) + 8 * self.bytes + self.sized * excess
    }
}

/// Of the Rice code for the gaps between so many numbers, in a `span` of them. Those that fall due together are close.
fn low_bits(span: usize, count: usize) -> u32 {
    (span / count.max(1)).clamp(1, u16::MAX.into()).ilog2()
}
