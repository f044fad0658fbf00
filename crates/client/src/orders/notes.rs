//! What a rover forgets of its orders with its log: when each was given, and which were withdrawn.

use std::path::Path;
use std::time::Duration;

use quiet_mesh_core::{OrderId, Run};
use serde::{Deserialize, Serialize};

use crate::notes::Note;
use crate::{Client, Error, NewOrder, OrderReport, OrderStatus, Status};

/// The [notes](crate::notes) of one station's orders.
pub(crate) struct OrderNotes<'a> {
    folder: &'a Path,
    status: Status,
}

/// The line of an order that a station has acknowledged.
#[derive(Serialize, Deserialize)]
struct Acknowledged {
    id: OrderId,
    given: Run,
    /// The CRC-32 of its text, since a key may be used again once the station has forgotten it.
    /// A withdrawal does not know it.
    text: Option<u32>,
}

impl OrderNotes<'_> {
    pub fn withdrawal(&self, id: OrderId) -> Note {
        Note::under("withdrawn/", self.folder, &self.status, &id.to_string())
    }

    fn order(&self, key: &str) -> Note {
        Note::under("order/", self.folder, &self.status, key)
    }
}

impl Client {
    /// [`Self::order`], for an order that may have been sent before. It gets its `given`, and by the client's
    /// [notes](Self::with_notes) it keeps its age, or stays withdrawn, though the rover has lost its log.
    pub fn offer_order(&self, order: &mut NewOrder) -> Result<OrderReport, Error> {
        let report = match order.key.clone().zip(self.notes_of_orders()?) {
            Some((key, notes)) => self.order_by_notes(order, &key, &notes)?,
            None => self.order(order)?,
        };
        order.given = order.given.or(report.given);
        Ok(report)
    }

    /// [`Self::withdraw`] for the order with `key`, which need not have been noted.
    pub fn withdraw_key(&self, key: &str) -> Result<OrderReport, Error> {
        let (notes, id) = (self.notes_of_orders()?, OrderId::of_key(key));
        let report = self.withdraw(id)?;
        if let Some((notes, given)) = notes.zip(report.given) {
            let (line, text) = (notes.order(key), None);
            // The order is withdrawn all the same.
            let _ = line.append_if(&Acknowledged { id, given, text }, |lines| lines == 0);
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
        let mut lines = notes.order(key).read::<Acknowledged>().into_iter();
        let noted = lines
            .find(|it| it.text.is_none() || it.text == text)
            .map(|it| it.given);
        order.given = order.given.or(noted);
        if order.given.is_some() && notes.withdrawal(id).read::<bool>().contains(&true) {
            let report = self.wait_for_order(id, Duration::ZERO)?;
            if report.status == OrderStatus::NoRecord {
                let (status, given) = (OrderStatus::Withdrawn, order.given);
                return Ok(OrderReport { id, status, given });
            }
        }
        let report = self.order(order)?;
        if let Some(given) = report.given.filter(|_| noted.is_none()) {
            // The station has taken it, and the caller has its `given` to keep.
            let _ = (notes.order(key)).append_if(&Acknowledged { id, given, text }, |_| true);
        }
        Ok(report)
    }

    pub(crate) fn notes_of_orders(&self) -> Result<Option<OrderNotes<'_>>, Error> {
        let notes = |folder| {
            Ok(OrderNotes {
                folder,
                status: self.status()?,
            })
        };
        self.notes.as_deref().map(notes).transpose()
    }
}
