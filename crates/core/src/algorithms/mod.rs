//! What a fleet computes: the trait, the shipped algorithms, and how several share a run.

mod catalog;
mod census;
mod combined;
mod field;
mod orders;
mod sites;
mod stateful;
mod statistic;

use alloc::string::String;
use alloc::vec::Vec;
use core::fmt::Display;
use core::ops::RangeInclusive;
use core::str::FromStr;

use serde_json::Value;

pub use self::catalog::Catalog;
pub use self::census::Census;
pub(crate) use self::census::{CENSUS, RELAYS_DOWN, TALLY_FIELD, term_field};
pub use self::field::{Field, FieldKind, MAX_FIELDS};
pub(crate) use self::field::{Values, by_field, places, rearranged, shown};
pub(crate) use self::orders::{BID_BITS, BID_FIELD, MAX_ORDER_BYTES, ORDERS};
pub use self::stateful::{MAX_STATE_LEN, Needs, RunContext, Stateful};
use crate::{MAX_STATIONS, Run, StationId};

/// A choice of algorithms that cannot run.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CatalogError(String);

/// A station that a run counts, with its input.
#[derive(Clone, Copy, Debug)]
pub struct Member<'a> {
    /// The station.
    pub station: StationId,
    /// One value for each of [`Algorithm::fields`], in that order.
    pub input: &'a [u32],
}

impl Member<'_> {
    /// The value of the [optional](Field::optional) field at `index`, if it has been set.
    pub fn reading(&self, index: usize) -> Option<u32> {
        Some(self.input[index]).filter(|&value| value != Field::UNSET)
    }
}

/// A shared algorithm: a fixed-width input, and a deterministic function of the members' inputs.
pub trait Algorithm: Send + Sync {
    /// Names the function, with no spaces. Stations whose names differ cannot read each other's
    /// frames, so change the name whenever the function changes.
    fn name(&self) -> String;

    /// The input's fields: from 1 to [`MAX_FIELDS`].
    fn fields(&self) -> Vec<Field>;

    /// The result for `members`, which come in ascending order of station and may be none. Every
    /// station must get the same value: use no clock, randomness or hash order. It must end within
    /// the run's last block. A panic aborts the run and nothing else. It is called when a run aborts
    /// too, and after some restarts, and that value is dropped.
    fn evaluate(&self, members: &[Member<'_>]) -> Value;

    /// What `station` enters in the [`FieldKind::Memo`] field named `field`, given this algorithm's
    /// result in the latest run with members that it committed. It is 0 after a restart.
    fn memo(&self, field: &str, station: StationId, run: Run, result: &Value) -> u32 {
        let _ = (field, station, run, result);
        0
    }

    /// The width of the fields, which sizes a run. An algorithm may leave out a memo that is 0 at
    /// all but a few stations.
    fn input_bits(&self) -> usize {
        self.fields().iter().map(|field| field.bits as usize).sum()
    }

    /// A result with as many items, as long texts and as great numbers as any that it gives for so many
    /// `rovers`. Relays see the length of a result that is passed on, so that is padded to this one's.
    /// None will do if the inputs change only its numbers, booleans and nulls.
    fn longest_result(&self, rovers: usize) -> Option<Value> {
        let _ = rovers;
        None
    }

    /// What `result` is padded to. It depends on no input.
    #[doc(hidden)]
    fn longest_like(&self, result: &Value, rovers: usize) -> Value {
        (self.longest_result(rovers)).unwrap_or_else(|| widened(result))
    }

    #[doc(hidden)]
    fn needs(&self) -> Needs {
        Needs::default()
    }

    /// The room that its states need in a run, for a roster with so many `rovers`.
    #[doc(hidden)]
    fn state_bytes(&self, rovers: usize) -> usize {
        let _ = rovers;
        0
    }

    /// What a station calls in place of [`Self::evaluate`].
    #[doc(hidden)]
    fn evaluate_in(&self, members: &[Member<'_>], context: &mut RunContext) -> Value {
        let _ = context;
        self.evaluate(members)
    }
}

/// `value` with the widest number in place of each number, boolean and null.
fn widened(value: &Value) -> Value {
    match value {
        Value::Null | Value::Bool(_) | Value::Number(_) => u64::MAX.into(),
        Value::String(_) => value.clone(),
        Value::Array(all) => all.iter().map(widened).collect(),
        Value::Object(all) => all
            .iter()
            .map(|(name, it)| (name.clone(), widened(it)))
            .collect(),
    }
}

/// A map from the greatest keys of `field` to numbers of stations, with an item for each of `rovers` at most.
fn fullest_map(field: &Field, rovers: usize) -> Value {
    let keys = (0..=field.max()).rev().take(rovers);
    keys.map(|key| (format!("{key}"), MAX_STATIONS)).collect()
}

/// The width of those of `fields` that clients fill.
fn filled_bits(fields: &[Field]) -> usize {
    let filled = fields.iter().filter(|it| it.kind != FieldKind::Memo);
    filled.map(|it| it.bits as usize).sum()
}

/// The bits that each of `fields` takes in a sealed row. A bid travels in the open.
pub(crate) fn sealed_widths(fields: &[Field], needs: &Needs) -> Vec<u32> {
    let width = |(place, field): (usize, &Field)| match field.bits {
        _ if Some(place) == term_field(fields, needs) => 1,
        _ if needs.order_bytes > 0 && field.name == BID_FIELD => 0,
        bits => bits,
    };
    fields.iter().enumerate().map(width).collect()
}

/// The number in a `name` of the form `head[:NUMBER]`. None if the name has another head.
fn parameter<T: FromStr + PartialOrd + Display>(
    name: &str,
    head: &str,
    default: T,
    range: RangeInclusive<T>,
) -> Option<Result<T, String>> {
    let number = match name.strip_prefix(head)? {
        "" => return Some(Ok(default)),
        rest => rest.strip_prefix(':')?.parse().ok(),
    };
    let fault = || format!("takes a number from {} to {}", range.start(), range.end());
    Some(number.filter(|it| range.contains(it)).ok_or_else(fault))
}

/// Calls a user's code, and gives None if it panics. A station that died of it would fall silent,
/// and so tell the posts something of the inputs.
pub(crate) fn contain<T>(call: impl FnOnce() -> T) -> Option<T> {
    // Without `std` nothing unwinds, and the port's panic handler decides.
    core::cfg_select! {
        feature = "std" => std::panic::catch_unwind(core::panic::AssertUnwindSafe(call)).ok(),
        _ => Some(call()),
    }
}
