//! Which of a scenario's posts stand where the schedule does not hide the mesh.

use quiet_mesh_core::Role;
use quiet_mesh_scenario::Scenario;
use serde::Serialize;

/// Posts by id.
#[derive(Serialize)]
pub(crate) struct Exposure {
    pub(crate) posts: usize,
    /// With no station in range.
    pub(crate) silent_posts: Vec<u32>,
    /// With no decoy and too few rovers in range, so that a few failures would silence them.
    pub(crate) fragile_posts: Vec<u32>,
    /// With a station in range that another post hears too.
    pub(crate) overlapping_posts: Vec<u32>,
}

impl Exposure {
    pub(crate) fn of(scenario: &Scenario, enough_rovers: usize) -> Self {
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
            posts
                .filter(|(_, earshot)| test(earshot))
                .map(|(post, _)| post.id)
                .collect()
        };
        let all_rovers = |earshot: &[u16]| {
            earshot
                .iter()
                .all(|&id| roles[usize::from(id)] == Role::Rover)
        };
        Exposure {
            posts: scenario.posts.len(),
            silent_posts: posts_whose(&|earshot| earshot.is_empty()),
            fragile_posts: posts_whose(&|earshot| {
                (1..enough_rovers).contains(&earshot.len()) && all_rovers(earshot)
            }),
            overlapping_posts: posts_whose(&|earshot| {
                earshot.iter().any(|&id| posts_hearing[usize::from(id)] > 1)
            }),
        }
    }

    /// Whether a post is in any of the lists.
    pub(crate) fn includes(&self, post: u32) -> bool {
        [
            &self.silent_posts,
            &self.fragile_posts,
            &self.overlapping_posts,
        ]
        .iter()
        .any(|list| list.contains(&post))
    }
}
