//! Converts the stores, rosters and announcements of earlier releases into today's formats.
//!
//! It reads files whole and writes nothing, so a conversion that is cut short is only done again.
//! Formats 1 to 4 first become format 5. The ledger then becomes the head of a log and its pending
//! inputs, and each earlier input gets the fate that the store's outcomes prove, or `unknown`.
//! Every earlier format then goes through [`to_format_13`].

#![warn(missing_docs)]

mod announcement;
mod archives;
mod database;
mod fates;
mod format_13;
mod head;
mod inputs;
mod keys;
mod ledger;
mod opening;
mod operator_history;
mod outcome;
mod period;
mod records;
mod released_run;
mod roster;
mod snapshot_record;
pub mod stored_class;

use anyhow::{Result, ensure};
use quiet_mesh_core::{Fleet, Record, StationId, StoreError, layout};

pub use announcement::{Cargo, convert_announcement};
pub use database::is_older_store;
use fates::Evidence;
pub use format_13::marks::{Traces, first_mark};
pub use format_13::to_format_13;
use head::Head;
use keys::Takings;
pub use operator_history::{PastEpoch, past_epochs};
pub use period::state_timetable;
pub use records::SNAPSHOT;
use records::{LEARNED, LEDGER, NOTES, OUTCOME, Records};
pub use roster::{LostCover, convert_roster};
use snapshot_record::Snapshot;
pub use snapshot_record::convert_snapshot;

/// The bytes of a station's files, as far as it has them.
#[derive(Default)]
pub struct Files {
    /// `state/store.redb`.
    pub store: Option<Vec<u8>>,
    /// `identity/own-entry`.
    pub own_entry: Option<Vec<u8>>,
    /// `identity/taken-keys.old` and `identity/taken-keys`.
    pub taken_keys: Vec<Vec<u8>>,
}

/// Records by their keys on the disk.
pub type Converted = Vec<((u8, u64), Vec<u8>)>;

/// The records of `station`, and its notes of its runs. An error is a [`StoreError`], or says how the
/// store is damaged.
pub fn convert(
    files: Files,
    fleet_id: &str,
    fleet: &Fleet,
    station: StationId,
) -> Result<Converted> {
    let mut records = Records::default();
    if let Some(file) = files.store {
        let owner;
        (owner, records) = database::read(file)?;
        ensure!(
            owner == fleet_id.as_bytes(),
            StoreError::Foreign("another fleet".into())
        );
    }
    archives::upgrade(&mut records)?;
    let snapshot = Snapshot::read(&records)?;
    let season = snapshot.as_ref().map(|it| it.season).unwrap_or_default();
    let mut write = snapshot_record::convert(&records, snapshot.as_ref(), fleet)?;
    let mut head = match records.get(LEDGER)? {
        Some(value) => Head::read(value, season)?,
        None => Head {
            station,
            fields: fleet.fields().into(),
            ..Head::default()
        },
    };
    head.lineage.newest_snapshot =
        (head.lineage.newest_snapshot).max(snapshot.as_ref().and_then(|it| it.run));
    let mut stored = head.lineage.version();
    if let Some(file) = files.own_entry {
        // It was synced only about once a second, so a power cut may have torn it.
        let _ = head.catch_up(&file, season);
    }
    let takings = Takings::read(&records, &files.taken_keys)?;
    if head.lineage.saved_at.is_some() || head.vouched.is_some() || !takings.keyed.is_empty() {
        let evidence = Evidence::read(&records, (&head, season), &takings)?;
        let (mut log, ledger) = opening::log(&evidence, snapshot.as_ref(), fleet);
        write.extend(inputs::records(&evidence, &ledger, &mut log));
        let lineage = head.lineage.converted(head.station);
        // The core tells an old store by a version that is not its log's.
        if head.vouched.is_some() && stored == lineage.version() {
            stored.writes = stored.writes.wrapping_sub(1);
        }
        let store_head = layout::Head {
            has_snapshot: head.has_snapshot,
            committed: head.committed,
            version: stored,
        };
        write.extend([
            encoded(Record::Head, &store_head),
            encoded(Record::Log, &(lineage, log)),
        ]);
    }
    let converted = write
        .into_iter()
        .map(|(record, bytes)| (record.key(), bytes));
    let mut converted = Vec::from_iter(converted);
    let is_kept = |kind| [OUTCOME, LEARNED, NOTES].contains(&kind);
    converted.extend(records.0.into_iter().filter(|it| is_kept(it.0.0)));
    Ok(converted)
}

/// The record of `value`, which is of one of today's types.
fn encoded(record: Record, value: &impl serde::Serialize) -> (Record, Vec<u8>) {
    (record, record.encode(value))
}
