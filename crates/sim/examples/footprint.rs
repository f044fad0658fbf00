//! What the core asks of one station's processor. It records what some stations hear in a
//! scenario's second run, and replays that to each alone, with its planner.

use std::time::{Duration, Instant};

use anyhow::Context;
use peak_alloc::PeakAlloc;
use quiet_mesh_core::{Catalog, Input, Plan, Planner, Run, Slot, StationId, Time};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_sim::player::setup;
use quiet_mesh_sim::{Host, Setup, Sim, on_frames};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const RUN: Run = 1;

type Heard = (Slot, Vec<u8>);

#[derive(Default)]
struct Calls(Vec<Duration>);

impl Calls {
    fn time(&mut self, call: impl FnOnce()) {
        let started = Instant::now();
        call();
        self.0.push(started.elapsed());
    }
}

fn main() -> anyhow::Result<()> {
    let folder = std::env::args().nth(1).context("name a scenario")?;
    let mut scenario = Scenario::load(folder)?;
    let algorithm = scenario.algorithm(&Catalog::default())?;
    let setup = setup(&scenario, algorithm, 1)?;
    let (mut sim, rovers) = (Sim::new(&setup), scenario.rovers());
    sim.play_run(&mut ());
    for &id in &rovers {
        sim.submit(id, 0, &Input::add(id.into()));
    }
    let sampled = rovers.iter().step_by(rovers.len().div_ceil(20));
    let before = |&id: &StationId| (sim[id].clone(), Vec::new());
    let mut sampled = Vec::from_iter(sampled.map(before));
    sim.play_run(&mut on_frames(|it, frame| {
        for (_, heard) in (sampled.iter_mut()).filter(|(host, _)| it.listeners.contains(&host.id)) {
            heard.push((it.slot, frame.to_vec()));
        }
    }));

    // With room, so that the timings do not count as the core's memory.
    let mut calls = [(); 5].map(|()| Calls(Vec::with_capacity(1 << 23)));
    let replays = (sampled.iter()).map(|(host, heard)| replay(&setup, host, heard, &mut calls));
    let heap = replays.max().unwrap_or(0);
    let timing = setup.fleet.timing();
    println!("{timing:?}\npeak heap: {} KiB", heap >> 10);
    let mut busy = Duration::ZERO;
    let names = ["start_run", "plan", "advance", "frame", "hear"];
    for (name, Calls(times)) in names.iter().zip(&mut calls) {
        times.sort();
        let at = |share: f64| times[(share * (times.len() - 1) as f64) as usize];
        let (each, [median, most, worst]) =
            (times.len() / sampled.len(), [0.5, 0.999, 1.0].map(at));
        println!("{name}: {each} a run, median {median:.1?}, 99.9% {most:.1?}, worst {worst:.1?}");
        busy += times.iter().sum::<Duration>() / sampled.len() as u32;
    }
    let a_slot = busy / timing.slots_per_run as u32;
    println!("all: {busy:.1?} a run, {a_slot:.0?} a slot");
    Ok(())
}

/// Returns the most heap that the station held.
fn replay(setup: &Setup, host: &Host, heard: &[Heard], calls: &mut [Calls; 5]) -> usize {
    let [starts, plans, advances, frames, hears] = calls;
    let (class, timing, id) = (setup.fleet.class(), setup.fleet.timing(), host.id);
    let others = HEAP.current_usage();
    HEAP.reset_peak_usage();
    let (mut node, mut plan) = (host.node.clone(), Plan::default());
    let mut frame = vec![0; timing.frame_len];
    let mut planner = setup.fleet.fence().is_none().then(|| match &setup.site {
        Some(site) => Planner::apertures(class, id, setup.fleet.roles()[usize::from(id)], site),
        None => Planner::new(class, id),
    });
    let key = node.keys().schedule_key(RUN).expect("a later run");
    starts.time(|| planner.iter_mut().for_each(|it| it.start_run(&key)));
    let fix = setup.mesh.stations[usize::from(id)];
    let mut heard = heard.iter().peekable();
    for block in 0..=timing.blocks_per_run() {
        let layout = (block < timing.blocks_per_run()).then(|| timing.block(block));
        let start = layout.map_or(timing.slots_per_run, |it| it.first_slot);
        let (run, slot) = (RUN, start);
        advances.time(|| _ = node.advance(Time::At { run, slot }));
        while node.poll_write(&host.store).is_some() {
            node.written(true);
        }
        let Some(layout) = layout else {
            break;
        };
        plans.time(|| match &mut planner {
            Some(it) => it.plan(block, Some(fix), &mut plan),
            None => plan = node.plan(block).unwrap_or_default(),
        });
        for slot in start..layout.end_slot() {
            if let Some((_, bytes)) = heard.next_if(|it| it.0 == slot) {
                hears.time(|| node.hear(slot, bytes));
            } else if plan.speak.binary_search(&((slot - start) as u32)).is_ok() {
                frames.time(|| node.frame(slot, &mut frame[..layout.frame_len]));
            }
        }
    }
    let has_committed = std::iter::from_fn(|| node.poll_event()).any(|event| {
        matches!(event, quiet_mesh_core::Event::Outcome(outcome) if outcome.decision.is_some())
    });
    assert!(has_committed, "station {id} did not commit");
    HEAP.peak_usage() - others
}
