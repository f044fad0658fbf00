//! Orders through lost stores and lost logs.

use super::*;

impl Fleet {
    fn withdraw(&mut self, id: OrderId) {
        self.0[X].call(|node, _| node.withdraw(id));
    }

    fn order_fate(&self, id: OrderId) -> Option<OrderFate> {
        self.0[X].node.order_fate(id)
    }

    /// The texts in the results that `rover` holds, as its inbox sorts them.
    fn inbox(&self, rover: StationId) -> Vec<String> {
        let Host { node, store, .. } = &self.0[rover];
        let committed = |run| node.outcome(run, store).unwrap()?.decision;
        let known = |run| committed(run).or(node.learned(run, store).unwrap());
        let results = (0..self.next_run()).filter_map(known);
        let mut orders =
            Vec::from_iter(results.flat_map(|it| it.result["orders"].as_array().unwrap().clone()));
        orders.sort_by_key(|it| ["given", "place"].map(|key| it[key].as_u64()));
        Vec::from_iter(orders.iter().map(|it| it["text"].as_str().unwrap().into()))
    }
}

fn resent(text: &str, given: Run) -> Order {
    Order {
        given: Some(given),
        ..order(text)
    }
}

#[test]
fn a_withdrawal_is_confirmed_only_by_a_commit() {
    let mut fleet = Fleet::new();
    let id = fleet.order();
    fleet.withdraw(id);
    fleet.miss_a_run();
    fleet.wipe(Kept);
    assert_eq!(fleet.order_fate(id), Some(OrderFate::Withdrawing));
    fleet.play(3);
    assert_eq!(fleet.order_fate(id), Some(OrderFate::Withdrawn));
    assert!(fleet.inbox(WITNESS).is_empty());
}

#[test]
fn a_withdrawn_order_stays_so_after_a_lost_log() {
    // Many later withdrawals push it out of the snapshot.
    for (later, told) in [(0, OrderFate::Withdrawn), (20, OrderFate::Unknown)] {
        for (runs_before_resend, is_replaced) in [(0, false), (3, false), (0, true), (3, true)] {
            let mut fleet = Fleet::new();
            let given = fleet.next_run();
            let id = fleet.order();
            fleet.withdraw(id);
            fleet.play(1);
            assert_eq!(fleet.order_fate(id), Some(OrderFate::Withdrawn));
            for it in (0..later).map(|nth| order(&nth.to_string())) {
                fleet.0.order(WITNESS, it.clone()).unwrap();
                fleet.0[WITNESS].call(|node, _| node.withdraw(it.id));
            }
            fleet.play(3);
            match is_replaced {
                true => _ = fleet.swap_hardware(),
                false => fleet.wipe(Lost),
            }
            (0..runs_before_resend).for_each(|_| _ = fleet.play(1));
            fleet.0.order(X, resent("go", given)).unwrap();
            fleet.0.order(X, order("new")).unwrap();
            fleet.play(5);
            assert_eq!(fleet.order_fate(id), Some(told));
            assert_eq!(fleet.inbox(WITNESS), ["new"]);
        }
    }
}

#[test]
fn a_withdrawn_order_does_not_come_back_with_a_backup() {
    // With no run between, only the log has the withdrawal.
    for (own_entry, has_runs) in [(Kept, true), (Lost, true), (Kept, false)] {
        let mut fleet = Fleet::new();
        let id = fleet.order();
        let backup = fleet.0[X].store.clone();
        fleet.withdraw(id);
        has_runs.then(|| fleet.play(2));
        fleet.put_back(X, &backup, own_entry);
        fleet.play(4);
        assert_eq!(fleet.order_fate(id), Some(OrderFate::Withdrawn));
        assert!(fleet.inbox(WITNESS).is_empty());
    }
}

/// The log of 0.14.0 kept 15 bits of an order, so about six of these passed for the withdrawn one.
#[test]
fn no_other_text_passes_for_a_withdrawn_one_after_a_lost_store() {
    let mut fleet = Fleet::new();
    let id = fleet.order();
    fleet.withdraw(id);
    fleet.play(1);
    fleet.wipe(Kept);
    fleet.play(2);
    for text in (0..200_000).map(|nth| nth.to_string()) {
        let other = Order { id, ..order(&text) };
        let answer = fleet.0[X].node.order(other);
        assert_eq!(answer, Err(OrderRefusal::KeyReused), "{text}");
    }
    fleet.0.order(X, order("go")).unwrap();
    assert_eq!(fleet.order_fate(id), Some(OrderFate::Withdrawn));
}

#[test]
fn an_order_that_is_lost_in_mid_run_stays_before_a_later_one() {
    for (has_backup, starts) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let mut fleet = Fleet::new();
        let backup = has_backup.then(|| fleet.0[X].store.clone());
        fleet.0.step(&mut ());
        let given = fleet.next_run();
        let id = fleet.order();
        // Nothing else tells an order that a backup lacks from one that never came.
        let place = fleet.0[X].node.order_place(id).filter(|_| has_backup);
        fleet.put_back(X, &backup.unwrap_or_default(), Lost);
        fleet.play(1);
        (1..starts).for_each(|_| fleet.0.restart(X).unwrap());
        let again = Order {
            place,
            ..resent("go", given)
        };
        for it in [order("stay"), again] {
            fleet.0.order(X, it).unwrap();
        }
        fleet.play(4);
        assert_eq!(fleet.inbox(WITNESS), ["go", "stay"]);
    }
}

#[test]
fn so_do_orders_that_came_after_a_restart_of_the_same_period() {
    for has_backup in [false, true] {
        let mut fleet = Fleet::new();
        let backup = has_backup.then(|| fleet.0[X].store.clone());
        fleet.0.restart(X).unwrap();
        let given = fleet.next_run();
        let [go, wait] = ["go", "wait"].map(|text| {
            fleet.0.order(X, order(text)).unwrap();
            Order {
                place: fleet.0[X].node.order_place(OrderId::of_key(text)),
                ..resent(text, given)
            }
        });
        fleet.put_back(X, &backup.unwrap_or_default(), Lost);
        for it in [order("stay"), wait, go] {
            fleet.0.order(X, it).unwrap();
        }
        fleet.play(4);
        assert_eq!(fleet.inbox(WITNESS), ["go", "wait", "stay"]);
    }
}

#[test]
fn an_order_that_only_its_client_has_dated_stays_after_an_earlier_one_through_a_restart() {
    let mut fleet = Fleet::new();
    fleet.0.restart(X).unwrap();
    let given = fleet.next_run();
    for it in [order("go"), resent("stay", given)] {
        fleet.0.order(X, it).unwrap();
    }
    fleet.play(3);
    assert_eq!(fleet.inbox(WITNESS), ["go", "stay"]);
}

#[test]
fn a_delivered_order_to_all_reaches_a_straggler_though_every_store_that_had_it_is_put_back() {
    deliver_and_put_back_the_stores(Kept);
}

#[test]
#[should_panic(expected = "rover 0 lacks it")]
fn known_issue_a_delivered_order_to_all_outlives_its_sender_s_log_too() {
    deliver_and_put_back_the_stores(Lost);
}

fn deliver_and_put_back_the_stores(senders_log: OwnEntry) {
    const AWAY: StationId = 5;
    let mut fleet = Fleet::new();
    let backups = Vec::from_iter((0..AWAY).map(|id| fleet.0[id].store.clone()));
    fleet.0.crash(AWAY);
    let flood = Order {
        to: None,
        ..order("flood")
    };
    fleet.0.order(X, flood.clone()).unwrap();
    fleet.play(5);
    let (run, unconfirmed) = (1, 1);
    let told = fleet.order_fate(flood.id);
    assert_eq!(told, Some(OrderFate::Delivered { run, unconfirmed }));
    (0..AWAY).for_each(|id| fleet.put_back(id, &backups[usize::from(id)], Kept));
    fleet.put_back(X, &backups[usize::from(X)], senders_log);
    fleet.0.restart(AWAY).unwrap();
    (0..12).for_each(|_| _ = fleet.0.play_run(&mut ()));
    for id in ROVERS {
        assert_eq!(fleet.inbox(id), ["flood"], "rover {id} lacks it");
    }
}

fn urgent(text: &str) -> Order {
    Order {
        is_urgent: true,
        ..order(text)
    }
}

#[test]
fn an_open_order_outlasts_a_lost_or_restored_store() {
    for has_backup in [false, true] {
        let mut fleet = Fleet::new();
        let backup = has_backup.then(|| fleet.0[X].store.clone());
        fleet.play(1);
        fleet.order();
        fleet.put_back(X, &backup.unwrap_or_default(), Kept);
        fleet.play(4);
        assert_eq!(fleet.inbox(WITNESS), ["go"]);
    }
}

#[test]
fn a_key_that_comes_again_with_another_urgency_is_refused_while_open_and_after() {
    for [first, second] in [[order("go"), urgent("go")], [urgent("go"), order("go")]] {
        let mut fleet = Fleet::new();
        fleet.0.order(X, first.clone()).unwrap();
        for _ in 0..4 {
            assert_eq!(
                fleet.0.order(X, second.clone()),
                Err(OrderRefusal::KeyReused)
            );
            fleet.0.order(X, first.clone()).unwrap();
            fleet.play(1);
        }
        assert_eq!(fleet.inbox(WITNESS), ["go"]);
    }
}

#[test]
fn no_receipt_or_withdrawal_of_earlier_hardware_stops_an_urgent_order_with_the_same_key() {
    for is_withdrawn in [false, true] {
        let mut fleet = Fleet::new();
        fleet.0.order(X, urgent("help")).unwrap();
        is_withdrawn.then(|| fleet.withdraw(order("help").id));
        fleet.play(2);
        let before = fleet.inbox(WITNESS).len();
        fleet.swap_hardware();
        fleet.0.order(X, urgent("help")).unwrap();
        fleet.play(5);
        assert_eq!(fleet.inbox(WITNESS).len(), before + 1);
    }
}

#[test]
fn an_undated_copy_of_an_order_whose_withdrawal_is_forgotten_is_never_carried() {
    for runs_before_copy in [0, 3] {
        let mut fleet = Fleet::new();
        for it in ["go".to_owned()]
            .into_iter()
            .chain((0..20).map(|it| it.to_string()))
        {
            fleet.0.order(X, order(&it)).unwrap();
            fleet.withdraw(order(&it).id);
            fleet.play(1);
        }
        fleet.wipe(Lost);
        (0..runs_before_copy).for_each(|_| _ = fleet.play(1));
        let mut answer = Ok(());
        fleet.0[X].call(|node, _| {
            answer = node.order_as(order("go"), quiet_mesh_core::Sending::MayBeRepeat)
        });
        assert_eq!(
            answer.err(),
            (runs_before_copy > 0).then_some(OrderRefusal::Undated)
        );
        fleet.0.order(X, order("new")).unwrap();
        fleet.play(5);
        assert_eq!(fleet.inbox(WITNESS), ["new"]);
    }
}

#[test]
fn many_orders_of_one_period_keep_their_ranks_and_their_withdrawals_their_force() {
    let mut fleet = Fleet::new();
    fleet.0.restart(X).unwrap();
    let orders = Vec::from_iter((0..1_200).map(|it| order(&it.to_string())));
    for it in &orders {
        fleet.0.order(X, it.clone()).unwrap();
        fleet.withdraw(it.id);
    }
    let places = orders
        .iter()
        .map(|it| fleet.0[X].node.order_place(it.id).unwrap());
    assert!(places.is_sorted_by(|a, b| a < b));
    let last = orders[orders.len() - 1].id;
    let has_ended = |_| {
        fleet.play(1);
        fleet.order_fate(last) == Some(OrderFate::Withdrawn)
    };
    assert!((0..orders.len()).any(has_ended));
    for it in orders {
        fleet.0.order(X, it.clone()).unwrap();
        assert_eq!(fleet.order_fate(it.id), Some(OrderFate::Withdrawn));
    }
}
