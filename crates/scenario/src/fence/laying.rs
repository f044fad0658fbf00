//! Lays a fence, with the relays that the fleet already owns.

use std::convert::Infallible;
use std::sync::Mutex;

use anyhow::{Result, bail, ensure};
use quiet_mesh_core::fence::{Design, Fence};
use quiet_mesh_core::{Ground, MAX_STATIONS, Place, Role, StationId};
use rstar::RTree;
use rstar::primitives::GeomWithData;

use super::{Colours, FenceDuty, Stop, parted};
use crate::geometry::coord;
use crate::placer::{Aim, Trial};
use crate::{Scenario, Station};

/// A fence that stands is left alone until it loses this many times the floor that its aim allows,
/// since a crew's few metres move that figure either way.
const SLACK: f64 = 1.2;
/// With all relays up, slivers of this many square ranges are worth no relay.
const SLIVERS: f64 = 0.005;
/// More relays must cut the loss to this share. Beside a polygon to keep out of, some is for good.
const WORTHWHILE: f64 = 0.7;
/// The answers of each kind that a process remembers.
const REMEMBERED: usize = 32;

/// The ground, the areas, and those to keep out of.
type Land = (Option<Ground>, [Vec<Vec<Place>>; 2]);

type Answers<Question, Answer> = Mutex<Vec<((Land, Question, Aim), Answer)>>;

/// A search takes seconds and a trial nearly one, and a plan asks for the same ones for most of its radios.
static LAID: Answers<Design, Fence> = Mutex::new(Vec::new());
static SHORTFALLS: Answers<Fence, f64> = Mutex::new(Vec::new());

impl Scenario {
    /// Lays a whole fence and puts the scenario on `cells`. Its places follow from the floor, the
    /// range, the radio, the shadowing and the relays' settings alone.
    ///
    /// Parked rovers take the first places, wherever they stood: slots go by the order of the ids,
    /// so posts would hear which place a low one has. The fleet's relays take the others under their
    /// ids, and stay where they are if that is within the tolerance. New relays join the roster's
    /// end in walking order, and those left over retire.
    pub fn lay_fence(&mut self) -> Result<()> {
        ensure!(self.has_floor(), "a fence needs a ground or an area");
        self.check_reach()?;
        if self.relays.deaf_db.is_none() {
            self.allow_for_ground();
        }
        let fence = self.new_fence(self.design(), self.aim())?;
        let parked = self.ids(|it| it.is_in_fence() && it.role == Role::Rover);
        for (id, first) in parked.into_iter().map(usize::from).zip(&fence.stations) {
            let place = Stop::of(first).place;
            if std::mem::replace(&mut self.stations[id].place, place) != place {
                self.soundings.forget(id);
            }
        }
        self.put_up(&fence)
    }

    /// A fence for its floor, with ids of its own.
    pub fn new_fence(&self, design: Design, aim: Aim) -> Result<Fence> {
        self.recalled(&LAID, (design, aim.clone()), || {
            let terrain = self.terrain();
            let best = terrain.lay(design, &aim)?;
            let mended = (!best.meets_aim).then(|| terrain.mend(&best.fence, &aim));
            let mended = mended.transpose()?.filter(|it| it.meets_aim);
            Ok(mended.unwrap_or(best).fence)
        })
    }

    /// What `work` gives, now or in an earlier call. It may depend only on the land, the `question` and the `aim`.
    fn recalled<Question: PartialEq, Answer: Clone, Error>(
        &self,
        answers: &Answers<Question, Answer>,
        (question, aim): (Question, Aim),
        work: impl FnOnce() -> Result<Answer, Error>,
    ) -> Result<Answer, Error> {
        let polygons = [self.areas.clone(), self.keep_out.clone()];
        let key = ((self.ground.clone(), polygons), question, aim);
        // The lock is not held through the work, whose thread may take up another meanwhile.
        let known = || answers.lock().expect("nothing panics under it");
        if let Some((_, answer)) = known().iter().find(|it| it.0 == key) {
            return Ok(answer.clone());
        }
        let (answer, mut known) = (work()?, known());
        known.insert(0, (key, answer.clone()));
        known.truncate(REMEMBERED);
        Ok(answer)
    }

    /// As [`Self::lay_fence`], but no relay moves that stands by the floor and outside the polygons
    /// to keep out of, unless no more relays would mend the fence. One that meets its aim stays as it is.
    pub fn extend_fence(&mut self) -> Result<()> {
        let Some(mut fence) = self.fence().filter(|it| it.validate().is_ok()) else {
            return self.lay_fence();
        };
        let (floor, trespassers) = (self.floor(), self.trespassers());
        if trespassers.is_empty() && self.shortfall(&fence) == 0.0 {
            return self.fit_fence();
        }
        let (range_m, reach_m) = (self.range_m, fence.design.reach_m);
        fence.stations.retain(|it| {
            let is_near = floor.distance_m(it.place()) <= it.colour.map_or(reach_m, |_| range_m);
            is_near && !trespassers.contains(&it.id)
        });
        if fence.colours() == 0 {
            return self.lay_fence();
        }
        let anew = || self.new_fence(self.design(), self.aim());
        self.put_up(&self.better(self.grown(fence)?, anew)?)
    }

    /// The fence with the relays that it lacks.
    pub(super) fn grown(&self, fence: Fence) -> Result<Fence> {
        let grafted = || Ok(self.mended(self.grafted(fence.clone(), Colours::Shared)?));
        self.better(self.mended(fence.clone()), grafted)
    }

    /// The `first`, unless it falls short and the `other` mends much of that.
    fn better(&self, first: Fence, other: impl FnOnce() -> Result<Fence>) -> Result<Fence> {
        let shortfall = self.shortfall(&first);
        let other = (shortfall > 0.0).then(other).transpose()?;
        Ok((other.filter(|it| self.shortfall(it) < WORTHWHILE * shortfall)).unwrap_or(first))
    }

    /// The relays to add to the fence as it stands, so that it is one network and meets its aim.
    pub fn missing_relays(&self) -> Result<Vec<Stop>> {
        let Some(fence) = self.fence().filter(|_| self.has_floor()) else {
            return Ok(Vec::new());
        };
        self.check_reach()?;
        fence.validate()?;
        let standing = fence.stations.len();
        let added = &self.mended(fence).stations[standing..];
        Ok(added.iter().map(Stop::of).collect())
    }

    /// Parks a rover in the fence. The next laying gives it a place.
    pub fn park(&mut self, rover: StationId) {
        self.stations[usize::from(rover)]
            .duty
            .get_or_insert(FenceDuty::Listener);
    }

    /// Retires the relays, frees the parked rovers, and takes the schedule of rovers alone.
    pub fn remove_fence(&mut self) {
        self.stations.iter_mut().for_each(Station::leave_fence);
        (self.class.fence, self.soundings, self.relays.thin) = Default::default();
        self.set_ground(self.ground.clone());
    }

    /// Covers must go two ranges out, and a rover has no power control to make that less.
    pub(super) fn check_reach(&self) -> Result<()> {
        let (reach_m, least_m) = (self.relay_range_m(), 2.0 * self.range_m);
        let advice = match reach_m < self.wanted_design().reach_m {
            true => "allow a taller --mast, or take another --radio or a shorter --range",
            false => "give a longer --reach",
        };
        ensure!(
            reach_m >= least_m,
            "a relay must reach {least_m:.0} m, which is twice a rover's range, and these reach {reach_m:.0} m: {advice}"
        );
        Ok(())
    }

    /// The fence with those stations of a new one that stand by floor which it is far from. Mending
    /// adds one relay at a time, and so never finds a whole new row.
    pub(super) fn grafted(&self, mut fence: Fence, colours: Colours) -> Result<Fence> {
        let standing = fence.stations.iter();
        let listeners = Vec::from_iter(standing.filter_map(|it| Some((it.place(), it.colour?))));
        let far_m = 0.6 * self.range_m;
        let is_far = |at: Place| listeners.iter().all(|it| it.0.distance(at) > far_m);
        let (floor, mut new) = (self.floor(), self.new_fence(self.design(), self.aim())?);
        new.stations
            .retain(|it| floor.nearest(it.place()).is_some_and(is_far));
        // The new colours come round in turn as they did, under the names that are freest at the seam.
        let gap_m = |colour: u8, name: Option<u8>| {
            let old = (listeners.iter()).filter(|it| name.is_none_or(|name| it.1 == name));
            let new = new.stations.iter().filter(|it| it.colour == Some(colour));
            let gaps_m = old.flat_map(|old| new.clone().map(|it| it.place().distance(old.0)));
            gaps_m.fold(f64::INFINITY, f64::min) as u64
        };
        let mut free = Vec::from_iter(0..new.colours().max(fence.colours()));
        let mut names = Vec::from_iter(0..new.colours());
        let mut nearest_first = names.clone();
        nearest_first.sort_by_cached_key(|&it| gap_m(it, None));
        for colour in nearest_first {
            free.sort_by_cached_key(|&it| gap_m(colour, Some(it)));
            names[usize::from(colour)] = free.pop().expect("there is a name for each");
        }
        let standing = fence.colours();
        for mut it in new.stations {
            it.colour = it.colour.map(|it| match colours {
                Colours::Shared => names[usize::from(it)],
                Colours::Own => standing + it,
            });
            fence.stations.push(it);
        }
        for (id, it) in (0..).zip(&mut fence.stations) {
            it.id = id;
        }
        Ok(fence)
    }

    /// The fence with more relays, if it falls short and they mend much of that.
    pub(super) fn mended(&self, fence: Fence) -> Fence {
        let shortfall = self.shortfall(&fence);
        let more = (shortfall > 0.0).then(|| self.terrain().mend(&fence, &self.aim()));
        let more = more.and_then(Result::ok).map(|it| it.fence);
        (more.filter(|it| self.shortfall(it) < WORTHWHILE * shortfall)).unwrap_or(fence)
    }

    /// The share of the floor that a fence loses, or 0 if that is near enough to its aim. It counts twice
    /// if the fence leaks, so that the guards which only stop that are worth adding.
    pub fn shortfall(&self, fence: &Fence) -> f64 {
        if parted(fence).is_some() || fence.validate().is_err() {
            return 1.0;
        } else if !self.has_floor() {
            return 0.0;
        }
        let tried = || Ok::<_, Infallible>(self.tried_shortfall(fence));
        let Ok(shortfall) = self.recalled(&SHORTFALLS, (fence.clone(), self.aim()), tried);
        shortfall
    }

    fn tried_shortfall(&self, fence: &Fence) -> f64 {
        let (terrain, aim, range_m) = (self.terrain(), self.aim(), fence.design.range_m);
        let trial = Trial::of_standing(fence, aim.down_share);
        let lost = 1.0 - terrain.try_fence(fence, &trial).joined_share;
        let has_gaps = terrain.unserved(fence).area_m2() > SLIVERS * range_m.powi(2);
        let is_frail = lost > SLACK * terrain.allowed_loss(&aim, range_m);
        match (terrain.leak(fence), has_gaps || is_frail) {
            (Some(_), _) => (2.0 * lost).clamp(2e-6, 1.0),
            (None, true) => lost.max(1e-6),
            (None, false) => 0.0,
        }
    }

    /// Gives each place of `fence` a station.
    pub(super) fn put_up(&mut self, fence: &Fence) -> Result<()> {
        if let Some([_, stranded]) = parted(fence) {
            bail!(
                "the areas to keep out of cut off the fence round {}; leave a way through them",
                self.locate(stranded.place())
            );
        }
        let stops = Vec::from_iter(fence.stations.iter().map(Stop::of));
        let mut owned = Vec::from_iter(0..self.stations.len());
        owned.retain(|&id| self.stations[id].is_in_fence());
        let room = MAX_STATIONS - (self.stations.len() - owned.len());
        ensure!(
            stops.len() <= room,
            "the fence needs {} relays, and the roster has room for {room}; is the range right?",
            stops.len()
        );
        let numbered = |(at, it): (usize, &Stop)| GeomWithData::new(coord(it.place), at);
        let mut open = RTree::bulk_load(stops.iter().enumerate().map(numbered).collect());
        let mut holders: Vec<Option<(usize, Place)>> = vec![None; stops.len()];
        owned.sort_by_key(|&id| self.stations[id].role != Role::Rover);
        owned.retain(|&id| {
            let Station { place, role, .. } = self.stations[id];
            let Some(&nearest) = open.nearest_neighbor(coord(place)) else {
                return true;
            };
            let meant = stops[nearest.data].place;
            let stays = meant.distance(place) <= self.tolerance_m();
            if stays || role == Role::Rover {
                holders[nearest.data] = Some((id, if stays { place } else { meant }));
                open.remove(&nearest);
            }
            holders[nearest.data].is_none()
        });
        let mut left = owned.into_iter();
        for (stop, holder) in stops.iter().zip(holders) {
            let holder = holder.or_else(|| Some((left.next()?, stop.place)));
            let (id, place) = holder.unwrap_or_else(|| {
                self.add_stations(Role::Relay, &[stop.place]);
                (self.stations.len() - 1, stop.place)
            });
            let it = &mut self.stations[id];
            if it.place != place {
                self.soundings.forget(id);
            }
            (it.place, it.duty, it.colour) = (place, Some(stop.duty()), stop.colour);
        }
        for id in left {
            self.stations[id].leave_fence();
            self.soundings.forget(id);
        }
        let is_parked = |id: StationId| self.stations[usize::from(id)].is_in_fence();
        self.moves.retain(|step| !is_parked(step.station));
        self.relays.rule.get_or_insert_default();
        self.relays.thin.get_or_insert(true);
        self.fit_fence()
    }
}
