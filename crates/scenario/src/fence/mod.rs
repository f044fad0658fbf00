//! A scenario's fence: the stations that stand in it, and where they should stand.

mod choices;
mod design;
mod flaws;
mod laying;
mod moving;

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use quiet_mesh_core::fence::timetable::Layout;
use quiet_mesh_core::fence::{self, Fence};
use quiet_mesh_core::{Place, ROVER_SPEED_M_S, Run, ScheduleKind, StationId};
use serde::Serialize;

pub use self::choices::{FenceDuty, FenceRule, RelaySettings};
pub use self::design::USUAL_ANTENNA_M;
pub use self::flaws::{Flaw, MOST_DEAF_DB};
pub use self::moving::Colours;
use crate::geometry::{coord, rounded};
use crate::graph::Graph;
use crate::outline::{Outline, polygons};
use crate::placer::{Terrain, apart_m, colours, invitations, within};
use crate::{Mesh, Scenario, Station};

/// A relay of no stated duty listens if it is within this many ranges of the floor.
const LISTENING_MARGIN: f64 = 0.25;

/// A place in a fence.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Stop {
    pub place: Place,
    /// The colour of the listener there. A guard has none.
    pub colour: Option<u8>,
}

impl Stop {
    fn of(station: &fence::Station) -> Self {
        let (place, colour) = (rounded(station.place()), station.colour);
        Stop { place, colour }
    }

    pub fn duty(&self) -> FenceDuty {
        (self.colour).map_or(FenceDuty::Guard, |_| FenceDuty::Listener)
    }
}

impl Scenario {
    pub fn has_fence(&self) -> bool {
        self.stations.iter().any(|it| it.is_in_fence())
    }

    /// The relays and parked rovers in order of id, as stations are told of them.
    pub fn fence(&self) -> Option<Fence> {
        let floor = std::cell::LazyCell::new(|| self.floor());
        let listens = |it: &Station| match it.duty {
            Some(duty) => duty == FenceDuty::Listener,
            None if it.colour.is_some() || !self.has_floor() => true,
            None => floor.distance_m(it.place) <= LISTENING_MARGIN * self.range_m,
        };
        let all = || (0..).zip(&self.stations).filter(|it| it.1.is_in_fence());
        let listeners = Vec::from_iter(all().map(|it| it.1).filter(|it| listens(it)));
        let mut colours = self.colours(&listeners).into_iter();
        let stations = Vec::from_iter(all().map(|(id, it)| {
            let colour = listens(it).then(|| colours.next()).flatten();
            fence::Station::new(id, it.place, colour)
        }));
        let mut design = self.design();
        if self.class.fence.is_some()
            && self.class.validate().is_ok()
            && let Some(seconds) = self.class.invited_seconds()
        {
            // A large camp has a longer poll than the places were laid for.
            let travel_m = ROVER_SPEED_M_S * seconds;
            design.travel_m = design.travel_m.max(travel_m.ceil());
        }
        (!stations.is_empty()).then(|| self.commissioned(Fence::new(design, stations)))
    }

    /// Measures the paths between fixed stations, as a crew would, where they are not the survey's.
    fn commissioned(&self, fence: Fence) -> Fence {
        if self.impairments.shadowing == 0.0 && self.soundings.paths().next().is_none() {
            return fence;
        }
        let reach_m = fence.design.reach_m;
        fence.sounded(|a, b| {
            let ends = [a, b].map(|it| (it.id.into(), self.station(it.id).place));
            let measured = self.soundings.share(ends.map(|it| it.0));
            measured.map_or_else(
                || self.impairments.path_m(ends, self.ground_seed),
                |it| it * reach_m,
            )
        })
    }

    /// Forgets the paths of each sounded relay that `may_have_moved`, and is not where it stood `before`.
    /// Returns their ids.
    pub fn forget_moved_soundings(
        &mut self,
        before: &[Station],
        may_have_moved: impl Fn(StationId) -> bool,
    ) -> Vec<StationId> {
        let is_stale = |&(id, was): &(StationId, &Station)| {
            self.soundings.has(id.into())
                && self.station(id).place.distance(was.place) > self.design().survey_m
                && may_have_moved(id)
        };
        let stale = Vec::from_iter((0..).zip(before).filter(is_stale).map(|it| it.0));
        (stale.iter()).for_each(|&id| self.soundings.forget(id.into()));
        stale
    }

    /// Each listener's own colour, or else the one that is least crowded there.
    fn colours(&self, listeners: &[&Station]) -> Vec<u8> {
        if let Some(stated) = listeners.iter().map(|it| it.colour).collect() {
            return stated;
        }
        let usual = usize::from(*self.aim().colours.start());
        let stated = |it: &&Station| Some((usize::from(it.colour?), it.place));
        let mut given = Vec::from_iter(listeners.iter().filter_map(stated));
        let Some(count) = given.iter().map(|it| usual.max(it.0 + 1)).max() else {
            let places = Vec::from_iter(listeners.iter().map(|it| coord(it.place)));
            let shared = colours::share_out(&places, usual, self.range_m);
            return shared.into_iter().map(|it| it as u8).collect();
        };
        let mut freest = |place: Place| {
            let colour =
                colours::freest(count, given.iter().map(|it| (it.0, it.1.distance(place))));
            given.push((colour, place));
            colour as u8
        };
        let colour = |it: &&Station| it.colour.unwrap_or_else(|| freest(it.place));
        listeners.iter().map(colour).collect()
    }

    /// All that follows from [`Self::fence`], if the schedule is `cells`. Each call works it out.
    pub fn layout(&self) -> Result<Option<Arc<Layout>>> {
        let on_cells = self.class.schedule == ScheduleKind::Cells;
        let Some(fence) = self.fence().filter(|_| on_cells) else {
            return Ok(None);
        };
        self.check_reach()?;
        let travel_m = fence.design.travel_m;
        ensure!(
            travel_m <= self.range_m / 2.0,
            "too slow for a fence: a rover could drive {travel_m} m in one poll"
        );
        fence.validate()?;
        if let Some([one, other]) = parted(&fence).map(|ends| ends.map(|it| it.id)) {
            bail!("no chain of relays joins relay {one} to relay {other}");
        }
        let turnaround = self.class.radio.turnaround_slots;
        Ok(Some(Layout::new(fence, turnaround).into()))
    }

    /// Puts a scenario with a fence on `cells`, and gives its class the fence's figures. Call it
    /// after changing the roster, the relays' settings or the radio.
    pub fn fit_fence(&mut self) -> Result<()> {
        self.class.stations = self.stations.len();
        if self.has_fence() {
            self.class.schedule = ScheduleKind::Cells;
        }
        self.class.fence = None;
        if let Some(layout) = self.layout()? {
            self.class.set_fence(&layout, &self.roles());
        }
        Ok(self.class.validate()?)
    }

    /// The guards and listeners in the order of a short walk, from one end to the other.
    pub fn walking_order(&self) -> Vec<(StationId, Stop)> {
        let stations = self.fence().map_or(Vec::new(), |it| it.stations);
        let place = |it: &fence::Station| self.station(it.id).place;
        let places = Vec::from_iter(stations.iter().map(place));
        let stop = |at: usize| {
            let (place, colour) = (places[at], stations[at].colour);
            (stations[at].id, Stop { place, colour })
        };
        let order = crate::walk::walking_order(&places);
        order.into_iter().map(stop).collect()
    }

    /// The floor to serve, and where no relay may stand.
    pub fn terrain(&self) -> Terrain {
        Terrain::new(self.ground.as_ref(), &self.areas, &self.keep_out)
    }

    /// The stations of the fence that stand in a polygon to keep out of.
    pub fn trespassers(&self) -> Vec<StationId> {
        let keep_out = Outline::new(polygons(None, &self.keep_out, 0.0));
        self.ids(|it| it.is_in_fence() && keep_out.contains(it.place))
    }

    /// Each rover, with a run, that stands or drives where no listener invites it on flat ground.
    pub(crate) fn unserved_rovers(&self) -> Vec<(Run, StationId)> {
        let Some(fence) = self.fence().filter(|it| it.validate().is_ok()) else {
            return Vec::new();
        };
        let invitations = invitations(&fence);
        let starts = (0..).zip(&self.stations).map(|(id, it)| (0, id, it.place));
        let moves = self.moves.iter().map(|it| (it.run, it.station, it.place));
        let stands = starts
            .chain(moves)
            .filter(|it| self.station(it.1).is_free_rover());
        let stands = Vec::from_iter(stands.map(|(run, id, place)| ((run, id), coord(place))));
        let listeners = invitations.iter().map(|it| it.0).enumerate();
        let near = within(stands.iter().map(|it| it.1), listeners, self.range_m);
        let invites = |cell: usize, at| apart_m(invitations[cell].0, at) <= invitations[cell].1;
        let all = stands.into_iter().zip(near);
        let found = all.filter(|((_, at), near)| !near.iter().any(|&cell| invites(cell, *at)));
        found.map(|(stand, _)| stand.0).collect()
    }
}

/// Two stations that no chain of others joins, if the fence is in pieces.
fn parted(fence: &Fence) -> Option<[fence::Station; 2]> {
    let places = Vec::from_iter(fence.stations.iter().map(|it| it.place()));
    let parts = Graph::new(Mesh::of(&places, fence.design.reach_m).hearers()).parts();
    let two = parts.first_chunk::<2>()?.each_ref();
    Some(two.map(|it| fence.stations[usize::from(it[0])]))
}
