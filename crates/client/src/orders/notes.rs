//! What a rover forgets of its orders with its log: when each was given, and which were withdrawn.

use std::path::Path;
use std::time::Duration;

use quiet_mesh_core::{OrderId, Run};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::notes::Note;
use crate::{Client, Error, NewOrder, OrderReport, OrderStatus, Problem, Status};

/// The [notes](crate::notes) of one station's orders.
struct OrderNotes<'a> {
    folder: &'a Path,
    status: Status,
}

/// The line of an order that a station has acknowledged.
#[derive(Serialize, Deserialize)]
struct Acknowledged {
    id: OrderId,
    given: Run,
    place: Option<u32>,
    /// The CRC-32 of its text, since a key may be used again once the station has forgotten it.
    /// It is not known of an order that had ended before it was noted.
    text: Option<u32>,
}

/// What a station holds of an order.
#[derive(Deserialize)]
struct Held {
    given: Option<Run>,
    place: Option<u32>,
    text: Option<String>,
}

/// The line of a withdrawal: the CRC-32 of its order's `text`, or `true` for any.
fn withdrawal_of(text: Option<u32>) -> Value {
    text.map_or(true.into(), Value::from)
}

impl OrderNotes<'_> {
    fn withdrawal(&self, id: OrderId) -> Note {
        Note::under("withdrawn/", self.folder, &self.status, &id.to_string())
    }

    fn order(&self, key: &str) -> Note {
        Note::under("order/", self.folder, &self.status, key)
    }
}

impl Client {
    /// [`Self::order`], for an order that may have been sent before. It gets its `given` and `place`, and by the client's
    /// [notes](Self::with_notes) it keeps its age, or stays withdrawn, though the rover has lost its log. An urgent
    /// order keeps its age only by its own `given`.
    pub fn offer_order(&self, order: &mut NewOrder) -> Result<OrderReport, Error> {
        let report = match order.key.clone().zip(self.notes_of_orders()?) {
            Some((key, notes)) => self.order_by_notes(order, &key, &notes)?,
            None => self.order_as_known(order)?,
        };
        (order.given, order.place) = (order.given.or(report.given), order.place.or(report.place));
        Ok(report)
    }

    /// [`Self::withdraw`] for the order with `key`, which need not have been noted.
    pub fn withdraw_key(&self, key: &str) -> Result<OrderReport, Error> {
        self.withdraw_noted(OrderId::of_key(key), Some(key))
    }

    pub(super) fn withdraw_noted(
        &self,
        id: OrderId,
        key: Option<&str>,
    ) -> Result<OrderReport, Error> {
        let withdraw = || {
            self.send::<OrderReport>(&format!("DELETE /v1/orders/{id}"))?
                .finish()
        };
        let Some(notes) = self.notes_of_orders()? else {
            return withdraw();
        };
        // A withdrawn order has no text any more, so that is noted first.
        let Held { given, place, text } = self.send(&format!("GET /v1/orders/{id}"))?.finish()?;
        let mut text = text.map(|it| crc32fast::hash(it.as_bytes()));
        // If a note fails, the order is withdrawn all the same, and both copies of the log say so.
        if let Some((note, given)) = key.map(|it| notes.order(it)).zip(given) {
            let is_it =
                |it: &Acknowledged| it.given == given && (text.is_none() || it.text == text);
            match note.read().into_iter().rfind(is_it) {
                Some(line) => text = line.text,
                None => drop(note.append_if(
                    &Acknowledged {
                        id,
                        given,
                        place,
                        text,
                    },
                    |_| true,
                )),
            }
        }
        let report = withdraw()?;
        let (note, line) = (notes.withdrawal(id), withdrawal_of(text));
        let is_withdrawn =
            [OrderStatus::Withdrawing, OrderStatus::Withdrawn].contains(&report.status);
        if is_withdrawn && !note.read().contains(&line) {
            drop(note.append_if(&line, |_| true));
        }
        Ok(report)
    }

    fn order_by_notes(
        &self,
        order: &mut NewOrder,
        key: &str,
        notes: &OrderNotes,
    ) -> Result<OrderReport, Error> {
        let (id, text) = (
            OrderId::of_key(key),
            Some(crc32fast::hash(order.text.as_bytes())),
        );
        let lines = notes.order(key).read::<Acknowledged>();
        let noted = lines.iter().find(|it| it.text == text);
        let withdrawals = notes.withdrawal(id).read();
        let is_withdrawn = [text, None]
            .iter()
            .any(|&it| withdrawals.contains(&withdrawal_of(it)));
        // New hardware, or software that has started afresh, may give a new call for help an old key.
        let is_repeat = !order.urgent || is_withdrawn;
        order.given = order
            .given
            .or(noted.filter(|_| is_repeat).map(|it| it.given));
        let noted_place = noted
            .filter(|it| Some(it.given) == order.given)
            .and_then(|it| it.place);
        order.place = order.place.or(noted_place);
        let may_be_known = order.given.is_some() || lines.iter().any(|it| it.text.is_none());
        let held = (may_be_known && is_withdrawn).then(|| self.wait_for_order(id, Duration::ZERO));
        let held = held.transpose()?;
        // An image of the disk may have the order, and not its withdrawal.
        if (held.as_ref()).is_some_and(|it| it.status.is_offered() && it.given == order.given) {
            return self.withdraw(id);
        }
        if held.is_some_and(|it| it.status == OrderStatus::NoRecord) {
            return match order.given {
                Some(_) => self.order(&NewOrder {
                    withdrawn: true,
                    ..order.clone()
                }),
                None => Err(Error::from(Problem {
                    error: "key-reused".to_owned(),
                    message: "an order with this key was withdrawn, and its text is not known: \
                              give a new order a new key"
                        .to_owned(),
                    retry: false,
                    ..Problem::default()
                })),
            };
        }
        let report = self.order_as_known(order)?;
        if let Some(given) = report.given.filter(|_| noted.is_none()) {
            // The station has taken it, and the caller has its `given` to keep.
            let place = report.place;
            let _ = (notes.order(key)).append_if(
                &Acknowledged {
                    id,
                    given,
                    place,
                    text,
                },
                |_| true,
            );
        }
        Ok(report)
    }

    /// Its caller and its notes would have the `given` of any earlier sending.
    fn order_as_known(&self, order: &NewOrder) -> Result<OrderReport, Error> {
        self.order(&NewOrder {
            first: order.given.is_none(),
            ..order.clone()
        })
    }

    fn notes_of_orders(&self) -> Result<Option<OrderNotes<'_>>, Error> {
        let notes = |folder| {
            Ok(OrderNotes {
                folder,
                status: self.status()?,
            })
        };
        self.notes.as_deref().map(notes).transpose()
    }
}
