//! Offers the scenario's inputs, in order at each station, until they are acknowledged.

use std::collections::VecDeque;

use anyhow::Result;
use quiet_mesh_core::Change;
use quiet_mesh_scenario::ScriptedInput;

use super::{Backend, InputReply, Offer, Player};

/// What one station has yet to take.
#[derive(Default)]
pub(super) struct Queue {
    sent: Option<Offer>,
    unsent: VecDeque<(String, Change)>,
}

impl Queue {
    pub fn push(&mut self, input: &ScriptedInput) {
        self.unsent.push_back((input.field.clone(), input.change));
    }

    pub fn len(&self) -> usize {
        self.unsent.len() + usize::from(self.sent.is_some())
    }
}

impl<S: Backend> Player<'_, S> {
    /// Gives each station that is up its inputs, as far as it takes them.
    pub(super) fn offer_inputs(&mut self) -> Result<()> {
        let mut stations = self.rovers_up();
        loop {
            let mut offers = Vec::new();
            for station in stations.drain(..) {
                let queue = &mut self.queues[usize::from(station)];
                if let Some(offer) = queue.sent.take() {
                    offers.push(offer);
                } else if let Some((field, change)) = queue.unsent.pop_front() {
                    offers.push(self.history.offer(station, &field, change));
                }
            }
            if offers.is_empty() {
                return Ok(());
            }
            let inputs: Vec<_> = offers.iter().map(|it| (it.station, &it.input)).collect();
            let replies = self.backend.submit(&inputs)?;
            for (offer, reply) in offers.into_iter().zip(replies) {
                let station = offer.station;
                if let InputReply::Refused(reason) = &reply {
                    (self.observer).warn(&format!("station {station} refused an input: {reason}"));
                }
                match self.history.replied(&offer, &reply) {
                    true => stations.push(station),
                    false => self.queues[usize::from(station)].sent = Some(offer),
                }
            }
            // The judge holds the first runs that were named against this.
            self.read_clock()?;
        }
    }
}
