//! The head of the first log: the last row that is known to have counted, and the entries since.

use quiet_mesh_core::layout::{Gap, Given, Log, Name, Stint, Writer};
use quiet_mesh_core::{FieldKind, Fleet, MAX_FIELDS, Run, Stamp};

use crate::fates::Evidence;
use crate::head::Head;
use crate::ledger::{Ledger, Stamped};
use crate::snapshot_record::Snapshot;

/// The log with no inputs yet, and the ledger that it stands for.
pub(crate) fn log(
    evidence: &Evidence,
    snapshot: Option<&Snapshot>,
    fleet: &Fleet,
) -> (Log, Ledger) {
    let (head, ledger) = (evidence.head, latest_ledger(evidence.head));
    let values = |run| values(&ledger.totals_through(run, head.fields.len()));
    let (epoch, row) = (
        snapshot.map_or(fleet.epoch(), |it| it.epoch),
        last_row(evidence, &ledger, snapshot),
    );
    let mut log = Log {
        fields: head.fields.clone(),
        joined: head.lineage.hardware,
        row: Name {
            epoch,
            term: row.term,
            run: row.run,
            ..Name::default()
        },
        base: self::values(&Vec::from_iter(row.values.iter().map(|&it| it.into()))),
        season: ledger.season.number,
        season_from: ledger.season.from,
        totals: values(Some(Run::MAX)),
        last_due: (ledger.batches.last().map(|it| it.first_run))
            .or(ledger.anchor.run)
            .unwrap_or(0),
        member: row.run.map(|run| Stamp { epoch, run }),
        last_rows: ledger.holdings.closed.clone(),
        ..Log::default()
    };
    log.earlier_totals = match ledger.batches.is_empty() {
        true => log.totals,
        false => values(log.last_due.checked_sub(1)),
    };
    log.stints = stints(head, &ledger, row.run);
    log.entered = log.stints.last().map(|it| it.last);
    log.entry = values(log.entered);
    let is_sound = !head.is_recovering && head.vouched.is_none() && !ledger.may_lack_entry;
    log.followed = head
        .committed
        .filter(|_| is_sound && head.lineage.birthmark.is_none());
    for (reading, &(run, _)) in log.readings.iter_mut().zip(&ledger.readings) {
        *reading = (run > 0).then_some(Given { run, number: None });
    }
    note_losses(evidence, fleet.epoch(), &mut log);
    (log, ledger)
}

/// The entries that the rover has made, or may have, since it was `counted`.
fn stints(head: &Head, ledger: &Ledger, counted: Option<Run>) -> Vec<Stint> {
    let birthmark = head.lineage.birthmark;
    let unsaved = head.open_run.filter(|_| ledger.may_lack_entry);
    // A copy of a new folder has its term too. With no birthmark only the values tell the two apart,
    // and those of one entry are all that the log keeps.
    let (first, last) = match counted.is_none() && ledger.term() == 0 && birthmark.is_none() {
        true => (ledger.anchor.run.or(unsaved), ledger.anchor.run.or(unsaved)),
        false => (
            Some(counted.map_or(0, |run| run + 1)),
            ledger.anchor.run.max(unsaved),
        ),
    };
    let runs = first
        .zip(last)
        .filter(|it| it.0 <= it.1 && !head.is_displaced);
    Vec::from_iter(runs.map(|(first, last)| Stint {
        writer: birthmark.map_or(Writer::Term(ledger.term()), |it| {
            Writer::Claim((it << 1).into())
        }),
        // The rover may have claimed in some of these runs. In a real epoch that would pass for a clone.
        epoch: u32::MAX,
        first,
        last,
    }))
}

fn values(totals: &[i64]) -> [u32; MAX_FIELDS] {
    std::array::from_fn(|at| {
        totals
            .get(at)
            .map_or(0, |&it| it.try_into().unwrap_or(u32::MAX))
    })
}

/// The store's ledger, or else an own entry that outlived a later store, with the store's later inputs.
fn latest_ledger(head: &Head) -> Ledger {
    let mut stored = head.ledger.clone();
    stored.rearrange(&head.fields, &head.fields);
    let Some(mut ledger) = head.vouched.clone() else {
        return stored;
    };
    let last = ledger.last_run();
    (ledger.batches).extend(
        stored
            .batches
            .into_iter()
            .filter(|it| Some(it.first_run) > last),
    );
    ledger
}

/// The last entry of `ledger` that is known to have counted, with no tallies if their season is closed.
fn last_row(evidence: &Evidence, ledger: &Ledger, snapshot: Option<&Snapshot>) -> Stamped {
    let (head, fields) = (evidence.head, &evidence.head.fields);
    let in_snapshot = snapshot.and_then(|snapshot| {
        let (row, _) = snapshot.row(head.station)?;
        let value = |field| {
            snapshot
                .fields
                .iter()
                .position(|it| it == field)
                .map_or(0, |at| row.values[at])
        };
        let values = fields.iter().map(value).collect();
        (row.run <= head.committed).then_some(Stamped { values, ..row })
    });
    let in_outcome = evidence.runs.iter().rev().find_map(|(&run, known)| {
        let outcome = known.outcome.as_ref().filter(|it| !it.recovering)?;
        let counted = Vec::from_iter(outcome.fields.iter().zip(outcome.counted.as_ref()?));
        let values = fields.iter().map(|field| {
            let shown = counted.iter().find(|it| *it.0 == field.name);
            shown.map_or(0, |it| it.1.wrapping_add(field.optional.into()))
        });
        let (term, run, values) = (0, Some(run), values.collect());
        Some(Stamped { term, run, values })
    });
    // Formats 6 to 9 noted it. A rover that has yet to recover cannot tell whose any later row is.
    let is_own = |it: &Stamped| {
        ledger.counted.run.is_none()
            && !head.is_displaced
            && it.run <= ledger.anchor.run
            && it.term <= ledger.term()
    };
    let rows = in_outcome.into_iter().chain(in_snapshot).filter(is_own);
    let mut row = rows
        .max_by_key(|it| it.run)
        .unwrap_or(ledger.counted.clone());
    for (value, field) in row.values.iter_mut().zip(fields) {
        if field.kind == FieldKind::Memo
            || field.kind == FieldKind::Tally && row.run < ledger.season.from
        {
            *value = 0;
        }
    }
    row
}

/// Has the watermark cover each input whose key may be gone, and notes each row that took a ledger's place.
fn note_losses(evidence: &Evidence, epoch: u32, log: &mut Log) {
    let vouched = evidence.head.vouched.as_ref();
    let mut last =
        (evidence.takings.keys_from.checked_sub(1)).max(vouched.and_then(Ledger::last_run));
    for outcome in evidence.runs.values().filter_map(|it| it.outcome.as_ref()) {
        log.last_rows.extend(outcome.closed_through);
        let Some(recovery) = &outcome.recovery else {
            continue;
        };
        // Up to format 5, a disk was old only if its totals differed from the row's.
        let is_sound = !recovery.disk_was_old
            && recovery.unbroken_from.is_none()
            && recovery.disk_through.is_some();
        let restored = recovery.restored_through.filter(|_| !is_sound);
        last = last.max(restored).max(recovery.replaced_through);
        if let Some(term) = recovery
            .unbroken_from
            .filter(|_| restored.is_some() && recovery.vouched.is_none())
        {
            let season_start = (outcome.format < 6).then(|| evidence.season_start(0, restored?));
            log.last_rows.extend(restored);
            log.gaps.push(Gap {
                row: Name {
                    epoch,
                    term,
                    run: restored,
                    ..Name::default()
                },
                after: recovery.disk_through,
                named_from: if recovery.may_be_a_copys {
                    Run::MAX
                } else {
                    recovery
                        .seasons_from
                        .max(season_start.flatten().unwrap_or(0))
                },
                is_handover: false,
            });
        }
    }
    log.watermark = last.map(|run| Stamp { epoch, run });
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The log takes a row for its own only in these runs, and in the last only if the values match.
    #[test]
    fn a_new_rover_with_no_birthmark_owns_no_row_that_a_copy_of_its_folder_may_have_written() {
        let (mut head, mut ledger) = (Head::default(), Ledger::default());
        ledger.anchor.run = Some(5);
        let runs = |head: &Head, counted| {
            Vec::from_iter(
                stints(head, &ledger, counted)
                    .iter()
                    .map(|it| it.first..=it.last),
            )
        };
        assert_eq!(runs(&head, None), [5..=5]);
        assert_eq!(runs(&head, Some(1)), [2..=5]);
        head.lineage.birthmark = Some(0x8001);
        assert_eq!(runs(&head, None), [0..=5]);
    }
}
