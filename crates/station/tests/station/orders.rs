//! Orders through the client, across a restart and a lost disk.

use std::sync::Arc;
use std::time::Duration;

use quiet_mesh_client::{NewOrder, OrderStatus};
use quiet_mesh_station::Roster;

use crate::disk::{Faults, volume};
use crate::fixture::*;

pub fn with_orders(mut roster: Roster) -> Roster {
    roster.algorithms.push("orders".into());
    roster
}

/// Has station 0 take `order`, unless it has it.
fn attend(site: &Site, order: &mut NewOrder) {
    site.client(0).advance_order(order, Duration::ZERO).unwrap();
}

#[test]
fn an_order_outlives_a_restart_reaches_a_rover_that_was_down_and_is_sent_again_after_a_wipe() {
    let mut site = Site::start(&with_orders(rovers(7)));
    let order = NewOrder::new("\"go\"\nto site 4 → é", Some(1));
    let id = site.client(0).order(&order).unwrap().id;
    site.stop(0);
    site.stop(1);
    site.play_through(0);
    site.start_stations([0]);
    site.play_through(1);
    assert_eq!(site.order_status(0, id), OrderStatus::Carried { run: 1 });
    site.start_stations([1]);
    site.play_through(5);
    assert!(matches!(
        site.order_status(0, id),
        OrderStatus::Delivered { .. }
    ));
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
    site.folder(0).wipe().unwrap();
    site.start_stations([0]);
    assert_eq!(site.order_status(0, id), OrderStatus::NoRecord);
    site.play_through(6);
    let report = site.client(0).deliver_order(&order, Duration::ZERO);
    assert_eq!(report.unwrap().status, OrderStatus::Waiting);
    site.play_through(8);
    let (run, unconfirmed) = (7, 0);
    assert_eq!(
        site.order_status(0, id),
        OrderStatus::Delivered { run, unconfirmed }
    );
    assert_eq!(site.client(2).inbox(0).unwrap().len(), 1);
}

#[test]
fn an_urgent_order_shows_once_in_an_inbox_from_the_first_run_that_aborts() {
    let mut site = Site::start(&with_orders(rovers(7)));
    let urgent = |text: &str| NewOrder {
        urgent: true,
        ..NewOrder::new(text, None)
    };
    let error = site.client(0).order(&urgent(&"é".repeat(101))).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("202 bytes, but an urgent order may have 200")
    );
    (2..7).for_each(|id| site.stop(id));
    let id = site.client(0).order(&urgent("flood")).unwrap().id;
    site.play_through(1);
    let report = site.client(0).wait_for_order(id, Duration::ZERO).unwrap();
    assert_eq!(
        (report.status, report.heard),
        (OrderStatus::Waiting, Some(1))
    );
    site.stop(1);
    site.start_stations(1..7);
    site.play_through(4);
    assert!(matches!(
        site.order_status(0, id),
        OrderStatus::Delivered { .. }
    ));
    let inbox = site.client(1).inbox(0).unwrap();
    assert_eq!(
        Vec::from_iter(inbox.iter().map(|it| (it.run, it.urgent))),
        [(0, true)]
    );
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
    assert_eq!(report.status, OrderStatus::Withdrawing);
    let expired = send(&site, order("expired", Some(0))).unwrap().id;
    send(&site, order("kept", Some(3))).unwrap();
    site.stop(0);
    site.play_through(0);
    site.start_stations([0]);
    assert_eq!(problem(send(&site, order("late", Some(0)))), "too-late");
    site.play_through(4);
    let fates = [withdrawn, expired].map(|id| site.order_status(0, id));
    assert_eq!(fates, [OrderStatus::Withdrawn, OrderStatus::Expired]);
    let inbox = site.client(1).inbox(0).unwrap();
    let inbox = Vec::from_iter(inbox.iter().map(|it| (&*it.text, it.expired)));
    assert_eq!(inbox, [("kept", true)]);
}

#[test]
fn an_inbox_is_in_the_order_of_giving_through_a_wipe_and_admits_that_it_has_no_clock() {
    let mut site = Site::start(&with_orders(rovers(7)));
    let mut older = NewOrder::new("go north", Some(1));
    attend(&site, &mut older);
    site.stop(0);
    site.play_through(0);
    site.order(2, "come back", Some(1));
    site.play_through(1);
    std::fs::remove_file(site.folder(0).store()).unwrap();
    site.start_stations([0]);
    attend(&site, &mut older);
    site.play_through(4);
    let inbox = |site: &Site| site.client(1).inbox(0).unwrap();
    let orders = Vec::from_iter(inbox(&site).into_iter().map(|it| (it.text, it.age)));
    assert_eq!(
        orders,
        [(older.text, Some(5)), ("come back".into(), Some(4))]
    );

    wait_until(|| !inbox(&site)[0].stale);
    site.air = None;
    site.start_stations([1]);
    assert!(inbox(&site)[0].stale);
}

#[test]
fn an_inbox_has_a_rovers_orders_of_one_period_as_they_were_given_however_they_are_sent_again() {
    let mut site = Site::start(&with_orders(rovers(7)));
    let mut orders = ["go", "stop", "return"].map(|text| NewOrder::new(text, Some(1)));
    let mut send = |site: &Site, at: usize| attend(site, &mut orders[at]);
    (0..2).for_each(|at| send(&site, at));
    site.lose_store(0);
    send(&site, 2);
    site.play_through(1);
    [1, 0].into_iter().for_each(|at| send(&site, at));
    site.play_through(3);
    let inbox = site.client(1).inbox(0).unwrap().into_iter();
    assert_eq!(
        Vec::from_iter(inbox.map(|it| it.text)),
        ["go", "stop", "return"]
    );
}

/// A fleet whose station 0 has a faulty disk, and an order for it to send.
fn with_an_unkeyed_order() -> (Site, Arc<Faults>, NewOrder) {
    let mut site = Site::start(&with_orders(rovers(4)));
    let faults = Arc::<Faults>::default();
    site.start_on(0, volume(&site, &faults));
    let order = NewOrder {
        key: None,
        ..NewOrder::new("go", Some(1))
    };
    (site, faults, order)
}

#[test]
fn an_order_with_no_key_that_was_not_saved_in_time_is_never_carried() {
    let (mut site, faults, order) = with_an_unkeyed_order();
    let stall = faults.gate.write();
    assert_eq!(problem(site.client(0).order(&order)), "not-saved");
    drop(stall);
    site.client(0).order(&order).unwrap();
    site.play_through(3);
    assert_eq!(site.client(1).inbox(0).unwrap().len(), 1);
}

#[test]
fn an_order_with_no_key_stays_refused_though_its_station_dies_after_one_more_write() {
    let (mut site, faults, order) = with_an_unkeyed_order();
    *faults.writes_left.lock().unwrap() = Some(1);
    let stall = faults.gate.write();
    assert_eq!(problem(site.client(0).order(&order)), "not-saved");
    drop(stall);
    site.start_stations([0]);
    site.play_through(3);
    assert!(site.client(1).inbox(0).unwrap().is_empty());
}

fn texts(site: &Site, id: u16) -> Vec<String> {
    Vec::from_iter(
        site.client(id)
            .inbox(0)
            .unwrap()
            .into_iter()
            .map(|it| it.text),
    )
}

#[test]
fn no_withdrawn_order_comes_back_after_a_lost_store_however_many_there_were() {
    let mut site = Site::start(&with_orders(rovers(4)));
    let mut orders = Vec::from_iter((0..70).map(|_| NewOrder::new("ford", Some(1))));
    for order in &mut orders {
        let id = site
            .client(0)
            .advance_order(order, Duration::ZERO)
            .unwrap()
            .id;
        site.client(0).withdraw(id).unwrap();
    }
    orders.push(NewOrder::new("kept", Some(1)));
    attend(&site, &mut orders[70]);
    site.lose_store(0);
    let statuses = Vec::from_iter(
        orders
            .iter()
            .map(|it| site.client(0).order(it).unwrap().status),
    );
    assert_eq!(statuses[..70], [OrderStatus::Withdrawing; 70]);
    site.play_through(5);
    let last = site.client(0).order(&orders[69]).unwrap();
    assert_eq!(last.status, OrderStatus::Withdrawn);
    assert_eq!(texts(&site, 1), ["kept"]);
}

#[test]
fn a_copied_folder_offers_only_the_orders_that_it_has_taken_itself() {
    let mut site = Site::start(&with_orders(rovers(4)));
    let withdrawn = site.order(0, "rim", Some(1));
    site.stop(0);
    copy_folder(site.folder(0).path(), &site.path("copy"));
    site.start_stations([0]);
    site.client(0).withdraw(withdrawn).unwrap();
    site.stop(0);
    std::fs::remove_dir_all(site.folder(0).path()).unwrap();
    std::fs::rename(site.path("copy"), site.folder(0).path()).unwrap();
    site.start_stations([0]);
    site.order(0, "camp", Some(1));
    site.start_stations([0]);
    site.play_through(3);
    assert_eq!(texts(&site, 1), ["camp"]);
    assert_eq!(site.order_status(0, withdrawn), OrderStatus::Unknown);
    let alarms = site.client(0).status().unwrap().alarms;
    assert!(
        alarms
            .iter()
            .any(|it| it.contains("given up 1 of the orders"))
    );
}

#[test]
fn an_urgent_order_outlasts_a_new_card_and_the_loss_of_either_file() {
    let new_card = |site: &Site| {
        copy_folder(site.folder(0).path(), &site.path("card"));
        std::fs::remove_dir_all(site.folder(0).path()).unwrap();
        std::fs::rename(site.path("card"), site.folder(0).path()).unwrap();
    };
    let lose_store = |site: &Site| std::fs::remove_dir_all(site.file(0, "state")).unwrap();
    let lose_log = |site: &Site| std::fs::remove_file(site.file(0, "identity/own-entry")).unwrap();
    for fault in [new_card, lose_store, lose_log] {
        let mut site = Site::start(&with_orders(rovers(4)));
        site.play_through(0);
        let help = NewOrder {
            urgent: true,
            ..NewOrder::new("help", None)
        };
        site.client(0).order(&help).unwrap();
        site.stop(0);
        fault(&site);
        site.start_stations([0]);
        site.play_through(4);
        assert_eq!(texts(&site, 1), ["help"]);
    }
}

#[test]
fn a_moved_folder_offers_its_open_orders_unless_a_run_has_withdrawn_them() {
    for has_original_run_on in [false, true] {
        let mut site = Site::start(&with_orders(rovers(4)));
        site.play_through(0);
        let order = site.client(0).order(&NewOrder::new("rim", Some(1)));
        let id = order.unwrap().id;
        site.stop(0);
        copy_folder(site.folder(0).path(), &site.path("copy"));
        if has_original_run_on {
            site.start_stations([0]);
            site.client(0).withdraw(id).unwrap();
            site.play_through(2);
            assert_eq!(site.order_status(0, id), OrderStatus::Withdrawn);
            site.stop(0);
        }
        std::fs::remove_dir_all(site.folder(0).path()).unwrap();
        std::os::unix::fs::symlink(site.path("copy"), site.folder(0).path()).unwrap();
        site.start_stations([0]);
        site.play_through(7);
        let status = site.order_status(0, id);
        if has_original_run_on {
            assert_eq!((status, texts(&site, 1).len()), (OrderStatus::Withdrawn, 0));
        } else {
            assert!(
                matches!(status, OrderStatus::Delivered { .. }),
                "{status:?}"
            );
            assert_eq!(texts(&site, 1), ["rim"]);
        }
    }
}

#[test]
fn an_order_that_is_sent_again_stays_before_a_later_one() {
    for loses_log in [true, false] {
        let mut site = Site::start(&with_orders(rovers(4)));
        let mut older = NewOrder::new("north", Some(1));
        site.play_through(1);
        attend(&site, &mut older);
        if loses_log {
            site.stop(0);
            site.folder(0).wipe().unwrap();
            site.start_stations([0]);
        } else {
            site.lose_store(0);
            site.play_through(2);
            older.given = None;
        }
        site.order(0, "return", Some(1));
        attend(&site, &mut older);
        site.play_through(6);
        assert_eq!(texts(&site, 1), ["north", "return"]);
    }
}

#[test]
fn an_inbox_has_the_orders_that_wait_for_a_full_disk() {
    let (mut site, faults, _) = with_an_unkeyed_order();
    site.play_through(0);
    *faults.writes_left.lock().unwrap() = Some(0);
    site.order(1, "leave", None);
    site.play_through(4);
    assert_eq!(texts(&site, 0), ["leave"]);
    let mut events = site.client(0).run_events("0").unwrap();
    (0..5).for_each(|run| assert_eq!(events.next(LONG).unwrap().unwrap().run, run));
}

#[test]
fn an_order_or_a_withdrawal_is_confirmed_only_once_both_copies_of_the_log_have_it() {
    let mut site = Site::start(&with_orders(rovers(4)));
    let order = site.client(0).order(&NewOrder::new("ford", Some(1)));
    let (id, log) = (order.unwrap().id, site.file(0, "identity/own-entry"));
    site.stop(0);
    std::fs::remove_file(&log).unwrap();
    std::fs::create_dir_all(log.join("in the way")).unwrap();
    site.start_stations([0]);
    assert_eq!(problem(site.client(0).withdraw(id)), "not-saved");
    let plain = NewOrder::new("rim", Some(1));
    let help = NewOrder {
        urgent: true,
        ..NewOrder::new("help", Some(1))
    };
    assert_eq!(
        [&plain, &help].map(|it| problem(site.client(0).order(it))),
        ["not-saved"; 2]
    );
    site.play_through(3);
    assert_eq!(texts(&site, 1), ["help"]);
    std::fs::remove_dir_all(log).unwrap();
    wait_until(|| site.client(0).withdraw(id).is_ok() && site.client(0).order(&plain).is_ok());
}

#[test]
fn the_delivery_of_an_order_that_was_withdrawn_ends_after_a_lost_log() {
    let mut site = Site::start(&with_orders(rovers(3)));
    let client = site.client(0).with_notes(Some(site.path("notes")));
    let mut order = NewOrder::new("ford", None);
    client
        .withdraw(client.offer_order(&mut order).unwrap().id)
        .unwrap();
    site.stop(0);
    std::fs::remove_dir_all(site.file(0, "state")).unwrap();
    std::fs::remove_file(site.file(0, "identity/own-entry")).unwrap();
    site.start_stations([0]);
    let report = client.deliver_order(&order, Duration::ZERO);
    assert_eq!(report.unwrap().status, OrderStatus::Withdrawing);
    site.play_through(3);
    let report = client.deliver_order(&order, Duration::ZERO);
    assert_eq!(report.unwrap().status, OrderStatus::Withdrawn);
    assert!(texts(&site, 1).is_empty());
}

#[test]
fn an_urgent_order_with_a_noted_key_is_new_to_a_rover_that_has_forgotten_it() {
    let mut site = Site::start(&with_orders(rovers(4)));
    let help = NewOrder {
        urgent: true,
        ..NewOrder::new("help", None)
    };
    for last_run in [2, 7] {
        let client = site.client(0).with_notes(Some(site.path("notes")));
        client.offer_order(&mut help.clone()).unwrap();
        site.play_through(last_run);
        site.stop(0);
        site.folder(0).wipe().unwrap();
        site.start_stations([0]);
    }
    assert_eq!(texts(&site, 1), ["help", "help"]);
}
