//! What adds up over 300 runs on flat ground, if stations lose power after they have answered.

use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Design, Index, range_ratio};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::rows::{DOWN, Rows, near};

/// The chance that a station dies inside a given block. In each run 5% die: at the worst moment, at
/// any moment of air time that is ten times a cell's, or at any moment of ten minutes.
const DYING: [f64; 3] = [0.05, 0.05 * 0.1, 0.05 * 0.08 / 600.0];
const ROLL_CALLS: u32 = 300;

pub fn report(design: Design, rows: Rows) {
    println!(
        "Times that one of 50 posts is bared in 300 runs: worst moment, on air, secret moment"
    );

    for hearing in [0.0, -0.75, -1.5].map(range_ratio) {
        let cells = (40..64)
            .into_par_iter()
            .map(|it| best_post(design, rows, it, hearing));
        let cells: Vec<_> = cells.collect();
        let times = |at: usize| cells.iter().map(|it| it[at]).sum::<f64>() / 24.0 * 50.0 * 300.0;
        let [edge, hole] = [0, 3].map(|it| {
            format!(
                "{:.1e} {:.1e} {:.1e}",
                times(it),
                times(it + 1),
                times(it + 2)
            )
        });
        println!(
            "hearing {hearing:.2}: where some rovers reach {edge}; with all callers dead {hole}"
        );
    }
}

/// For each of [`DYING`], a run's chance that the best post in a cell is bare where only some
/// invited rovers reach. Then the same for a post that is bare once no caller lives.
fn best_post(design: Design, rows: Rows, listener: Index, hearing: f64) -> [f64; 6] {
    let (fence, ladder) = (rows.lay(design, 300), design.ladder());
    let random = &mut SmallRng::seed_from_u64(listener.into());
    let place = |it: Index| fence.stations[usize::from(it)].place();
    let open = fence.listeners(
        fence.stations[usize::from(listener)]
            .colour
            .expect("a listener"),
    );
    let (cell, centre) = (fence.cell_on_flat_ground(listener, &open), place(listener));
    let covers = Vec::from_iter((0..fence.stations.len() as Index).filter_map(|station| {
        let clear = open
            .iter()
            .map(|&it| ladder.short_of(place(it).distance(place(station))));
        let range_m = hearing * ladder.range_m(design.cover(clear)?);
        (place(station).distance(centre) < range_m + 600.0).then_some((station, range_m))
    }));
    let over = |post: Place| {
        let over = covers
            .iter()
            .filter(|it| place(it.0).distance(post) <= it.1);
        (
            post.distance(centre),
            Vec::from_iter(over.map(|it| usize::from(it.0))),
        )
    };
    let posts =
        (0..8000).map(|nth| near(centre, [0.0, 60.0, 500.0][usize::min(nth % 4, 2)], random));
    let posts = Vec::from_iter(posts.map(over));
    let mut chances = vec![[0.0; 6]; posts.len()];
    for _ in 0..ROLL_CALLS {
        let mut up = Vec::from_iter(fence.stations.iter().map(|_| !random.random_bool(DOWN)));
        let answered = cell
            .roll()
            .iter()
            .rev()
            .fold(0, |bits, &it| 2 * bits + u32::from(up[usize::from(it)]));
        let Some(opening) = cell
            .open(answered)
            .ok()
            .filter(|_| up[usize::from(listener)])
        else {
            continue;
        };
        opening
            .callers()
            .iter()
            .for_each(|it| up[usize::from(it.station)] = false);
        for ((away_m, over), chances) in posts.iter().zip(&mut chances) {
            let covers = over.iter().filter(|&&it| up[it]).count() as i32;
            let (at, deaths) = match away_m - hearing * design.range_m {
                past_m if past_m > opening.invitation_m => continue,
                past_m if past_m > -opening.invitation_m => (0, covers),
                _ => (3, covers + 1 + i32::from(design.callers)),
            };
            for (chance, dying) in chances[at..].iter_mut().zip(DYING) {
                *chance += dying.powi(deaths) / f64::from(ROLL_CALLS);
            }
        }
    }
    std::array::from_fn(|at| chances.iter().map(|it| it[at]).fold(0.0, f64::max))
}
