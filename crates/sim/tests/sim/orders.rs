//! Orders: when they are carried, and what their senders are told.

use std::collections::{BTreeMap, BTreeSet};

use quiet_mesh_core::{
    Decision, Event, MemoryStore, Order, OrderFate, OrderId, OrderRefusal, Run, StationId,
};
use quiet_mesh_sim::{Disk, Power, Sim, WriteFault, on_frames};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::fleets::*;

#[test]
fn after_many_orders_a_rover_that_missed_a_run_commits_the_next() {
    let mut sim = fleet(40, "census orders");
    for (id, index) in rovers(&sim).flat_map(|id| (0..29).map(move |index| (id, index))) {
        sim.order(id, order(&index.to_string(), Some(0), 2))
            .unwrap();
    }
    let mut carried = 0;
    while carried < 40 * 29 {
        carried += play(&mut sim)["orders"].as_array().unwrap().len();
    }
    assert_eq!(carried, 40 * 29);
    play_without(&mut sim, 0..1);
    play(&mut sim);
    commit_alone(&mut sim, 20);
    (0..2).for_each(|_| assert_eq!(play(&mut sim)["count"], 40));
}

#[test]
fn an_order_that_fills_the_room_crosses_the_mesh_in_one_run_and_is_told_at_the_deadline() {
    let mut sim = fleet(90, ALL);
    let sent = order("waypoint", Some(89), 512);
    sim.order(0, sent.clone()).unwrap();
    play_until_decided(&mut sim);
    (0..2).for_each(|_| sim.step(&mut ()));
    assert_eq!(fate(&sim, 0, "waypoint"), Some(OrderFate::Waiting));
    let carried = json!([{ "id": sent.id, "from": 0, "to": 89, "text": sent.text, "given": 0, "last_run": null }]);
    assert_eq!(play(&mut sim)["orders"], carried);
    assert_eq!(fate(&sim, 0, "waypoint"), Some(OrderFate::Carried(0)));
    sim.order(0, sent).unwrap();
    assert_eq!(play(&mut sim)["orders"], json!([]));
    assert_eq!(fate(&sim, 0, "waypoint"), delivered(0, 0));
}

#[test]
fn every_order_of_many_senders_is_carried_once_and_in_its_senders_order() {
    let mut sim = fleet(24, ALL);
    let key = |id, index| format!("{id}-{index}.");
    for (id, index) in rovers(&sim).flat_map(|id| [0, 1].map(|index| (id, index))) {
        let len = 5 + 11 * usize::from(id);
        sim.order(id, order(&key(id, index), None, len)).unwrap();
    }
    let runs: Vec<Value> = (0..20).map(|_| play(&mut sim)["orders"].take()).collect();
    let carried = (0..).zip(&runs).flat_map(|(run, orders)| {
        let orders = orders.as_array().unwrap().iter();
        orders.map(move |order| (run, order["id"].clone()))
    });
    let carried: Vec<(Run, Value)> = carried.collect();
    assert_eq!(carried.len(), 48);
    for id in rovers(&sim) {
        let places = [0, 1].map(|index| {
            let key = key(id, index);
            let place = carried
                .iter()
                .position(|it| it.1 == json!(OrderId::of_key(&key)));
            let run = carried[place.unwrap()].0;
            assert_eq!(fate(&sim, id, &key), delivered(run, 0));
            place
        });
        assert!(places.is_sorted());
    }
}

#[test]
fn a_sender_that_missed_the_run_is_told_of_it_and_repeats_nothing() {
    for is_wiped in [false, true] {
        let mut sim = fleet(24, ALL);
        sim.order(0, order("a", None, 100)).unwrap();
        play_until_decided(&mut sim);
        sim.crash(0);
        assert_eq!(play(&mut sim)["orders"].as_array().unwrap().len(), 1);
        let store = (!is_wiped).then(|| sim[0].store.clone());
        restart_with(&mut sim, 0, store.unwrap_or_default());
        assert_eq!(fate(&sim, 0, "a").is_none(), is_wiped);
        sim.order(0, order("a", None, 100)).unwrap();
        (0..3).for_each(|_| assert_eq!(play(&mut sim)["orders"], json!([])));
        assert_eq!(fate(&sim, 0, "a"), delivered(0, 1));
    }
}

#[test]
fn a_sender_that_falls_silent_at_any_time_costs_the_others_no_commit() {
    use OrderFate::{Carried, Delivered};
    let mut fates = BTreeSet::new();
    for blocks in 1..20 {
        let mut sim = fleet(24, ALL);
        let from = blocks * sim.fleet().timing().block_slots;
        let mut fading = on_frames(|it, frame| {
            if it.speaker == 0 && it.slot >= from {
                frame.fill(0);
            }
        });
        sim.order(0, order("a", None, 512)).unwrap();
        sim.order(20, order("b", None, 100)).unwrap();
        for _ in 0..2 {
            let run = sim.play_run(&mut fading);
            let commits = (1..24).filter_map(|id| committed(&sim, id, run));
            assert_eq!(commits.count(), 23, "silent after {blocks} blocks");
        }
        let other = fate(&sim, 20, "b");
        assert!(matches!(other, Some(Carried(_) | Delivered { .. })));
        fates.insert(fate(&sim, 0, "a") == Some(OrderFate::Waiting));
        (0..2).for_each(|_| _ = play(&mut sim));
        assert!(matches!(fate(&sim, 0, "a"), Some(Delivered { .. })));
    }
    assert_eq!(fates.len(), 2, "some orders were out in time, and some not");
}

/// The texts of the orders in the runs that `id` has committed, with their runs.
fn inbox(sim: &Sim, id: StationId) -> Vec<(Run, String)> {
    let results =
        (0..sim.time().next_run()).filter_map(|run| Some((run, committed(sim, id, run)?)));
    let orders = results.flat_map(|(run, it)| {
        let orders = it.result["orders"].as_array().unwrap().clone().into_iter();
        orders.map(move |order| (run, order["text"].as_str().unwrap().to_owned()))
    });
    orders.collect()
}

#[test]
fn an_order_that_only_its_sender_committed_is_carried_again() {
    // One addressee has learned run 0 by then, and run 2 brings its receipt for that.
    for (to, run) in [(None, 2), (Some(9), 0)] {
        let mut sim = fleet(24, ALL);
        sim.order(0, order("a", to, 1)).unwrap();
        commit_alone(&mut sim, 0);
        assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Carried(0)));
        (0..3).for_each(|_| _ = play(&mut sim));
        assert_eq!(inbox(&sim, 9), [(2, "a".to_owned())]);
        assert!(sim[9].node.learned(0, &sim[9].store).unwrap().is_some());
        assert_eq!(fate(&sim, 0, "a"), delivered(run, 0));
    }
}

#[test]
fn an_order_reaches_a_rover_that_died_in_its_run_however_long_that_is_away() {
    let mut sim = fleet(12, ALL);
    sim.order(0, order("a", Some(7), 1)).unwrap();
    play_until_decided(&mut sim);
    sim.crash(7);
    (0..40).for_each(|_| _ = play(&mut sim));
    assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Carried(0)));
    assert_eq!(inbox(&sim, 0).len(), 1);
    sim.restart(7).unwrap();
    (0..3).for_each(|_| _ = play(&mut sim));
    assert_eq!(inbox(&sim, 7), [(41, "a".to_owned())]);
    assert_eq!(fate(&sim, 0, "a"), delivered(41, 0));
}

#[test]
fn a_wiped_sender_that_uses_a_key_again_is_not_told_of_the_first_order() {
    let mut sim = fleet(24, ALL);
    sim.order(0, order("a", Some(9), 1)).unwrap();
    play(&mut sim);
    restart_with(&mut sim, 0, MemoryStore::default());
    sim.order(0, order("a", Some(9), 2)).unwrap();
    play(&mut sim);
    assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Waiting));
    (0..2).for_each(|_| _ = play(&mut sim));
    assert_eq!(inbox(&sim, 9), [(0, "a".to_owned()), (2, "aa".to_owned())]);
    assert_eq!(fate(&sim, 0, "a"), delivered(2, 0));
}

#[test]
fn an_order_that_waited_shows_its_age_unless_it_has_expired_or_was_withdrawn() {
    let mut sim = fleet(24, ALL);
    let until = |run, order| Order {
        last_run: Some(run),
        ..order
    };
    let [old, expired, in_time, withdrawn] =
        ["old", "expired", "in time", "withdrawn"].map(|key| order(key, Some(3), 1));
    for order in [old, until(2, expired), until(4, in_time), withdrawn] {
        sim.order(0, order).unwrap();
    }
    (0..4).for_each(|_| _ = play_without(&mut sim, 0..1));
    assert_eq!(fate(&sim, 0, "expired"), Some(OrderFate::Expired));
    let late = sim.order(0, until(3, order("late", None, 1)));
    assert_eq!(late, Err(OrderRefusal::TooLate(4)));
    sim[0].call(|node, _| node.withdraw(OrderId::of_key("withdrawn")));
    let orders = play(&mut sim)["orders"].take();
    let ages = orders.as_array().unwrap().iter();
    let ages = Value::from_iter(ages.map(|it| json!([it["text"], it["given"], it["last_run"]])));
    assert_eq!(ages, json!([["o", 0, null], ["i", 0, 4]]));
    assert_eq!(play(&mut sim)["orders"], json!([]));
    assert_eq!(fate(&sim, 0, "in time"), delivered(4, 0));
    assert_eq!(fate(&sim, 0, "withdrawn"), Some(OrderFate::Withdrawn));
}

#[test]
fn an_order_waits_out_a_cut_and_one_from_an_old_disk_is_never_carried_again() {
    // After one run the snapshot still holds the receipt.
    for (runs, told) in [(1, delivered(1, 0)), (2, Some(OrderFate::Unknown))] {
        let mut sim = fleet(24, ALL);
        sim.order(0, order("a", None, 10)).unwrap();
        let backup = sim[0].store.clone();
        assert_eq!(play_without(&mut sim, 0..3)["orders"], json!([]));
        play(&mut sim);
        assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Carried(1)));
        sim.order(0, order("b", None, 10)).unwrap();
        (0..runs).for_each(|_| _ = play(&mut sim));
        restart_with(&mut sim, 0, backup);
        (0..3).for_each(|_| assert_eq!(play(&mut sim)["orders"], json!([])));
        assert_eq!(fate(&sim, 0, "a"), told);
    }
}

#[test]
fn an_order_is_acknowledged_only_from_the_disk_and_a_bad_one_is_refused() {
    let mut sim = fleet(24, ALL);
    sim[0].disk = Disk::new(0, Some(WriteFault::Lost));
    sim.order(0, order("a", None, 10)).unwrap();
    assert_eq!(fate(&sim, 0, "a"), None);
    sim[0].disk = Disk::default();
    sim.step(&mut ());
    assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Waiting));

    let (len, most) = (513, 512);
    for (bad, refusal) in [
        (order("a", None, 11), OrderRefusal::KeyReused),
        (order("b", Some(24), 1), OrderRefusal::NotARover(24)),
        (order("b", None, len), OrderRefusal::TooLong { len, most }),
    ] {
        assert_eq!(sim.order(0, bad), Err(refusal));
    }
    let answers = (0..64).map(|key| sim.order(0, order(&key.to_string(), None, 1)));
    assert!(answers.filter_map(Result::err).eq([OrderRefusal::Busy(64)]));
    let plain = fleet(24, "census").order(0, order("a", None, 1));
    assert_eq!(plain, Err(OrderRefusal::NoRoom));
}

#[test]
fn an_order_changes_nothing_that_a_post_hears() {
    let [quiet, busy] = [0, 1].map(|orders| {
        let mut sim = fleet(24, ALL);
        (0..orders).for_each(|_| sim.order(0, order("a", None, 500)).unwrap());
        let heard = overhear(&mut sim);
        let result = committed(&sim, 23, 0).unwrap().result;
        assert_eq!(result["orders"].as_array().unwrap().len(), orders);
        heard
    });
    assert_eq!(quiet, busy);
}

/// Each order that a client sent, with whether a disk that held it has been lost since.
type Sent = Vec<(StationId, Order, bool)>;

/// A run's decision, and how many rovers told it.
type Commits = (Decision, usize);

fn carries(decision: &Decision, order: &Order) -> bool {
    let mut orders = decision.result["orders"].as_array().unwrap().iter();
    orders.any(|it| it["id"] == json!(order.id) && it["text"] == order.text)
}

/// The rovers that now hold `order` in the result of a run up to `last`. Rover 0 may have lost it.
fn holders(sim: &Sim, order: &Order, last: Run) -> usize {
    let holds = |id: StationId, run| {
        let learned = sim[id].node.learned(run, &sim[id].store).unwrap();
        (committed(sim, id, run).or(learned)).is_some_and(|it| carries(&it, order))
    };
    let has_it = |&id: &StationId| id == 0 || (0..=last).rev().any(|run| holds(id, run));
    rovers(sim).filter(has_it).count()
}

/// Plays faults and orders at random blocks, then calm runs. Returns every run's result, on which
/// all who committed it agree.
fn play_storm(sim: &mut Sim, rng: &mut SmallRng) -> (Sent, BTreeMap<Run, Commits>) {
    let (mut sent, mut results) = (Sent::new(), BTreeMap::new());
    let mut backup = MemoryStore::default();
    // The run that was next when each order was first told as delivered.
    let mut told_before = BTreeMap::new();
    let blocks = sim.fleet().timing().blocks_per_run();
    for step in 0..40 * blocks {
        let id = rng.random_range(rovers(sim));
        match rng.random_range(0..2 * blocks) {
            _ if step > 16 * blocks => {}
            _ if step == 16 * blocks => {
                sim.medium().set_cuts(&[]);
                restart_all(sim);
            }
            0..=2 => {
                let order = order(&format!("{step}."), None, rng.random_range(0..300));
                if sim.order(id, order.clone()).is_ok() {
                    sent.push((id, order, false));
                }
            }
            3 => sim.crash(id),
            4..=7 => sim.restart(id).unwrap(),
            8 => sim.medium().set_cuts(&[(0..id).collect()]),
            9 => sim.medium().set_cuts(&[]),
            10 => backup = sim[0].store.clone(),
            11 => {
                restart_with(sim, 0, backup.clone());
                sent.iter_mut().for_each(|it| it.2 |= it.0 == 0);
            }
            12 if sim.power(id) == Power::Up => set(sim, id, "site", rng.random_range(0..4)),
            _ => {}
        }
        sim.step(&mut ());
        for (_, event) in sim.take_events() {
            if let Event::Outcome(outcome) = event
                && let Some(decision) = outcome.decision
            {
                let first = results.entry(outcome.run).or_insert((decision.clone(), 0));
                assert_eq!(first.0, decision);
                first.1 += 1;
            }
        }
        for (nth, (sender, order, _)) in sent.iter().enumerate() {
            if !told_before.contains_key(&nth)
                && let Some(OrderFate::Delivered { run, .. }) =
                    sim[*sender].node.order_fate(order.id)
            {
                assert!(holders(sim, order, run) >= sim.fleet().quorum());
                told_before.insert(nth, sim.time().next_run());
            }
        }
    }
    // A run that nobody committed stands if a later one follows it, and its voters then learn it.
    for (id, run) in rovers(sim).flat_map(|id| (0..40).map(move |run| (id, run))) {
        if let Some(decision) = sim[id].node.learned(run, &sim[id].store).unwrap() {
            assert_eq!(
                results.entry(run).or_insert((decision.clone(), 0)).0,
                decision
            );
        }
    }
    for (nth, next_run) in told_before {
        let (_, order, lost_disk) = &sent[nth];
        let mut later = results.range(next_run..);
        assert!(*lost_disk || !later.any(|(_, (decision, _))| carries(decision, order)));
    }
    (sent, results)
}

#[test]
fn under_random_faults_no_run_is_undone_and_every_order_arrives_or_is_said_not_to_have() {
    let (mut arrived, mut missing) = (0, 0);
    for seed in 0..60 {
        let mut sim = fleet(9, ALL);
        let (sent, results) = play_storm(&mut sim, &mut SmallRng::seed_from_u64(seed));
        for (&earlier, (decision, _)) in results.keys().zip(results.values().skip(1)) {
            assert!(
                decision.result["follows"].as_u64() >= Some(earlier),
                "{seed}"
            );
        }
        for (sender, order, lost_disk) in &sent {
            let has_it = |(_, (decision, _)): &(&Run, &Commits)| carries(decision, order);
            let carriers = Vec::from_iter(results.iter().filter(has_it));
            // It is carried again only if the next run did not hear a quorum say that they had it.
            for &(run, (_, commits)) in carriers.iter().rev().skip(1) {
                let next = results.get(&(run + 1)).map(|it| it.0.excluded.len());
                let confirmed = commits.saturating_sub(next.unwrap_or(9));
                assert!(confirmed < sim.fleet().quorum(), "{seed}");
            }
            match sim.node(*sender).unwrap().order_fate(order.id) {
                Some(OrderFate::Delivered { run, .. }) => {
                    // The run that brings its last receipts may have repeated it.
                    let mut latest = carriers.iter().rev().take(2);
                    assert!(latest.any(|it| *it.0 == run), "{seed}");
                    assert!(holders(&sim, order, run) >= sim.fleet().quorum(), "{seed}");
                    arrived += 1;
                }
                Some(OrderFate::Unknown) | None => {
                    assert!(lost_disk, "{seed}");
                    missing += 1;
                }
                open => panic!("seed {seed}: {order:?} is {open:?}"),
            }
        }
    }
    assert!(arrived > 500 && missing > 10, "{arrived}, {missing}");
}

#[test]
fn a_key_that_comes_again_with_another_last_run_is_refused() {
    let mut sim = fleet(12, ALL);
    let until = |last_run| Order {
        last_run,
        ..order("a", Some(3), 1)
    };
    for _ in 0..3 {
        assert_eq!(sim.order(0, until(Some(50))), Ok(()));
        for other in [Some(20), None] {
            assert_eq!(sim.order(0, until(other)), Err(OrderRefusal::KeyReused));
        }
        play(&mut sim);
    }
    assert_eq!(fate(&sim, 0, "a"), delivered(0, 0));
}

#[test]
fn no_fate_changes_before_a_deadline_and_a_withdrawn_order_does_not_reopen() {
    let mut sim = fleet(12, ALL);
    let keys = ["kept", "withdrawn", "withdrawn late", "expired"];
    for key in &keys[..3] {
        sim.order(0, order(key, Some(3), 1)).unwrap();
    }
    let expiring = Order {
        last_run: Some(1),
        ..order("expired", Some(4), 1)
    };
    sim.order(0, expiring).unwrap();
    sim.crash(4);
    play(&mut sim);
    let withdraw = |sim: &mut Sim, key| sim[0].call(|node, _| node.withdraw(OrderId::of_key(key)));
    withdraw(&mut sim, "withdrawn");
    sim.medium().set_cuts(&[(0..4).collect(), (4..8).collect()]);
    sim.play_run(&mut ());
    sim.medium().set_cuts(&[]);

    let cutoff_slot = sim.fleet().timing().cutoff_slot;
    let (carried, withdrawn) = (Some(OrderFate::Carried(0)), Some(OrderFate::Withdrawing));
    let fates = |sim: &Sim| keys.map(|key| fate(sim, 0, key));
    sim.play_to(cutoff_slot, &mut ());
    let guard = sim.time();
    sim[0].call(|node, _| _ = node.advance(guard));
    assert_eq!(fates(&sim), [carried, withdrawn, carried, carried]);
    withdraw(&mut sim, "withdrawn late");
    assert_eq!(fates(&sim), [carried, withdrawn, withdrawn, carried]);
    play(&mut sim);
    let (arrived, expired) = (delivered(0, 0), Some(OrderFate::Expired));
    assert_eq!(fates(&sim), [arrived, arrived, arrived, expired]);
}

#[test]
fn an_order_that_is_sent_again_after_a_wipe_keeps_its_age_and_may_have_arrived() {
    let mut sim = fleet(12, ALL);
    (0..4).for_each(|_| _ = play(&mut sim));
    restart_with(&mut sim, 0, MemoryStore::default());
    for (key, last_run) in [("open", None), ("late", Some(2))] {
        let again = Order {
            given: Some(1),
            last_run,
            ..order(key, Some(3), 1)
        };
        sim.order(0, again).unwrap();
    }
    play(&mut sim);
    assert_eq!(play(&mut sim)["orders"][0]["given"], 1);
    assert_eq!(fate(&sim, 0, "late"), Some(OrderFate::Unknown));
}

#[test]
fn an_order_that_arrived_before_a_wipe_is_never_called_expired() {
    let mut sim = fleet(12, ALL);
    play(&mut sim);
    let sent = Order {
        last_run: Some(8),
        ..order("a", Some(3), 1)
    };
    sim.order(0, sent.clone()).unwrap();
    (0..4).for_each(|_| _ = play(&mut sim));
    assert_eq!(fate(&sim, 0, "a"), delivered(1, 0));
    restart_with(&mut sim, 0, MemoryStore::default());
    play_without(&mut sim, 3..4);
    let given = Some(1);
    sim.order(0, Order { given, ..sent }).unwrap();
    (0..40).for_each(|_| _ = play_without(&mut sim, 3..4));
    assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Unknown));
}

#[test]
fn an_order_is_not_offered_while_its_withdrawal_waits_for_the_disk() {
    let mut sim = fleet(12, ALL);
    sim.order(0, order("a", None, 1)).unwrap();
    sim[0].disk = Disk::new(u32::MAX, None);
    sim[0].call(|node, _| node.withdraw(OrderId::of_key("a")));
    let run = sim.play_run(&mut ());
    assert_eq!(committed(&sim, 1, run).unwrap().result["orders"], json!([]));
}

#[test]
fn an_order_is_not_called_expired_while_its_withdrawal_waits_for_the_disk() {
    for is_saved in [true, false] {
        let mut sim = fleet(12, ALL);
        let expiring = Order {
            last_run: Some(0),
            ..order("a", Some(4), 1)
        };
        sim.order(0, expiring).unwrap();
        sim.crash(4);
        play(&mut sim);
        let cutoff_slot = sim.fleet().timing().cutoff_slot;
        sim.play_to(cutoff_slot, &mut ());
        let guard = sim.time();
        sim[0].call(|node, _| _ = node.advance(guard));
        sim[0].disk = Disk::new(u32::MAX, None);
        sim[0].call(|node, _| node.withdraw(OrderId::of_key("a")));
        sim.play_run(&mut ());
        assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Carried(0)));

        sim[0].disk = Disk::default();
        let told = if is_saved {
            sim[0].call(|_, _| ());
            OrderFate::Withdrawn
        } else {
            sim.crash(0);
            sim.restart(0).unwrap();
            OrderFate::Expired
        };
        play(&mut sim);
        assert_eq!(fate(&sim, 0, "a"), Some(told));
    }
}

/// Three rovers each have 25 orders carried, and are then away until the last run of those is long past.
fn fates_after_75_receipts(commits: bool, to: impl Fn(StationId) -> StationId) -> Vec<OrderFate> {
    fates_so_many_runs_after_75_receipts(2, commits, to)
}

fn fates_so_many_runs_after_75_receipts(
    runs: usize,
    commits: bool,
    to: impl Fn(StationId) -> StationId,
) -> Vec<OrderFate> {
    let mut sim = fleet(40, "census orders");
    for (id, index) in (0..3).flat_map(|id| (0..25).map(move |index| (id, index))) {
        let sent = Order {
            last_run: Some(4),
            ..order(&index.to_string(), Some(to(index)), 2)
        };
        sim.order(id, sent).unwrap();
        if index == 24 {
            if !commits {
                play_until_decided(&mut sim);
                sim.crash(id);
            }
            assert_eq!(play(&mut sim)["orders"].as_array().unwrap().len(), 25);
            sim.crash(id);
        }
    }
    (0..4).for_each(|_| _ = play(&mut sim));
    (0..3).for_each(|id| sim.restart(id).unwrap());
    (0..runs).for_each(|_| _ = play(&mut sim));
    Vec::from_iter((0..75).filter_map(|it| fate(&sim, it / 25, &(it % 25).to_string())))
}

#[test]
fn an_order_whose_receipt_had_no_room_is_not_called_expired() {
    let is_delivered = |it: &&OrderFate| matches!(it, OrderFate::Delivered { .. });
    assert_eq!(
        fates_after_75_receipts(true, |_| 10)
            .iter()
            .filter(is_delivered)
            .count(),
        75
    );
    let fates = fates_after_75_receipts(true, |index| 10 + index);
    let unknown = fates.iter().filter(|&&it| it == OrderFate::Unknown).count();
    assert_eq!(
        (fates.iter().filter(is_delivered).count(), unknown),
        (63, 12)
    );
}

#[test]
fn a_sender_that_has_missed_a_receipt_asks_for_it_again() {
    for commits in [true, false] {
        let fates = fates_so_many_runs_after_75_receipts(12, commits, |index| 10 + index);
        assert!(
            fates
                .iter()
                .all(|it| matches!(it, OrderFate::Delivered { .. })),
            "{fates:?}"
        );
    }
}

#[test]
fn nor_is_one_whose_sender_died_in_the_run_that_carried_it() {
    let fates = fates_after_75_receipts(false, |_| 10);
    let unknown = fates.iter().filter(|&&it| it == OrderFate::Unknown).count();
    assert_eq!((unknown, fates.contains(&OrderFate::Expired)), (12, false));
}

#[test]
fn a_carried_order_does_not_expire_while_its_receipt_may_be_waiting() {
    let mut sim = fleet(12, ALL);
    sim.crash(5);
    for (key, to) in [("arrived", 3), ("missed", 5)] {
        let last_run = Some(1);
        sim.order(
            0,
            Order {
                last_run,
                ..order(key, Some(to), 1)
            },
        )
        .unwrap();
    }
    play(&mut sim);
    (0..4).for_each(|_| _ = play_without(&mut sim, 0..1));
    let fates = |sim: &Sim| ["arrived", "missed"].map(|key| fate(sim, 0, key));
    assert_eq!(fates(&sim), [Some(OrderFate::Carried(0)); 2]);
    play(&mut sim);
    assert_eq!(fates(&sim), [delivered(0, 0), Some(OrderFate::Expired)]);
}

#[test]
fn a_sender_that_hears_nobody_does_not_keep_the_room() {
    let mut setup = setup(12, resolve(Default::default(), ALL));
    let link = |(a, b, loss)| {
        let (a, b) = if b == 5 { (b, a) } else { (a, b) };
        let one_way = a == 5;
        quiet_mesh_scenario::Link {
            a,
            b,
            loss,
            one_way,
        }
    };
    setup.mesh.links = Some(setup.mesh.two_way_links().into_iter().map(link).collect());
    let mut sim = Sim::new(&setup);
    sim.order(5, order("deaf", None, 512)).unwrap();
    (0..2).for_each(|_| _ = sim.play_run(&mut ()));
    sim.order(0, order("short", Some(1), 5)).unwrap();
    (0..16).for_each(|_| _ = sim.play_run(&mut ()));
    assert_delivered(&sim, 0, "short");
}

#[test]
fn an_order_that_arrived_is_never_called_expired_whenever_its_sender_is_cut_off() {
    let mut told = Vec::new();
    for blocks in 0..20 {
        let mut sim = fleet(12, ALL);
        let last_run = Some(0);
        sim.order(
            0,
            Order {
                last_run,
                ..order("a", Some(3), 1)
            },
        )
        .unwrap();
        if blocks > 0 {
            let slot = sim.fleet().timing().block_slots * blocks;
            sim.play_to(slot, &mut ());
        }
        sim.medium().set_cuts(&[vec![0]]);
        (0..4).for_each(|_| _ = sim.play_run(&mut ()));
        let while_away = fate(&sim, 0, "a");
        sim.medium().set_cuts(&[]);
        (0..2).for_each(|_| _ = sim.play_run(&mut ()));
        told.push((while_away.unwrap(), fate(&sim, 0, "a") == delivered(0, 0)));
    }
    assert!(!told.contains(&(OrderFate::Expired, true)), "{told:?}");
    assert!(
        told.contains(&(OrderFate::Waiting, true)) && told[0] == (OrderFate::Expired, false),
        "{told:?}"
    );
}
