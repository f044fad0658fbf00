//! What a fleet's schedule does not hide, and from which of a scenario's posts.

use itertools::Itertools;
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
        let mut it = ExposedPosts {
            posts: scenario.posts.len(),
            stray_stations: scenario.strays(),
            ..ExposedPosts::default()
        };
        if scenario.has_fence() {
            return it;
        }
        let mut earshots = scenario.mesh().earshots();
        for earshot in &mut earshots {
            earshot.retain(|&id| scenario.station(id).role != Role::Retired);
        }
        let posts_hearing = earshots.iter().flatten().counts();
        let is_aloha = scenario.class.schedule == ScheduleKind::Aloha;
        let (site, rim_m) = (scenario.site_in_use(), RIM * scenario.range_m);
        for (post, heard) in scenario.posts.iter().zip(&earshots) {
            let list = |posts: &mut Vec<u32>, is_so: bool| posts.extend(is_so.then_some(post.id));
            if heard.is_empty() {
                it.silent_posts.push(post.id);
                continue;
            }
            let shares = heard.iter().any(|id| posts_hearing[id] > 1);
            let off_m = site.as_ref().map(|it| it.ground.distance_m(post.place));
            list(&mut it.fragile_posts, heard.len() < ENOUGH_ROVERS);
            list(&mut it.overlapping_posts, site.is_none() && shares);
            list(&mut it.counting_posts, is_aloha);
            list(&mut it.beside_posts, off_m > Some(rim_m));
        }
        it
    }

    /// Each list of posts, with what they do.
    pub fn findings(&self) -> [(&[u32], &str); 5] {
        let silent = "hear no station, and learn that the mesh is not there";
        let fragile = "hear few rovers, and would notice those fail";
        let beside = "stand beside the floor, where only a fence hides the rovers";
        [
            (&self.silent_posts, silent),
            (&self.fragile_posts, fragile),
            (&self.overlapping_posts, "share stations with another post"),
            (&self.counting_posts, "count the stations in their range"),
            (&self.beside_posts, beside),
        ]
    }

    pub(crate) fn includes(&self, post: u32) -> bool {
        self.findings().iter().any(|it| it.0.contains(&post))
    }
}
