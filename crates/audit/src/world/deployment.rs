use anyhow::{Result, ensure};
use quiet_mesh_core::ScheduleKind;
use quiet_mesh_scenario::Scenario;
use serde::Serialize;

/// The posts that promise 4 allows the rival.
pub const POSTS: usize = 50;
/// The most posts in an audit.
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
        use Deployment::{Chain, Clusters, Pairs, Random, Rims, SearchedFloor, Spaced};
        matches!(
            self,
            Spaced | Random | Pairs | Clusters | Chain | Rims | SearchedFloor
        )
    }

    /// Whether it finds its places from the meshes, which takes a while.
    pub(crate) fn is_scouted(self) -> bool {
        matches!(
            self,
            Self::Thin | Self::Holes | Self::Corners | Self::Slivers
        )
    }

    /// Whether it has any places in a scenario.
    pub fn suits(self, scenario: &Scenario) -> bool {
        match self {
            Self::Own => !scenario.posts.is_empty(),
            Self::Holes | Self::Corners | Self::Slivers => {
                scenario.class.schedule == ScheduleKind::Cells
            }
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
        matches!(self, Self::Searched | Self::SearchedFloor)
    }

    /// Where its posts stand, in words that follow "posts".
    pub fn meaning(self) -> &'static str {
        match self {
            Self::Spaced => "evenly spaced, sharing no station",
            Self::Random => "at random on the floor",
            Self::Pairs => "in close pairs",
            Self::Clusters => "in clusters of five",
            Self::Chain => "in one close row",
            Self::Rims => "in pairs from rim to rim",
            Self::Beside => "just beside the floor",
            Self::Far => "well beside the floor",
            Self::Beyond => "beyond the ground's ends",
            Self::Thin => "where the fewest relays reach",
            Self::Holes => "beside listeners",
            Self::Corners => "in the thinnest pairs near listeners",
            Self::Slivers => "in the thinnest pairs anywhere",
            Self::Own => "where posts.csv has them",
            Self::Searched => "at the best places found",
            Self::SearchedFloor => "at the best places found on the floor",
        }
    }
}
