//! One file of [frames](super::frame), and where its records lie.
//!
//! A file that is written afresh has its records in the order of their keys, up to the [`OWNER`]. Of
//! those, memory holds only the first key of each page. It holds the place of each later one.

use std::collections::BTreeMap;
use std::io::{self, BufReader, Read};
use std::ops::{Bound, ControlFlow, RangeInclusive};
use std::sync::{Arc, Mutex, MutexGuard};

use super::frame::{self, Frame, Key, PAGE, RECORD_HEAD, Sum};
use super::{Bytes, Fault, NO_PANIC};

/// Holds the fleet's id. It is the greatest key, so a file without it is not whole.
pub(super) const OWNER: Key = (u8::MAX, 0);

/// A file that is `len` long is read, and written afresh, in parts of this size. Large ones are
/// faster, but stay in the heap.
fn stride(len: u64) -> u64 {
    (len / 1024).clamp(PAGE, 64 << 10)
}

/// Memory holds the places of so many records, and of one more for every eight that are in order
/// beyond a [`SMALL_STORE`], which costs little to write afresh.
const MOST_RECENT: usize = 1024;
const SMALL_STORE: usize = 16 << 10;

pub(super) struct Segment {
    pub file: Arc<dyn Bytes>,
    /// As it was read.
    pub tip: Tip,
    /// Stretches of the records that are in order, by their first keys.
    sorted: Vec<(Key, Place)>,
    sorted_count: usize,
    /// It is never held while the disk is read, so a write waits for no reader.
    index: Mutex<Index>,
}

struct Index {
    recent: BTreeMap<Key, Place>,
    /// The bytes of each kind's records. One that is in order counts though a later one replaces it.
    live: [u64; 256],
}

/// Where a file's sound frames end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Tip {
    pub end: u64,
    /// Where the last one starts, and its checksum.
    last: (u64, Sum),
}

#[derive(Clone, Copy)]
struct Place {
    offset: u64,
    len: u64,
}

/// Fills an empty file, in the order of the keys.
pub(super) struct Draft {
    file: Arc<dyn Bytes>,
    tip: Tip,
    frame: Frame,
}

impl Tip {
    const EMPTY: Tip = Tip {
        end: PAGE,
        last: (0, [0; 16]),
    };

    /// Writes `frame` here, and returns the tip after it.
    pub fn write(self, file: &dyn Bytes, frame: &Frame) -> io::Result<Tip> {
        let (sectors, sum) = frame.sealed(self.last.1);
        file.write(self.end, &sectors)?;
        Ok(self.after(frame, sum))
    }

    /// Whether `file` still has the frames up to here.
    pub fn is_in(self, file: &dyn Bytes) -> io::Result<bool> {
        let mut sum = Sum::default();
        if file.len()? >= self.end {
            file.read(self.last.0, &mut sum)?;
        }
        Ok(sum == self.last.1)
    }

    fn after(self, frame: &Frame, sum: Sum) -> Tip {
        Tip {
            end: self.end + frame.room(),
            last: (self.end, sum),
        }
    }
}

impl Segment {
    /// Verifies the frames of `file`, up to the first that is torn or damaged. Only its records of the
    /// kinds that are `wanted` can be looked up.
    pub fn read(file: Arc<dyn Bytes>, wanted: fn(u8) -> bool) -> Result<Self, Fault> {
        let mut segment = Segment {
            file: file.clone(),
            tip: Tip::EMPTY,
            // One allocation, since each that it outgrew would stay in the heap.
            sorted: Vec::with_capacity((file.len()? / PAGE) as usize),
            sorted_count: 0,
            index: Mutex::new(Index {
                recent: BTreeMap::new(),
                live: [0; 256],
            }),
        };
        let (len, mut frame, mut is_sorted) = (file.len()?, Frame::default(), true);
        let mut rest = BufReader::with_capacity(stride(len) as usize, Stretch(&*file, PAGE..len));
        let mut read = |out: &mut [u8]| rest.read_exact(out);
        while let Some(sum) = frame.read(
            len.saturating_sub(segment.tip.end),
            segment.tip.last.1,
            &mut read,
        )? {
            for (key, place) in places(&frame, segment.tip.end) {
                if is_sorted {
                    segment.note_sorted(key, place);
                    is_sorted = key != OWNER;
                } else if wanted(key.0) {
                    segment.index().note(key, place);
                }
            }
            segment.tip = segment.tip.after(&frame, sum);
        }
        Ok(segment)
    }

    /// Takes in the `frame` that has brought the file to `tip`.
    pub fn note(&self, frame: &Frame, tip: Tip) {
        let mut index = self.index();
        places(frame, tip.last.0).for_each(|(key, place)| index.note(key, place));
    }

    fn index(&self) -> MutexGuard<'_, Index> {
        self.index.lock().expect(NO_PANIC)
    }

    fn note_sorted(&mut self, key: Key, place: Place) {
        match self.sorted.last_mut() {
            Some((_, last))
                if last.offset + last.len == place.offset && last.len + place.len <= PAGE =>
            {
                last.len += place.len
            }
            _ => self.sorted.push((key, place)),
        }
        self.sorted_count += 1;
        self.index().live[usize::from(key.0)] += place.len;
    }

    pub fn get(&self, key: Key) -> Result<Option<Vec<u8>>, Fault> {
        self.walk(key..=key, |_, value| Ok(ControlFlow::Break(value.into())))
    }

    /// Visits the records with these `keys` in order, until a visit breaks off.
    pub fn walk<T>(
        &self,
        keys: RangeInclusive<Key>,
        mut visit: impl FnMut(Key, &[u8]) -> Result<ControlFlow<T>, Fault>,
    ) -> Result<Option<T>, Fault> {
        let next = |from| {
            let (index, rest) = (self.index(), (from, Bound::Included(*keys.end())));
            index.recent.range(rest).next().map(|it| (*it.0, *it.1))
        };
        let recent = next(Bound::Included(*keys.start()));
        let mut recent = std::iter::successors(recent, |it| next(Bound::Excluded(it.0))).peekable();
        let (mut bytes, mut own) = (Vec::new(), Vec::new());
        // An empty value stands for a record that is erased.
        let mut visit = |key, value: &[u8]| match value {
            [] => Ok(None),
            _ => visit(key, value).map(ControlFlow::break_value),
        };
        let first = self
            .sorted
            .partition_point(|it| it.0 <= *keys.start())
            .saturating_sub(1);
        let stretches = self.sorted[first..]
            .iter()
            .take_while(|it| it.0 <= *keys.end());
        // Most reads are of one recent record, and need no stretch.
        let is_recent = keys.start() == keys.end() && recent.peek().is_some();
        for stretch in stretches.filter(|_| !is_recent).map(Some).chain([None]) {
            let sorted = stretch.map(|it| self.records_at(it.1, &mut bytes));
            let sorted = sorted.transpose()?.unwrap_or_default().into_iter();
            let sorted = sorted.filter(|it| keys.contains(&it.0));
            let end = stretch.is_none().then_some((*keys.end(), &[][..]));
            for (key, mut value) in sorted.chain(end) {
                while let Some((recent_key, place)) = recent.next_if(|it| it.0 <= key) {
                    value = if recent_key == key { &[] } else { value };
                    if let Some(found) = visit(recent_key, self.records_at(place, &mut own)?[0].1)?
                    {
                        return Ok(Some(found));
                    }
                }
                if let Some(found) = visit(key, value)? {
                    return Ok(Some(found));
                }
            }
        }
        Ok(None)
    }

    fn records_at<'a>(
        &self,
        place: Place,
        bytes: &'a mut Vec<u8>,
    ) -> Result<Vec<(Key, &'a [u8])>, Fault> {
        bytes.resize(place.len as usize, 0);
        self.file.read(place.offset, bytes)?;
        frame::verified(bytes)
    }

    /// The bytes of the records whose kinds are `wanted`.
    pub fn live(&self, wanted: fn(u8) -> bool) -> u64 {
        let kinds = (0..=u8::MAX).zip(self.index().live);
        kinds.filter(|it| wanted(it.0)).map(|it| it.1).sum()
    }

    /// Whether memory holds `times` too many places.
    pub fn is_crowded(&self, times: usize) -> bool {
        self.index().recent.len()
            > times * (MOST_RECENT + self.sorted_count.saturating_sub(SMALL_STORE) / 8)
    }
}

impl Index {
    fn note(&mut self, key: Key, place: Place) {
        let replaced = self.recent.insert(key, place).map_or(0, |it| it.len);
        let live = &mut self.live[usize::from(key.0)];
        *live = *live + place.len - replaced;
    }
}

/// Where the records of a `frame` lie, if that begins at `start`.
fn places(frame: &Frame, start: u64) -> impl Iterator<Item = (Key, Place)> {
    frame.records().map(move |(offset, key, value)| {
        let (offset, len) = (start + offset, (RECORD_HEAD + value.len()) as u64);
        (key, Place { offset, len })
    })
}

impl Draft {
    pub fn new(file: Arc<dyn Bytes>) -> Self {
        Draft {
            file,
            tip: Tip::EMPTY,
            frame: Frame::default(),
        }
    }

    pub fn push(&mut self, key: Key, value: &[u8]) -> io::Result<()> {
        if self.frame.room() + (RECORD_HEAD + value.len()) as u64 > stride(self.tip.end) {
            self.tip = (self.tip).write(&*self.file, &std::mem::take(&mut self.frame))?;
        }
        self.frame.push(key, value);
        Ok(())
    }

    pub fn finish(self) -> io::Result<(Arc<dyn Bytes>, Tip)> {
        let tip = self.tip.write(&*self.file, &self.frame)?;
        self.file.write(0, &frame::head(tip.end))?;
        Ok((self.file, tip))
    }
}

struct Stretch<'a>(&'a dyn Bytes, std::ops::Range<u64>);

impl Read for Stretch<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let len = out.len().min((self.1.end - self.1.start) as usize);
        self.0.read(self.1.start, &mut out[..len])?;
        self.1.start += len as u64;
        Ok(len)
    }
}
