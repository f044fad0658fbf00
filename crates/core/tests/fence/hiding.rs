//! Brute force: with any `k` stations gone, each post hears all of a cell's speakers or none.
//!
//! The rule only says who sends at which step. Ranges, covers and what a post hears are worked out
//! here from true places, with no code of the rule's. `TRIALS=5000` makes a long run of it.

use std::f64::consts::TAU;

use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Answer, Design, Fence, Index, Opening, Shut, Station, Step};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// A way to break the rule, which must leak.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    OneMoreFails,
    AnEchoInvites,
    CoversDropAStep,
    RoversTravelFurther,
    StationsWereMoved,
    PostsAreDeafer,
    CallersAreQuieter,
    CallersAreLouder,
    AnotherCellTakesItsCallers,
    ABorrowerHasTheUsualCovers,
    CoversAreNotRaised,
}

/// How the radios' powers are off.
#[derive(Clone, Copy, PartialEq)]
enum Powers {
    Within1Db,
    Within3Db { ground_is_known_even: bool },
}

/// A transmission.
#[derive(Clone, Copy)]
struct Sound(Place, f64);

impl Sound {
    fn reaches(&self, post: Place, hearing: f64) -> bool {
        (self.0.x_m - post.x_m).powi(2) + (self.0.y_m - post.y_m).powi(2)
            <= (hearing * self.1).powi(2)
    }
}

fn toward(from: Place, turns: f64, distance_m: f64) -> Place {
    let (north, east) = (TAU * turns).sin_cos();
    Place {
        x_m: from.x_m + distance_m * east,
        y_m: from.y_m + distance_m * north,
    }
}

fn ratio(db: f64) -> f64 {
    10f64.powf(db / 33.0)
}

/// A fence as it truly stands.
struct World {
    fence: Fence,
    places: Vec<Place>,
    /// How far each radio's power is off, in dB. The rule relies only on the listener's own.
    errors_db: Vec<f64>,
    powers: Powers,
    up: Vec<bool>,
}

impl World {
    fn draw(random: &mut SmallRng, moved: bool, powers: Powers) -> World {
        let k = random.random_range(0..=2);
        let deaf_k = random.random_range(0..=k);
        let design = Design {
            step_db: *[0.25, 0.25, 0.5, 1.0].choose(random).unwrap(),
            survey_m: *[0.0, 5.0, 15.0].choose(random).unwrap(),
            muffle: *[0, 0, 1, 3, 6, 10].choose(random).unwrap(),
            backoff: *[0, 0, 2].choose(random).unwrap(),
            deaf_db: *[0.0, 0.0, 0.5, 0.75].choose(random).unwrap(),
            deaf_k,
            callers: random.random_range(0..=3),
            ..Design::reference(k)
        };
        let (design, sparsest_m) = match random.random_bool(0.3) {
            true => (Design::default(), 1600.0),
            false => (design, 800.0),
        };
        let (colours, guards_m) = (
            random.random_range(4..=14),
            random.random_range(200.0..sparsest_m),
        );
        let mut fence = super::rows(design, colours, guards_m, random.random_range(0.0..500.0));
        if random.random_bool(0.4) {
            // Stations anywhere in a basin meet the shapes that rows never make.
            for it in &mut fence.stations {
                let away_m = 1800.0 * random.random::<f64>().sqrt();
                *it = Station::new(
                    it.id,
                    toward(Place::default(), random.random(), away_m),
                    it.colour,
                );
            }
        }
        let off_m = if moved { 150.0 } else { design.survey_m };
        let down = *[0.0, 0.05, 0.15].choose(random).unwrap();
        let stations = fence.stations.iter();
        let most_db = if powers == Powers::Within1Db {
            1.0
        } else {
            3.0
        };
        World {
            powers,
            places: Vec::from_iter(
                stations
                    .clone()
                    .map(|it| toward(it.place(), random.random(), off_m)),
            ),
            errors_db: Vec::from_iter(
                stations
                    .clone()
                    .map(|_| most_db * random.random_range(-1.0..1.0)),
            ),
            up: Vec::from_iter(stations.map(|_| !random.random_bool(down))),
            fence,
        }
    }

    fn sound(&self, station: Index, step: Step) -> Sound {
        let (design, station) = (self.fence.design, usize::from(station));
        let under_db = design.step_db * f64::from(design.ladder().top().0 - step.0);
        let range_m = design.reach_m * ratio(self.errors_db[station] - under_db);
        Sound(self.places[station], range_m)
    }

    /// The steps that reach `listener`, and those that do not, each from the lowest.
    fn steps(&self, station: Index, listener: Index) -> (Vec<Step>, Vec<Step>) {
        let steps = (0..=self.fence.design.ladder().top().0).map(Step);
        steps.partition(|&it| {
            self.sound(station, it)
                .reaches(self.places[usize::from(listener)], 1.0)
        })
    }

    fn clear(&self, station: Index, listener: Index) -> Option<Step> {
        self.steps(station, listener).1.pop()
    }

    /// One of the `open` listeners has asked for a raise.
    fn cover(&self, station: Index, open: &[Index], (asker, raise): (Index, u8)) -> Option<Step> {
        let clear = open.iter().map(|&it| {
            let raise = if it == asker { raise } else { 0 };
            Some(Step(self.clear(station, it)?.0.saturating_add(raise)))
        });
        let cover = self.fence.design.cover(clear);
        cover.filter(|_| self.up[usize::from(station)])
    }

    /// What `listener` decides from the least and the most `covers`. An answer is up to `slack` steps louder than it need be.
    fn opening(
        &self,
        listener: Index,
        open: &[Index],
        covers: [&[Option<Step>]; 2],
        slack: usize,
    ) -> Option<Opening> {
        let cell = self.fence.cell(listener, open, |station| {
            let [cover, most] = covers.map(|it| it[usize::from(station)]);
            Some(Answer {
                sent_at: *self.steps(station, listener).0.get(slack)?,
                cover: cover?,
                headroom: most?.0 - cover?.0,
            })
        });
        let cell = match self.powers {
            Powers::Within3Db {
                ground_is_known_even: true,
            } => cell.on_even_ground(),
            _ => cell,
        };
        cell.open(u32::MAX)
            .ok()
            .filter(|_| self.up[usize::from(listener)])
    }
}

/// Whether some post tells in one cell of a drawn fence, or nothing if that cell stays shut.
fn leaks(seed: u64, fault: Option<Fault>) -> Option<bool> {
    leaks_under(Powers::Within1Db, seed, fault)
}

fn leaks_under(powers: Powers, seed: u64, fault: Option<Fault>) -> Option<bool> {
    let is = |it| fault == Some(it);
    let when = |it, value: f64| if is(it) { value } else { 0.0 };
    let random = &mut SmallRng::seed_from_u64(seed);
    let mut world = World::draw(random, is(Fault::StationsWereMoved), powers);
    let design = world.fence.design;
    let owner: Index = random.random_range(8..20);
    let usual = world
        .fence
        .listeners(world.fence.stations[usize::from(owner)].colour?);
    let borrows = random.random_bool(0.3) || is(Fault::ABorrowerHasTheUsualCovers);
    let listener = owner + Index::from(borrows);
    let open = Vec::from_iter(
        usual
            .iter()
            .map(|&it| if it == owner { listener } else { it }),
    );
    world.errors_db[usize::from(listener)] = 0.0;

    let stations = 0..world.places.len() as Index;
    let covers_for = |open, raise| {
        Vec::from_iter(
            stations
                .clone()
                .map(|it| world.cover(it, open, (listener, raise))),
        )
    };
    let [promised, most] = [0, u8::MAX].map(|raise| covers_for(&open, raise));
    let slack = random.random_range(0..2);
    let known = match is(Fault::AnotherCellTakesItsCallers) {
        true => &[listener][..],
        false => &open,
    };
    let opening = world.opening(listener, known, [&promised, &most], slack)?;
    let mut covers = match fault {
        Some(Fault::ABorrowerHasTheUsualCovers) => covers_for(&usual, opening.raise),
        Some(Fault::CoversAreNotRaised) => promised,
        _ => covers_for(&open, opening.raise),
    };
    // Every other cell takes each station that it might ask to call.
    let others = open.iter().filter(|&&it| it != listener);
    let taken = others.flat_map(|&it| world.fence.standby(it, &open));
    for station in taken.chain(opening.callers().iter().map(|it| it.station)) {
        covers[usize::from(station)] = None;
    }
    let louder = |Sound(place, range_m), db: f64| Sound(place, range_m * ratio(db));
    let dropped_db = when(Fault::CoversDropAStep, -design.step_db);
    let covers = stations
        .zip(covers)
        .filter_map(|(it, step)| Some(world.sound(it, step?)));
    let mut covers = Vec::from_iter(covers.map(|it| louder(it, dropped_db)));

    let centre = world.places[usize::from(listener)];
    covers.retain(|it| it.0.distance(centre) - it.1 < 1200.0);
    covers.sort_by_key(|it| (it.0.distance(centre) - it.1) as i64);
    let invitation = world.sound(listener, opening.invitation);
    let invited_m = louder(invitation, when(Fault::AnEchoInvites, 2.0)).1;
    let furthest_m = invited_m + design.travel_m + when(Fault::RoversTravelFurther, 20.0);
    let turn: f64 = random.random();
    let rovers = (0..16).map(|nth| toward(centre, turn + f64::from(nth) / 16.0, furthest_m));
    let off_db = when(Fault::CallersAreLouder, 8.0) - when(Fault::CallersAreQuieter, 2.75);
    let callers = opening
        .callers()
        .iter()
        .map(|it| world.sound(it.station, it.call));
    let mut speakers = vec![
        world.sound(listener, opening.call),
        Sound(centre, design.range_m),
    ];
    speakers.extend(rovers.map(|it| Sound(it, design.range_m)));
    speakers.extend(callers.map(|it| louder(it, off_db)));

    let muffled = ratio(-design.step_db * f64::from(design.muffle + opening.raise));
    assert!(
        fault.is_some() || furthest_m <= muffled * design.range_m,
        "a rover is not heard"
    );
    assert!(
        fault.is_some() || furthest_m + design.range_m <= speakers[0].1 + 1e-6,
        "a short call"
    );
    let jams = |it: &Sound| it.reaches(centre, muffled);
    assert!(
        fault.is_some() || !covers.iter().any(jams),
        "a cover jams the listener"
    );

    let deafest = ratio(-design.deaf_db) * ratio(when(Fault::PostsAreDeafer, -1.0));
    let between = random.random_range(deafest..=1.0);
    let threats = [
        (deafest, design.deaf_k),
        (between, design.deaf_k),
        (1.0, design.k),
    ];
    Some(threats.into_iter().any(|(hearing, k)| {
        let k = usize::from(k) + usize::from(is(Fault::OneMoreFails));
        let tells = |post| {
            let over = covers.iter().filter(|it| it.reaches(post, hearing));
            let Some(failures_left) = k.checked_sub(over.take(k + 1).count()) else {
                return false;
            };
            let heard = speakers
                .iter()
                .filter(|it| it.reaches(post, hearing))
                .count();
            let rovers_may_be_alone = failures_left > opening.fewest_callers.into();
            heard > 0 && (heard < speakers.len() || rovers_may_be_alone)
        };
        // Posts a millimetre to each side of a speaker's edge find slivers that a grid misses.
        let edges = speakers
            .iter()
            .flat_map(|it| [-1e-3, 1e-3].map(|side| (it.0, hearing * it.1 + side)));
        let circles = edges.chain((0..150).map(|nth| (centre, 6.0 * f64::from(nth))));
        let round = |(at, radius_m)| {
            (0..1500).map(move |nth| toward(at, f64::from(nth) / 1500.0, radius_m))
        };
        circles.flat_map(round).any(tells)
    }))
}

#[test]
fn no_post_tells_with_any_k_stations_gone() {
    let trials = std::env::var("TRIALS").map_or(200, |it| it.parse().unwrap());
    let opened = Vec::from_iter((0..trials).filter_map(|seed| Some((seed, leaks(seed, None)?))));
    println!("{} of {trials} cells opened", opened.len());
    assert!(opened.len() as u64 > trials / 4, "too few cells open");
    assert_eq!(opened.iter().find(|it| it.1), None, "this seed leaks");
}

#[test]
fn nor_does_one_if_unlike_powers_are_not_taken_for_rough_ground() {
    let trials = std::env::var("TRIALS").map_or(200, |it| it.parse().unwrap());
    let [known, control] = [true, false].map(|ground_is_known_even| {
        let powers = Powers::Within3Db {
            ground_is_known_even,
        };
        let opened = Vec::from_iter((0..trials).filter_map(|it| leaks_under(powers, it, None)));
        let leaking = opened.iter().filter(|&&it| it).count();
        println!("{leaking} of {} open cells leak", opened.len());
        assert!(opened.len() as u64 > trials / 4, "too few cells open");
        leaking
    });
    assert!(known == 0 && control > 0);
}

#[test]
fn each_way_to_break_the_rule_leaks() {
    use Fault::*;
    let faults = [
        OneMoreFails,
        AnEchoInvites,
        CoversDropAStep,
        RoversTravelFurther,
        StationsWereMoved,
        PostsAreDeafer,
        CallersAreQuieter,
        CallersAreLouder,
        AnotherCellTakesItsCallers,
        ABorrowerHasTheUsualCovers,
        CoversAreNotRaised,
    ];
    for fault in faults {
        let found = (0..1000).find(|&seed| leaks(seed, Some(fault)) == Some(true));
        println!("{fault:?} leaks at seed {found:?}");
        assert!(found.is_some(), "{fault:?} does not leak");
    }
}

#[test]
fn a_sliver_that_sampling_misses_shuts_the_cell() {
    let design = Design {
        survey_m: 0.0,
        callers: 0,
        ..Design::reference(0)
    };
    // Two covers overlap the listener by 1 dB from east and west, and part to its north and south.
    let between = |apart_m: f64| {
        let places = [0.0, apart_m, -apart_m].map(|it| toward(Place::default(), 0.0, it));
        let stations = (0..)
            .zip(places)
            .map(|(id, at)| Station::new(id, at, (id == 0).then_some(0)));
        let fence = Fence::new(design, stations.collect());
        let answer = Answer {
            sent_at: Step(170),
            cover: Step(174),
            headroom: 0,
        };
        let is_bare = |turns: f64| {
            let post = toward(places[0], turns, design.range_m);
            !places[1..]
                .iter()
                .any(|&it| Sound(it, apart_m * ratio(1.0)).reaches(post, 1.0))
        };
        let sampled = (0..360).any(|degree| is_bare((f64::from(degree) + 0.5) / 360.0));
        (
            sampled,
            is_bare(0.25),
            fence.cell(0, &[0], |_| Some(answer)).open(u32::MAX).err(),
        )
    };
    assert_eq!(between(645.0), (false, true, Some(Shut::Unclosed)));
    assert_eq!(between(1000.0), (false, false, None));
}
