//! A mesh as a picture.

mod drawing;
mod labels;
mod strips;
mod tiles;

use quiet_mesh_core::{Place, Role, StationId};

use self::strips::Strips;
use crate::{FenceDuty, Scenario, Station};

const FLOOR: &str = "#e6d5b0";
const KEEP_OUT: &str = "#c9ccd1";

/// Draws a scenario before any move, to scale, as one SVG that needs nothing else.
///
/// A page can restyle it: each station is a `circle.station` with `data-station`, and each post a
/// `path.post` with `data-post`, its index.
///
/// ```
/// use quiet_mesh_scenario::{Map, generate};
///
/// let mut map = Map::of(&generate::canyon(80, 1).scenario);
/// map.stations[3] = Map::ALERT;
/// map.legend.push((Map::ALERT, "down".to_owned()));
/// assert!(map.svg().contains(r#"data-station="3""#));
/// ```
#[derive(Clone, Debug)]
pub struct Map {
    scenario: Scenario,
    strips: Strips,
    pub title: String,
    /// Each station's colour, by id.
    pub stations: Vec<&'static str>,
    /// Each post's, by index.
    pub posts: Vec<&'static str>,
    pub bold_links: Vec<(StationId, StationId)>,
    /// Places to ring and label.
    pub marks: Vec<(Place, String)>,
    /// What each colour means.
    pub legend: Vec<(&'static str, String)>,
}

impl Map {
    const ROVER: &str = "#0072b2";
    const RELAY: &str = "#009e73";
    const GUARD: &str = "#3d5a45";
    const POST: &str = "#8a5fb0";
    /// The colour of marks and bold links, and for whatever else needs attention.
    pub const ALERT: &str = "#d55e00";

    /// A map with nothing marked.
    pub fn of(scenario: &Scenario) -> Self {
        let colour = |it: &Station| match it.role {
            Role::Rover => Self::ROVER,
            Role::Relay if it.duty == Some(FenceDuty::Guard) => Self::GUARD,
            Role::Relay => Self::RELAY,
            _ => "none",
        };
        let legend = [
            (Self::ROVER, "rover", true),
            (Self::RELAY, "listener", scenario.has_fence()),
            (Self::GUARD, "guard", scenario.has_fence()),
            (Self::POST, "post and its range", !scenario.posts.is_empty()),
            (FLOOR, "floor", scenario.has_floor()),
            (KEEP_OUT, "out of reach", !scenario.keep_out.is_empty()),
        ];
        let shown = legend.into_iter().filter(|it| it.2);
        let mut places = [scenario.positions(), scenario.areas.concat()].concat();
        let lines = scenario.ground.iter().flat_map(|it| &it.lines);
        places.extend(lines.flatten().map(|it| it.place));
        places.extend(scenario.posts.iter().map(|it| it.place));
        Map {
            scenario: scenario.clone(),
            strips: Strips::fit(&places, 1.1 * scenario.range_m),
            title: String::new(),
            stations: scenario.stations.iter().map(colour).collect(),
            posts: vec![Self::POST; scenario.posts.len()],
            bold_links: Vec::new(),
            marks: Vec::new(),
            legend: shown.map(|it| (it.0, it.1.to_owned())).collect(),
        }
    }

    /// Where [`Self::svg`] draws each place: its strip, and its x and y within that `svg.strip`.
    pub fn project(&self, places: &[Place]) -> Vec<(usize, f64, f64)> {
        let points = places.iter().map(|&place| self.strips.point(place));
        points.map(|(x, y)| (self.strips.at(x), x, y)).collect()
    }
}
