//! A refusal that is final stays so, though the tally changes and a late copy of the input comes. The same
//! kind of record stands for each key that the log has lost, and knows only from [a list](super::loss).

use serde::{Deserialize, Serialize};

use super::receipt::digest_of_body;
use super::{Log, Stamp};
use crate::basics::IS_SMALL;
use crate::storage::store::{Edit, load};
use crate::{Input, Record, Refusal, Run, Store, StoreError};

/// The value of a [`Record::Refusal`].
#[derive(Serialize, Deserialize)]
struct Refused {
    /// The digest of its field and its change. The key is free for any other, unless this is [`ANY`].
    body: u64,
    cause: Cause,
}

/// The refusals that follow from the state of the log.
#[derive(Serialize, Deserialize)]
enum Cause {
    Overflow {
        max: u32,
    },
    Underflow {
        total: u64,
    },
    Superseded,
    Overtaken,
    SeasonClosed,
    /// A lost log had the key from this run on. It is filed under the complement of the key's hash.
    Lost(Run),
    /// It stands only for a sending that still has no date.
    Undated,
}

/// The body of a record that comes from the list, which has only keys.
const ANY: u64 = 0;
/// Stands on the list for the run of a key that was refused as undated. Only a log before the list can have had it.
const UNDATED: Run = Run::MAX;

/// The run with which the list gets the key of this [`Record::Refusal`], unless the record has come from there.
pub(super) fn listed_run(record: Record, bytes: &[u8]) -> Option<Run> {
    let refused = record.decode::<Refused>(bytes).ok()?;
    match refused.cause {
        _ if refused.body == ANY => None,
        Cause::Undated => Some(UNDATED),
        _ => Some(0),
    }
}

impl Log {
    /// How `input`, which comes `now`, was refused before, if that stands.
    pub(super) fn earlier_refusal(
        &self,
        input: &Input,
        now: Stamp,
        store: &dyn Store,
    ) -> Result<Option<Refusal>, StoreError> {
        let find = |hash| load::<Refused>(store, Record::Refusal(hash));
        let refused = input.key_hash().map_or(Ok(None), find)?;
        let (body, since) = (
            digest_of_body(&input.field, input.change),
            input.key_since(now),
        );
        let refused = refused.filter(|it| match it.cause {
            Cause::Undated if it.body == ANY => since == Some(Stamp::default()),
            Cause::Undated => {
                it.body == body && since.is_some_and(|it| self.is_within_watermark(it))
            }
            _ => it.body == body,
        });
        let field = input.field.clone();
        Ok(refused.map(|it| match it.cause {
            Cause::Overflow { max } => Refusal::Overflow { field, max },
            Cause::Underflow { total } => Refusal::Underflow { field, total },
            Cause::Superseded => Refusal::Superseded,
            Cause::Overtaken => Refusal::Overtaken,
            Cause::SeasonClosed => Refusal::SeasonClosed,
            Cause::Lost(_) | Cause::Undated => Refusal::Undated,
        }))
    }

    /// The run from which a lost log is known to have had the key with this `hash`.
    pub(super) fn lost_since(hash: u64, store: &dyn Store) -> Result<Option<Run>, StoreError> {
        Ok(match load(store, Record::Refusal(!hash))? {
            Some(Refused {
                cause: Cause::Lost(run),
                ..
            }) => Some(run),
            _ => None,
        })
    }

    /// Notes a key from the list, by its `hash` and its first `run`, unless the log has it.
    pub(super) fn note_if_lost(
        &self,
        hash: u64,
        run: Run,
        edit: &mut Edit,
    ) -> Result<(), StoreError> {
        let is_held = self.find(hash, edit)?.is_some_and(|it| !it.1.is_dropped());
        let (record, cause) = match run {
            _ if is_held => return Ok(()),
            UNDATED if load::<Refused>(edit, Record::Refusal(hash))?.is_none() => {
                (hash, Cause::Undated)
            }
            UNDATED => return Ok(()),
            _ if Log::lost_since(hash, edit)?.is_some_and(|it| it <= run) => return Ok(()),
            _ => (!hash, Cause::Lost(run)),
        };
        edit.set(Record::Refusal(record), &Refused { body: ANY, cause });
        Ok(())
    }

    /// Saves the `refusal` of `input`, if a later state of the log might take it. A small store has no room for that.
    pub(super) fn note_refusal(&self, input: &Input, refusal: &Refusal, edit: &mut Edit) {
        let cause = match *refusal {
            Refusal::Overflow { max, .. } => Cause::Overflow { max },
            Refusal::Underflow { total, .. } => Cause::Underflow { total },
            Refusal::Superseded => Cause::Superseded,
            Refusal::Overtaken => Cause::Overtaken,
            Refusal::SeasonClosed => Cause::SeasonClosed,
            Refusal::Undated => Cause::Undated,
            _ => return,
        };
        if let Some(hash) = input.key_hash().filter(|_| !IS_SMALL) {
            let body = digest_of_body(&input.field, input.change);
            edit.set(Record::Refusal(hash), &Refused { body, cause });
        }
    }
}
