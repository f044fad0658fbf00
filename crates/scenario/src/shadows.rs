//! How the terrain's shadows vary from one path to another.

use quiet_mesh_core::Place;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

/// Draws are blended between the corners of squares this wide, so their correlation is 1/e at 30 m.
const SQUARE_M: f64 = 33.0;

/// How alike the shadows on two paths are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shadows {
    /// Each pair of radios has its own, wherever they stand.
    #[default]
    Pairs,
    /// A shadow changes smoothly as either end moves, and is much the same for 30 m.
    Smooth,
    /// So it does, and half of its variance belongs to the ends' places. In a hollow all paths are poor.
    Places,
}

/// A standard normal for the path between two places, the same either way. `of_ends` is the share
/// of its variance that the two places have by themselves.
pub(crate) fn smooth(ends: [Place; 2], of_ends: f64, seed: u64) -> f64 {
    let normal = |key: u64| SmallRng::seed_from_u64(key).sample::<f64, _>(StandardNormal);
    let [here, there] = ends.map(|it| corners(it, seed));
    // One order of the ends gives one rounding.
    let (here, there) = match here <= there {
        true => (here, there),
        false => (there, here),
    };
    let pairs = here.iter().flat_map(|a| there.iter().map(move |b| (a, b)));
    let path: f64 = (pairs.map(|(a, b)| a.1 * b.1 * normal(a.0.wrapping_add(b.0)))).sum();
    if of_ends == 0.0 {
        return path;
    }
    let both = here.iter().chain(&there);
    let own: f64 = both.map(|it| it.1 * normal(it.0)).sum();
    (1.0 - of_ends).sqrt() * path + (of_ends / 2.0).sqrt() * own
}

/// The key and weight of each corner round `place`. The weights' squares add up to 1.
fn corners(place: Place, seed: u64) -> [(u64, f64); 4] {
    let [east, north] = [place.x_m, place.y_m].map(|metres| {
        let line = (metres / SQUARE_M).floor();
        let past = (metres / SQUARE_M).rem_euclid(1.0);
        let length = (past * past + (1.0 - past) * (1.0 - past)).sqrt();
        let line = line as i64 as u64;
        [
            (line, (1.0 - past) / length),
            (line.wrapping_add(1), past / length),
        ]
    });
    let stir = |word: u64| SmallRng::seed_from_u64(word).random::<u64>();
    let terrain = stir(seed);
    [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(x, y)| {
        let key = terrain ^ east[x].0.rotate_left(32).wrapping_add(north[y].0);
        (stir(key), east[x].1 * north[y].1)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Mesh;

    /// The mean product of the shadows from one place to two others, over many terrains.
    fn covariance(of_ends: f64, others: [(f64, f64); 2]) -> f64 {
        let product = |seed: u32| {
            let at = |(x_m, y_m): (f64, f64)| Place {
                x_m: x_m - 0.37 * f64::from(seed),
                y_m: y_m + 0.11 * f64::from(seed),
            };
            let shadows = others.map(|it| smooth([at((0.0, 0.0)), at(it)], of_ends, seed.into()));
            let back = smooth([at(others[0]), at((0.0, 0.0))], of_ends, seed.into());
            assert_eq!(shadows[0], back);
            shadows[0] * shadows[1]
        };
        (0..20_000).map(product).sum::<f64>() / 20_000.0
    }

    #[test]
    fn shadows_fade_over_thirty_metres_but_for_what_a_place_keeps() {
        for (of_ends, moved_m, expected) in [
            (0.0, 0.0, 1.0),
            (0.0, 1.0, 1.0),
            (0.0, 30.0, 0.37),
            (0.0, 200.0, 0.0),
            (0.5, 0.0, 1.0),
            (0.5, 200.0, 0.25),
        ] {
            let found = covariance(of_ends, [(300.0, 0.0), (300.0, moved_m)]);
            assert!(
                (found - expected).abs() < 0.04,
                "{of_ends}, {moved_m} m: {found}"
            );
        }
    }

    #[test]
    fn posts_side_by_side_share_their_shadows_unless_each_pair_has_its_own() {
        let apart = |settings: &str| {
            let east = |x_m| Place { x_m, y_m: 0.0 };
            let mesh = Mesh {
                posts: vec![east(100.0), east(100.1)],
                impairments: toml::from_str(&format!("shadowing = 0.15\n{settings}")).unwrap(),
                ..Mesh::of(&[0.0, 50.0, 200.0].map(east), 500.0)
            };
            let paths = mesh.post_paths();
            let ratios =
                (0..3).map(|it| f64::from(paths[0][it].needs) / f64::from(paths[1][it].needs));
            ratios.map(|it| it.ln().abs()).fold(0.0, f64::max)
        };
        assert!(apart("") > 0.05);
        assert!(apart("shadows = 'smooth'") < 0.01 && apart("shadows = 'places'") < 0.01);
    }
}
