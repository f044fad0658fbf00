use quiet_mesh_core::Place;
use quiet_mesh_scenario::{Impairments, Mesh, RadioPath};

/// Each station's strength at each receiver: the stations, and then the posts.
///
/// Receivers are ranked along the ground, so that those of one sender lie together, and adding it
/// to a slot is one pass of vector arithmetic.
#[derive(Clone, Debug)]
pub(crate) struct Strengths {
    pub ranks: Vec<usize>,
    /// By station: the first rank that it reaches, and its strength at each from there on.
    pub bands: Vec<(usize, Vec<f32>)>,
    pub radio: Impairments,
}

impl Strengths {
    pub fn of(mesh: &Mesh, arrivals: Vec<Vec<RadioPath>>) -> Self {
        let ranks = ranks(&[&mesh.stations[..], &mesh.posts].concat());
        let mut rows = Vec::from_iter(arrivals.into_iter().map(|row| {
            Vec::from_iter((row.iter()).map(|it| (ranks[usize::from(it.station)], it.strength())))
        }));
        for (paths, &rank) in mesh.post_arrivals().iter().zip(&ranks[rows.len()..]) {
            (paths.iter()).for_each(|it| rows[usize::from(it.station)].push((rank, it.strength())));
        }
        let band = |row: Vec<(usize, f32)>| {
            let ranks = row.iter().map(|it| it.0);
            let first = ranks.clone().min().unwrap_or(0);
            let mut band = vec![0.0; ranks.max().map_or(0, |last| last + 1 - first)];
            row.iter().for_each(|it| band[it.0 - first] = it.1);
            (first, band)
        };
        Strengths {
            bands: rows.into_iter().map(band).collect(),
            radio: mesh.impairments,
            ranks,
        }
    }

    /// That of a station's full power at a receiver.
    pub fn at(&self, station: usize, receiver: usize) -> f32 {
        let (first, band) = &self.bands[station];
        *(band.get(self.ranks[receiver].wrapping_sub(*first))).unwrap_or(&0.0)
    }
}

fn ranks(places: &[Place]) -> Vec<usize> {
    let mut order = Vec::from_iter(0..places.len());
    // The place that is furthest from any other is at an end of the ground.
    for _ in 0..2 {
        let end = order.last().map_or(Place::default(), |&it| places[it]);
        order.sort_by_cached_key(|&it| places[it].distance(end).to_bits());
    }
    let mut ranks = vec![0; places.len()];
    (0..).zip(order).for_each(|(rank, it)| ranks[it] = rank);
    ranks
}
