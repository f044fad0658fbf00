//! Lets `check` recompute the results of a catalog's algorithms from what clients sent.

use std::panic::{AssertUnwindSafe, catch_unwind};

use quiet_mesh_check::{AlgorithmState, Functions, Inputs};
use quiet_mesh_core::{Catalog, Field, FieldKind, MAX_STATIONS, Member, RunContext, StationId};
use serde_json::Value;

pub(crate) struct CatalogFunctions<'a>(pub &'a Catalog);

impl Functions for CatalogFunctions<'_> {
    fn evaluate(
        &self,
        name: &str,
        members: &[(StationId, Inputs<'_>)],
        state: &mut AlgorithmState,
    ) -> Option<Value> {
        let algorithm = self.0.resolve(&[name.to_owned()]).ok()?;
        let fields = algorithm.fields();
        // No client sends a memo, so the history does not hold it.
        if fields.iter().any(|field| field.kind == FieldKind::Memo) {
            return None;
        }
        let input = |sent| fields.iter().map(move |field| value(field, sent));
        let inputs = members.iter().flat_map(|(_, sent)| input(sent));
        let inputs: Vec<u32> = inputs.collect::<Option<_>>()?;
        let members = members.iter().zip(inputs.chunks(fields.len()));
        let members = members.map(|(&(station, _), input)| Member { station, input });
        let members: Vec<_> = members.collect();
        // A state that outgrew its room would have left no result to check, so give it the most.
        let mut context = RunContext {
            rovers: MAX_STATIONS,
            ..RunContext::default()
        };
        match state {
            AlgorithmState::Kept(bytes) => {
                context.states = [(name.to_owned(), bytes.clone())].into()
            }
            AlgorithmState::Unknown if !algorithm.needs().states.is_empty() => return None,
            AlgorithmState::Initial | AlgorithmState::Unknown => {}
        }
        let result = catch_unwind(AssertUnwindSafe(|| {
            algorithm.evaluate_in(&members, &mut context)
        }));
        *state = context
            .states
            .remove(name)
            .map_or(AlgorithmState::Initial, AlgorithmState::Kept);
        Some(result.map_or("a panic".into(), |mut result| result[name].take()))
    }
}

fn value(field: &Field, sent: &Inputs<'_>) -> Option<u32> {
    match sent.get(field.name.as_str()) {
        Some(&value) => value.try_into().ok(),
        None if field.optional => Some(Field::UNSET),
        None => Some(0),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_site_that_is_held_is_no_breach() {
        let members = [(3, Inputs::from([("site", 4)]))];
        let state = &mut AlgorithmState::Initial;
        let result = CatalogFunctions(&Catalog::default()).evaluate("sites", &members, state);
        assert_eq!(result, Some(json!({ "4": 3 })));
    }

    #[test]
    fn a_field_without_input_is_unset_or_zero_as_its_kind_has_it() {
        let members = [
            (3, Inputs::new()),
            (4, Inputs::from([("reading", 8), ("tally", 2)])),
        ];
        let evaluate = |name| {
            CatalogFunctions(&Catalog::default()).evaluate(
                name,
                &members,
                &mut AlgorithmState::Initial,
            )
        };
        assert_eq!(evaluate("min"), Some(json!({ "station": 4, "value": 8 })));
        assert_eq!(
            evaluate("min:tally"),
            Some(json!({ "station": 3, "value": 0 }))
        );
        assert_eq!(evaluate("unknown"), None);
    }
}
