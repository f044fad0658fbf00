//! What the relays that are down cost, and which to mend first.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::fence::timetable::Layout;
use crate::fence::{Cell, Index};
use crate::{Place, StationId};

/// The floor is tried at points this many to a rover's range.
const POINTS_PER_RANGE: f64 = 25.0;

/// How a fence stands, given the relays that a run did not hear of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upkeep {
    /// The relays of the whole fence.
    pub relays: usize,
    /// Those that are down, the one to mend first first.
    pub down: Vec<DownRelay>,
    /// Those whose word no relay that was heard of could have brought. They may be sound.
    pub cut_off: Vec<StationId>,
    /// The floor between listeners on which no rover is now invited.
    pub unserved: Vec<Stretch>,
    /// Where one more failure would break the fence, the worst first.
    pub weak: Vec<WeakRelay>,
}

/// A relay to mend.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DownRelay {
    /// Its id.
    pub station: StationId,
    /// Where it stands.
    pub place: Place,
    /// The most relays that it would join to the fence again.
    pub rejoins: usize,
    /// Whether it would serve floor that is unserved.
    pub serves_floor: bool,
}

/// A relay without which the fence would be in pieces.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WeakRelay {
    /// Its id.
    pub station: StationId,
    /// Where it stands.
    pub place: Place,
    /// The relays on the smaller side.
    pub cuts_off: usize,
}

/// A part of the fence or of its floor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stretch {
    /// Its two ends.
    pub ends: [Place; 2],
    /// A relay near each end.
    pub near: [StationId; 2],
    /// The relays in it, or the listeners beside it.
    pub relays: usize,
}

/// Where rovers are invited without some relays, as far as the survey tells.
pub struct Service<'a> {
    layout: &'a Layout,
    is_up: Vec<bool>,
    /// Those near a relay that is not up, with their invitations in the whole fence, and now.
    cells: BTreeMap<Index, (Cell, [f64; 2])>,
}

impl Layout {
    /// The part of the fence that is left without the relays that are `unheard`.
    pub fn heard(&self, unheard: &[StationId]) -> Option<Stretch> {
        let up = self.all().filter(|&it| !unheard.contains(&self.id(it)));
        self.stretch(&Vec::from_iter(up.map(|it| (it, self.place_of(it)))))
    }

    /// Its cells without the relays that are `unheard`.
    pub fn service(&self, unheard: &[StationId]) -> Service<'_> {
        let is_up = Vec::from_iter(self.all().map(|it| !unheard.contains(&self.id(it))));
        let down = Vec::from_iter(self.all().filter(|&it| !is_up[usize::from(it)]));
        let (fence, mut cells) = (self.fence(), BTreeMap::new());
        for listener in self.all() {
            let is_near = |&it: &Index| self.apart_m(it, listener) < 2.0 * fence.design.reach_m;
            if let Some(colour) = self.colour(listener).filter(|_| down.iter().any(is_near)) {
                let cell = fence.cell_on_flat_ground(listener, self.open(colour));
                let whole_m = invitation_m(listener, &cell, |_| true);
                let now_m = invitation_m(listener, &cell, |it| is_up[usize::from(it)]);
                cells.insert(listener, (cell, [whole_m, now_m]));
            }
        }
        Service {
            layout: self,
            is_up,
            cells,
        }
    }

    /// How the fence stands without the relays that are `unheard`.
    pub fn upkeep(&self, unheard: &[StationId]) -> Upkeep {
        let service = self.service(unheard);
        let is_up = |it: Index| service.is_up[usize::from(it)];
        let (up, unheard): (Vec<_>, Vec<_>) = self.all().partition(|&it| is_up(it));
        let would_be_heard = |it: Index| match self.is_on_a_roll(it) {
            true => self.answers(it).any(|it| is_up(it.0)),
            false => self.links(it).iter().any(|&it| is_up(it)),
        };
        let is_cut_off = |it: Index| !is_up(it) && !would_be_heard(it);
        let (cut_off, down): (Vec<_>, Vec<_>) = unheard.iter().partition(|&&it| is_cut_off(it));
        let lost = service.lost_floor();
        let mut weak = Vec::from_iter(up.iter().map(|&it| (self.hanging_on(it, &up), it)));
        weak.retain(|&(cuts_off, _)| cuts_off > 0);
        weak.sort_by_key(|&(cuts_off, relay)| (Reverse(cuts_off), relay));

        let worth = |relay: Index| {
            let rejoins = self.reach(relay, self.reach_m(), is_cut_off).count() - 1;
            let relieved = weak
                .iter()
                .find(|it| self.apart_m(relay, it.1) <= self.reach_m());
            let regained = service.regained(relay, &lost);
            (Reverse((rejoins, regained, relieved.map(|it| it.0))), relay)
        };
        let down = BTreeSet::from_iter(down.into_iter().map(worth)).into_iter();
        let down = down.map(|(Reverse((rejoins, regained, _)), relay)| DownRelay {
            station: self.id(relay),
            place: self.place_of(relay),
            rejoins,
            serves_floor: regained > 0,
        });
        let as_weak = |&(cuts_off, relay): &(usize, Index)| WeakRelay {
            station: self.id(relay),
            place: self.place_of(relay),
            cuts_off,
        };
        Upkeep {
            relays: self.shape().stations,
            down: down.collect(),
            cut_off: cut_off.into_iter().map(|it| self.id(it)).collect(),
            unserved: self.stretches(&lost),
            weak: weak.iter().map(as_weak).collect(),
        }
    }

    fn all(&self) -> impl Iterator<Item = Index> + use<> {
        0..self.shape().stations as Index
    }

    fn id(&self, relay: Index) -> StationId {
        self.fence().stations[usize::from(relay)].id
    }

    fn place_of(&self, relay: Index) -> Place {
        self.fence().stations[usize::from(relay)].place()
    }

    fn reach_m(&self) -> f64 {
        self.fence().design.reach_m
    }

    /// No listeners that are further apart serve all the floor between them.
    fn cell_span_m(&self) -> f64 {
        2.0 * self.fence().design.range_m
    }

    /// Joins the points whose listeners are neighbours.
    fn stretches(&self, points: &[(Index, Place)]) -> Vec<Stretch> {
        let mut left = BTreeSet::from_iter(points.iter().map(|it| it.0));
        let mut stretches = Vec::new();
        while let Some(&first) = left.first() {
            let joined = self.reach(first, self.cell_span_m(), |it| left.contains(&it));
            let joined = BTreeSet::from_iter(joined);
            let points = points.iter().filter(|it| joined.contains(&it.0));
            stretches.extend(self.stretch(&Vec::from_iter(points.copied())));
            left = &left - &joined;
        }
        stretches
    }

    fn stretch(&self, points: &[(Index, Place)]) -> Option<Stretch> {
        let farthest = |from: Place| {
            let distance = |it: &&(_, Place)| from.distance(it.1).to_bits();
            points.iter().max_by_key(distance).copied()
        };
        let end = farthest(points.first()?.1)?;
        let mut ends = [farthest(end.1)?, end];
        ends.sort_by_key(|it| it.0);
        Some(Stretch {
            ends: ends.map(|it| it.1),
            near: ends.map(|it| self.id(it.0)),
            relays: BTreeSet::from_iter(points.iter().map(|it| it.0)).len(),
        })
    }

    /// How many of the relays that are `up` would be parted from the rest if `relay` failed too.
    fn hanging_on(&self, relay: Index, up: &[Index]) -> usize {
        let stays = |it: Index| it != relay && up.binary_search(&it).is_ok();
        let mut links = Vec::from_iter(self.within(relay, self.reach_m()).filter(|&it| stays(it)));
        let (Some(&first), mut reached) = (links.first(), 0) else {
            return 0;
        };
        for other in self.reach(first, self.reach_m(), stays) {
            links.retain(|&it| it != other);
            reached += 1;
            if links.is_empty() {
                return 0;
            }
        }
        usize::min(reached, up.len() - 1 - reached)
    }

    fn within(&self, of: Index, distance_m: f64) -> impl Iterator<Item = Index> {
        (self.all()).filter(move |&it| self.apart_m(of, it) <= distance_m)
    }

    /// The relay `from`, and those that hops through relays that `may_pass` lead to, nearest first.
    fn reach(
        &self,
        from: Index,
        hop_m: f64,
        may_pass: impl Fn(Index) -> bool,
    ) -> impl Iterator<Item = Index> {
        let (mut seen, mut queue) = (BTreeSet::from([from]), VecDeque::from([from]));
        core::iter::from_fn(move || {
            let relay = queue.pop_front()?;
            let near = self.within(relay, hop_m);
            queue.extend(near.filter(|&it| may_pass(it) && seen.insert(it)));
            Some(relay)
        })
    }
}

impl Service<'_> {
    /// Whether only the whole fence invites a rover at `place`.
    pub fn is_lost(&self, place: Place) -> bool {
        let [was, is] = [0, 1].map(|when| {
            let mut cells = self.cells.iter();
            cells.any(|(&it, cell)| self.layout.place_of(it).distance(place) < cell.1[when])
        });
        was && !is
    }

    /// Points that are lost, each with a listener beside it. A station is not told the floor, but
    /// listeners stand on it, so it tries the lines between them.
    fn lost_floor(&self) -> Vec<(Index, Place)> {
        let (layout, mut points) = (self.layout, Vec::new());
        for (&listener, (_, [whole_m, now_m])) in &self.cells {
            let others = layout.within(listener, layout.cell_span_m());
            for other in others.filter(|&it| now_m < whole_m && layout.colour(it).is_some()) {
                let [from, to] = [listener, other].map(|it| layout.place_of(it));
                let ranges = from.distance(to) / layout.fence().design.range_m;
                let steps = 1.0 + POINTS_PER_RANGE * ranges;
                let at = |step: usize| Place {
                    x_m: from.x_m + (to.x_m - from.x_m) * step as f64 / steps,
                    y_m: from.y_m + (to.y_m - from.y_m) * step as f64 / steps,
                };
                let own = (0..=steps as usize).map(at);
                let own = own.filter(|&it| from.distance(it) < *whole_m && self.is_lost(it));
                points.extend(own.map(|it| (listener, it)));
            }
        }
        points
    }

    /// How many of the `lost` points would be served if `relay` were mended.
    fn regained(&self, relay: Index, lost: &[(Index, Place)]) -> usize {
        let is_up = |it: Index| it == relay || self.is_up[usize::from(it)];
        let helped =
            (self.cells.iter()).filter(|it| *it.0 == relay || it.1.0.roll().contains(&relay));
        let discs = helped
            .map(|(&it, (cell, _))| (self.layout.place_of(it), invitation_m(it, cell, is_up)));
        let discs = Vec::from_iter(discs);
        let is_served = |at: Place| discs.iter().any(|it| it.0.distance(at) < it.1);
        lost.iter().filter(|it| is_served(it.1)).count()
    }
}

/// How far `listener` invites, or 0 if its cell stays shut.
fn invitation_m(listener: Index, cell: &Cell, is_up: impl Fn(Index) -> bool) -> f64 {
    let roll = cell.roll().iter().rev();
    let opening = cell.open(roll.fold(0, |up, &it| up << 1 | u32::from(is_up(it))));
    (opening.ok().filter(|_| is_up(listener))).map_or(0.0, |it| it.invitation_m)
}
