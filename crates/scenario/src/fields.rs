//! Whether a scenario's inputs suit the fields of its algorithm.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use itertools::Itertools;
use quiet_mesh_core::{Algorithm, Catalog, Change, Field, FieldKind};

use crate::{Scenario, ScriptedInput};

/// An input that no station would accept: its index, the column at fault, and why.
type Misfit = (usize, &'static str, String);

impl Scenario {
    /// Looks up [`Self::algorithms`], sizes the class for them and checks the inputs against them.
    pub fn algorithm(&mut self, catalog: &Catalog) -> Result<Arc<dyn Algorithm>> {
        let algorithm = catalog.resolve(&self.algorithms).context("`algorithms`")?;
        self.class.fit(&*algorithm);
        check(&self.inputs, &algorithm.fields()).map_err(|(index, _, why)| {
            let ScriptedInput { run, station, .. } = self.inputs[index];
            anyhow!("the input for station {station} in run {run}: {why}")
        })?;
        Ok(algorithm)
    }
}

/// Finds the first input that names no field, changes one in the wrong way or overflows it.
pub(crate) fn check(inputs: &[ScriptedInput], fields: &[Field]) -> Result<(), Misfit> {
    let open = || fields.iter().filter(|field| field.kind != FieldKind::Memo);
    let mut totals = HashMap::new();
    for (index, input) in inputs.iter().enumerate() {
        let misfit = |column, why| Err((index, column, why));
        let name = &input.field;
        let Some(field) = open().find(|field| field.name == *name) else {
            let names = open().map(|field| &field.name).join(", ");
            let why = format!("the algorithms have no field {name:?}, only {names}");
            return misfit("field", why);
        };
        let takes =
            |right, wrong| misfit(wrong, format!("{name:?} takes `{right}`, not `{wrong}`"));
        let (column, value) = match (input.change, field.kind) {
            (Change::Add(add), FieldKind::Tally) => {
                let total = totals.entry((input.station, name)).or_insert(0);
                *total += u64::from(add);
                ("add", *total)
            }
            (Change::Set(value), FieldKind::Reading) => ("set", u64::from(value)),
            (Change::Add(_), _) => return takes("set", "add"),
            (Change::Set(_), _) => return takes("add", "set"),
            _ => return misfit("add", "a scenario only adds and sets".into()),
        };
        if value > u64::from(field.max()) {
            let most = field.max();
            let why = format!("{name:?} would be {value}, which overflows its {most}");
            return misfit(column, why);
        }
    }
    Ok(())
}
