use alloc::borrow::ToOwned;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

/// The most fields in one station's input.
pub const MAX_FIELDS: usize = 16;

/// One value for each field, and zeros after the last.
pub(crate) type Values = [u32; MAX_FIELDS];

/// How a field gets its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FieldKind {
    /// A running total that clients add to.
    Tally,
    /// A value that clients set. The latest one counts.
    Reading,
    /// A value that [`Algorithm::memo`](crate::Algorithm::memo) takes from the station's latest
    /// committed result.
    Memo,
}

/// One unsigned number in every station's input.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Field {
    /// What clients call it.
    pub name: String,
    /// How it gets its value.
    pub kind: FieldKind,
    /// Its width, from 1 to 32.
    pub bits: u32,
    /// Whether it is a reading that has no value until a client sets one.
    pub optional: bool,
}

impl Field {
    /// What an optional field holds before it is set.
    pub const UNSET: u32 = u32::MAX;

    /// A field of `bits` bits, which starts at 0.
    pub fn new(name: &str, kind: FieldKind, bits: u32) -> Self {
        Field {
            name: name.to_owned(),
            kind,
            bits,
            optional: false,
        }
    }

    /// A reading of 2 to 32 bits that starts with no value. That takes the place of its largest
    /// one, so 8 bits hold 0 to 254. Read it with [`Member::reading`](crate::Member::reading).
    pub fn optional(name: &str, bits: u32) -> Self {
        Field {
            optional: true,
            ..Field::new(name, FieldKind::Reading, bits)
        }
    }

    /// The largest value that the field holds.
    pub fn max(&self) -> u32 {
        self.stored_max() - u32::from(self.optional)
    }

    /// What the field holds, given its `value` in a station's input. None if it is not set.
    pub fn reading(&self, value: u32) -> Option<u32> {
        (!self.optional || value != Self::UNSET).then_some(value)
    }

    pub(crate) fn is_valid(&self) -> bool {
        match self.optional {
            true => self.kind == FieldKind::Reading && (2..=32).contains(&self.bits),
            false => (1..=32).contains(&self.bits),
        }
    }

    /// `value` as ledgers and frames hold it. Those start at 0, which for an optional field has to
    /// mean that it is not set. None if it cannot be held.
    pub(crate) fn to_stored(&self, value: u32) -> Option<u32> {
        value.checked_add(self.optional.into())
    }

    pub(crate) fn stored_max(&self) -> u32 {
        u32::MAX >> (32 - self.bits)
    }
}

/// An input as algorithms and clients see it, from its stored values.
pub(crate) fn shown(
    fields: &[Field],
    stored: impl IntoIterator<Item = u32>,
) -> impl Iterator<Item = u32> {
    let pairs = fields.iter().zip(stored);
    pairs.map(|(field, value)| value.wrapping_sub(field.optional.into()))
}

/// For each of the `new` fields, its place among the `old`.
pub(crate) fn places(old: &[Field], new: &[Field]) -> Vec<Option<usize>> {
    let place = |field| old.iter().position(|old| old == field);
    new.iter().map(place).collect()
}

/// `old` with its items in the given `places`, and defaults elsewhere.
pub(crate) fn rearranged<T: Copy + Default, const N: usize>(
    old: &[T],
    places: &[Option<usize>],
) -> [T; N] {
    let place = |index| places.get(index).copied().flatten();
    core::array::from_fn(|index| place(index).map_or_else(T::default, |place| old[place]))
}

/// Saves an array with one item for each field as a list, so that no record depends on the most
/// fields that a build allows.
pub(crate) mod by_field {
    use alloc::vec::Vec;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::MAX_FIELDS;

    pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
        items: &[T; MAX_FIELDS],
        to: S,
    ) -> Result<S::Ok, S::Error> {
        let last = items.iter().rposition(|item| *item != T::default());
        items[..last.map_or(0, |last| last + 1)].serialize(to)
    }

    pub fn deserialize<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
        from: D,
    ) -> Result<[T; MAX_FIELDS], D::Error> {
        let mut items = Vec::deserialize(from)?;
        items.resize_with(items.len().max(MAX_FIELDS), T::default);
        (items.try_into()).map_err(|_| D::Error::custom("too many fields"))
    }
}
