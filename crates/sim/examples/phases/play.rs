//! One fleet's runs, with every answer checked.

use std::sync::Arc;

use anyhow::{Result, ensure};
use quiet_mesh_core::{
    Algorithm, Change, Event, Input, Order, OrderId, PhaseKind, RadioUse, Role, Stall, StationId,
    Time,
};
use quiet_mesh_scenario::{Link, Mesh, Scenario};
use quiet_mesh_sim::air::{Medium, Reception, Service};
use quiet_mesh_sim::{Block, Power, Probe, Sim, player};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Options;
use crate::reports::Window;
use crate::spending::Spending;

/// What one run achieved. Counts are of the rovers that were up throughout and had their rows.
#[derive(Default)]
pub struct Sample {
    /// Its fleet's seed, and its number.
    pub name: (u64, u64),
    pub up: usize,
    pub commits: usize,
    /// Those that one piece of the fence served throughout with a quorum, and those of them that committed.
    pub owed: usize,
    pub owed_commits: usize,
    /// Those that committed as members.
    pub members: usize,
    pub stalls: Vec<Stall>,
    /// A rover's mean.
    pub transmit_s: f64,
    pub listen_s: f64,
    radios: RadioUse,
    /// A relay's mean, of sending and listening.
    pub relay_s: f64,
    /// Whether anyone transmitted in a retry.
    pub has_retried: bool,
    /// By each reader.
    pub reports_read: Vec<usize>,
    pub spending: Option<Spending>,
}

impl Probe for Sample {
    fn plans(&mut self, block: Block<'_>) {
        self.spending.iter_mut().for_each(|it| it.plans(&block));
        for (plan, &is_relay) in block.plans.iter().zip(block.in_fence) {
            let used = RadioUse::of(plan, &block.layout);
            self.has_retried |= block.layout.is_retry && !used.transmit.is_zero();
            match is_relay {
                true => self.relay_s += (used.transmit + used.listen).as_secs_f64(),
                false => self.radios += used,
            }
        }
    }

    fn needs(&self, _: Reception<'_>) -> bool {
        self.spending.is_some()
    }

    fn frame(&mut self, _: u64, frame: Reception<'_>, _: &mut [u8]) {
        self.spending.iter_mut().for_each(|it| it.hear(frame));
    }
}

pub fn play(
    scenario: &Scenario,
    algorithm: Arc<dyn Algorithm>,
    options: &Options,
    seed: u64,
) -> Result<Vec<Sample>> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut sim = Sim::new(&player::setup(scenario, algorithm, seed)?);
    let (rovers, fleet) = (scenario.rovers(), sim.fleet().clone());
    let tallies = Vec::from_iter(rovers.iter().map(|_| rng.random::<u32>()));
    for (&id, &tally) in rovers.iter().zip(&tallies) {
        sim.submit(id, 0, &Input::new("tally", Change::Add(tally)));
        sim.submit(
            id,
            1,
            &Input::new("priority", Change::Set(rng.random_range(0..=100))),
        );
    }
    let has = |name: &str| options.algorithms.iter().any(|it| it.starts_with(name));
    for &id in rovers.iter().filter(|_| has("sites")) {
        sim.submit(id, 2, &Input::new("site", Change::Set(u32::from(id) + 1)));
    }
    let mut play_run = |run: u64| {
        let mesh = mesh(scenario, options, rng);
        *sim.medium() = Medium::new(mesh.clone(), rng.random());
        let (mut sample, failures) = (Sample::default(), failures(&sim, &mesh, options, rng));
        let is_up = |&id: &StationId| {
            failures.iter().all(|it| it.0 != id)
                && sim.node(id).is_some_and(|it| !it.status().recovering)
        };
        let up = Vec::from_iter(rovers.iter().copied().filter(is_up));
        let service = Service::new(fleet.fence().expect("it has one").fence(), &mesh);
        let piece = service.best_piece(&up, |id| failures.iter().all(|it| it.0 != id), |_, _| true);
        let mut owed = piece.rovers;
        if piece.relays.len() < fleet.quorum() {
            owed.clear();
        }
        sample.owed = owed.len();
        let is_shown = options.phases && (seed, run + 1) == (options.seed, options.runs);
        sample.spending = is_shown.then(Spending::default);
        let mut window = (options.reports > 0).then(|| Window::open(&mut sim, &mesh, &up, rng));
        if has("orders") {
            let order = Order {
                id: OrderId::of_key(&run.to_string()),
                to: up.choose(rng).copied(),
                text: "Return to the depot".into(),
                last_run: None,
                is_urgent: false,
                given: None,
                place: None,
            };
            ensure!(sim.order(up[0], order).is_ok(), "an order is refused");
        }
        for block in 0..fleet.timing().blocks_per_run() {
            for &(id, _) in failures.iter().filter(|it| it.1 == block) {
                match fleet.roles()[usize::from(id)] {
                    Role::Relay => sim.crash(id),
                    _ => sim.pause(id),
                }
            }
            sim.step(&mut sample);
        }
        ensure!(
            matches!(sim.time(), Time::At { run: at, .. } if at == run),
            "the run is over"
        );
        let mut agreed = None;
        for (id, event) in sim.take_events() {
            if let (Event::Window(heard), Some(window)) = (&event, &mut window) {
                window.hear(id, heard, &up);
            }
            if let Event::Outcome(outcome) = event
                && outcome.run == run
                && let Some(decision) = outcome.decision
            {
                let is_up = up.binary_search(&id).is_ok();
                sample.commits += usize::from(is_up);
                sample.members += usize::from(is_up && !decision.excluded.contains(&id));
                sample.owed_commits += usize::from(owed.binary_search(&id).is_ok());
                ensure!(
                    *agreed.get_or_insert_with(|| decision.clone()) == decision,
                    "two results"
                );
            }
        }
        if let Some(decision) = agreed {
            let is_member = |id: &StationId| decision.excluded.binary_search(id).is_err();
            let counted = rovers.iter().zip(&tallies).filter(|it| is_member(it.0));
            let sum: u64 = counted.map(|it| u64::from(*it.1)).sum();
            ensure!(decision.result["sum"] == sum, "a wrong sum");
        }
        sample.reports_read = window.map(Window::close).unwrap_or_default();
        sample.stalls = (up.iter())
            .filter_map(|&id| sim.node(id)?.status().last_run?.stall)
            .collect();
        (sample.name, sample.up) = ((seed, run), up.len());
        sample.transmit_s = sample.radios.transmit.as_secs_f64() / up.len() as f64;
        let relays = fleet
            .fence()
            .into_iter()
            .flat_map(|it| &it.fence().stations);
        let lasted = relays.filter(|relay| failures.iter().all(|it| *it != (relay.id, 0)));
        sample.relay_s /= lasted.count() as f64;
        sample.listen_s = sample.radios.listen.as_secs_f64() / up.len() as f64;
        for &(id, _) in &failures {
            match sim.power(id) {
                Power::Down => sim.restart(id)?,
                _ => sim.resume(id),
            }
        }
        Ok(sample)
    };
    (0..options.runs).map(&mut play_run).collect()
}

/// The rovers at new places, and the links with their loss.
fn mesh(scenario: &Scenario, options: &Options, rng: &mut StdRng) -> Mesh {
    let (mut mesh, rovers) = (scenario.mesh(), scenario.rovers());
    let mut spots = scenario.draw_from_floor(4 * rovers.len(), rng);
    if options.one_end {
        spots.sort_by(|a, b| a.x_m.total_cmp(&b.x_m));
    }
    let (mut camps, count) = (Vec::new(), rovers.len().div_ceil(options.camps));
    // Camps that heard each other would be outside the class.
    let apart_m = if options.camps > 1 { mesh.range_m } else { 0.0 };
    for spot in spots {
        if camps.len() < count
            && (apart_m == 0.0 || camps.iter().all(|&it| spot.distance(it) > apart_m))
        {
            camps.push(spot);
        }
    }
    for (&id, place) in rovers.iter().zip(camps.iter().cycle()) {
        mesh.stations[usize::from(id)] = *place;
    }
    if options.loss > 0.0 {
        let link = |a, b| Link {
            a,
            b,
            loss: options.loss,
            one_way: true,
        };
        let links = (0..)
            .zip(mesh.hearers())
            .flat_map(|(a, all)| all.into_iter().map(move |b| link(a, b)));
        mesh.links = Some(links.collect());
    }
    mesh
}

/// Who fails in the next run, and before which block.
fn failures(sim: &Sim, mesh: &Mesh, options: &Options, rng: &mut StdRng) -> Vec<(StationId, u64)> {
    let (fleet, timing) = (sim.fleet(), sim.fleet().timing());
    let layout = fleet.fence().expect("the scenario has a fence");
    let blocks = Vec::from_iter((0..timing.blocks_per_run()).map(|it| timing.block(it)));
    let moment = |is_mid_run: bool, rng: &mut StdRng| {
        let end_ns = |it: &quiet_mesh_core::Block| timing.ns_at(it.end_slot());
        let block = blocks.choose_weighted(rng, |it| {
            let is_meant = (options.at).map_or(it.kind != PhaseKind::Silence, |at| it.kind == at);
            (end_ns(it) - timing.ns_at(it.first_slot)) * u64::from(is_meant)
        });
        block.expect("a run has air").index * u64::from(is_mid_run)
    };
    let stations = Vec::from_iter(0..timing.stations as StationId);
    let count = (options.down * stations.len() as f64).round() as usize;
    let struck = Vec::from_iter(stations.choose_multiple(rng, count));
    let mut failures =
        Vec::from_iter((struck.iter()).map(|&&id| (id, moment(options.mid_run, rng))));
    let relays = (0..).zip(&layout.fence().stations);
    let mut listeners = Vec::from_iter(relays.filter(|it| it.1.colour.is_some()));
    listeners.sort_by_key(|it| layout.rank(it.0));
    failures.extend(options.root.then(|| (listeners[0].1.id, moment(true, rng))));
    listeners.truncate(options.central.unwrap_or(listeners.len()));
    for (across_m, takes_guards) in [(options.rockfall, true), (options.flood, false)] {
        let middle = listeners.choose(rng).expect("a fence has some").1.place();
        let block = moment(options.mid_run, rng);
        for (id, place) in (0..).zip(&mesh.stations) {
            let is_guard = (fleet.index_of(id)).is_some_and(|it| layout.colour(it).is_none());
            if 2.0 * place.distance(middle) < across_m && (takes_guards || !is_guard) {
                failures.push((id, block));
            }
        }
    }
    let batch = (layout.fence().stations.iter()).filter(|_| rng.random_bool(options.bad_batch));
    failures.extend(batch.map(|it| (it.id, 0)));
    failures
}
