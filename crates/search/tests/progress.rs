//! Histories in which a run once aborted where it need not have.

use quiet_mesh_core::{Agreement, Change};
use quiet_mesh_search::Action::*;
use quiet_mesh_search::{World, huddle};

#[test]
fn a_station_that_nobody_hears_still_learns_the_decided_table() {
    const UNHEARD: u16 = 7;
    let mut world: World = World::new(&huddle(40, Agreement::Wave));
    for station in 0..40 {
        world.act(Offer(station, Change::Add(1_000_000 + u32::from(station))));
    }
    world.act(Mute(vec![UNHEARD]));
    world.act(Deafen(vec![UNHEARD]));
    while !(0..40).all(|id| id == UNHEARD || world.sim().node(id).unwrap().status().decided) {
        world.step();
    }
    world.act(Deafen(Vec::new()));
    let run = world.play_run();
    let outcome = world.sim().outcome(UNHEARD, run).unwrap().unwrap();
    assert_eq!(outcome.decision.unwrap().excluded, [UNHEARD]);
    assert_eq!(world.finish().failures(), [""; 0]);
}
