//! One file of [frames](super::frame), and where each of its records lies.

use std::collections::BTreeMap;
use std::io::{self, BufReader, Read};
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::frame::{self, Frame, Key, PAGE, RECORD_HEAD, Sum};
use super::{Bytes, Fault};

/// A file is read, and written afresh, in parts of this size.
const STRIDE: u64 = 128 << 10;

pub(super) struct Tape {
    pub file: Arc<dyn Bytes>,
    pub tip: Tip,
    /// By kind, and then by index.
    places: BTreeMap<u8, BTreeMap<u64, Place>>,
    /// The bytes of each kind's records.
    live: [u64; 256],
}

/// Where a file's sound frames end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Tip {
    pub end: u64,
    /// Where the last one starts, and its checksum.
    last: (u64, Sum),
}

/// A record's offset, above 24 bits for its value's length. A million keys have one each.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place(u64);

/// Fills an empty file.
pub(super) struct Draft {
    file: Arc<dyn Bytes>,
    tip: Tip,
    frame: Frame,
}

impl Place {
    fn new(offset: u64, value: &[u8]) -> Self {
        Place(offset << 24 | value.len() as u64)
    }

    fn value_len(self) -> u64 {
        self.0 & 0xff_ffff
    }

    fn len(self) -> u64 {
        RECORD_HEAD as u64 + self.value_len()
    }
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

impl Tape {
    /// Verifies the frames of `file`, up to the first that is torn or damaged, and finds its records
    /// of the kinds that are `wanted`.
    pub fn read(file: Arc<dyn Bytes>, wanted: impl Fn(u8) -> bool) -> Result<Self, Fault> {
        let mut found = BTreeMap::<u8, Vec<(u64, Place)>>::new();
        let tip = scan(&*file, file.len()?, |offset, (kind, index), value| {
            if wanted(kind) {
                (found.entry(kind).or_default()).push((index, Place::new(offset, value)));
            }
            Ok(())
        })?;
        let mut live = [0; 256];
        // Sorting is several times as fast as inserting each.
        let places = found.into_iter().map(|(kind, mut places)| {
            places.sort_unstable_by_key(|&(index, place)| (index, std::cmp::Reverse(place)));
            places.dedup_by_key(|it| it.0);
            places.retain(|it| it.1.value_len() > 0);
            live[usize::from(kind)] = places.iter().map(|it| it.1.len()).sum();
            (kind, BTreeMap::from_iter(places))
        });
        Ok(Tape {
            places: places.collect(),
            file,
            tip,
            live,
        })
    }

    /// Takes in the `frame` that has brought the file to `tip`.
    pub fn note(&mut self, frame: &Frame, tip: Tip) {
        for (offset, (kind, index), value) in frame.records() {
            let places = self.places.entry(kind).or_default();
            let live = &mut self.live[usize::from(kind)];
            let replaced = if value.is_empty() {
                places.remove(&index)
            } else {
                let place = Place::new(self.tip.end + offset, value);
                *live += place.len();
                places.insert(index, place)
            };
            *live -= replaced.map_or(0, Place::len);
        }
        self.tip = tip;
    }

    /// What reads the value of `key`, if it has one. The read needs no lock on the tape.
    pub fn reader(&self, key: Key) -> Option<impl FnOnce() -> Result<Vec<u8>, Fault> + use<>> {
        let (place, file) = (self.place(key)?, self.file.clone());
        Some(move || {
            let mut record = vec![0; place.len() as usize];
            file.read(place.0 >> 24, &mut record)?;
            frame::value_in(key, &record).map(<[u8]>::to_vec)
        })
    }

    pub fn get(&self, key: Key) -> Result<Option<Vec<u8>>, Fault> {
        self.reader(key).map(|read| read()).transpose()
    }

    /// Those among `indices` that have a record of `kind`, in order.
    pub fn indices(
        &self,
        kind: u8,
        indices: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = u64> {
        let places = self.places.get(&kind).filter(|_| !indices.is_empty());
        (places.map(|it| it.range(indices)).into_iter().flatten()).map(|it| *it.0)
    }

    /// The bytes of the records whose kinds are `wanted`.
    pub fn live(&self, wanted: impl Fn(u8) -> bool) -> u64 {
        let kinds = (0..=u8::MAX).zip(self.live);
        kinds.filter(|it| wanted(it.0)).map(|it| it.1).sum()
    }

    /// Copies the records whose keys are `wanted`. They are verified, so no damage gets a new checksum.
    pub fn copy_to(&self, draft: &mut Draft, wanted: impl Fn(Key) -> bool) -> Result<(), Fault> {
        let tip = scan(&*self.file, self.tip.end, |offset, key, value| {
            if wanted(key) && self.place(key) == Some(Place::new(offset, value)) {
                draft.push(key, value)?;
            }
            Ok(())
        })?;
        match tip == self.tip {
            true => Ok(()),
            false => Err(Fault::Damaged(format!("at byte {}", tip.end))),
        }
    }

    fn place(&self, (kind, index): Key) -> Option<Place> {
        self.places.get(&kind)?.get(&index).copied()
    }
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
        if self.frame.room() > STRIDE {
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

/// Visits each record, with its offset, in the sound frames among the first `len` bytes of `file`.
fn scan(
    file: &dyn Bytes,
    len: u64,
    mut visit: impl FnMut(u64, Key, &[u8]) -> Result<(), Fault>,
) -> Result<Tip, Fault> {
    let (mut tip, mut frame) = (Tip::EMPTY, Frame::default());
    let mut rest = BufReader::with_capacity(STRIDE as usize, Stretch(file, PAGE..len));
    let mut read = |out: &mut [u8]| rest.read_exact(out);
    while let Some(sum) = frame.read(len.saturating_sub(tip.end), tip.last.1, &mut read)? {
        (frame.records())
            .try_for_each(|(offset, key, value)| visit(tip.end + offset, key, value))?;
        tip = tip.after(&frame, sum);
    }
    Ok(tip)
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
