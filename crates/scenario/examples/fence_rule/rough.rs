//! What a fence serves and tells under shadowing, and to posts that hear more or less.
//!
//! Covers are measured on the true paths. A listener knows only the answers that reach it, and a
//! rover speaks if it truly hears an invitation. Posts learn something if one on bare ground hears
//! a rover and not its listener, or if two hear different speakers of one cell.

use std::collections::{HashMap, HashSet};

use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Answer, Design, Index, range_ratio};
use quiet_mesh_scenario::{Impairments, Shadows};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::rows::{DOWN, Rows, near, on_floor};

const WORLDS: u64 = 32;
const ROVERS: usize = 800;

/// A radio's number and place, and how far it sends.
type Sender = ((usize, Place), f64);

/// An open cell. Its speakers are the listener, its callers, and from `first_rover` on the rovers.
struct Open {
    covers: Vec<Sender>,
    speakers: Vec<Sender>,
    first_rover: usize,
}

#[derive(Clone, Copy)]
struct Case {
    shadowing: f64,
    shadows: Shadows,
    /// A post's range over a rover's.
    hearing: f64,
    /// By how much fixed stations' power changes after the roll call.
    drift_db: f64,
}

pub fn report(design: Design, rows: Rows) {
    use Shadows::{Pairs, Places, Smooth};
    println!(
        "{} stations. In %: served, cells shut; the chance for 50 posts on the floor, and in pairs",
        rows.lay(design, 0).stations.len()
    );
    println!("within 30 m of listeners; the cells in which the best two of 200 such places tell");
    let flat = [
        (1.0, 0.0),
        (1.5, 0.0),
        (0.95, 0.0),
        (0.9, 0.0),
        (0.85, 0.0),
        (0.8, 0.0),
        (0.7, 0.0),
        (1.0, -0.5),
        (1.0, 0.5),
    ];
    let flat = flat.map(|(hearing, drift_db)| (0.0, Pairs, hearing, drift_db));
    let rough = [0.15, 0.3, 0.5].map(|by| [Pairs, Smooth, Places].map(|it| (by, it, 1.0, 0.0)));
    for (shadowing, shadows, hearing, drift_db) in
        flat.into_iter().chain(rough.into_iter().flatten())
    {
        let case = Case {
            shadowing,
            shadows,
            hearing,
            drift_db,
        };
        let worlds: Vec<_> = (0..WORLDS)
            .into_par_iter()
            .map(|it| world(design, rows, case, 400 + it))
            .collect();
        let mean = |at: usize| 100.0 * worlds.iter().map(|it| it[at]).sum::<f64>() / WORLDS as f64;
        let figures = [0, 1, 2, 3, 4].map(mean);
        println!(
            "{figures:5.1?} shadowing {shadowing} {shadows:?}, hearing {hearing}, drift {drift_db} dB"
        );
    }
}

fn world(design: Design, rows: Rows, case: Case, seed: u64) -> [f64; 5] {
    let (fence, ladder) = (rows.lay(design, seed), design.ladder());
    let random = &mut SmallRng::seed_from_u64(!seed);
    let terrain = Impairments {
        shadowing: case.shadowing,
        shadows: case.shadows,
        ..Impairments::default()
    };
    let path_m = |a, b| terrain.path_m([a, b], seed);
    let places = fence
        .stations
        .iter()
        .map(|it| near(it.place(), design.survey_m, random));
    let stations = Vec::from_iter(places.enumerate());
    let rovers = Vec::from_iter((stations.len()..).zip((0..ROVERS).map(|_| on_floor(random))));
    let up = Vec::from_iter(stations.iter().map(|_| !random.random_bool(DOWN)));
    let at = |it: Index| stations[usize::from(it)];
    let sender = |it: Index, step| (at(it), ladder.range_m(step) * range_ratio(case.drift_db));

    let (mut cells, mut tried, mut served) = (Vec::new(), 0, HashSet::new());
    for open in (0..fence.colours()).map(|it| fence.listeners(it)) {
        let cover = |station: Index| {
            let clear = open
                .iter()
                .map(|&it| ladder.short_of(path_m(at(it), at(station))));
            design.cover(clear).filter(|_| up[usize::from(station)])
        };
        let mut covers = Vec::from_iter((0..stations.len() as Index).map(cover));
        let mut openings = Vec::new();
        for &listener in open.iter().filter(|&&it| up[usize::from(it)]) {
            let cell = fence.cell(listener, &open, |station| {
                let sent_at = ladder.reaching(path_m(at(listener), at(station)))?;
                covers[usize::from(station)].map(|cover| Answer { sent_at, cover })
            });
            openings.extend(cell.open(u32::MAX).map(|it| (listener, it)));
            tried += 1;
        }
        for caller in openings.iter().flat_map(|it| it.1.callers()) {
            covers[usize::from(caller.station)] = None;
        }
        for (listener, opening) in openings {
            let covers = (0..)
                .zip(&covers)
                .filter_map(|(it, step)| Some(sender(it, (*step)?)));
            let mut covers = Vec::from_iter(covers);
            covers.sort_by_key(|it| (1e3 * it.0.1.distance(at(listener).1) / it.1) as u64);
            covers.truncate(60);
            let heard = range_ratio(-design.step_db * f64::from(design.muffle));
            let is_jammed = covers
                .iter()
                .any(|it| path_m(it.0, at(listener)) <= heard * it.1);
            let mut speakers = vec![sender(listener, opening.call)];
            speakers.extend(
                opening
                    .callers()
                    .iter()
                    .map(|it| sender(it.station, it.call)),
            );
            let (first_rover, (_, invited_m)) =
                (speakers.len(), sender(listener, opening.invitation));
            let invited = rovers
                .iter()
                .filter(|&&it| path_m(at(listener), it) <= invited_m);
            speakers.extend(invited.clone().map(|&it| (it, design.range_m)));
            let is_heard =
                |rover| !is_jammed && path_m(at(listener), rover) <= heard * design.range_m;
            served.extend(invited.filter(|&&it| is_heard(it)).map(|it| it.0));
            cells.push(Open {
                covers,
                speakers,
                first_rover,
            });
        }
    }

    // For each cell that a post hears: which, whom it hears there, and whether it tells alone.
    let hears = |post: (usize, Place)| {
        let reaches = |it: &Sender| path_m(it.0, post) <= case.hearing * it.1;
        let horizon_m = 500.0 * case.hearing * (3.0 * case.shadowing).exp();
        let heard = cells.iter().enumerate().filter_map(|(nth, cell)| {
            if (cell.speakers[0].0.1.x_m - post.1.x_m).abs() > horizon_m
                || cell.covers.iter().any(reaches)
            {
                return None;
            }
            let whom = Vec::from_iter(cell.speakers.iter().map(reaches));
            let alone = !whom[0] && whom[cell.first_rover..].contains(&true);
            whom.contains(&true).then_some((nth, whom, alone))
        });
        Vec::from_iter(heard)
    };
    let tell = |posts: &mut dyn Iterator<Item = &Vec<(usize, Vec<bool>, bool)>>| {
        let mut seen = HashMap::new();
        posts
            .flatten()
            .any(|(cell, whom, alone)| *alone || *seen.entry(cell).or_insert(whom) != whom)
    };
    let mut numbers = 10_000..;
    let mut post = |place| hears((numbers.next().expect("there is no last number"), place));
    let floor = Vec::from_iter((0..10_000).map(|_| post(on_floor(random))));
    let listeners = fence
        .stations
        .iter()
        .zip(&stations)
        .filter(|it| it.0.colour.is_some());
    let beside = listeners
        .step_by(3)
        .map(|(_, it)| Vec::from_iter((0..200).map(|_| post(near(it.1, 30.0, random)))));
    let beside = Vec::from_iter(beside);
    let at_random = (0..1000)
        .filter(|_| tell(&mut floor.choose_multiple(random, 50)))
        .count();
    let in_pairs = (0..1000).filter(|_| {
        tell(
            &mut beside
                .choose_multiple(random, 25)
                .flat_map(|it| it.choose_multiple(random, 2)),
        )
    });

    [
        served.len() as f64 / ROVERS as f64,
        1.0 - cells.len() as f64 / f64::from(tried),
        at_random as f64 / 1e3,
        in_pairs.count() as f64 / 1e3,
        beside.iter().filter(|it| tell(&mut it.iter())).count() as f64 / beside.len() as f64,
    ]
}
