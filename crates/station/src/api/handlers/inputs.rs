//! Inputs, and what has become of them.

use std::time::Duration;

use quiet_mesh_client::{Settlement, Total};
use quiet_mesh_core::{
    Fate, Input, Receipt, Refusal, Run, Screened, Stamp, Time, TotalFate, TotalReport, Tracked,
};

use super::{Answer, FATE_KEY, Handlers};
use crate::api::call::FateQuery;
use crate::api::cause::{Cause, Failure, bad_request};
use crate::api::http::Response;

impl Handlers {
    pub(super) async fn total(&self, total: Total, wait: Duration) -> Answer {
        let (ticket, input) = (self.new_ticket()?, Input::from(&total));
        self.check_store()?;
        let screened = self.read(|records| records.screen(input.clone()))?;
        self.offer(ticket, screened).await.map_err(|mut failure| {
            if failure.problem.error == Cause::NotSaved.to_string() {
                failure.problem.message += ". A total needs no key";
            }
            failure
        })?;
        let look =
            || match self.read(|it| it.inquiry().total(&input, &self.shared.store))? {
                // The station has taken it, so only its next sending is refused.
                Err(Refusal::TallyChanged { tally, .. }) => Ok((TotalReport::waiting(tally), true)),
                // A gap may drop it, and its writer must then send it again.
                report => Ok(report
                    .map(|it| (it, it.fate == TotalFate::Counted || it.tally < total.total))?),
            };
        let (report, _) = self.watch_fate(wait, look, |&(_, is_news)| is_news).await?;
        Ok(Response::json(&report))
    }

    pub(super) async fn submit(&self, input: Input) -> Answer {
        let (ticket, has_key) = (self.new_ticket()?, input.key.is_some());
        self.check_store()?;
        // Otherwise each repeat would replace the one before it, and all would count.
        let last_run = self.shared.lock().last_run;
        if let Some(run) = input.replaces.filter(|&run| Some(run) > last_run) {
            let in_step = self.shared.lock().in_step;
            return Err(match in_step {
                true => Cause::NotLost.because(format!(
                    "`replaces` is {run}, but no input is lost before its first run has ended"
                )),
                false => Refusal::NoTimeLock.into(),
            });
        }
        let screened = self.read(|records| records.screen(input.clone()))?;
        let response = self.offer(ticket, screened).await;
        let response = response.map_err(|failure| self.with_stand_in(failure, &input))?;
        Ok(match has_key {
            true => response.with_header(FATE_KEY, None),
            false => response,
        })
    }

    /// Tells a client how to go on, if an earlier sending of its `input` may count.
    fn with_stand_in(&self, mut failure: Failure, input: &Input) -> Failure {
        let is = |cause: Cause| failure.problem.error == cause.to_string();
        if is(Cause::Unsettled) || is(Cause::Busy) && input.unanswered.is_some() {
            let status = self.shared.lock().node.status();
            let (epoch, next_run) = (status.epoch, status.time.map(|it| it.next_run()));
            failure.problem.receipt =
                next_run.map(|run| input.stand_in(Stamp { epoch, run }).into());
        } else if is(Cause::Undated) || failure.problem.message == Refusal::AwaitsRow.to_string() {
            failure.problem.resend = self.shared.lock().node.resend().map(Box::new);
        }
        failure
    }

    async fn offer(&self, ticket: u64, input: Screened) -> Answer {
        self.check_is_in_force()?;
        if !input.is_repeat() {
            self.confirm_run_if_due().await?;
        }
        self.shared.update(|state| {
            let season = state.identity.fleet.season();
            let next = (state.pending.as_ref()).filter(|it| it.fleet.season() > season);
            let mut input = (input.new_season_from(next.map(|it| it.not_before())))
                .shut_out_from(state.shut_out.as_ref().map(|it| it.first_run))
                .await_proof(|field| state.is_field_unproven(field));
            // A change can come late, or never. It begins only after a run that has yet to end.
            if state.changes.committed().is_none() {
                let run = state.node.status().time.and_then(Time::run);
                let open_run = run.map_or(0, |it| it + Run::from(state.node.is_over(it)));
                input = input.end_in_doubt_until(open_run + 1);
            }
            (state.node).submit_screened(ticket, input);
        });
        let response = self.saved(ticket).await?;
        self.check_both_logs(Refusal::NotSaved)?;
        Ok(response)
    }

    /// Fails while the station's epoch may never take force, since no run would then count what it took.
    pub(super) fn check_is_in_force(&self) -> Result<(), Failure> {
        let state = self.shared.lock();
        match (
            state.silence().filter(|_| state.changes.awaits_epoch()),
            &state.shut_out,
        ) {
            (Some(_), Some(shut_out)) => Err(Cause::ShutOut.because(shut_out)),
            (Some(silence), None) => Err(Cause::NoTimeLock.because(silence)),
            (None, _) => Ok(()),
        }
    }

    /// Fails while the log has one copy, since a lost store would then lose what is confirmed.
    pub(super) fn check_both_logs(&self, harm: impl std::fmt::Display) -> Result<(), Failure> {
        let Some(error) = self.shared.store.log_error() else {
            return Ok(());
        };
        // A repeat writes nothing, and only a write tries that copy again.
        self.shared.update(|state| state.node.save_orders());
        Err(Cause::NotSaved.because(format!("{harm}. identity/own-entry: {error}")))
    }

    pub(super) async fn settle(&self, settlement: Settlement) -> Answer {
        let ticket = self.new_ticket()?;
        self.check_store()?;
        match settlement {
            Settlement::Resend(id) => {
                if let Some(dropped) = self.read(|records| records.listed(id))? {
                    self.offer(ticket, dropped.again()).await?;
                }
                Ok(Response::json(&self.status()))
            }
            Settlement::Dismiss(ids) => {
                (self.shared).update(|state| state.node.settle_dropped(ticket, ids));
                self.saved(ticket).await
            }
        }
    }

    /// A station that is shut out says why, and may never have the time again.
    pub(super) fn refused(&self, refusal: Refusal) -> Failure {
        let state = self.shared.lock();
        let shut_out = match refusal {
            Refusal::ShutOut => state.shut_out.as_ref(),
            Refusal::NoTimeLock => {
                (state.shut_out_of_next_run()).filter(|_| state.changes.committed().is_some())
            }
            _ => None,
        };
        shut_out.map_or(refusal.into(), |it| Cause::ShutOut.because(it))
    }

    pub(super) async fn fate(&self, query: FateQuery) -> Answer {
        let key = query.key.as_deref();
        let has_news = |fate: &Fate| match fate {
            Fate::Waiting { excluded_from, .. } => excluded_from.len() > query.known_exclusions,
            _ => true,
        };
        match (query.receipt, query.first_run) {
            (Some(receipt), None) if key.is_some_and(|it| !receipt.suits_key(it)) => {
                Err(bad_request(Refusal::OtherReceipt))
            }
            (Some(receipt), None) => {
                let look = || self.track(&receipt, key);
                let has_news = |it: &Tracked| has_news(&it.fate) || it.receipt != receipt;
                let tracked = self.watch_fate(query.wait, look, has_news).await?;
                if tracked.receipt.number.is_some() {
                    self.note_fate(tracked.receipt.first_run, &tracked.fate);
                }
                Ok(Response::json(&tracked))
            }
            (None, Some(first_run)) => {
                let look = || self.read(|records| records.fate(first_run, key));
                let fate = self.watch_fate(query.wait, look, has_news).await?;
                self.note_fate(first_run, &fate);
                Ok(Response::json(&fate))
            }
            _ => Err(bad_request(
                "the query needs either `receipt` or `first_run`",
            )),
        }
    }

    fn track(&self, receipt: &Receipt, key: Option<&str>) -> Result<Tracked, Failure> {
        let tracked = self.read(|records| records.track(receipt.clone(), key))?;
        let proof = self.read(|records| records.inquiry().proof(&tracked, &self.shared.store))?;
        if !proof.is_empty() {
            self.shared.update(|state| state.node.save_proof(proof));
        }
        let is_waiting = matches!(tracked.fate, Fate::Waiting { .. });
        if is_waiting && self.shared.lock().node.must_doubt_date(&tracked.receipt) {
            (self.shared).update(|state| state.node.doubt_date(&tracked.receipt));
        }
        Ok(tracked)
    }

    /// [`Self::watch`], but a wait that no run can end is refused.
    async fn watch_fate<T>(
        &self,
        wait: Duration,
        look: impl Fn() -> Result<T, Failure>,
        has_news: impl Fn(&T) -> bool,
    ) -> Result<T, Failure> {
        let look = || {
            let shut_out = self
                .shared
                .lock()
                .shut_out_for_good()
                .map(|it| it.to_string());
            match (look()?, shut_out) {
                (fate, Some(why)) if !has_news(&fate) && !wait.is_zero() => {
                    Err(Cause::ShutOut.because(format!(
                        "{why}. The input is not known to be counted: go on, with any key and receipt, \
                         at the hardware that has this id, once any has"
                    )))
                }
                (fate, _) => Ok(fate),
            }
        };
        self.watch(wait, look, &has_news).await
    }

    /// A rollback that took only uncounted inputs shows in nothing but a client's question.
    fn note_fate(&self, first_run: Run, fate: &Fate) {
        if let Fate::Lost { run } = *fate
            && self.read(|records| records.has_dropped(first_run, run)) == Ok(false)
        {
            self.journal.borrow_mut().note_loss(run);
            self.publish();
        }
    }
}
