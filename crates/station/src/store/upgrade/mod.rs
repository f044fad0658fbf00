//! Rewrites a store of formats 1 to 4 in format 5, once and in one transaction.
//!
//! Postcard writes a struct as the tuple of its fields, so the tuples here are format 5's records.

mod book;
mod old;

use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result};
use quiet_mesh_core::{InputNumber, Receipt, Record, Run, Time};
use redb::{ReadOnlyTable, ReadableTable};
use serde::Serialize;
use serde_json::{Value, json};

use super::{Key, Records};

/// What is written here. The core reads it, and its next write is in the latest format.
const FORMAT: u8 = 5;

/// Older formats knew some inputs only by an id, from which no key can be had. Each such id is a
/// record of this kind, and the runs whose inputs were all listed are one more.
const LISTED_INPUT: u8 = 253;
const LISTED_RUNS: Key = (254, 0);

/// The number that stands for any input which an older format took.
const HELD: InputNumber = InputNumber {
    session: 0,
    serial: 0,
};

struct Upgrade<'a, 'b> {
    table: &'a mut Records<'b>,
}

pub(super) fn is_due(table: &ReadOnlyTable<Key, &[u8]>) -> Result<bool> {
    let ledger = table.get((old::LEDGER, 0))?;
    Ok(ledger.is_some_and(|it| matches!(it.value(), [1..=4, ..])))
}

pub(super) fn run(table: &mut Records) -> Result<()> {
    let mut upgrade = Upgrade { table };
    let (format, bytes) = upgrade.require((old::LEDGER, 0))?;
    let head: old::Head<old::Ledger> = match format {
        1 | 2 => postcard::from_bytes::<old::Head<old::LedgerWithoutTerms>>(&bytes)?.into(),
        3 => postcard::from_bytes(&bytes)?,
        _ => return upgrade.format_4(postcard::from_bytes(&bytes)?),
    };
    upgrade.inputs(&head)?;
    upgrade.format_3(head)
}

/// A receipt for an input of an older format, if that format listed the inputs of its run.
pub(super) fn receipt(
    table: &ReadOnlyTable<Key, &[u8]>,
    first_run: Run,
    key: &str,
) -> Result<Option<Receipt>> {
    let Some(runs) = table.get(LISTED_RUNS)? else {
        return Ok(None);
    };
    let runs: Vec<RangeInclusive<Run>> = postcard::from_bytes(runs.value())?;
    let id = old::input_id(&hash(key), first_run);
    let missing = InputNumber { serial: 1, ..HELD };
    Ok(match table.get((LISTED_INPUT, id))? {
        Some(_) => Some(Receipt::new(first_run, HELD, None)),
        None => (runs.iter().any(|it| it.contains(&first_run)))
            .then(|| Receipt::new(first_run, missing, None)),
    })
}

impl Upgrade<'_, '_> {
    /// Rewrites the outcomes, and the keys and lists of inputs, of formats 1 to 3.
    fn inputs(&mut self, head: &old::Head<old::Ledger>) -> Result<()> {
        let mut lists = self.outcomes(head)?;
        let keys_from = self.keys(head)?;
        let listed_from = match self.take((old::INPUT_LISTS, 0))? {
            Some((_, bytes)) => {
                let kept: old::InputLists = postcard::from_bytes(&bytes)?;
                lists.extend(kept.finished.into_iter().chain([kept.open]));
                kept.complete_from
            }
            None => {
                lists.push(old::InputList {
                    first: 0,
                    last: head.saved_at.map_or(0, Time::next_run),
                    pages: 0..0,
                    rest: Vec::new(),
                });
                keys_from
            }
        };
        self.list(&lists, listed_from)?;
        self.index(&lists, keys_from)
    }

    /// Rewrites the outcomes and the learned results. Returns the lists that were filed in them.
    fn outcomes(&mut self, head: &old::Head<old::Ledger>) -> Result<Vec<old::InputList>> {
        let mut lists = Vec::new();
        for run in self.indices(old::OUTCOME)? {
            let mut outcome: Value = serde_json::from_slice(&self.require((old::OUTCOME, run))?.1)?;
            let parts = outcome.as_object_mut().context("an outcome is damaged")?;
            lists.extend(
                parts
                    .remove("seam")
                    .map(serde_json::from_value)
                    .transpose()?,
            );
            parts.remove("earlier_seam_in");
            let names = Vec::from_iter(head.fields.iter().map(|field| &field.name));
            parts.insert("fields".into(), json!(names));
            if let Some(Value::Object(recovery)) = parts.get_mut("recovery") {
                let ids = recovery.remove("receipts").unwrap_or(json!([]));
                self.list_inputs(serde_json::from_value::<Vec<u64>>(ids)?)?;
                if recovery.get("disk_was_old") == Some(&json!(true)) {
                    let restored = recovery.get("restored_through").cloned();
                    recovery.insert("unbroken_from".into(), restored.into());
                }
            }
            self.put(Record::Outcome(run), &outcome)?;
        }
        for run in self.indices(old::LEARNED)? {
            let decision: Value = serde_json::from_slice(&self.require((old::LEARNED, run))?.1)?;
            self.put(Record::Learned(run), &decision)?;
        }
        Ok(lists)
    }

    /// Rewrites the ring of keys. Returns the first run from which it had them all.
    fn keys(&mut self, head: &old::Head<old::Ledger>) -> Result<Run> {
        let mut complete_from = None;
        for number in head.keys.saturating_sub(old::KEYS)..head.keys {
            let (_, bytes) = self.require((old::KEY, number % old::KEYS))?;
            let key: old::Key = postcard::from_bytes(&bytes)?;
            // Any other is left from a write that failed.
            if key.number == number {
                complete_from.get_or_insert(if number > 0 { key.first_run + 1 } else { 0 });
                let field = hash(&head.fields[usize::from(key.field)].name);
                let keyed = (key.hash, field, key.change, key.first_run, HELD);
                self.put(Record::Key(0, old::input_id(&key.hash, 0)), &keyed)?;
                self.list_inputs([old::input_id(&key.hash, key.first_run)])?;
            }
        }
        self.erase(old::KEY)?;
        Ok(complete_from.unwrap_or(0))
    }

    fn list(&mut self, lists: &[old::InputList], complete_from: Run) -> Result<()> {
        for list in lists {
            self.list_inputs(list.rest.iter().copied())?;
            for page in list.pages.clone() {
                let (_, bytes) = self.require((old::PAGE, page))?;
                self.list_inputs(postcard::from_bytes::<Vec<u64>>(&bytes)?)?;
            }
        }
        // The last of the runs may yet get more inputs.
        let open_run = lists.last().map_or(0, |list| list.last);
        let runs = lists.iter().filter(|_| open_run > 0);
        let runs = runs.map(|it| it.first.max(complete_from)..=it.last.min(open_run - 1));
        let runs = postcard::to_allocvec(&Vec::from_iter(runs))?;
        self.table.insert(LISTED_RUNS, &*runs)?;
        self.erase(old::PAGE)
    }

    /// Makes a session of the runs between each two lists.
    fn index(&mut self, lists: &[old::InputList], keys_from: Run) -> Result<()> {
        let gaps = lists.windows(2).map(|it| it[0].last + 1..it[1].first);
        let session = |id: u64, runs: Range<Run>| (id, 1u64, runs, id.checked_sub(1));
        let mut latest = session(HELD.session, 0..0);
        for (id, runs) in (1..).zip(gaps) {
            self.put(Record::Session(latest.0), &latest)?;
            latest = session(id, runs);
        }
        let open_run = lists.last().map_or(0, |list| list.last);
        let (keys, generation) = (0u64, (0u8, open_run, 0u64));
        self.put(Record::Index, &(latest, keys, generation, keys_from))
    }

    fn list_inputs(&mut self, ids: impl IntoIterator<Item = u64>) -> Result<()> {
        for id in ids {
            self.table.insert((LISTED_INPUT, id), &[][..])?;
        }
        Ok(())
    }

    fn indices(&self, kind: u8) -> Result<Vec<u64>> {
        let records = self.table.range((kind, 0)..=(kind, u64::MAX))?;
        records.map(|record| Ok(record?.0.value().1)).collect()
    }

    fn erase(&mut self, kind: u8) -> Result<()> {
        Ok((self.table).retain_in((kind, 0)..=(kind, u64::MAX), |_, _| false)?)
    }

    /// Removes a record, and returns its format and its value.
    fn take(&mut self, (kind, index): Key) -> Result<Option<(u8, Vec<u8>)>> {
        let Some(record) = self.table.remove((kind, index))? else {
            return Ok(None);
        };
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[kind]).update(&index.to_le_bytes());
        match record.value().split_last_chunk::<8>() {
            Some((content @ [format, value @ ..], sum))
                if hasher
                    .update(content)
                    .finalize()
                    .as_bytes()
                    .starts_with(sum) =>
            {
                Ok(Some((*format, value.to_vec())))
            }
            _ => anyhow::bail!("the store is damaged at record {kind}, {index}"),
        }
    }

    fn require(&mut self, key: Key) -> Result<(u8, Vec<u8>)> {
        (self.take(key)?).with_context(|| format!("the store lacks record {key:?}"))
    }

    fn put(&mut self, record: Record, value: &impl Serialize) -> Result<()> {
        self.table
            .insert(record.key(), &*record.encode(FORMAT, value))?;
        Ok(())
    }
}

fn hash(name: &str) -> [u8; 16] {
    blake3::hash(name.as_bytes()).as_bytes().as_chunks().0[0]
}
