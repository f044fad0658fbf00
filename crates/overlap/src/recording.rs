//! What pairs of posts record over many runs, while rovers crash and move.

use quiet_mesh_core::Place;
use quiet_mesh_scenario::Scenario;
use rand::rngs::StdRng;
use rand_distr::{Distribution, Poisson};

use crate::fleet::{Ground, stations_near};
use crate::{Conditions, Mixture};

/// The recording of two posts that can share a station.
pub(crate) struct Pair {
    pub(crate) posts: [Place; 2],
    /// For each run, the share of a post's frames that the other heard too.
    pub(crate) agreements: Vec<f64>,
}

/// Records every pair of `posts` that stands within two ranges. Each pair's counts have their exact
/// means, with counting noise that is drawn apart from the other pairs'.
pub(crate) fn record(
    mesh: &Scenario,
    mixture: &Mixture,
    posts: &[Place],
    runs: usize,
    conditions: &Conditions,
    rng: &mut StdRng,
) -> Vec<Pair> {
    let reach_m = mesh.range_m + f64::from(conditions.move_m);
    let candidates: Vec<_> = posts
        .iter()
        .map(|&post| stations_near(mesh, post, reach_m))
        .collect();
    let mut pairs: Vec<([usize; 2], Vec<f64>)> = (0..posts.len())
        .flat_map(|a| (a + 1..posts.len()).map(move |b| ([a, b], Vec::new())))
        .filter(|([a, b], _)| posts[*a].distance(posts[*b]) < 2.0 * mesh.range_m)
        .collect();
    let mut ground = Ground::new(mesh);
    for _ in 0..runs {
        ground.advance(mesh, conditions, rng);
        let earshots: Vec<_> = (posts.iter().zip(&candidates))
            .map(|(&post, candidates)| ground.earshot(post, mesh.range_m, candidates))
            .collect();
        let leaders: Vec<_> = earshots.iter().map(|it| mixture.leaders(it)).collect();
        for (pair, agreements) in &mut pairs {
            let [a, b] = pair.map(|post| (earshots[post].as_slice(), &leaders[post]));
            agreements.push(observe(
                mixture.agreement_of(a, b),
                conditions.laps.into(),
                rng,
            ));
        }
    }
    let located = pairs.into_iter().map(|(pair, agreements)| Pair {
        posts: pair.map(|post| posts[post]),
        agreements,
    });
    located.collect()
}

/// What counting the frames of one run makes of a true `agreement`.
fn observe(agreement: f64, laps: f64, rng: &mut StdRng) -> f64 {
    let mut count = |mean: f64| Poisson::new(mean).map_or(0.0, |law| law.sample(rng));
    let twice = 2.0 * count(laps * agreement);
    twice / (twice + count(2.0 * laps * (1.0 - agreement))).max(1.0)
}
