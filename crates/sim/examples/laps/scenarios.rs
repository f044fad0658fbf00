use anyhow::{Context, Result, bail};
use quiet_mesh_core::{Agreement, Carrier, ScheduleKind, StationId};
use quiet_mesh_scenario::generate::{self, Joint};
use quiet_mesh_scenario::{Fault, FaultKind, Scenario};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Options;

/// The last of its runs is the one to measure.
pub fn scenario(options: &Options, name: &str, seed: u64) -> Result<Scenario> {
    let stations = options.stations;
    let number = |text: &str| {
        text.parse()
            .with_context(|| format!("unknown mesh `{name}`"))
    };
    let mut scenario = match name {
        "canyon" => generate::canyon(stations, seed).scenario,
        "ladder" => generate::ladder(stations, seed),
        "basin" => generate::basin(stations, seed),
        folder if folder.contains('/') => Scenario::load(folder)?,
        _ => match (name.split_once('x'), name.strip_suffix('s')) {
            (Some((size, links)), _) => {
                generate::cliques(stations, number(size)?, Joint::Links(number(links)?), seed)
            }
            (_, Some(size)) => {
                generate::cliques(stations, number(size)?, Joint::SharedStation, seed)
            }
            _ => bail!("unknown mesh `{name}`"),
        },
    };
    scenario.class = generate::class(scenario.stations.len());
    let class = &mut scenario.class;
    class.max_diameter = options.hops.unwrap_or(class.max_diameter);
    class.min_cut = options.min_cut;
    class.laps = options.laps;
    class.agreement = if options.phased {
        Agreement::Phased
    } else {
        Agreement::Wave
    };
    if options.plain {
        class.carrier = Carrier::Plain;
    }
    if options.aloha {
        class.schedule = ScheduleKind::Aloha;
    }
    if options.planned {
        scenario.set_places(Some(generate::places(&scenario, 20.0, seed)));
    }
    scenario.runs = 1 + u64::from(options.lasting) + options.earlier_runs;
    scenario.inputs = generate::inputs(&scenario, seed);
    scenario.runs -= options.earlier_runs;
    for input in &mut scenario.inputs {
        input.run = input.run.saturating_sub(options.earlier_runs);
    }
    scenario.faults = match options.faults_of_run {
        None => generate::faults(&scenario, options.faults, 0..scenario.runs, seed),
        Some(run) => (scenario.faults.into_iter())
            .filter(|fault| fault.at.floor() == run)
            .map(|fault| Fault {
                at: fault.at - run,
                until: fault.until.map(|until| until - run),
                ..fault
            })
            .collect(),
    };
    let rng = &mut SmallRng::seed_from_u64(seed);
    if options.lasting {
        for fault in &mut scenario.faults {
            fault.at = fault.at.floor() + rng.random::<f64>();
            fault.until = Some(fault.at + rng.random::<f64>());
        }
    }
    if options.cut {
        scenario.faults.push(cut(&scenario, rng));
    }
    for mut fault in generate::faults(&scenario, options.dead, 0..1, !seed) {
        (fault.at, fault.until) = (0.0, None);
        scenario.faults.push(fault);
    }
    Ok(scenario)
}

/// Cuts off up to 40% of the mesh, in half of the runs from the start, for 10 to 60% of the run.
fn cut(scenario: &Scenario, rng: &mut SmallRng) -> Fault {
    let places = scenario.positions();
    let x_m = |&id: &StationId| places[usize::from(id)].x_m;
    let mut stations = scenario.rovers();
    stations.sort_by(|a, b| x_m(a).total_cmp(&x_m(b)));
    stations.truncate(rng.random_range(1..=stations.len() * 2 / 5));
    let at = (scenario.runs - 1) as f64 + rng.random_range(-0.4..0.4_f64).max(0.0);
    Fault {
        at,
        until: Some(at + rng.random_range(0.1..0.6)),
        kind: FaultKind::Cut,
        stations,
    }
}
