//! What one client's receipt has proven of an input that the log lacks, so that every client hears the same.

use serde::{Deserialize, Serialize};

use super::receipt::{InputNumber, Receipt, digest_of_body};
use crate::storage::store::load;
use crate::wire::mix::mix;
use crate::{Change, Record, Run, Store, StoreError, Write};

/// The value of a [`Record::Proof`].
#[derive(Serialize, Deserialize)]
pub(super) struct Proof {
    /// A run that has counted the input.
    pub run: Run,
    /// The digest of its field and its change, unless its receipt was too old to have one.
    body: Option<u64>,
}

impl Proof {
    /// The records that `store` lacks, if `run` has counted the input with `receipt`.
    pub fn records(receipt: &Receipt, run: Run, store: &dyn Store) -> Result<Write, StoreError> {
        let (body, mut write) = (receipt.clues.body, Write::new());
        let hashes = receipt
            .number
            .map(hash_number)
            .into_iter()
            .chain(receipt.key);
        for record in hashes.map(Record::Proof) {
            if store.get(record)?.is_none() {
                write.push((record, record.encode(&Proof { run, body })));
            }
        }
        Ok(write)
    }

    /// That of one sending.
    pub fn of_number(number: InputNumber, store: &dyn Store) -> Result<Option<Self>, StoreError> {
        load(store, Record::Proof(hash_number(number)))
    }

    /// That of any sending of the key with this `hash`.
    pub fn of_key(hash: u64, store: &dyn Store) -> Result<Option<Self>, StoreError> {
        load(store, Record::Proof(hash))
    }

    /// Whether it can be that of this `change` to `field`, with a reading as rows hold it.
    pub fn suits(&self, field: &str, change: Change) -> bool {
        self.body
            .is_none_or(|it| it == digest_of_body(field, change))
    }
}

fn hash_number(number: InputNumber) -> u64 {
    mix(number.session, number.serial)
}
