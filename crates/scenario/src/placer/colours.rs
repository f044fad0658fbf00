//! Shares the colours among the listeners.

use geo::Coord;

use super::terrain::{apart_m, within};
use crate::geometry::place;
use crate::walk::walking_order;

/// How much a listener at `away_m` crowds one of its own colour.
pub(super) fn crowding(away_m: f64) -> f64 {
    (away_m + 1.0).powi(-6)
}

/// The colour that is least crowded at a place, by `others` with their distances.
pub(crate) fn freest(colours: usize, others: impl Iterator<Item = (usize, f64)>) -> usize {
    let mut crowds = vec![0.0; colours];
    others.for_each(|(colour, away_m)| crowds[colour] += crowding(away_m));
    (0..colours)
        .min_by(|&a, &b| crowds[a].total_cmp(&crowds[b]))
        .unwrap_or(0)
}

/// Keeps the listeners of each colour far apart, so that many stations have each as their
/// nearest. Along a row the colours then come round in turn.
pub(crate) fn share_out(listeners: &[Coord], colours: usize, range_m: f64) -> Vec<usize> {
    let all = || listeners.iter().copied();
    let near = within(all(), all().enumerate(), (colours + 4) as f64 * range_m);
    let order = walking_order(&Vec::from_iter(all().map(place)));
    let mut given = vec![None; listeners.len()];
    let away_m = |a: usize, b: usize| apart_m(listeners[a], listeners[b]);
    for &it in &order {
        let others = near[it]
            .iter()
            .filter_map(|&other| Some((given[other]?, away_m(it, other))));
        given[it] = Some(freest(colours, others));
    }
    let mut given = Vec::from_iter(given.into_iter().flatten());

    // By listener and colour, how crowded it would be in that colour.
    let mut crowds = vec![vec![0.0; colours]; listeners.len()];
    let weigh = |crowds: &mut [Vec<f64>], it: usize, colour: usize, sign: f64| {
        for &other in near[it].iter().filter(|&&other| other != it) {
            crowds[other][colour] += sign * crowding(away_m(it, other));
        }
    };
    (0..listeners.len()).for_each(|it| weigh(&mut crowds, it, given[it], 1.0));
    for &a in order.iter().cycle().take(12 * order.len()) {
        let mine = given[a];
        let recolours = (0..colours).map(|it| (crowds[a][it] - crowds[a][mine], it, None));
        let swaps = near[a].iter().filter(|&&b| given[b] != mine).map(|&b| {
            let theirs = given[b];
            let after = crowds[a][theirs] + crowds[b][mine] - 2.0 * crowding(away_m(a, b));
            (after - crowds[a][mine] - crowds[b][theirs], theirs, Some(b))
        });
        let best = recolours.chain(swaps).min_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((..0.0, colour, partner)) = best {
            for (it, to) in [(a, colour)].into_iter().chain(partner.map(|b| (b, mine))) {
                weigh(&mut crowds, it, given[it], -1.0);
                weigh(&mut crowds, it, to, 1.0);
                given[it] = to;
            }
        }
    }
    given
}
