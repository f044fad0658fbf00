//! The `--posts` options.

use quiet_mesh_scenario::generate::{self, PostLayout};
use quiet_mesh_scenario::{Post, Scenario};

/// How the rival lays out its posts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Pattern {
    /// Over two ranges apart, so that no two share a station
    Spaced,
    /// Anywhere among the stations
    Random,
    /// In pairs, 0.4 ranges apart
    Pairs,
    /// In groups of five, within a range of their centre
    Clusters,
}

/// A layout of posts, in place of a scenario's own.
#[derive(Clone, Copy, Debug)]
pub struct PostChoice {
    pub pattern: Pattern,
    pub count: usize,
}

impl PostChoice {
    /// The customer's rival has 50 posts for 800 rovers.
    pub fn in_proportion(pattern: Pattern, stations: usize) -> Self {
        PostChoice {
            pattern,
            count: (stations / 16).clamp(2, 50),
        }
    }

    /// Posts over the ground that `scenario` spans.
    pub fn lay_out(&self, scenario: &Scenario, seed: u64) -> Vec<Post> {
        let layout = match self.pattern {
            Pattern::Spaced => PostLayout::Spaced,
            Pattern::Random => PostLayout::Random,
            Pattern::Pairs => PostLayout::Pairs {
                gap_m: 0.4 * scenario.range_m,
            },
            Pattern::Clusters => PostLayout::Clusters {
                size: 5,
                radius_m: scenario.range_m,
            },
        };
        generate::posts(scenario, layout, self.count, seed)
    }
}
