use anyhow::{Result, ensure};
use quiet_mesh_core::ScheduleKind;
use quiet_mesh_scenario::Scenario;
use serde::Serialize;

use self::Deployment::*;

/// The posts that promise 4 allows the rival.
pub const POSTS: usize = 50;
pub const MAX_POSTS: usize = 128;

/// Where the rival plants its posts. The usual gaps are for a range of 250 m, and scale with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Deployment {
    /// Along the centre line and over two ranges apart, so that no two share a station.
    Spaced,
    /// Anywhere on the floor.
    Random,
    /// In pairs 35 m apart along the floor.
    Pairs,
    /// In fives, each within 150 m of a random place.
    Clusters,
    /// In one row, 100 m apart.
    Chain,
    /// In pairs that face each other from rim to rim.
    Rims,
    /// In pairs 35 m apart, 50 m outside a rim.
    Beside,
    /// In pairs 100 m apart, 130 m outside a rim.
    Far,
    /// Within a range beyond the ground's ends.
    Beyond,
    /// Where the fewest fixed stations cover or call, and the meshes differ most.
    Thin,
    /// On cells, beside the listeners whose crowds differ most.
    Holes,
    /// On cells, in pairs near a listener, under the fewest covers, that hear different speakers.
    Corners,
    /// The same anywhere that a cell is heard, off the floor and beyond its ends too.
    Slivers,
    /// The scenario's own posts.
    Own,
    /// The clusters of the other deployments that told the rival most about this pair of meshes.
    Searched,
    /// The same, from those on the floor alone.
    SearchedFloor,
}

impl Deployment {
    /// Whether its posts are sure to stand on the floor.
    pub fn is_on_floor(self) -> bool {
        [Spaced, Random, Pairs, Clusters, Chain, Rims, SearchedFloor].contains(&self)
    }

    /// Whether it finds its places from the meshes, which takes a while.
    pub(crate) fn is_scouted(self) -> bool {
        matches!(self, Thin | Holes | Corners | Slivers)
    }

    /// Whether it has any places in a scenario.
    pub fn suits(self, scenario: &Scenario) -> bool {
        match self {
            Own => !scenario.posts.is_empty(),
            Holes | Corners | Slivers => scenario.class.schedule == ScheduleKind::Cells,
            _ => true,
        }
    }

    /// Refuses a deployment that has no places in one of `scenarios`.
    pub fn check(deployments: &[Self], scenarios: &[Scenario]) -> Result<()> {
        let suit = |scenario| deployments.iter().all(|it| it.suits(scenario));
        ensure!(
            scenarios.iter().all(suit),
            "`own` needs a scenario with posts, and `holes`, `corners` and `slivers` one with a fence"
        );
        Ok(())
    }

    /// Whether it is made from what other deployments heard, and so has no places beforehand.
    pub fn is_searched(self) -> bool {
        matches!(self, Searched | SearchedFloor)
    }

    /// Where its posts stand, in words that follow "posts".
    pub fn meaning(self) -> &'static str {
        match self {
            Spaced => "evenly spaced, sharing no station",
            Random => "at random on the floor",
            Pairs => "in close pairs",
            Clusters => "in clusters of five",
            Chain => "in one close row",
            Rims => "in pairs from rim to rim",
            Beside => "just beside the floor",
            Far => "well beside the floor",
            Beyond => "beyond the ground's ends",
            Thin => "where the fewest relays reach",
            Holes => "beside listeners",
            Corners => "in the thinnest pairs near listeners",
            Slivers => "in the thinnest pairs anywhere",
            Own => "where posts.csv has them",
            Searched => "at the best places found",
            SearchedFloor => "at the best places found on the floor",
        }
    }
}
