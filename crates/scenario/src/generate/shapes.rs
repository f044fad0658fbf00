use std::ops::Range;

use quiet_mesh_core::Place;
use rand::Rng;

use super::{METRES_PER_STATION, rng, shuffled};
use crate::Scenario;
use crate::geometry::{place, rounded};

/// How each clique of a chain is joined to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joint {
    /// By this many links with no end in common: at least 1, and at most a clique's size.
    Links(usize),
    /// By one station that belongs to both.
    SharedStation,
}

/// The deepest mesh of degree 5: pairs of stations, each linked to the pairs on either side.
pub fn ladder(stations: usize, seed: u64) -> Scenario {
    let last_rung = (stations / 2).saturating_sub(1);
    let rung = |station: usize| (station / 2).min(last_rung);
    // The end rungs reach one rung further, to make up their degree.
    let reach = |a, b| 1 + usize::from(rung(a) == 0 || rung(b) == last_rung);
    let links = (0..stations)
        .flat_map(|a| (a + 1..stations.min(a + 7)).map(move |b| (a, b)))
        .filter(|&(a, b)| rung(b) - rung(a) <= reach(a, b))
        .collect();
    shuffled(&line(stations), Some(links), &mut rng("ladder", seed))
}

/// A shallow, dense mesh: a rough square grid with 90 m between stations.
pub fn basin(stations: usize, seed: u64) -> Scenario {
    let rng = &mut rng("basin", seed);
    let columns = (stations as f64).sqrt().ceil() as usize;
    let mut near = |step: usize| step as f64 * 90.0 + rng.random_range(-17.0..17.0);
    let spot = |nth| rounded(place([near(nth % columns), near(nth / columns)]));
    let positions = Vec::from_iter((0..stations).map(spot));
    shuffled(&positions, None, rng)
}

/// A chain of cliques of `size` stations, at least 2. The last takes the stations left over. The
/// class is [`class`](super::class), widened where the chain needs it.
pub fn cliques(stations: usize, size: usize, joint: Joint, seed: u64) -> Scenario {
    let size = size.max(2);
    let (shared, bridges) = match joint {
        Joint::Links(links) => (0, links.clamp(1, size)),
        Joint::SharedStation => (1, 0),
    };
    let step = size - shared;
    let count = ((stations - shared) / step).max(1);
    let members = |clique: usize| -> Range<usize> {
        let last = clique + 1 == count;
        clique * step..if last { stations } else { clique * step + size }
    };
    let mut links = Vec::new();
    for clique in 0..count {
        let Range { start, end } = members(clique);
        links.extend((start..end).flat_map(|a| (a + 1..end).map(move |b| (a, b))));
        if clique > 0 {
            links.extend((0..bridges).map(|bridge| (start - bridges + bridge, start + bridge)));
        }
    }
    let mut scenario = shuffled(&line(stations), Some(links), &mut rng("cliques", seed));
    let hearers = scenario.mesh().hearers();
    let class = &mut scenario.class;
    for degree in hearers.iter().map(Vec::len) {
        class.min_degree = class.min_degree.min(degree);
        class.max_degree = class.max_degree.max(degree);
    }
    class.max_diameter = class.max_diameter.max((2 * count - 1).min(stations));
    let joint_cut = if bridges > 0 { bridges } else { size - 1 };
    class.min_cut = class.min_cut.min(joint_cut).min(class.min_degree).max(1);
    scenario
}

fn line(stations: usize) -> Vec<Place> {
    Vec::from_iter((0..stations).map(|nth| place([nth as f64 * METRES_PER_STATION, 0.0])))
}
