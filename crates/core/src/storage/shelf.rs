//! The book on a station's disk. It is saved with its fields, which a new epoch may add to.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::algorithms::{places, rearranged};
use crate::book::entry::clear;
use crate::book::rows::Stamped;
use crate::book::{Book, Motion};
use crate::storage::store::{encode, load, require};
use crate::{Field, FieldKind, Fleet, Record, StationId, Store, StoreError, Write};

#[derive(Serialize, Deserialize)]
pub(crate) enum Kept {
    Book(Book),
    /// As it is saved before the vote, so that no vote waits for the algorithm.
    Motion(Motion),
}

pub(crate) fn records(fleet: &Fleet, id: StationId, kept: &Kept) -> [(Record, Vec<u8>); 3] {
    let (Kept::Book(book) | Kept::Motion(Motion { book, .. })) = kept;
    [
        encode(Record::Book, &(fleet.fields(), kept)),
        encode(Record::Adopted, &book.adopted_runs),
        encode(Record::OwnEntry, &(fleet.fields(), book.row(id).stamped)),
    ]
}

/// What a rover saves as it first starts, so that a store with no book is known to be a lost one.
/// It is nothing if the store has a book.
pub fn first_write(fleet: &Fleet, store: &dyn Store) -> Result<Write, StoreError> {
    let empty = || {
        encode(
            Record::Book,
            &(fleet.fields(), Kept::Book(Book::new(fleet))),
        )
    };
    Ok(Vec::from_iter(
        store.get(Record::Book)?.is_none().then(empty),
    ))
}

pub(crate) fn load_book(
    fleet: &Fleet,
    is_saved: bool,
    store: &dyn Store,
) -> Result<Book, StoreError> {
    if !is_saved {
        return Ok(Book::new(fleet));
    }
    let mut book = match require::<(Vec<Field>, Kept)>(store, Record::Book)? {
        (fields, Kept::Book(book)) => book.adopted(&fields, fleet),
        (fields, Kept::Motion(mut motion)) => {
            motion.book = motion.book.adopted(&fields, fleet);
            motion.settle(fleet).0
        }
    };
    book.adopted_runs = load(store, Record::Adopted)?.unwrap_or_default();
    Ok(book)
}

/// It is only a hint, so one that is missing or damaged counts as never entered.
pub(crate) fn load_own_entry(fleet: &Fleet, store: &dyn Store) -> Stamped {
    let saved = load::<(Vec<Field>, Stamped)>(store, Record::OwnEntry);
    let (fields, mut own) = saved.ok().flatten().unwrap_or_default();
    own.values = rearranged(&own.values, &places(&fields, fleet.fields()));
    clear(&mut own.values, fleet.fields(), FieldKind::Memo);
    own
}
