use quiet_mesh_core::Place;
use rand::Rng;
use rand::rngs::StdRng;

use super::{place, rng};
use crate::{Floor, Post, Scenario};

/// How a rival lays out its posts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PostLayout {
    /// Evenly, over two ranges apart, so that no two share a station. There are fewer than asked
    /// for when the mesh has no room.
    Spaced,
    /// Anywhere among the stations.
    Random,
    /// In pairs spread evenly.
    Pairs {
        /// The distance within a pair.
        gap_m: f64,
    },
    /// In groups at random places.
    Clusters {
        /// The posts in a group.
        size: usize,
        /// How far a post may be from its group's centre, east or west and north or south.
        radius_m: f64,
    },
    /// In one even row through the middle, so that neighbours overlap if they are under two
    /// ranges apart.
    Chain {
        /// The distance between neighbours.
        spacing_m: f64,
    },
}

/// The rectangle that holds a mesh.
struct Bounds {
    centre: Place,
    width_m: f64,
    height_m: f64,
}

/// Up to `count` posts, numbered from west to east. With a ground they stand on its floor, wherever
/// the rovers are. Without one they stand among the stations, and each hears one.
pub fn posts(scenario: &Scenario, layout: PostLayout, count: usize, seed: u64) -> Vec<Post> {
    let rng = &mut rng("posts", seed);
    let apart_m = 2.0 * scenario.range_m + 1.0;
    let mut places = match &scenario.ground {
        Some(ground) => on_floor(&Floor::of(ground), layout, count, apart_m, rng),
        None => in_mesh(scenario, layout, count, apart_m, rng),
    };
    places.truncate(count);
    places.sort_by(|a, b| a.x_m.total_cmp(&b.x_m));
    Post::numbered(places)
}

fn on_floor(
    floor: &Floor,
    layout: PostLayout,
    count: usize,
    apart_m: f64,
    rng: &mut StdRng,
) -> Vec<Place> {
    let length_m = floor.length_m();
    let evenly =
        |count: usize| (0..count).map(move |nth| length_m * (nth as f64 + 0.5) / count as f64);
    let mut along_m: Vec<f64> = match layout {
        PostLayout::Spaced => evenly(count.min((length_m / apart_m) as usize).max(1)).collect(),
        PostLayout::Random => (0..count)
            .map(|_| rng.random_range(0.0..length_m))
            .collect(),
        PostLayout::Pairs { gap_m } => evenly(count.div_ceil(2))
            .flat_map(|it| steps(it, 2, gap_m))
            .collect(),
        PostLayout::Clusters { size, radius_m } => {
            let groups = 0..count.div_ceil(size.max(1));
            let centres: Vec<f64> = groups.map(|_| rng.random_range(0.0..length_m)).collect();
            (centres.iter().cycle().take(count))
                .map(|centre| {
                    (centre + radius_m * rng.random_range(-1.0..1.0)).clamp(0.0, length_m)
                })
                .collect()
        }
        PostLayout::Chain { spacing_m } => steps(length_m / 2.0, count, spacing_m).collect(),
    };
    let scattered = matches!(layout, PostLayout::Random | PostLayout::Clusters { .. });
    let mut places: Vec<Place> = Vec::new();
    along_m.retain(|it| (0.0..=length_m).contains(it));
    for along_m in along_m {
        let aside = if scattered {
            rng.random_range(-0.5..0.5)
        } else {
            0.0
        };
        let exact = floor.place(along_m, aside * floor.width_m(along_m));
        if layout != PostLayout::Spaced
            || places.iter().all(|it| it.distance(exact) > apart_m - 0.5)
        {
            places.push(place(exact.x_m, exact.y_m));
        }
    }
    places
}

fn in_mesh(
    scenario: &Scenario,
    layout: PostLayout,
    count: usize,
    apart_m: f64,
    rng: &mut StdRng,
) -> Vec<Place> {
    let positions = scenario.positions();
    let bounds = Bounds::of(&positions);
    let hears = |post: &Place| {
        let in_range = |station: &Place| station.distance(*post) <= scenario.range_m;
        positions.iter().any(in_range)
    };
    let among_stations = |rng: &mut StdRng| {
        let draws = (0..10_000).map(|_| bounds.near(bounds.centre, f64::INFINITY, rng));
        draws.into_iter().find(hears)
    };
    let mut places: Vec<Place> = match layout {
        PostLayout::Spaced => bounds.grid(count, apart_m),
        PostLayout::Random => (0..count).filter_map(|_| among_stations(rng)).collect(),
        PostLayout::Pairs { gap_m } => (bounds.grid(count.div_ceil(2), gap_m).into_iter())
            .flat_map(|middle| row(middle, 2, gap_m))
            .collect(),
        PostLayout::Clusters { size, radius_m } => {
            let groups = 0..count.div_ceil(size.max(1));
            let centres: Vec<Place> = groups.filter_map(|_| among_stations(rng)).collect();
            (centres.iter().cycle().take(count))
                .map(|&centre| bounds.near(centre, radius_m, rng))
                .collect()
        }
        PostLayout::Chain { spacing_m } => row(bounds.centre, count, spacing_m).collect(),
    };
    places.retain(hears);
    places
}

fn steps(middle_m: f64, count: usize, spacing_m: f64) -> impl Iterator<Item = f64> {
    (0..count).map(move |step| middle_m + (step as f64 - (count as f64 - 1.0) / 2.0) * spacing_m)
}

fn row(middle: Place, count: usize, spacing_m: f64) -> impl Iterator<Item = Place> {
    steps(middle.x_m, count, spacing_m).map(move |x_m| place(x_m, middle.y_m))
}

impl Bounds {
    fn of(positions: &[Place]) -> Self {
        let span = |axis: fn(&Place) -> f64| {
            let low = positions.iter().map(axis).fold(f64::INFINITY, f64::min);
            let high = positions.iter().map(axis).fold(low, f64::max);
            (low.midpoint(high), high - low)
        };
        let (x_m, width_m) = span(|place| place.x_m);
        let (y_m, height_m) = span(|place| place.y_m);
        Bounds {
            centre: place(x_m, y_m),
            width_m,
            height_m,
        }
    }

    /// A place within these bounds, at most `reach_m` from `centre` along each axis.
    fn near(&self, centre: Place, reach_m: f64, rng: &mut StdRng) -> Place {
        let mut draw = |at: f64, middle: f64, extent: f64| {
            let low = (at - reach_m).max(middle - extent / 2.0);
            let high = (at + reach_m).min(middle + extent / 2.0);
            low + (high - low) * rng.random::<f64>()
        };
        place(
            draw(centre.x_m, self.centre.x_m, self.width_m),
            draw(centre.y_m, self.centre.y_m, self.height_m),
        )
    }

    /// The middles of at most `count` equal cells, each at least `apart_m` on a side.
    fn grid(&self, count: usize, apart_m: f64) -> Vec<Place> {
        let fit = |extent_m: f64| ((extent_m / apart_m) as usize).max(1);
        let square_rows = (count as f64 * self.height_m / self.width_m.max(1.0)).sqrt();
        let rows = (square_rows.round() as usize)
            .min(count)
            .clamp(1, fit(self.height_m));
        let columns = (count / rows).min(fit(self.width_m));
        (0..rows)
            .flat_map(|at| {
                let north = (at as f64 + 0.5) / rows as f64 - 0.5;
                let middle = place(self.centre.x_m, self.centre.y_m + north * self.height_m);
                row(middle, columns, self.width_m / columns as f64)
            })
            .collect()
    }
}
