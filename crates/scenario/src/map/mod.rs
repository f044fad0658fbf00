//! A mesh as a picture.

mod drawing;
mod labels;
mod strips;

use crate::Mesh;
use quiet_mesh_core::{Ground, Place, Role, StationId};

use self::strips::Strips;
use crate::{Scenario, Station};

const FLOOR: &str = "#e6d5b0";
const KEEP_OUT: &str = "#c9ccd1";

/// Draws stations, links and posts to scale as one SVG that needs nothing else.
///
/// A page can restyle it: each station is a `circle.station` with `data-station`, and each post a
/// `path.post` with `data-post`, its index.
///
/// ```
/// use quiet_mesh_scenario::{Map, generate};
///
/// let mut map = Map::of(&generate::canyon(80, 1).scenario);
/// map.stations[3].colour = Map::ALERT;
/// map.legend.push((Map::ALERT, "down".to_owned()));
/// assert!(map.svg().contains(r#"data-station="3""#));
/// ```
#[derive(Clone, Debug)]
pub struct Map {
    mesh: Mesh,
    /// By id. Whether it passes frames on. Only the links between those that do are drawn.
    carriers: Vec<bool>,
    ground: Ground,
    areas: Vec<Vec<Place>>,
    keep_out: Vec<Vec<Place>>,
    /// A line of text above the map.
    pub title: String,
    /// How each station looks, by id.
    pub stations: Vec<Pin>,
    /// How each post looks, by index.
    pub posts: Vec<Pin>,
    /// Links to draw boldly.
    pub bold_links: Vec<(StationId, StationId)>,
    /// Places to ring and label.
    pub marks: Vec<(Place, String)>,
    /// What each colour means.
    pub legend: Vec<(&'static str, String)>,
}

/// How a station or post looks on a [`Map`].
#[derive(Clone, Debug)]
pub struct Pin {
    /// Any SVG colour.
    pub colour: &'static str,
    /// Shown under the pointer.
    pub tooltip: String,
}

impl Map {
    /// The colour of rovers.
    pub const ROVER: &str = "#0072b2";
    /// The colour of relays.
    pub const RELAY: &str = "#009e73";
    /// The colour of posts.
    pub const POST: &str = "#8a5fb0";
    /// The colour of marks and bold links, and for whatever else needs attention.
    pub const ALERT: &str = "#d55e00";

    /// A map of a mesh of rovers.
    pub fn new(mesh: &Mesh) -> Self {
        let pins = |count, colour, kind| {
            let pin = |id| Pin {
                colour,
                tooltip: format!("{kind} {id}"),
            };
            (0..count).map(pin).collect()
        };
        let mut legend = vec![(Self::ROVER, "rover".to_owned())];
        legend.extend(
            (!mesh.posts.is_empty()).then(|| (Self::POST, "post and its range".to_owned())),
        );
        Map {
            mesh: mesh.clone(),
            carriers: vec![true; mesh.stations.len()],
            ground: Ground::default(),
            title: String::new(),
            stations: pins(mesh.stations.len(), Self::ROVER, "station"),
            posts: pins(mesh.posts.len(), Self::POST, "post"),
            bold_links: Vec::new(),
            marks: Vec::new(),
            areas: Vec::new(),
            keep_out: Vec::new(),
            legend,
        }
    }

    /// A map of a scenario before any move, with its roles, names and post ids.
    pub fn of(scenario: &Scenario) -> Self {
        let mut map = Map::new(&scenario.mesh());
        let is_fenced = scenario.has_fence();
        let carries = |it: &Station| {
            if is_fenced {
                it.is_in_fence()
            } else {
                it.is_free_rover()
            }
        };
        map.carriers = scenario.stations.iter().map(carries).collect();
        map.areas.clone_from(&scenario.areas);
        map.keep_out.clone_from(&scenario.keep_out);
        for (pin, station) in map.stations.iter_mut().zip(&scenario.stations) {
            if let Some(name) = &station.name {
                pin.tooltip += &format!(": {name}");
            }
            pin.colour = match station.role {
                Role::Rover => Self::ROVER,
                Role::Relay => Self::RELAY,
                _ => "none",
            };
        }
        for (pin, post) in map.posts.iter_mut().zip(&scenario.posts) {
            pin.tooltip = format!("post {}", post.id);
        }
        if let Some(ground) = &scenario.ground {
            map.ground = ground.clone();
            map.legend.push((FLOOR, "floor".to_owned()));
        }
        if !scenario.keep_out.is_empty() {
            map.legend.push((KEEP_OUT, "out of reach".to_owned()));
        }
        if is_fenced {
            map.legend.insert(1, (Self::RELAY, "relay".to_owned()));
        }
        map
    }

    /// Where [`Self::svg`] draws each place: its strip, and its x and y within that `svg.strip`.
    pub fn project(&self, places: &[Place]) -> Vec<(usize, f64, f64)> {
        let strips = self.strips();
        let points = places.iter().map(|&place| strips.point(place));
        points.map(|(x, y)| (strips.at(x), x, y)).collect()
    }

    fn strips(&self) -> Strips {
        let floor = self
            .ground
            .lines
            .iter()
            .flatten()
            .map(|it| it.place)
            .collect();
        let places = [
            &self.mesh.stations,
            &self.mesh.posts,
            &self.areas.concat(),
            &floor,
        ];
        Strips::fit(&places.map(Vec::as_slice).concat(), 1.1 * self.mesh.range_m)
    }
}
