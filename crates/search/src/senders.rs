//! Clients that send orders, and ask how they stand.

use quiet_mesh_check::{RecordedEvent, ToldOrder};
use quiet_mesh_core::{Order, OrderFate, OrderId, OrderRefusal, Run, StationId, Store};
use quiet_mesh_sim::{Power, Sim};

use crate::Coverage;
use crate::witness::Witness;

struct Sent {
    station: StationId,
    order: Order,
    /// The latest answer.
    fate: Option<OrderFate>,
    is_given_up: bool,
}

#[derive(Default)]
pub(crate) struct Senders(Vec<Sent>);

impl Senders {
    pub fn begin(
        &mut self,
        (station, to): (StationId, Option<StationId>),
        last_run: Option<Run>,
        witness: &mut Witness,
    ) {
        let number = self.0.len();
        let text = format!("order {number}{}", "!".repeat(number * 7 % 32));
        let order = Order {
            id: OrderId::of_key(&text),
            to,
            text: text.clone(),
            last_run,
        };
        witness.event(RecordedEvent::Order {
            station,
            text,
            to,
            last_run,
        });
        self.0.push(Sent {
            station,
            order,
            fate: None,
            is_given_up: false,
        });
    }

    /// Withdraws the station's latest order.
    pub fn withdraw(&self, station: StationId, sim: &mut Sim<impl Store>) {
        if let Some(it) = self.0.iter().rfind(|it| it.station == station) {
            sim.withdraw(station, it.order.id);
        }
    }

    /// Asks after each order that is open, and sends it again if its station has no record of it.
    pub fn serve(&mut self, sim: &mut Sim<impl Store>, witness: &mut Witness, seen: &mut Coverage) {
        for it in self.0.iter_mut().filter(|it| it.is_open()) {
            let station = it.station;
            let Some(node) = sim
                .node(station)
                .filter(|_| sim.power(station) == Power::Up)
            else {
                continue;
            };
            let Some(fate) = node.order_fate(it.order.id) else {
                match sim.order(station, it.order.clone()) {
                    Ok(()) | Err(OrderRefusal::NoTimeLock | OrderRefusal::Busy) => {}
                    Err(OrderRefusal::TooLate(_) | OrderRefusal::NotARover(_)) => {
                        it.is_given_up = true;
                    }
                    Err(refusal) => witness.fault(station, format!("refused an order: {refusal}")),
                }
                continue;
            };
            if it.fate.replace(fate) == Some(fate) {
                continue;
            }
            let (told, what) = match fate {
                OrderFate::Waiting => (ToldOrder::Waiting, "orders taken"),
                OrderFate::Carried(run) => (ToldOrder::Carried { run }, "orders carried"),
                OrderFate::Delivered { run, unconfirmed } => (
                    ToldOrder::Delivered { run, unconfirmed },
                    "orders delivered",
                ),
                OrderFate::Expired => (ToldOrder::Expired, "orders expired"),
                OrderFate::Withdrawn => (ToldOrder::Withdrawn, "orders withdrawn"),
                OrderFate::Unknown => (ToldOrder::Unknown, "orders unknown after a lost disk"),
            };
            seen.add(what, 1);
            let text = it.order.text.clone();
            witness.note(format_args!("station {station}, {text}: {fate:?}"));
            witness.event(RecordedEvent::OrderFate {
                station,
                text,
                told,
            });
        }
    }

    pub fn open(&self) -> usize {
        self.0.iter().filter(|it| it.is_open()).count()
    }
}

impl Sent {
    fn is_open(&self) -> bool {
        !self.is_given_up
            && matches!(
                self.fate,
                None | Some(OrderFate::Waiting | OrderFate::Carried(_))
            )
    }
}
