//! Orders for rovers that come and go.

use quiet_mesh_core::{Order, OrderFate, OrderId, OrderRefusal, Run};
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
            assert_delivered(&sim, 0, "a");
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
fn an_order_that_its_addressee_only_learns_is_delivered() {
    for away in [1, 5] {
        for mut sim in [camp(), fleet(8, ALL)] {
            play(&mut sim);
            let run = send(&mut sim, Some(1));
            stay_away(&mut sim, away);
            for _ in 0..5 {
                play(&mut sim);
                // After a longer absence it had expired before its addressee learned it.
                assert!(away > 1 || fate(&sim, 0, "a") != Some(OrderFate::Expired));
            }
            let learned = sim[7].node.learned(run, &sim[7].store).unwrap().unwrap();
            assert_eq!(learned.result["orders"][0]["to"], 7);
            assert_eq!(fate(&sim, 0, "a"), delivered(run, 0));
        }
    }
}

#[test]
fn so_is_one_whose_addressee_commits_the_next_run_without_entering_it() {
    let mut restarts_that_commit = 0;
    for blocks in 1..6 {
        let mut sim = fleet(8, ALL);
        play(&mut sim);
        let run = send(&mut sim, Some(1));
        play(&mut sim);
        sim.crash(7);
        sim.play_to(blocks * sim.fleet().timing().block_slots, &mut ());
        sim.restart(7).unwrap();
        let next = sim.play_run(&mut ());
        restarts_that_commit += committed(&sim, 7, next).iter().count();
        for _ in 0..4 {
            assert_ne!(fate(&sim, 0, "a"), Some(OrderFate::Expired));
            play(&mut sim);
        }
        assert_eq!(fate(&sim, 0, "a"), delivered(run, 0));
    }
    assert!(restarts_that_commit > 0);
}

#[test]
fn rovers_that_take_turns_confirm_an_order_to_all() {
    for runs in [None, Some(1), Some(20)] {
        for mut sim in [camp(), fleet(8, ALL)] {
            play(&mut sim);
            let first = sim.time().next_run();
            let sent = Order {
                last_run: runs.map(|it| first + it - 1),
                ..order("a", None, 14)
            };
            sim.order(0, sent).unwrap();
            // No two runs in a row share a quorum.
            for apart in [[1, 3, 5], [2, 4, 6]].repeat(2) {
                sim.medium().set_cuts(&apart.map(|id| vec![id]));
                sim.play_run(&mut ());
                assert_ne!(fate(&sim, 0, "a"), Some(OrderFate::Expired));
            }
            assert_delivered(&sim, 0, "a");
        }
    }
}

#[test]
fn those_that_only_learn_an_order_to_all_add_up_to_a_majority() {
    let mut sim = fleet(8, ALL);
    let sent = Order {
        last_run: Some(0),
        ..order("a", None, 14)
    };
    sim.order(0, sent).unwrap();
    commit_alone(&mut sim, 0);
    for _ in 0..5 {
        assert_eq!(play(&mut sim)["orders"], serde_json::json!([]));
        assert_ne!(fate(&sim, 0, "a"), Some(OrderFate::Expired));
    }
    assert_eq!(fate(&sim, 0, "a"), delivered(0, 3));
}

#[test]
fn an_order_is_not_called_withdrawn_while_its_addressee_may_hold_it() {
    for mut sim in [camp(), fleet(8, ALL)] {
        let run = send(&mut sim, None);
        play(&mut sim);
        sim[0].call(|node, _| node.withdraw(OrderId::of_key("a")));
        stay_away(&mut sim, 3);
        assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Withdrawing));
        play(&mut sim);
        assert_eq!(fate(&sim, 0, "a"), delivered(run, 0));
    }
}

#[test]
fn orders_for_rovers_that_are_gone_hold_up_no_other() {
    let mut sim = fleet(16, "census orders");
    (10..16).for_each(|id| sim.crash(id));
    play(&mut sim);
    let mut refusals = Vec::new();
    for (to, nth) in (10..16).flat_map(|to| (0..65).map(move |nth| (to, nth))) {
        let answer = sim.order(0, order(&format!("{to} {nth}"), Some(to), 512));
        refusals.extend(answer.err());
    }
    refusals.dedup();
    assert_eq!(refusals, [64, 4].map(OrderRefusal::Busy));
    play(&mut sim);
    for (from, to) in [(0, None), (0, Some(3)), (1, None)] {
        let sent = order(&format!("{to:?}"), to, 512);
        sim.order(from, sent.clone()).unwrap();
        assert_eq!(play(&mut sim)["orders"][0]["text"], sent.text);
    }
}

#[test]
fn a_receipt_and_a_withdrawal_change_nothing_that_a_post_hears() {
    let [quiet, busy, control] = [0, 1, 2].map(|twin| {
        let is_busy = twin > 0;
        let mut sim = fleet(8, ALL);
        play(&mut sim);
        let run = is_busy.then(|| send(&mut sim, Some(1)));
        stay_away(&mut sim, 1);
        sim.medium().set_cuts(&[]);
        if is_busy {
            sim.order(1, order("b", None, 1)).unwrap();
            sim[1].call(|node, _| node.withdraw(OrderId::of_key("b")));
        }
        // In the control the addressee is silent for a run, as if it had nothing to confirm.
        (twin == 2).then(|| sim.cut_power(7));
        let first = overhear(&mut sim);
        (twin == 2).then(|| sim.restart(7).unwrap());
        let heard = (first, [(); 3].map(|()| overhear(&mut sim)));
        assert_eq!(fate(&sim, 0, "a"), run.and_then(|run| delivered(run, 0)));
        assert_eq!(fate(&sim, 1, "b"), is_busy.then_some(OrderFate::Withdrawn));
        heard
    });
    assert!(quiet == busy && quiet != control);
}

/// No rover commits the run that carries it, so its addressee only learns that run as the next withdraws it.
#[test]
fn nor_is_one_whose_addressee_has_only_learned_it() {
    let mut sim = fleet(8, ALL);
    play(&mut sim);
    let run = send(&mut sim, None);
    play_until_decided(&mut sim);
    restart_all(&mut sim);
    sim.play_run(&mut ());
    sim[0].call(|node, _| node.withdraw(OrderId::of_key("a")));
    for _ in 0..4 {
        play(&mut sim);
        assert_ne!(fate(&sim, 0, "a"), Some(OrderFate::Withdrawn));
    }
    assert_eq!(fate(&sim, 0, "a"), delivered(run, 0));
}

#[test]
fn nor_one_whose_sender_has_lost_its_disk_since_the_receipt() {
    for mut sim in [camp(), fleet(8, ALL)] {
        let run = send(&mut sim, None);
        (0..4).for_each(|_| _ = play(&mut sim));
        assert_eq!(fate(&sim, 0, "a"), delivered(run, 0));
        restart_with(&mut sim, 0, Default::default());
        let again = Order {
            given: Some(run),
            ..order("a", Some(7), 14)
        };
        sim.order(0, again).unwrap();
        sim[0].call(|node, _| node.withdraw(OrderId::of_key("a")));
        for apart in [7..8, 7..8, 7..8, 7..8, 7..8, 0..0, 0..0, 0..0] {
            play_without(&mut sim, apart);
            assert_ne!(fate(&sim, 0, "a"), Some(OrderFate::Withdrawn));
        }
        assert_eq!(fate(&sim, 0, "a"), delivered(run, 0));
    }
}
