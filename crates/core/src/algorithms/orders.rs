//! Reserves a run's room for orders, and puts those that it carries into the result.

use alloc::borrow::ToOwned;
use alloc::string::String;
use alloc::vec::Vec;

use serde_json::{Value, json};

use super::{Needs, RunContext};
use crate::{Algorithm, Field, FieldKind, Member};

pub(super) const FORM: &str = "orders[:BYTES]";

/// The key of the orders in a result, whatever the room.
pub(crate) const ORDERS: &str = "orders";

/// The field in which a station bids for the room.
pub(crate) const BID_FIELD: &str = "order_bid";

/// Every rover may bid at once, so a bid is short.
pub(crate) const BID_BITS: u32 = 16;

const DEFAULT_BYTES: u16 = 512;

/// The most room that a fleet can reserve for orders in a run.
pub(crate) const MAX_ORDER_BYTES: u16 = 1024;

pub(super) struct Orders {
    name: String,
    bytes: u16,
}

impl Orders {
    /// None if `name` is not of this [`FORM`], and the reason if it is so wrongly.
    pub fn parse(name: &str) -> Option<Result<Self, String>> {
        let bytes = super::parameter(name, ORDERS, DEFAULT_BYTES, 1..=MAX_ORDER_BYTES)?;
        let name = name.to_owned();
        Some(bytes.map(|bytes| Orders { name, bytes }))
    }
}

impl Algorithm for Orders {
    fn name(&self) -> String {
        self.name.clone()
    }

    fn fields(&self) -> Vec<Field> {
        vec![Field::new(BID_FIELD, FieldKind::Memo, BID_BITS)]
    }

    fn evaluate(&self, _: &[Member<'_>]) -> Value {
        json!([])
    }

    /// A proposal holds no bid.
    fn input_bits(&self) -> usize {
        0
    }

    fn needs(&self) -> Needs {
        Needs {
            order_bytes: self.bytes.into(),
            ..Needs::default()
        }
    }

    fn evaluate_in(&self, _: &[Member<'_>], context: &mut RunContext) -> Value {
        context.orders.take()
    }
}
