//! Orders through the client, across a restart and a lost disk.

use std::time::Duration;

use quiet_mesh_client::{NewOrder, OrderId, OrderStatus, StationId};
use quiet_mesh_station::Roster;

use crate::fixture::*;

pub fn with_orders(mut roster: Roster) -> Roster {
    roster.algorithms.push("orders".into());
    roster
}

fn status_at(site: &Site, station: StationId, id: OrderId) -> OrderStatus {
    let report = site.client(station).wait_for_order(id, Duration::ZERO);
    report.unwrap().status
}

#[test]
fn an_order_outlives_a_restart_reaches_a_rover_that_was_down_and_is_sent_again_after_a_wipe() {
    let mut site = Site::start(&with_orders(rovers(7)));
    let order = NewOrder::new("\"go\"\nto site 4 → é", Some(1));
    let id = site.client(0).order(&order).unwrap().id;
    site.stop(0);
    site.stop(1);
    site.start_stations([0]);
    site.play_through(1);
    let status = |site: &Site, id| status_at(site, 0, id);
    assert_eq!(status(&site, id), OrderStatus::Carried { run: 1 });
    site.start_stations([1]);
    site.play_through(5);
    assert!(matches!(status(&site, id), OrderStatus::Delivered { .. }));
    let inbox = site.client(1).inbox(0).unwrap();
    let inbox: Vec<_> = inbox
        .into_iter()
        .map(|it| (it.run, it.age, it.text))
        .collect();
    assert_eq!(inbox, [(1, Some(6), order.text)]);
    assert!(site.client(2).inbox(0).unwrap().is_empty());

    let order = NewOrder::new("return", None);
    let id = site.client(0).order(&order).unwrap().id;
    site.stop(0);
    std::fs::remove_dir_all(site.path("fleet/station-0/state")).unwrap();
    site.start_stations([0]);
    assert_eq!(status(&site, id), OrderStatus::NoRecord);
    site.play_through(6);
    let report = site.client(0).deliver_order(&order, Duration::ZERO);
    assert_eq!(report.unwrap().status, OrderStatus::Waiting);
    site.play_through(8);
    let (run, unconfirmed) = (7, 0);
    assert_eq!(
        status(&site, id),
        OrderStatus::Delivered { run, unconfirmed }
    );
    assert_eq!(site.client(2).inbox(0).unwrap().len(), 1);
}

#[test]
fn an_order_that_is_withdrawn_or_past_its_last_run_never_arrives() {
    let mut site = Site::start(&with_orders(rovers(7)));
    let order = |text, last_run| NewOrder {
        last_run,
        ..NewOrder::new(text, Some(1))
    };
    let send = |site: &Site, order| site.client(0).order(&order);
    let withdrawn = send(&site, order("withdrawn", None)).unwrap().id;
    let report = site.client(0).withdraw(withdrawn).unwrap();
    assert_eq!(report.status, OrderStatus::Withdrawn);
    let expired = send(&site, order("expired", Some(0))).unwrap().id;
    send(&site, order("kept", Some(3))).unwrap();
    site.stop(0);
    site.play_through(0);
    site.start_stations([0]);
    assert_eq!(problem(send(&site, order("late", Some(0)))), "too-late");
    site.play_through(4);
    let fates = [withdrawn, expired].map(|id| status_at(&site, 0, id));
    assert_eq!(fates, [OrderStatus::Withdrawn, OrderStatus::Expired]);
    let inbox = site.client(1).inbox(0).unwrap();
    let inbox = Vec::from_iter(inbox.iter().map(|it| (&*it.text, it.expired)));
    assert_eq!(inbox, [("kept", true)]);
}
