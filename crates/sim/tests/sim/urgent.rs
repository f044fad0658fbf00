//! Urgent orders, with and without a quorum.

use std::collections::BTreeSet;
use std::ops::Range;

use quiet_mesh_core::{Order, OrderFate, OrderRefusal, PhaseKind, Run, Serial, Slot, StationId};
use quiet_mesh_scenario::{Post, Scenario};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Block, Probe, Sim};

use crate::announcements::noise;
use crate::fence::{canyon, relays};
use crate::fenced_orders::start;
use crate::fleets::*;
use crate::roots::impair;

fn urgent(len: usize) -> Order {
    Order {
        is_urgent: true,
        ..order("help", None, len)
    }
}

/// The senders of the urgent orders that these `runs` have brought to rover `id`, in their results or beside them.
fn heard(sim: &Sim, id: StationId, runs: Range<Run>) -> BTreeSet<u64> {
    let outcomes = runs.filter_map(|run| sim.outcome(id, run).unwrap());
    let orders = outcomes.flat_map(|it| {
        let carried = it
            .decision
            .and_then(|it| it.result["orders"].as_array().cloned());
        it.received.into_iter().chain(carried.unwrap_or_default())
    });
    (orders
        .filter(|it| it["urgent"] == true)
        .map(|it| it["from"].as_u64().unwrap()))
    .collect()
}

/// Switches off all but the two fifths of the fence that are nearest to rover 0.
fn break_fence(sim: &mut Sim, scenario: &Scenario) -> Vec<StationId> {
    let (mut relays, x) = (relays(scenario), |id| scenario.station(id).place.x_m);
    relays.sort_by_key(|&id| (x(id) - x(0)).abs() as u64);
    let off = relays.split_off(2 * relays.len() / 5);
    off.iter().for_each(|&id| sim.crash(id));
    off
}

#[test]
fn an_urgent_order_passes_a_full_queue_and_may_have_200_bytes() {
    for (mut sim, rovers) in [
        (start(&mut canyon(12, 2_000.0, 12)), 12),
        (fleet(12, ALL), 12),
    ] {
        for (id, nth) in (0..4).flat_map(|id| (0..64).map(move |nth| (id, nth))) {
            sim.order(id, order(&format!("{nth}"), None, 400)).unwrap();
        }
        play(&mut sim);
        assert_eq!(
            sim.order(3, urgent(201)),
            Err(OrderRefusal::TooLongToBeUrgent(201))
        );
        sim.order(3, urgent(200)).unwrap();
        let run = sim.play_run(&mut ());
        assert!((0..rovers).all(|id| heard(&sim, id, run..run + 1) == [3].into()));
        play(&mut sim);
        assert_eq!(fate(&sim, 3, "help"), delivered(run, 0));
    }
}

#[test]
fn with_no_quorum_it_is_spread_in_every_run_and_through_restarts_until_one_commits() {
    let mut scenario = canyon(12, 4_000.0, 12);
    let (mut fenced, mut alone) = (start(&mut scenario), fleet(12, ALL));
    let off = break_fence(&mut fenced, &scenario);
    (4..12).for_each(|id| alone.crash(id));
    for (mut sim, off) in [(fenced, off), (alone, Vec::from_iter(4..12))] {
        sim.order(0, urgent(40)).unwrap();
        for _ in 0..4 {
            let run = sim.play_run(&mut ());
            assert!((0..4).all(|id| committed(&sim, id, run).is_none()));
            assert!((0..4).all(|id| heard(&sim, id, run..run + 1) == [0].into()));
            assert_eq!(sim[0].node.order_heard(urgent(0).id), Some(run));
            sim.restart(0).unwrap();
        }
        assert_eq!(fate(&sim, 0, "help"), Some(OrderFate::Waiting));
        off.iter().for_each(|&id| sim.restart(id).unwrap());
        let results = Vec::from_iter((0..4).filter_map(|_| try_without(&mut sim, 0..0)));
        assert_eq!(
            results
                .iter()
                .filter(|it| it["orders"][0]["urgent"] == true)
                .count(),
            1
        );
        assert!(matches!(
            fate(&sim, 0, "help"),
            Some(OrderFate::Delivered { .. })
        ));
    }
}

#[test]
fn twenty_rovers_that_call_at_once_are_heard_within_two_runs() {
    let cases = [(20, false), (20, true), (1, false)];
    for ((camp, is_broken), loss) in cases.into_iter().flat_map(|it| [(it, 0.0), (it, 0.1)]) {
        let mut scenario = canyon(200, 8_000.0, camp);
        let mut sim = start(&mut scenario);
        impair(&mut sim, &scenario, |_, _| loss);
        (39..scenario.stations.len() as StationId)
            .step_by(20)
            .for_each(|id| sim.crash(id));
        is_broken.then(|| break_fence(&mut sim, &scenario));
        (0..20).for_each(|id| sim.order(id, urgent(90)).unwrap());
        let [first, _, last] = [(); 3].map(|()| sim.play_run(&mut ()));
        assert_eq!(committed(&sim, 0, last).is_none(), is_broken);
        for id in 0..20 {
            assert_eq!(
                heard(&sim, id, first..last).len(),
                20,
                "{camp} {is_broken} {loss}"
            );
        }
    }
}

#[test]
fn with_no_fence_too() {
    let mut sim = fleet(24, ALL);
    (0..20).for_each(|id| sim.order(id, urgent(90)).unwrap());
    (0..2).for_each(|_| _ = play(&mut sim));
    assert!((0..24).all(|id| heard(&sim, id, 0..2).len() == 20));
}

/// What a post hears, or one that could hear as a relay does. In the control, rover 1 takes rover 0's turns of the blobs too.
struct Posts(Vec<(Run, Slot, u16, usize)>, bool);

impl Probe for Posts {
    fn plans(&mut self, block: Block<'_>) {
        if self.1 && block.layout.kind == PhaseKind::Blobs {
            block.plans[1] = block.plans[0].clone();
        }
    }

    fn frame(&mut self, run: Run, it: Reception<'_>, frame: &mut [u8]) {
        let relays = it.listeners.iter().filter(|&&id| id >= 20);
        let hearers = it.posts.iter().chain(relays);
        (self.0).extend(hearers.map(|&id| (run, it.slot, id, frame.len())));
    }
}

/// A camp stands on one spot, so that its twins must sound the same in every slot, and not only by the law.
#[test]
fn twins_that_differ_in_their_urgent_orders_sound_the_same_unless_two_rovers_share_a_turn() {
    let record = |senders: StationId, is_control| {
        let mut scenario = canyon(20, 3_000.0, 20);
        let place = scenario.station(0).place;
        scenario.posts = vec![Post { id: 0, place }];
        let (mut sim, mut posts) = (start(&mut scenario), Posts(Vec::new(), is_control));
        for run in 0..6 {
            (run == 3).then(|| break_fence(&mut sim, &scenario));
            for id in (0..senders).filter(|_| run % 3 == 0) {
                let id_of_run = order(&format!("{run}"), None, 0).id;
                sim.order(
                    id,
                    Order {
                        id: id_of_run,
                        ..urgent(10 * usize::from(id))
                    },
                )
                .unwrap();
            }
            sim.play_run(&mut posts);
        }
        assert_eq!(heard(&sim, 5, 0..99).is_empty(), senders == 0);
        posts.0
    };
    let quiet = record(0, false);
    assert!(record(1, false) == quiet && record(20, false) == quiet);
    assert!(record(20, true) != quiet);
}

/// Posts hear when a change takes force. Of these lengths, some have just enough turns in one run. The rover's
/// slots do differ, since it competes for the other turns like any rover.
#[test]
fn an_announcement_has_the_same_turns_beside_urgent_orders_and_both_arrive() {
    let scenario = canyon(16, 2_000.0, 16);
    let arrive = |on: StationId, senders: Range<StationId>| {
        let arrives = |len| {
            let mut sim = start(&mut scenario.clone());
            (senders.clone()).for_each(|id| sim.order(id, urgent(90)).unwrap());
            (on..16).for_each(|id| sim.crash(id));
            let bytes = noise(0, len);
            sim[0].node.announce(&[(Serial::MAX, &bytes)]);
            let run = sim.play_run(&mut ());
            assert!(heard(&sim, 0, run..run + 1).len() >= senders.len() / 2);
            let mut has_it = |id| sim[id].node.take_announcements() == [&bytes[..]];
            assert!(len > 750 || (1..on).all(&mut has_it));
            has_it(20)
        };
        Vec::from_iter((750..4_000).step_by(125).map(arrives))
    };
    let alone = arrive(1, 0..0);
    assert!(alone[0] && alone.contains(&false));
    for (on, senders) in [(16, 0..0), (16, 1..16), (16, 0..16), (1, 0..1)] {
        assert_eq!(alone, arrive(on, senders));
    }
}

#[test]
fn twenty_in_a_camp_far_out_on_a_long_fence_are_heard_within_two_runs() {
    let mut scenario = canyon(800, 30_000.0, 20);
    let mut spots = Vec::from_iter(scenario.stations[..800].iter().map(|it| it.place));
    spots.sort_by(|a, b| a.x_m.total_cmp(&b.x_m));
    (0..800).for_each(|it| scenario.stations[it].place = spots[it]);
    let mut sim = start(&mut scenario);
    (0..20).for_each(|id| sim.order(id, urgent(90)).unwrap());
    let [first, last] = [(); 2].map(|()| sim.play_run(&mut ()));
    assert_eq!(heard(&sim, 799, first..last + 1).len(), 20);
}

#[test]
fn one_that_has_arrived_with_no_quorum_is_called_neither_withdrawn_nor_expired() {
    for is_withdrawn in [false, true] {
        let mut scenario = canyon(12, 4_000.0, 12);
        let mut sim = start(&mut scenario);
        play(&mut sim);
        let off = break_fence(&mut sim, &scenario);
        let run = sim.play_run(&mut ()) + 1;
        let (to, last_run) = (Some(1), Some(run).filter(|_| !is_withdrawn));
        sim.order(
            0,
            Order {
                to,
                last_run,
                ..urgent(40)
            },
        )
        .unwrap();
        (0..2).for_each(|_| _ = sim.play_run(&mut ()));
        assert_eq!(heard(&sim, 1, run..run + 1), [0].into());
        if is_withdrawn {
            sim[0].call(|node, _| node.withdraw(urgent(0).id));
        }
        off.iter().for_each(|&id| sim.restart(id).unwrap());
        for _ in 0..8 {
            sim.play_run(&mut ());
            let told = fate(&sim, 0, "help");
            assert!(!matches!(
                told,
                Some(OrderFate::Withdrawn | OrderFate::Expired)
            ));
        }
        assert_eq!(
            fate(&sim, 0, "help"),
            delivered(run + Run::from(is_withdrawn), 0)
        );
    }
}

/// Loses every frame of the locks, so that a run has neither a proposal nor a report.
struct NoLocks;

impl Probe for NoLocks {
    fn plans(&mut self, block: Block<'_>) {
        if block.layout.kind == PhaseKind::Locks {
            block.plans.iter_mut().for_each(|it| it.speak.clear());
        }
    }
}

#[test]
fn urgent_orders_arrive_in_a_run_whose_acceptors_lock_nothing() {
    let mut sim = start(&mut canyon(16, 4_000.0, 1));
    (0..3).for_each(|id| sim.order(id, urgent(90)).unwrap());
    let run = sim.play_run(&mut NoLocks);
    for id in 3..16 {
        assert_eq!(crate::fence::decision(&sim, id, run), None);
        assert_eq!(heard(&sim, id, run..run + 1).len(), 3, "rover {id}");
    }
}

#[test]
#[should_panic(expected = "some wait")]
fn known_issue_twenty_long_ones_from_a_camp_are_heard_in_one_run() {
    let mut sim = start(&mut canyon(24, 4_000.0, 24));
    (0..20).for_each(|id| sim.order(id, urgent(200)).unwrap());
    let run = sim.play_run(&mut ());
    assert_eq!(heard(&sim, 23, run..run + 1).len(), 20, "some wait");
}
