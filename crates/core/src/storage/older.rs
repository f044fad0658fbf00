//! Reads the ledger of format 5, and the own entry of formats 4 and 5. The next write replaces them.

use alloc::vec::Vec;

use serde::Deserialize;

use crate::algorithms::{places, rearranged};
use crate::book::entry::clear;
use crate::book::rows::Stamped;
use crate::storage::head::Head;
use crate::storage::inputs::ledger::{Batch, Ledger, Season, values_of};
use crate::storage::own_entry::Entered;
use crate::storage::shelf;
use crate::{Field, FieldKind, Fleet, Run, StationId, Store, StoreError, Time};

#[derive(Deserialize)]
pub(crate) struct OlderHead {
    station: StationId,
    fields: Vec<Field>,
    saved_at: Option<Time>,
    anchor: Stamped,
    season_from: Option<Run>,
    batches: Vec<Batch>,
    committed: Option<Run>,
    owned_through: Option<Run>,
    has_book: bool,
}

impl OlderHead {
    /// Its season is known by its first run alone, so the book must give the number.
    pub fn upgraded(self, store: &dyn Store) -> Result<Head, StoreError> {
        let (run, latest) = shelf::saved_season(self.has_book, store)?;
        let season = Season {
            number: latest.number - u32::from(self.season_from < latest.from),
            from: self.season_from,
        };
        let next_run = self.saved_at.map_or(0, |time| time.next_run() + 1);
        Ok(Head {
            station: self.station,
            fields: self.fields,
            saved_at: self.saved_at,
            ledger: Ledger::upgraded(self.anchor, self.batches, season, next_run),
            committed: self.committed,
            owned_through: self.owned_through,
            has_book: self.has_book,
            newest_book: run,
            ..Head::default()
        })
    }
}

/// Takes what an own entry of `format` says. Returns what was entered, if the store with `head` and
/// a book of `season` does not know of it.
pub(crate) fn news_in(
    (format, bytes): (u8, &[u8]),
    head: &mut Head,
    fleet: &Fleet,
    season: Season,
) -> Option<Entered> {
    let (fields, mut row, unbroken_from): (Vec<Field>, Stamped, Run) = match format {
        // An archive of one row.
        4 => postcard::from_bytes(bytes)
            .map(|(fields, _rows, row, from): (_, u8, _, _)| (fields, row, from)),
        _ => postcard::from_bytes(bytes).map(|(fields, row): (_, Stamped)| (fields, row, row.term)),
    }
    .ok()?;
    row.values = rearranged(&row.values, &places(&fields, fleet.fields()));
    clear(&mut row.values, fleet.fields(), FieldKind::Memo);
    head.newest_book = head.newest_book.max(row.run);
    let run = row.run.filter(|_| row.extends(&head.ledger.anchor()))?;
    if run <= head.open_run() && values_of(head.ledger.totals_through(row.run)) == Some(row.values)
    {
        head.ledger.fold(row.term, run);
        return None;
    }
    // The row names no season. One that began after the store's book is taken to have come first.
    let season = match season.of(row) {
        latest if latest == season => Season {
            number: fleet.season(),
            ..season
        },
        earlier => earlier,
    };
    let mut ledger = Ledger::upgraded(row, Vec::new(), season, run + 1);
    ledger.owns_from(unbroken_from);
    Some(Entered {
        ledger,
        open_run: None,
    })
}
