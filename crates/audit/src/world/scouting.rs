//! Places that a rival finds from the geometry, when it knows the fence and both meshes.

use quiet_mesh_core::Place;
use quiet_mesh_scenario::{RadioPath, Station};
use rand::prelude::*;

use super::Subject;

/// The places that are tried beside each cross-section of the floor.
const TRIES: usize = 60;
/// A place is worth this share for each relay that must fail to lay it bare.
pub(super) const FAILING: f64 = 0.05;

/// A few posts that work together, and how much they promise.
pub(crate) struct Prospect {
    pub worth: f64,
    pub places: Vec<Place>,
}

/// Places with few relays in range, and more rovers in one mesh than in the other.
pub(super) fn thin_places(meshes: &[&Subject], rng: &mut SmallRng) -> Vec<Prospect> {
    let (terrain, mut places) = (&meshes[0].terrain, Vec::new());
    for section in &terrain.sections {
        let out_m = section.half_width_m + terrain.range_m;
        let mut offset = || rng.random_range(-out_m..out_m);
        places.extend((0..TRIES).map(|_| section.at(offset(), offset())));
    }
    // For each mesh and place, the relays and the rovers in range.
    let count = |subject: &&Subject| {
        let scenario = &subject.scenario;
        let count = |earshot: Vec<RadioPath>| {
            let stations = || earshot.iter().map(|it| scenario.station(it.station));
            [Station::is_in_fence, Station::is_free_rover]
                .map(|is| stations().filter(|it| is(it)).count() as f64)
        };
        let earshots = subject.earshots(&mut subject.trial(0).mesh, &places);
        earshots.into_iter().map(count).collect()
    };
    let counts: Vec<Vec<[f64; 2]>> = meshes.iter().map(count).collect();
    let prospect = |(at, &place): (usize, &Place)| {
        let [fixed, a] = counts[0][at];
        let b = counts.get(1).map_or(0.0, |counts| counts[at][1]);
        // None against some is proof. Some against more is only a rate.
        let contrast = (a - b).abs() / (a + b + 1.0) * FAILING.powf(a.min(b).min(1.0) / 2.0);
        Prospect {
            worth: FAILING.powf(fixed) * contrast,
            places: vec![place],
        }
    };
    places.iter().enumerate().map(prospect).collect()
}

/// The places of the best prospects that lie `apart_m` from each other, and so wait on different
/// failures, and then of the best others, for up to `count` posts.
pub(crate) fn best_places(mut all: Vec<Prospect>, count: usize, apart_m: f64) -> Vec<Place> {
    all.sort_by(|a, b| b.worth.total_cmp(&a.worth));
    let mut chosen: Vec<Place> = Vec::new();
    for apart_m in [apart_m, apart_m / 8.0] {
        for Prospect { places, .. } in &all {
            let last = places[places.len() - 1];
            let is_apart = |other: &Place| other.distance(last) >= apart_m;
            if chosen.len() + places.len() <= count && chosen.iter().all(is_apart) {
                chosen.extend(places);
            }
        }
    }
    chosen
}
