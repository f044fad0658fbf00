//! Rovers that work in shifts on a fence, with nights in which none is on.

use std::ops::Range;

use quiet_mesh_core::{Catalog, Fleet, Order, OrderFate, PhaseKind, Role, Run, StationId};
use quiet_mesh_sim::{Power, Sim, player};
use serde_json::{Value, json};

use crate::fence::{canyon, play_until};
use crate::fleets::*;

struct Crew {
    sim: Sim,
    rovers: StationId,
    list: &'static str,
    /// All that the rovers have added.
    sum: u64,
}

impl Crew {
    /// Every rover has been in one run.
    fn new(rovers: StationId, length_m: f64, list: &'static str) -> Crew {
        let mut scenario = canyon(rovers.into(), length_m, 1);
        let algorithm = resolve(Catalog::default(), list);
        scenario.class.fit(&*algorithm);
        scenario.fit_fence().unwrap();
        let sim = Sim::new(&player::setup(&scenario, algorithm, 1).unwrap());
        let mut crew = Crew {
            sim,
            rovers,
            list,
            sum: 0,
        };
        crew.work(0..rovers, 1);
        crew
    }

    /// Leaves only these rovers on.
    fn switch(&mut self, on: Range<StationId>) {
        for id in (0..self.rovers)
            .filter(|&id| self.sim.fleet().is_rover(id))
            .collect::<Vec<_>>()
        {
            match (on.contains(&id), self.sim.power(id)) {
                (true, Power::Down) => self.sim.restart(id).unwrap(),
                (false, _) => self.sim.crash(id),
                _ => {}
            }
        }
    }

    /// Each of these rovers adds to its tally before each run, which must count them all. Returns the last result.
    #[track_caller]
    fn work(&mut self, on: Range<StationId>, runs: Run) -> Value {
        self.switch(on.clone());
        let mut result = Value::Null;
        for _ in 0..runs {
            for id in on.clone() {
                add(&mut self.sim, id, 1 + u32::from(id));
                self.sum += 1 + u64::from(id);
            }
            result = play(&mut self.sim);
            let told = ["count", "season_sum"].map(|key| result[key].as_u64().unwrap());
            assert_eq!(
                told,
                [on.len() as u64, self.sum],
                "{on:?} after {}",
                result["follows"]
            );
        }
        result
    }

    /// Begins an epoch with new keys, which only the relays are up for.
    fn retire(&mut self, id: StationId) {
        let last = self.sim.fleet().clone();
        let (mut link, mut roles) = (last.link().clone(), last.roles().to_vec());
        roles[usize::from(id)] = Role::Retired;
        link.rovers.set(id.into(), None);
        link.number += 1;
        let (algorithm, fence) = (
            resolve(Catalog::default(), self.list),
            last.fence().unwrap(),
        );
        let next = Fleet::fenced(
            last.class().clone(),
            link.number,
            roles,
            algorithm,
            fence.clone(),
        );
        self.sim.begin_epoch(next.unwrap().in_epoch(link));
        (last.link().voters()).for_each(|id| self.sim.succeed(id).unwrap());
    }

    fn night(&mut self, runs: Run) {
        self.switch(0..0);
        let relay = self.sim.fleet().link().voters().next().unwrap();
        for _ in 0..runs {
            let run = self.sim.play_run(&mut ());
            assert_eq!(
                self.sim.node(relay).unwrap().last_commit().map(|it| it.run),
                Some(run)
            );
        }
    }
}

#[test]
fn shifts_of_800_280_30_and_1_are_counted_in_their_first_runs() {
    let mut crew = Crew::new(800, 30_000.0, "census sites orders");
    crew.switch(0..280);
    (0..280).for_each(|id| set(&mut crew.sim, id, "site", 1 + u32::from(id)));
    let sites = crew.work(0..280, 1)["sites"].clone();
    assert_eq!(sites.as_object().unwrap().len(), 280);
    for (on, night) in [(280..560, 0), (550..580, 2), (799..800, 1), (0..800, 1)] {
        crew.night(night);
        assert_eq!(crew.work(on, 1)["sites"], sites);
    }
}

/// In each run a site passes to a rover that the next run lacks, so no rover of that run holds its state.
#[test]
fn rovers_that_each_work_one_run_alone_lose_no_step() {
    let mut crew = Crew::new(12, 1_000.0, "census sites:40 vote");
    let mut sites = json!({});
    for (turn, id) in (0..30).zip((0..12).cycle()) {
        crew.night(turn % 3);
        crew.switch(id..id + 1);
        set(&mut crew.sim, id, "site", 1 + turn as u32);
        sites
            .as_object_mut()
            .unwrap()
            .retain(|_, holder| *holder != id);
        sites[(1 + turn).to_string()] = id.into();
        assert_eq!(crew.work(id..id + 1, 1)["sites:40"], sites);
    }
}

#[test]
fn a_night_frees_no_site_and_its_runs_count_nobody() {
    let mut crew = Crew::new(12, 1_000.0, "census sites:2");
    set(&mut crew.sim, 5, "site", 9);
    crew.work(4..8, 2);
    for _ in 0..4 {
        // A rover that starts too late to enter tells no run that has no other.
        crew.switch(0..0);
        crew.sim.step(&mut ());
        crew.switch(0..1);
        assert_eq!(try_without(&mut crew.sim, 0..0), None);
        // One that has lost its store enters, and is no member.
        restart_with(&mut crew.sim, 0, Default::default());
        let result = play(&mut crew.sim);
        assert_eq!(
            (&result["count"], &result["coordinator"]),
            (&json!(0), &Value::Null)
        );
        assert_eq!(
            (&result["season_sum"], &result["sites:2"]),
            (&json!(crew.sum), &json!({"9": 5}))
        );
    }
    assert_eq!(crew.work(0..2, 2)["sites:2"], json!({"9": 5}));
    assert_eq!(crew.work(0..2, 1)["sites:2"], json!({}));
}

#[test]
fn a_shift_is_counted_at_once_after_a_week_with_two_thefts() {
    let mut crew = Crew::new(12, 1_000.0, "census sites orders");
    set(&mut crew.sim, 11, "site", 9);
    crew.work(6..12, 2);
    for stolen in [4, 5] {
        crew.night(504);
        crew.retire(stolen);
    }
    crew.night(1);
    assert_eq!(crew.sim.fleet().roles()[4..6], [Role::Retired; 2]);
    assert_eq!(crew.work(0..4, 1)["sites"], json!({"9": 11}));
    crew.work(6..12, 1);
}

#[test]
fn a_receipt_waits_out_several_nights() {
    let mut crew = Crew::new(12, 1_000.0, "census orders");
    let run = crew.sim.time().next_run();
    let sent = Order {
        last_run: Some(run),
        ..order("a", Some(7), 14)
    };
    crew.sim.order(0, sent).unwrap();
    crew.work(0..12, 1);
    for on in [0..4, 8..12, 0..4] {
        crew.night(40);
        crew.work(on, 7);
    }
    assert_eq!(fate(&crew.sim, 0, "a"), Some(OrderFate::Carried(run)));
    crew.work(6..8, 1);
    crew.night(40);
    crew.work(0..1, 1);
    assert_eq!(fate(&crew.sim, 0, "a"), delivered(run, 0));
}

#[test]
fn an_order_crosses_to_a_shift_that_shares_one_run_and_is_in_no_result_meanwhile() {
    let mut crew = Crew::new(12, 3_000.0, "census orders");
    crew.work(0..4, 1);
    crew.sim.order(0, order("a", Some(7), 14)).unwrap();
    crew.work(0..4, 1);
    assert!((0..40).all(|_| crew.work(0..4, 1)["orders"] == json!([])));
    assert_eq!(crew.work(0..8, 1)["orders"][0]["to"], 7);
    let run = crew.sim.time().next_run() - 1;
    crew.work(4..8, 40);
    crew.night(3);
    crew.work(0..4, 1);
    assert_eq!(fate(&crew.sim, 0, "a"), delivered(run, 0));
}

#[test]
fn a_lone_rover_that_is_killed_after_the_proposal_learns_its_result() {
    let mut crew = Crew::new(12, 1_000.0, "census");
    let run = crew.work(0..1, 2)["follows"].as_u64().unwrap() + 2;
    play_until(&mut crew.sim, PhaseKind::Decision);
    crew.night(1);
    assert_eq!(crew.work(0..1, 1)["follows"], run);
    crew.work(0..1, 5);
    assert!(
        !learned_by_any(&crew.sim, run).is_empty(),
        "it has no result"
    );
}

#[test]
#[should_panic(expected = "it has no result")]
fn known_issue_shifts_that_never_overlap_learn_each_other_s_results() {
    let mut crew = Crew::new(12, 1_000.0, "census");
    // The relays still have the second of these.
    crew.work(0..6, 2);
    crew.work(6..12, 5);
    let learned = crew.sim[6].node.learned(1, &crew.sim[6].store).unwrap();
    assert!(learned.is_some(), "it has no result");
}

/// The snapshot has room to count the holders of two orders at a time, and of none for as long as a shift.
#[test]
fn receipts_for_orders_to_all_add_up_over_shifts_that_are_each_too_few() {
    let mut crew = Crew::new(600, 12_000.0, "census orders");
    let keys = ["a", "b", "c", "d", "e"];
    crew.switch(0..200);
    (keys.iter()).for_each(|key| crew.sim.order(199, order(key, None, 14)).unwrap());
    crew.work(0..200, 6);
    assert_eq!(crew.work(0..200, 1)["orders"], json!([]));
    assert!(matches!(
        fate(&crew.sim, 199, "e"),
        Some(OrderFate::Carried(_))
    ));
    crew.work(199..400, 7);
    for key in keys {
        let told = fate(&crew.sim, 199, key);
        assert!(
            matches!(
                told,
                Some(OrderFate::Delivered {
                    unconfirmed: 200,
                    ..
                })
            ),
            "{key}: {told:?}"
        );
    }
}

#[test]
fn a_coordinator_sits_through_a_run_that_it_commits_and_that_counts_nobody() {
    let mut crew = Crew::new(12, 1_000.0, "census");
    set(&mut crew.sim, 2, "priority", 89);
    assert_eq!(crew.work(2..4, 2)["coordinator"], 2);
    // This one enters, and is no member.
    restart_with(&mut crew.sim, 4, Default::default());
    cut_off(&mut crew.sim, 2..4);
    play_until(&mut crew.sim, PhaseKind::Spread);
    assert_eq!(play(&mut crew.sim)["count"], 0);
    set(&mut crew.sim, 3, "priority", 117);
    assert_eq!(crew.work(2..4, 1)["coordinator"], 2);
}

#[test]
fn a_rover_that_stays_on_passes_orders_between_shifts_that_share_no_run() {
    let mut crew = Crew::new(12, 3_000.0, "census orders");
    crew.work(0..6, 1);
    for (key, to) in [("one", Some(8)), ("all", None)] {
        crew.sim.order(0, order(key, to, 14)).unwrap();
    }
    crew.work(0..6, 20);
    crew.work(5..12, 20);
    crew.work(0..6, 1);
    for key in ["one", "all"] {
        let told = fate(&crew.sim, 0, key);
        assert!(
            matches!(told, Some(OrderFate::Delivered { .. })),
            "{key}: {told:?}"
        );
    }
}

#[test]
fn relays_keep_orders_for_a_shift_that_shares_no_run_and_no_rover() {
    let mut crew = Crew::new(12, 3_000.0, "census orders");
    crew.work(0..6, 1);
    let sent = [
        ("one", Some(8)),
        ("all", None),
        ("other", Some(9)),
        ("off", Some(8)),
    ];
    (sent.iter()).for_each(|&(key, to)| crew.sim.order(0, order(key, to, key.len())).unwrap());
    crew.work(0..6, 4);
    let Some(OrderFate::Carried(carried)) = fate(&crew.sim, 0, "one") else {
        panic!("no run has carried it");
    };
    // Its neighbours' orders push out all but its repeats.
    for nth in 0..12 {
        crew.sim
            .order(1, order(&format!("{nth}"), Some(2), 200))
            .unwrap();
        crew.work(0..6, 1);
    }
    crew.work(0..6, 3);
    crew.sim[0].call(|node, _| node.withdraw(order("off", None, 0).id));
    crew.work(0..6, 1);
    crew.work(1..6, 5);
    crew.night(3);
    crew.work(6..12, 3);
    let runs = crew.sim.time().next_run() - 3..crew.sim.time().next_run();
    let outcomes = runs.map(|run| crew.sim.outcome(8, run).unwrap().unwrap());
    let mut texts = Vec::from_iter(
        outcomes
            .flat_map(|it| it.received)
            .map(|it| it["text"].to_string()),
    );
    texts.sort();
    assert_eq!(texts, [r#""all""#, r#""one""#]);
    crew.night(3);
    crew.work(0..6, 1);
    assert_eq!(fate(&crew.sim, 0, "one"), delivered(carried, 0));
}

#[test]
fn later_orders_push_out_neither_a_call_for_help_nor_the_withdrawal_of_one() {
    let mut crew = Crew::new(12, 3_000.0, "census orders");
    crew.work(0..11, 1);
    for (key, to) in [("help", None), ("off", Some(11))] {
        let order = Order {
            is_urgent: true,
            ..order(key, to, key.len())
        };
        crew.sim.order(0, order).unwrap();
    }
    crew.work(0..11, 4);
    crew.sim[0].call(|node, _| node.withdraw(order("off", None, 0).id));
    for nth in 0..40 {
        let order = order(&format!("{nth}"), Some(2), 400);
        crew.sim.order(1, order).unwrap();
        crew.work(0..11, 1);
    }
    crew.work(0..12, 1);
    let outcome = crew.sim.outcome(11, crew.sim.time().next_run() - 1);
    let received = outcome.unwrap().unwrap().received;
    assert_eq!(
        Vec::from_iter(received.iter().map(|it| &it["text"])),
        ["help"]
    );
}

/// No rover then has the state that it leaves, so the next proposal needs the rows of both runs.
#[test]
fn a_proposal_that_no_rover_heard_costs_the_next_run_no_member() {
    let mut crew = Crew::new(300, 8_000.0, "census sites");
    set(&mut crew.sim, 5, "site", 9);
    play_until(&mut crew.sim, PhaseKind::Spread);
    cut_off(&mut crew.sim, 0..300);
    crew.sim.play_run(&mut ());
    set(&mut crew.sim, 4, "site", 9);
    assert_eq!(crew.work(0..300, 1)["sites"], json!({"9": 5}));
}
