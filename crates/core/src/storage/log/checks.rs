//! Whether the log may take an addition, a correction or a reading now: no row may have it already, and it must
//! be neither too late for its season nor behind a later input that it would undo.

use super::keeper::Keeper;
use super::receipt::{bit_of_tally, digest_of_tally, name_of_total};
use super::records::{Given, Logged};
use super::{Log, Stamp};
use crate::{Change, Input, Receipt, Refusal, Run, Screened};

impl Keeper {
    /// Whether other hardware may have written the row after run `lost`. A client that does not date a loss
    /// vouches that no other client has its key, but that hardware's operator may have sent it again.
    pub(super) fn has_changed_hands(&self, lost: Run, dropped: Option<&Logged>) -> bool {
        let mut gaps = self.log.gaps.iter().filter(|it| it.row.run > Some(lost));
        gaps.any(|gap| {
            gap.is_handover
                || gap.row.epoch < self.fleet.joined(self.id)
                || dropped.is_some_and(|it| it.since.epoch < gap.row.epoch)
        })
    }

    /// Refuses an `input` that was first sent at `since`, if a row may have it, or later hardware may. A
    /// claimant takes nothing that its recovery might drop.
    pub(super) fn check_earlier_sendings(
        &self,
        input: &Input,
        (since, sure_since): (Stamp, Stamp),
        now: Stamp,
    ) -> Result<(), Refusal> {
        let last_epoch = input.resumed().and_then(|it| it.epoch).max(input.epoch);
        let is_past = sure_since.run < now.run || since.epoch < now.epoch && self.is_newcomer();
        if self.log.is_within_watermark(since) || last_epoch > Some(now.epoch) {
            Err(Refusal::Unsettled)
        } else if is_past && self.standing.term().is_none() {
            // Only a receipt with a number can gather marks meanwhile.
            Err(match input.resumed().and_then(|it| it.number) {
                Some(_) => Refusal::Unsettled,
                None => Refusal::Busy,
            })
        } else {
            Ok(())
        }
    }

    /// Whether a reading or a correction that was first sent at `since` may be out of its place.
    pub(super) fn may_be_overtaken(
        &self,
        since: Option<Stamp>,
        field: usize,
        change: Change,
    ) -> bool {
        let overtaken_in = match change {
            Change::Add(_) | Change::Total { .. } => None,
            Change::Subtract(_) => {
                (self.log.readings[field].map(|it| it.run)).max(self.log.season_from)
            }
            Change::Set(_) | Change::Clear => self.log.readings[field].map(|it| it.run),
        };
        since.is_some_and(|it| Some(it.run) <= overtaken_in)
    }

    /// Whether a correction was first sent before its rover had committed a run of this season.
    fn is_of_closed_season(&self, input: &Input, given: Option<Given>, run: Run) -> bool {
        let log = &self.log;
        // An old image is sure only of an old run, though a later log has been counted in this season.
        let was_image = log
            .gaps
            .last()
            .is_some_and(|it| it.row.run >= log.season_from);
        let date = (input.date.as_ref()).filter(|_| input.first_date && was_image);
        let leap = (date.and_then(|it| it.leap())).filter(|&it| log.early_until < it && it <= run);
        let first_sent = given.map(|it| it.run).or(leap).or(input.dated(run));
        first_sent.is_some_and(|it| Some(it) <= log.season_from)
            || input.dated_in().is_some_and(|it| it < log.season)
    }

    /// Whether a correction first came behind a total that no run had counted, and that has since been lost.
    fn has_lost_its_total(&self, input: &Input, dropped: Option<&Logged>, field: usize) -> bool {
        let log = &self.log;
        let receipt = input.receipt.as_ref().filter(|it| it.number.is_some());
        let noted = dropped.and_then(|it| it.corrected).map(digest_of_tally);
        if let Some(tally) = noted.or(receipt.and_then(|it| it.clues.corrected)) {
            return tally != digest_of_tally(log.totals[field]);
        }
        let date = input.date.as_ref().filter(|it| it.number.is_none());
        let mut numbers = log.readings.iter().filter_map(|it| it.as_ref()?.number);
        // A date names the waiting total of one tally, and says which had any. None is lost if this very start has given it.
        let is_own = |date: &Receipt| {
            self.standing
                .term()
                .is_some_and(|it| it <= date.since().run)
        };
        let is_meant = |tallies| tallies & bit_of_tally(&input.field) != 0;
        let total = date
            .filter(|it| !is_own(it) && it.clues.totalled.is_none_or(is_meant))
            .and_then(|it| it.clues.corrected);
        total.is_some_and(|total| !numbers.any(|it| name_of_total(it) == total))
    }

    /// Refuses an input that no run should count.
    pub(super) fn check_use(
        &self,
        screened: &Screened,
        (field, given): (usize, Option<Given>),
        (dropped, ahead): (Option<&Logged>, Option<&Log>),
        run: Run,
    ) -> Result<(), Refusal> {
        let (log, has_come) = (&self.log, |from: Option<Run>| {
            from.is_some_and(|it| it <= run)
        });
        let is_recovering = self.standing.term().is_none();
        let (input, is_season_over) = (&screened.input, log.season < self.fleet.season());
        let first_sent = given.map(|it| it.run).or(input.dated(run));
        // An old image is sure only of a run before its gap.
        let leap = input.leap().filter(|&it| log.early_until < it && it <= run);
        let is_in_order = |last: Given| match given {
            Some(given) => given.follows(last) || input.has_seen(last),
            None if last.number.is_none() && leap > Some(last.run) => true,
            None => input.date.is_none() || first_sent > Some(last.run) || input.has_seen(last),
        };
        let is_last = log.readings[field].is_none_or(is_in_order);
        let is_from_before = input.dated_in().is_some_and(|it| it < self.fleet.season());
        // Only what goes on into the new season can be corrected now, and not from before that was known.
        let corrects_new_season = |amount| {
            let has_waited = input.dated_in().is_none() && first_sent.is_some_and(|it| it < run);
            !is_from_before && !has_waited && ahead.is_some_and(|it| amount <= it.totals[field])
        };
        match input.change {
            _ if has_come(screened.shut_out_from) => Err(screened.too_late(Refusal::ShutOut)),
            _ if screened.is_field_unproven => Err(Refusal::UnprovenField),
            Change::Subtract(_) if has_come(screened.new_season_from) => {
                Err(screened.too_late(Refusal::SeasonClosed))
            }
            // A log that may be old cannot tell whether it fits. But nothing else ends an overflow.
            Change::Subtract(_) if self.is_overflowing && !is_from_before => Ok(()),
            Change::Subtract(amount) if !corrects_new_season(amount) && is_recovering => {
                Err(Refusal::Busy)
            }
            Change::Subtract(amount) if !corrects_new_season(amount) && is_season_over => {
                Err(Refusal::SeasonClosed)
            }
            Change::Subtract(_)
                if !is_season_over && self.is_of_closed_season(input, given, run) =>
            {
                Err(Refusal::SeasonClosed)
            }
            Change::Subtract(_) if !is_last || self.has_lost_its_total(input, dropped, field) => {
                Err(Refusal::Overtaken)
            }
            Change::Set(_) | Change::Clear
                if is_recovering && (given.is_some() || first_sent.is_some_and(|it| it < run)) =>
            {
                Err(Refusal::Busy)
            }
            Change::Set(_) | Change::Clear if !is_last => Err(Refusal::Superseded),
            _ => Ok(()),
        }
    }
}
