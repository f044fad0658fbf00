//! Clients that send an order, and ask how it stands.

use quiet_mesh_check::{RecordedEvent, ToldOrder};
use quiet_mesh_core::{Order, OrderFate, OrderRefusal, StationId, Store};
use quiet_mesh_sim::Sim;

use super::witness::Witness;

pub(super) struct Sender {
    pub station: StationId,
    pub order: Order,
    /// The latest answer.
    fate: Option<OrderFate>,
    pub is_open: bool,
}

impl Sender {
    pub fn new(station: StationId, order: Order, witness: &Witness) -> Self {
        let (text, to, last_run) = (order.text.clone(), order.to, order.last_run);
        witness.event(RecordedEvent::Order {
            station,
            text,
            to,
            last_run,
            urgent: order.is_urgent,
        });
        Sender {
            station,
            order,
            fate: None,
            is_open: true,
        }
    }

    pub fn is_past_repeating(&self) -> bool {
        self.order.last_run.is_some() || self.fate == Some(OrderFate::Withdrawing)
    }

    /// Asks after the order, and sends it again if its station has no record of it.
    pub fn serve(&mut self, sim: &mut Sim<impl Store + Send>, witness: &mut Witness) {
        let station = self.station;
        let Some(node) = sim[station].running().filter(|_| self.is_open) else {
            return;
        };
        let Some(fate) = node.order_fate(self.order.id) else {
            return match sim.order(station, self.order.clone()) {
                Ok(())
                | Err(
                    OrderRefusal::NoTimeLock | OrderRefusal::UnprovenTime | OrderRefusal::Busy(_),
                ) => {}
                Err(OrderRefusal::TooLate(_) | OrderRefusal::NotARover(_)) => self.is_open = false,
                Err(refusal) => witness.flaw(station, format!("refused an order: {refusal}")),
            };
        };
        if self.fate.replace(fate) == Some(fate) {
            return;
        }
        self.is_open = matches!(
            fate,
            OrderFate::Waiting | OrderFate::Carried(_) | OrderFate::Withdrawing
        );
        let (what, told) = match fate {
            OrderFate::Withdrawing => ("withdrawals asked for", ToldOrder::Withdrawing),
            OrderFate::Waiting => ("orders taken", ToldOrder::Waiting),
            OrderFate::Carried(run) => ("orders carried", ToldOrder::Carried { run }),
            OrderFate::Delivered { run, unconfirmed } => (
                "orders delivered",
                ToldOrder::Delivered { run, unconfirmed },
            ),
            OrderFate::Expired => ("orders expired", ToldOrder::Expired),
            OrderFate::Withdrawn => ("orders withdrawn", ToldOrder::Withdrawn),
            OrderFate::Unknown => ("orders unknown after a lost disk", ToldOrder::Unknown),
        };
        witness.count(what, true);
        let text = self.order.text.clone();
        witness.note(format_args!("station {station}, {text}: {fate:?}"));
        witness.event(RecordedEvent::OrderFate {
            station,
            text,
            told,
        });
    }
}
