//! A refusal that is final stays so, though the tally changes and a late copy of the input comes.

use serde::{Deserialize, Serialize};

use super::Log;
use super::receipt::digest_of_body;
use crate::basics::IS_SMALL;
use crate::storage::store::{Edit, load};
use crate::{Input, Record, Refusal, Store, StoreError};

/// The value of a [`Record::Refusal`].
#[derive(Serialize, Deserialize)]
struct Refused {
    /// The digest of its field and its change. The key is free for any other.
    body: u64,
    cause: Cause,
}

/// The refusals that follow from the state of the log.
#[derive(Serialize, Deserialize)]
enum Cause {
    Overflow { max: u32 },
    Underflow { total: u64 },
    Superseded,
    Overtaken,
    SeasonClosed,
}

impl Log {
    /// How `input` was refused before, if it was.
    pub(super) fn earlier_refusal(
        &self,
        input: &Input,
        store: &dyn Store,
    ) -> Result<Option<Refusal>, StoreError> {
        let find = |hash| load::<Refused>(store, Record::Refusal(hash));
        let refused = input.key_hash().map_or(Ok(None), find)?;
        let refused = refused.filter(|it| it.body == digest_of_body(&input.field, input.change));
        let field = input.field.clone();
        Ok(refused.map(|it| match it.cause {
            Cause::Overflow { max } => Refusal::Overflow { field, max },
            Cause::Underflow { total } => Refusal::Underflow { field, total },
            Cause::Superseded => Refusal::Superseded,
            Cause::Overtaken => Refusal::Overtaken,
            Cause::SeasonClosed => Refusal::SeasonClosed,
        }))
    }

    /// Saves the `refusal` of `input`, if a later state of the log might take it. A small store has no room for that.
    pub(super) fn note_refusal(&self, input: &Input, refusal: &Refusal, edit: &mut Edit) {
        let cause = match *refusal {
            Refusal::Overflow { max, .. } => Cause::Overflow { max },
            Refusal::Underflow { total, .. } => Cause::Underflow { total },
            Refusal::Superseded => Cause::Superseded,
            Refusal::Overtaken => Cause::Overtaken,
            Refusal::SeasonClosed => Cause::SeasonClosed,
            _ => return,
        };
        if let Some(hash) = input.key_hash().filter(|_| !IS_SMALL) {
            let body = digest_of_body(&input.field, input.change);
            edit.set(Record::Refusal(hash), &Refused { body, cause });
        }
    }
}
