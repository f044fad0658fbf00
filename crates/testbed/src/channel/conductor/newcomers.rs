//! Stations that a later epoch has added or moved. The scenario is older, so each says where it stands.

use quiet_mesh_core::{MAX_STATIONS, Place, StationId};
use quiet_mesh_radio::Spot;
use quiet_mesh_radio::wire::Hello;
use quiet_mesh_scenario::Link;
use quiet_mesh_sim::air::Medium;

use super::Conductor;
use crate::channel::peers::Beat;

/// Where a station is until it has said so: out of everyone's reach.
const NOWHERE: Place = Place {
    x_m: 1e12,
    y_m: 1e12,
};

impl Conductor {
    /// Only the fleet that is playing may grow, so a fleet on the wrong scenario is still refused.
    pub fn make_room_for(&mut self, hello: &Hello) {
        if self
            .fleet
            .as_ref()
            .is_some_and(|it| it.id == hello.fleet.id)
        {
            let newcomer = hello.spot.map(|it| (hello.station, it));
            self.take_in(
                hello.fleet.timing.stations,
                newcomer.as_slice(),
                self.territory.own,
            );
        }
    }

    pub(super) fn follow_roster_of(&mut self, shard: usize, beat: &Beat) {
        self.take_in(beat.fleet.timing.stations, &beat.newcomers, shard);
        (beat.moved.iter()).for_each(|&(id, place)| self.follow_move(id, place));
        (beat.refitted.iter()).for_each(|&(id, range_m)| self.follow_range(id, range_m));
    }

    /// A change that is dropped frees its ids, so a later one may give a relay's to a rover, or the reverse.
    pub(super) fn follow_reused_id(&mut self, hello: &Hello) {
        let (id, earlier) = (hello.station, &self.endpoints[hello.station]);
        let is_other = earlier.boot.is_some() && earlier.hardware != hello.hardware;
        let has_other_role = self.first_places.contains_key(&id) != hello.place.is_some();
        if let Some(spot) = hello.spot.filter(|_| is_other && has_other_role) {
            self.follow_move(id, spot.place);
        }
    }

    /// A relay stands where the scenario has it, whatever it believes, until an epoch changes its place.
    /// A rover gets a relay's reach as an epoch parks it, and loses that as one frees it.
    pub(super) fn take_claim(&mut self, id: StationId, place: Option<Place>) {
        let range_m = self.mesh.range_m;
        let Some(place) = place else {
            if self.first_places.contains_key(&id) {
                self.follow_range(id, range_m);
            }
            return;
        };
        if self.mesh.full_range_m(id.into()) == range_m {
            let reach_m = self.mesh.ranges_m.iter().copied().fold(range_m, f64::max);
            self.follow_range(id, reach_m);
        }
        if *self.first_places.entry(id).or_insert(place) != place || self.moved.contains_key(&id) {
            self.follow_move(id, place);
        }
    }

    fn follow_range(&mut self, id: StationId, range_m: f64) {
        let known_m = self.mesh.ranges_m.get_mut(usize::from(id));
        let is_sound = range_m.is_finite() && range_m > 0.0;
        if let Some(known_m) = known_m.filter(|it| is_sound && **it != range_m) {
            *known_m = range_m;
            self.refitted.insert(id, range_m);
            self.lay_the_air_anew();
        }
    }

    /// Only once, so that a controller can put the relay elsewhere.
    fn follow_move(&mut self, id: StationId, place: Place) {
        let is_sound = id < self.endpoints.roster() && (place.x_m + place.y_m).is_finite();
        if is_sound && self.moved.insert(id, place) != Some(place) {
            self.move_station(id, place);
            self.peers.last_beat = None;
        }
    }

    /// Grows to a `roster`, and gives `shard` those of the `newcomers` that have no place yet.
    pub(super) fn take_in(&mut self, roster: usize, newcomers: &[(StationId, Spot)], shard: usize) {
        let (mesh, territory) = (&mut self.mesh, &mut self.territory);
        let mut has_changed = (mesh.stations.len() + 1..=MAX_STATIONS).contains(&roster);
        if has_changed {
            self.endpoints.grow(roster);
            territory.of_station.resize(roster, territory.own);
            let apart = |it| Place {
                x_m: NOWHERE.x_m + 1e6 * it as f64,
                ..NOWHERE
            };
            (mesh.stations).extend((mesh.stations.len()..roster).map(apart));
        }
        for &(id, spot) in newcomers {
            let index = usize::from(id);
            if id >= self.endpoints.roster() || !self.endpoints[id].is_retired || !spot.is_sound() {
                continue;
            }
            mesh.ranges_m.resize(mesh.stations.len(), mesh.range_m);
            (mesh.stations[index], mesh.ranges_m[index]) = (spot.place, spot.range_m);
            let heard = |a| mesh.paths_within(a, mesh.full_range_m(a.into()));
            let ends = (0..self.endpoints.roster()).take_while(|_| mesh.links.is_some());
            let paths = ends.flat_map(|a| heard(a).into_iter().map(move |it| (a, it.station)));
            let link = |(a, b)| Link {
                a,
                b,
                loss: 0.0,
                one_way: true,
            };
            let links = Vec::from_iter(paths.filter(|it| it.0 == id || it.1 == id).map(link));
            mesh.links.iter_mut().for_each(|it| it.extend(&links));
            if index >= territory.in_scenario && shard == territory.own {
                let mut own = [&self.endpoints.own[..], &[id]].concat();
                own.sort_unstable();
                self.endpoints.own = own.into();
                self.flow.add(id);
            }
            if index >= territory.in_scenario {
                territory.of_station[index] = shard;
            }
            (self.newcomers).extend((shard == territory.own).then_some((id, spot)));
            (self.endpoints[id].is_retired, has_changed) = (false, true);
        }
        if has_changed {
            self.lay_the_air_anew();
        }
    }

    fn lay_the_air_anew(&mut self) {
        self.peers.last_beat = None;
        let mut stage = self.resolver.stage();
        stage.medium = Medium::with_loss_key(self.mesh.clone(), self.loss_key);
        stage.medium.set_cuts(&self.steered.cuts);
        stage.territory = self.territory.clone();
    }
}
