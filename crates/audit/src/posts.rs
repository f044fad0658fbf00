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
    /// In an even row, 1.2 ranges apart
    Chain,
}

/// A layout of posts, in place of a scenario's own.
#[derive(Clone, Copy, Debug)]
pub struct PostChoice {
    pub pattern: Pattern,
    pub count: usize,
    /// The distance within a pair, along a chain, or from a cluster's centre.
    pub gap_m: Option<f64>,
}

impl PostChoice {
    /// The customer's rival has 50 posts for 800 rovers.
    pub fn in_proportion(pattern: Pattern, stations: usize) -> Self {
        PostChoice {
            pattern,
            count: (stations / 16).clamp(2, 50),
            gap_m: None,
        }
    }

    /// Posts over the ground that `scenario` spans.
    pub fn lay_out(&self, scenario: &Scenario, seed: u64) -> Vec<Post> {
        let gap = |ranges: f64| self.gap_m.unwrap_or(ranges * scenario.range_m);
        let layout = match self.pattern {
            Pattern::Spaced => PostLayout::Spaced,
            Pattern::Random => PostLayout::Random,
            Pattern::Pairs => PostLayout::Pairs { gap_m: gap(0.4) },
            Pattern::Clusters => PostLayout::Clusters {
                size: 5,
                radius_m: gap(1.0),
            },
            Pattern::Chain => PostLayout::Chain {
                spacing_m: gap(1.2),
            },
        };
        generate::posts(scenario, layout, self.count, seed)
    }
}
