//! A relay's radio plays the cells of a roll call if and only if it began that roll call.

use quiet_mesh_core::{Catalog, PhaseKind, Plan, Role};
use quiet_mesh_scenario::FenceLayout;
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_sim::player::setup;
use quiet_mesh_sim::{Block, Probe, Sim};

/// One station's plan for each block on the air.
struct Plans(usize, Vec<(quiet_mesh_core::Block, Plan)>);

impl Probe for Plans {
    fn plans(&mut self, block: Block<'_>) {
        self.1.push((block.layout, block.plans[self.0].clone()));
    }
}

#[test]
fn a_dead_relay_plays_its_pledge_out_and_a_late_one_stays_out_of_it() {
    let mut scenario = CanyonRecipe::new(20).generate(1).unwrap().scenario;
    scenario.lay_fence(FenceLayout::Sides).unwrap();
    let algorithm = scenario.algorithm(&Catalog::default()).unwrap();
    let setup = setup(&scenario, algorithm, 1).unwrap();
    let (timing, relay) = (setup.fleet.timing(), scenario.ids_of(Role::Relay)[0]);
    let play = |down: std::ops::Range<u64>| {
        let (mut sim, mut plans) = (Sim::new(&setup), Plans(relay.into(), Vec::new()));
        for index in 0..timing.blocks_per_run() {
            if down.contains(&index) {
                sim.crash(relay);
            } else if sim.node(relay).is_none() {
                sim.restart(relay).unwrap();
            }
            sim.step(&mut plans);
        }
        plans.1
    };
    let sound = play(0..0);
    let roll_call = sound.iter().find(|it| it.0.kind == PhaseKind::RollCall);
    let roll_call = roll_call.unwrap().0.index;
    let (dead, late) = (
        play(roll_call + 1..u64::MAX),
        play(roll_call..roll_call + 1),
    );
    for (((block, sound), (_, dead)), (_, late)) in sound.iter().zip(&dead).zip(&late) {
        let is_pledged = block.pledged_at == Some(roll_call);
        assert_eq!(dead == sound, is_pledged || block.index < roll_call);
        assert_eq!(late == sound, !is_pledged);
    }
}
