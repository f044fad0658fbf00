//! What the relays that are down cost, and which to mend first.

use alloc::collections::{BTreeSet, VecDeque};
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{FenceMap, Place, StationId};

/// The floor is tried at points this many to a rover's range.
const POINTS_PER_RANGE: f64 = 25.0;

/// How a fence stands, given the relays that a run did not hear of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upkeep {
    /// The relays of the whole fence.
    pub relays: usize,
    /// Those that are down, the one to mend first first.
    pub down: Vec<DownRelay>,
    /// Those that have no link to one that was heard of. They may be sound.
    pub cut_off: Vec<StationId>,
    /// The spares that are down beside a relay that is up. Each leaves rovers less well hidden.
    #[serde(default)]
    pub spares_down: Vec<StationId>,
    /// The floor between listeners on which a rover must now be silent.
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

impl FenceMap {
    /// The part of the fence that is left without the relays that are `unheard`.
    pub fn heard(&self, unheard: &[StationId]) -> Option<Stretch> {
        let is_up = self.are_up(unheard);
        let up = (0..is_up.len()).filter(|&relay| is_up[relay]);
        self.stretch(&Vec::from_iter(up.map(|relay| (relay, self.place(relay)))))
    }

    /// How the fence stands without the relays that are `unheard`.
    pub fn upkeep(&self, unheard: &[StationId]) -> Upkeep {
        let is_up = self.are_up(unheard);
        let is_missed =
            |id: &StationId| self.spares().work_of(*id).is_some_and(|it| is_up[it.relay]);
        let spares_down = unheard.iter().copied().filter(is_missed).collect();
        let (up, unheard): (Vec<_>, Vec<_>) = (0..is_up.len()).partition(|&relay| is_up[relay]);
        let is_cut_off = |relay: usize| self.links(relay).iter().all(|&it| !is_up[it]);
        let (cut_off, mut down): (Vec<_>, Vec<_>) = unheard.iter().partition(|&&it| is_cut_off(it));
        let lost = self.lost_floor(&unheard, &is_up);
        let mut weak = Vec::from_iter(
            up.iter()
                .map(|&it| (self.hanging_on(it, &is_up, up.len()), it)),
        );
        weak.retain(|&(cuts_off, _)| cuts_off > 0);
        weak.sort_by_key(|&(cuts_off, relay)| (Reverse(cuts_off), relay));

        let worth = |relay: usize| {
            let behind = self.reach(relay, |it| !is_up[it] && is_cut_off(it)).count() - 1;
            let is_regained = |&&(listener, place): &&(usize, Place)| {
                self.near(relay).binary_search(&listener).is_ok()
                    && self.is_served(place, |it| is_up[it] || it == relay)
            };
            let relieves = weak.iter().filter(|it| self.links(relay).contains(&it.1));
            let relieves = relieves.map(|it| it.0).max();
            (behind, lost.iter().filter(is_regained).count(), relieves)
        };
        down.sort_by_cached_key(|&relay| Reverse(worth(relay)));
        let down = down.into_iter().map(|relay| {
            let (rejoins, points, _) = worth(relay);
            DownRelay {
                station: self.id(relay),
                place: self.place(relay),
                rejoins,
                serves_floor: points > 0,
            }
        });
        let as_weak = |&(cuts_off, relay): &(usize, usize)| WeakRelay {
            station: self.id(relay),
            place: self.place(relay),
            cuts_off,
        };
        Upkeep {
            relays: is_up.len(),
            down: down.collect(),
            cut_off: cut_off.into_iter().map(|it| self.id(it)).collect(),
            spares_down,
            unserved: self.stretches(&lost),
            weak: weak.iter().map(as_weak).collect(),
        }
    }

    fn id(&self, relay: usize) -> StationId {
        self.fence().relays[relay].id
    }

    fn are_up(&self, unheard: &[StationId]) -> Vec<bool> {
        let mut is_up = vec![true; self.fence().relays.len()];
        let unheard = unheard.iter().filter_map(|&id| self.index_of(id));
        unheard.for_each(|relay| is_up[relay] = false);
        is_up
    }

    /// Whether a rover whose fix is `place` may speak to some listener.
    pub fn is_served(&self, place: Place, is_up: impl Fn(usize) -> bool) -> bool {
        let mut listeners = self.listeners_for(place).into_iter();
        listeners.any(|it| self.speaking_range(it, place, &is_up).is_some())
    }

    /// The points that only the whole fence serves, each with a listener beside it. A station is not
    /// told the floor, but listeners stand on it, so it tries the lines between them.
    fn lost_floor(&self, unheard: &[usize], is_up: &[bool]) -> Vec<(usize, Place)> {
        let listens = |&&relay: &&usize| self.colour(relay).is_some();
        let touched = unheard.iter().flat_map(|&it| self.near(it)).filter(listens);
        let mut points = Vec::new();
        for &listener in BTreeSet::from_iter(touched) {
            for &other in self.links(listener).iter().filter(listens) {
                let (from, to) = (self.place(listener), self.place(other));
                let steps = 1.0 + POINTS_PER_RANGE * from.distance(to) / self.fence().range_m;
                let at = |step: usize| Place {
                    x_m: from.x_m + (to.x_m - from.x_m) * step as f64 / steps,
                    y_m: from.y_m + (to.y_m - from.y_m) * step as f64 / steps,
                };
                points.extend((0..=steps as usize / 2).map(|step| (listener, at(step))));
            }
        }
        points
            .retain(|&(_, at)| !self.is_served(at, |it| is_up[it]) && self.is_served(at, |_| true));
        points
    }

    /// Joins the points whose listeners are linked.
    fn stretches(&self, points: &[(usize, Place)]) -> Vec<Stretch> {
        let mut left = BTreeSet::from_iter(points.iter().map(|it| it.0));
        let mut stretches = Vec::new();
        while let Some(&first) = left.first() {
            let joined = BTreeSet::from_iter(self.reach(first, |it| left.contains(&it)));
            let points = points.iter().filter(|it| joined.contains(&it.0));
            stretches.extend(self.stretch(&Vec::from_iter(points.copied())));
            left = &left - &joined;
        }
        stretches
    }

    fn stretch(&self, points: &[(usize, Place)]) -> Option<Stretch> {
        let farthest = |from: Place| {
            let further = |a: &&(_, Place), b: &&(_, Place)| {
                from.distance(a.1).total_cmp(&from.distance(b.1))
            };
            points.iter().max_by(further).copied()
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

    /// How many of the `up` relays would be parted from the rest if `relay` failed too.
    fn hanging_on(&self, relay: usize, is_up: &[bool], up: usize) -> usize {
        let mut links = Vec::from_iter(self.links(relay).iter().copied().filter(|&it| is_up[it]));
        let (Some(&first), mut reached) = (links.first(), 0) else {
            return 0;
        };
        for other in self.reach(first, |it| is_up[it] && it != relay) {
            links.retain(|&it| it != other);
            reached += 1;
            if links.is_empty() {
                return 0;
            }
        }
        usize::min(reached, up - 1 - reached)
    }

    /// The relay `from`, and those that links through relays that `may_pass` lead to, nearest first.
    fn reach(&self, from: usize, may_pass: impl Fn(usize) -> bool) -> impl Iterator<Item = usize> {
        let (mut seen, mut queue) = (BTreeSet::from([from]), VecDeque::from([from]));
        core::iter::from_fn(move || {
            let relay = queue.pop_front()?;
            queue.extend(
                self.links(relay)
                    .iter()
                    .filter(|&&it| may_pass(it) && seen.insert(it)),
            );
            Some(relay)
        })
    }
}
