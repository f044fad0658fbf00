//! Six rovers' stores as 0.1.3 left them in mid-season.
//!
//! Rover N has a tally of 10^N. Rover 5 holds site 4 and stopped after run 1, rover 2 wants that site,
//! and rover 4 stopped after run 2. Since run 3, rover 0 has taken an input of 2 and a second order.

use std::path::Path;

use quiet_mesh_core::{
    Catalog, Class, Fate, Fleet, Order, OrderFate, OrderId, OrderRefusal, Place, Role, StationId,
};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::{Setup, Sim};
use quiet_mesh_station::{FileVolume, RedbStore};
use serde_json::json;

const FLEET_ID: &str = "617c810815e9d2c8";

/// The fleet at the end of run 3, with empty stores for the `wiped`.
fn upgraded(dir: &Path, wiped: &[StationId]) -> Sim<RedbStore> {
    let names = ["census", "sites", "orders"].map(str::to_owned);
    let algorithm = Catalog::default().resolve(&names).unwrap();
    let mut class = Class::new(6, 1, 5, 5);
    class.fit(&*algorithm);
    let setup = Setup {
        fleet: Fleet::new(class, 0, vec![Role::Rover; 6], algorithm).unwrap(),
        mesh: Mesh {
            range_m: 100.0,
            stations: vec![Place::default(); 6],
            ..Mesh::default()
        },
        site: None,
        seed: 1,
    };
    let store = |id| {
        let name = format!("store-{id}.redb");
        let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-4-fleet");
        if !wiped.contains(&id) {
            std::fs::copy(golden.join(&name), dir.join(&name)).unwrap();
        }
        RedbStore::open(FileVolume(dir.join(name)), FLEET_ID).unwrap()
    };
    let mut sim = Sim::with_stores(&setup, store).unwrap();
    (0..6).for_each(|id| sim.crash(id));
    (0..4).for_each(|_| _ = sim.play_run(&mut ()));
    sim
}

#[test]
fn a_fleet_upgraded_in_mid_season_keeps_its_tallies_state_orders_and_results() {
    for (wiped, away) in [(&[][..], &[5][..]), (&[1], &[5]), (&[], &[1, 5])] {
        let dir = tempfile::tempdir().unwrap();
        let mut sim = upgraded(dir.path(), wiped);
        let present = (0..6).filter(|id| !away.contains(id));
        present.for_each(|id| sim.restart(id).unwrap());
        let result = |sim: &Sim<_>, run| sim.outcome(3, run).unwrap()?.decision.map(|it| it.result);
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
            };
            assert_eq!(sim.order(0, again), answer);
        }
    }
}
