//! One exchange with the station about a request.

use std::time::{Duration, Instant};

use quiet_mesh_client::{Client, Delivery, Error, Fate, NewOrder, OrderStatus, Total};
use quiet_mesh_core::{Receipt, TotalFate};
use serde_json::{Value, json};

use super::{Body, Request, SHUT_OUT, UNDATED, refusal};

/// This refusal is no verdict on a request, which waits until the station is mended.
const DAMAGED: &str = "store-damaged";

impl Request {
    /// A reading that is about to be sent, as it stands if the gateway dies before it saves the answer.
    pub fn unanswered(&self, station: &Client) -> Result<Option<Self>, Error> {
        let (mut request, is_unsent) = (self.clone(), self.is_unsent() && self.reading().is_some());
        let Some(delivery) = request.delivery().filter(|_| is_unsent) else {
            return Ok(None);
        };
        let now = station.prepare(delivery)?;
        delivery.unanswered(now.run);
        Ok(Some(request))
    }

    /// Sends it or asks after it, once.
    pub fn advance(&mut self, station: &Client, wait: Duration) -> Result<(), Error> {
        let (is_unsent, was_shut_out) = (self.is_unsent(), std::mem::take(&mut self.was_shut_out));
        let news = match self.body.clone() {
            Body::Input(_) => self.advance_input(station, wait),
            Body::Order(order) => self.advance_order(order, station, wait),
            Body::Total(total) => advance_total(&total, station, wait),
        };
        (self.news, self.is_over) = match news {
            Err(Error::Refused(it))
                if it.error == SHUT_OUT
                    && !was_shut_out
                    && (!is_unsent || self.may_have_been_sent()) =>
            {
                let mut news = refusal(
                    SHUT_OUT,
                    "this hardware is retired or replaced, and will not hear what became of it: send it again with its key once any hardware has the id",
                );
                news["fate"] = "unknown".into();
                (news, false)
            }
            Err(Error::Refused(it))
                if it.error == "superseded"
                    && self.is_bare_correction
                    && self.season_date == Some(Receipt::unanswered(0)) =>
            {
                let why = "after the first season a correction needs the `date` that keys/date had before its first sending, or it could take from another season. Send it with that, under a new key";
                (refusal(&it.error, why), true)
            }
            Err(Error::Refused(it)) if is_unsent && !it.retry && it.error != DAMAGED => {
                (refusal(&it.error, &it.message), true)
            }
            news => news?.unwrap_or((json!({"fate": "queued"}), false)),
        };
        let receipt = self.delivery.as_ref().and_then(Delivery::receipt);
        if receipt.is_some_and(|it| it.number.is_some()) || self.news["fate"] == "refused" {
            self.undated_at = None;
        } else if self.undated_at.is_some() && self.is_over && self.news["fate"] == "unknown" {
            let why = "the rover and its gateway have lost keys within the last day, so an input with no date may be a repeat. Send it again with the `resend` that keys/date had before its first sending, or send a `total`";
            (self.news["error"], self.news["message"]) = (UNDATED.into(), why.into());
            self.asked_at = Some(Instant::now());
        }
        Ok(())
    }

    fn advance_input(&mut self, station: &Client, wait: Duration) -> News {
        let delivery = self.delivery().expect("it is an input");
        station.advance(delivery, wait)?;
        // A sender that is told `lost` might send it again under another key.
        let fate = (delivery.fate()).filter(|it| !matches!(it, Fate::Lost { .. }));
        Ok(fate.map(|it| (json!(it), delivery.is_over())))
    }

    fn advance_order(&mut self, order: NewOrder, station: &Client, wait: Duration) -> News {
        let (id, given) = self.order;
        let report = match id {
            Some(id) => station.wait_for_order(id, wait)?,
            None => station.offer_order(&mut NewOrder {
                given,
                place: self.order_place,
                withdrawn: self.is_withdrawn,
                ..order
            })?,
        };
        let is_held = report.status != OrderStatus::NoRecord;
        self.order = (is_held.then_some(report.id), given.or(report.given));
        self.order_place = self
            .order_place
            .or(report.place.filter(|_| report.given == self.order.1));
        self.is_withdrawn |= report.status == OrderStatus::Withdrawing;
        let mut news = json!(report);
        news["fate"] = json!(news.as_object_mut().and_then(|it| it.remove("status")));
        Ok(is_held.then_some((news, report.status.is_over())))
    }
}

/// A total is followed by sending it again.
fn advance_total(total: &Total, station: &Client, wait: Duration) -> News {
    match station.send_total(total, wait) {
        Ok(report) => Ok(Some((json!(report), report.fate == TotalFate::Counted))),
        Err(Error::Refused(it)) if !it.retry && it.error != DAMAGED => {
            let mut news = json!(it);
            news["fate"] = "refused".into();
            Ok(Some((news, true)))
        }
        Err(error) => Err(error),
    }
}

/// The station's word of a request that it has taken, and whether that is the last.
type News = Result<Option<(Value, bool)>, Error>;
