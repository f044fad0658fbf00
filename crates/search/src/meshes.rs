//! Draws a fleet and its mesh from a seed.

use std::sync::Arc;

use quiet_mesh_core::fence::timetable::Layout;
use quiet_mesh_core::fence::{Design, Fence, Index, Station};
use quiet_mesh_core::{Algorithm, Census, Class, Fleet, Place, Role, ScheduleKind, StationId};
use quiet_mesh_scenario::{Link, Measures, Mesh, generate};
use quiet_mesh_sim::Setup;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::chain::{Chain, Change, Holder};
use crate::lineage::census_with;
use crate::marks::MARKS;

/// Mostly the smallest fleets, where a few faults make a large share. From 21 two disks are spare.
const SMALL_SIZES: [usize; 20] = [
    1, 2, 3, 3, 4, 4, 4, 4, 4, 5, 5, 6, 6, 6, 7, 8, 9, 12, 21, 24,
];

/// From this size on the meshes are the generators' canyons, ladders and basins.
const GENERATED_FROM: usize = 50;

/// A small fleet costs many times more on apertures.
const ONE_ON_APERTURES_IN: u64 = 32;

/// A fleet of `stations`, or of a small size. Its class is drawn tight around a small mesh.
pub(crate) fn draw(stations: Option<usize>, rng: &mut impl Rng) -> Setup {
    let small = *SMALL_SIZES.choose(rng).expect("not empty");
    let stations = stations.unwrap_or(small);
    let mut roles = vec![Role::Rover; stations];
    let (mesh, class) = if stations < GENERATED_FROM {
        let mut mesh = small_mesh(stations, rng);
        if rng.random_ratio(1, 10) {
            mesh.stations.push(mesh.stations[0]);
            roles.push(Role::Relay);
        }
        let loose = Class::new(roles.len(), 1, 0, 1);
        let mut class = Measures::of_mesh(mesh.clone(), &roles).tightest(&loose);
        if rng.random_ratio(1, 8) {
            class.schedule = ScheduleKind::Aloha;
        }
        (mesh, class)
    } else {
        let scenario = match rng.random_range(0..4) {
            0 => generate::ladder(stations, rng.random()),
            1 => generate::basin(stations, rng.random()),
            2 => generate::canyon(stations, rng.random()).scenario,
            _ => return on_apertures(stations, rng.random()),
        };
        (scenario.mesh(), scenario.class)
    };
    match rng.random::<u64>() {
        seed if seed.is_multiple_of(ONE_ON_APERTURES_IN) && stations > 1 => {
            on_apertures(stations, seed)
        }
        seed => setup(class, roles, mesh, seed),
    }
}

/// A fleet in a short fence, in which some rovers may be parked, on a radio that may be slow to
/// turn round.
pub(crate) fn draw_fenced(rovers: Option<usize>, rng: &mut impl Rng) -> Setup {
    let rovers = rovers.unwrap_or(*SMALL_SIZES.choose(rng).expect("not empty"));
    let length_m = rng.random_range(100.0..1000.0f64).max(20.0 * rovers as f64);
    let (turnaround, parked) = ([1, 1, 2, 4], [0, 0, 1, rovers.div_ceil(2)]);
    let [turnaround, parked] = [turnaround, parked].map(|it| it[rng.random_range(0..4)]);
    let mut setup = fenced(rovers, parked.min(12), length_m, turnaround as u64);
    for id in (0..rovers).filter(|&id| setup.fleet.index_of(id as StationId).is_none()) {
        setup.mesh.stations[id] = Place {
            x_m: rng.random_range(0.0..length_m),
            y_m: rng.random_range(-50.0..50.0),
        };
    }
    setup.seed = rng.random();
    setup
}

/// Rovers spaced along a straight fence. The first so many are `parked` in every other place from
/// its centre on.
pub fn fenced(rovers: usize, parked: usize, length_m: f64, turnaround_slots: u64) -> Setup {
    let mut fence = straight_fence(length_m);
    let by_rank = by_rank(&Layout::new(fence.clone(), turnaround_slots));
    let along = |id| Place {
        x_m: length_m * (id as f64 + 0.5) / rovers as f64,
        y_m: 0.0,
    };
    let mut places = Vec::from_iter((0..rovers).map(along));
    for (rank, relay) in by_rank.into_iter().enumerate() {
        let (relay, rover) = (&mut fence.stations[usize::from(relay)], rank / 2);
        if rank % 2 == 0 && rover < parked {
            (relay.id, places[rover]) = (rover as StationId, relay.place());
        } else {
            relay.id = places.len() as StationId;
            places.push(relay.place());
        }
    }
    let mut roles = vec![Role::Rover; rovers];
    roles.resize(places.len(), Role::Relay);
    let mut class = Class::new(roles.len(), 1, 1, rovers.min(40));
    class.radio.turnaround_slots = turnaround_slots;
    let layout = Arc::new(Layout::new(fence, turnaround_slots));
    let design = layout.fence().design;
    let fleet =
        Fleet::fenced(class, 0, roles, Arc::new(Census), layout).expect("a drawn class is valid");
    let range_m = |id| {
        fleet
            .index_of(id)
            .map_or(design.range_m, |_| design.reach_m)
    };
    let mesh = Mesh {
        ranges_m: (0..places.len() as StationId).map(range_m).collect(),
        ..mesh_of(places, None)
    };
    Setup {
        fleet,
        mesh,
        site: None,
        seed: 0,
    }
}

/// It serves all of a floor 100 m wide with any one station down, which no placer promises.
fn straight_fence(length_m: f64) -> Fence {
    let row = |from_m: f64, to_m: f64, most_m: f64, y_m: f64| {
        let gaps = ((to_m - from_m) / most_m).ceil();
        (0..=gaps as u32).map(move |nth| Place {
            x_m: from_m + (to_m - from_m) * f64::from(nth) / gaps,
            y_m,
        })
    };
    // With fewer than four listeners a guard would have to call, from too far.
    let spacing_m = (length_m / 3.0 + 70.0).min(180.0);
    let listeners = row(-100.0, length_m + 100.0, spacing_m, 0.0).zip((0..12).cycle().map(Some));
    let sides = [-650.0, 650.0].map(|y_m| row(-300.0, length_m + 300.0, 600.0, y_m));
    let ends = [-300.0, 300.0].map(|y_m| row(-700.0, length_m + 700.0, 1e9, y_m));
    let guards = sides.into_iter().chain(ends).flatten().map(|it| (it, None));
    let stations = (0..).zip(listeners.chain(guards));
    let stations = stations.map(|(id, (place, colour))| Station::new(id, place, colour));
    Fence::new(Design::default(), stations.collect())
}

/// The ids of a fence's stations, from its centre outward.
pub(crate) fn by_rank(layout: &Layout) -> Vec<StationId> {
    let mut stations = Vec::from_iter((0..).zip(&layout.fence().stations));
    stations.sort_by_key(|it: &(Index, _)| layout.rank(it.0));
    stations.into_iter().map(|it| it.1.id).collect()
}

/// `fleet` in `epoch` with these `roles`, running the census alone or with orders and a state. None
/// if it would have no rover.
pub fn refit(fleet: &Fleet, epoch: u32, roles: Vec<Role>, has_orders: bool) -> Option<Arc<Fleet>> {
    let has_marks = fleet.fields().iter().any(|it| it.name == MARKS);
    running(fleet, epoch, roles, census_with(has_orders, has_marks))
}

pub(crate) fn running(
    fleet: &Fleet,
    epoch: u32,
    roles: Vec<Role>,
    algorithm: Arc<dyn Algorithm>,
) -> Option<Arc<Fleet>> {
    let mut class = fleet.class().clone();
    class.fit(&*algorithm);
    match fleet.fence() {
        Some(it) => Fleet::fenced(class, epoch, roles, algorithm, it.clone()).ok(),
        None => Fleet::new(class, epoch, roles, algorithm).ok(),
    }
}

/// The epoch that follows the `earlier` ones, with these `roles` and any further `change`. An id stays with
/// the machine that last had it. None if it would have no rover.
pub fn next_epoch(
    earlier: &[&Fleet],
    roles: Vec<Role>,
    change: impl FnOnce(&mut Change),
) -> Option<Arc<Fleet>> {
    let last = earlier.last()?;
    let new = refit(last, last.epoch() + 1, roles, last.class().order_bytes > 0)?;
    let holder = |id| {
        let last_in = earlier.iter().rfind(|it| it.is_rover(id));
        new.is_rover(id)
            .then(|| last_in.map_or(Holder::New, |it| Holder::AsIn(it.epoch())))
    };
    let mut next = Change {
        rovers: (0..new.roles().len() as StationId).map(holder).collect(),
        start: last.link().start,
        season: last.season(),
        is_new_era: false,
        // So it may be one that cannot commit, which must cost no right answer.
        ruled_out: (0..new.epoch()).collect(),
    };
    change(&mut next);
    let chain = Chain::new(earlier.iter().map(|it| it.link().clone()).collect());
    Some(new.in_epoch(chain.next(&next, None).ok()?))
}

fn on_apertures(stations: usize, seed: u64) -> Setup {
    let canyon = generate::CanyonRecipe::new(stations).generate(seed);
    let scenario = canyon.expect("the plain recipe suits any roster").scenario;
    quiet_mesh_sim::player::setup(&scenario, Arc::new(Census), seed).expect("it has a ground")
}

fn setup(class: Class, roles: Vec<Role>, mesh: Mesh, seed: u64) -> Setup {
    Setup {
        fleet: Fleet::new(class, 0, roles, Arc::new(Census)).expect("a drawn class is valid"),
        mesh,
        site: None,
        seed,
    }
}

/// A fleet of rovers that all hear each other.
pub fn clique(rovers: usize) -> Setup {
    let class = Class::new(rovers, 1, rovers - 1, rovers.max(2) - 1);
    let mesh = mesh_of(vec![Place::default(); rovers], None);
    setup(class, vec![Role::Rover; rovers], mesh, 0)
}

fn mesh_of(stations: Vec<Place>, links: Option<Vec<Link>>) -> Mesh {
    Mesh {
        range_m: generate::RANGE_M,
        stations,
        links,
        ..Mesh::default()
    }
}

fn small_mesh(stations: usize, rng: &mut impl Rng) -> Mesh {
    let ids = 0..stations as StationId;
    let half = ids.end / 2;
    let shape = rng.random_range(0..8);
    let linked = |a: StationId, b: StationId| match shape {
        0 => b == a + 1,
        1 => b == a + 1 || (a, b) == (0, ids.end - 1),
        2 => a == 0,
        3 => b == a + 1 || (a < half) == (b < half),
        _ => true,
    };
    if shape > 5 {
        return mesh_of(scatter(stations, rng), None);
    }
    let pairs = ids.clone().flat_map(|b| (0..b).map(move |a| (a, b)));
    let links = pairs.filter(|&(a, b)| linked(a, b)).map(|(a, b)| Link {
        a,
        b,
        loss: 0.0,
        one_way: false,
    });
    mesh_of(vec![Place::default(); stations], Some(links.collect()))
}

/// Places each station in range of an earlier one.
fn scatter(stations: usize, rng: &mut impl Rng) -> Vec<Place> {
    let mut places = vec![Place::default()];
    while places.len() < stations {
        let &anchor = places.choose(rng).expect("not empty");
        places.push(near(anchor, 0.7 * generate::RANGE_M, rng));
    }
    places
}

/// A place up to `reach_m` from `centre` along each axis.
pub(crate) fn near(centre: Place, reach_m: f64, rng: &mut impl Rng) -> Place {
    Place {
        x_m: centre.x_m + rng.random_range(-reach_m..reach_m),
        y_m: centre.y_m + rng.random_range(-reach_m..reach_m),
    }
}
