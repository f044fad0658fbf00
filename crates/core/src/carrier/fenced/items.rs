//! A list of entries in one frame. They queue at the fence's narrowest place, so every bit counts.
//!
//! Most entries differ only in their inputs. Those go at widths that the frame gives once.

use alloc::vec::Vec;

use super::Codec;
use crate::algorithms::Values;
use crate::book::Entry;
use crate::wire::bits::{BitReader, BitWriter, number_len, width_of};
use crate::{FieldKind, Fleet, StationId};

const COUNT_BITS: u32 = 8;
const KEY_BITS: u32 = 16;
const WIDTH_BITS: u32 = 6;

/// An entry on its way to the root, or word that a relay is up. Its key is the rover's id, or the
/// roster's size plus the relay's index. The last key tells of a gap.
pub(super) type Item = (usize, Option<Entry>);

/// The key of the word that a spare is up.
pub(super) fn spare_key(fleet: &Fleet, id: StationId) -> usize {
    let class = fleet.class();
    class.stations + class.fence.map_or(0, |it| it.relays) + usize::from(id)
}

/// What the plain entries of one frame share.
#[derive(Clone, Copy, Default)]
struct Shape {
    /// Those of the frame's first entry.
    lags: Option<[u32; 2]>,
    widths: Values,
}

impl Shape {
    fn is_plain(&self, codec: &Codec, entry: &Entry) -> bool {
        let mut values = codec.fields.iter().zip(entry.values);
        entry.claim.is_none()
            && self.lags == Some(entry.lags(codec.run))
            && values.all(|(field, value)| field.kind != FieldKind::Memo || value == 0)
    }

    /// Makes room for `entry`, and returns whether it is plain.
    fn admit(&mut self, codec: &Codec, entry: &Entry) -> bool {
        self.lags.get_or_insert_with(|| entry.lags(codec.run));
        let is_plain = self.is_plain(codec, entry);
        for (width, value) in self
            .widths
            .iter_mut()
            .zip(entry.values)
            .filter(|_| is_plain)
        {
            *width = width_of(value.into()).max(*width);
        }
        is_plain
    }

    /// The bits of the shape itself and of so many plain entries.
    fn bits(&self, codec: &Codec, plain: usize) -> usize {
        let lags = self
            .lags
            .unwrap_or_default()
            .map(|it| number_len(it.into(), u32::BITS));
        let head = COUNT_BITS + lags[0] + lags[1] + WIDTH_BITS * codec.fields.len() as u32;
        head as usize + plain * self.widths.iter().sum::<u32>() as usize
    }
}

/// How far `key` is beyond the one after the `last`, going round.
fn step(codec: &Codec, last: &mut usize, key: usize) -> u64 {
    ((codec.keys + key - 1 - core::mem::replace(last, key)) % codec.keys) as u64
}

/// The first of `items` that fit in `room` bits.
pub(super) fn fitting(codec: &Codec, items: impl Iterator<Item = Item>, room: usize) -> Vec<Item> {
    let (mut shape, mut last, mut plain, mut other_bits) = (Shape::default(), 0, 0, 0);
    let fits = |(key, entry): &Item| {
        other_bits += number_len(step(codec, &mut last, *key), KEY_BITS) as usize;
        if let Some(entry) = entry {
            other_bits += 1;
            match shape.admit(codec, entry) {
                true => plain += 1,
                false => other_bits += entry.bits(codec.fields, codec.run),
            }
        }
        other_bits + shape.bits(codec, plain) <= room
    };
    items.take((1 << COUNT_BITS) - 1).take_while(fits).collect()
}

pub(super) fn write(codec: &Codec, items: &[Item], bits: &mut BitWriter) {
    let (mut shape, mut last) = (Shape::default(), 0);
    for entry in items.iter().filter_map(|it| it.1.as_ref()) {
        shape.admit(codec, entry);
    }
    let widths = &shape.widths[..codec.fields.len()];
    bits.put(items.len() as u64, COUNT_BITS);
    (shape.lags.unwrap_or_default().iter()).for_each(|&it| bits.put_number(it.into(), u32::BITS));
    widths
        .iter()
        .for_each(|&it| bits.put(it.into(), WIDTH_BITS));
    for (key, entry) in items {
        bits.put_number(step(codec, &mut last, *key), KEY_BITS);
        let Some(entry) = entry else {
            continue;
        };
        let is_plain = shape.is_plain(codec, entry);
        bits.put(is_plain.into(), 1);
        match is_plain {
            true => (widths.iter().zip(entry.values))
                .for_each(|(&width, it)| bits.put(it.into(), width)),
            false => entry.write(codec.fields, codec.run, bits),
        }
    }
}

pub(super) fn read(codec: &Codec, bits: &mut BitReader) -> Option<Vec<Item>> {
    let count = bits.take(COUNT_BITS);
    let lags = [(); 2].map(|()| bits.take_number(u32::BITS) as u32);
    let widths = Vec::from_iter(codec.fields.iter().map(|_| bits.take(WIDTH_BITS) as u32));
    let mut key = 0;
    let item = |_| {
        key = (key + 1 + bits.take_number(KEY_BITS) as usize) % codec.keys;
        if key >= codec.stations {
            return Some((key, None));
        }
        if !bits.take_flag() {
            return Some((key, Some(Entry::read(codec.fields, codec.run, bits)?)));
        }
        let mut values = Values::default();
        (values.iter_mut().zip(&widths))
            .for_each(|(value, &width)| *value = bits.take(width) as u32);
        Some((key, Some(Entry::of_lags(codec.run, lags, None, values)?)))
    };
    (0..count).map(item).collect()
}
