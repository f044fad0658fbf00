//! Places in the cells that a rival finds by rehearsing with both meshes.
//!
//! A cell can give a rover away only at a point that some of its speakers reach and others do not.
//! Bare ground ends at the edges of covers, so the rival walks those, with none of the gate's own
//! geometry, and sees where that happens, or would if one more guard were silent.

use std::f64::consts::TAU;
use std::iter::repeat;

use quiet_mesh_core::{FULL_RANGE, FenceMap, Place, Run};
use quiet_mesh_scenario::RadioPath;
use rand::prelude::*;
use rayon::prelude::*;

use super::voices::{Voice, voices};
use super::{Cells, Lives, voices_of};
use crate::world::{Deployment, Prospect, Subject, a_step_lower};

/// The most cells that are scouted, and the runs of each mesh that are rehearsed.
const CELLS: usize = 400;
const REHEARSALS: Run = 32;
/// The steps round a cover's edge, and the steps between probes where no other edge crosses it.
const STEPS: usize = 2000;
const STRIDE: usize = 50;
/// A probe stands this far outside the edge.
const CLEAR_M: f64 = 0.05;
/// The chance that a guard falls silent and no rover knows.
const UNNOTICED: f64 = 0.005;
/// The worth of a corner that a rover only just reaches. It shows nothing in a rehearsal, but it is
/// where a flaw in real stations would.
const JUST_REACHED: f64 = 0.2;

/// A place, and the listener in whose cell it lies.
type Probe = (usize, Place);

/// Every place for a deployment in the cells, worth as much as it tells of the first mesh and not the second, or the reverse.
pub(in crate::world) fn prospects(
    meshes: &[&Subject],
    spot: Deployment,
    rng: &mut SmallRng,
) -> Vec<Prospect> {
    let Some(map) = meshes[0].cells.as_ref().map(|it| &it.map) else {
        return Vec::new();
    };
    let is_alike = |it: &&&Subject| it.cells.iter().any(|it| it.map.fence() == map.fence());
    let listeners = (0..map.fence().relays.len()).filter(|&it| map.colour(it).is_some());
    let listeners = listeners.choose_multiple(rng, CELLS);
    let beside = |listener: usize| shifted(map.place(listener), CLEAR_M, 0.0);
    let probes = |&listener: &usize| match spot {
        Deployment::Holes => vec![(listener, beside(listener))],
        _ => repeat(listener).zip(edges(map, listener)).collect(),
    };
    let probes: Vec<Probe> = listeners.par_iter().flat_map_iter(probes).collect();
    let alike = meshes.par_iter().filter(is_alike);
    let tells: Vec<Vec<f64>> = alike.map(|it| rehearse(it, &probes, spot)).collect();
    let prospect = |(at, &(listener, place)): (usize, &Probe)| {
        let (a, b) = (tells[0][at], tells.get(1).map_or(0.0, |it| it[at]));
        let mut places = Vec::from_iter((spot == Deployment::Corners).then(|| beside(listener)));
        places.push(place);
        let worth = (a - b).powi(2) / (a + b + f64::EPSILON);
        Prospect { worth, places }
    };
    probes.iter().enumerate().map(prospect).collect()
}

/// Points just outside a cell's covers that at most one other covers, with every corner among them.
fn edges(map: &FenceMap, listener: usize) -> Vec<Place> {
    let (fence, centre) = (map.fence(), map.place(listener));
    let colour = map.colour(listener).expect("it listens");
    let disc = |&guard: &usize| {
        let share = f64::from(map.cover(guard, colour)) / f64::from(FULL_RANGE);
        (map.place(guard), share * fence.relay_range_m + CLEAR_M)
    };
    let covers: Vec<(Place, f64)> = map.guards(listener).iter().map(disc).collect();
    let is_within = |a: Place, b: Place, reach_m: f64| {
        (a.x_m - b.x_m).powi(2) + (a.y_m - b.y_m).powi(2) < reach_m * reach_m
    };
    let mut places = Vec::new();
    for &(guard, radius_m) in &covers {
        let point = |step: usize| {
            let place = shifted(guard, radius_m, TAU * step as f64 / STEPS as f64);
            let covering = covers
                .iter()
                .filter(|it| it.0 != guard && is_within(place, it.0, it.1));
            let is_far = !is_within(place, centre, 1.5 * fence.range_m);
            (place, if is_far { 2 } else { covering.take(2).count() })
        };
        let points: Vec<(Place, usize)> = (0..STEPS + 2).map(point).collect();
        for (step, [before, (place, covering), after]) in points.array_windows().enumerate() {
            if *covering < 2 && (step % STRIDE == 0 || *covering < before.1.max(after.1)) {
                places.push(*place);
            }
        }
    }
    places
}

/// For each probe, how much it would tell of a mesh that stands still, summed over some runs.
fn rehearse(subject: &Subject, probes: &[Probe], spot: Deployment) -> Vec<f64> {
    let subject = subject.rehearsing();
    let cells = subject.cells();
    let places: Vec<Place> = probes.iter().map(|it| it.1).collect();
    let earshots = subject.earshots(&mut subject.trial(0).mesh, &places);
    let mut tells = vec![0.0; probes.len()];
    for run in 0..REHEARSALS {
        let trial = subject.trial(run);
        let lives = Lives::of(cells, &trial.faults);
        let rovers = (0..cells.relays.len()).filter(|&id| cells.relays[id].is_none());
        let voices = voices((&subject, &trial, run), &lives, 0, rovers);
        let mut crowds = vec![0; cells.map.shape().relays];
        voices.iter().for_each(|it| crowds[it.listener] += 1);
        for ((tell, &(listener, _)), earshot) in tells.iter_mut().zip(probes).zip(&earshots) {
            let crowd = crowds[listener];
            *tell += match spot {
                // A dead listener shows whether there is any rover, and a poor law how many.
                Deployment::Holes => (crowd as f64).sqrt(),
                _ => discord((cells, &lives, &voices), listener, crowd, earshot, spot),
            };
        }
    }
    tells
}

/// The chance that a post hears some of a cell's speakers and not others.
fn discord(
    (cells, lives, voices): (&Cells, &Lives, &[Voice]),
    listener: usize,
    crowd: usize,
    earshot: &[RadioPath],
    spot: Deployment,
) -> f64 {
    let map = &cells.map;
    let (id, colour) = (map.fence().relays[listener].id, map.colour(listener));
    let is_called = (earshot.iter()).any(|it| it.station == id && it.needs <= map.call(listener));
    if is_called != (spot == Deployment::Corners) {
        return 0.0;
    }
    let covers = cells.covers(earshot, colour.expect("it listens"));
    // A place counts once, however many spares it has.
    let is_up = |id: usize| cells.nth(id) == 0 && lives.never_fails(id);
    let covers = covers.filter(|it| is_up(it.0.station.into()));
    let (mut rovers, mut is_marginal) = (0, false);
    for &RadioPath { station, needs, .. } in earshot {
        let voices = voices_of(voices, station).iter();
        for voice in voices.filter(|it| it.listener == listener && it.range >= needs) {
            rovers += 1;
            is_marginal |= a_step_lower(voice.range, map.fence().power_step_db) < needs;
        }
    }
    let agrees = rovers == if is_called { crowd } else { 0 };
    let worth = match agrees {
        true if is_marginal => JUST_REACHED,
        true => 0.0,
        false => 1.0,
    };
    worth * UNNOTICED.powi(covers.count() as i32)
}

pub(in crate::world) fn shifted(from: Place, distance_m: f64, angle: f64) -> Place {
    let (north, east) = angle.sin_cos();
    Place {
        x_m: from.x_m + distance_m * east,
        y_m: from.y_m + distance_m * north,
    }
}
