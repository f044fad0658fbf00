//! One seed's history: a storm of faults, then calm until every rover is counted again.

use clap::value_parser;
use quiet_mesh_check::Rule;
use quiet_mesh_core::MAX_STATIONS;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::lineage::census_with;
use crate::nemesis::Nemesis;
use crate::world::WRONG_STATE;
use crate::{Action, Drive, TrialReport, World, meshes};

/// One run ends every recovery and the next counts everyone. The rest allow for bad luck on the air.
const MAX_CALM_RUNS: usize = 5;

/// What decides a history.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Trial {
    /// The source of the mesh, the keys, the inputs and the faults
    #[arg(skip)]
    pub seed: u64,
    /// The fleet's rovers [default: drawn for each seed, from 1 to 24]
    #[arg(long, value_parser = value_parser!(u16).range(1..=MAX_STATIONS as i64))]
    pub stations: Option<u16>,
    /// The runs with faults in each history, before the calm ones
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..=1000))]
    pub runs: u64,
    /// Also change the epoch, and retire and reinstate rovers
    #[arg(long)]
    pub epochs: bool,
    /// Play changes of the fleet over the air, with rival operators, in place of the other faults
    #[arg(long)]
    pub changes: bool,
    /// Put the rovers in a fence, whose relays fail too
    #[arg(long)]
    pub cells: bool,
    /// Also keep a state, and send orders, corrections and clears
    #[arg(long)]
    pub orders: bool,
    /// Let the log beside a rover's identity outlive most of its wipes and rollbacks
    #[arg(long)]
    pub own_entries: bool,
    /// Give one rover's id to other machines and back, with new seasons, a clock that runs ahead,
    /// and clients that send again anywhere
    #[arg(long)]
    pub machines: bool,
    /// With `--machines`, also break what the promises assume of clients. It must fail
    #[arg(long, requires = "machines")]
    pub unassuming: bool,
    /// Also lose any disks and marks, for as long as one station holds the last commit, and keep one rover off. It does
    /// nothing with `--machines`
    #[arg(long)]
    pub disks: bool,
    /// After the faults, leave some stations deaf, mute or dead, and ask for progress all the same
    #[arg(long)]
    pub lasting: bool,
    /// Whether to keep every step in [`TrialReport::trace`]
    #[arg(skip)]
    pub trace: bool,
}

impl Trial {
    /// Plays the history on stores of kind `D`.
    pub fn play<D: Drive>(self) -> TrialReport {
        if self.changes {
            return crate::changes::play(self);
        }
        let mut rng = SmallRng::seed_from_u64(self.seed);
        let mut setup = match self.cells {
            true => meshes::draw_fenced(self.stations.map(usize::from), &mut rng),
            false => meshes::draw(self.stations.map(usize::from), &mut rng),
        };
        if self.orders || self.machines {
            let algorithm = census_with(self.orders, self.machines);
            let fleet = meshes::running(&setup.fleet, 0, setup.fleet.roles().to_vec(), algorithm);
            setup.fleet = fleet.expect("it has a rover");
        }
        let mut world = World::<D>::new(&setup);
        if self.trace {
            world.keep_trace();
        }
        if self.own_entries {
            world.keep_logs(0.8);
        }
        let seeds = [rng.random(), rng.random()];
        let mut nemesis = Nemesis::new(&mut world, &setup.mesh, seeds);
        if self.machines {
            nemesis.mark_a_rover(self.unassuming, self.seed % 4 == 3);
        }
        let absentee = (self.disks && !self.machines).then(|| nemesis.lose_disks(self.runs));
        let is_reckless = nemesis.rage(self.runs, self.epochs);
        world.heal();
        let has_waited = absentee.is_some_and(|it| !world.recovers_without(it, MAX_CALM_RUNS));
        let is_stuck = absentee.is_some() && !world.recovers(None, MAX_CALM_RUNS);
        let last_ailing = self.lasting.then(|| {
            let run = world.play_with_lasting_faults(MAX_CALM_RUNS, &mut rng);
            world.heal();
            run
        });
        let recovered = (0..MAX_CALM_RUNS).any(|_| world.play_calm_run());
        world.act(Action::AskFates);
        let delivered = world.finish_deliveries(MAX_CALM_RUNS);
        let has_sent_all = recovered && world.finish_orders(MAX_CALM_RUNS);
        world.repeat_dropped_keys();
        let mut verdict = world.finish();
        let is_short = |run| verdict.report.progress.short_runs.contains(&run);
        if has_waited {
            verdict
                .faults
                .push("a recovery waited for a rover that was off".to_owned());
        } else if last_ailing.is_some_and(|run| is_short(run) && is_short(run - 1)) {
            let stuck = "a lasting fault kept the others from progress";
            verdict.faults.push(stuck.to_owned());
        } else if !recovered || is_stuck {
            let stuck = format!("{MAX_CALM_RUNS} calm runs did not count every rover");
            verdict.faults.push(stuck);
        } else if !delivered {
            verdict.faults.push("a delivery never ended".to_owned());
        } else if !has_sent_all {
            verdict.faults.push("an order never ended".to_owned());
        }
        if is_reckless {
            // With too many disks gone inputs may go too, but stations must still agree.
            let mut needs_disks = vec![Rule::Exact, Rule::Season, Rule::Counted, Rule::Reported];
            // The judge allows for the spare disks of the whole roster, and an epoch may have fewer.
            needs_disks.extend(self.epochs.then_some(Rule::Follows));
            verdict.faults.retain(|it| !it.ends_with(WRONG_STATE));
            verdict.marks.clear();
            let breaches = &mut verdict.report.breaches;
            breaches.retain(|breach| !needs_disks.contains(&breach.rule));
            (verdict.coverage).insert("seeds with no limit on lost disks, judged on agreement", 1);
        }
        if self.trace {
            let (class, timing) = (setup.fleet.class(), setup.fleet.timing());
            verdict.trace.insert(0, format!("{class:?}\n{timing:?}"));
            verdict.trace.push(verdict.report.progress.to_string());
        }
        verdict
    }
}
