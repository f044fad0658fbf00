//! What a station takes from its clients, and how it answers them.

use alloc::vec::Vec;

use super::{Event, Node};
use crate::algorithms::{places, rearranged};
use crate::storage::log::keeper::Step;
use crate::storage::log::loss::{ListedKey, Trace};
use crate::{
    Decision, Fate, Input, Inquiry, Lapse, MAX_FIELDS, Order, OrderFate, OrderId, OrderRefusal,
    Outcome, Receipt, Refusal, Resend, Run, Screened, Sending, Store, StoreError, Time, Write,
};

impl Node {
    /// Offers an input. An [`Event::Answer`] with the same `ticket` follows.
    pub fn submit(&mut self, ticket: u64, input: &Input, store: &dyn Store) {
        let answer = Err(Refusal::NotSaved);
        match self.inquiry(None).screen(input.clone(), store) {
            Ok(input) => self.submit_screened(ticket, input),
            Err(_) => self.events.push_back(Event::Answer { ticket, answer }),
        }
    }

    /// [`submit`](Self::submit), for a driver that reads the store away from its node.
    pub fn submit_screened(&mut self, ticket: u64, mut input: Screened) {
        let saver = &mut self.account.saver;
        let answer = match (
            input.input.resolve(self.fleet.fields()),
            input.repeat.take(),
        ) {
            (Ok((_, change)), _) if !input.input.suits_receipt(change) => {
                Err(Refusal::OtherReceipt)
            }
            _ if !self.fleet.is_rover(self.id) => Err(Refusal::NotARover),
            (Err(refusal), _) => Err(refusal),
            (_, Some(repeat)) => repeat,
            // It may repeat one of those.
            _ if !self.in_step && saver.requests().next().is_some() => Err(Refusal::Busy),
            _ if !self.in_step => Err(Refusal::NoTimeLock),
            _ => match saver.request(ticket, input) {
                Ok(()) => return,
                Err(refusal) => Err(refusal),
            },
        };
        self.events.push_back(Event::Answer { ticket, answer });
    }

    /// What an input that is first sent now must carry whenever it is sent again. None with no clock.
    pub fn resend(&self) -> Option<Resend> {
        let (saver, now) = (&self.account.saver, self.now.filter(|_| self.in_step)?);
        Some((saver.keeper).first_sending(
            now.next_run(),
            saver.sure_next_run(),
            self.fleet.season(),
        ))
    }

    /// What it marks receipts with. A write may change that, and clients that wait on a fate must then be answered.
    pub fn salt(&self) -> u32 {
        self.account.saver.keeper.standing.salt()
    }

    /// The [revision](Input::revision) of each of the fleet's fields.
    pub fn revisions(&self) -> [u32; MAX_FIELDS] {
        let log = &self.account.saver.keeper.log;
        rearranged(&log.revisions.0, &places(&log.fields, self.fleet.fields()))
    }

    /// Whether the row may have a key of the last day that the log lacks, so that only a date tells a repeat
    /// from a new one.
    pub fn has_forgotten_keys(&self) -> bool {
        self.account.saver.keeper.log.has_forgotten_keys()
    }

    /// Takes the last [trace](crate::Prepared::trace) that the driver has kept, and what is sound of its `list` of
    /// keys. That `is_whole` if it has all that it had at that trace. Returns the keys that it may lack. Call it
    /// before the first [`advance`](Self::advance).
    pub fn recall_trace(
        &mut self,
        trace: Option<Trace>,
        (list, is_whole): (Vec<ListedKey>, bool),
        store: &dyn Store,
    ) -> Result<Vec<ListedKey>, StoreError> {
        let written = self.account.saved_at().and_then(Time::run);
        let (saver, len, mut listed) = (&mut self.account.saver, list.len() as u64, None);
        saver.keeper.log.check_list(len);
        match trace {
            Some(trace) if trace.written > written => {
                saver.keeper.log.outdate_visits(&trace);
                let trace = trace.with_list(is_whole.then_some(len));
                saver.keeper.log.note_loss(Some(trace));
                saver.step(Step::Recall(list.into()));
            }
            trace => listed = trace.filter(|_| is_whole).and_then(|it| it.written),
        }
        saver.keeper.log.keys_after(listed, store)
    }

    /// Says that earlier hardware has had this rover's id, and so perhaps a log. Call it before the first
    /// [`advance`](Self::advance).
    pub fn follow_other_hardware(&mut self) {
        let log = &mut self.account.saver.keeper.log;
        if log.followed.is_none() && log.loss.is_none() {
            log.note_loss(None);
        }
    }

    /// Says that the folder has been put back, so that a later log may be gone. Call it before the first
    /// [`advance`](Self::advance).
    pub fn doubt_log(&mut self) {
        let log = &mut self.account.saver.keeper.log;
        if log.loss.is_none() {
            log.note_loss(None);
        }
    }

    /// When such a key was sent, or may turn out to have been.
    pub fn lapse(&self) -> Option<Lapse> {
        let saver = &self.account.saver;
        (saver.keeper).lapse(self.now.and_then(Time::run), saver.is_stale())
    }

    /// Takes [dropped](crate::Dropped) inputs off their list, by their places. An [`Event::DroppedSettled`] with the same
    /// `ticket` follows once the station has a clock, and the disk has that.
    pub fn settle_dropped(&mut self, ticket: u64, places: Vec<u64>) {
        self.account.saver.step(Step::Settle(ticket, places));
    }

    /// Whether a wrong clock has dated `receipt` ahead, and the log has yet to [hear of that](Self::doubt_date).
    pub fn must_doubt_date(&self, receipt: &Receipt) -> bool {
        let (saver, now) = (&self.account.saver, self.now.filter(|_| self.in_step));
        receipt.leap().zip(now).is_some_and(|(leap, now)| {
            let covers = |it: &Step| matches!(it, Step::DoubtUntil(run) if *run >= leap);
            leap > now.next_run().max(saver.keeper.log.early_until)
                && self.fleet.is_rover(self.id)
                && !saver.steps().any(covers)
        })
    }

    /// Takes the receipt of an answer [`Fate::Waiting`]. An input that is dated ahead can be lost only once the
    /// row is early, since nothing else makes an image of its log drop it.
    pub fn doubt_date(&mut self, receipt: &Receipt) {
        if let Some(leap) = receipt.leap().filter(|_| self.must_doubt_date(receipt)) {
            self.account.saver.step(Step::DoubtUntil(leap));
        }
    }

    /// Saves an [`Inquiry::proof`].
    pub fn save_proof(&mut self, proof: Write) {
        (proof.into_iter()).for_each(|record| self.account.saver.save_record(record));
    }

    /// The last commit that its log has followed. It knows nothing of the tallies of any later season.
    pub fn followed(&self) -> Option<Run> {
        self.account.saver.keeper.log.followed
    }

    /// Offers an order. It is acknowledged once it has a [fate](Self::order_fate).
    pub fn order(&mut self, order: Order) -> Result<(), OrderRefusal> {
        self.order_as(order, Sending::First)
    }

    /// The same from a client that may not know whether it has sent the order before.
    pub fn order_as(&mut self, order: Order, sending: Sending) -> Result<(), OrderRefusal> {
        let first_run = self.now.filter(|_| self.in_step).map(Time::next_run);
        self.account.order(order, sending, first_run)
    }

    /// How many acknowledged orders it has given up on a doubt, if it has done so within a day.
    pub fn orders_given_up(&self) -> Option<u32> {
        let next_run = self.account.saver.lineage.proven_next_run();
        self.account.saved_outbox.given_up(&self.fleet, next_run)
    }

    /// Asks for a write. An [`Event::OrdersSaved`] follows if the disk works.
    pub fn save_orders(&mut self) {
        self.account.save_outbox();
    }

    /// Whether it has taken an order with this `id`, which may be on its way to the disk.
    pub fn has_order(&self, id: OrderId) -> bool {
        self.account.outbox.fate(id, |_| true).is_some()
    }

    /// Stops offering an order. Its [fate](Self::order_fate) says so once the disk has that, and is
    /// [`OrderFate::Withdrawn`] once a run has committed it. A run that has started may still carry it.
    pub fn withdraw(&mut self, id: OrderId) {
        let fate = self.account.outbox.fate(id, |run| self.is_over(run));
        if let Some(OrderFate::Waiting | OrderFate::Carried(_)) = fate {
            let next_run = self.now.map(crate::Time::next_run);
            (self.account.outbox).withdraw(id, next_run, &mut self.account.saver.lineage);
            self.account.save_outbox();
        }
    }

    /// What has become of an order. None unless the disk has it.
    pub fn order_fate(&self, id: OrderId) -> Option<OrderFate> {
        (self.account.saved_outbox).saved_fate(&self.account.outbox, id, |run| self.is_over(run))
    }

    /// The first run that could have carried an order that the disk has.
    pub fn order_given(&self, id: OrderId) -> Option<Run> {
        Some(self.account.saved_outbox.given(id)?.run)
    }

    /// Its place among the station's orders with that first run.
    pub fn order_place(&self, id: OrderId) -> Option<u32> {
        Some(self.account.saved_outbox.given(id)?.place)
    }

    /// The last run that spread an urgent order, as far as it could, without a result that has it.
    pub fn order_heard(&self, id: OrderId) -> Option<Run> {
        (self.account.saved_outbox.heard(id)).filter(|&run| self.is_over(run))
    }

    /// The text of an order that is still offered.
    pub fn order_text(&self, id: OrderId) -> Option<&str> {
        self.account.saved_outbox.text(id)
    }

    /// The outcome of `run`. There is none before the deadline, or if the station has no record.
    pub fn outcome(&self, run: Run, store: &dyn Store) -> Result<Option<Outcome>, StoreError> {
        if !self.is_over(run) || self.is_saving(run) {
            return Ok(None);
        }
        Outcome::load(run, store)
    }

    /// The outcome of `run` and any decision that was learned, if that is an abort on its way to
    /// the disk. It can be told at the deadline, since no crash turns it into a commit.
    pub fn unsaved_abort(&self, run: Run) -> Option<(Outcome, Option<Decision>)> {
        let saver = &self.account.saver;
        let outcome = (saver.unsaved()).find(|it| it.run == run && it.decision.is_none())?;
        let learned = saver.unsaved_decisions().find(|it| it.0 == run);
        (self.is_over(run)).then(|| (outcome.clone(), learned.map(|it| it.1)))
    }

    /// A commit that is over, and that the disk has failed to save or has kept waiting for a whole run.
    pub fn stuck_commit(&self, run: Run) -> Option<Outcome> {
        let saver = &self.account.saver;
        let is_stuck = self.is_over(run) && saver.has_failed() || self.is_over(run + 1);
        (saver.unsaved().find(|it| it.run == run && is_stuck)).cloned()
    }

    /// The first run from `from` on whose outcome is on its way to the disk.
    pub fn first_unsaved(&self, from: Run) -> Option<Run> {
        let runs = self.account.saver.unsaved().map(|it| it.run);
        runs.filter(|&run| run >= from).min()
    }

    /// The decision of a run that the station did not commit, if a neighbour has passed it on.
    pub fn learned(&self, run: Run, store: &dyn Store) -> Result<Option<Decision>, StoreError> {
        Ok(Decision::learned(run, store)?.filter(|_| self.is_over(run)))
    }

    /// What has become of the input that was acknowledged with `first_run` and had `key`.
    pub fn fate(
        &self,
        first_run: Run,
        key: Option<&str>,
        store: &dyn Store,
    ) -> Result<Fate, StoreError> {
        self.inquiry(None).fate(first_run, key, store)
    }

    /// What the station's memory says of its inputs. The driver may know of a later run to have
    /// `ended` than the node does, which has no clock yet after a restart.
    pub fn inquiry(&self, ended: Option<Run>) -> Inquiry {
        let latest = self.now.max(self.account.saved_at()).and_then(Time::run);
        let by_clock = latest.map(|run| run + Run::from(self.is_over(run)));
        let under_way = by_clock.max(ended.map(|run| run + 1)).unwrap_or(0);
        let unsaved = self.account.saver.unsaved().map(|outcome| outcome.run);
        Inquiry {
            keeper: self.account.saver.keeper(),
            is_stale: self.account.saver.is_stale(),
            next_run: self.now.filter(|_| self.in_step).map(Time::next_run),
            open_run: unsaved.fold(under_way, Run::min),
        }
    }
}
