//! Several algorithms over one input.

use alloc::borrow::ToOwned;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde_json::{Map, Value};

use super::census::{CENSUS, FOLLOWS};
use super::orders::ORDERS;
use super::{CatalogError, Needs, RunContext, filled_bits, widened};
use crate::{Algorithm, Field, FieldKind, MAX_FIELDS, Member, Run, StationId};

/// Runs each of its parts on the fields that it asks for. Fields of one name are one field.
pub(super) struct Combined {
    parts: Vec<Part>,
    fields: Vec<Field>,
}

struct Part {
    algorithm: Arc<dyn Algorithm>,
    name: String,
    /// The key of its result.
    key: String,
    /// Each of its fields, with that field's place in the shared input.
    fields: Vec<(Field, usize)>,
}

impl Combined {
    pub fn new(
        algorithms: Vec<Arc<dyn Algorithm>>,
        plain: &[String],
        kept: &[Field],
    ) -> Result<Self, CatalogError> {
        let mut shared = Vec::new();
        let mut parts = Vec::new();
        for algorithm in algorithms {
            let name = algorithm.name();
            let place = |field: Field| match share(&mut shared, &field) {
                Ok(index) => Ok((field, index)),
                Err(reason) => Err(CatalogError(format!(
                    "field {:?} of algorithm {name:?} {reason}",
                    field.name
                ))),
            };
            let fields = algorithm.fields().into_iter().map(place);
            let key = match algorithm.needs().order_bytes {
                0 => name.clone(),
                _ => ORDERS.to_owned(),
            };
            parts.push(Part {
                key,
                fields: fields.collect::<Result<_, _>>()?,
                algorithm,
                name,
            });
        }
        for field in &mut shared {
            field.optional &= !plain.contains(&field.name);
        }
        shared.extend_from_slice(kept);
        if !(1..=MAX_FIELDS).contains(&shared.len()) {
            let names: Vec<&str> = shared.iter().map(|field| &*field.name).collect();
            return Err(CatalogError(format!(
                "a run carries 1 to {MAX_FIELDS} fields, but the algorithms have {}: {names:?}",
                names.len()
            )));
        }
        Ok(Combined {
            parts,
            fields: shared,
        })
    }

    fn evaluate_part(
        &self,
        part: &Part,
        members: &[Member<'_>],
        context: &mut RunContext,
    ) -> Value {
        let value = |member: &Member<'_>, (own, index): &(Field, usize)| {
            let unset = if own.optional { Field::UNSET } else { 0 };
            self.fields[*index]
                .reading(member.input[*index])
                .unwrap_or(unset)
        };
        let input = |member| part.fields.iter().map(move |field| value(member, field));
        let inputs: Vec<u32> = members.iter().flat_map(input).collect();
        let width = part.fields.len();
        let members = members.iter().enumerate().map(|(index, member)| Member {
            station: member.station,
            input: &inputs[index * width..][..width],
        });
        part.algorithm
            .evaluate_in(&members.collect::<Vec<_>>(), context)
    }
}

/// Finds or makes the place of `field` in `shared`. The narrowest width holds, so that no
/// algorithm gets a larger value than it allows for.
fn share(shared: &mut Vec<Field>, field: &Field) -> Result<usize, String> {
    if !field.is_valid() {
        return Err("must have 1 to 32 bits, or be a reading of 2 to 32 if optional".to_owned());
    }
    let Some(index) = shared.iter().position(|it| it.name == field.name) else {
        shared.push(field.clone());
        return Ok(shared.len() - 1);
    };
    let held = &mut shared[index];
    if held.kind != field.kind {
        let (own, other) = (field.kind, held.kind);
        return Err(format!(
            "is a {own:?}, but a {other:?} in another algorithm"
        ));
    }
    held.bits = held.bits.min(field.bits);
    held.optional |= field.optional;
    match held.kind {
        FieldKind::Memo => Err("is a memo, so its name cannot be shared".to_owned()),
        _ if !held.is_valid() => Err("is too narrow to be optional as well".to_owned()),
        _ => Ok(index),
    }
}

impl Algorithm for Combined {
    fn name(&self) -> String {
        let names: Vec<&str> = self.parts.iter().map(|part| &*part.name).collect();
        names.join(" + ")
    }

    fn fields(&self) -> Vec<Field> {
        self.fields.clone()
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        self.evaluate_in(members, &mut RunContext::default())
    }

    fn input_bits(&self) -> usize {
        let memo_bits = |Part { algorithm, .. }: &Part| {
            (algorithm.input_bits()).saturating_sub(filled_bits(&algorithm.fields()))
        };
        filled_bits(&self.fields) + self.parts.iter().map(memo_bits).sum::<usize>()
    }

    fn needs(&self) -> Needs {
        let mut all = Needs::default();
        for needs in self.parts.iter().map(|part| part.algorithm.needs()) {
            all.absent_tallies |= needs.absent_tallies;
            all.states.extend(needs.states);
            all.order_bytes += needs.order_bytes;
        }
        all
    }

    fn state_bytes(&self, rovers: usize) -> usize {
        let parts = self.parts.iter();
        parts.map(|part| part.algorithm.state_bytes(rovers)).sum()
    }

    fn evaluate_in(&self, members: &[Member<'_>], context: &mut RunContext) -> Value {
        let mut results = Map::new();
        if self.needs() != Needs::default() {
            results.insert(FOLLOWS.to_owned(), context.follows.into());
        }
        for part in &self.parts {
            match self.evaluate_part(part, members, context) {
                Value::Object(census) if part.name == CENSUS => results.extend(census),
                result => results.extend([(part.key.clone(), result)]),
            }
        }
        results.into()
    }

    fn longest_like(&self, result: &Value, rovers: usize) -> Value {
        let mut longest = widened(result);
        for part in &self.parts {
            if let Some(own) = longest.get_mut(&part.key) {
                *own = part.algorithm.longest_like(own, rovers);
            }
        }
        longest
    }

    fn memo(&self, field: &str, station: StationId, run: Run, result: &Value) -> u32 {
        let owns = |part: &&Part| part.fields.iter().any(|(own, _)| own.name == field);
        self.parts.iter().find(owns).map_or(0, |part| {
            let own = match &*part.key {
                CENSUS => result,
                key => &result[key],
            };
            part.algorithm.memo(field, station, run, own)
        })
    }
}
