//! Every sending of an input after the first carries what the first one knew.
//!
//! A station hands that out as a [`Resend`]: in its status, for an input that is first sent now, and
//! with the fate `lost`. A client copies it into its request, and works nothing out.

use alloc::boxed::Box;

use serde::{Deserialize, Serialize};

use super::Stamp;
use super::keeper::Keeper;
use super::key::hash_key;
use super::receipt::{bit_of_tally, digest_of_number, name_of_total};
use super::records::Given;
use crate::snapshot::count;
use crate::{Change, FieldKind, Input, Receipt, Run};

/// Fields to add to an input whenever it is sent again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resend {
    /// No earlier run can count any sending.
    pub unanswered: Run,
    /// The epoch that goes with that run.
    pub epoch: u32,
    /// The first sending's [date](Input::date). A loss gives one only if a wrong clock has put that ahead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub date: Option<Receipt>,
}

impl Keeper {
    /// For an input that is first sent before `next_run`, on a clock that cannot go back before `sure_run`.
    /// The station is in `season`, of which the keeper hears only with the next write.
    pub fn first_sending(&self, next_run: Run, sure_run: Run, season: u32) -> Resend {
        let (epoch, run) = (self.fleet.epoch(), next_run.min(sure_run));
        let mut date = Receipt::sent(Stamp { epoch, run });
        date.set_since(Stamp { epoch, run }, Some(next_run));
        date.clues.dated_in = Some(season);
        for (field, last) in self.log.fields.iter().zip(self.log.readings) {
            let waiting =
                last.filter(|it| field.kind == FieldKind::Tally && Some(it.run) > self.log.row.run);
            if let Some(number) = waiting.and_then(|it| it.number) {
                date.clues.corrected.get_or_insert(name_of_total(number));
                *date.clues.totalled.get_or_insert(0) |= bit_of_tally(&field.name);
            }
        }
        let latest = (self.log.readings.iter().flatten()).filter(|it| it.run >= run);
        for digest in latest.filter_map(|it| it.number).map(digest_of_number) {
            if let Err(at) = date.clues.seen.binary_search(&digest) {
                date.clues.seen.insert(at, digest);
            }
        }
        Resend {
            unanswered: run,
            epoch,
            date: Some(date),
        }
    }

    /// For an input that is `lost`. The row lacks it, but any later row may have a sending by another
    /// who was told the same. So may this one, if the log holds such a sending, from `replaced`.
    pub fn after_loss(&self, lost: &Receipt, replaced: Option<Stamp>) -> Resend {
        let since = replaced.unwrap_or(Stamp {
            epoch: self.log.row.epoch,
            run: count(self.log.row.run).max(lost.first_run.saturating_add(1)),
        });
        Resend {
            unanswered: since.run,
            epoch: since.epoch,
            date: (lost.leap() > Some(since.run)).then(|| lost.clone()),
        }
    }
}

impl Input {
    /// Says that no lost log has had its key, by the `resend` that the station gives now. Only a tally's needs that.
    pub fn with_new_key(mut self, resend: Option<Resend>) -> Self {
        let is_first = self.key.is_some() && self.date.is_none() && self.unanswered.is_none();
        if let Some(resend) = resend.filter(|_| is_first && self.change.amount().is_some()) {
            self.date = resend.date.map(Box::new);
            if matches!(self.change, Change::Subtract(_)) {
                (self.unanswered, self.epoch) = (Some(resend.unanswered), Some(resend.epoch));
                self.first_date = true;
            }
        }
        self
    }

    /// What to ask for its fate with, if an earlier sending may have been taken. It is sent `now`.
    pub fn stand_in(&self, now: Stamp) -> Receipt {
        let first = || {
            let mut first = Receipt::sent(self.since(now).unwrap_or_default());
            first.set_since(first.since(), self.leap());
            first
        };
        let mut receipt = self.resumed().cloned().unwrap_or_else(first);
        receipt.key = receipt.key.or(self.key.as_deref().map(hash_key));
        receipt.sent_again(now);
        receipt
    }

    /// The receipt of a sending that may yet count.
    pub(super) fn resumed(&self) -> Option<&Receipt> {
        self.receipt.as_ref().filter(|_| self.replaces.is_none())
    }

    /// The earliest sending that a row may have, if there was one before `now`. A run that is still
    /// ahead came from a wrong clock, and could have been any.
    pub(super) fn since(&self, now: Stamp) -> Option<Stamp> {
        self.key.as_ref()?;
        let epoch = self.epoch.unwrap_or(0);
        let told = self.unanswered.map(|run| Stamp { epoch, run });
        let since = self.resumed().map(Receipt::since).or(told)?;
        Some(if since.run > now.run {
            Stamp::default()
        } else {
            since
        })
    }

    /// The run to which an unproven clock has dated that sending. A date speaks only for the `unanswered` that
    /// came with it.
    pub(super) fn leap(&self) -> Option<Run> {
        let unanswered = self
            .unanswered
            .filter(|_| self.first_date && self.replaces.is_none());
        let date = (self.date.as_deref()).filter(|it| Some(it.since().run) == unanswered);
        self.resumed().or(date)?.leap()
    }

    /// The latest run to which an unproven clock has dated any sending.
    pub(super) fn last_leap(&self) -> Option<Run> {
        let receipts = self.receipt.iter().chain(self.date.as_deref());
        receipts.filter_map(Receipt::leap).max()
    }

    /// When it was first acknowledged, if its client says that it was.
    pub(super) fn given(&self) -> Option<Given> {
        let receipt = self.receipt.as_ref().filter(|it| it.number.is_some());
        let runs = receipt.map(|it| it.since().run).into_iter();
        let number = receipt.and_then(|it| it.number);
        // A date says more than the run of a sending that got no answer.
        let lost = (self.replaces).filter(|_| receipt.is_some() || self.date.is_none());
        (runs.chain(lost).min()).map(|run| Given { run, number })
    }

    /// The run of its date. One that is after `next_run` came from a wrong clock.
    pub(super) fn dated(&self, next_run: Run) -> Option<Run> {
        let run = self.date.as_ref()?.since().run;
        Some(if run > next_run { 0 } else { run })
    }

    /// The earliest season that a station was in as it dated or took it, if any says so.
    pub(super) fn dated_in(&self) -> Option<u32> {
        let receipts = self.receipt.iter().chain(self.date.as_deref());
        receipts.filter_map(|it| it.clues.dated_in).min()
    }

    /// If it has a key and does not say when that was first sent: the earliest that it can have been, if that is
    /// before `now`. The run of a wait is no date for that, nor is a correction's, which its client
    /// keeps whether or not it knows of an earlier sending.
    pub(super) fn key_since(&self, now: Stamp) -> Option<Stamp> {
        if self.is_unsure && self.key.is_some() {
            return Some(Stamp::default());
        }
        let date = self
            .date
            .as_ref()
            .filter(|it| it.epoch.is_some() && !matches!(self.change, Change::Subtract(_)));
        let date = date.map(|it| it.since().not_before(it.leap()));
        let is_first = self.key.is_some() && self.since(now).is_none() && self.replaces.is_none();
        let since = date.filter(|it| it.run <= now.run).unwrap_or_default();
        (is_first && date != Some(now)).then_some(since)
    }

    /// Whether the station had that `reading` or total before it. A receipt says so best, since a process that resumed
    /// from it may have a later date.
    pub(super) fn has_seen(&self, reading: Given) -> bool {
        let receipt = self.receipt.as_ref().filter(|it| it.number.is_some());
        let mut seen = (receipt.or(self.date.as_deref()).into_iter()).flat_map(|it| &it.clues.seen);
        seen.any(|&it| reading.number.map(digest_of_number) == Some(it))
    }
}
