//! Which of the floor a fence serves.

use std::f64::consts::SQRT_2;

use geo::Coord;
use quiet_mesh_core::{Direction, Fence, FenceCells, FenceMap, Place, Run, StationId};
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;

use crate::Scenario;
use crate::outline::{self, Outline, coord, place};

/// Floor that is not served is reported in squares about this many ranges across.
const PATCH: f64 = 0.06;
/// A square this small that cannot be proved served counts as not served.
const FINEST: f64 = 0.001;

/// A square of floor with a place from which a rover may not be able to speak.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Unserved {
    /// That place.
    pub place: Place,
    /// The square's area.
    pub area_m2: f64,
}

/// Whether every fix within `radius_m` of `centre` may speak to some one listener.
pub(super) fn serves(
    cells: &FenceCells,
    centre: Place,
    radius_m: f64,
    is_up: impl Fn(usize) -> bool,
) -> bool {
    let mut listeners = cells.listeners_for(centre).into_iter();
    listeners.any(|it| cells.serves(it, centre, radius_m, &is_up))
}

/// The relays without any one of which a rover at `place` could no longer speak.
pub(super) fn needed_at(cells: &FenceCells, place: Place) -> Vec<usize> {
    let mut listeners = cells.listeners_for(place);
    listeners.retain(|&it| cells.serves(it, place, 0.0, |_| true));
    let cell = listeners
        .iter()
        .take(1)
        .flat_map(|&it| cells.guards(it).iter().copied().chain([it]));
    let is_needed = |&down: &usize| {
        !(listeners.iter()).any(|&listener| cells.serves(listener, place, 0.0, |it| it != down))
    };
    cell.filter(is_needed).collect()
}

/// Cuts the floor into squares until the gate's own rule proves each one served, for every fix
/// that a rover in it could have, and returns those for which it fails.
pub(super) fn unserved(cells: &FenceCells, floor: &Outline) -> Vec<Unserved> {
    unproved(cells.fence(), floor, &|centre, radius_m| {
        serves(cells, centre, radius_m, |_| true)
    })
}

/// Whether every place within `radius_m` of `centre` hears some one relay in its turn, with no other
/// in the way. The motion and the decision come only in turns.
fn hears_a_turn(map: &FenceMap, centre: Place, radius_m: f64) -> bool {
    let (fence, turn) = (map.fence(), |it| map.turn(it, Direction::Outward));
    let slack_m = radius_m + fence.survey_error_m;
    let within = |margin_m: f64| {
        move |&&it: &&usize| map.place(it).distance(centre) <= fence.relay_range_m + margin_m
    };
    let Some(&any) = map.within_reach(centre).first() else {
        return false;
    };
    let near = map.near(any);
    near.iter().filter(within(-slack_m)).any(|&relay| {
        let mut heard = near.iter().filter(within(slack_m));
        heard.all(|&it| it == relay || turn(it) != turn(relay))
    })
}

/// Whether something surely holds for every place within a radius of a centre.
type Proof<'a> = dyn Fn(Place, f64) -> bool + Sync + 'a;

fn unproved(fence: &Fence, floor: &Outline, holds: &Proof) -> Vec<Unserved> {
    floor.bounds().map_or(Vec::new(), |bounds| {
        let side_m = bounds.width().max(bounds.height()) + 2.0 * fence.fix_error_m;
        unproved_in(fence, floor, holds, place(bounds.center()), side_m)
    })
}

fn unproved_in(
    fence: &Fence,
    floor: &Outline,
    holds: &Proof,
    centre: Place,
    side_m: f64,
) -> Vec<Unserved> {
    let radius_m = side_m / SQRT_2;
    let nearest = floor.nearest(centre);
    let Some(place) = nearest.filter(|it| it.distance(centre) <= radius_m + fence.fix_error_m)
    else {
        return Vec::new();
    };
    let side = side_m / fence.range_m;
    if side < 0.5 && holds(centre, radius_m) {
        return Vec::new();
    }
    let is_fix = place.distance(centre) <= fence.fix_error_m;
    if side < FINEST || (side < PATCH && is_fix && !holds(centre, 0.0)) {
        let area_m2 = side_m * side_m;
        return vec![Unserved {
            place: centre,
            area_m2,
        }];
    }
    let quarters = [(-1.0, -1.0), (-1.0, 1.0), (1.0, -1.0), (1.0, 1.0)].into_par_iter();
    let quarter = |toward: (f64, f64)| {
        let middle = coord(centre) + Coord::from(toward) * side_m / 4.0;
        unproved_in(fence, floor, holds, outline::place(middle), side_m / 2.0)
    };
    quarters.flat_map_iter(quarter).collect()
}

impl Scenario {
    /// The floor that a fence does not serve with all relays up. Nothing is sampled: an empty list
    /// proves that a rover may speak from anywhere on the floor, whatever its fix's error, and hears a turn there.
    pub fn unserved(&self, map: &FenceMap) -> Vec<Unserved> {
        unproved(map.fence(), &self.floor(), &|centre, radius_m| {
            serves(map, centre, radius_m, |_| true) && hears_a_turn(map, centre, radius_m)
        })
    }

    /// The floor from which a rover may not speak, for a fence that may be in pieces and so have no turns.
    pub fn gated_out(&self, cells: &FenceCells) -> Vec<Unserved> {
        unserved(cells, &self.floor())
    }

    /// Each rover, with a run, that stands or drives where it could speak to no listener.
    pub(crate) fn unserved_rovers(&self) -> Vec<(Run, StationId)> {
        let Some(cells) = self.fence().and_then(|it| FenceCells::new(it).ok()) else {
            return Vec::new();
        };
        let starts = (0..).zip(&self.stations).map(|(id, it)| (0, id, it.place));
        let moves = self.moves.iter().map(|it| (it.run, it.station, it.place));
        let is_unserved = |&(_, id, place): &(Run, StationId, Place)| {
            self.stations[usize::from(id)].is_free_rover() && !serves(&cells, place, 0.0, |_| true)
        };
        let found = starts.chain(moves).filter(is_unserved);
        found.map(|(run, id, _)| (run, id)).collect()
    }

    /// The area of the ground's floor and of the areas, in square metres.
    pub fn floor_m2(&self) -> f64 {
        self.floor().area_m2()
    }

    /// Places drawn evenly from the floor, or none if there is no floor.
    pub fn draw_from_floor(&self, count: usize, rng: &mut impl Rng) -> Vec<Place> {
        self.floor().draw(count, rng)
    }
}

#[test]
fn a_place_between_two_relays_that_share_a_turn_hears_neither() {
    let mut scenario = Scenario::new(crate::generate::class(1), 250.0, [Place::default()]);
    // Two rows that are joined at one end, and too far apart to hear each other.
    let row = |y_m| {
        (0..40).map(move |nth| Place {
            x_m: 240.0 * f64::from(nth),
            y_m,
        })
    };
    let join = Place {
        x_m: 0.0,
        y_m: 240.0,
    };
    let places = Vec::from_iter(row(0.0).chain(row(480.0)).chain([join]));
    scenario.add_stations(quiet_mesh_core::Role::Relay, &places);
    scenario.fit_fence().unwrap();
    let map = scenario.fence_map().unwrap().unwrap();
    let turn = |it| map.turn(it, Direction::Outward);
    let shares = Vec::from_iter((2..40).map(|nth| turn(nth) == turn(nth + 40)));
    assert!(shares.contains(&true));
    for (nth, shares) in (2..).zip(shares) {
        let between = Place {
            y_m: 240.0,
            ..places[nth]
        };
        assert_eq!(hears_a_turn(&map, between, 1.0), !shares);
        assert!(hears_a_turn(&map, places[nth], 1.0));
    }
}

#[test]
fn floor_from_which_a_rover_may_speak_is_not_served_if_it_hears_no_turn() {
    use crate::FenceDuty::{Guard, Listener};

    let mut scenario = Scenario::new(crate::generate::class(1), 250.0, [Place::default()]);
    // Two zigzags that are joined at one end.
    let at = |x_m, y_m| Place { x_m, y_m };
    let row = |y_m: f64, out_m: f64| {
        (0..24).map(move |nth| at(160.0 * f64::from(nth), y_m + out_m * f64::from(nth % 2)))
    };
    let rows = row(0.0, -100.0).chain(row(300.0, 100.0));
    let places = Vec::from_iter(rows.chain([at(0.0, 150.0)]));
    scenario.add_stations(quiet_mesh_core::Role::Relay, &places);
    for (nth, relay) in scenario.stations[1..].iter_mut().enumerate() {
        relay.duty = Some(if nth % 3 == 0 { Listener } else { Guard });
    }
    scenario.fit_fence().unwrap();
    let map = scenario.fence_map().unwrap().unwrap();
    let between = (0..180).map(|nth| at(20.0 * f64::from(nth), 150.0));
    let open = Vec::from_iter(between.filter(|&it| serves(&map, it, 8.0, |_| true)));
    let deaf = open.iter().find(|&&it| !hears_a_turn(&map, it, 0.0));
    let hearing = open.iter().find(|&&it| hears_a_turn(&map, it, 8.0));
    for (centre, is_served) in [(deaf.unwrap(), false), (hearing.unwrap(), true)] {
        let corner = |(east_m, north_m)| at(centre.x_m + east_m, centre.y_m + north_m);
        scenario.areas = vec![[(-1.0, -1.0), (1.0, -1.0), (0.0, 1.0)].map(corner).into()];
        assert_eq!(scenario.gated_out(&map), []);
        assert_eq!(scenario.unserved(&map).is_empty(), is_served);
    }
}
