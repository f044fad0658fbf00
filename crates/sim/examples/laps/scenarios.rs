use anyhow::{Context, Result, bail};
use quiet_mesh_core::{Change, Role, Run, ScheduleKind};
use quiet_mesh_scenario::generate::{self, CanyonRecipe, Joint};
use quiet_mesh_scenario::{Fault, FaultKind, Scenario, ScriptedInput};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Options, Schedule};

/// The mesh called `name` with the inputs and faults that `options` ask for. A folder's scenario
/// is played as it is.
pub fn scenario(options: &Options, name: &str, seed: u64) -> Result<Scenario> {
    let mut scenario = match name.contains('/') {
        true => Scenario::load(name)?,
        false => with_events(options, mesh(name, options.stations, seed)?, seed),
    };
    match options.schedule {
        Some(Schedule::Apertures) => scenario.class.schedule = ScheduleKind::Apertures,
        Some(Schedule::OneSpeaker) => scenario.class.schedule = ScheduleKind::OneSpeaker,
        Some(Schedule::Aloha) => scenario.class.schedule = ScheduleKind::Aloha,
        None => {}
    }
    scenario.class.laps = options.laps.or(scenario.class.laps);
    scenario.longest_link = options.longest_link.unwrap_or(scenario.longest_link);
    Ok(scenario)
}

fn mesh(name: &str, stations: usize, seed: u64) -> Result<Scenario> {
    let mut recipe = CanyonRecipe {
        ground_seed: seed,
        winding: true,
        ..CanyonRecipe::new(stations)
    };
    let number = |text: &str| text.parse().context(format!("unknown mesh `{name}`"));
    let cliques = |size, joint| Ok(generate::cliques(stations, number(size)?, joint, seed));
    match (name, name.split_once('x'), name.strip_suffix('s')) {
        ("canyon", ..) => {}
        ("branched", ..) => recipe.branches = 3,
        ("wide", ..) => recipe.floor_m = 400.0,
        ("hairpins", ..) => recipe.hairpins = true,
        ("long", ..) => (recipe.length_m, recipe.degree) = (70.0 * stations as f64, Some(6)),
        ("pass", ..) => recipe.pass = true,
        ("basin", ..) => return Ok(generate::basin(stations, seed)),
        ("ladder", ..) => {
            let mut ladder = generate::ladder(stations, seed);
            ladder.set_ground(Some(CanyonRecipe::new(stations).ground()));
            ladder.ground_seed = seed;
            return Ok(ladder);
        }
        (_, Some((size, links)), _) => return cliques(size, Joint::Links(number(links)?)),
        (_, _, Some(size)) => return cliques(size, Joint::SharedStation),
        _ => bail!("unknown mesh `{name}`"),
    }
    Ok(recipe.generate(seed)?.scenario)
}

fn with_events(options: &Options, mut scenario: Scenario, seed: u64) -> Scenario {
    let (rovers, rng) = (scenario.rovers(), &mut SmallRng::seed_from_u64(seed));
    scenario.class.min_cut = options.min_cut.unwrap_or(scenario.class.min_cut);
    scenario.runs = options.runs;
    if let Some(reach_m) = options.drive {
        scenario.moves = generate::moves(&scenario, 1.0, reach_m, seed);
    }
    scenario.inputs = generate::inputs(&scenario, seed);
    let mut give = |station, field: &str, change| {
        let (run, field) = (0, field.to_owned());
        scenario.inputs.push(ScriptedInput {
            run,
            station,
            field,
            change,
        });
    };
    for &station in &rovers {
        if let Some(bits) = options.bits {
            let tally = 1 << (bits - 1) | rng.random::<u32>() >> (34 - bits).min(31);
            give(station, "tally", Change::Add(tally));
            give(station, "priority", Change::Set(rng.random_range(32..64)));
        }
    }
    scenario.inputs.sort_by_key(|input| input.run);
    scenario.faults = generate::faults(&scenario, options.faults, 0..options.runs, seed);
    for run in (0..options.runs).filter(|_| options.cut) {
        scenario.faults.push(cut(&scenario, run, rng));
    }
    if options.cold {
        scenario.faults.push(Fault {
            at: 0.9,
            until: Some(0.99),
            kind: FaultKind::Crash,
            stations: rovers,
        });
    }
    scenario.faults.sort_by(|a, b| a.at.total_cmp(&b.at));
    scenario
}

/// Cuts off up to 40% of the mesh, in half of the runs from the start, for 10 to 60% of the run.
fn cut(scenario: &Scenario, run: Run, rng: &mut SmallRng) -> Fault {
    let mut stations = scenario.west_to_east(Role::Rover);
    stations.truncate(rng.random_range(1..=stations.len() * 2 / 5));
    let at = run as f64 + rng.random_range(-0.4..0.4_f64).max(0.0);
    Fault {
        at,
        until: Some(at + rng.random_range(0.1..0.6)),
        kind: FaultKind::Cut,
        stations,
    }
}
