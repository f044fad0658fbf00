//! Whether a run commits follows from the fixed stations alone, since a change shows posts a commit. Where a
//! commit needs rovers, what the fixed stations transmit still does not.

use std::collections::BTreeSet;

use quiet_mesh_core::chain::Epoch;
use quiet_mesh_core::{Catalog, Input, MemoryStore, PhaseKind, Plan, Run, StationId};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Block, Disk, Power, Probe, Sim, player};
use rand::prelude::*;

use crate::announcements::noise;
use crate::changeovers::change_over;
use crate::fence::{canyon, relays};
use crate::fleets::{order, resolve};
use crate::roots::{central, impair};

const ROVERS: StationId = 60;
const RUNS: Run = 20;

/// Those of some more runs: calm ones, which need no retry, and others that no retry saves.
const LAST_LOSSES: [f64; 6] = [0.0, 0.0, 0.0, 0.9, 0.93, 0.96];

/// All that the relays did, and how far each had got.
#[derive(Default)]
struct Record {
    plans: Vec<Plan>,
    /// After each block: its own vote, the votes that it holds, and whether it knows of a quorum.
    progress: Vec<Option<(bool, usize, bool)>>,
    /// After each run: whether it has the announcement.
    holders: Vec<bool>,
    /// By run, the relays that saw it decided, and those that were up and did not.
    commits: Vec<[usize; 2]>,
    /// The runs in which anyone transmitted in a retry.
    retried: BTreeSet<Run>,
    /// The control of the recoveries: whether the last run has committed. If not, nobody plays a retry.
    has_committed: Option<bool>,
    /// The control. Each entry that a listener hears takes the place of a relay's frame in the spread.
    crowded_out: Option<usize>,
}

impl Probe for Record {
    fn plans(&mut self, block: Block<'_>) {
        if block.layout.is_retry && block.plans.iter().any(|it| !it.speak.is_empty()) {
            self.retried.insert(block.run);
        }
        if !block.layout.is_retry || self.has_committed != Some(false) {
            self.plans.extend_from_slice(&block.plans[ROVERS.into()..]);
        }
        if let (PhaseKind::Spread, Some(frames)) = (block.layout.kind, &mut self.crowded_out) {
            for plan in &mut block.plans[ROVERS.into()..] {
                *frames -= plan.speak.drain(..plan.speak.len().min(*frames)).count();
            }
        }
    }

    fn needs(&self, it: Reception<'_>) -> bool {
        self.crowded_out.is_some() && it.speaker < ROVERS
    }

    fn frame(&mut self, _: Run, it: Reception<'_>, _: &mut [u8]) {
        (self.crowded_out.iter_mut())
            .for_each(|frames| *frames += usize::from(it.speaker < ROVERS));
    }
}

/// Plays the same faults with one rover in `step` on, or none for 0. Busy ones send long orders.
fn play(
    scenario: &Scenario,
    (step, is_busy): (StationId, bool),
    crowded_out: Option<usize>,
) -> Record {
    let mut record = Record {
        crowded_out,
        ..Record::default()
    };
    let (mut scenario, rng) = (scenario.clone(), &mut SmallRng::seed_from_u64(0));
    let algorithm = resolve(Catalog::default(), "census sites orders");
    scenario.class.fit(&*algorithm);
    let mut sim = Sim::new(&player::setup(&scenario, algorithm, 1).unwrap());
    let (relays, centre) = (relays(&scenario), central(&scenario));
    let (on, off): (Vec<_>, Vec<_>) = (0..ROVERS).partition(|id| id.checked_rem(step) == Some(0));
    off.iter().for_each(|&id| sim.crash(id));
    let (timing, announcement) = (sim.fleet().timing().clone(), noise(1, 3_000));
    let mut holders = vec![relays[0]];
    for run in 0..RUNS + LAST_LOSSES.len() as Run {
        for &id in on.iter().filter(|_| is_busy) {
            sim.submit(id, run, &Input::add(1 << 20));
            _ = sim.order(id, order(&format!("{id}-{run}"), None, 400));
        }
        // So much is lost that many runs hang on a single frame.
        let loss = match LAST_LOSSES.get((run.wrapping_sub(RUNS)) as usize) {
            Some(&loss) => loss,
            None => [0.1, 0.6, 0.7, 0.75, 0.8][run as usize % 5],
        };
        impair(&mut sim, &scenario, |_, _| loss);
        let mut struck = Vec::from_iter(relays.choose_multiple(rng, relays.len() / 8).copied());
        struck.extend(centre[..3].iter().filter(|_| rng.random_bool(0.5)));
        struck.retain(|_| loss > 0.0);
        let moment = |id| (id, rng.random_range(0..timing.blocks_per_run() - 1));
        let struck = Vec::from_iter(struck.into_iter().map(moment));
        sim[*relays.choose(rng).unwrap()].disk = Disk::new(rng.random_range(0..3), None);
        for &id in holders.iter().filter(|_| run >= RUNS / 2) {
            sim[id].node.announce(&[(u64::MAX, &announcement)]);
        }
        for block in 0..timing.blocks_per_run() {
            (struck.iter().filter(|it| it.1 == block)).for_each(|it| sim.crash(it.0));
            sim.step(&mut record);
            let status = |&id| sim.node(id).map(|it| it.status());
            let statuses = Vec::from_iter(relays.iter().map(status));
            if timing.block(block).kind == PhaseKind::Decision {
                let count = |saw| {
                    statuses
                        .iter()
                        .flatten()
                        .filter(|it| it.decided == saw)
                        .count()
                };
                record.commits.push([true, false].map(count));
            }
            let progress = statuses
                .into_iter()
                .map(|it| it.map(|it| (it.voted, it.votes, it.decided)));
            record.progress.extend(progress);
        }
        for &id in &relays {
            holders.extend((!sim[id].node.take_announcements().is_empty()).then_some(id));
            record.holders.push(holders.contains(&id));
            if sim.power(id) == Power::Down {
                if rng.random_bool(0.2) {
                    sim[id].store = MemoryStore::default();
                }
                sim.restart(id).unwrap();
            }
        }
    }
    record
}

#[test]
fn twin_fleets_commit_and_transmit_alike_whichever_rovers_are_on() {
    let scenario = canyon(ROVERS.into(), 5_000.0, 1);
    let empty = play(&scenario, (0, false), None);
    let retries = 1..empty.commits.len();
    let retried = &empty.retried;
    assert!(
        retries.contains(&retried.len()),
        "only some retry: {retried:?}"
    );
    for rovers in [(ROVERS, true), (7, false), (1, true)] {
        let twin = play(&scenario, rovers, None);
        assert_eq!(twin.commits, empty.commits, "{rovers:?}");
        assert!(twin.progress == empty.progress, "{rovers:?}");
        assert!(twin.holders == empty.holders, "{rovers:?}");
        assert!(twin.plans == empty.plans, "{rovers:?}");
    }
    let kinds = empty.commits.iter().map(|it| it.map(|count| count > 0));
    assert_eq!(
        BTreeSet::from_iter(kinds).len(),
        3,
        "none, some and all commit: {:?}",
        empty.commits
    );
}

#[test]
fn they_would_not_if_rovers_took_the_relays_frames() {
    let scenario = canyon(ROVERS.into(), 5_000.0, 1);
    let [empty, full] = [0, 1].map(|step| play(&scenario, (step, false), Some(0)));
    assert_ne!(empty.commits, full.commits);
}

/// Plays the relays' faults of a `seed`, in which many runs commit only by a rover's snapshot or entry.
fn recover(seed: u64, step: StationId, is_control: bool) -> Record {
    let mut scenario = canyon(ROVERS.into(), 4_000.0, 1);
    let rng = &mut SmallRng::seed_from_u64(seed);
    let algorithm = resolve(Catalog::default(), "census orders");
    scenario.class.reports = 32 * usize::from(seed % 4 == 3);
    scenario.class.fit(&*algorithm);
    let mut setup = player::setup(&scenario, algorithm.clone(), seed).unwrap();
    let mut link = setup.fleet.link().clone();
    if seed.is_multiple_of(2) {
        // As after an upgrade, the rovers have had the vote.
        link.floor = Epoch::first(0, setup.fleet.roles(), 1).floor;
    }
    setup.fleet = setup.fleet.in_epoch(link);
    let (mut sim, mut record) = (Sim::new(&setup), Record::default());
    let (relays, centre) = (relays(&scenario), central(&scenario));
    let timing = sim.fleet().timing().clone();
    let mut along = relays.clone();
    along.sort_by_key(|&id| scenario.stations[usize::from(id)].place.x_m as i64);
    let mut images = Vec::from_iter(relays.iter().map(|&id| sim[id].clone()));
    let is_offer = |it: &u64| timing.block(*it).kind == PhaseKind::Offers;
    let offers = Vec::from_iter((0..timing.blocks_per_run()).filter(is_offer));
    for run in 0..12 {
        if rng.random_bool(0.05) {
            change_over(&mut sim, algorithm.clone());
        }
        // One fault a run, or nearly every run would have a retry in both twins.
        let fault = if run == 3 { 0 } else { rng.random_range(0..10) };
        let share = [0.1, 0.7, 1.0][rng.random_range(0..3)] * f64::from(fault == 0);
        let is_old = rng.random_bool(0.3);
        for (&id, image) in relays.iter().zip(&mut images) {
            if rng.random_bool(share) {
                let old = is_old.then(|| (image.store.clone(), image.link_estimates.clone()));
                sim.crash(id);
                (sim[id].store, sim[id].link_estimates) = old.unwrap_or_default();
            }
            if sim.power(id) == Power::Down {
                sim.restart(id).unwrap();
            }
            if run == 2 {
                *image = sim[id].clone();
            }
        }
        for id in 0..ROVERS {
            match id.checked_rem(step) == Some(0) {
                true => _ = sim.order(id, order(&format!("{id}-{run}"), None, 400)),
                false => sim.crash(id),
            }
        }
        impair(
            &mut sim,
            &scenario,
            |_, _| if fault == 1 { 0.6 } else { 0.1 },
        );
        let side = [along[..along.len() * rng.random_range(3..8) / 10].to_vec()];
        let struck = &centre[..rng.random_range(1..8) * usize::from((2..4).contains(&fault))];
        // Faults begin with the run, or about an offer. A cut often heals before the spread.
        let near_offer = offers.choose(rng).unwrap() + rng.random_range(0..3) - 1;
        let from = near_offer * rng.random_range(0..2);
        let until = near_offer + [1, 2, 99][rng.random_range(0..3)];
        for block in 0..timing.blocks_per_run() {
            (struck.iter().filter(|_| block == from)).for_each(|&id| sim.crash(id));
            let is_cut = (4..8).contains(&fault) && (from..until).contains(&block);
            sim.medium().set_cuts(&side[..usize::from(is_cut)]);
            sim.step(&mut record);
        }
        let has_committed = |&&id: &&_| sim[id].node.last_commit().is_some_and(|it| it.run == run);
        let commits = relays.iter().filter(has_committed).count();
        record.commits.push([commits, relays.len() - commits]);
        record.has_committed = is_control.then_some(commits > 0);
    }
    record
}

/// `TWINS=100..400` plays other histories.
#[test]
fn twin_fleets_transmit_alike_where_a_rover_decides_whether_runs_commit() {
    let seeds = std::env::var("TWINS").unwrap_or("0..8".into());
    let seeds = Vec::from_iter(seeds.split("..").map(|it| it.parse::<u64>().unwrap()));
    let (mut runs, mut retries, mut hang_on_rovers) = (0, 0, Vec::new());
    for seed in seeds[0]..seeds[1] {
        let [empty, one, all] = [0, ROVERS, 1].map(|step| recover(seed, step, false));
        for twin in [&one, &all] {
            assert_eq!(twin.retried, empty.retried, "seed {seed}");
            assert!(twin.plans == empty.plans, "seed {seed}");
        }
        (runs, retries) = (runs + empty.commits.len(), retries + empty.retried.len());
        hang_on_rovers.extend((empty.commits != all.commits).then_some(seed));
    }
    assert!((runs / 5..runs * 4 / 5).contains(&retries), "{retries}");
    let is_heard = |&seed: &u64| recover(seed, 0, true).plans != recover(seed, 1, true).plans;
    assert!(hang_on_rovers.iter().any(is_heard), "the control");
}

/// A parked rover crashes after a run's decision, and is back in the middle of the next run.
#[test]
fn a_parked_rover_s_input_does_not_decide_whether_it_transmits_after_a_crash() {
    use quiet_mesh_core::Role;

    let mut scenario = canyon(12, 1_000.0, 1);
    let parked = central(&scenario)[3];
    scenario.stations[usize::from(parked)].role = Role::Rover;
    let plans = |has_input: bool, crashes_before: PhaseKind| {
        let mut sim = crate::fence::fleet(&scenario);
        sim.play_run(&mut ());
        crate::fence::play_until(&mut sim, crashes_before);
        sim.step(&mut ());
        if has_input {
            sim.submit(parked, 2, &Input::add(1));
        }
        sim.crash(parked);
        crate::fence::play_until(&mut sim, PhaseKind::RollCall);
        crate::fence::play_until(&mut sim, PhaseKind::Reports);
        sim.restart(parked).unwrap();
        let mut plans = crate::announcements::Plans::default();
        sim.play_run(&mut plans);
        plans.0.finalize()
    };
    let [without, with] = [false, true].map(|it| plans(it, PhaseKind::Decision));
    assert_eq!(without, with);
    // One that has seen the run to its end does transmit.
    assert_ne!(without, plans(false, PhaseKind::Beacon));
}
