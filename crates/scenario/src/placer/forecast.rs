//! The floor that a draft is expected to lose, kept up to date as single stations change.

use std::rc::Rc;

use geo::Coord;
use quiet_mesh_core::fence::{Design, ROLL, SPARE_CALLERS};

use super::TOLERANCE;
use super::odds::{Cover, Misses, Odds};
use super::partings::Partings;
use super::terrain::{Sample, apart_m, within};

/// How far a listener and a guard may move before the forecast must be made anew, in rovers' ranges.
const LEASHES: [f64; 2] = [0.2, 0.8];
/// A cover that ends further than this from a listener is of no use to it, in rovers' ranges.
const USEFUL_GAP: f32 = 2.0;

/// A station of a draft.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Spot {
    pub(super) at: Coord,
    /// Only a listener has one.
    pub(super) colour: Option<usize>,
    /// One that does not is a candidate, or has been taken away.
    pub(super) stands: bool,
}

impl Spot {
    pub(super) fn new(at: Coord, colour: Option<usize>) -> Self {
        Spot {
            at,
            colour,
            stands: true,
        }
    }

    fn open_in(&self) -> Option<usize> {
        self.colour.filter(|_| self.stands)
    }
}

/// What a forecast takes as given.
#[derive(Clone, Copy)]
pub(super) struct Setting {
    pub(super) design: Design,
    pub(super) down_share: f64,
    pub(super) colours: usize,
    /// If set, every cell is taken to have about this hole, and covers are left out.
    pub(super) hole_m: Option<f64>,
}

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
    /// By station and colour: the distance to the nearest open listener, or the reach.
    limits_m: Vec<f32>,
    cells: Vec<Misses>,
    /// The distance of each listener's last standby caller.
    standby_m: Vec<f32>,
    samples: Rc<[Sample]>,
    /// The listeners that may serve each sample, and the reverse.
    servers: Vec<Vec<usize>>,
    served: Vec<Vec<usize>>,
    costs: Vec<f32>,
    undo: Undo,
    /// With what it costs that the network is sure to part at one site.
    partings: Option<(Partings, f64)>,
    /// The distances from which a station is on a roll, however the crew lays the two.
    heard_m: std::ops::Range<f32>,
}

/// What the last change overwrote.
#[derive(Default)]
struct Undo {
    spot: Option<(usize, Spot)>,
    limits_m: Vec<(usize, f32)>,
    cells: Vec<(usize, Misses, f32)>,
    costs: Vec<(usize, f32)>,
    /// The number of the change, and the last one that touched each cell and each sample.
    change: u32,
    cell_seen: Vec<u32>,
    sample_seen: Vec<u32>,
}

impl Forecast {
    pub(super) fn new(setting: Setting, spots: Vec<Spot>, samples: Rc<[Sample]>) -> Self {
        let Setting {
            design,
            colours,
            hole_m,
            ..
        } = setting;
        let odds = Odds::new(&design, setting.down_share);
        let anchors = Vec::from_iter(spots.iter().map(|it| it.at));
        let all = || anchors.iter().copied().enumerate();
        let listens = |it: &usize| spots[*it].colour.is_some();
        let sight_m = design.reach_m + (LEASHES[0] + LEASHES[1]) * design.range_m;
        let near = match hole_m {
            None => within(anchors.iter().copied(), all(), sight_m),
            Some(_) => vec![Vec::new(); spots.len()],
        };
        let servers = within(
            samples.iter().map(|it| it.at),
            all().filter(|it| listens(&it.0)),
            (1.0 + LEASHES[0]) * design.range_m,
        );
        let mut served = vec![Vec::new(); spots.len()];
        for (sample, servers) in servers.iter().enumerate() {
            servers.iter().for_each(|&it| served[it].push(sample));
        }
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
            standby_m: vec![0.0; spots.len()],
            samples: samples.clone(),
            servers,
            served,
            costs: Vec::new(),
            undo: Undo {
                cell_seen: vec![0; spots.len()],
                sample_seen: vec![0; samples.len()],
                ..Undo::default()
            },
            anchors,
            partings: None,
            heard_m: (6.0 * design.survey_m + slack_m) as f32..(design.reach_m - slack_m) as f32,
            spots,
        };
        let pairs = 0..it.spots.len() * colours;
        it.limits_m = pairs
            .map(|nth| it.limit_m(nth / colours, nth % colours))
            .collect();
        (0..it.spots.len()).for_each(|listener| it.work_out(listener));
        it.costs = (0..samples.len()).map(|nth| it.cost(nth)).collect();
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

    /// What each sample adds to the cost that [`Self::change`] reports on.
    pub(super) fn costs(&self) -> &[f32] {
        &self.costs
    }

    /// The floor that is lost on average, in square metres.
    pub(super) fn lost_m2(&self) -> f64 {
        let lost = |(nth, it): (usize, &Sample)| f64::from(it.area_m2 * self.chances(nth).0);
        self.samples.iter().enumerate().map(lost).sum()
    }

    /// How far a station may move from where this forecast found it.
    pub(super) fn leash_m(&self, station: usize) -> f64 {
        LEASHES[usize::from(self.spots[station].colour.is_none())] * self.design.range_m
    }

    pub(super) fn may_move(&self, station: usize, to: Coord) -> bool {
        apart_m(self.anchors[station], to) < self.leash_m(station)
    }

    /// Moves a station, puts it up or takes it away. Returns the cost in square metres of floor.
    pub(super) fn change(&mut self, station: usize, new: Spot) -> f64 {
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
        let partings = self.partings.as_mut();
        let mut change_m2 =
            partings.map_or(0.0, |(it, stake_m2)| *stake_m2 * it.change(station, new));
        for &(listener, ..) in &undo.cells {
            for &sample in &self.served[listener] {
                if std::mem::replace(&mut undo.sample_seen[sample], undo.change) != undo.change {
                    let (old, new) = (self.costs[sample], self.cost(sample));
                    undo.costs.push((sample, old));
                    self.costs[sample] = new;
                    change_m2 += f64::from(new - old);
                }
            }
        }
        self.undo = undo;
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
        for (listener, misses, standby_m) in self.undo.cells.drain(..) {
            (self.cells[listener], self.standby_m[listener]) = (misses, standby_m);
        }
        for (sample, cost) in self.undo.costs.drain(..) {
            self.costs[sample] = cost;
        }
    }

    fn mark(&self, listener: usize, undo: &mut Undo) {
        if std::mem::replace(&mut undo.cell_seen[listener], undo.change) != undo.change {
            (undo.cells).push((listener, self.cells[listener], self.standby_m[listener]));
        }
    }

    /// Marks the cells that count on a station, or stop short of it.
    fn touch(&self, station: usize, undo: &mut Undo) {
        self.rivals(station).for_each(|it| self.mark(it.0, undo));
        for &listener in &self.near_listeners[station] {
            if self.counts_on(listener, station) {
                self.mark(listener, undo);
            }
        }
    }

    fn counts_on(&self, listener: usize, station: usize) -> bool {
        self.cover(listener, station)
            .is_some_and(|it| it.away_m <= self.standby_m[listener] || self.is_useful(&it))
    }

    fn is_useful(&self, cover: &Cover) -> bool {
        cover.away_m - self.odds.cover_m(cover) < USEFUL_GAP * self.design.range_m as f32
    }

    fn limit_anew(&mut self, station: usize, colour: usize, undo: &mut Undo) {
        let nth = station * self.colours + colour;
        let (old_m, new_m) = (self.limits_m[nth], self.limit_m(station, colour));
        if old_m != new_m {
            undo.limits_m.push((nth, old_m));
            // The longer of the two covers is of use to every cell that the shorter is.
            self.limits_m[nth] = old_m.max(new_m);
            for &listener in &self.near_listeners[station] {
                if self.spots[listener].colour == Some(colour) && self.counts_on(listener, station)
                {
                    self.mark(listener, undo);
                }
            }
            self.limits_m[nth] = new_m;
        }
    }

    fn limit_m(&self, station: usize, colour: usize) -> f32 {
        let near = self.near_listeners[station]
            .iter()
            .map(|&it| &self.spots[it]);
        let open = near.filter(|it| it.open_in() == Some(colour));
        let gaps_m = open.map(|it| apart_m(it.at, self.spots[station].at));
        gaps_m.fold(self.design.reach_m, f64::min) as f32
    }

    /// A station's cover while a listener is open, if the listener can hear it answer.
    fn cover(&self, listener: usize, station: usize) -> Option<Cover> {
        let (middle, it) = (&self.spots[listener], &self.spots[station]);
        let colour = middle
            .open_in()
            .filter(|_| it.stands && station != listener)?;
        let at = [
            (it.at.x - middle.at.x) as f32,
            (it.at.y - middle.at.y) as f32,
        ];
        let away_m = (at[0] * at[0] + at[1] * at[1]).sqrt();
        let limit_m = self.limits_m[station * self.colours + colour];
        let cover = Cover {
            at,
            away_m,
            limit_m,
        };
        (limit_m > 0.0 && self.heard_m.contains(&away_m)).then_some(cover)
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
        let near = self.near[listener].iter();
        let mut covers = Vec::with_capacity(near.len());
        covers.extend(near.filter_map(|&it| self.cover(listener, it)));
        let wanted = match self.design.callers {
            0 => 0,
            it => usize::from(it) + SPARE_CALLERS,
        };
        let standby = wanted.min(covers.len());
        for nth in 0..standby {
            let by_distance =
                |a: &usize, b: &usize| covers[*a].away_m.total_cmp(&covers[*b].away_m);
            let nearest = (nth..covers.len()).min_by(by_distance).unwrap_or(nth);
            covers.swap(nth, nearest);
        }
        self.standby_m[listener] = match standby < wanted {
            true => f32::INFINITY,
            false => covers[..standby].last().map_or(0.0, |it| it.away_m),
        };
        let mut nth = 0..;
        covers.retain(|it| nth.next() < Some(standby) || self.is_useful(it));
        if covers.len() > ROLL {
            let gap_m = |it: &Cover| it.away_m - it.limit_m + 0.01 * it.limit_m;
            covers[standby..]
                .select_nth_unstable_by(ROLL - standby, |a, b| gap_m(a).total_cmp(&gap_m(b)));
            covers.truncate(ROLL);
        }
        let rival_m = self
            .rivals(listener)
            .map(|it| it.1)
            .fold(f64::INFINITY, f64::min);
        self.cells[listener] = (self.odds).beside(self.odds.cell(&covers, standby), rival_m as f32);
    }

    /// The chance that a sample is not served, and that its best cell misses it while it is up.
    fn chances(&self, sample: usize) -> (f32, f32) {
        let down = self.down_share;
        let (mut all_fail, mut all_miss, mut least) = (1.0, 1.0, 1.0_f32);
        for &listener in &self.servers[sample] {
            let spot = &self.spots[listener];
            if spot.stands {
                let away_m = apart_m(spot.at, self.samples[sample].at) as f32;
                let miss = self.odds.miss(&self.cells[listener], away_m);
                all_fail *= down + (1.0 - down) * miss;
                all_miss *= miss;
                least = least.min(miss);
            }
        }
        // Neighbouring cells share most of their guards, so they often fall short together.
        (all_fail + 0.5 * (least - all_miss), least)
    }

    fn cost(&self, nth: usize) -> f32 {
        let ((lost, miss), sample) = (self.chances(nth), &self.samples[nth]);
        sample.area_m2 * lost + sample.stake_m2 * (miss - 0.1).max(0.0).powi(2)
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
        let samples: Rc<[Sample]> = terrain.samples(50.0, 0).into();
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
        let mut kept = Forecast::new(setting, spots.collect(), samples.clone());
        let total = |it: &Forecast| it.costs.iter().map(|&it| f64::from(it)).sum::<f64>();
        let mut expected = total(&kept);
        for _ in 0..500 {
            let station = rng.random_range(0..kept.spots.len());
            let at = kept.anchors[station] + offset(kept.leash_m(station), rng);
            let cost = kept.change(
                station,
                Spot {
                    at,
                    stands: rng.random_bool(0.9),
                    ..kept.spots[station]
                },
            );
            match rng.random() {
                true => expected += cost,
                false => kept.undo(),
            }
            let anew = total(&Forecast::new(setting, kept.standing(), samples.clone()));
            assert!(
                (expected / anew - 1.0).abs() < 1e-3,
                "{expected} against {anew}"
            );
        }
    }
}
