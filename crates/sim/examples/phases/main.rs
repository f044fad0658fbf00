//! Plays runs on the fence, and prints each phase, and what the runs achieved.
//!
//! `cargo run --release -p quiet-mesh-sim --example phases -- --help`

mod play;
mod reports;
mod spending;

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use clap::{Parser, ValueEnum};
use quiet_mesh_core::{Catalog, PhaseKind, Timing};
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_scenario::{RadioProfile, Scenario};
use rayon::prelude::*;

use self::play::{Sample, play};

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "winding")]
    ground: Ground,
    #[arg(long, default_value_t = 800)]
    rovers: usize,
    #[arg(long, default_value_t = 30.0)]
    km: f64,
    /// Side canyons.
    #[arg(long, default_value_t = 0)]
    branches: usize,
    /// The relays' own range, in metres.
    #[arg(long)]
    reach: Option<f64>,
    #[arg(long)]
    colours: Option<u8>,
    /// The share of the relays that the fence is laid to bear being down.
    #[arg(long)]
    bears: Option<f64>,
    /// Takes the ground of this scenario, such as a real river.
    #[arg(long)]
    on: Option<std::path::PathBuf>,
    /// The deviation of the logarithm of each path's range.
    #[arg(long, default_value_t = 0.0)]
    shadowing: f64,
    /// How that varies: pairs, smooth or places.
    #[arg(long, default_value = "pairs")]
    shadows: String,
    /// The channel's rule: collisions or sinr.
    #[arg(long, default_value = "collisions")]
    channel: String,
    #[arg(long, default_value = "reference")]
    radio: String,
    /// In slots, if a modem or a slow processor lengthens the radio's.
    #[arg(long, default_value_t = 1)]
    turnaround: u64,
    /// The rovers on each spot. They drive to new spots before every run.
    #[arg(long, default_value_t = 1)]
    camps: usize,
    /// Packs the camps at the western end of the ground, each just out of the next one's range.
    #[arg(long)]
    one_end: bool,
    /// The share of all stations that is down in each run.
    #[arg(long, default_value_t = 0.05)]
    down: f64,
    /// They fail at any moment of the air time, not before the run. So does a rockfall or a flood.
    #[arg(long)]
    mid_run: bool,
    /// With `--mid-run`, they all fail as a block of this phase begins, such as `gather`.
    #[arg(long, value_parser = |it: &str| serde_json::from_value::<PhaseKind>(it.into()))]
    at: Option<PhaseKind>,
    /// The root fails in every run, at any such moment.
    #[arg(long)]
    root: bool,
    /// A rockfall takes all stations within half as many metres of a listener, in each run.
    #[arg(long, default_value_t = 0.0)]
    rockfall: f64,
    /// So does a flood, elsewhere, but it spares the guards.
    #[arg(long, default_value_t = 0.0)]
    flood: f64,
    /// Each strikes at one of so many listeners, the nearest to the centre.
    #[arg(long)]
    central: Option<usize>,
    /// A further share of the relays is down.
    #[arg(long, default_value_t = 0.0)]
    bad_batch: f64,
    /// The share of frames lost on each link.
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// With `orders`, one rover gives an order in each run. With `sites`, each has a site.
    #[arg(long, default_value = "census", value_delimiter = ',')]
    algorithms: Vec<String>,
    /// The bytes of each rover's report. Eight rovers read them, from one end to the other.
    #[arg(long, default_value_t = 0)]
    reports: usize,
    /// Fleets, each on a ground of its own.
    #[arg(long, default_value_t = 16)]
    fleets: u64,
    /// The runs of each fleet.
    #[arg(long, default_value_t = 16)]
    runs: u64,
    /// The seed of the first fleet. Each later one takes the next.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Prints the first fleet's phases too, and where the air of its last run went.
    #[arg(long)]
    phases: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Ground {
    Straight,
    Winding,
    Hairpins,
    Junction,
    /// A winding floor of 300 m.
    Wide,
}

fn scenario(options: &Options, seed: u64) -> Result<Scenario> {
    let recipe = CanyonRecipe {
        ground_seed: seed,
        length_m: options.km * 1e3,
        winding: !matches!(options.ground, Ground::Straight | Ground::Hairpins),
        hairpins: options.ground == Ground::Hairpins,
        branches: options.branches + usize::from(options.ground == Ground::Junction),
        floor_m: if options.ground == Ground::Wide {
            300.0
        } else {
            100.0
        },
        ..CanyonRecipe::new(options.rovers)
    };
    let class = quiet_mesh_scenario::generate::class(options.rovers);
    let mut scenario = Scenario::new(class, 250.0, vec![Default::default(); options.rovers]);
    let given = options.on.as_ref().map(Scenario::load).transpose()?;
    scenario.set_ground(given.map_or_else(|| Some(recipe.ground()), |it| it.ground));
    scenario.relays.bears = options.bears;
    scenario.class.radio = RadioProfile::named(&options.radio)
        .map_err(|it| anyhow!(it))?
        .radio;
    let turnaround = &mut scenario.class.radio.turnaround_slots;
    *turnaround = options.turnaround.max(*turnaround);
    (scenario.relays.relay_range_m, scenario.relays.colours) = (options.reach, options.colours);
    (scenario.impairments.shadowing, scenario.ground_seed) = (options.shadowing, seed);
    scenario.impairments.shadows = serde_json::from_value(options.shadows.clone().into())?;
    scenario.impairments.channel = serde_json::from_value(options.channel.clone().into())?;
    scenario.class.reports = options.reports;
    scenario.lay_fence()?;
    (scenario.class).fit(&*Catalog::default().resolve(&options.algorithms)?);
    Ok(scenario)
}

fn print_phases(timing: &Timing) {
    let mut kinds = BTreeMap::<_, (u64, usize, u64)>::new();
    for phase in timing.phases() {
        let (slots, len, ns) = kinds.entry((phase.is_retry, phase.kind)).or_default();
        (*slots, *len, *ns) = (*slots + phase.slots(), phase.frame_len, *ns + phase.ns());
    }
    println!(" slots  frame       ms");
    for ((is_retry, kind), (slots, len, ns)) in kinds {
        let (ms, retry) = (ns as f64 / 1e6, if is_retry { " (retry)" } else { "" });
        println!("{slots:>6} {len:>6} {ms:>8.1}  {kind:?}{retry}");
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    let algorithm = Catalog::default().resolve(&options.algorithms)?;
    let fleet = |seed| {
        let scenario = scenario(&options, seed)?;
        let samples = play(&scenario, algorithm.clone(), &options, seed)?;
        Ok((scenario.class, samples))
    };
    let seeds = options.seed..options.seed + options.fleets;
    let fleets: Vec<_> = seeds.into_par_iter().map(fleet).collect::<Result<_>>()?;
    let samples = Vec::from_iter(fleets.iter().flat_map(|it| &it.1));
    if options.phases {
        print_phases(&Timing::of(&fleets[0].0));
        let spent = fleets[0].1.iter().filter_map(|it| it.spending.as_ref());
        spent.for_each(|it| it.print());
    }
    let timings = Vec::from_iter(fleets.iter().map(|it| Timing::of(&it.0)));
    let span = |figure: fn(&Timing) -> f64| {
        let figures = timings.iter().map(figure);
        let (least, most) = (
            figures.clone().fold(f64::MAX, f64::min),
            figures.fold(0.0, f64::max),
        );
        format!("{least:.3} to {most:.3}")
    };
    let total = |figure: fn(&Sample) -> f64| samples.iter().map(|it| figure(it)).sum::<f64>();
    let share = |figure| 100.0 * total(figure) / total(|it| it.up as f64);
    println!(
        "{} stations, air {} s, deadline {} s; of the rovers up in {} runs, {:.2}% commit, {:.2}% are members",
        span(|it| it.stations as f64),
        span(Timing::air_seconds),
        span(Timing::deadline_seconds),
        samples.len(),
        share(|it| it.commits as f64),
        share(|it| it.members as f64),
    );
    println!(
        "  {:.2}% were owed the run, and {:.2}% of those commit",
        share(|it| it.owed as f64),
        100.0 * total(|it| it.owed_commits as f64) / total(|it| it.owed as f64),
    );
    let mut worst = samples.clone();
    worst.sort_by_key(|it| 10_000 * it.members / it.up);
    let worst = worst.iter().take(6).map(|it| {
        let percent = |count| 100 * count / it.up;
        let [members, commits, owed] = [it.members, it.commits, it.owed].map(percent);
        format!("{members}/{commits}/{owed} in {:?}", it.name)
    });
    println!(
        "  the worst runs' members/commits/owed, in %: {}",
        Vec::from_iter(worst).join(", ")
    );
    let mut stalls = BTreeMap::new();
    for stall in samples.iter().flat_map(|it| &it.stalls) {
        *stalls.entry(format!("{stall:?}")).or_insert(0) += 1;
    }
    let mean_ms = |figure| 1e3 * total(figure) / samples.len() as f64;
    println!(
        "  a rover sends for {:.1} ms and listens for {:.0} ms; {} runs lost; {stalls:?}",
        mean_ms(|it| it.transmit_s),
        mean_ms(|it| it.listen_s),
        samples.iter().filter(|it| it.commits == 0).count(),
    );
    println!(
        "  a relay is on the air for {:.0} ms; {} runs used the retries, of {} s",
        mean_ms(|it| it.relay_s),
        samples.iter().filter(|it| it.has_retried).count(),
        span(Timing::retry_seconds),
    );
    if options.reports > 0 {
        let mut reads = Vec::from_iter(samples.iter().flat_map(|it| {
            let share = |&read| (100.0 * read as f64 / it.up as f64, it.name);
            it.reports_read.iter().map(share)
        }));
        reads.sort_by(|a, b| a.0.total_cmp(&b.0));
        let worst = reads
            .iter()
            .take(6)
            .map(|it| format!("{:.0} in {:?}", it.0, it.1));
        println!(
            "  the window takes {} s; {:.2}% of the reports are read; the worst readers' %: {}",
            span(Timing::window_seconds),
            reads.iter().map(|it| it.0).sum::<f64>() / reads.len() as f64,
            Vec::from_iter(worst).join(", "),
        );
    }
    Ok(())
}
