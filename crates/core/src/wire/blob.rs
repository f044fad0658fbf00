//! Bytes that are too long for a frame, whole or as they arrive.
//!
//! A blob is cut into pieces, and those are grouped in generations. A frame carries the XOR of a
//! random choice from one generation (random linear network coding), so nearly every frame from a
//! station that knows more is of use, to every listener, whatever each has missed.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::bits::{BitReader, BitWriter, Malformed};
use super::echelon::Equation;
use super::mix::mix;

/// The random combinations of which the best is sent.
const TRIES: u64 = 16;

const HASH_LEN: usize = 8;

/// What a blob adds to bytes of any length that it can hold.
pub(crate) const OVERHEAD: usize = HASH_LEN + 4;

/// The pieces in a generation.
pub(crate) const GENERATION: usize = u32::BITS as usize;

/// The most pieces of one blob.
pub(crate) const MAX_PIECES: usize = 1 << 12;

const COUNT_BITS: u32 = MAX_PIECES.ilog2();
const GENERATION_BITS: u32 = (MAX_PIECES / GENERATION).ilog2();

/// The XOR of some pieces of one generation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Combination {
    /// One bit for each piece in it.
    pub pieces: u32,
    pub bytes: Vec<u8>,
}

/// What one frame carries of a blob of `count` pieces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Share {
    pub count: usize,
    /// Whether the sender holds the whole blob, and so has checked it.
    pub is_whole: bool,
    pub generation: usize,
    pub combination: Combination,
}

/// A hash, then a value, then zeros up to a whole number of pieces. Every holder of a value packs
/// the same bytes, so frames from different neighbours fit together.
#[derive(Clone, Default)]
pub(crate) struct Blob {
    count: usize,
    /// In echelon form: each is under the index of its first piece.
    rows: BTreeMap<usize, Combination>,
    /// How many rows it has before the first that it lacks.
    leading: usize,
    /// The row that came last.
    newest: Option<usize>,
    /// Whether something false has come in. It spreads among those who are still gathering, so
    /// from then on only those who hold the whole blob are believed.
    is_wary: bool,
}

/// Tells a sender what is sure to be news: any combination with an odd number of the pieces in
/// `test`. All that the blob holds has an even number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Gap {
    pub generation: usize,
    pub test: u32,
}

impl Share {
    /// The bits before its bytes.
    pub const HEAD: u32 = 1 + COUNT_BITS + GENERATION_BITS + GENERATION as u32;

    /// Which sum it is, without the bytes.
    pub fn bare(&self) -> Share {
        let (pieces, bytes) = (self.combination.pieces, Vec::new());
        let combination = Combination { pieces, bytes };
        Share {
            combination,
            ..*self
        }
    }

    pub fn write(&self, bits: &mut BitWriter) {
        self.write_head(bits);
        bits.put_bytes(&self.combination.bytes);
    }

    pub fn write_head(&self, bits: &mut BitWriter) {
        bits.put(self.is_whole.into(), 1);
        bits.put(self.count as u64 - 1, COUNT_BITS);
        bits.put(self.generation as u64, GENERATION_BITS);
        bits.put(self.combination.pieces.into(), GENERATION as u32);
    }

    pub fn read(bits: &mut BitReader, piece_len: usize) -> Result<Share, Malformed> {
        let mut share = Share::read_head(bits)?;
        share.combination.bytes = bits.take_bytes(piece_len)?.to_vec();
        Ok(share)
    }

    /// A [bare](Self::bare) share.
    pub fn read_head(bits: &mut BitReader) -> Result<Share, Malformed> {
        Ok(Share {
            is_whole: bits.take_flag()?,
            count: bits.take(COUNT_BITS)? as usize + 1,
            generation: bits.take(GENERATION_BITS)? as usize,
            combination: Combination {
                pieces: bits.take(GENERATION as u32)? as u32,
                bytes: Vec::new(),
            },
        })
    }
}

impl Gap {
    fn is_filled_by(self, pieces: u32) -> bool {
        (pieces & self.test).count_ones() % 2 == 1
    }
}

impl Equation for Combination {
    fn unknowns(&self) -> u64 {
        self.pieces.into()
    }

    fn add(&mut self, other: &Combination) {
        self.pieces ^= other.pieces;
        (self.bytes.iter_mut().zip(&other.bytes)).for_each(|(own, other)| *own ^= other);
    }
}

impl Blob {
    /// None if `value` takes too many pieces. It reads back only under the same `label`.
    pub fn pack(label: &impl Serialize, value: &impl Serialize, piece_len: usize) -> Option<Self> {
        Blob::pack_padded(label, value, piece_len, 0)
    }

    /// The same, in no fewer than so many `pieces`.
    pub fn pack_padded(
        label: &impl Serialize,
        value: &impl Serialize,
        piece_len: usize,
        pieces: usize,
    ) -> Option<Self> {
        let mut bytes = postcard::to_extend(value, vec![0; HASH_LEN]).expect("plain data");
        bytes.resize(bytes.len().div_ceil(piece_len).max(pieces) * piece_len, 0);
        let (sum, rest) = bytes.split_at_mut(HASH_LEN);
        sum.copy_from_slice(&hash(label, rest));
        let count = bytes.len() / piece_len;
        let rows = bytes.chunks(piece_len).enumerate().map(|(index, bytes)| {
            let (pieces, bytes) = (1 << (index % GENERATION), bytes.to_vec());
            (index, Combination { pieces, bytes })
        });
        (count <= MAX_PIECES).then(|| Blob {
            count,
            leading: count,
            rows: rows.collect(),
            ..Blob::default()
        })
    }

    /// None unless the pieces are those that were packed under `label`.
    pub fn unpack<T: DeserializeOwned>(&self, label: &impl Serialize) -> Option<T> {
        let bytes = self.is_whole().then(|| self.solved())?;
        let (sum, rest) = bytes.split_first_chunk()?;
        (*sum == hash(label, rest)).then(|| postcard::from_bytes(rest).ok())?
    }

    fn solved(&self) -> Vec<u8> {
        let piece_len = self.rows.values().next().map_or(1, |it| it.bytes.len());
        let mut bytes = vec![0; self.count * piece_len];
        for (generation, bytes) in bytes.chunks_mut(GENERATION * piece_len).enumerate() {
            let rows = self.generation(generation);
            if rows.clone().count() * piece_len != bytes.len() {
                continue;
            }
            for (index, row) in rows.rev().map(|(index, row)| (index % GENERATION, row)) {
                let (own, solved) = bytes[index * piece_len..].split_at_mut(piece_len);
                own.copy_from_slice(&row.bytes);
                let later = (index + 1..).zip(solved.chunks(piece_len));
                for (_, other) in later.filter(|it| row.pieces >> it.0 & 1 == 1) {
                    own.iter_mut().zip(other).for_each(|(own, it)| *own ^= it);
                }
            }
        }
        bytes
    }

    /// The pieces of the whole blob, or 0 until one has arrived.
    pub fn pieces(&self) -> usize {
        self.count
    }

    /// How many independent sums it holds.
    pub fn rank(&self) -> usize {
        self.rows.len()
    }

    /// One of those, by its first piece. In a blob that was packed here, it is that piece alone.
    pub fn row(&self, index: usize) -> Option<Share> {
        Some(Share {
            count: self.count,
            is_whole: self.is_whole(),
            generation: index / GENERATION,
            combination: self.rows.get(&index)?.clone(),
        })
    }

    pub fn is_whole(&self) -> bool {
        self.count > 0 && self.rows.len() == self.count
    }

    /// The pieces of the generations before the first that is not whole, plus the rank of that one.
    pub fn progress(&self) -> usize {
        let generation = self.leading / GENERATION;
        generation * GENERATION + self.generation(generation).count()
    }

    /// Whether this knows more than a blob with `progress` does of the generation that that is at.
    pub fn is_ahead_of(&self, progress: usize) -> bool {
        self.generation(progress / GENERATION).count() > progress % GENERATION
    }

    /// A random combination of what is known of `generation`. It has the newest row, which is what
    /// a neighbour that is one step behind lacks.
    pub fn share(&self, generation: usize, draw: u64) -> Option<Share> {
        self.share_for(generation, &[], draw)
    }

    /// A random combination that is news to `part`, which holds some of this blob, if any can be.
    pub fn share_beyond(&self, part: &Blob, draw: u64) -> Option<Share> {
        let rows = || self.rows.keys().copied();
        let new = Vec::from_iter(rows().filter(|it| !part.rows.contains_key(it)));
        let choice = (draw >> 32) as usize;
        let Some(&row) = choice.checked_rem(new.len()).map(|it| &new[it]) else {
            let row = rows().nth(choice.checked_rem(self.rank())?)?;
            return self.share(row / GENERATION, draw);
        };
        let (mut share, first) = (self.share(row / GENERATION, draw)?, row - row % GENERATION);
        if (share
            .bare()
            .combination
            .eliminate(|it| part.rows.get(&(first + it))))
        .is_none()
        {
            share.combination.add(&self.rows[&row]);
        }
        Some(share)
    }

    /// What it lacks of the first generation that is not whole, from `first` on.
    pub fn gap(&self, first: usize, draw: u64) -> Option<Gap> {
        let mut generations = first.max(self.leading / GENERATION)..;
        let generation = generations.find(|&it| self.generation(it).count() < GENERATION)?;
        let width = (self.count.checked_sub(generation * GENERATION)?).min(GENERATION);
        let firsts = self
            .generation(generation)
            .map(|(index, _)| 1 << (index % GENERATION));
        let free = ((1u64 << width) - 1) as u32 & !firsts.fold(0, |all, bit| all | bit);
        let chosen = Some(draw as u32 & free)
            .filter(|&it| it != 0)
            .unwrap_or(free);
        let rows = self.generation(generation).rev();
        let test = rows.fold(chosen, |test, (index, row)| {
            test | ((row.pieces & test).count_ones() % 2) << (index % GENERATION)
        });
        (free != 0).then_some(Gap { generation, test })
    }

    /// Whether it knows anything that fills `gap`.
    pub fn fills(&self, gap: Gap) -> bool {
        (self.generation(gap.generation)).any(|(_, row)| gap.is_filled_by(row.pieces))
    }

    /// The same, chosen to fill the first of `gaps`, and then as many of the others as may be.
    pub fn share_for(&self, generation: usize, gaps: &[Gap], draw: u64) -> Option<Share> {
        let rows = Vec::from_iter(self.generation(generation).map(|it| it.1));
        let pieces = |choice: u32| {
            let chosen = (0..).zip(&rows).filter(|(bit, _)| choice >> bit & 1 == 1);
            chosen.fold(0, |sum, (_, row)| sum ^ row.pieces)
        };
        let filled = |&choice: &u32| {
            let (pieces, gaps) = (
                pieces(choice),
                gaps.iter().filter(|it| it.generation == generation),
            );
            gaps.fold(0u64, |all, gap| {
                all << 1 | u64::from(gap.is_filled_by(pieces))
            })
        };
        let most = (1u64 << rows.len()) - 1;
        let newest = self
            .generation(generation)
            .position(|it| Some(*it.0) == self.newest)
            .map_or(0, |it| 1 << it);
        let others = (1..TRIES).map(|it| mix(draw, it));
        let draws = others.filter(|_| !gaps.is_empty()).chain([draw]);
        let choices = draws.filter_map(|it| Some((1 + it.checked_rem(most)? as u32) | newest));
        let choice = choices.max_by_key(filled)?;
        let mut chosen = (0..).zip(&rows).filter(|(bit, _)| choice >> bit & 1 == 1);
        let mut sum = (*chosen.next()?.1).clone();
        chosen.for_each(|(_, row)| sum.add(row));
        Some(Share {
            count: self.count,
            is_whole: self.is_whole(),
            generation,
            combination: sum,
        })
    }

    /// Starts again, having found something false.
    pub fn reject(&mut self) {
        *self = Blob {
            is_wary: true,
            ..Blob::default()
        };
    }

    /// Takes a combination from a neighbour's blob, and returns whether it is new.
    pub fn add(&mut self, share: Share) -> bool {
        let mut bare = share.bare().combination;
        let (count, mut row) = (share.count, share.combination);
        let first = share.generation * GENERATION;
        if self.count != count && self.count != 0 && (share.is_whole || !self.is_wary) {
            self.reject();
        }
        let end = first + (u32::BITS - row.pieces.leading_zeros()) as usize;
        if end > count || (self.is_wary && !share.is_whole) {
            return false;
        }
        self.count = count;
        // Most sums are no news, which shows without their bytes.
        let mut rows = [None; GENERATION];
        (self.generation(share.generation)).for_each(|(index, it)| rows[index - first] = Some(it));
        let known = |index: usize| rows[index];
        let Some(index) = bare.eliminate(known).and_then(|_| row.eliminate(known)) else {
            return false;
        };
        self.newest = Some(first + index);
        self.rows.insert(first + index, row);
        while self.rows.contains_key(&self.leading) {
            self.leading += 1;
        }
        true
    }

    fn generation(
        &self,
        generation: usize,
    ) -> impl DoubleEndedIterator<Item = (&usize, &Combination)> + Clone {
        let indices = generation * GENERATION..(generation + 1) * GENERATION;
        self.rows.range(indices)
    }
}

fn hash(label: &impl Serialize, bytes: &[u8]) -> [u8; HASH_LEN] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&postcard::to_allocvec(label).expect("plain data"));
    hasher.update(bytes).finalize().as_bytes().as_chunks().0[0]
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE_LEN: usize = 40;

    #[test]
    fn a_blob_passes_through_a_relay_that_is_still_gathering_it() {
        let value: Vec<u16> = (0..2000).collect();
        let whole = Blob::pack(&7, &value, PIECE_LEN).unwrap();
        let [mut relay, mut last] = [Blob::default(), Blob::default()];
        let mut draws = (0..).map(|index| crate::wire::mix::mix(1, index));
        let mut pass = |from: &Blob, to: &mut Blob| {
            let generation = to.progress() / GENERATION;
            if from.is_ahead_of(to.progress()) {
                to.add(from.share(generation, draws.next().unwrap()).unwrap());
            }
        };
        for _ in 0..whole.count * 5 / 4 {
            pass(&whole, &mut relay);
            pass(&relay, &mut last);
        }
        assert_eq!(last.unpack(&7), Some(value));
    }

    #[test]
    fn a_share_that_fills_a_gap_is_always_news() {
        let whole = Blob::pack(&7, &Vec::from_iter(0..2000_u16), PIECE_LEN).unwrap();
        let mut blob = Blob::default();
        blob.add(whole.row(0).unwrap());
        for draw in (1..whole.count as u64).map(|it| mix(2, it)) {
            let gap = blob.gap(0, draw).unwrap();
            assert!(whole.fills(gap) && !blob.fills(gap));
            assert!(blob.add(whole.share_for(gap.generation, &[gap], draw).unwrap()));
        }
        assert!(blob.is_whole() && blob.gap(0, 0).is_none());
    }

    #[test]
    fn another_label_or_any_changed_byte_is_refused() {
        let blob = Blob::pack(&7, &[5_u8; 9], PIECE_LEN).unwrap();
        assert_eq!(blob.unpack::<u8>(&7), Some(5));
        assert_eq!(blob.unpack::<u8>(&8), None);
        for index in 0..PIECE_LEN {
            let mut changed = blob.clone();
            changed.rows.get_mut(&0).unwrap().bytes[index] ^= 1;
            assert_eq!(changed.unpack::<u8>(&7), None);
        }
    }
}
