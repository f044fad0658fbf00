//! Where and how often rovers that are down split the mesh, which no protocol can mend.

use petgraph::unionfind::UnionFind;
use quiet_mesh_core::{Place, StationId};
use quiet_mesh_scenario::Scenario;
use rand::prelude::*;
use serde::Serialize;

use crate::long_links::{largest_part, reliable_links};

const MAX_DRAWS: usize = 2_000;
/// The links that all draws together may visit, so that a dense mesh takes fewer.
const MAX_LINK_VISITS: usize = 100_000_000;
const WEAK_SPOTS: usize = 3;

/// The shapes left by random draws of the rovers that are down.
#[derive(Serialize)]
pub struct Splits {
    pub draws: usize,
    /// The share in which every rover that is up reaches every other.
    pub whole_share: f64,
    /// The share in which a quorum does.
    pub quorum_share: f64,
    /// Where a new split comes most often, worst first.
    pub weak_spots: Vec<WeakSpot>,
}

#[derive(Serialize)]
pub struct WeakSpot {
    pub station: StationId,
    pub place: Place,
    /// The share of draws in which this station would have rejoined two parts.
    pub share: f64,
}

impl Splits {
    /// Counts only the links that the schedule can rely on.
    pub(crate) fn measure(scenario: &Scenario, down: usize, quorum: usize, seed: u64) -> Self {
        let (rovers, stations) = (scenario.rovers(), scenario.stations.len());
        let links = reliable_links(scenario);
        let mut neighbours = vec![Vec::new(); stations];
        for &(a, b) in &links {
            neighbours[usize::from(a)].push(b);
            neighbours[usize::from(b)].push(a);
        }
        let draws = (MAX_LINK_VISITS / links.len().max(1)).clamp(1, MAX_DRAWS);

        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut whole, mut with_quorum) = (0, 0);
        let mut splits_at = vec![0; stations];
        for _ in 0..draws {
            let mut up = vec![true; stations];
            rovers
                .choose_multiple(rng, down)
                .for_each(|&id| up[usize::from(id)] = false);
            let is_up = |id: &&StationId| up[usize::from(**id)];
            let mut parts = UnionFind::<StationId>::new(stations);
            for &(a, b) in links.iter().filter(|(a, b)| is_up(&a) && is_up(&b)) {
                parts.union(a, b);
            }
            let largest = largest_part(&parts, rovers.iter().filter(is_up).copied());
            whole += usize::from(largest == rovers.len() - down);
            with_quorum += usize::from(largest >= quorum);
            for &id in rovers.iter().filter(|id| !is_up(id)) {
                let live = neighbours[usize::from(id)].iter().filter(is_up);
                let mut sides = live.map(|&it| parts.find(it));
                let first = sides.next();
                splits_at[usize::from(id)] += usize::from(sides.any(|side| Some(side) != first));
            }
        }
        Splits {
            draws,
            whole_share: whole as f64 / draws as f64,
            quorum_share: with_quorum as f64 / draws as f64,
            weak_spots: weak_spots(scenario, &splits_at, draws),
        }
    }
}

/// The stations with the most splits, one for each neighbourhood.
fn weak_spots(scenario: &Scenario, splits_at: &[usize], draws: usize) -> Vec<WeakSpot> {
    // Where every station is as weak as the next, as on a ladder, chance alone picks the worst.
    let mean = splits_at.iter().sum::<usize>() as f64 / splits_at.len() as f64;
    let beyond_chance = (mean + 5.0 * mean.sqrt()) as usize + 3;
    let mut ranked = Vec::from_iter((0..).zip(splits_at).filter(|it| *it.1 >= beyond_chance));
    ranked.sort_by_key(|&(_, splits)| std::cmp::Reverse(splits));
    let spots = ranked.into_iter().map(|(station, &splits)| WeakSpot {
        station,
        place: scenario.station(station).place,
        share: splits as f64 / draws as f64,
    });
    let mut spots = one_for_each_neighbourhood(spots, |it| it.place, scenario.range_m);
    spots.truncate(WEAK_SPOTS);
    spots
}

/// The items that are not close to an earlier one.
pub(crate) fn one_for_each_neighbourhood<T>(
    items: impl IntoIterator<Item = T>,
    place: fn(&T) -> Place,
    range_m: f64,
) -> Vec<T> {
    let mut kept: Vec<T> = Vec::new();
    for item in items {
        let is_apart = |it: &T| place(it).distance(place(&item)) > 4.0 * range_m;
        if kept.iter().all(is_apart) {
            kept.push(item);
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use quiet_mesh_scenario::generate::{self, Joint};

    use super::*;

    #[test]
    fn one_shared_station_splits_two_cliques_when_it_is_the_one_down() {
        let scenario = generate::cliques(19, 10, Joint::SharedStation, 1);
        let splits = Splits::measure(&scenario, 1, 11, 1);
        assert!((splits.whole_share - 18.0 / 19.0).abs() < 0.02);
        assert_eq!(splits.quorum_share, splits.whole_share);
        let [spot] = &splits.weak_spots[..] else {
            panic!("one weak spot")
        };
        let hearers = scenario.mesh().hearers();
        assert_eq!(hearers[usize::from(spot.station)].len(), 18);

        let even = Splits::measure(&generate::ladder(400, 1), 20, 211, 1);
        assert!(even.whole_share < 0.7 && even.weak_spots.is_empty());

        let sturdy = Splits::measure(&generate::basin(19, 1), 1, 11, 1);
        assert!(sturdy.whole_share == 1.0 && sturdy.weak_spots.is_empty());
    }
}
