//! Rewrites the records of formats 1 to 4, which kept an archive and no snapshot, in format 5.
//!
//! Postcard writes a struct as the tuple of its fields, so the tuples here are format 5's records.

mod old;
mod snapshot;

use anyhow::{Context, Result};
use quiet_mesh_core::Run;
use serde::Serialize;
use serde_json::{Value, json};

use crate::records::{INDEX, KEYS, Key, LEDGER, OUTCOME, Records, hash};

const FORMAT: u8 = 5;

/// Formats 1 to 3 numbered no input, so this session and serial stand for each.
const HELD: (u64, u64) = (0, 0);

struct Upgrade<'a>(&'a mut Records);

pub(crate) fn upgrade(records: &mut Records) -> Result<()> {
    let Some(mut ledger) = records.get(LEDGER)? else {
        return Ok(());
    };
    let head: old::Head<old::Ledger> = match ledger.format {
        1 | 2 => ledger.part::<old::Head<old::LedgerWithoutTerms>>()?.into(),
        3 => ledger.part()?,
        4 => return ledger.part().and_then(|it| Upgrade(records).format_4(it)),
        _ => return Ok(()),
    };
    let mut upgrade = Upgrade(records);
    upgrade.outcomes(&head)?;
    upgrade.keys(&head)?;
    upgrade.format_3(head)
}

impl Upgrade<'_> {
    fn outcomes(&mut self, head: &old::Head<old::Ledger>) -> Result<()> {
        for run in self.indices(OUTCOME) {
            let mut outcome: Value = self.0.require((OUTCOME, run))?.json()?;
            let parts = outcome.as_object_mut().context("an outcome is damaged")?;
            let names = Vec::from_iter(head.fields.iter().map(|field| &field.name));
            parts.insert("fields".into(), json!(names));
            if let Some(Value::Object(recovery)) = parts.get_mut("recovery")
                && recovery.get("disk_was_old") == Some(&json!(true))
            {
                let restored = recovery.get("restored_through").cloned();
                recovery.insert("unbroken_from".into(), restored.into());
            }
            self.put((OUTCOME, run), &outcome);
        }
        Ok(())
    }

    /// Rewrites the ring of keys.
    fn keys(&mut self, head: &old::Head<old::Ledger>) -> Result<()> {
        let mut complete_from = None;
        for number in head.keys.saturating_sub(old::KEYS)..head.keys {
            let key: old::Key = self.0.require((old::KEY, number % old::KEYS))?.part()?;
            // Any other is left from a write that failed.
            if key.number == number {
                complete_from.get_or_insert(if number > 0 { key.first_run + 1 } else { 0 });
                let field = hash(&head.fields[usize::from(key.field)].name);
                let keyed = (key.hash, field, key.change, key.first_run, HELD);
                self.put((*KEYS.start(), number), &keyed);
            }
        }
        let session = (HELD.0, HELD.1 + 1, 0..0 as Run, None::<u64>);
        let (keys, generation) = (0u64, (0u8, 0 as Run, 0u64));
        let keys_from: Run = complete_from.unwrap_or(0);
        self.put(INDEX, &(session, keys, generation, keys_from));
        Ok(())
    }

    fn indices(&self, kind: u8) -> Vec<u64> {
        let records = self.0.0.range((kind, 0)..=(kind, u64::MAX));
        records.map(|it| it.0.1).collect()
    }

    fn put(&mut self, key: Key, value: &impl Serialize) {
        self.0.put(FORMAT, key, value);
    }
}
