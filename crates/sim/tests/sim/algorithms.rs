//! Shared algorithms over whole runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use quiet_mesh_core::{
    Algorithm, Catalog, Census, Event, Field, Fleet, Input, Member, MemoryStore, Refusal, Run,
    StationId, StoreError, Time,
};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Host, Probe, Sim, on_frames};
use serde_json::{Value, json};

use crate::fleets::*;

const STATIONS: StationId = 12;

fn fleet_of(list: &str) -> Sim {
    let algorithm = resolve(Catalog::default().with(Ratio), list);
    Sim::new(&setup(STATIONS.into(), algorithm))
}

#[test]
fn several_algorithms_share_a_run_and_an_unset_reading_is_left_out() {
    let mut sim = fleet_of("census min top:1 vote");
    set(&mut sim, 3, "reading", 40);
    set(&mut sim, 5, "vote", 0);
    sim.submit(7, 0, &Input::add(9));
    let mut expected = json!({
        "coordinator": 0, "count": 12, "sum": 9, "season_sum": 9, "follows": null,
        "min": { "station": 3, "value": 40 },
        "top:1": [{ "station": 7, "value": 9 }],
        "vote": { "count": 1, "winner": 0, "votes": { "0": 1 } },
    });
    assert_eq!(play(&mut sim), expected);
    let counted = sim.outcome(3, 0).unwrap().unwrap().counted;
    assert_eq!(counted.unwrap(), [0, 0, 0, 40, Field::UNSET]);

    // Whether a reading is set outlives the disk, like its value.
    for (id, result) in [(5, "vote"), (4, "min")] {
        restart_with(&mut sim, id, MemoryStore::default());
        play(&mut sim);
        assert_eq!(play(&mut sim)[result], expected[result]);
    }
    expected["follows"] = 4.into();
    assert_eq!(play(&mut sim), expected);
}

#[test]
fn an_optional_reading_takes_its_largest_value_and_no_more() {
    let mut sim = fleet_of("max max:vote");
    for (field, max) in [("reading", u32::MAX - 1), ("vote", 65_534)] {
        set(&mut sim, 0, field, max);
        set(&mut sim, 0, field, max + 1);
        let field = field.to_owned();
        let (ticket, answer) = (0, Err(Refusal::Overflow { field, max }));
        assert_eq!(sim.take_events()[1], (0, Event::Answer { ticket, answer }));
    }
    let result = play(&mut sim);
    assert_eq!(result["max"]["value"], u32::MAX - 1);
    assert_eq!(result["max:vote"]["value"], 65_534);
}

#[test]
fn a_coordinator_that_was_deposed_while_it_was_away_has_no_claim() {
    let mut sim = fleet_of("census");
    for (id, priority) in [(0, 50), (5, 40), (7, 40)] {
        set(&mut sim, id, "priority", priority);
    }
    assert_eq!(play(&mut sim)["coordinator"], 0);
    set(&mut sim, 5, "priority", 90);
    set(&mut sim, 7, "priority", 80);
    abort_after_the_proposal(&mut sim);
    assert_eq!(
        play(&mut sim)["coordinator"],
        0,
        "a run that nobody committed unseats nobody"
    );
    assert_eq!(play_without(&mut sim, 0..1)["coordinator"], 5);
    sim.crash(5);
    assert_eq!(play(&mut sim)["coordinator"], 7);
}

#[test]
fn a_rover_that_sleeps_through_a_run_claims_wherever_it_wakes() {
    for (runs, slot, recovers) in [(0, Some(1), false), (1, None, true), (1, Some(1), true)] {
        let mut sim = fleet_of("census");
        play(&mut sim);
        sim.pause(3);
        (0..runs).for_each(|_| _ = play(&mut sim));
        slot.inspect(|&slot| _ = sim.play_to(slot, &mut ()));
        sim.resume(3);
        assert_eq!(sim.node(3).unwrap().status().recovering, recovers);
    }
}

#[test]
fn the_coordinator_has_the_highest_priority_and_stays_while_it_is_fit() {
    for list in ["census", "census min:priority"] {
        let mut sim = fleet_of(list);
        let coordinator = |sim: &mut Sim| play(sim)["coordinator"].take();
        set(&mut sim, 4, "priority", 80);
        set(&mut sim, 6, "priority", 80);
        set(&mut sim, 9, "priority", 70);
        assert_eq!(coordinator(&mut sim), 4, "the lower id breaks a tie");
        set(&mut sim, 9, "priority", 100);
        set(&mut sim, 4, "priority", 50);
        assert_eq!(coordinator(&mut sim), 4, "half the highest is fit");
        assert_eq!(coordinator(&mut sim), 4);

        assert_eq!(try_without(&mut sim, 0..6), None);
        assert_eq!(coordinator(&mut sim), 4, "an aborted run unseats nobody");

        set(&mut sim, 4, "priority", 49);
        assert_eq!(coordinator(&mut sim), 9, "less than half is not");
        set(&mut sim, 4, "priority", 120);
        assert_eq!(
            coordinator(&mut sim),
            9,
            "a lost incumbency is not won back"
        );

        sim.pause(9);
        assert_eq!(coordinator(&mut sim), 4, "only a member is fit");
        sim.resume(9);
        set(&mut sim, 9, "priority", 126);
        assert_eq!(coordinator(&mut sim), 4, "an older claim loses");

        sim.restart(4).unwrap();
        assert_eq!(coordinator(&mut sim), 9, "a claimant is no member");
        assert_eq!(coordinator(&mut sim), 9);
    }
}

/// A careless algorithm: it divides by the first member's reading, and there may be no member.
struct Ratio;

impl Algorithm for Ratio {
    fn name(&self) -> String {
        "ratio".to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        vec![Field::optional("divisor", 8)]
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        match members[0].reading(0).unwrap_or(1) {
            200 => (0..200).fold(Value::Null, |inner, _| json!([inner])),
            divisor => json!(100 / divisor),
        }
    }
}

#[test]
fn an_algorithm_that_fails_costs_one_run_and_shows_nothing_on_the_air() {
    let [sound, panicking, too_deep] = [5, 0, 200].map(|divisor| {
        let (mut sim, mut heard) = (fleet_of("census ratio"), Vec::new());
        let mut probe = on_frames(|it, _| heard.push((it.slot, it.posts.len())));
        set(&mut sim, 0, "divisor", divisor);
        sim.submit(1, 0, &Input::add(3));
        sim.play_run(&mut probe);
        let events = sim.take_events();
        for id in 0..STATIONS {
            let outcome = sim.outcome(id, 0).unwrap().unwrap();
            let failed = events.contains(&(id, Event::AlgorithmFailed(0)));
            assert_eq!(failed, divisor != 5);
            assert_eq!(outcome.decision.is_none(), failed);
            assert_eq!(outcome.counted.is_none(), failed);
        }
        set(&mut sim, 0, "divisor", 4);
        sim.play_run(&mut probe);
        let result = committed(&sim, 11, 1).unwrap().result;
        assert_eq!((&result["ratio"], &result["sum"]), (&json!(25), &json!(3)));
        drop(probe);
        heard
    });
    assert!(sound == panicking && sound == too_deep);
}

#[test]
fn a_restarted_fleet_recovers_though_its_algorithm_panics_without_members() {
    let mut sim = fleet_of("census ratio");
    sim.submit(1, 0, &Input::add(3));
    play(&mut sim);
    (0..STATIONS).for_each(|id| sim[id].store = sim[id].store.log());
    restart_all(&mut sim);
    let run = sim.play_run(&mut ());
    assert!(sim[0].events.contains(&Event::AlgorithmFailed(run)));
    let result = play(&mut sim);
    assert_eq!((&result["count"], &result["sum"]), (&json!(12), &json!(3)));
}

#[test]
fn the_algorithm_takes_its_time_whether_a_run_commits_or_aborts() {
    #[derive(Default)]
    struct Calls(AtomicU16);
    impl Algorithm for Calls {
        fn name(&self) -> String {
            "calls".to_owned()
        }

        fn fields(&self) -> Vec<Field> {
            Census.fields()
        }

        fn evaluate(&self, _: &[Member<'_>]) -> Value {
            self.0.fetch_add(1, Ordering::Relaxed);
            Value::Null
        }
    }
    let calls = Arc::new(Calls::default());
    let mut sim = Sim::new(&setup(STATIONS.into(), calls.clone()));
    for (cut, commits) in [(0..0, true), (0..6, false)] {
        assert_eq!(try_without(&mut sim, cut).is_some(), commits);
        assert_eq!(calls.0.swap(0, Ordering::Relaxed), STATIONS);
    }
}

/// Puts a station of another fleet, with the same keys, in the place of station 0.
struct Stranger(Host);

impl Probe for Stranger {
    fn plans(&mut self, block: quiet_mesh_sim::Block<'_>) {
        let (run, slot) = (block.run, block.first_slot);
        assert!(self.0.advance(Time::At { run, slot }));
    }

    fn frame(&mut self, _: Run, delivery: Reception<'_>, frame: &mut [u8]) {
        if delivery.speaker == 0 {
            self.0.node.frame(delivery.slot, frame);
        } else if delivery.listeners.contains(&0) {
            self.0.node.hear(delivery.slot, frame);
        }
    }
}

#[test]
fn a_station_with_another_algorithm_or_class_is_excluded_and_learns_nothing() {
    let algorithm = |list| resolve(Catalog::default(), list);
    let ours = setup(STATIONS.into(), algorithm("census top:3"));
    let (class, mut other_class) = (ours.fleet.class().clone(), ours.fleet.class().clone());
    other_class.period_s = 601;
    for (class, list, is_ours) in [
        (&class, "top:3 census", true),
        (&class, "census top:4", false),
        (&class, "census", false),
        (&other_class, "census top:3", false),
    ] {
        let roles = ours.fleet.roles().to_vec();
        let fleet = Fleet::new(class.clone(), 0, roles, algorithm(list)).unwrap();
        assert_eq!(fleet.fingerprint() == ours.fleet.fingerprint(), is_ours);
        let mut sim = Sim::new(&ours);
        let host = Host::new(&fleet, 0, (sim[0].keys.clone(), 0), MemoryStore::default());
        let mut stranger = Stranger(host.unwrap());
        stranger.0.advance(Time::BeforeFirstRun);
        sim.play_run(&mut stranger);
        let excluded = committed(&sim, 5, 0).unwrap().excluded;
        assert_eq!(excluded, if is_ours { vec![] } else { vec![0] });

        stranger.0.advance(sim.time());
        let outcome = stranger.0.outcome(0).unwrap().unwrap();
        assert_eq!(outcome.decision.is_some(), is_ours);
    }
}

#[test]
fn a_store_is_refused_by_an_algorithm_with_other_fields() {
    let mut sim = fleet_of("census max");
    sim.play_run(&mut ());
    let other = setup(STATIONS.into(), Arc::new(Census));
    let booted = sim[0].restart(&other.fleet, 0);
    assert!(matches!(booted, Err(StoreError::Foreign(what)) if what.contains("reading")));
}
