//! Numbers in rows and columns. A microcontroller has no room for a snapshot at four bytes a number, nor for
//! one long block, so each column is apart, with only the bytes that its numbers need.

use alloc::vec::Vec;
use core::fmt;
use core::hash::{Hash, Hasher};

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, Default, Eq)]
pub(super) struct Grid {
    rows: usize,
    /// A column has room for so many rows, until a later one is set. The last rows are mostly relays', and empty.
    room: usize,
    columns: Vec<Column>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Column {
    /// The bytes of each number, and the highest that they hold.
    width: usize,
    most: u32,
    /// With four to spare, so that a whole word can be read at any row.
    bytes: Vec<u8>,
}

impl Column {
    fn new(rows: usize, highest: u32) -> Self {
        let width = (u32::BITS - highest.leading_zeros()).div_ceil(8) as usize;
        let (most, bytes) = (
            ((1u64 << (8 * width)) - 1) as u32,
            vec![0; rows * width + 4],
        );
        Column { width, most, bytes }
    }

    #[inline]
    fn word(&self, row: usize) -> u32 {
        let bytes = self.bytes.get(row * self.width..);
        (bytes.and_then(<[u8]>::first_chunk)).map_or(0, |&it| u32::from_le_bytes(it))
    }

    #[inline]
    fn put(&mut self, row: usize, number: u32) {
        let (word, end) = (self.word(row) & !self.most | number, row * self.width + 4);
        if self.bytes.len() < end {
            if number == 0 {
                return;
            }
            self.bytes.resize(end, 0);
        }
        self.bytes[row * self.width..][..4].copy_from_slice(&word.to_le_bytes());
    }
}

impl Grid {
    /// All zeros.
    pub fn new(rows: usize, columns: usize) -> Self {
        let columns = vec![Column::new(rows, 0); columns];
        Grid {
            rows,
            room: rows,
            columns,
        }
    }

    pub fn with_room(self, room: usize) -> Self {
        Grid { room, ..self }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn columns(&self) -> usize {
        self.columns.len()
    }

    pub fn insert_zeros(&mut self, columns: core::ops::Range<usize>) {
        columns.for_each(|at| self.columns.insert(at, Column::new(self.rows, 0)));
    }

    /// 0 past the last column.
    #[inline]
    pub fn get(&self, row: usize, column: usize) -> u32 {
        assert!(row < self.rows);
        (self.columns.get(column)).map_or(0, |it| it.word(row) & it.most)
    }

    #[inline]
    pub fn set(&mut self, row: usize, column: usize, number: u32) {
        assert!(row < self.rows);
        let column = &mut self.columns[column];
        if number > column.most {
            let old = core::mem::replace(column, Column::new(self.room, number));
            let rows = if old.most > 0 { self.rows } else { 0 };
            (0..rows).for_each(|row| column.put(row, old.word(row) & old.most));
        }
        column.put(row, number);
    }

    fn numbers(&self) -> impl Iterator<Item = u32> {
        (0..self.rows).flat_map(|row| self.columns.iter().map(move |it| it.word(row) & it.most))
    }
}

impl PartialEq for Grid {
    fn eq(&self, other: &Self) -> bool {
        self.columns() == other.columns() && self.numbers().eq(other.numbers())
    }
}

impl Hash for Grid {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.rows, self.columns()).hash(state);
        self.numbers().for_each(|it| it.hash(state));
    }
}

/// In postcard this is the count of columns, and then a list of the numbers, row by row.
impl Serialize for Grid {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let len = self.rows * self.columns();
        let mut all = serializer.serialize_tuple(1 + len)?;
        all.serialize_element(&(self.columns(), len))?;
        // The same bytes. Postcard pushes a `u8`, but calls `memcpy` for even the least `u32`.
        for row in 0..self.rows {
            for column in &self.columns {
                match column.word(row) & column.most {
                    it @ ..128 => all.serialize_element(&(it as u8))?,
                    it @ ..0x4000 => all.serialize_element(&(it as u8 | 128, (it >> 7) as u8))?,
                    it => all.serialize_element(&it)?,
                }
            }
        }
        all.end()
    }
}

impl<'de> Deserialize<'de> for Grid {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, Reader)
    }
}

struct Reader;

impl<'de> Visitor<'de> for Reader {
    type Value = Grid;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("rows of numbers")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut all: A) -> Result<Grid, A::Error> {
        let mut next = || {
            all.next_element::<u32>()?
                .ok_or_else(|| Error::missing_field("a number"))
        };
        let (columns, len) = (next()? as usize, next()? as usize);
        let mut grid = Grid::new(len.checked_div(columns).unwrap_or(0), columns);
        for row in 0..grid.rows {
            (0..columns).try_for_each(|column| next().map(|it| grid.set(row, column, it)))?;
        }
        Ok(grid)
    }
}

#[test]
fn columns_widen_and_are_saved_as_plain_numbers() {
    let (numbers, mut grid) = (
        vec![0, 255, 7, 256, 127, 128, 0x3fff, 0x4000, 1 << 16, u32::MAX],
        Grid::new(5, 2).with_room(2),
    );
    grid.set(0, 0, 1 << 30);
    (0..10).for_each(|at| grid.set(at / 2, at % 2, numbers[at]));
    let bytes = postcard::to_allocvec(&(2usize, numbers)).unwrap();
    assert_eq!(postcard::to_allocvec(&grid).unwrap(), bytes);
    assert_eq!(postcard::from_bytes(&bytes), Ok(grid));
}
