use alloc::borrow::ToOwned;
use alloc::string::String;
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde_json::{Value, json};

use super::{Needs, RunContext, filled_bits};
use crate::{Algorithm, Field, FieldKind, Member, Run, StationId};

pub(crate) const CENSUS: &str = "census";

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
pub(crate) const FOLLOWS: &str = "follows";

pub(crate) const TALLY_FIELD: &str = "tally";

const TERM_FIELD: &str = "term";

const TALLY: usize = 0;
const PRIORITY: usize = 1;
const TERM: usize = 2;

/// Elects a coordinator, counts the members and sums their tallies. In a run, `season_sum` adds the
/// last counted tallies of the rovers that are excluded or retired.
///
/// The sitting coordinator stays while it is fit: a member with at least half the highest
/// priority. Otherwise the highest priority wins, and the lowest id breaks a tie. Only a run knows
/// who sits, so [`evaluate`](Algorithm::evaluate) elects afresh.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census;

/// The census's state: the coordinator, and the first run that can have elected it.
type Incumbency = Option<(StationId, Run)>;

impl Algorithm for Census {
    fn name(&self) -> String {
        CENSUS.to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        vec![
            Field::new(TALLY_FIELD, FieldKind::Tally, 32),
            Field::new("priority", FieldKind::Reading, 7),
            Field::new(TERM_FIELD, FieldKind::Memo, 32),
        ]
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        json!({ "coordinator": elect(members), "count": members.len(), "sum": sum(members) })
    }

    /// Only a coordinator has a term.
    fn input_bits(&self) -> usize {
        filled_bits(&self.fields())
    }

    fn needs(&self) -> Needs {
        Needs {
            absent_tallies: true,
            states: vec![self.name()],
            ..Needs::default()
        }
    }

    fn evaluate_in(&self, members: &[Member<'_>], context: &mut RunContext) -> Value {
        let state = context.states.entry(self.name()).or_default();
        let incumbency: Incumbency = postcard::from_bytes(state).unwrap_or_default();
        let incumbency = incumbency.filter(|&(id, since)| {
            let has_committed = |it: &Member<'_>| Run::from(it.input[TERM]) > since;
            fit(members).any(|it| it.station == id && has_committed(it))
        });
        let since = context.follows.map_or(0, |run| run + 1);
        let incumbency: Incumbency = incumbency.or_else(|| Some((elect(members)?, since)));
        *state = postcard::to_allocvec(&incumbency).expect("plain data");
        let mut result = self.evaluate(members);
        result["coordinator"] = incumbency.map(|it| it.0).into();
        result["season_sum"] = (sum(members) + context.absent_sum).into();
        result[FOLLOWS] = context.follows.into();
        result
    }

    /// A coordinator shows the last run that named it, so that one which never knew does not stay.
    fn memo(&self, _field: &str, station: StationId, run: Run, result: &Value) -> u32 {
        if result["coordinator"] == station {
            (run as u32).wrapping_add(1)
        } else {
            0
        }
    }
}

/// The place of the census's term among `fields`, if the census is among the algorithms with these `needs`.
/// A term is 0, or follows from its rover's last commit.
pub(crate) fn term_field(fields: &[Field], needs: &Needs) -> Option<usize> {
    let place = fields.iter().position(|it| it.name == TERM_FIELD);
    place.filter(|_| needs.states.iter().any(|it| it == CENSUS))
}

/// The members with at least half the highest priority.
fn fit<'a>(members: &'a [Member<'a>]) -> impl Iterator<Item = &'a Member<'a>> {
    let highest = members.iter().map(|it| it.input[PRIORITY]).max();
    (members.iter()).filter(move |it| Some(2 * it.input[PRIORITY]) >= highest)
}

fn elect(members: &[Member<'_>]) -> Option<StationId> {
    let rank = |it: &&Member<'_>| (it.input[PRIORITY], Reverse(it.station));
    members.iter().max_by_key(rank).map(|it| it.station)
}

fn sum(members: &[Member<'_>]) -> u64 {
    members.iter().map(|it| u64::from(it.input[TALLY])).sum()
}
