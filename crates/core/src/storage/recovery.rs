//! What a rover that has restarted comes back with.

use alloc::vec::Vec;

use crate::book::rows::Stamped;
use crate::storage::head::Head;
use crate::storage::inputs::ledger::{Ledger, Season};
use crate::{Recovery, Run, Vouched};

/// The ledger of `head`, laid on the latest of three: its own anchor, its own entry, and its `row`
/// in a book of `season`. The account of that lacks the restart and the input.
pub(crate) fn recovered(head: &Head, row: Stamped, season: Season) -> (Ledger, Recovery) {
    let (mut ledger, season) = (head.ledger.clone(), season.of(row));
    let disk = ledger.anchor();
    let entered = head.entered.as_ref().filter(|it| it.covers(row, season));
    let own_entry = entered
        .filter(|_| head.was_put_back && !head.is_displaced)
        .and_then(|it| it.ledger.clone().folded(row.run))
        .filter(|it| !disk.extends(&it.anchor()));
    let mut recovery = Recovery {
        since_run: None,
        restored_through: None,
        disk_through: disk.run.or(head.owned_through),
        disk_was_old: head.was_put_back,
        unbroken_from: None,
        follows_disk: false,
        may_be_a_copys: false,
        replaced_through: None,
        absence: None,
        seasons_from: 0,
        vouched: None,
        input: Vec::new(),
    };
    if let Some(base) = own_entry {
        recovery.unbroken_from = Some(base.unbroken_from());
        recovery.replaced_through = base.notes.replaced_through;
        let season_start = base.season().start().unwrap_or(Run::MAX);
        recovery.seasons_from = season_start.min(base.holdings.listed_from());
        recovery.vouched = Some(Vouched {
            void: base.notes.corrections.void().to_vec(),
            holdings: base.holdings.clone(),
            row_run: row.run,
            row_term: Some(row.term),
        });
        ledger.rebase(base);
    } else if head.is_displaced || !ledger.has_entered(row, season) {
        recovery.unbroken_from = Some(row.term);
        // A sound disk of an older format may lack the note that it entered its last run, and nothing else.
        match row
            .run
            .filter(|_| !head.was_put_back && !head.is_displaced && entered.is_some())
        {
            Some(run) if ledger.would_enter(row) => ledger.fold(row.term.max(disk.term), run),
            _ => {
                recovery.disk_was_old = true;
                recovery.seasons_from = season.start().or(row.run).unwrap_or(0);
                ledger.rebase(ledger.of_row(row, season));
            }
        }
    }
    recovery.restored_through = ledger.anchor().run;
    recovery.follows_disk = recovery.unbroken_from.is_some_and(|run| run <= disk.term);
    (ledger, recovery)
}
