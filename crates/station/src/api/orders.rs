//! Orders, between the core's types and the API's.

use quiet_mesh_client::{NewOrder, OrderReport, OrderStatus};
use quiet_mesh_core::{Node, Order, OrderFate, OrderId, OrderRefusal};

use super::cause::{Cause, Failure};

/// The order that a client asks for. Without a key it is a new one.
pub(super) fn order(NewOrder { text, to, key }: NewOrder) -> Order {
    let key = key.or_else(|| NewOrder::new("", None).key);
    let id = OrderId::of_key(&key.expect("a new order has a key"));
    Order {
        id,
        to,
        text,
        last_run: None,
    }
}

pub(super) fn report(node: &Node, id: OrderId) -> OrderReport {
    let status = match node.order_fate(id) {
        Some(OrderFate::Waiting) => OrderStatus::Waiting,
        Some(OrderFate::Carried(run) | OrderFate::Delivered { run, .. }) => {
            OrderStatus::Carried { run }
        }
        Some(OrderFate::Unknown | OrderFate::Expired | OrderFate::Withdrawn) => {
            OrderStatus::Unknown
        }
        None => OrderStatus::NoRecord,
    };
    OrderReport { id, status }
}

impl From<OrderRefusal> for Failure {
    fn from(refusal: OrderRefusal) -> Self {
        let cause = match refusal {
            OrderRefusal::NoTimeLock => Cause::NoTimeLock,
            OrderRefusal::Busy => Cause::Busy,
            OrderRefusal::NoRoom => Cause::NoRoom,
            OrderRefusal::NotARover(_) => Cause::NotARover,
            OrderRefusal::KeyReused => Cause::KeyReused,
            OrderRefusal::TooLong { .. } | OrderRefusal::TooLate(_) => Cause::TooLong,
        };
        cause.because(refusal)
    }
}
