//! Orders: messages that a run carries to the fleet or to one rover.

mod notes;

use std::collections::HashSet;
use std::time::{Duration, Instant};

use quiet_mesh_core::{OrderId, Run, StationId};
use serde::{Deserialize, Serialize};

use crate::client::RETRY_PAUSE;
use crate::{CarriedOrder, Client, Error, RunReport};

/// The body of `POST /v1/orders`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewOrder {
    /// The message.
    pub text: String,
    /// The rover that it is for, or none for all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<StationId>,
    /// No later run carries it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_run: Option<Run>,
    /// It goes ahead of all others, and also in runs that abort. Its text may have 200 bytes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub urgent: bool,
    /// An idempotency key: the same order again is then carried once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// If it was acknowledged before: that answer's `given`. It then keeps its age through a lost disk.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub given: Option<Run>,
    /// That answer's `place`. It then stays before the orders that were given after it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub place: Option<u32>,
    /// The station takes it only to withdraw it, since a lost disk may have undone an earlier withdrawal.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub withdrawn: bool,
    /// No station has acknowledged its key, so it is no repeat of a withdrawn order. [`Client::offer_order`] says so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first: bool,
}

/// What a station says of an order that was sent to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderReport {
    /// It follows from the key.
    pub id: OrderId,
    /// How it stands.
    #[serde(flatten)]
    pub status: OrderStatus,
    /// The first run that could have carried it, if the disk has that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub given: Option<Run>,
    /// Its rank among the station's orders with that `given`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub place: Option<u32>,
    /// The last run that spread an urgent order to the rovers in reach, and had it in no result here, until it is delivered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub heard: Option<Run>,
}

/// How an order stands at its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "kebab-case")]
pub enum OrderStatus {
    /// It is on the station's disk, which offers it to every run.
    Waiting,
    /// It is in a run's result, and is offered again unless a later run shows that it arrived.
    Carried {
        /// The run.
        run: Run,
    },
    /// Its addressee has it on its disk. For an order to all, over half of the rovers have.
    Delivered {
        /// The run that carried it.
        run: Run,
        /// For an order to all, the rovers that did not say so. They may learn the run later.
        unconfirmed: u16,
    },
    /// Its last run has passed, and it is not known to have arrived.
    Expired,
    /// The station no longer offers it. It waits for a run to commit that, and for any receipt that is due.
    Withdrawing,
    /// A run has committed its withdrawal, so no later one carries it. It is not known to have arrived.
    Withdrawn,
    /// It came back with an old disk, or its receipt may have had no room. It may have arrived, and is
    /// not offered again.
    Unknown,
    /// The disk does not hold it. Send it again with its key.
    NoRecord,
}

impl OrderStatus {
    /// Whether there is nothing more to send or to wait for.
    pub fn is_over(self) -> bool {
        !self.is_open() && self != OrderStatus::NoRecord
    }

    /// Whether the sender still works on it.
    pub fn is_open(self) -> bool {
        self.is_offered() || self == OrderStatus::Withdrawing
    }

    /// Whether the sender wants it to arrive still.
    pub fn is_offered(self) -> bool {
        matches!(self, OrderStatus::Waiting | OrderStatus::Carried { .. })
    }
}

impl NewOrder {
    /// An order with a random key.
    pub fn new(text: impl Into<String>, to: Option<StationId>) -> Self {
        let (text, key) = (text.into(), Some(uuid::Uuid::new_v4().simple().to_string()));
        NewOrder {
            text,
            to,
            last_run: None,
            urgent: false,
            key,
            given: None,
            place: None,
            withdrawn: false,
            first: false,
        }
    }
}

impl RunReport {
    /// The orders that the run carried, if the station committed it or has learned it.
    pub fn orders(&self) -> Vec<CarriedOrder> {
        let result = self.decision().map(|it| it.1).unwrap_or_default();
        let mut orders = Vec::<CarriedOrder>::deserialize(&result["orders"]).unwrap_or_default();
        orders.iter_mut().for_each(|order| order.run = self.run);
        orders
    }

    /// The urgent ones among those and the [received](Self::received), whoever they are for.
    pub fn urgent(&self) -> impl Iterator<Item = CarriedOrder> {
        self.all_orders().filter(|order| order.urgent)
    }

    /// Those of both that are for this station, or for all.
    pub fn inbox(&self) -> impl Iterator<Item = CarriedOrder> {
        let is_mine = |order: &CarriedOrder| order.to.is_none_or(|to| to == self.station);
        self.all_orders().filter(is_mine)
    }

    fn all_orders(&self) -> impl Iterator<Item = CarriedOrder> {
        self.received.iter().cloned().chain(self.orders())
    }
}

impl Client {
    /// Hands an order to the station, and returns once it is synced to its disk.
    pub fn order(&self, order: &NewOrder) -> Result<OrderReport, Error> {
        self.post("/v1/orders", order)?.finish()
    }

    /// How an order stands as soon as it is no longer [open](OrderStatus::is_open), or after `wait`.
    pub fn wait_for_order(&self, id: OrderId, wait: Duration) -> Result<OrderReport, Error> {
        self.get_waiting(&format!("/v1/orders/{id}?"), wait)?
            .finish()
    }

    /// Stops offering an order, and returns once the disk holds that. A run that has started may still
    /// carry it. It is [`OrderStatus::Withdrawn`] once a run has committed that: [wait](Self::wait_for_order) for it.
    pub fn withdraw(&self, id: OrderId) -> Result<OrderReport, Error> {
        self.withdraw_noted(id, None)
    }

    /// Sends an order that has a key and waits for it to arrive, at most for `wait`. It goes on through
    /// restarts, and sends it again if the station's disk has lost it. Before another call, set the
    /// order's `given` and `place` to the report's.
    pub fn deliver_order(&self, order: &NewOrder, wait: Duration) -> Result<OrderReport, Error> {
        let (began, mut order) = (Instant::now(), order.clone());
        loop {
            let left = wait.saturating_sub(began.elapsed());
            match self.advance_order(&mut order, left) {
                Err(error) if error.is_temporary() && !left.is_zero() => {
                    std::thread::sleep(RETRY_PAUSE)
                }
                Ok(report) if !report.status.is_over() && !left.is_zero() => {}
                end => return end,
            }
        }
    }

    /// One step of [`Self::deliver_order`]: sends the order, notes its `given`, and waits up to `wait`.
    pub fn advance_order(
        &self,
        order: &mut NewOrder,
        wait: Duration,
    ) -> Result<OrderReport, Error> {
        match self.offer_order(order)? {
            report if report.status.is_over() => Ok(report),
            report => self.wait_for_order(report.id, wait),
        }
    }

    /// The orders for this station or for all, in its records from run `from` on. Each comes once, and
    /// the last is the one that was given last.
    pub fn inbox(&self, from: Run) -> Result<Vec<CarriedOrder>, Error> {
        let mut orders = Vec::from_iter(self.history(from)?.runs.iter().flat_map(RunReport::inbox));
        if orders.is_empty() {
            return Ok(orders);
        }
        let (last_run, stale) = match self.latest_run() {
            Ok(latest) => (Some(latest.run), latest.stale),
            Err(Error::Refused(_)) => (self.status()?.last_run, true),
            Err(error) => return Err(error),
        };
        // The clock may be ahead, and what is told must stay true if it is taken back.
        let sure = (self.status()?.resend).map_or(last_run, |it| it.unanswered.checked_sub(1));
        let (last_run, stale) = (last_run.min(sure), stale || sure < last_run);
        orders.sort_by_key(|order| (order.given.unwrap_or(order.run), order.place));
        let mut seen = HashSet::new();
        orders.retain(|order| seen.insert(order.identity()));
        let numbering = self.status()?.numbering();
        let aged = |order: CarriedOrder| CarriedOrder {
            stale,
            ..order.aged(last_run, &numbering)
        };
        Ok(orders.into_iter().map(aged).collect())
    }
}
