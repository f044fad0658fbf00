//! Lays a fence, with the relays that the fleet already owns.

use anyhow::{Result, ensure};
use geo::Buffer;
use quiet_mesh_core::{MAX_STATIONS, Place, Role, StationId};

use super::mending::{STURDY, Terrain, index};
use super::rows::{Pattern, SPACING, rows};
use super::service::unserved;
use super::{FenceDuty, FenceLayout, Stop};
use crate::outline::{Outline, coord, polygons};
use crate::walk::walking_order;
use crate::{Scenario, Station};

/// From this step of power on, the usual rows may be too far apart.
const COARSE_STEP_DB: f64 = 2.0;
/// A fence is laid a little sturdier than this, so that it is seldom under it as built.
const STURDY_AS_BUILT: f64 = 0.99;

impl Terrain<'_> {
    /// The whole fence that `start` begins from a layout's rows. With coarse steps of power or
    /// a rough survey, those are as close as it takes to make it sturdy, or the sturdiest.
    fn lay(
        &self,
        layout: FenceLayout,
        start: impl Fn(Vec<Stop>) -> Vec<Stop>,
    ) -> Result<Vec<Stop>> {
        let scenario = self.scenario;
        let lay = |pattern| {
            let rows = rows(scenario, pattern, &self.keep_out.polygons);
            self.completed(start(rows), layout)
        };
        let patterns = Pattern::ever_closer(layout, scenario);
        let usual = lay(&patterns[0])?;
        let bare = scenario.fence_at(&[]);
        if bare.power_step_db < COARSE_STEP_DB && bare.survey_error_m == 0.0 {
            return Ok(usual);
        }
        let mut best = (self.sturdiness(&scenario.cells_of(&usual)?, layout), usual);
        for pattern in &patterns[1..] {
            if best.0 >= STURDY {
                break;
            }
            let Ok(closer) = lay(pattern) else { continue };
            let sturdiness = self.sturdiness(&scenario.cells_of(&closer)?, layout);
            if sturdiness > best.0 {
                best = (sturdiness, closer);
            }
        }
        Ok(best.1)
    }

    fn completed(&self, mut stops: Vec<Stop>, layout: FenceLayout) -> Result<Vec<Stop>> {
        self.scenario.check_room(stops.len())?;
        ensure!(
            stops.iter().any(|it| it.duty == FenceDuty::Listener),
            "no listener can stand on this floor: it encloses nothing, or all of it is out of reach"
        );
        self.mend(&mut stops)?;
        if layout == FenceLayout::Sides {
            self.reinforce(&mut stops)?;
        }
        self.brace(&mut stops);
        Ok(stops)
    }

    /// The same fence with the relays that make it sturdy, if it is frail and any do. A few metres
    /// can change its colours, and with them which guards stand in for each other.
    fn shored_up(&self, stops: &[Stop]) -> Option<Vec<Stop>> {
        let is_sturdy = |stops: &[Stop]| {
            let cells = self.scenario.cells_of(stops);
            cells.is_ok_and(|it| self.sturdiness(&it, FenceLayout::Sides) >= STURDY_AS_BUILT)
        };
        if is_sturdy(stops) {
            return None;
        }
        let mut more = self.completed(stops.to_vec(), FenceLayout::Sides).ok()?;
        self.mend(&mut more).ok()?;
        is_sturdy(&more).then_some(more)
    }
}

impl Scenario {
    /// Lays a whole fence and puts the scenario on `cells`. Its places follow from the floor, the
    /// ranges and the radio alone.
    ///
    /// Each parked rover takes the nearest place. The fleet's relays take the others under their
    /// ids, and stay where they are if that is within the tolerance. New relays join the roster's
    /// end in walking order, and those left over retire.
    pub fn lay_fence(&mut self, layout: FenceLayout) -> Result<()> {
        let stops = self.terrain()?.lay(layout, |rows| rows)?;
        self.put_up(stops, layout)
    }

    /// As [`Self::lay_fence`], but no relay moves that stands by the floor and within reach. Such
    /// a fence that serves all the floor stays as it is, however it was laid.
    pub fn extend_fence(&mut self) -> Result<()> {
        let is_whole = self.fit_fence().is_ok();
        let terrain = self.terrain()?;
        let all: Vec<Stop> = self.stops().into_iter().map(|it| it.1).collect();
        let out_of_reach = Outline::new(polygons(None, &self.keep_out, 0.0));
        let can_stand = |it: &Stop| !out_of_reach.contains(it.place);
        let serves_all = |cells| unserved(&cells, &terrain.floor).is_empty();
        if is_whole && all.iter().all(can_stand) && self.cells_of(&all).is_ok_and(serves_all) {
            return Ok(());
        }
        let mut standing = all;
        standing.retain(|it| {
            can_stand(it) && terrain.floor.distance_m(it.place) <= self.relay_range_m()
        });
        let places = index(standing.iter().map(|it| it.place).enumerate());
        // A little over half, so that a row which stands between the new one's places stays alone.
        let reach_m = 0.55 * SPACING * self.relay_range_m();
        let layout = self.relays.layout.unwrap_or_default();
        let is_open = |stop: &Stop| {
            let mut near = places.locate_within_distance(coord(stop.place), reach_m * reach_m);
            !near.any(|it| standing[it.data].duty == stop.duty)
        };
        let stops = terrain.lay(layout, |rows| {
            let new = rows.into_iter().filter(is_open);
            standing.iter().copied().chain(new).collect()
        })?;
        self.put_up(stops, layout)
    }

    /// The relays to add to the fence as it stands, so that it serves the floor and no one relay holds it together.
    /// On `sides` with a real survey, also those that make it sturdy.
    pub fn missing_relays(&self) -> Result<Vec<Stop>> {
        let mut stops: Vec<Stop> = self.stops().into_iter().map(|it| it.1).collect();
        let standing = stops.len();
        let terrain = self.terrain()?;
        terrain.mend(&mut stops)?;
        let mended = stops.len();
        terrain.brace(&mut stops);
        if stops.len() > mended {
            // A new guard can change the colours.
            terrain.mend(&mut stops)?;
        }
        let is_rough = self.relays.survey_error_m.is_some_and(|it| it > 0.0);
        if is_rough && self.relays.layout == Some(FenceLayout::Sides) {
            stops = terrain.shored_up(&stops).unwrap_or(stops);
        }
        Ok(stops.split_off(standing))
    }

    /// Parks a rover in the fence. The next laying gives it the nearest place.
    pub fn park(&mut self, rover: StationId) {
        self.stations[usize::from(rover)]
            .duty
            .get_or_insert(FenceDuty::Listener);
    }

    /// Retires the relays, frees the parked rovers, and takes the schedule of rovers alone.
    pub fn remove_fence(&mut self) {
        self.stations.iter_mut().for_each(Station::leave_fence);
        (self.class.fence, self.relays.layout) = (None, None);
        self.set_ground(self.ground.clone());
    }

    fn terrain(&self) -> Result<Terrain<'_>> {
        ensure!(self.has_floor(), "a fence needs a ground or an area");
        let floor = self.floor();
        // No layout has a relay for less floor than this, so a vast one is refused before it is laid.
        self.check_room((floor.area_m2() / self.range_m.powi(2)) as usize)?;
        self.check_room(
            self.ground
                .as_ref()
                .map_or(0, |it| (it.length_m() / self.range_m) as usize),
        )?;
        let keep_out = polygons(None, &self.keep_out, 0.0).buffer(self.tolerance_m());
        Ok(Terrain {
            scenario: self,
            floor,
            keep_out: Outline::new(keep_out),
        })
    }

    fn check_room(&self, relays: usize) -> Result<()> {
        let is_other = |it: &&Station| !it.is_in_fence() || it.is_spare();
        let others = self.stations.iter().filter(is_other).count();
        ensure!(
            others + relays <= MAX_STATIONS,
            "the fence needs {relays} relays or more, and the roster has room for {}; \
             is the range right?",
            MAX_STATIONS - others
        );
        Ok(())
    }

    /// Staffs the stops and checks the fence once more, since relays that stay are a little off.
    fn put_up(&mut self, stops: Vec<Stop>, layout: FenceLayout) -> Result<()> {
        self.relays.layout = Some(layout);
        self.staff(&stops)?;
        for Stop { place, duty } in self.missing_relays()? {
            self.add_stations(Role::Relay, &[place]);
            self.stations.last_mut().expect("one was added").duty = Some(duty);
        }
        self.fit_fence()
    }

    /// Gives each stop a station.
    fn staff(&mut self, stops: &[Stop]) -> Result<()> {
        self.check_room(stops.len())?;
        let places: Vec<Place> = stops.iter().map(|it| it.place).collect();
        let mut open = index(places.iter().copied().enumerate());
        let mut holders: Vec<Option<(usize, Place)>> = vec![None; stops.len()];
        let mut owned: Vec<usize> = (0..self.stations.len()).collect();
        owned.retain(|&id| self.stations[id].is_in_fence() && !self.stations[id].is_spare());
        owned.sort_by_key(|&id| self.stations[id].role != Role::Rover);
        owned.retain(|&id| {
            let Station { place, role, .. } = self.stations[id];
            let Some(&nearest) = open.nearest_neighbor(coord(place)) else {
                return true;
            };
            let stays = places[nearest.data].distance(place) <= self.tolerance_m();
            if stays || role == Role::Rover {
                let held = if stays { place } else { places[nearest.data] };
                holders[nearest.data] = Some((id, held));
                open.remove(&nearest);
            }
            holders[nearest.data].is_none()
        });
        let mut left = owned.into_iter();
        for at in walking_order(&places) {
            let Stop { place, duty } = stops[at];
            let holder = holders[at].or_else(|| Some((left.next()?, place)));
            let (id, place) = holder.unwrap_or_else(|| {
                self.add_stations(Role::Relay, &[place]);
                (self.stations.len() - 1, place)
            });
            (self.stations[id].place, self.stations[id].duty) = (place, Some(duty));
        }
        left.for_each(|id| self.stations[id].leave_fence());
        let is_parked = |id: StationId| self.stations[usize::from(id)].is_in_fence();
        self.moves.retain(|step| !is_parked(step.station));
        Ok(())
    }
}
