//! The orders that are sent from the console. Each is a request like one from the broker, so it outlasts the
//! gateway and the rover's disk.

use std::collections::HashSet;

use anyhow::Result;
use quiet_mesh_client::{OrderId, Timestamp};
use quiet_mesh_core::Receipt;
use serde_json::Value;

use super::findings::Order;
use crate::clock::Reading;
use crate::intake::{Batch, Origin};
use crate::request::{Body, Kind, Request};
use crate::{Gateway, archive};

/// The name in the store of the keys that the console lists, each with its time, newest first.
const SENT: &str = "console-orders";
/// It lists so many, and any earlier one that is still open.
const LISTED: usize = 20;

type Sent = Vec<(String, Timestamp)>;

/// Takes a `message` as the topic `order` does. Returns its first answer, once it is on the disk.
pub(crate) fn send(gateway: &Gateway, message: &[u8]) -> Result<Value> {
    let _turn = gateway.ordering.lock().expect("a panic ends the gateway");
    gateway.ask_the_time()?;
    let (fleet, station) = gateway.rover()?.unwrap_or_default();
    let now = gateway.dates().latest().map(Receipt::since);
    // The order's age counts from now, also if the station has been off since the gateway started.
    let last = archive::read(
        &gateway.store,
        archive::end(&gateway.store)?.0.saturating_sub(1),
        1,
    )?;
    let reading = (*gateway.reading()).or(last.first().and_then(Reading::at_start_of));
    let mut batch = Batch::new(fleet, now.unwrap_or_default(), reading);
    let (requests, keys) = (&gateway.requests, &gateway.keys);
    batch.add((Kind::Order, message), Origin::default(), requests, keys)?;
    if let Some(request) = batch.new.first() {
        if let Body::Order(order) = &request.body
            && order.urgent
        {
            let own = (station, OrderId::of_key(&request.key), order.text.clone());
            gateway.view().inbox.expect_own(own, &gateway.store)?;
        }
        let mut sent: Sent = gateway.store.get(SENT)?.unwrap_or_default();
        sent.retain(|it| it.0 != request.key);
        sent.insert(0, (request.key.clone(), Timestamp::now()));
        let open = requests.lock();
        let open_keys = open
            .values()
            .filter(|it| it.kind == Kind::Order && !it.is_over);
        let open_keys = HashSet::<_>::from_iter(open_keys.map(|it| &it.key));
        let mut earlier = sent.split_off(sent.len().min(LISTED));
        earlier.retain(|it| open_keys.contains(&it.0));
        drop(open);
        sent.extend(earlier);
        gateway.store.set(SENT, &sent)?;
        batch.answers.push(request.answer());
    }
    requests.take(batch.new)?;
    let answer = batch.answers.remove(0).within(usize::MAX);
    Ok(serde_json::from_str(&answer)?)
}

pub(crate) fn list(gateway: &Gateway) -> Result<Vec<Order>> {
    let mut orders = Vec::new();
    for (key, sent_at) in gateway.store.get::<Sent>(SENT)?.unwrap_or_default() {
        let Some(Request {
            body: Body::Order(order),
            news,
            ..
        }) = gateway.requests.find(Kind::Order, &key)?
        else {
            continue;
        };
        let unconfirmed = news["unconfirmed"].as_u64().filter(|&it| it > 0);
        let detail = unconfirmed.map(|it| format!("{it} of the rovers did not confirm it"));
        orders.push(Order {
            key,
            sent_at,
            to: order.to,
            text: order.text,
            urgent: order.urgent,
            fate: news["fate"].as_str().unwrap_or_default().to_owned(),
            carried: (news["run"].as_u64()).map(|it| gateway.view().summary.timeline.moment(it)),
            detail: news["message"].as_str().map(str::to_owned).or(detail),
        });
    }
    Ok(orders)
}
