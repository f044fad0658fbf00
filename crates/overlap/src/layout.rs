//! Where the rival plants its posts.

use quiet_mesh_core::Place;
use quiet_mesh_scenario::Scenario;
use quiet_mesh_scenario::generate::{self, PostLayout};
use serde::Serialize;

/// A way to lay out posts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Layout {
    /// Anywhere in the canyon
    Random,
    /// In close pairs, spread evenly
    Pairs,
    /// In close rows of three, spread evenly
    Triples,
    /// In fives, each close to a random place
    Clusters,
    /// In one row, so that neighbours overlap
    Chain,
    /// Evenly and over two ranges apart, so that no two share a station
    Spaced,
}

impl Layout {
    /// The gap of [`Layout::posts`], unless the rival picks another.
    pub(crate) fn usual_gap_m(self) -> u32 {
        match self {
            Layout::Pairs | Layout::Triples => 100,
            Layout::Clusters => 150,
            Layout::Chain => 300,
            Layout::Random | Layout::Spaced => 0,
        }
    }

    /// Up to `count` posts. `gap_m` is the distance between neighbours in a row, or a cluster's
    /// radius.
    pub(crate) fn posts(self, mesh: &Scenario, count: usize, gap_m: f64, seed: u64) -> Vec<Place> {
        let generated = |layout, count| {
            let posts = generate::posts(mesh, layout, count, seed).into_iter();
            posts.map(|post| post.place).collect::<Vec<_>>()
        };
        let layout = match self {
            Layout::Random => PostLayout::Random,
            Layout::Pairs => PostLayout::Pairs { gap_m },
            Layout::Triples => {
                let row = |middle: Place| {
                    [-gap_m, 0.0, gap_m].map(|east_m| Place {
                        x_m: middle.x_m + east_m,
                        ..middle
                    })
                };
                let middles = generated(PostLayout::Spaced, (count / 3).max(1));
                return middles.into_iter().flat_map(row).take(count).collect();
            }
            Layout::Clusters => PostLayout::Clusters {
                size: 5,
                radius_m: gap_m,
            },
            Layout::Chain => PostLayout::Chain { spacing_m: gap_m },
            Layout::Spaced => PostLayout::Spaced,
        };
        generated(layout, count)
    }
}
