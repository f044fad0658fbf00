use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Run, StationId};

/// The most fields in one station's input.
pub const MAX_FIELDS: usize = 8;

/// How a field gets its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FieldKind {
    /// A running total that clients add to.
    Tally,
    /// A value that clients set. The latest one counts.
    Reading,
    /// A value that [`Algorithm::memo`] takes from the station's latest committed result.
    Memo,
}

/// One unsigned number in every station's input. It starts at 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// What clients call it.
    pub name: String,
    /// How it gets its value.
    pub kind: FieldKind,
    /// Its width, from 1 to 32.
    pub bits: u32,
}

impl Field {
    /// A field of `bits` bits.
    pub fn new(name: &str, kind: FieldKind, bits: u32) -> Self {
        Field {
            name: name.to_owned(),
            kind,
            bits,
        }
    }

    /// The largest value that the field holds.
    pub fn max(&self) -> u32 {
        u32::MAX >> (32 - self.bits)
    }
}

/// A station that a run counts, with its input.
#[derive(Clone, Copy, Debug)]
pub struct Member<'a> {
    /// The station.
    pub station: StationId,
    /// One value for each of [`Algorithm::fields`], in that order.
    pub input: &'a [u32],
}

/// A shared algorithm: a fixed-width input, and a deterministic function of the members' inputs.
pub trait Algorithm: Send + Sync {
    /// Names the function. Stations whose names differ cannot read each other's frames, so change
    /// the name whenever the function changes.
    fn name(&self) -> String;

    /// The input's fields: from 1 to [`MAX_FIELDS`].
    fn fields(&self) -> Vec<Field>;

    /// The result for `members`, which come in ascending order of station and may be none. Every
    /// station must get the same value: use no clock, randomness or hash order.
    fn evaluate(&self, members: &[Member<'_>]) -> Value;

    /// What `station` enters in the [`FieldKind::Memo`] field named `field`, given the result of
    /// the latest run that it committed.
    fn memo(&self, field: &str, station: StationId, run: Run, result: &Value) -> u32 {
        let _ = (field, station, run, result);
        0
    }

    /// The width of the fields that clients fill, which sizes a run.
    fn input_bits(&self) -> usize {
        let filled = self
            .fields()
            .into_iter()
            .filter(|field| field.kind != FieldKind::Memo);
        filled.map(|field| field.bits as usize).sum()
    }
}
