//! A run's decision, and the form in which it is passed on.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::StationId;
use crate::basics::IS_SMALL;
use crate::basics::set::StationSet;
use crate::fleet::lengths::room::MAX_RESULT_LEN;

/// What a quorum decided. It is the same at every station.
#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub struct Decision {
    /// The rovers that are not members, in ascending order.
    pub excluded: Vec<StationId>,
    /// The algorithm's result over the members.
    pub result: Value,
}

impl Decision {
    /// None unless it is one for a roster of `stations`.
    pub(super) fn checked(self, stations: usize) -> Option<Decision> {
        let is_roster = self.excluded.is_sorted_by(|a, b| a < b)
            && (self.excluded.last()).is_none_or(|&id| usize::from(id) < stations);
        (is_roster && self.is_storable()).then_some(self)
    }

    /// Whether it can be read back from the deepest place that holds one, which is among the
    /// learned results in a page of reports. JSON's parser limits nesting.
    pub(crate) fn is_storable(&self) -> bool {
        // As values, a large fleet's excluded ids would not fit a microcontroller's heap.
        let nested = serde_json::to_vec(&[[[[&self.result]]]]).expect("plain data");
        serde_json::from_slice::<Value>(&nested).is_ok()
    }
}

/// A station holds every recent result in memory. A microcontroller leaves long ones to its neighbours.
const LONGEST_PASSED_ON: usize = if IS_SMALL { 512 } else { MAX_RESULT_LEN };

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PackedDecision {
    excluded: Ids,
    json: Vec<u8>,
}

/// Ascending ids, in the shorter of two forms.
#[derive(Clone, Serialize, Deserialize)]
enum Ids {
    /// From each to the next, which mostly takes one byte.
    Steps(Vec<StationId>),
    /// The bytes of a [`StationSet`].
    Bits(Vec<[u8; 8]>),
}

impl Ids {
    fn of(ids: &[StationId]) -> Self {
        let words = ids.last().map_or(0, |&id| usize::from(id) / 64 + 1);
        if ids.len() <= 8 * words {
            let step = |last: &mut StationId, &id| Some(id - core::mem::replace(last, id));
            return Ids::Steps(ids.iter().scan(0, step).collect());
        }
        let mut set = StationSet::new(64 * words);
        ids.iter().for_each(|&id| set.insert(id));
        let word = |word| core::array::from_fn(|byte| set.byte(8 * word + byte));
        Ids::Bits((0..words).map(word).collect())
    }

    fn list(self) -> Vec<StationId> {
        match self {
            Ids::Steps(steps) => {
                let step = |id: &mut StationId, step| {
                    *id = id.saturating_add(step);
                    Some(*id)
                };
                steps.into_iter().scan(0, step).collect()
            }
            Ids::Bits(words) => {
                let mut set = StationSet::new(64 * words.len());
                let bytes = words.as_flattened().iter().enumerate();
                bytes.for_each(|(place, &byte)| set.add_byte(place, byte));
                set.iter().collect()
            }
        }
    }
}

impl PackedDecision {
    /// None if the decision is too long to pass on.
    pub fn of(decision: &Decision) -> Option<Self> {
        let mut json = serde_json::to_vec(&decision.result).expect("plain data");
        json.shrink_to_fit();
        let excluded = Ids::of(&decision.excluded);
        (json.len() <= LONGEST_PASSED_ON).then_some(PackedDecision { excluded, json })
    }

    /// None unless this is a decision for a roster of `stations`.
    pub fn unpack(self, stations: usize) -> Option<Decision> {
        let (excluded, result) = (
            self.excluded.list(),
            serde_json::from_slice(&self.json).ok()?,
        );
        Decision { excluded, result }.checked(stations)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_decision_that_can_be_stored_reads_back_from_a_page_of_reports() {
        let nested = |depth| (0..depth).fold(Value::Null, |inner, _| json!([inner]));
        let decisions = (100..130).map(|depth| Decision {
            excluded: Vec::new(),
            result: nested(depth),
        });
        let deepest = decisions.rev().find(Decision::is_storable).unwrap();
        let page = json!({ "runs": [{ "learned": deepest }] }).to_string();
        assert!(serde_json::from_str::<Value>(&page).is_ok());
    }

    #[test]
    fn a_decision_reads_back_and_an_excluded_station_takes_a_byte_or_a_bit() {
        let few = vec![0, 1, 300, 799];
        for (excluded, most) in [(few, 8), ((1..800).step_by(2).collect(), 106)] {
            let result = json!({ "mean": 0.1 + 0.2, "sum": u64::MAX });
            let decision = Decision { excluded, result };
            let packed = || PackedDecision::of(&decision).unwrap();
            assert!(postcard::to_allocvec(&packed().excluded).unwrap().len() <= most);
            assert_eq!(packed().unpack(799), None);
            assert_eq!(packed().unpack(800), Some(decision));
        }
    }
}
