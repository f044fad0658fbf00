//! A day of runs in which every station measures for itself, while powers drift and frames are lost.

use quiet_mesh_core::fence::{Design, Gauges, Index, Step, range_ratio};
use quiet_mesh_scenario::{Impairments, Shadows};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::rows::{DOWN, Rows, near, on_floor};

const RUNS: u32 = 144;
const LOSS: f64 = 0.1;

/// The runs in which a new fence finds its steps.
const SETTLING: u32 = 48;

pub fn report(design: Design, rows: Rows) {
    println!("In %: served, cells shut, cells jammed, stations that took themselves to have moved");
    for shadowing in [0.0, 0.5] {
        for (drift_db, every) in [
            (0.0, 1),
            (1.0, 1),
            (3.0, 1),
            (1.0, 3),
            (1.0, 12),
            (1.0, u32::MAX),
        ] {
            let days = (600..604)
                .into_par_iter()
                .map(|seed| day(design, rows, shadowing, drift_db, every, seed));
            let days: Vec<_> = days.collect();
            let mean =
                [0, 1, 2, 3].map(|at| 100.0 * days.iter().map(|it| it[at]).sum::<f64>() / 4.0);
            println!(
                "{mean:5.1?} shadowing {shadowing}, drift {drift_db} dB, measured every {every} runs"
            );
        }
    }
}

/// Each fixed station's power swings by half to all of `drift_db` each way, in one day.
fn day(
    design: Design,
    rows: Rows,
    shadowing: f64,
    drift_db: f64,
    every: u32,
    seed: u64,
) -> [f64; 4] {
    let (fence, ladder) = (rows.lay(design, seed), design.ladder());
    let random = &mut SmallRng::seed_from_u64(!seed);
    let terrain = Impairments {
        shadowing,
        shadows: Shadows::Smooth,
        ..Impairments::default()
    };
    let places = fence
        .stations
        .iter()
        .map(|it| near(it.place(), design.survey_m, random));
    let places = Vec::from_iter(places.enumerate());
    let rovers = Vec::from_iter((0..800).map(|_| (0, on_floor(random))));
    let paths_from =
        |here, ends: &[_]| Vec::from_iter(ends.iter().map(|&it| terrain.path_m([here, it], seed)));
    let paths = Vec::from_iter(
        places
            .iter()
            .map(|&it| (paths_from(it, &places), paths_from(it, &rovers))),
    );
    let swings = Vec::from_iter(
        places
            .iter()
            .map(|_| drift_db * random.random_range(0.5..1.0)),
    );
    let mut gauges = Vec::from_iter((0..places.len() as Index).map(|it| Gauges::new(&fence, it)));
    let muffled = range_ratio(-design.step_db * f64::from(design.muffle));

    let (mut served, mut cells, mut shut, mut jammed) = (0, 0, 0, 0);
    for run in 0..SETTLING + RUNS {
        let time = f64::from(run.saturating_sub(SETTLING)) / f64::from(RUNS);
        let gains = Vec::from_iter(
            swings
                .iter()
                .map(|it| range_ratio(it * (time * std::f64::consts::TAU).sin())),
        );
        let range_m = |station: usize, step: Step| ladder.range_m(step) * gains[station];
        let up = Vec::from_iter(places.iter().map(|_| !random.random_bool(DOWN)));
        let mut is_served = vec![false; rovers.len()];
        for open in (0..fence.colours()).map(|it| fence.listeners(it)) {
            let mut words = Vec::new();
            for &listener in open.iter().filter(|&&it| up[usize::from(it)]) {
                let at = usize::from(listener);
                let (paths_m, rovers_m) = &paths[at];
                let mut hears = |station: usize, step| {
                    up[station]
                        && paths_m[station] <= range_m(station, step)
                        && !random.random_bool(LOSS)
                };
                for (station, own) in gauges
                    .iter()
                    .enumerate()
                    .filter(|_| run < SETTLING || run % every == 0)
                {
                    for step in [own.probe(listener), own.answer_step(listener)]
                        .into_iter()
                        .flatten()
                    {
                        // The word on it comes back at full power.
                        if hears(station, ladder.top()) {
                            words.push((station, listener, step, hears(station, step)));
                        }
                    }
                }
                if run < SETTLING {
                    continue;
                }
                let cell = fence.cell(listener, &open, |station| {
                    let answers = gauges[usize::from(station)].answers(listener, &open)?;
                    answers
                        .into_iter()
                        .find(|it| hears(station.into(), it.sent_at))
                });
                cells += 1;
                let Some(opening) = cell.open(u32::MAX).ok().filter(|_| !gauges[at].has_moved())
                else {
                    shut += 1;
                    continue;
                };
                let jams = |station: usize| {
                    let cover = gauges[station].cover(&open).filter(|_| up[station]);
                    cover.is_some_and(|it| paths_m[station] <= muffled * range_m(station, it))
                };
                if (0..places.len()).any(jams) {
                    jammed += 1;
                    continue;
                }
                let furthest_m = range_m(at, opening.invitation).min(muffled * design.range_m);
                for (is_served, &path_m) in is_served.iter_mut().zip(rovers_m) {
                    *is_served |= path_m <= furthest_m;
                }
            }
            for (station, listener, step, heard) in words {
                gauges[station].learn(listener, step, heard);
            }
        }
        served += is_served.iter().filter(|&&it| it).count();
    }
    [
        served as f64 / f64::from(RUNS) / rovers.len() as f64,
        f64::from(shut) / f64::from(cells),
        f64::from(jammed) / f64::from(cells),
        gauges.iter().filter(|it| it.has_moved()).count() as f64 / places.len() as f64,
    ]
}
