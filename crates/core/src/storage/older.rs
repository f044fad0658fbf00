//! Reads the ledger of formats 5 to 8, and the own entry of 4 to 8. The next write replaces them.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::algorithms::{places, rearranged};
use crate::book::entry::clear;
use crate::book::rows::Stamped;
use crate::storage::head::Head;
use crate::storage::inputs::index::{Index, Keyed, hash_name};
use crate::storage::inputs::ledger::{Batch, Ledger, Season, values_of};
use crate::storage::inputs::notes::Notes;
use crate::storage::lineage::Lineage;
use crate::storage::own_entry::Entered;
use crate::storage::shelf;
use crate::storage::store::{decode, require};
use crate::{
    Field, FieldKind, Fleet, InputNumber, Record, Run, StationId, Store, StoreError, Time,
};

/// Takes the place of the notes in a ledger of format 6. It reads no bytes, and writes notes.
#[derive(Clone, Deserialize, Serialize)]
#[serde(into = "Notes")]
pub(crate) struct NoNotes;

impl From<NoNotes> for Notes {
    fn from(_: NoNotes) -> Self {
        Notes {
            may_lack_entry: true,
            ..Notes::default()
        }
    }
}

/// The same for the sessions in an own entry that were on a wrong clock.
#[derive(Clone, Deserialize, Serialize)]
#[serde(into = "Vec<(u64, Run)>")]
pub(crate) struct NoPulls;

impl From<NoPulls> for Vec<(u64, Run)> {
    fn from(_: NoPulls) -> Self {
        Vec::new()
    }
}

/// The same for the lineage, up to format 7.
#[derive(Clone, Deserialize, Serialize)]
#[serde(into = "Lineage")]
pub(crate) struct NoLineage;

impl From<NoLineage> for Lineage {
    fn from(_: NoLineage) -> Self {
        Lineage::default()
    }
}

/// The notes of format 7 began with what a rover had entered before it saw a book.
#[derive(Clone, Deserialize, Serialize)]
#[serde(into = "Notes")]
pub(crate) struct Notes7 {
    _first_entries: Vec<Stamped>,
    notes: Notes8,
}

impl From<Notes7> for Notes {
    fn from(older: Notes7) -> Self {
        older.notes.into()
    }
}

/// The notes of format 8 said nothing of other hardware.
#[derive(Clone, Deserialize, Serialize)]
#[serde(into = "Notes")]
pub(crate) struct Notes8(Notes<()>);

impl From<Notes8> for Notes {
    fn from(Notes8(older): Notes8) -> Self {
        Notes {
            may_lack_entry: older.may_lack_entry,
            corrections: older.corrections,
            origins: older.origins,
            keys_run: older.keys_run,
            replaced_through: None,
        }
    }
}

/// The lineage of format 8 put no input off, and did not note its backups.
#[derive(Clone, Deserialize, Serialize)]
#[serde(into = "Lineage")]
pub(crate) struct Lineage8(Lineage<(), ()>);

impl From<Lineage8> for Lineage {
    fn from(Lineage8(older): Lineage8) -> Self {
        older.upgraded()
    }
}

/// Reads a record of format 6, 7 or 8, whose type is `Old`.
pub(crate) fn recast<Old: Serialize + DeserializeOwned, New: DeserializeOwned>(
    record: Record,
    bytes: &[u8],
) -> Result<New, StoreError> {
    let bytes = postcard::to_extend(&decode::<Old>(record, bytes)?, Vec::new());
    decode(record, &bytes.expect("plain data"))
}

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
        let mut ledger = Ledger::upgraded(self.anchor, self.batches, season, next_run);
        ledger.find_corrections(&from_first_correction(&self.fields, season, store)?);
        Ok(Head {
            station: self.station,
            fields: self.fields,
            saved_at: self.saved_at,
            ledger,
            committed: self.committed,
            owned_through: self.owned_through,
            has_book: self.has_book,
            newest_book: run,
            ..Head::default()
        })
    }
}

/// The keyed inputs to tallies from the first correction of `season` on, each with its field and
/// its amount. Format 5 netted a correction with its run's other inputs, but each has a key.
fn from_first_correction(
    fields: &[Field],
    season: Season,
    store: &dyn Store,
) -> Result<Vec<(Run, InputNumber, usize, i64)>, StoreError> {
    let index: Index = require(store, Record::Index)?;
    let names = Vec::from_iter(fields.iter().map(|it| hash_name(&it.name)));
    let mut inputs = Vec::new();
    for record in store.keys()? {
        let keyed: Keyed = require(store, record)?;
        let field = names.iter().position(|&it| it == keyed.field);
        if let Some((field, amount)) = field.zip(keyed.change.amount())
            && Some(keyed.first_run) > season.from
            && index.holds(keyed.number, store)?
        {
            inputs.push((keyed.first_run, keyed.number, field, amount));
        }
    }
    // A start takes no correction before it has recovered, so in a run those come first.
    let correcting = |it: &(Run, InputNumber, _, i64)| (it.3 < 0).then_some((it.0, it.1.session));
    let correcting = BTreeSet::from_iter(inputs.iter().filter_map(correcting));
    inputs.sort_by_key(|&(run, InputNumber { session, serial }, ..)| {
        (run, !correcting.contains(&(run, session)), serial)
    });
    let first = inputs.iter().position(|it| it.3 < 0);
    Ok(inputs.split_off(first.unwrap_or(inputs.len())))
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
