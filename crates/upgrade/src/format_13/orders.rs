//! The outbox becomes part of the log, and takes over the log's own list of withdrawn orders.
//!
//! The log's second copy had no outbox. A start takes that copy only if the store is older, and then has those
//! withdrawals alone.

use anyhow::Result;
use quiet_mesh_core::{Fleet, OrderFate, OrderId, Record, Run, StationId};
use serde::{Deserialize, Serialize};

use crate::records::{Records, Value};
use crate::snapshot_record::Raw;

#[derive(Serialize, Deserialize)]
enum Terms {
    Open,
    Until(Run),
    Urgent(Option<Run>),
}

type Letter = (OrderId, u64, Terms, Option<StationId>, String);
type Open = (Letter, Run, Option<Run>);

#[derive(Serialize, Deserialize)]
struct Ended {
    id: OrderId,
    content: [u8; 8],
    fate: OrderFate,
    span: Option<(u64, Option<Run>)>,
}

/// Each order that has ended gains this for its urgency.
const NOT_RECORDED: u8 = 0;

pub(super) fn convert(records: &mut Records, _: &Fleet, _: StationId) -> Result<()> {
    let keys = [Record::Outbox, Record::OrderLog].map(Record::key);
    let (outbox, log) = (records.get(keys[0])?, records.get(keys[1])?);
    if outbox.iter().chain(&log).all(|it| it.format >= 13) {
        return Ok(());
    }
    // Fields that a record lacks at its end read as zeros.
    let empty = Value {
        format: 12,
        bytes: &[0; 2],
    };
    let (mut outbox, mut log) = (outbox.unwrap_or(empty), log.unwrap_or(empty));
    let (mut open, mut ended): (Vec<Open>, Vec<Ended>) = outbox.part()?;
    for withdrawn in log.part::<Vec<Ended>>()? {
        open.retain(|it| it.0.0 != withdrawn.id);
        match ended.iter_mut().find(|it| it.id == withdrawn.id) {
            Some(it) if withdrawn.fate != OrderFate::Unknown => *it = withdrawn,
            Some(_) => {}
            None => ended.push(withdrawn),
        }
    }
    // Up to 0.14.0, a withdrawal was confirmed with no run. No later store says which those are.
    let withdrawn = ended.iter().filter(|it| it.fate == OrderFate::Withdrawn);
    let unannounced = Vec::from_iter(withdrawn.map(|it| it.content));
    let ended = Vec::from_iter(ended.into_iter().map(|it| (it, NOT_RECORDED)));
    let rests = [outbox, log].map(|it| it.bytes.to_vec());
    records.put(13, keys[0], &(open, ended, Raw(&rests[0])));
    records.put(13, keys[1], &(unannounced, Raw(&rests[1])));
    Ok(())
}
