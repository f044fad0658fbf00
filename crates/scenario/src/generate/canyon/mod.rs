//! Canyons: a ground, and a mesh of rovers along it.

mod density;
mod ground;
mod scatter;

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{Place, Role};
use rand::Rng;

use self::density::{CAMP_SPACING_M, CHOKEPOINT_SPACING_M, Stretch};
use super::{METRES_PER_STATION, RANGE_M, rng, shuffled};
use crate::{Floor, Measures, Scenario};

/// A generated canyon, with the truth that a rival is after.
#[derive(Clone, Debug)]
pub struct Canyon {
    pub scenario: Scenario,
    /// The middle of each sparse stretch.
    pub chokepoints: Vec<Place>,
    /// The middle of each dense stretch.
    pub camps: Vec<Place>,
    /// Where the one relay in the pass stands.
    pub pass: Option<Place>,
}

/// What kind of canyon to generate. Recipes that agree down to `branches` have the same ground and
/// ground secret, whatever the rest and the seed.
#[derive(Clone, Debug, PartialEq)]
pub struct CanyonRecipe {
    /// The source of the ground's bends and forks, and of its secret.
    pub ground_seed: u64,
    /// The length of floor, branches included.
    pub length_m: f64,
    /// The floor's width.
    pub floor_m: f64,
    pub winding: bool,
    /// Whether the main line doubles back on itself all along, in bends of about 110 m radius.
    pub hairpins: bool,
    /// The side branches. Each takes a tenth of the floor, and all of them half at most.
    pub branches: usize,
    /// The roster's size.
    pub stations: usize,
    /// The shares of the floor between which the rovers work.
    pub stretch: Range<f64>,
    /// About this many neighbours everywhere, from 6 up, in place of chokepoints and camps. The
    /// stations that this leaves over are retired, so that sparse and dense meshes share a class.
    pub degree: Option<usize>,
    /// About this many hops, if that is more than the range needs: rock then lets each rover hear
    /// only the nearest few along the floor, and three on either side at least.
    pub depth: Option<usize>,
    /// Whether the main line has a pass that one relay holds.
    pub pass: bool,
    /// How far the first camp spreads off the floor.
    pub camp_spread_m: f64,
}

/// The mesh of [`CanyonRecipe::new`] with no ground, and so on `one-speaker`.
pub fn canyon(stations: usize, seed: u64) -> Canyon {
    let made = CanyonRecipe::new(stations).generate(seed);
    let mut canyon = made.expect("the plain recipe suits any roster");
    canyon.scenario.set_ground(None);
    canyon
}

/// Rovers anywhere on a winding floor, behind the usual fence, which follows from the length alone.
pub fn fenced_canyon(rovers: usize, length_m: f64, seed: u64) -> Scenario {
    let recipe = CanyonRecipe {
        length_m,
        winding: true,
        ..CanyonRecipe::new(rovers)
    };
    let places = vec![Place::default(); rovers];
    let mut scenario = Scenario::new(super::class(rovers), RANGE_M, places);
    scenario.set_ground(Some(recipe.ground()));
    super::scatter(&mut scenario, 1, seed);
    scenario.lay_fence().expect("a plain floor gets a fence");
    scenario
}

impl CanyonRecipe {
    /// A straight canyon 100 m wide and 37.5 m long for each station. Every 30 km have three sparse
    /// chokepoints, of degree 5 to 7, and three dense camps, of degree about 30.
    pub fn new(stations: usize) -> Self {
        CanyonRecipe {
            ground_seed: 0,
            length_m: stations as f64 * METRES_PER_STATION,
            floor_m: 100.0,
            winding: false,
            hairpins: false,
            branches: 0,
            stations,
            stretch: 0.0..1.0,
            degree: None,
            depth: None,
            pass: false,
            camp_spread_m: 0.0,
        }
    }

    /// A mesh on [`Self::ground`]. Its class is [`class`](super::class), widened if it must be.
    pub fn generate(&self, seed: u64) -> Result<Canyon> {
        let rovers = self.rovers()?;
        let rng = &mut rng("canyon", seed);
        let ground = self.ground();
        let floor = Floor::of(&ground);
        let worked = self.stretch.start * floor.length_m()..self.stretch.end * floor.length_m();
        let main_m = floor.lines()[0].end.min(worked.end) - worked.start;
        let forks_m = junctions_m(&floor);
        let pass_m = self.pass.then(|| {
            let clear = |at_m: &f64| forks_m.iter().all(|it| (it - at_m).abs() > 3.0 * RANGE_M);
            let mut draws = (0..100).map(|_| worked.start + main_m * rng.random_range(0.25..0.75));
            let found = draws.find(clear).filter(|_| main_m >= 8.0 * RANGE_M);
            found.context("the main line has no room for a pass")
        });
        let pass_m = pass_m.transpose()?;
        let features = match self.degree {
            Some(_) => Vec::new(),
            None => density::features(&worked, &[&forks_m, pass_m.as_slice()].concat(), rng),
        };
        let spaced = |spacing_m| features.iter().filter(move |it| it.spacing_m == spacing_m);

        let stretches = density::stretches(&features, rovers, &worked);
        let mut spots = scatter::scatter(&floor, &stretches, rovers, rng);
        if let Some(middle_m) = pass_m {
            scatter::clear_pass(&mut spots, middle_m);
        }
        if self.camp_spread_m > 0.0 {
            let camp = spaced(CAMP_SPACING_M).next();
            let camp = camp.context("this canyon has no camp to spread")?;
            let out_m = self.floor_m / 2.0 + 0.99 * self.camp_spread_m;
            scatter::spread_camp(&mut spots, camp, out_m, rng);
        }
        let line_of =
            |spot: &scatter::Spot| floor.lines().partition_point(|it| it.end <= spot.along_m);
        let places: Vec<Place> = spots.iter().map(|spot| spot.place(&floor)).collect();
        let lines: Vec<usize> = spots.iter().map(line_of).collect();
        let links = self
            .depth
            .map(|hops| links_between_rocks(&places, &lines, hops));
        let mut scenario = shuffled(&places, links, rng);
        scenario.add_stations(Role::Retired, &vec![places[0]; self.stations - rovers]);
        scenario.class = Measures::of(&scenario).widened(&super::class(self.stations));
        scenario.ground_seed = self.ground_seed;
        scenario.set_ground(Some(ground));

        let middle = |it: &Stretch| floor.place(it.middle_m(), 0.0);
        Ok(Canyon {
            scenario,
            chokepoints: spaced(CHOKEPOINT_SPACING_M).map(middle).collect(),
            camps: spaced(CAMP_SPACING_M).map(middle).collect(),
            pass: pass_m.map(|it| floor.place(it, 0.0)),
        })
    }

    /// How many of the stations are rovers, if the recipe can be made.
    fn rovers(&self) -> Result<usize> {
        let Range { start, end } = self.stretch;
        let (branches, stations) = (self.branches, self.stations);
        if !(10.0..=1e6).contains(&self.length_m) {
            bail!("a canyon is from 10 m to 1000 km long");
        } else if !(10.0..=400.0).contains(&self.floor_m) {
            bail!("a floor is from 10 to 400 m wide");
        } else if !(..=500.0).contains(&self.camp_spread_m) {
            bail!("a camp spreads 500 m at most");
        } else if !(0.0 <= start && start < end && end <= 1.0) {
            bail!("a stretch goes from one share of the floor to a greater one");
        } else if branches > 0 && end - start != 1.0 {
            bail!("rovers work the whole of a canyon with branches");
        } else if branches as f64 * 2.0 * RANGE_M > self.length_m {
            bail!("the canyon is too short for {branches} branches");
        } else if self.degree.is_some_and(|it| it < 6) {
            bail!("the degree is 6 or more");
        }
        let worked_m = self.length_m * (end - start);
        let spacing_m = self
            .degree
            .map_or(50.0, |it| 2.0 * RANGE_M / (it + 1) as f64);
        let needed = (worked_m / spacing_m).ceil() as usize;
        ensure!(
            needed <= stations,
            "{worked_m:.0} m of floor need {needed} stations at this density, not {stations}"
        );
        Ok(self.degree.map_or(self.stations, |_| needed))
    }
}

/// Where along the floor lines meet: each branch's start, and its fork on the main line.
fn junctions_m(floor: &Floor) -> Vec<f64> {
    let (main, branches) = floor.lines().split_first().expect("a ground has a line");
    let fork_m = |start_m: f64| {
        let away_m = |at_m: &f64| floor.place(*at_m, 0.0).distance(floor.place(start_m, 0.0));
        let steps = (0..main.end as usize).step_by(25).map(|it| it as f64);
        steps
            .min_by(|a, b| away_m(a).total_cmp(&away_m(b)))
            .unwrap_or(0.0)
    };
    let starts_m = branches.iter().map(|line| line.start);
    starts_m.flat_map(|it| [it, fork_m(it)]).collect()
}

/// The pairs in range that are near in order, or on different lines.
fn links_between_rocks(places: &[Place], lines: &[usize], hops: usize) -> Vec<(usize, usize)> {
    let count = places.len();
    let reach = count.div_ceil(hops.max(1)).max(3);
    // The first and last six stay linked, to make up their degree.
    let at_an_end = |a: usize, b: usize| b < 6 || lines.get(a + 6) != Some(&lines[a]);
    let pairs = (0..count).flat_map(|a| (a + 1..count).map(move |b| (a, b)));
    pairs
        .filter(|&(a, b)| b - a <= reach || lines[a] != lines[b] || at_an_end(a, b))
        .filter(|&(a, b)| places[a].distance(places[b]) <= RANGE_M)
        .collect()
}
