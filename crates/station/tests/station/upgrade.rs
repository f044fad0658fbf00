//! Six rovers' stores as earlier releases left them.
//!
//! In `format-4-fleet`, rover N has a tally of 10^N. Rover 5 holds site 4 and stopped after run 1, rover 2 wants that site,
//! and rover 4 stopped after run 2. Since run 3, rover 0 has taken an input of 2 and a second order.

use quiet_mesh_core::{
    Catalog, Class, Fate, Fleet, MemoryStore, Order, OrderFate, OrderId, OrderRefusal, Place,
    Record, Role, StationId,
};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::{Setup, Sim};
use quiet_mesh_upgrade::{Files, convert};
use serde_json::{Value, json};

/// The fleet at the end of run 3, with empty stores for the `wiped`.
fn upgraded(wiped: &[StationId]) -> Sim {
    let stores = ("format-4-fleet", "617c810815e9d2c8");
    load(stores, &["census", "sites", "orders"], (0, 4), wiped)
}

/// A fleet that is down before `next_run`, with the stores of one folder and fleet id. Each `season`
/// has had one epoch.
fn load(
    (folder, fleet_id): (&str, &str),
    algorithms: &[&str],
    (season, next_run): (u32, u64),
    wiped: &[StationId],
) -> Sim {
    let names = Vec::from_iter(algorithms.iter().map(|&it| it.to_owned()));
    let algorithm = Catalog::default().resolve(&names).unwrap();
    let mut class = Class::new(6, 1, 5, 5);
    class.fit(&*algorithm);
    let fleet = Fleet::new(class, season, vec![Role::Rover; 6], algorithm).unwrap();
    let mut link = fleet.link().clone();
    link.season = season;
    let setup = Setup {
        fleet: fleet.in_epoch(link),
        mesh: Mesh {
            range_m: 100.0,
            stations: vec![Place::default(); 6],
            ..Mesh::default()
        },
        site: None,
        seed: 1,
    };
    let store = |id| {
        let file = format!(
            "{}/tests/{folder}/store-{id}.redb",
            env!("CARGO_MANIFEST_DIR")
        );
        let files = Files {
            store: Some(std::fs::read(file).unwrap()).filter(|_| !wiped.contains(&id)),
            ..Files::default()
        };
        let records = convert(files, fleet_id, &setup.fleet, id)
            .unwrap()
            .into_iter();
        let records = records.filter_map(|(key, bytes)| Some((Record::from_key(key)?, bytes)));
        MemoryStore(records.collect())
    };
    let mut sim = Sim::with_stores(&setup, store).unwrap();
    (0..6).for_each(|id| sim.crash(id));
    (0..next_run).for_each(|_| _ = sim.play_run(&mut ()));
    sim
}

/// Starts every rover, and returns the `sum` of the third run from then.
fn sum_after_start(sim: &mut Sim) -> Value {
    (0..6).for_each(|id| sim.restart(id).unwrap());
    let run = (0..3).map(|_| sim.play_run(&mut ())).last().unwrap();
    let decision = sim.outcome(0, run).unwrap().unwrap().decision.unwrap();
    assert_eq!(decision.excluded, [0; 0]);
    for (id, run) in (0..6).flat_map(|id| (run - 2..=run).map(move |run| (id, run))) {
        assert_eq!(sim.outcome(id, run).unwrap().unwrap().undone, None);
    }
    decision.result["sum"].clone()
}

/// Under 0.1.3, rover 0 restarted while it was the coordinator, and was out of reach in the last
/// run. Run 5 counted rover 5's 100 and 7 while rover 1 was out of reach. Rover 5's store is a
/// backup from just before that run.
fn with_gaps(wiped: &[StationId]) -> Sim {
    load(
        ("format-4-gaps", "da609e7d21db989b"),
        &["census"],
        (0, 9),
        wiped,
    )
}

#[test]
fn a_row_that_the_upgrade_raises_is_not_given_its_last_input_again() {
    assert_eq!(sum_after_start(&mut with_gaps(&[0, 2, 3, 4])), 107);
}

/// Under 0.1.3, rovers 0 and 2 were counted with 100 and 1,000. Rovers 0 and 1 entered 7 and 30 more in
/// run 2, which aborted, and were no members again. Rover 2 entered 400 more in run 6, which aborted too.
#[test]
fn an_entry_of_an_aborted_run_counts_only_once_its_rover_is_back() {
    let stores = ("format-4-aborts", "bf07458bcd06edad");
    for (away, season_sum) in [([0, 1], 1_500), ([0, 2], 1_130)] {
        let mut sim = load(stores, &["census"], (0, 7), &[5]);
        let present = (0..6).filter(|id| !away.contains(id));
        present.for_each(|id| sim.restart(id).unwrap());
        let run = (0..4).map(|_| sim.play_run(&mut ())).last().unwrap();
        let decision = sim.outcome(3, run).unwrap().unwrap().decision.unwrap();
        assert_eq!(decision.excluded, away);
        assert_eq!(decision.result["season_sum"], season_sum);
        assert_eq!(sum_after_start(&mut sim), 1_537);
    }
}

/// Under 0.1.3, rover 0 was counted with 100. It entered 7 more in run 2, in which all heard each
/// other, and which then aborted.
#[test]
#[should_panic(expected = "no run has counted it")]
fn known_issue_an_entry_of_an_aborted_run_just_before_an_upgrade_is_not_in_season_sum() {
    let stores = ("format-4-last-run-aborts", "9aea62cf4a1e0933");
    let mut sim = load(stores, &["census"], (0, 3), &[]);
    (0..6).for_each(|id| sim.restart(id).unwrap());
    let run = sim.play_run(&mut ());
    let decision = sim.outcome(3, run).unwrap().unwrap().decision.unwrap();
    assert_eq!(decision.result["follows"], 1);
    assert_eq!(decision.result["season_sum"], 100, "no run has counted it");
}

#[test]
fn a_former_coordinator_sees_no_clone_and_no_old_disk_after_the_upgrade() {
    let mut sim = with_gaps(&[]);
    assert_eq!(sum_after_start(&mut sim), 107);
    for run in 9..12 {
        let outcome = sim.outcome(0, run).unwrap().unwrap();
        assert!(!outcome.clone_heard && !outcome.recovery.is_some_and(|it| it.disk_was_old));
    }
}

/// Under 0.3.0 each rover had 100 in the old season. In the new one, from run 3, rover 1 has 5 and
/// has taken 2 more. Rover 5 has been out of reach since before it entered -40 and 30 in run 2.
#[test]
fn stores_of_format_5_keep_their_seasons_apart() {
    let stores = ("format-5-season", "aa96ac7570857080");
    let mut sim = load(stores, &["census"], (1, 6), &[]);
    let sum = sum_after_start(&mut sim);
    let fate = |id, run, key| sim[id].node.fate(run, Some(key), &sim[id].store).unwrap();
    assert_eq!(fate(1, 5, "waiting"), Fate::Counted { run: 7 });
    assert_eq!(fate(5, 2, "fix"), Fate::Lost { run: 6 });
    assert_eq!(fate(5, 2, "sample"), Fate::Counted { run: 7 });
    assert_eq!(sum, 37);
}

#[test]
fn a_fleet_upgraded_in_mid_season_keeps_its_tallies_state_orders_and_results() {
    for (wiped, away) in [(&[][..], &[5][..]), (&[1], &[5]), (&[], &[1, 5])] {
        let mut sim = upgraded(wiped);
        let present = (0..6).filter(|id| !away.contains(id));
        present.for_each(|id| sim.restart(id).unwrap());
        let result = |sim: &Sim, run| sim.outcome(3, run).unwrap()?.decision.map(|it| it.result);
        assert_eq!(result(&sim, 0).unwrap()["orders"][0]["text"], "carried");

        sim.play_run(&mut ());
        let claims = result(&sim, 4).unwrap();
        assert_eq!(claims["follows"], 3);
        assert_eq!(claims["season_sum"], 111_111);
        sim.play_run(&mut ());
        let census = result(&sim, 5).unwrap();
        assert_eq!(census["season_sum"], 111_113);
        assert_eq!(census["sites"], json!({ "4": 5 }));
        assert_eq!(census["orders"].as_array().unwrap().len(), 1);
        assert_eq!(census["orders"][0]["text"], "waiting");

        away.iter().for_each(|&id| sim.restart(id).unwrap());
        (0..2).for_each(|_| _ = sim.play_run(&mut ()));
        let all = result(&sim, 7).unwrap();
        assert_eq!([&all["sum"], &all["coordinator"]], [111_113, 1]);
        assert_eq!(all["sites"], json!({ "4": 5 }));
        let node = sim.node(0).unwrap();
        let fate = |run, key| node.fate(run, Some(key), &sim[0].store).unwrap();
        assert_eq!(fate(0, "k"), Fate::Counted { run: 0 });
        assert_eq!(fate(4, "late"), Fate::Counted { run: 5 });
        let [carried, waiting] = ["carried", "waiting"].map(OrderId::of_key);
        assert_eq!(node.order_fate(carried), Some(OrderFate::Carried(0)));
        let (run, unconfirmed) = (5, 0);
        let delivered = OrderFate::Delivered { run, unconfirmed };
        assert_eq!(node.order_fate(waiting), Some(delivered));
        for (text, answer) in [("carried", Ok(())), ("other", Err(OrderRefusal::KeyReused))] {
            let again = Order {
                id: carried,
                to: Some(3),
                text: text.into(),
                last_run: None,
                given: None,
                place: None,
                is_urgent: false,
            };
            assert_eq!(sim.order(0, again), answer);
        }
    }
}
