//! Posts that the audit lays out itself.

use quiet_mesh_scenario::generate::{self, PostLayout};
use quiet_mesh_scenario::{Post, Scenario};

/// Posts over the ground that `scenario` spans. By default there are as many for each station as
/// 50 posts are for 800.
pub fn lay_out(
    scenario: &Scenario,
    layout: PostLayout,
    count: Option<usize>,
    seed: u64,
) -> Vec<Post> {
    let count = count.unwrap_or((scenario.class.stations / 16).clamp(2, 50));
    generate::posts(scenario, layout, count, seed)
}
