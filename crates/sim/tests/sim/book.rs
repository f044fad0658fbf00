//! What the book promises, on every schedule that hides the mesh.

use quiet_mesh_core::{
    Catalog, Change, Input, MemoryStore, Order, OrderFate, OrderId, ScheduleKind, StationId, Time,
};
use quiet_mesh_scenario::{FenceLayout, generate};
use quiet_mesh_sim::Sim;
use quiet_mesh_sim::player::setup;
use serde_json::json;

use crate::fleets::{committed, end_alone, play};

const ROVERS: StationId = 40;

/// Plays `history` on a canyon whose rovers have each been counted at 100, with a site of their own.
fn on_every_schedule(history: impl Fn(&mut Sim)) {
    use ScheduleKind::{Apertures, Cells, OneSpeaker};
    for schedule in [Cells, Apertures, OneSpeaker] {
        println!("on {schedule:?}");
        let mut scenario = generate::CanyonRecipe::new(ROVERS.into())
            .generate(5)
            .unwrap()
            .scenario;
        scenario.algorithms = ["census", "sites", "orders:64"].map(str::to_owned).into();
        match schedule {
            Cells => scenario.lay_fence(FenceLayout::Sides).unwrap(),
            _ => scenario.class.schedule = schedule,
        }
        let algorithm = scenario.algorithm(&Catalog::default()).unwrap();
        let mut sim = Sim::new(&setup(&scenario, algorithm, 1).unwrap());
        for id in 0..ROVERS {
            sim.submit(id, 0, &Input::add(100));
            sim.submit(id, 0, &Input::new("site", Change::Set(u32::from(id) + 1)));
        }
        assert_eq!(play(&mut sim)["sum"], 4000);
        history(&mut sim);
    }
}

/// Plays the next run until its guard slot is next.
fn play_to_guard(sim: &mut Sim) {
    let (run, slot) = (sim.time().next_run(), sim.fleet().timing().guard_slot);
    while sim.time() < (Time::At { run, slot }) {
        sim.step(&mut ());
    }
}

#[test]
fn a_run_that_one_rover_committed_stands_though_that_rover_goes_away() {
    on_every_schedule(|sim| {
        sim.submit(5, 0, &Input::add(900));
        for id in [5, 9] {
            sim.submit(id, 0, &Input::new("site", Change::Set(99)));
        }
        play_to_guard(sim);
        assert_eq!(end_alone(sim, 5)["season_sum"], 4900);
        sim.crash(5);
        for follows in 1..4 {
            let result = play(sim);
            assert_eq!([&result["follows"], &result["season_sum"]], [follows, 4900]);
            assert_eq!(result["sites"]["99"], 5);
        }
    });
}

#[test]
fn after_the_whole_fleet_restarts_all_commit_the_first_run_and_count_in_the_second() {
    on_every_schedule(|sim| {
        // Some have missed the last run, and some have lost their disks.
        (0..ROVERS).step_by(5).for_each(|id| sim.crash(id));
        sim.submit(1, 0, &Input::add(1));
        play_to_guard(sim);
        end_alone(sim, 1);
        for id in [2, 3] {
            sim.crash(id);
            sim[id].store = MemoryStore::default();
        }
        (0..ROVERS).for_each(|id| sim.restart(id).unwrap());
        let claims = play(sim);
        assert_eq!([&claims["count"], &claims["season_sum"]], [0, 4001]);
        let census = play(sim);
        assert_eq!([&census["count"], &census["sum"]], [40, 4001]);
        assert_eq!(census["sites"].as_object().unwrap().len(), 40);
    });
}

#[test]
fn an_order_is_delivered_only_once_its_addressee_has_committed_it() {
    on_every_schedule(|sim| {
        let (id, to) = (OrderId::of_key("go"), Some(7));
        let (text, last_run) = ("go".to_owned(), None);
        sim.order(
            0,
            Order {
                id,
                to,
                text,
                last_run,
            },
        )
        .unwrap();
        play_to_guard(sim);
        sim.crash(7);
        assert_eq!(play(sim)["orders"][0]["text"], "go");
        (0..2).for_each(|_| assert_eq!(play(sim)["orders"], json!([])));
        let fate = |sim: &Sim| sim.node(0).unwrap().order_fate(id).unwrap();
        assert_eq!(fate(sim), OrderFate::Carried(1));
        sim.restart(7).unwrap();
        (0..3).for_each(|_| _ = play(sim));
        let (run, unconfirmed) = (5, 0);
        assert_eq!(fate(sim), OrderFate::Delivered { run, unconfirmed });
        assert_eq!(
            committed(sim, 7, run).unwrap().result["orders"][0]["given"],
            1
        );
    });
}
