//! The places of each deployment's posts.

use quiet_mesh_core::Place;
use rand::prelude::*;

use super::probes::prospects;
use super::scouting::thin_places;
use super::{Deployment, MAX_POSTS, Subject, best_places, draws};

impl Deployment {
    /// Up to `count` posts on the ground of one or two meshes, with `gap_m` in place of the usual gap.
    pub fn places(
        self,
        meshes: &[&Subject],
        count: usize,
        gap_m: Option<f64>,
        seed: u64,
    ) -> Vec<Place> {
        let terrain = &meshes[0].terrain;
        let rng = &mut draws("posts", &[seed, self as u64]);
        let (length_m, range_m) = (terrain.length_m(), terrain.range_m);
        let gap = |usual: f64| gap_m.unwrap_or(usual * range_m);
        let mut draw = || rng.random_range(-1.0..1.0);
        let anywhere = |draw: f64| (draw + 1.0) / 2.0 * length_m;
        let mut stops = |count: usize, scatter: f64| -> Vec<f64> {
            let stop = |at| (at as f64 + 0.5 + scatter * draw()) / count as f64 * length_m;
            (0..count).map(stop).collect()
        };
        let mut places: Vec<Place> = Vec::new();
        match self {
            Self::Spaced => {
                let room = (length_m / (2.1 * range_m)) as usize;
                for along_m in stops(count.min(room.max(1)), 0.0) {
                    let place = terrain.place(along_m, 0.0);
                    let alone = places.iter().all(|it| it.distance(place) > 2.0 * range_m);
                    places.extend(alone.then_some(place));
                }
            }
            Self::Random => {
                let mut along_m: Vec<f64> = (0..count).map(|_| anywhere(draw())).collect();
                along_m.sort_by(f64::total_cmp);
                places.extend(along_m.into_iter().map(|it| terrain.place(it, draw())));
            }
            Self::Pairs | Self::Rims | Self::Beside | Self::Far => {
                for along_m in stops(count.div_ceil(2), 0.2) {
                    let section = terrain.section(along_m);
                    let (left, rim_m) = (draw(), section.half_width_m);
                    let outside = |ranges: f64| (rim_m + ranges * range_m).copysign(left);
                    let (ahead_m, left_m) = match self {
                        Self::Rims => (gap(0.0), [rim_m, -rim_m]),
                        Self::Beside => (gap(0.14), [outside(0.2); 2]),
                        Self::Far => (gap(0.4), [outside(0.52); 2]),
                        _ => (gap(0.14), [left * rim_m; 2]),
                    };
                    places.extend([section.at(0.0, left_m[0]), section.at(ahead_m, left_m[1])]);
                }
            }
            Self::Clusters => {
                for middle_m in stops(count.div_ceil(5), 0.4) {
                    let near = |_| terrain.place(middle_m + gap(0.6) * draw(), draw());
                    places.extend((0..5).map(near));
                }
            }
            Self::Chain => {
                let count = count.min((length_m / gap(0.4) + 1.0) as usize);
                let start_m = (draw() + 1.0) / 2.0 * (length_m - gap(0.4) * (count - 1) as f64);
                let link = |at| terrain.place(start_m + at as f64 * gap(0.4), 0.0);
                places.extend((0..count).map(link));
            }
            Self::Beyond => {
                let ends = terrain.ends();
                for end in (0..count).map(|at| ends[at * ends.len() / count]) {
                    places.push(end.at((draw() + 1.0) / 2.0 * gap(1.0), draw() * end.half_width_m));
                }
            }
            _ if self.is_scouted() && meshes[0].fenced.is_some() => {
                places = best_places(prospects(meshes, self, rng), count, gap(0.3));
            }
            Self::Thin | Self::Holes | Self::Corners | Self::Slivers => {
                places = best_places(thin_places(meshes, rng), count, gap(0.6));
            }
            Self::Own => {
                let posts = meshes[0].scenario.posts.iter().take(MAX_POSTS);
                return posts.map(|post| post.place).collect();
            }
            Self::Searched | Self::SearchedFloor => {}
        }
        places.truncate(count);
        places
    }
}
