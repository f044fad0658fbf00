//! An announcement goes from any station of a fenced fleet to all, in two runs.

use std::collections::BTreeSet;

use quiet_mesh_core::{MemoryStore, PhaseKind, Role, Serial, StationId};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_sim::{Block, Disk, Probe, Sim};
use rand::prelude::*;

use crate::fence::{canyon, counted, decision, fleet};
use crate::fleets::order;
use crate::roots::impair;

/// Hands `bytes` to one station. Each passes on what it gets, as its driver would. Returns how many
/// lack them after each of two runs.
fn announce(sim: &mut Sim, first: StationId, bytes: &[u8], probe: &mut impl Probe) -> [usize; 2] {
    let all = 0..sim.fleet().class().stations as StationId;
    let mut lacking = BTreeSet::from_iter(all.clone().filter(|&id| id != first));
    sim[first].node.announce(&[(Serial::MAX, bytes)]);
    let counts = [(); 2].map(|()| {
        sim.play_run(probe);
        lacking.retain(|&id| {
            let has_it = sim[id]
                .node
                .take_announcements()
                .iter()
                .any(|it| it == bytes);
            sim[id]
                .node
                .announce(&[(Serial::MAX, bytes)][..has_it.into()]);
            !has_it
        });
        lacking.len()
    });
    all.for_each(|id| sim[id].node.announce(&[]));
    counts
}

pub fn noise(seed: StationId, len: usize) -> Vec<u8> {
    Vec::from_iter(SmallRng::seed_from_u64(seed.into()).random_iter().take(len))
}

/// The stations, of every `step`, from which an announcement has not reached all in two runs.
fn too_slow(scenario: &Scenario, step: usize, len: usize, loss: f64) -> Vec<StationId> {
    let mut sim = fleet(scenario);
    impair(&mut sim, scenario, |_, _| loss);
    let firsts = (0..scenario.stations.len() as StationId).step_by(step);
    Vec::from_iter(firsts.filter(|&id| announce(&mut sim, id, &noise(id, len), &mut ())[1] > 0))
}

/// As when the side that committed is destroyed, and its rovers bring the others a forced change.
#[test]
fn a_rover_s_announcement_goes_before_a_snapshot_that_the_relays_cannot_use() {
    let scenario = canyon(12, 2_000.0, 12);
    let (mut sim, relays) = (fleet(&scenario), scenario.ids_of(Role::Relay));
    (0..2).for_each(|_| _ = sim.play_run(&mut ()));
    for &id in &relays {
        sim[id].store = MemoryStore::default();
        sim.restart(id).unwrap();
    }
    // These stay on the air, and make no entry.
    (relays.iter()).for_each(|&id| sim[id].disk = Disk::new(u32::MAX, None));
    (0..2).for_each(|_| _ = sim.play_run(&mut ()));
    assert_eq!(decision(&sim, 0, 3), None);
    assert_eq!(announce(&mut sim, 5, &noise(5, 750), &mut ())[1], 0);
}

#[test]
fn an_announcement_reaches_a_short_fence_from_every_station() {
    for (camp, len) in [(1, 400), (1, 1_500), (12, 1_500)] {
        assert_eq!(
            too_slow(&canyon(12, 3_000.0, camp), 1, len, 0.1),
            [0; 0],
            "{len} bytes, camps of {camp}"
        );
    }
}

#[test]
fn an_announcement_reaches_the_main_job_s_fleet() {
    assert_eq!(
        too_slow(&canyon(800, 30_000.0, 1), 3 * 41, 1_500, 0.1),
        [0; 0]
    );
}

#[test]
fn a_theft_s_announcement_takes_one_run_and_a_longer_one_reaches_all_or_none_in_it() {
    let scenario = canyon(12, 3_000.0, 1);
    let (mut sim, all) = (fleet(&scenario), scenario.stations.len());
    impair(&mut sim, &scenario, |_, _| 0.1);
    for id in (0..all as StationId).step_by(3) {
        let [short, long] =
            [750, 1_500].map(|len| announce(&mut sim, id, &noise(id, len), &mut ())[0]);
        assert!(short == 0 && [0, all - 1].contains(&long), "from {id}");
    }
}

/// All pass on two earlier ones by turns, as their drivers do. A second rover gets another a run later.
#[test]
fn an_announcement_takes_two_runs_although_others_are_under_way() {
    for (camp, first) in [1, 12]
        .into_iter()
        .flat_map(|it| (0..8).map(move |id| (it, id)))
    {
        let scenario = canyon(12, 1_000.0, camp);
        let (mut sim, all) = (fleet(&scenario), 0..scenario.stations.len() as StationId);
        let texts = [0, 1, 2, 3].map(|it| noise(4 * first + it, 1_500));
        let mut lacking = BTreeSet::from_iter(all.clone().filter(|&id| id != first));
        for run in 0..4 {
            for id in all.clone() {
                let nth = match run {
                    2.. if id == first => 2,
                    3 if id == first + 1 => 3,
                    _ => run % 2,
                };
                sim[id]
                    .node
                    .announce(&[((nth as Serial) << 44, &texts[nth])]);
            }
            sim.play_run(&mut ());
            lacking.retain(|&id| !sim[id].node.take_announcements().contains(&texts[2]));
        }
        assert_eq!(lacking, BTreeSet::new(), "from {first}, in camps of {camp}");
    }
}

#[test]
fn a_run_tells_who_holds_the_announcement_and_takes_no_other_for_it() {
    let scenario = canyon(12, 3_000.0, 1);
    let (mut sim, all) = (fleet(&scenario), 0..scenario.stations.len() as StationId);
    let (lacking, behind) = ([2, all.end - 1], [5, 12]);
    for id in all.clone().filter(|it| !lacking.contains(it)) {
        sim[id]
            .node
            .announce(&[(0, if behind.contains(&id) { b"old" } else { b"new" })]);
    }
    sim.play_run(&mut ());
    let holders = |id: StationId, bytes| BTreeSet::from_iter(sim[id].node.holders(bytes));
    let expected = all.filter(|it| !lacking.contains(it) && !behind.contains(it));
    assert_eq!(holders(0, b"new"), expected.collect());
    assert_eq!(holders(5, b"old"), BTreeSet::new());
}

/// A hash of the plans of all fixed stations, and the slots in which rovers listen to a delivery.
#[derive(Default)]
pub struct Plans(pub blake3::Hasher, u32);

impl Probe for Plans {
    fn plans(&mut self, block: Block<'_>) {
        for (plan, &is_fixed) in block.plans.iter().zip(block.in_fence) {
            if is_fixed {
                self.0.update(format!("{plan:?}").as_bytes());
            } else if block.layout.kind == PhaseKind::Delivery {
                self.1 += plan.listen.iter().map(|it| it.count_ones()).sum::<u32>();
            }
        }
    }
}

#[test]
fn an_announcement_changes_no_relay_s_plan_and_dies_out_when_nobody_passes_it_on() {
    let scenario = canyon(12, 3_000.0, 1);
    let [mut plain, mut announcing] = [(); 2].map(|()| fleet(&scenario));
    let [mut without, mut with, mut later] = [(); 3].map(|()| Plans::default());
    (0..2).for_each(|_| _ = plain.play_run(&mut without));
    assert_eq!(
        announce(&mut announcing, 3, &noise(0, 1_000), &mut with)[1],
        0
    );
    assert_eq!(with.0.finalize(), without.0.finalize());
    counted(&mut announcing, &scenario.rovers());
    announcing.play_run(&mut later);
    assert!(with.1 > 0 && (without.1, later.1) == (0, 0));
}

#[test]
fn a_rover_that_has_missed_a_run_commits_the_next_though_an_announcement_fills_the_blobs() {
    let mut sim = crate::fenced_orders::start(&mut canyon(12, 1_000.0, 12));
    sim.crash(4);
    sim.order(0, order("a", Some(1), 20)).unwrap();
    sim.play_run(&mut ());
    sim.restart(4).unwrap();
    (0..12).for_each(|id| sim[id].node.announce(&[(Serial::MAX, &noise(2, 8_000))]));
    let run = sim.play_run(&mut ());
    assert_eq!(decision(&sim, 0, run).unwrap().excluded, [0; 0]);
    assert!(decision(&sim, 4, run).is_some());
}

#[test]
fn so_does_one_that_brings_an_announcement_itself() {
    for seed in 0..6 {
        let mut sim = crate::fenced_orders::start(&mut canyon(9, 200.0, seed));
        sim.crash(4);
        let missed = sim.play_run(&mut ());
        sim.restart(4).unwrap();
        assert_eq!(announce(&mut sim, 4, &noise(4, 2_500), &mut ())[1], 0);
        assert!(decision(&sim, 4, missed + 1).is_some(), "seed {seed}");
    }
}

#[test]
fn a_rover_with_no_snapshot_leaves_its_cells_to_those_who_bring_one_after_a_power_cut() {
    for seed in 0..6 {
        let mut sim = crate::fenced_orders::start(&mut canyon(9, 200.0, seed));
        let all = 0..sim.fleet().class().stations as StationId;
        all.clone().for_each(|id| sim.crash(id));
        sim[4].store = Default::default();
        sim.restart(4).unwrap();
        sim[4].node.announce(&[(Serial::MAX, &noise(4, 700))]);
        (0..2).for_each(|_| _ = sim.play_run(&mut ()));
        sim.order(4, order("a", Some(1), 20)).unwrap();
        all.filter(|&id| id != 4)
            .for_each(|id| sim.restart(id).unwrap());
        let run = sim.play_run(&mut ());
        assert!(decision(&sim, 0, run).is_some(), "seed {seed}");
    }
}
