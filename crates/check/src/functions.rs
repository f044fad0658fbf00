//! What the judge asks its caller about algorithms other than the census.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::StationId;

/// A member's input, by field. A field that is absent has had no input.
pub type Inputs<'a> = BTreeMap<&'a str, u64>;

/// What an algorithm has kept from earlier runs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum AlgorithmState {
    /// Nothing yet.
    #[default]
    Initial,
    /// What [`Functions::evaluate`] left.
    Kept(Vec<u8>),
    /// An earlier run could not be evaluated.
    Unknown,
}

/// Evaluates algorithms other than the census, which the judge knows for itself.
pub trait Functions {
    /// The result of `algorithm` for `members`, which ascend, with `state` moved on. None if the
    /// algorithm is unknown, or needs more than what clients sent.
    fn evaluate(
        &self,
        algorithm: &str,
        members: &[(StationId, Inputs<'_>)],
        state: &mut AlgorithmState,
    ) -> Option<Value>;
}
