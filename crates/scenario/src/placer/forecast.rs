//! The floor that a draft is expected to lose, kept up to date as single stations change.

use std::iter::zip;
use std::rc::Rc;

use geo::Coord;
use quiet_mesh_core::fence::{Design, REMOTE, ROLL, SPARE_CALLERS};
use wide::f32x8;

use super::TOLERANCE;
use super::draft::{Setting, Spot};
use super::odds::{Cover, Misses, Odds, Rim};
use super::partings::Partings;
use super::terrain::{Tile, apart_m, inverted, within};

/// How far a listener and a guard may move before the forecast must be made anew, in rovers' ranges.
const LEASHES: [f64; 2] = [0.2, 1.6];

/// A guard keeps this many of those from any other station.
const APART: f64 = 0.2;

pub(super) struct Forecast {
    design: Design,
    down_share: f32,
    odds: Odds,
    spots: Vec<Spot>,
    anchors: Vec<Coord>,
    /// The stations that may come within each one's reach, and the listeners among them.
    near: Vec<Vec<usize>>,
    near_listeners: Vec<Vec<usize>>,
    colours: usize,
    /// By station and colour: the distances to the two nearest open listeners, or the reach.
    limits_m: Vec<[f32; 2]>,
    /// Each cell's misses, and the chance that it is [thin](Odds::thin).
    cells: Vec<(Misses, f32)>,
    /// What that costs.
    thin_m2: f64,
    in_pairs: bool,
    rims: Vec<Rim>,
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
    cells: Vec<(usize, (Misses, f32))>,
    costs: Vec<(usize, f32)>,
    /// The number of the change, and the last one that touched each cell and each tile.
    change: u32,
    cell_seen: Vec<u32>,
    tile_seen: Vec<u32>,
}

impl Forecast {
    pub(super) fn new(setting: Setting, spots: Vec<Spot>, tiles: Rc<[Tile]>) -> Self {
        let (design, colours) = (setting.design, setting.colours);
        let odds = Odds::new(&design, setting.down_share);
        let anchors = Vec::from_iter(spots.iter().map(|it| it.at));
        let all = || anchors.iter().copied().enumerate();
        let listens = |it: &usize| spots[*it].colour.is_some();
        let sight_m = design.reach_m + (LEASHES[0] + LEASHES[1]) * design.range_m;
        let near = within(anchors.iter().copied(), all(), sight_m);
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
            near_listeners: near.iter().map(listeners).collect(),
            near,
            colours,
            limits_m: Vec::new(),
            cells: vec![Default::default(); spots.len()],
            thin_m2: setting.thin_m2,
            in_pairs: setting.in_pairs,
            rims: Vec::new(),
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
        it.rims = (0..it.spots.len()).map(|nth| it.rim(nth)).collect();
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
        self.lost_at(1.0)
    }

    /// About what one more listener would win if all were spaced anew, which brings them closer.
    pub(super) fn listener_m2(&self) -> f64 {
        let listeners = self.spots.iter().filter_map(Spot::open_in).count();
        (self.lost_at(1.02) - self.lost_at(0.98)) / 0.04 / listeners.max(1) as f64
    }

    /// If every distance to a listener were so many times as long.
    fn lost_at(&self, scale: f32) -> f64 {
        let lost = |(nth, it): (usize, &Tile)| it.area_m2 * self.chances(nth, scale).0;
        let tiles = self.tiles.iter().enumerate();
        tiles.map(|it| f64::from(lost(it).reduce_add())).sum()
    }

    /// How far a station may move from where this forecast found it.
    pub(super) fn leash_m(&self, station: usize) -> f64 {
        LEASHES[usize::from(self.spots[station].colour.is_none())] * self.design.range_m
    }

    pub(super) fn may_move(&self, station: usize, to: Coord) -> bool {
        apart_m(self.anchors[station], to) < self.leash_m(station)
    }

    /// Whether another stands so near `to` that one mishap would take both.
    pub(super) fn is_crowded(&self, station: usize, to: Coord) -> bool {
        let others = self.near[station].iter().filter(|&&it| it != station);
        let mut others = others.map(|&it| self.spots[it]).filter(|it| it.stands);
        others.any(|it| apart_m(it.at, to) < APART * self.design.range_m)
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
        for &(listener, (_, was_thin)) in &undo.cells {
            change_m2 += self.thin_m2 * f64::from(self.cells[listener].1 - was_thin);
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

    fn rim(&self, listener: usize) -> Rim {
        if self.thin_m2 == 0.0 || self.spots[listener].colour.is_none() {
            return Rim::default();
        }
        let middle = self.spots[listener].at;
        let ways = self.near_listeners[listener].iter();
        // With its angle doubled, a way and its opposite agree.
        let doubled = |it: Coord| Coord::from([it.x * it.x - it.y * it.y, 2.0 * it.x * it.y]);
        let line = ways.fold(Coord::zero(), |sum, &it| {
            sum + doubled(self.spots[it].at - middle)
        });
        let floor = self.served[listener].iter().flat_map(|&nth| {
            let (at, [x, y]) = (middle - self.tiles[nth].middle, self.tiles[nth].offsets_m);
            zip((x - at.x as f32).to_array(), (y - at.y as f32).to_array())
        });
        let invited = floor.filter(|(x, y)| x * x + y * y < self.odds.furthest_m().powi(2));
        Rim::of(invited.map(Into::into), line.y.atan2(line.x) as f32 / 2.0)
    }

    /// The listeners, each with how far it invites on average.
    pub(super) fn invitations(&self) -> Vec<(Coord, f64)> {
        let open = self
            .spots
            .iter()
            .zip(&self.cells)
            .filter(|it| it.0.open_in().is_some());
        Vec::from_iter(open.map(|(spot, cell)| (spot.at, self.odds.mean_m(&cell.0))))
    }

    /// The listeners, each with the chance that its cell is thin.
    pub(super) fn thin_cells(&self) -> impl Iterator<Item = (Coord, f64)> {
        let cells = self.spots.iter().zip(&self.cells);
        cells.map(|(spot, cell)| (spot.at, cell.1.into()))
    }

    fn work_out(&mut self, listener: usize) {
        if self.spots[listener].open_in().is_none() {
            self.cells[listener].1 = 0.0;
            return;
        }
        let mut covers = std::mem::take(&mut self.covers);
        covers.clear();
        for &station in &self.near[listener] {
            let cover = self.cover(listener, station);
            covers.extend(cover);
            covers.extend(cover.filter(|_| self.in_pairs && self.spots[station].colour.is_none()));
        }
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
        let misses = (self.odds).beside(self.odds.cell(&covers, standby), rival_m as f32);
        let thin = (self.thin_m2 > 0.0).then(|| self.odds.thin(&covers, &self.rims[listener]));
        self.cells[listener] = (misses, thin.unwrap_or(0.0));
        self.covers = covers;
    }

    /// The chance that each sample is not served, and that its best cell misses it while it is up.
    fn chances(&self, nth: usize, scale: f32) -> (f32x8, f32x8) {
        let (down, tile) = (self.down_share, &self.tiles[nth]);
        let [mut all_fail, mut all_miss, mut least] = [f32x8::ONE; 3];
        for &listener in &self.servers[nth] {
            let spot = &self.spots[listener];
            if spot.stands {
                let (at, [x, y]) = (spot.at - tile.middle, tile.offsets_m);
                let (x, y) = (x - at.x as f32, y - at.y as f32);
                let miss = self
                    .odds
                    .miss(&self.cells[listener].0, (x * x + y * y).sqrt() * scale);
                all_fail *= miss * (1.0 - down) + down;
                all_miss *= miss;
                least = least.fast_min(miss);
            }
        }
        // Neighbouring cells share most of their guards, so they often fall short together.
        (all_fail + (least - all_miss) * 0.5, least)
    }

    fn cost(&self, nth: usize) -> f32 {
        let ((lost, miss), tile) = (self.chances(nth, 1.0), &self.tiles[nth]);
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
            thin_m2: 0.0,
            in_pairs: false,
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
