//! An announcement goes from any station of a fenced fleet to all, in two runs.

use std::collections::BTreeSet;

use quiet_mesh_core::{MemoryStore, PhaseKind, Role, Serial, StationId};
use quiet_mesh_scenario::{Scenario, generate};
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

/// The runs until every station that is `up` has the `bytes` that `first` is handed, if that is under six.
fn runs_to_reach(sim: &mut Sim, up: &[StationId], first: StationId, bytes: &[u8]) -> Option<u32> {
    let mut lacking = BTreeSet::from_iter(up.iter().copied().filter(|&id| id != first));
    sim[first].node.announce(&[(Serial::MAX, bytes)]);
    let runs = (1..6).find(|_| {
        sim.play_run(&mut ());
        lacking.retain(|&id| {
            let has_it = sim[id].node.take_announcements().contains(&bytes.to_vec());
            // A rover that has only heard it hands nothing in.
            let passes_on = has_it && !sim.fleet().is_rover(id);
            (sim[id].node).announce(&[(Serial::MAX, bytes)][..passes_on.into()]);
            !has_it
        });
        lacking.is_empty()
    });
    up.iter().for_each(|&id| sim[id].node.announce(&[]));
    runs
}

/// Each station that is left when so many relays at the west end are down, and the runs that its announcement takes.
fn runs_past_a_dead_end(scenario: &Scenario, dead: usize, step: usize) -> Vec<Option<u32>> {
    let (mut sim, relays) = (fleet(scenario), crate::fence::relays(scenario));
    sim.play_run(&mut ());
    relays[..dead].iter().for_each(|&id| sim.cut_power(id));
    sim.play_run(&mut ());
    let up = [
        &relays[dead..],
        &crate::roots::served(scenario, &relays[..dead]),
    ]
    .concat();
    let firsts = up.iter().step_by(step);
    Vec::from_iter(firsts.map(|&id| runs_to_reach(&mut sim, &up, id, &noise(id, 750))))
}

#[test]
fn an_announcement_reaches_all_though_the_fence_has_lost_one_end() {
    let scenario = canyon(40, 9_000.0, 1);
    for dead in [12, 14, 16, 18] {
        let runs = runs_past_a_dead_end(&scenario, dead, 11);
        assert!(runs.iter().all(|&it| it == Some(1)), "{dead}: {runs:?}");
    }
}

#[test]
fn so_it_does_from_each_station_of_a_remnant() {
    let scenario = canyon(4, 1_600.0, 1);
    for dead in [10, 12, 14, 16] {
        let runs = runs_past_a_dead_end(&scenario, dead, 1);
        // A guard far off the floor has few turns.
        let late = runs.iter().filter(|&&it| it != Some(1)).count();
        assert!(late <= 2 && !runs.contains(&None), "{dead}: {runs:?}");
    }
}

/// How many runs each of `count` announcements of rover 0 takes to reach a relay. It is given `orders` before each.
fn runs_to_hand_in(sim: &mut Sim, count: u16, orders: usize) -> Vec<Option<u32>> {
    let relay = sim.fleet().class().stations as StationId - 1;
    let runs = |nth| {
        for it in 0..orders {
            let mut order = order(&format!("{nth}-{it}"), Some(1), 200);
            order.is_urgent = true;
            sim.order(0, order).unwrap();
        }
        runs_to_reach(sim, &[0, relay], 0, &noise(nth, 900))
    };
    Vec::from_iter((0..count).map(runs))
}

#[test]
fn a_rover_s_own_urgent_orders_neither_delay_its_announcement_nor_wait_for_it() {
    let [without, with] = [0, 8].map(|orders| {
        let mut sim = crate::fenced_orders::start(&mut canyon(12, 1_000.0, 12));
        let run = sim.play_run(&mut ()) + 1;
        let runs = runs_to_hand_in(&mut sim, 1, orders);
        let carried = decision(&sim, 1, run).unwrap().result["orders"].take();
        assert_eq!(carried.as_array().unwrap().is_empty(), orders == 0);
        runs
    });
    assert_eq!([without, with], [[Some(1)]; 2]);
}

#[test]
fn a_crowd_beyond_the_class_delays_no_announcement() {
    let mut scenario = canyon(200, 2_000.0, 200);
    scenario.class.max_degree = 24;
    let mut sim = crate::fenced_orders::start(&mut scenario);
    assert_eq!(runs_to_hand_in(&mut sim, 8, 0), [Some(1); 8]);
    let excluded = (0..200)
        .find_map(|id| decision(&sim, id, 10))
        .unwrap()
        .excluded;
    assert!(excluded.len() > 20, "it is no crowd");
}

/// It takes none up, as when its card hangs.
#[test]
fn a_root_that_lags_behind_an_announcement_leaves_the_proposal_to_another() {
    let scenario = canyon(12, 3_000.0, 1);
    let root = crate::roots::central(&scenario)[0];
    let launches = |is_hung: bool| {
        let (mut sim, bytes) = (fleet(&scenario), noise(0, 600));
        sim.play_run(&mut ());
        sim[0].node.announce(&[(0, &bytes)]);
        sim.play_run(&mut ());
        for id in crate::fence::relays(&scenario) {
            sim[id]
                .node
                .announce(&[(0, &bytes[..])][..usize::from(id != root || !is_hung)]);
        }
        crate::fence::play_until(&mut sim, PhaseKind::Launch);
        let mut launcher = Speaks(root, false);
        sim.step(&mut launcher);
        sim.play_run(&mut ());
        assert!(decision(&sim, 0, 2).is_some());
        launcher.1
    };
    assert_eq!([false, true].map(launches), [true, false]);
}

/// Whether a station has a frame in its plans.
struct Speaks(StationId, bool);

impl Probe for Speaks {
    fn plans(&mut self, block: Block<'_>) {
        self.1 |= !block.plans[usize::from(self.0)].speak.is_empty();
    }
}

#[test]
fn every_guard_of_a_remnant_spreads_an_announcement_in_two_runs() {
    for (seed, dead) in (1..=4).flat_map(|seed| [10, 12, 14].map(|dead| (seed, dead))) {
        let mut scenario = generate::fenced_canyon(4, 1_600.0, seed);
        generate::scatter(&mut scenario, 1, seed);
        let runs = runs_past_a_dead_end(&scenario, dead, 1);
        let is_in_time = runs.iter().all(|it| matches!(it, Some(..=2)));
        assert!(is_in_time, "a guard is late: {seed}, {dead}: {runs:?}");
    }
}

#[test]
#[should_panic(expected = "a guard is late")]
fn known_issue_each_spreads_it_in_one() {
    for (seed, dead) in (1..=4).flat_map(|seed| [10, 12, 14].map(|dead| (seed, dead))) {
        let mut scenario = generate::fenced_canyon(4, 1_600.0, seed);
        generate::scatter(&mut scenario, 1, seed);
        let runs = runs_past_a_dead_end(&scenario, dead, 1);
        assert!(runs.iter().all(|&it| it == Some(1)), "a guard is late");
    }
}
