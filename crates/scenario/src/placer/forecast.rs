//! The floor that a draft is expected to lose, kept up to date as single stations change.

use std::rc::Rc;

use geo::Coord;
use quiet_mesh_core::fence::{Design, REMOTE, ROLL, SPARE_CALLERS};
use wide::f32x8;

use super::TOLERANCE;
use super::draft::{Setting, Spot};
use super::odds::{Cover, Misses, Odds};
use super::partings::Partings;
use super::terrain::{Tile, apart_m, inverted, within};

/// How far a listener and a guard may move before the forecast must be made anew, in rovers' ranges.
const LEASHES: [f64; 2] = [0.2, 0.8];

pub(super) struct Forecast {
    design: Design,
    down_share: f32,
    odds: Odds,
    weighs_covers: bool,
    spots: Vec<Spot>,
    anchors: Vec<Coord>,
    /// The stations that may come within each one's reach, and the listeners among them.
    near: Vec<Vec<usize>>,
    near_listeners: Vec<Vec<usize>>,
    colours: usize,
    /// By station and colour: the distances to the two nearest open listeners, or the reach.
    limits_m: Vec<[f32; 2]>,
    cells: Vec<Misses>,
    tiles: Rc<[Tile]>,
    /// The listeners that may serve each tile, and the reverse.
    servers: Vec<Vec<usize>>,
    served: Vec<Vec<usize>>,
    costs: Vec<f32>,
    undo: Undo,
    /// Room for one cell's covers.
    covers: Vec<Cover>,
    /// With what it costs that the network is sure to part at one site.
    partings: Option<(Partings, f64)>,
    /// The distances from which a station is on a roll, however the crew lays the two.
    heard_m: std::ops::Range<f32>,
}

/// What the last change overwrote.
#[derive(Default)]
struct Undo {
    spot: Option<(usize, Spot)>,
    limits_m: Vec<(usize, [f32; 2])>,
    cells: Vec<(usize, Misses)>,
    costs: Vec<(usize, f32)>,
    /// The number of the change, and the last one that touched each cell and each tile.
    change: u32,
    cell_seen: Vec<u32>,
    tile_seen: Vec<u32>,
}

impl Forecast {
    pub(super) fn new(setting: Setting, spots: Vec<Spot>, tiles: Rc<[Tile]>) -> Self {
        let (design, colours, hole_m) = (setting.design, setting.colours, setting.hole_m);
        let odds = Odds::new(&design, setting.down_share);
        let anchors = Vec::from_iter(spots.iter().map(|it| it.at));
        let all = || anchors.iter().copied().enumerate();
        let listens = |it: &usize| spots[*it].colour.is_some();
        let sight_m = design.reach_m + (LEASHES[0] + LEASHES[1]) * design.range_m;
        let near = match hole_m {
            None => within(anchors.iter().copied(), all(), sight_m),
            Some(_) => vec![Vec::new(); spots.len()],
        };
        let leeway_m = f64::from(odds.furthest_m()) + LEASHES[0] * design.range_m;
        let mut servers = within(
            tiles.iter().map(|it| it.middle),
            all().filter(|it| listens(&it.0)),
            leeway_m + tiles.iter().map(|it| it.radius_m).fold(0.0, f64::max),
        );
        for (servers, tile) in servers.iter_mut().zip(&*tiles) {
            servers.retain(|&it| apart_m(anchors[it], tile.middle) < leeway_m + tile.radius_m);
        }
        let served = inverted(&servers, spots.len());
        let listeners = |near: &Vec<usize>| near.iter().copied().filter(listens).collect();
        let slack_m = 2.0 * TOLERANCE * design.range_m;
        let mut it = Forecast {
            design,
            down_share: setting.down_share as f32,
            odds,
            weighs_covers: hole_m.is_none(),
            near_listeners: near.iter().map(listeners).collect(),
            near,
            colours,
            limits_m: Vec::new(),
            cells: vec![odds.usual(hole_m.unwrap_or(1.0) as f32); spots.len()],
            tiles: tiles.clone(),
            servers,
            served,
            costs: Vec::new(),
            undo: Undo {
                cell_seen: vec![0; spots.len()],
                tile_seen: vec![0; tiles.len()],
                ..Undo::default()
            },
            anchors,
            covers: Vec::new(),
            partings: None,
            heard_m: (6.0 * design.survey_m + slack_m) as f32..(design.reach_m - slack_m) as f32,
            spots,
        };
        let pairs = 0..it.spots.len() * colours;
        it.limits_m = pairs
            .map(|nth| it.limit_m(nth / colours, nth % colours))
            .collect();
        (0..it.spots.len()).for_each(|listener| it.work_out(listener));
        it.costs = (0..tiles.len()).map(|nth| it.cost(nth)).collect();
        it
    }

    /// Makes changes pay for what they do to the network too.
    pub(super) fn weigh(&mut self, partings: Partings, stake_m2: f64) {
        self.partings = Some((partings, stake_m2));
    }

    pub(super) fn spots(&self) -> &[Spot] {
        &self.spots
    }

    pub(super) fn standing(&self) -> Vec<Spot> {
        self.spots.iter().copied().filter(|it| it.stands).collect()
    }

    /// What each tile adds to the cost that [`Self::change`] reports on.
    pub(super) fn costs(&self) -> &[f32] {
        &self.costs
    }

    /// The floor that is lost on average, in square metres.
    pub(super) fn lost_m2(&self) -> f64 {
        let lost =
            |(nth, it): (usize, &Tile)| f64::from((it.area_m2 * self.chances(nth).0).reduce_add());
        self.tiles.iter().enumerate().map(lost).sum()
    }

    /// How far a station may move from where this forecast found it.
    pub(super) fn leash_m(&self, station: usize) -> f64 {
        LEASHES[usize::from(self.spots[station].colour.is_none())] * self.design.range_m
    }

    pub(super) fn may_move(&self, station: usize, to: Coord) -> bool {
        apart_m(self.anchors[station], to) < self.leash_m(station)
    }

    /// What a change would cost if no cell's odds followed, which takes a fiftieth of the time to find.
    pub(super) fn glance(&mut self, station: usize, new: Spot) -> f64 {
        let old = std::mem::replace(&mut self.spots[station], new);
        let tiles = self.served[station].iter();
        let change_m2: f32 = tiles.map(|&it| self.cost(it) - self.costs[it]).sum();
        self.spots[station] = old;
        change_m2.into()
    }

    /// Moves a station, puts it up or takes it away. Returns the cost in square metres of floor.
    /// One over `most_m2` may be understated, and that change must be undone.
    pub(super) fn change(&mut self, station: usize, new: Spot, most_m2: f64) -> f64 {
        debug_assert!(self.spots[station].colour == new.colour && self.may_move(station, new.at));
        let mut undo = std::mem::take(&mut self.undo);
        undo.change += 1;
        undo.limits_m.clear();
        undo.cells.clear();
        undo.costs.clear();
        self.touch(station, &mut undo);
        undo.spot = Some((station, std::mem::replace(&mut self.spots[station], new)));
        for colour in 0..self.colours {
            self.limit_anew(station, colour, &mut undo);
        }
        self.touch(station, &mut undo);
        if let Some(colour) = new.colour {
            self.mark(station, &mut undo);
            for nth in 0..self.near[station].len() {
                self.limit_anew(self.near[station][nth], colour, &mut undo);
            }
        }
        undo.cells.iter().for_each(|it| self.work_out(it.0));
        let mut change_m2 = 0.0;
        for &(listener, ..) in &undo.cells {
            for &tile in &self.served[listener] {
                if std::mem::replace(&mut undo.tile_seen[tile], undo.change) != undo.change {
                    let (old, new) = (self.costs[tile], self.cost(tile));
                    undo.costs.push((tile, old));
                    self.costs[tile] = new;
                    change_m2 += f64::from(new - old);
                }
            }
        }
        self.undo = undo;
        if let Some((partings, stake_m2)) = &mut self.partings {
            change_m2 +=
                *stake_m2 * partings.change(station, new, (most_m2 - change_m2) / *stake_m2);
        }
        change_m2
    }

    /// Takes back the last change.
    pub(super) fn undo(&mut self) {
        self.partings.iter_mut().for_each(|it| it.0.undo());
        if let Some((station, spot)) = self.undo.spot.take() {
            self.spots[station] = spot;
        }
        for (nth, limit_m) in self.undo.limits_m.drain(..).rev() {
            self.limits_m[nth] = limit_m;
        }
        for (listener, misses) in self.undo.cells.drain(..) {
            self.cells[listener] = misses;
        }
        for (tile, cost) in self.undo.costs.drain(..) {
            self.costs[tile] = cost;
        }
    }

    fn mark(&self, listener: usize, undo: &mut Undo) {
        if std::mem::replace(&mut undo.cell_seen[listener], undo.change) != undo.change {
            (undo.cells).push((listener, self.cells[listener]));
        }
    }

    /// Marks the cells that count on a station, or stop short of it.
    fn touch(&self, station: usize, undo: &mut Undo) {
        self.rivals(station).for_each(|it| self.mark(it.0, undo));
        for &listener in &self.near_listeners[station] {
            if self.cover(listener, station).is_some() {
                self.mark(listener, undo);
            }
        }
    }

    fn limit_anew(&mut self, station: usize, colour: usize, undo: &mut Undo) {
        let nth = station * self.colours + colour;
        let (old_m, new_m) = (self.limits_m[nth], self.limit_m(station, colour));
        if old_m != new_m {
            undo.limits_m.push((nth, old_m));
            for &listener in &self.near_listeners[station] {
                if self.spots[listener].colour == Some(colour) {
                    self.mark(listener, undo);
                }
            }
            self.limits_m[nth] = new_m;
        }
    }

    fn limit_m(&self, station: usize, colour: usize) -> [f32; 2] {
        let near = self.near_listeners[station]
            .iter()
            .map(|&it| &self.spots[it]);
        let open = near.filter(|it| it.open_in() == Some(colour));
        let gaps_m = open.map(|it| apart_m(it.at, self.spots[station].at));
        let nearest =
            |[first, second]: [f64; 2], it: f64| [first.min(it), second.min(first.max(it))];
        gaps_m
            .fold([self.design.reach_m; 2], nearest)
            .map(|it| it as f32)
    }

    /// A station's cover while a listener is open, if the listener can hear it answer.
    #[inline(always)]
    fn cover(&self, listener: usize, station: usize) -> Option<Cover> {
        let (middle, it) = (&self.spots[listener], &self.spots[station]);
        let colour = middle
            .open_in()
            .filter(|_| it.stands && station != listener)?;
        let at = <[f64; 2]>::from(it.at - middle.at).map(|it| it as f32);
        let away_m = (at[0] * at[0] + at[1] * at[1]).sqrt();
        let [first_m, second_m] = self.limits_m[station * self.colours + colour];
        let is_nearest = away_m < first_m + 0.01;
        let limit_m = if is_nearest { second_m } else { first_m };
        let cover = Cover {
            at,
            away_m,
            limit_m,
        };
        let is_remote = away_m > REMOTE[usize::from(self.design.muffle == 0)] as f32 * first_m;
        (!is_remote && self.heard_m.contains(&away_m)).then_some(cover)
    }

    /// The other listeners of its colour that are near enough to bound its cell, with their distances.
    fn rivals(&self, listener: usize) -> impl Iterator<Item = (usize, f64)> {
        let Spot { at, colour, .. } = self.spots[listener];
        let near = self.near_listeners[listener].iter().copied();
        let rivals = near.filter(move |&it| {
            it != listener && colour.is_some() && self.spots[it].open_in() == colour
        });
        rivals
            .map(move |it| (it, apart_m(at, self.spots[it].at)))
            .filter(|it| it.1 < 2.2 * self.design.range_m)
    }

    fn work_out(&mut self, listener: usize) {
        if !self.weighs_covers || self.spots[listener].open_in().is_none() {
            return;
        }
        let mut covers = std::mem::take(&mut self.covers);
        covers.clear();
        covers.extend((self.near[listener].iter()).filter_map(|&it| self.cover(listener, it)));
        let wanted = match self.design.callers {
            0 => 0,
            it => usize::from(it) + SPARE_CALLERS,
        };
        let standby = wanted.min(covers.len());
        for nth in 0..standby {
            let keys = (covers.iter().zip(0_u64..).skip(nth))
                .map(|(it, at)| u64::from(it.away_m.to_bits()) << 32 | at);
            let nearest = keys.min().map_or(nth, |it| it as u32 as usize);
            covers.swap(nth, nearest);
        }
        if covers.len() > ROLL {
            let gap_m = |it: &Cover| it.away_m - 0.99 * it.limit_m.min(it.away_m);
            covers[standby..]
                .select_nth_unstable_by(ROLL - standby, |a, b| gap_m(a).total_cmp(&gap_m(b)));
            covers.truncate(ROLL);
        }
        let rivals_m = self.rivals(listener).map(|it| it.1);
        let rival_m = rivals_m.fold(f64::INFINITY, f64::min);
        self.cells[listener] = (self.odds).beside(self.odds.cell(&covers, standby), rival_m as f32);
        self.covers = covers;
    }

    /// The chance that each sample is not served, and that its best cell misses it while it is up.
    fn chances(&self, nth: usize) -> (f32x8, f32x8) {
        let (down, tile) = (self.down_share, &self.tiles[nth]);
        let [mut all_fail, mut all_miss, mut least] = [f32x8::ONE; 3];
        for &listener in &self.servers[nth] {
            let spot = &self.spots[listener];
            if spot.stands {
                let (at, [x, y]) = (spot.at - tile.middle, tile.offsets_m);
                let (x, y) = (x - at.x as f32, y - at.y as f32);
                let miss = self
                    .odds
                    .miss(&self.cells[listener], (x * x + y * y).sqrt());
                all_fail *= miss * (1.0 - down) + down;
                all_miss *= miss;
                least = least.fast_min(miss);
            }
        }
        // Neighbouring cells share most of their guards, so they often fall short together.
        (all_fail + (least - all_miss) * 0.5, least)
    }

    fn cost(&self, nth: usize) -> f32 {
        let ((lost, miss), tile) = (self.chances(nth), &self.tiles[nth]);
        let gap = (miss - 0.1).fast_max(f32x8::ZERO);
        (tile.area_m2 * lost + tile.stake_m2 * gap * gap).reduce_add()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::super::Terrain;
    use super::super::terrain::offset;
    use super::*;
    use crate::generate::CanyonRecipe;

    #[test]
    fn a_forecast_that_was_kept_up_is_the_one_made_anew() {
        let terrain = Terrain::new(Some(&CanyonRecipe::new(160).ground()), &[], &[]);
        let tiles: Rc<[Tile]> = super::super::terrain::tiles(&mut terrain.samples(50.0, 0)).into();
        let listeners = (0..28).map(|it| ([220.0 * it as f64, 0.0], Some(it % 8)));
        let guards =
            (-3..36).map(|it| ([190.0 * it as f64, [700.0, -700.0][it as usize % 2]], None));
        let rng = &mut StdRng::seed_from_u64(1);
        let spots = listeners
            .chain(guards)
            .map(|(at, colour)| Spot::new(offset(9.0, rng) + at.into(), colour));
        let setting = Setting {
            design: Design::reference(2),
            down_share: 0.05,
            colours: 8,
            hole_m: None,
        };
        let mut kept = Forecast::new(setting, spots.collect(), tiles.clone());
        let total = |it: &Forecast| it.costs.iter().map(|&it| f64::from(it)).sum::<f64>();
        let mut expected = total(&kept);
        for _ in 0..500 {
            let station = rng.random_range(0..kept.spots.len());
            let mut spot = kept.spots[station];
            spot.at = kept.anchors[station] + offset(kept.leash_m(station), rng);
            spot.stands = rng.random_bool(0.9);
            let cost = kept.change(station, spot, f64::INFINITY);
            match rng.random() {
                true => expected += cost,
                false => kept.undo(),
            }
            let anew = total(&Forecast::new(setting, kept.standing(), tiles.clone()));
            assert!(
                (expected / anew - 1.0).abs() < 1e-3,
                "{expected} against {anew}"
            );
        }
    }
}
