use anyhow::{Context, Result, bail};
use quiet_mesh_core::{Change, ScheduleKind};
use quiet_mesh_scenario::generate::{self, CanyonRecipe, Joint};
use quiet_mesh_scenario::{Scenario, ScriptedInput};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Options, Schedule};

/// The mesh called `name` with the inputs and moves that `options` ask for. A folder's scenario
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
    scenario.faults.clear();
    scenario
}
