//! Every sending of an input after the first carries what the first one knew.
//!
//! A station hands that out as a [`Resend`]: in its status, for an input that is first sent now, and
//! with the fate `lost`. A client copies it into its request, and works nothing out.

use serde::{Deserialize, Serialize};

use super::keeper::Keeper;
use super::key::hash_key;
use super::receipt::{MOST_COVER, digest_of_number, digest_of_row};
use super::records::Given;
use super::{Log, Stamp};
use crate::snapshot::count;
use crate::{FieldKind, Input, Receipt, Run};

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
        if self.log.season < self.fleet.season() {
            date.clues.season = Some(self.fleet.season().into());
            for (at, field) in self.log.fields.iter().enumerate() {
                let [sure, most] = [self.sure_to_go_on(at), self.log.pending(at)]
                    .map(|it| (at as u64, u64::from(it).min(MOST_COVER - 1)));
                let may_be_more = sure < most && self.standing.term().is_some();
                if field.kind == FieldKind::Tally && may_be_more {
                    date.clues.covers.extend([sure, most]);
                    date.clues.last_row = Some(digest_of_row(self.log.row.run));
                } else if field.kind == FieldKind::Tally && sure.1 > 0 {
                    date.clues.covers.push(sure);
                }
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

    /// How much of what is pending in `field` the old season cannot have counted. A claimant's log may be old,
    /// and an owner may have missed the commit of a run that it entered.
    fn sure_to_go_on(&self, field: usize) -> u32 {
        let (log, epoch) = (&self.log, self.fleet.epoch());
        let unentered = match (log.stints.first(), log.stints.last()) {
            _ if self.standing.term().is_none() => 0,
            (Some(first), Some(last)) if first.epoch == last.epoch && last.epoch < epoch => {
                log.totals[field].saturating_sub(log.entry[field])
            }
            (Some(first), _) if first.epoch < epoch => 0,
            _ => u32::MAX,
        };
        log.pending(field)
            .min(unentered.max(log.of_next_season[field]))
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

    /// Whether its date shows that it takes `amount` from inputs that the season of `log` had in `field` by then.
    pub(super) fn corrects(&self, log: &Log, field: usize, amount: u32) -> bool {
        let Some(clues) = self.date.as_ref().map(|it| &it.clues) else {
            return false;
        };
        let last_row = (log.last_rows.iter().copied()).rfind(|&it| Some(it) < log.season_from);
        let has_all_gone_on = clues.last_row == Some(digest_of_row(last_row))
            && log.gaps.iter().all(|it| it.row.run <= last_row);
        let covers = clues.covers.iter().filter(|it| it.0 == field as u64);
        let cover = if has_all_gone_on {
            covers.max()
        } else {
            covers.min()
        };
        clues.season == Some(log.season.into()) && cover.is_some_and(|it| it.1 >= amount.into())
    }

    /// Whether the station had that `reading` before it. A receipt says so best, since a process that resumed
    /// from it may have a later date.
    pub(super) fn has_seen(&self, reading: Given) -> bool {
        let receipt = self.receipt.as_ref().filter(|it| it.number.is_some());
        let mut seen = (receipt.or(self.date.as_deref()).into_iter()).flat_map(|it| &it.clues.seen);
        seen.any(|&it| reading.number.map(digest_of_number) == Some(it))
    }
}
