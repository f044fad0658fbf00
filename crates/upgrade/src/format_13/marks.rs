//! A voter's first mark. Earlier releases had none, so it comes from whatever shows the station's last vote.

use anyhow::Result;
use quiet_mesh_core::chain::{Header, Mark};
use quiet_mesh_core::layout::{Lineage, MarkRecord};
use quiet_mesh_core::{Fleet, Measured, Record, Run, StationId, Store, Time};
use serde::Deserialize;

use crate::records::Records;

/// [`Record::Replica`] in format 12.
#[derive(Deserialize)]
enum Kept {
    Blank,
    /// With a bound on the lost votes, which could be too low.
    Behind(#[expect(dead_code)] Option<(u32, Run)>, Vec<u8>),
    Held(Vec<u8>),
}

/// What is left of an earlier release in a station's folder, beside its store.
pub struct Traces {
    /// Whether that was 0.15.0, the first in which fixed stations voted.
    pub has_fence_voted: bool,
    /// Whether `identity/own-entry` was there.
    pub has_second_copy: bool,
    /// `identity/gauges`.
    pub gauges: Option<Vec<u8>>,
}

/// Leaves only the replica's bytes. After them, where the core does not read, comes whether it had the last vote.
pub(super) fn unwrap_replica(records: &mut Records, _: &Fleet, _: StationId) -> Result<()> {
    let key = Record::Replica.key();
    if let Some(mut value) = records.get(key)?.filter(|it| it.format < 13) {
        let replica = match value.part()? {
            Kept::Blank => (Vec::new(), true),
            Kept::Behind(_, bytes) => (bytes, false),
            Kept::Held(bytes) => (bytes, true),
        };
        records.put(13, key, &replica);
    }
    Ok(())
}

/// That of station `id`, whose converted `store` an earlier release has run from. None if that may lack a vote.
pub fn first_mark(
    store: &dyn Store,
    fleet: &Fleet,
    id: StationId,
    traces: &Traces,
) -> Option<MarkRecord> {
    let lineage = match store.get(Record::Log).ok()? {
        Some(bytes) => Record::Log.decode(&bytes).ok()?,
        None => Lineage::default(),
    };
    // A rover's first start saves an empty snapshot, so one that knows of none has lost its store.
    if fleet.is_rover(id) && lineage.newest_snapshot.is_none() {
        store.get(Record::Snapshot).ok()??;
    }
    let mut last = lineage.newest_snapshot;
    if traces.has_fence_voted && fleet.index_of(id).is_some() {
        let replica = store.get(Record::Replica).ok()??;
        let (replica, has_last_vote): (Vec<u8>, bool) = Record::Replica.decode(&replica).ok()?;
        // The gauges were written with each run, and no backup of the two files has them.
        let noted = |bytes| {
            Record::LinkEstimates
                .decode::<(Measured, Option<Time>)>(bytes)
                .ok()
        };
        let is_current = match traces.gauges.as_deref().and_then(noted) {
            Some((_, time)) => time.and_then(Time::run) <= lineage.saved_at.and_then(Time::run),
            None => traces.has_second_copy,
        };
        (has_last_vote && is_current).then_some(())?;
        let header = postcard::take_from_bytes::<Option<Header>>(&replica).ok();
        // A parked rover's snapshot may be later than its last vote.
        last = header.and_then(|it| it.0).map(|it| it.run).or(last);
    }
    let mark = last.map_or(Mark::default(), |run| Mark {
        saved: Some((epoch_of(store, run).unwrap_or(fleet.epoch()), run)),
        idle_from: run + 1,
    });
    let home = lineage.home;
    Some(MarkRecord { mark, home })
}

/// The epoch of `run`, if the `store` has its proposal.
fn epoch_of(store: &dyn Store, run: Run) -> Option<u32> {
    let read = |record: Record| store.get(record).ok()?;
    let replica = read(Record::Replica).and_then(|it| Record::Replica.decode::<Vec<u8>>(&it).ok());
    let replica = replica.and_then(|it| postcard::take_from_bytes::<Option<Header>>(&it).ok()?.0);
    let snapshot = read(Record::Snapshot).and_then(|it| {
        let head =
            Record::Snapshot.decode::<(Vec<quiet_mesh_core::Field>, u8, Option<Header>)>(&it);
        head.ok()?.2
    });
    let mut headers = replica.into_iter().chain(snapshot);
    headers.find(|it| it.run == run).map(|it| it.epoch)
}
