//! The book on a station's disk. It is saved with its fields, which a new epoch may add to.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::book::{Book, Motion};
use crate::storage::store::{encode, load};
use crate::{Field, Fleet, Record, Store, StoreError, Write};

#[derive(Serialize, Deserialize)]
pub(crate) enum Kept {
    Book(Book),
    /// As it is saved before the vote, so that no vote waits for the algorithm.
    Motion(Motion),
}

impl Kept {
    pub fn book(&self) -> &Book {
        let (Kept::Book(book) | Kept::Motion(Motion { book, .. })) = self;
        book
    }
}

pub(crate) fn records(fleet: &Fleet, kept: &Kept) -> [(Record, Vec<u8>); 3] {
    [
        encode(Record::Book, &(fleet.fields(), kept)),
        encode(Record::Adopted, &kept.book().adopted_runs),
        encode(Record::Handovers, &kept.book().handovers),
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

/// What [`Record::Book`] holds, after the fields that it had.
pub(crate) fn load_kept(store: &dyn Store) -> Result<Option<(Vec<Field>, Kept)>, StoreError> {
    let mut saved = load::<(Vec<Field>, Kept)>(store, Record::Book)?;
    if let Some((fields, Kept::Book(book) | Kept::Motion(Motion { book, .. }))) = &mut saved {
        book.complete_rows(fields.len());
    }
    Ok(saved)
}

pub(crate) fn load_book(
    fleet: &Fleet,
    is_saved: bool,
    store: &dyn Store,
) -> Result<Book, StoreError> {
    if !is_saved {
        return Ok(Book::new(fleet));
    }
    let (fields, mut kept) = load_kept(store)?.ok_or(StoreError::Damaged(Record::Book))?;
    let (Kept::Book(book) | Kept::Motion(Motion { book, .. })) = &mut kept;
    book.handovers = load(store, Record::Handovers)?.unwrap_or_default();
    let mut book = match kept {
        Kept::Book(book) => book.adopted(&fields, fleet),
        Kept::Motion(mut motion) => {
            motion.book = motion.book.adopted(&fields, fleet);
            motion.settle(fleet).0
        }
    };
    book.adopted_runs = load(store, Record::Adopted)?.unwrap_or_default();
    Ok(book)
}
