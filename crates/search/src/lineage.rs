//! An algorithm whose result shows the state that it started from, so that a state which is lost,
//! stale or mixed up shows in the next run.

use std::collections::BTreeMap;
use std::sync::Arc;

use quiet_mesh_core::{Algorithm, Catalog, Field, FieldKind, Member, Run, Stateful};
use serde_json::{Value, json};

use crate::marks::{MARKS, Marks};

const NAME: &str = "lineage";

/// Short, so that senders contend for the room.
const ORDERS: &str = "orders:48";

struct Lineage;

impl Stateful for Lineage {
    /// The runs so far, and a hash of their members' tallies.
    type State = (u32, u32);

    fn name(&self) -> String {
        NAME.to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        vec![Field::new("tally", FieldKind::Tally, 32)]
    }

    fn max_state_len(&self, _: usize) -> usize {
        10
    }

    fn step(&self, members: &[Member<'_>], state: &mut Self::State) -> Value {
        let mix = |hash: u32, it: &Member<'_>| hash.wrapping_mul(31) ^ it.input[0];
        let before = *state;
        *state = (before.0 + 1, members.iter().fold(before.1, mix));
        json!({ "before": before, "after": state })
    }
}

pub(crate) fn census_with(has_orders: bool, has_marks: bool) -> Arc<dyn Algorithm> {
    let all = [
        ("census", true),
        (ORDERS, has_orders),
        (NAME, has_orders),
        (MARKS, has_marks),
    ];
    let names = Vec::from_iter(all.iter().filter(|it| it.1).map(|it| it.0.to_owned()));
    let catalog = Catalog::default().with_stateful(Lineage).with(Marks);
    catalog.resolve(&names).expect("they go together")
}

/// Whether `result` starts from the state of the run that it follows, given the `earlier` results. One with no
/// members takes no step. Where nobody told that run, it must have taken more steps, unless a fence played it alone.
pub fn keeps_state(earlier: &BTreeMap<Run, Value>, result: &Value) -> bool {
    let Some(before) = result.get(NAME).map(|it| &it["before"]) else {
        return true;
    };
    let follows = result["follows"].as_u64();
    let last = follows.and_then(|it| earlier.range(..=it).next_back());
    let left = last.map_or(json!([0, 0]), |(_, it)| {
        it[NAME][if it["count"] == 0 { "before" } else { "after" }].clone()
    });
    if last.map(|it| *it.0) == follows {
        return left == *before;
    }
    left[0].as_u64() < before[0].as_u64() || left == *before && result.get("relays_down").is_some()
}
