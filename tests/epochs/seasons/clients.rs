//! What the clients of a season send, and are told.

use std::time::Duration;

use quiet_mesh_client::{Delivery, Error, NewOrder, OrderStatus, Submission};
use quiet_mesh_core::OrderId;
use rand::prelude::*;

use super::STAYING;
use super::field::Field;

/// A tally that only some epochs have.
pub const ORE: &str = "ore_tally";

#[derive(Debug)]
pub struct Input {
    pub rover: usize,
    pub field: &'static str,
    pub amount: u32,
    pub delivery: Delivery,
}

#[derive(Debug)]
pub struct Order {
    pub from: usize,
    pub id: OrderId,
    pub status: OrderStatus,
    /// The run after which its sender said that it was withdrawn.
    pub withdrawn: Option<u64>,
}

#[derive(Default)]
pub struct Clients {
    pub inputs: Vec<Input>,
    pub orders: Vec<Order>,
}

impl Clients {
    pub fn submit(&mut self, field: &Field, rover: usize, rng: &mut StdRng) {
        let status = field.client(rover).status();
        let has_ore = status.is_ok_and(|it| it.input.iter().any(|it| it.field == ORE));
        let (amount, is_ore) = (rng.random_range(1..100_000), rng.random_bool(0.5));
        let name = if has_ore && is_ore { ORE } else { "tally" };
        field.note(format_args!("add {amount} to {name} of {rover}"));
        self.inputs.push(Input {
            rover,
            field: name,
            amount,
            delivery: Delivery::new(Submission::add(amount).field(name)),
        });
        self.go_on(field);
    }

    pub fn order(&mut self, field: &Field, from: usize, rng: &mut StdRng) {
        let to = rng.random_range(0..2 * STAYING as u16);
        let to = Some(to).filter(|&it| usize::from(it) < STAYING && usize::from(it) != from);
        let order = NewOrder::new(format!("given after run {}", field.run), to);
        let report = field.client(from).order(&order);
        field.note(format_args!("order from {from} to {to:?}: {report:?}"));
        self.orders.extend(tolerated(report).map(|it| Order {
            from,
            id: it.id,
            status: it.status,
            withdrawn: None,
        }));
    }

    pub fn withdraw(&mut self, field: &Field, rng: &mut StdRng) {
        let Some(order) = self
            .orders
            .iter_mut()
            .filter(|it| it.status.is_open())
            .choose(rng)
        else {
            return;
        };
        let report = field.client(order.from).withdraw(order.id);
        field.note(format_args!("withdraw {}: {report:?}", order.id));
        order.status = tolerated(report).map_or(order.status, |it| it.status);
        order.withdrawn = (order.status == OrderStatus::Withdrawn).then_some(field.run);
    }

    /// An order that is open lasts only as long as its sender's store.
    pub fn forget_orders_of(&mut self, rover: usize) {
        (self.orders).retain(|it| it.from != rover || !it.status.is_open());
    }

    /// Sends what is not acknowledged or is lost, and asks after the rest.
    pub fn go_on(&mut self, field: &Field) {
        for input in self.inputs.iter_mut().filter(|it| !it.delivery.is_over()) {
            tolerated(
                field
                    .client(input.rover)
                    .advance(&mut input.delivery, Duration::ZERO),
            );
        }
        for order in self.orders.iter_mut().filter(|it| it.status.is_open()) {
            let report = field
                .client(order.from)
                .wait_for_order(order.id, Duration::ZERO);
            order.status = tolerated(report).map_or(order.status, |it| it.status);
        }
    }

    /// The inputs and orders whose fates are open.
    pub fn waiting(&self) -> Vec<String> {
        let inputs = self.inputs.iter().filter(|it| !it.delivery.is_over());
        let orders = self.orders.iter().filter(|it| it.status.is_open());
        let inputs = inputs.map(|it| format!("{it:?}"));
        inputs.chain(orders.map(|it| format!("{it:?}"))).collect()
    }
}

/// A rover may be down, have a full disk, or be shut out until it hears of a later epoch.
fn tolerated<T>(answer: Result<T, Error>) -> Option<T> {
    let is_shut_out = |error: &Error| matches!(error, Error::Refused(it) if it.error == "shut-out");
    let check = |error: &Error| assert!(error.is_temporary() || is_shut_out(error), "{error}");
    answer.inspect_err(check).ok()
}
