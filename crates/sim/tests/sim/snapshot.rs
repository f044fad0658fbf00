//! What the snapshot promises, on every schedule that hides the mesh.

use quiet_mesh_core::{Block, Catalog, MemoryStore, OrderFate, PhaseKind, ScheduleKind, StationId};
use quiet_mesh_scenario::generate;
use quiet_mesh_sim::Sim;
use quiet_mesh_sim::player;
use serde_json::json;

use crate::fleets::*;

const ROVERS: StationId = 40;

/// Plays `history` on a canyon whose rovers each have 100, and a site of their own.
fn from_the_start(history: impl Fn(&mut Sim)) {
    use ScheduleKind::{Apertures, Cells, OneSpeaker};
    for schedule in [Cells, Apertures, OneSpeaker] {
        println!("on {schedule:?}");
        let canyon = generate::CanyonRecipe::new(ROVERS.into()).generate(5);
        let mut scenario = canyon.unwrap().scenario;
        scenario.algorithms = ["census", "sites", "orders:64"].map(str::to_owned).into();
        match schedule {
            Cells => scenario.lay_fence().unwrap(),
            _ => scenario.class.schedule = schedule,
        }
        let algorithm = scenario.algorithm(&Catalog::default()).unwrap();
        let mut sim = Sim::new(&player::setup(&scenario, algorithm, 1).unwrap());
        for id in 0..ROVERS {
            add(&mut sim, id, 100);
            set(&mut sim, id, "site", u32::from(id) + 1);
        }
        history(&mut sim);
    }
}

/// The same once a run has counted them.
fn on_every_schedule(history: impl Fn(&mut Sim)) {
    from_the_start(|sim| {
        assert_eq!(play(sim)["sum"], 4000);
        history(sim);
    });
}

#[test]
fn a_rover_that_misses_the_proposal_that_first_counts_it_is_a_member_as_soon_as_it_is_back() {
    for runs_away in [0, 2] {
        from_the_start(|sim| {
            let timing = sim.fleet().timing().clone();
            let is_late = |it: &Block| {
                it.kind == PhaseKind::Gather
                    || it.first_slot >= timing.rank_slot.max(1) && it.kind == PhaseKind::Gossip
            };
            let late = (0..).map(|it| timing.block(it)).find(is_late).unwrap();
            sim.play_to(late.first_slot, &mut ());
            assert_eq!(play_without(sim, 0..1)["count"], 40);
            for _ in 0..runs_away {
                add(sim, 0, 1);
                assert_eq!(play_without(sim, 0..1)["count"], 39);
            }
            add(sim, 0, 5);
            assert_eq!(play(sim)["sum"], 4005 + runs_away);
        });
    }
}

/// Plays the next run until its cutoff slot is next.
fn play_to_guard(sim: &mut Sim) {
    sim.play_to(sim.fleet().timing().cutoff_slot, &mut ());
}

#[test]
fn a_run_that_one_rover_committed_stands_though_that_rover_goes_away() {
    on_every_schedule(|sim| {
        add(sim, 5, 900);
        set(sim, 5, "site", 99);
        set(sim, 9, "site", 99);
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
fn after_the_whole_fleet_restarts_the_first_run_counts_every_sound_disk() {
    on_every_schedule(|sim| {
        // Some have missed the last run, and some have lost their disks.
        (0..ROVERS).step_by(5).for_each(|id| sim.crash(id));
        add(sim, 1, 1);
        play_to_guard(sim);
        end_alone(sim, 1);
        (sim[2].store, sim[3].store) = (MemoryStore::default(), MemoryStore::default());
        (0..ROVERS).for_each(|id| sim.restart(id).unwrap());
        let claims = play(sim);
        assert_eq!([&claims["count"], &claims["season_sum"]], [38, 4001]);
        let census = play(sim);
        assert_eq!([&census["count"], &census["sum"]], [40, 4001]);
        assert_eq!(census["sites"].as_object().unwrap().len(), 40);
    });
}

#[test]
fn an_order_is_delivered_only_once_its_addressee_holds_it() {
    on_every_schedule(|sim| {
        sim.order(0, order("go", Some(7), 2)).unwrap();
        play_to_guard(sim);
        sim.crash(7);
        assert_eq!(play(sim)["orders"][0]["text"], "go");
        (0..2).for_each(|_| assert_eq!(play(sim)["orders"], json!([])));
        assert_eq!(fate(sim, 0, "go"), Some(OrderFate::Carried(1)));
        sim.restart(7).unwrap();
        let orders = [(); 3].map(|()| play(sim)["orders"].take());
        assert_eq!([&orders[0], &orders[2]], [&json!([]); 2]);
        assert_eq!(orders[1][0]["given"], 1);
        let Some(OrderFate::Delivered {
            run: run @ (1 | 5),
            unconfirmed: 0,
        }) = fate(sim, 0, "go")
        else {
            panic!("it is not delivered");
        };
        // It may have learned the first result before the order was carried again.
        let held = committed(sim, 7, run).or(crate::learned::learned(sim, 7, run));
        assert_eq!(held.unwrap().result["orders"][0]["text"], "go");
    });
}
