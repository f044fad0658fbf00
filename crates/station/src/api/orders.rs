//! Orders, between the core's types and the API's.

use quiet_mesh_client::{NewOrder, OrderReport, OrderStatus};
use quiet_mesh_core::{Node, Order, OrderFate, OrderId, OrderRefusal};

use super::cause::{Cause, Failure};

/// The order that a client asks for. Without a key it is a new one.
pub(super) fn order(order: NewOrder) -> Order {
    let key = order.key.or_else(|| NewOrder::new("", None).key);
    Order {
        id: OrderId::of_key(&key.expect("a new order has a key")),
        to: order.to,
        text: order.text,
        last_run: order.last_run,
        is_urgent: order.urgent,
        given: order.given,
        place: order.place,
    }
}

pub(super) fn report(node: &Node, id: OrderId) -> OrderReport {
    let status = match node.order_fate(id) {
        Some(OrderFate::Waiting) => OrderStatus::Waiting,
        Some(OrderFate::Carried(run)) => OrderStatus::Carried { run },
        Some(OrderFate::Delivered { run, unconfirmed }) => {
            OrderStatus::Delivered { run, unconfirmed }
        }
        Some(OrderFate::Expired) => OrderStatus::Expired,
        Some(OrderFate::Withdrawing) => OrderStatus::Withdrawing,
        Some(OrderFate::Withdrawn) => OrderStatus::Withdrawn,
        Some(OrderFate::Unknown) => OrderStatus::Unknown,
        None => OrderStatus::NoRecord,
    };
    OrderReport {
        id,
        status,
        given: node.order_given(id),
        place: node.order_place(id),
        heard: node.order_heard(id),
    }
}

impl From<OrderRefusal> for Failure {
    fn from(refusal: OrderRefusal) -> Self {
        let cause = match refusal {
            OrderRefusal::NoTimeLock | OrderRefusal::UnprovenTime => Cause::NoTimeLock,
            OrderRefusal::Busy(_) | OrderRefusal::Withdrawing(_) | OrderRefusal::NoRank => {
                Cause::Busy
            }
            OrderRefusal::Undated => Cause::Undated,
            OrderRefusal::NoRoom => Cause::NoRoom,
            OrderRefusal::NotARover(_) => Cause::NotARover,
            OrderRefusal::KeyReused => Cause::KeyReused,
            OrderRefusal::TooLong { .. } | OrderRefusal::TooLongToBeUrgent(_) => Cause::TooLong,
            OrderRefusal::TooLate(_) => Cause::TooLate,
        };
        cause.because(refusal)
    }
}
