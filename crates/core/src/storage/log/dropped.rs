//! The acknowledged inputs that a log will never enter.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Stamp;
use super::key::Key;
use super::records::{Logged, State};
use crate::snapshot::rows::Name;
use crate::{Change, Input, Inquiry, Receipt, Run, Screened, Store, StoreError};

/// An acknowledged input that the station will never enter. It stays listed until it is
/// [settled](crate::Node::settle_dropped), or sent again with [`Input::replaces`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dropped {
    /// Its place in the log.
    pub place: u64,
    /// Its key, if it has one and the station knows the text.
    pub key: Option<String>,
    /// Its field's name.
    pub field: String,
    /// What it does to the field.
    pub change: Change,
    /// When it was first sent.
    pub since: Stamp,
    /// What to ask for its fate with, and to send it again with.
    pub receipt: Receipt,
    /// The run that dropped it.
    pub run: Run,
    /// Whether it is a correction that nothing covers, or a reading that a later one may have replaced.
    pub is_void: bool,
    /// For a total, the revision of the tally that it went on from.
    pub revision: u32,
}

impl Dropped {
    /// Sends it afresh to the station that lists it, by [`Node::submit_screened`](crate::Node::submit_screened).
    /// The caller vouches that no other log has had it counted. It keeps its key, and leaves the list in
    /// the same write. If it has left already, the answer is [`Refusal::Unsettled`](crate::Refusal).
    pub fn again(&self) -> Screened {
        let input = Input {
            replaces: Some(self.receipt.first_run),
            revision: self.revision,
            ..Input::new(&self.field, self.change)
        };
        Screened {
            dropped: Some(self.place),
            ..Screened::new(input)
        }
    }
}

impl Inquiry {
    /// Whether any run has counted the dropped input with `receipt`, under its key. That can be told only if
    /// the `logs` include each one that has written the row since its first sending. The first lists it.
    pub fn was_counted_by_any(
        receipt: &Receipt,
        logs: &[(&Inquiry, &dyn Store)],
    ) -> Result<Option<bool>, StoreError> {
        let (since, Some(key)) = (receipt.since(), receipt.key) else {
            return Ok(None);
        };
        let gaps = logs.iter().flat_map(|it| &it.0.keeper.log.gaps);
        let rows = Vec::from_iter(gaps.map(|it| it.row).filter(|it| it.run >= Some(since.run)));
        let mut is_sure = (rows.iter()).all(|&row| logs.iter().any(|it| it.0.has_written(row)));
        // Hardware that is just back has yet to see who wrote the row meanwhile.
        let own = &logs[0].0.keeper;
        is_sure &= own.log.followed >= Some(own.fleet.link().start.run);
        let own = &own.log;
        // With no date, any earlier log may have had its key.
        let listed = own.find(key, logs[0].1)?;
        is_sure &= listed.is_none_or(|(_, it)| it.key_since.is_none());
        for &(inquiry, store) in logs {
            let log = &inquiry.keeper.log;
            let found = log.find(key, store)?.map(|it| it.1);
            match found.filter(|it| receipt.suits_body(&it.field, it.change)) {
                Some(input) if input.state == State::Held => {
                    let written = rows.iter().filter(|&&it| inquiry.has_written(it));
                    if Some(input.due) <= written.fold(log.row.run, |last, it| last.max(it.run)) {
                        return Ok(Some(true));
                    }
                    // Its log keeps it, unless a row has been written since.
                    is_sure &= own.is_within_watermark(input.since)
                        || own.member.is_some_and(|it| it.covers(input.since));
                    // Its rover may have missed the commit of its last entry. Only a later row tells.
                    let entered = log.stints.last().map(|it| it.last);
                    is_sure &= entered < Some(input.due) || entered <= own.followed;
                }
                Some(input) if !input.is_dropped() => return Ok(Some(true)),
                Some(_) => {}
                None => is_sure &= !log.is_within_watermark(since) || log.has_lost_no_key(),
            }
        }
        Ok(is_sure.then_some(false))
    }

    fn has_written(&self, row: Name) -> bool {
        self.keeper.log.has(row) && row.run.is_some_and(|run| !self.is_in_gap(run))
    }

    /// The first `most` of the dropped inputs that are not settled, from place `from` on.
    pub fn dropped(
        &self,
        from: u64,
        most: usize,
        store: &dyn Store,
    ) -> Result<Vec<Dropped>, StoreError> {
        let (log, mut listed) = (&self.keeper.log, Vec::new());
        for place in from.max(log.dropped_places.start)..log.dropped_places.end {
            if listed.len() == most {
                break;
            }
            if let Some(input) = log.get(place, store)?.filter(Logged::is_listed)
                && let State::Dropped { run, is_void, .. } = input.state
            {
                let field = log.place_of(&input.field).map(|it| &log.fields[it]);
                listed.push(Dropped {
                    receipt: self.receipt_as_told(&input),
                    key: match input.key {
                        Key::Text(key) => Some(key),
                        Key::None | Key::Hash(_) => None,
                    },
                    change: match input.change {
                        Change::Set(it) => {
                            Change::Set(it.wrapping_sub(field.is_some_and(|it| it.optional).into()))
                        }
                        change => change,
                    },
                    field: input.field,
                    since: input.since,
                    revision: input.revision,
                    place,
                    run,
                    is_void,
                });
            }
        }
        Ok(listed)
    }
}
