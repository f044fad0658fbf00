//! The fleet's time, as the broker retains it. A sender notes it beside each key, and a gateway that
//! has lost its state dates its backlog by it.

use anyhow::Result;
use quiet_mesh_core::{Receipt, Resend, Run, Stamp};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::Session;
use crate::request::sent;

/// Every access list that allows the keys allows this.
const TOPIC: &str = "keys/date";

#[derive(Serialize, Deserialize)]
struct Date {
    fleet: String,
    /// The next run when a gateway last had all that the broker held for it.
    heard: Run,
    /// What a message that is first sent now carries whenever it is sent again.
    resend: Resend,
    /// The latest runs, each with the seconds for which no earlier one had been the next when this was
    /// published. A sender that has waited for the broker dates its wait by that, with no shared clock.
    #[serde(default)]
    ages: Vec<(Run, u64)>,
}

impl Session<'_> {
    /// The latest time that is known to have come. No wrong clock can have put a committed run too late.
    pub(super) fn now(&self) -> Stamp {
        let told = *self.gateway.now();
        // A result that the broker has retained may be another fleet's, and proves nothing.
        let committed = self.results.newest.iter().map(|it| it.run + 1);
        Stamp {
            epoch: if told == Stamp::default() {
                self.heard.epoch
            } else {
                told.epoch
            },
            run: committed.fold(told.run.max(self.heard.run), Run::max),
        }
    }

    pub(super) fn note_heard(&mut self) -> Result<()> {
        self.heard = self.now();
        self.gateway.store.set(&self.heard_mark, &self.heard)
    }

    /// Takes the run of the date that came with the greeting. Its epoch may be other hardware's.
    pub(super) fn recall_date(&mut self) {
        let topic = self.topic(TOPIC);
        let kept = (self.link.inbox.iter()).rfind(|it| it.is_replay && it.topic == topic);
        if let Some(date) = kept.and_then(|it| serde_json::from_slice::<Date>(&it.payload).ok())
            && date.fleet == self.fleet_id
            && (self.gateway.reading()).is_none_or(|it| date.heard <= it.next_run)
        {
            self.heard.run = self.heard.run.max(date.heard);
        }
    }

    pub(super) fn publish_date(&mut self) -> Result<()> {
        if !self.probes.is_in_backlog() && self.gateway.now().run > 0 && self.heard != self.now() {
            self.note_heard()?;
        }
        let now = self.now();
        let mut told = self.gateway.date().clone().filter(|it| it.since() == now);
        // A leap holds only if every sending carries it, and the first carries nothing.
        told.iter_mut().for_each(Receipt::forget_leap);
        // The ages alone are no reason to publish it again.
        let past = self.gateway.past().clone();
        if !past
            .iter()
            .map(|it| it.0)
            .eq(self.ages.iter().map(|it| it.0))
        {
            self.ages = Vec::from_iter(past.iter().map(|it| (it.0, it.1.elapsed().as_secs())));
        }
        let date = Date {
            ages: self.ages.clone(),
            fleet: self.fleet_id.clone(),
            heard: self.heard.run,
            resend: sent(now, told.or(Some(Receipt::sent(now)))),
        };
        self.say(self.topic(TOPIC), json!(date))
    }
}
