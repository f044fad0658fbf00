//! Rovers anywhere on the floor, as a fence allows.

use quiet_mesh_core::{Place, Run, StationId};
use rand::seq::IndexedRandom;

use super::moves::{TRIES, within};
use super::{place, rng};
use crate::{Move, Scenario};

/// Puts the rovers that may drive anywhere on the floor, `camp` of them on each spot.
pub fn scatter(scenario: &mut Scenario, camp: usize, seed: u64) {
    let spots = scenario.draw_from_floor(scenario.stations.len(), &mut rng("scatter", seed));
    let spots = spots
        .iter()
        .flat_map(|it| std::iter::repeat_n(it, camp.max(1)));
    let rovers = scenario.stations.iter_mut().filter(|it| it.is_free_rover());
    for (rover, spot) in rovers.zip(spots) {
        rover.place = place(spot.x_m, spot.y_m);
    }
}

pub(super) fn moves(scenario: &Scenario, share: f64, reach_m: f64, seed: u64) -> Vec<Move> {
    let rng = &mut rng("moves", seed);
    let mut rovers = scenario.rovers();
    rovers.retain(|&id| scenario.station(id).is_free_rover());
    let count = (share * rovers.len() as f64).round() as usize;
    let drives = |run: Run| rovers.choose_multiple(rng, count).map(move |&it| (run, it));
    let drives: Vec<_> = (1..scenario.runs).flat_map(drives).collect();
    let floor = scenario.floor();
    let anywhere = floor.draw(drives.len(), rng);
    let drive = |((run, station), drawn): ((Run, StationId), Place)| {
        let home = scenario.station(station).place;
        let place = match reach_m {
            f64::INFINITY => place(drawn.x_m, drawn.y_m),
            _ => (0..TRIES)
                .map(|_| within(home, reach_m, rng))
                .find(|&it| floor.contains(it))?,
        };
        Some(Move {
            run,
            station,
            place,
        })
    };
    drives.into_iter().zip(anywhere).filter_map(drive).collect()
}
