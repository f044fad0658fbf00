use alloc::borrow::ToOwned;
use alloc::string::String;
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde_json::{Value, json};

use super::{Needs, RunContext};
use crate::{Algorithm, Field, FieldKind, Member, Run, StationId};

pub(super) const CENSUS: &str = "census";

/// The census has these at the top of a result, so no algorithm may be named after one.
pub(super) const RESULT_KEYS: [&str; 6] = [
    "coordinator",
    "count",
    "sum",
    "season_sum",
    FOLLOWS,
    RELAYS_DOWN,
];

/// The key of the relays that a run on the fence did not hear of.
pub(crate) const RELAYS_DOWN: &str = "relays_down";

/// The key of the run that a result builds on.
pub(super) const FOLLOWS: &str = "follows";

pub(crate) const TALLY_FIELD: &str = "tally";

const TALLY: usize = 0;
const PRIORITY: usize = 1;
const TERM: usize = 2;

/// Elects a coordinator, counts the members and sums their tallies. In a run, `season_sum` adds the
/// last counted tallies of the rovers that are excluded or retired.
///
/// The sitting coordinator stays while it is fit: a member with at least half the highest
/// priority. Otherwise the highest priority wins, and the lowest id breaks a tie.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census;

impl Algorithm for Census {
    fn name(&self) -> String {
        CENSUS.to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        vec![
            Field::new(TALLY_FIELD, FieldKind::Tally, 32),
            Field::new("priority", FieldKind::Reading, 7),
            Field::new("term", FieldKind::Memo, 32),
        ]
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        let highest = members
            .iter()
            .map(|member| member.input[PRIORITY])
            .max()
            .unwrap_or(0);
        let coordinator = members
            .iter()
            .filter(|member| 2 * member.input[PRIORITY] >= highest)
            .max_by_key(|member| {
                (
                    member.input[TERM],
                    member.input[PRIORITY],
                    Reverse(member.station),
                )
            })
            .map(|member| member.station);
        json!({ "coordinator": coordinator, "count": members.len(), "sum": sum(members) })
    }

    fn needs(&self) -> Needs {
        Needs {
            absent_tallies: true,
            ..Needs::default()
        }
    }

    fn evaluate_in(&self, members: &[Member<'_>], context: &mut RunContext) -> Value {
        let mut result = self.evaluate(members);
        result["season_sum"] = (sum(members) + context.absent_sum).into();
        result[FOLLOWS] = context.follows.into();
        result
    }

    /// A coordinator claims the run that last named it, so that the latest claim wins.
    fn memo(&self, _field: &str, station: StationId, run: Run, result: &Value) -> u32 {
        if result["coordinator"] == station {
            (run as u32).wrapping_add(1)
        } else {
            0
        }
    }
}

fn sum(members: &[Member<'_>]) -> u64 {
    members.iter().map(|it| u64::from(it.input[TALLY])).sum()
}
