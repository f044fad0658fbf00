//! What a fleet's schedule does not hide, and from which of a scenario's posts.

use quiet_mesh_core::{Role, ScheduleKind, StationId};
use quiet_mesh_scenario::Scenario;
use serde::Serialize;

/// How far outside the floor, in ranges, a post is still on its rim.
const RIM: f64 = 0.04;
/// A post that hears fewer rovers would notice a few of them fail.
const ENOUGH_ROVERS: usize = 3;

/// Posts by id that learn something. With a fence none does.
#[derive(Default, Serialize)]
pub struct ExposedPosts {
    pub posts: usize,
    /// With no station in range.
    pub silent_posts: Vec<u32>,
    /// With too few rovers in range, so that a few failures would silence them.
    pub fragile_posts: Vec<u32>,
    /// With a station in range that another post hears too. `apertures` is built for these.
    pub overlapping_posts: Vec<u32>,
    /// On `aloha`, with any station in range, since they can count those.
    pub counting_posts: Vec<u32>,
    /// On `apertures`, off the floor but within earshot.
    pub beside_posts: Vec<u32>,
    /// Too far from the ground or the fence to go on the air.
    pub stray_stations: Vec<StationId>,
}

impl ExposedPosts {
    pub(crate) fn of(scenario: &Scenario) -> Self {
        if scenario.has_fence() {
            return ExposedPosts {
                posts: scenario.posts.len(),
                stray_stations: scenario.strays(),
                ..ExposedPosts::default()
            };
        }
        let roles = scenario.roles();
        let mut earshots = scenario.mesh().earshots();
        let mut posts_hearing = vec![0; roles.len()];
        for earshot in &mut earshots {
            earshot.retain(|&id| roles[usize::from(id)] != Role::Retired);
            earshot
                .iter()
                .for_each(|&id| posts_hearing[usize::from(id)] += 1);
        }
        let posts_whose = |test: &dyn Fn(&[u16]) -> bool| {
            let posts = scenario.posts.iter().zip(&earshots);
            let found = posts.filter(|(_, earshot)| test(earshot));
            found.map(|(post, _)| post.id).collect()
        };
        let schedule = scenario.class.schedule;
        let (site, rim_m) = (scenario.site_in_use(), RIM * scenario.range_m);
        let is_beside = |place| site.iter().any(|it| it.ground.distance_m(place) > rim_m);
        let posts = scenario.posts.iter().zip(&earshots);
        let beside = posts.filter(|(post, earshot)| !earshot.is_empty() && is_beside(post.place));
        ExposedPosts {
            posts: scenario.posts.len(),
            stray_stations: scenario.strays(),
            counting_posts: posts_whose(&|earshot| {
                schedule == ScheduleKind::Aloha && !earshot.is_empty()
            }),
            beside_posts: beside.map(|(post, _)| post.id).collect(),
            silent_posts: posts_whose(&|earshot| earshot.is_empty()),
            fragile_posts: posts_whose(&|earshot| (1..ENOUGH_ROVERS).contains(&earshot.len())),
            overlapping_posts: posts_whose(&|earshot| {
                site.is_none() && earshot.iter().any(|&id| posts_hearing[usize::from(id)] > 1)
            }),
        }
    }

    /// Whether a post is in any of the lists.
    pub(crate) fn includes(&self, post: u32) -> bool {
        [
            &self.silent_posts,
            &self.fragile_posts,
            &self.overlapping_posts,
            &self.counting_posts,
            &self.beside_posts,
        ]
        .iter()
        .any(|list| list.contains(&post))
    }
}
