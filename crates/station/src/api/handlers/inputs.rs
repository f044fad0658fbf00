//! Inputs, and what has become of them.

use quiet_mesh_core::{Fate, Input, Refusal, Tracked};

use super::{Answer, FATE_KEY, Handlers};
use crate::api::call::FateQuery;
use crate::api::cause::{Cause, bad_request};
use crate::api::http::Response;

impl Handlers {
    pub(super) async fn submit(&self, input: Input) -> Answer {
        let (ticket, has_key) = (self.new_ticket()?, input.key.is_some());
        self.check_use()?;
        // Otherwise each repeat would replace the one before it, and all would count.
        let last_run = self.shared.lock().last_run;
        if let Some(run) = input.replaces.filter(|&run| Some(run) > last_run) {
            return Err(match self.shared.lock().in_step {
                true => Cause::NotLost.because(format!(
                    "`replaces` is {run}, but no input is lost before its first run has ended"
                )),
                false => Refusal::NoTimeLock.into(),
            });
        }
        let input = self.read(|records| records.screen(input))?;
        (self.shared).update(|state| state.node.submit_screened(ticket, input));
        let response = self.saved(ticket).await?;
        Ok(match has_key {
            true => response.with_header(FATE_KEY, None),
            false => response,
        })
    }

    pub(super) async fn fate(&self, query: FateQuery) -> Answer {
        let key = query.key.as_deref();
        let has_news = |fate: &Fate| match fate {
            Fate::Waiting { excluded_from, .. } => excluded_from.len() > query.known_exclusions,
            _ => true,
        };
        match (query.receipt, query.first_run) {
            (Some(receipt), None) => {
                let look = || self.read(|records| records.track(receipt.clone(), key));
                let has_news = |it: &Tracked| has_news(&it.fate) || it.receipt != receipt;
                let tracked = self.watch(query.wait, look, has_news).await?;
                if tracked.receipt.number.is_some() {
                    self.note_fate(&tracked.fate);
                }
                Ok(Response::json(&tracked))
            }
            (None, Some(first_run)) => {
                let look = || self.read(|records| records.fate(first_run, key));
                let fate = self.watch(query.wait, look, has_news).await?;
                self.note_fate(&fate);
                Ok(Response::json(&fate))
            }
            _ => Err(bad_request(
                "the query needs either `receipt` or `first_run`",
            )),
        }
    }

    /// A rollback that took only uncounted inputs shows in nothing but a client's question.
    fn note_fate(&self, fate: &Fate) {
        if let Fate::Lost { run } = *fate {
            self.journal.borrow_mut().note_loss(run);
            self.publish();
        }
    }
}
