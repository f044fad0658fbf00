//! Orders for rovers that come and go.

use quiet_mesh_core::{Order, OrderFate, Run};
use quiet_mesh_sim::Sim;

use crate::fenced_orders::camp;
use crate::fleets::*;

fn send(sim: &mut Sim, runs: Option<Run>) -> Run {
    let first = sim.time().next_run();
    let sent = Order {
        last_run: runs.map(|it| first + it - 1),
        ..order("a", Some(7), 14)
    };
    sim.order(0, sent).unwrap();
    first
}

fn stay_away(sim: &mut Sim, runs: Run) {
    (0..runs).for_each(|_| _ = play_without(sim, 7..8));
}

#[test]
fn an_order_reaches_a_rover_that_is_there_for_one_run_at_a_time() {
    for (away, has_last_run) in [(1, false), (5, false), (1, true), (5, true)] {
        for mut sim in [camp(), fleet(8, ALL)] {
            play(&mut sim);
            send(&mut sim, has_last_run.then_some(away + 1));
            for _ in 0..3 {
                assert_ne!(fate(&sim, 0, "a"), Some(OrderFate::Expired));
                stay_away(&mut sim, away);
                play(&mut sim);
            }
            let told = fate(&sim, 0, "a");
            assert!(
                matches!(told, Some(OrderFate::Delivered { .. })),
                "{told:?}"
            );
        }
    }
}

#[test]
fn a_late_receipt_waits_for_a_sender_that_is_away_in_turn() {
    for mut sim in [camp(), fleet(8, ALL)] {
        let run = send(&mut sim, Some(1));
        play(&mut sim);
        stay_away(&mut sim, 4);
        assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Carried(run)));
        (0..3).for_each(|_| _ = play_without(&mut sim, 0..1));
        play(&mut sim);
        assert_eq!(fate(&sim, 0, "a"), delivered(run, 0));
    }
}

#[test]
fn an_order_whose_addressee_dies_in_its_run_ends_all_the_same() {
    let mut sim = fleet(8, ALL);
    send(&mut sim, Some(1));
    play(&mut sim);
    stay_away(&mut sim, 33);
    assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Expired));
}

#[test]
fn an_order_that_is_repeated_for_an_absent_rover_takes_no_room_from_another() {
    for mut sim in [camp(), fleet(8, ALL)] {
        play(&mut sim);
        let long = Order {
            last_run: Some(99),
            ..order("long", Some(7), 512)
        };
        sim.order(0, long).unwrap();
        stay_away(&mut sim, 2);
        for nth in 0..12 {
            let sent = order(&nth.to_string(), Some(6), 512);
            sim.order(nth % 3, sent.clone()).unwrap();
            assert_eq!(play_without(&mut sim, 7..8)["orders"][0]["text"], sent.text);
        }
    }
}

#[test]
fn nor_does_it_ride_on_the_bid_of_its_sender_s_new_order() {
    let mut sim = fleet(8, ALL);
    play(&mut sim);
    let long = Order {
        last_run: Some(99),
        ..order("long", Some(7), 400)
    };
    sim.order(0, long).unwrap();
    stay_away(&mut sim, 2);
    for nth in 0..12 {
        for (from, len) in [(0, 10), (1, 200)] {
            sim.order(from, order(&nth.to_string(), Some(6), len))
                .unwrap();
        }
        stay_away(&mut sim, 1);
        assert_ne!(fate(&sim, 1, &nth.to_string()), Some(OrderFate::Waiting));
    }
}

#[test]
fn the_receipts_of_a_sender_that_sleeps_between_runs_crowd_out_no_other() {
    for mut sim in [camp(), fleet(8, ALL)] {
        for run in 0..8 {
            for nth in 0..12 {
                let sent = order(&format!("{run} {nth}"), Some(2 + nth % 5), 2);
                sim.order(1, sent).unwrap();
            }
            sim.crash(1);
            sim.restart(1).unwrap();
            play(&mut sim);
        }
        let run = send(&mut sim, Some(1));
        for apart in [0..0, 7..8, 0..0] {
            sim.crash(1);
            sim.restart(1).unwrap();
            play_without(&mut sim, apart);
        }
        assert_eq!(fate(&sim, 0, "a"), delivered(run, 0));
    }
}

#[test]
fn more_orders_than_the_snapshot_has_room_for_await_a_sleeper_together() {
    let mut sim = fleet(16, "census orders");
    for to in 12..16 {
        for nth in 0..20 {
            let sent = Order {
                last_run: Some(4),
                ..order(&nth.to_string(), Some(27 - to), 2)
            };
            sim.order(to - 12, sent).unwrap();
        }
        play(&mut sim);
        sim.crash(27 - to);
    }
    (0..4).for_each(|_| _ = play(&mut sim));
    (12..16).for_each(|id| sim.restart(id).unwrap());
    play(&mut sim);
    for (from, nth) in (0..80).map(|it| (it / 20, it % 20)) {
        assert_eq!(
            fate(&sim, from, &nth.to_string()),
            delivered(from.into(), 0)
        );
    }
}

#[test]
#[should_panic(expected = "it has arrived")]
fn known_issue_an_order_that_its_addressee_only_learns_is_delivered() {
    let mut sim = fleet(8, ALL);
    play(&mut sim);
    let run = send(&mut sim, Some(1));
    stay_away(&mut sim, 1);
    (0..3).for_each(|_| _ = play(&mut sim));
    let learned = sim[7].node.learned(run, &sim[7].store).unwrap().unwrap();
    assert_eq!(learned.result["orders"][0]["to"], 7);
    assert_eq!(fate(&sim, 0, "a"), delivered(run, 0), "it has arrived");
}
