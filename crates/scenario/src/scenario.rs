//! A scenario, and the mesh that follows from it.

use std::collections::{BTreeMap, BTreeSet};

use quiet_mesh_core::{
    Class, Ground, HOPS_PER_RANGE, LINK_BOUNDS, MAX_STATIONS, Origin, Place, Role, Run,
    ScheduleKind, Site, StationId, insecure_secret,
};

use crate::script::{Fault, Move, ScriptedInput};
use crate::{FenceDuty, Impairments, Link, Located, Mesh, RadioProfile, RelaySettings, Soundings};

/// A mesh, its listening posts, and what happens to it.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// What is public about the fleet.
    pub class: Class,
    /// The greatest distance at which a radio is heard.
    pub range_m: f64,
    pub runs: Run,
    /// The names of the algorithms that every run computes.
    pub algorithms: Vec<String>,
    /// The roster, by id.
    pub stations: Vec<Station>,
    /// Replaces the distance rule between stations.
    pub links: Option<Vec<Link>>,
    /// The paths between relays, if a crew has measured them.
    pub soundings: Soundings,
    /// The listening posts, in ascending order of id.
    pub posts: Vec<Post>,
    /// What clients enter, in order of run and then as listed.
    pub inputs: Vec<ScriptedInput>,
    /// What goes wrong, in order of start.
    pub faults: Vec<Fault>,
    /// Changes of position, in order of run and then as listed.
    pub moves: Vec<Move>,
    /// The canyon's centre lines and widths, on which a fence or apertures are laid.
    pub ground: Option<Ground>,
    /// The corners of each polygon of floor that the rovers work beyond the ground, such as a camp.
    pub areas: Vec<Vec<Place>>,
    /// The corners of each polygon in which no relay can be put.
    pub keep_out: Vec<Vec<Place>>,
    /// What is asked of the fence.
    pub relays: RelaySettings,
    /// What the stand-in derives the ground secret from.
    pub ground_seed: u64,
    /// The share of its range that a cover keeps, so that shadowing does not carry it into an
    /// open aperture.
    pub cover_backoff: f64,
    /// The longest link that apertures must carry, as a share of the range.
    pub longest_link: f64,
    /// How high the antennas are, if that was said.
    pub antenna_m: Option<f64>,
    /// How the stand-in's radios fall short of the ideal. Their seed is [`Self::ground_seed`].
    pub impairments: Impairments,
    /// Where on Earth x = 0, y = 0 is, if that is known.
    pub origin: Option<Origin>,
}

/// One place on the roster.
#[derive(Clone, Debug, PartialEq)]
pub struct Station {
    /// Where it starts.
    pub place: Place,
    pub role: Role,
    /// What its operator calls it.
    pub name: Option<String>,
    /// What it does in the fence. A rover with a duty is parked in a relay's place. A relay with
    /// none listens if it stands on the floor or close by.
    pub duty: Option<FenceDuty>,
    /// The colour of its cell, if it listens. It is worked out if none is stated.
    pub colour: Option<u8>,
}

impl Station {
    /// A station with no name and no stated duty.
    pub fn new(place: Place, role: Role) -> Self {
        Station {
            place,
            role,
            name: None,
            duty: None,
            colour: None,
        }
    }

    /// Whether it is a relay, or a rover that is parked in a relay's place.
    pub fn is_in_fence(&self) -> bool {
        self.role == Role::Relay || (self.role == Role::Rover && self.duty.is_some())
    }

    /// Whether it is a rover that may drive.
    pub fn is_free_rover(&self) -> bool {
        self.role == Role::Rover && self.duty.is_none()
    }

    pub(crate) fn leave_fence(&mut self) {
        (self.duty, self.colour) = (None, None);
        if self.role == Role::Relay {
            self.role = Role::Retired;
        }
    }
}

/// A rival's listening post.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Post {
    /// Its number in the tap.
    pub id: u32,
    pub place: Place,
}

impl Post {
    /// Posts at `places`, numbered from 0.
    pub fn numbered(places: impl IntoIterator<Item = Place>) -> Vec<Post> {
        let post = |(id, place)| Post { id, place };
        (0..).zip(places).map(post).collect()
    }
}

impl Scenario {
    /// One census on rovers at `positions`, with no posts, inputs or faults.
    pub fn new(class: Class, range_m: f64, positions: impl IntoIterator<Item = Place>) -> Self {
        let rover = |place| Station::new(place, Role::Rover);
        Scenario {
            class,
            range_m,
            runs: 1,
            algorithms: vec!["census".to_owned()],
            stations: positions.into_iter().map(rover).collect(),
            links: None,
            soundings: Soundings::default(),
            posts: Vec::new(),
            inputs: Vec::new(),
            faults: Vec::new(),
            moves: Vec::new(),
            ground: None,
            areas: Vec::new(),
            keep_out: Vec::new(),
            relays: RelaySettings::default(),
            ground_seed: 0,
            cover_backoff: 1.0,
            longest_link: *LINK_BOUNDS.end(),
            antenna_m: None,
            impairments: Impairments::default(),
            origin: None,
        }
    }

    /// The mesh before any move. Its posts are numbered by their index in [`Self::posts`].
    pub fn mesh(&self) -> Mesh {
        self.mesh_of(self.positions())
    }

    fn mesh_of(&self, stations: Vec<Place>) -> Mesh {
        let range_m = |it: &Station| match it.is_in_fence() {
            true => self.relay_range_m(),
            false => self.range_m,
        };
        let has_masts = self.relay_range_m() != self.range_m;
        let mut mesh = Mesh {
            ranges_m: (self.stations.iter().filter(|_| has_masts).map(range_m)).collect(),
            range_m: self.range_m,
            impairments: self.impairments,
            seed: self.ground_seed,
            soundings: self.soundings.clone(),
            stations,
            links: None,
            posts: self.posts.iter().map(|post| post.place).collect(),
        };
        mesh.links =
            (self.links.as_ref()).map(|it| [it.clone(), self.unlisted_links(it, &mesh)].concat());
        mesh
    }

    /// The fence's links that go by distance: those of its stations that no listed link names, and those
    /// beyond a rover's range if the list has no long ones. A survey of two-way links has none to a rover.
    fn unlisted_links(&self, listed: &[Link], by_distance: &Mesh) -> Vec<Link> {
        let is_fixed = |id: StationId| self.station(id).is_in_fence();
        let place = |id: StationId| by_distance.stations[usize::from(id)];
        let ranges = |a, b| place(a).distance(place(b)) / self.range_m;
        // The least loss at which each station that is named sends, and hears.
        let (mut best, mut pairs) = (BTreeMap::<StationId, [f64; 2]>::new(), BTreeSet::new());
        for it in listed {
            let back = if it.one_way { 1.0 } else { it.loss };
            for (id, losses) in [(it.a, [it.loss, back]), (it.b, [back, it.loss])] {
                let known = best.entry(id).or_insert(losses);
                *known = [0, 1].map(|way| known[way].min(losses[way]));
            }
            let ways = [(it.a, it.b), (it.b, it.a)];
            pairs.extend(ways.into_iter().filter(|it| is_fixed(it.0)));
        }
        let long = Vec::from_iter(pairs.iter().filter(|it| ranges(it.0, it.1) >= 2.0));
        let reaches_rovers = long.iter().any(|it| !is_fixed(it.1));
        let is_short = |hearer| match is_fixed(hearer) {
            _ if pairs.is_empty() => false,
            true => long.is_empty(),
            false => !reaches_rovers,
        };
        let link = |a, b| {
            let loss = |id, way: usize| best.get(&id).map_or(0.0, |it| it[way]);
            let is_beyond = is_fixed(a) && is_short(b) && ranges(a, b) > 1.0;
            let loss = if is_beyond && !pairs.contains(&(a, b)) {
                // A bad antenna is no better on a longer path.
                Some(loss(a, 0).max(loss(b, 1))).filter(|&it| it < 1.0)?
            } else {
                let is_unlisted = |id| is_fixed(id) && !best.contains_key(&id);
                (is_unlisted(a) || is_unlisted(b)).then_some(0.0)?
            };
            Some(Link {
                a,
                b,
                loss,
                one_way: true,
            })
        };
        if !self.stations.iter().any(Station::is_in_fence) {
            return Vec::new();
        }
        let rows = (0..).zip(by_distance.hearers());
        Vec::from_iter(rows.flat_map(|(a, row)| row.into_iter().filter_map(move |b| link(a, b))))
    }

    /// The mesh during `run`, after the moves up to and including that run's.
    pub fn mesh_at(&self, run: Run) -> Mesh {
        let mut places = self.positions();
        for step in self.moves.iter().filter(|step| step.run <= run) {
            places[usize::from(step.station)] = step.place;
        }
        self.mesh_of(places)
    }

    /// The stations that have `role`, from west to east before any move.
    pub fn west_to_east(&self, role: Role) -> Vec<StationId> {
        let x_m = |id: &StationId| self.station(*id).place.x_m;
        let mut ids = self.ids_of(role);
        ids.sort_by(|a, b| x_m(a).total_cmp(&x_m(b)));
        ids
    }

    /// The station with this id, which must be on the roster.
    pub fn station(&self, id: StationId) -> &Station {
        &self.stations[usize::from(id)]
    }

    /// Each station's position before any move, by id.
    pub fn positions(&self) -> Vec<Place> {
        self.stations.iter().map(|station| station.place).collect()
    }

    pub fn roles(&self) -> Vec<Role> {
        self.stations.iter().map(|station| station.role).collect()
    }

    /// The ids of the rovers, in ascending order.
    pub fn rovers(&self) -> Vec<StationId> {
        self.ids_of(Role::Rover)
    }

    /// The ids of the rovers that may drive, in ascending order.
    pub fn free_rovers(&self) -> Vec<StationId> {
        self.ids(Station::is_free_rover)
    }

    /// The ids of the stations that have `role`, in ascending order.
    pub fn ids_of(&self, role: Role) -> Vec<StationId> {
        self.ids(|it| it.role == role)
    }

    pub(crate) fn ids(&self, wanted: impl Fn(&Station) -> bool) -> Vec<StationId> {
        self.names(wanted).into_iter().map(|it| it.0).collect()
    }

    /// The id and name of each station that is `wanted`, for [`quiet_mesh_core::find_station`].
    pub fn names(&self, wanted: impl Fn(&Station) -> bool) -> Vec<(StationId, Option<&str>)> {
        let stations = (0..).zip(&self.stations).filter(|it| wanted(it.1));
        stations.map(|(id, it)| (id, it.name.as_deref())).collect()
    }

    /// What `apertures` is provisioned with, if there is a ground. The secret follows from
    /// [`Self::ground_seed`], so a real fleet must replace it.
    pub fn site(&self) -> Option<Site> {
        let shortest_share =
            RadioProfile::of(self.class.radio).map_or(0.0, RadioProfile::shortest_share);
        Some(Site {
            ground: self.ground.clone()?,
            range_m: self.range_m,
            // Inverted, so that `--seed 0` does not give the keys the same secret.
            secret: insecure_secret(!self.ground_seed),
            cover_backoff: self.cover_backoff,
            longest_link: self.longest_link,
            shortest_cover: (100.0 * shortest_share).ceil() / 100.0,
        })
    }

    /// The same, if `apertures` is the schedule.
    pub fn site_in_use(&self) -> Option<Site> {
        (self.class.schedule == ScheduleKind::Apertures).then(|| self.site())?
    }

    /// A place in metres, and in degrees if there is an origin.
    pub fn locate(&self, place: Place) -> Located {
        Located::new(place, self.origin)
    }

    /// Gives the scenario a ground or takes it away, with the schedule that is then the default.
    /// News crosses apertures at so many metres a second, so a long ground deepens the class.
    pub fn set_ground(&mut self, ground: Option<Ground>) {
        let ranges = ground.as_ref().map_or(0.0, Ground::length_m) / self.range_m;
        let hops = ((ranges * HOPS_PER_RANGE as f64) as usize).min(MAX_STATIONS);
        self.class.max_diameter = self.class.max_diameter.max(hops);
        self.ground = ground;
        self.class.schedule = self.default_schedule();
    }

    pub(crate) fn add_stations(&mut self, role: Role, positions: &[Place]) {
        self.stations
            .extend(positions.iter().map(|&place| Station::new(place, role)));
        self.class.stations = self.stations.len();
    }
}
