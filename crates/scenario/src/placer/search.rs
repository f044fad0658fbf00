//! Finds how many listeners a fence needs, and moves, adds and takes away single stations, by the forecast.

use std::collections::BTreeSet;
use std::iter::zip;
use std::ops::Range;
use std::rc::Rc;

use anyhow::{Result, ensure};
use geo::{Coord, MultiPolygon, Vector2DOps};
use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Design, Fence, Station};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::draft::{Setting, Spot};
use super::exposure::is_shielded;
use super::forecast::Forecast;
use super::odds::Odds;
use super::partings::Partings;
use super::spacing::Spacing;
use super::terrain::{Sample, Terrain, Tile, along, apart_m, offset, tiles};
use super::{Aim, Laid, TOLERANCE, Trial, Verdict, colours};
use crate::geometry::{coord, place};
use crate::walk::walking_order;

/// From one sample of the floor to the next, in rovers' ranges.
const PITCH: f64 = 0.15;
/// The search takes sets of samples in turn, so that no station settles into the gaps of one.
const SAMPLE_SETS: usize = 8;
/// From the floor to a first row of guards, as shares of the reach.
const OFFSETS: [f64; 5] = [0.2, 0.32, 0.45, 0.58, 0.72];
/// In stations' shares of the allowed loss: what a listener's move must gain, and how far out a glance at a move may be.
const LEAST_GAIN: f64 = 0.1;
const GLANCE: f64 = 0.03;
/// What it costs that a disaster at one site parts the network, in stations' shares of the loss.
const PARTING: f64 = 25.0;
/// What a cell costs that [`Search::shield`] would give a guard. One guard often mends several.
const THIN: f64 = 2.0;
/// The most that a listener is taken to win. A draft that has too few must not lose its guards for that.
const DEAREST: f64 = 6.0;
/// A verdict is good to about 4% of the loss, so a search aims at this share of what is allowed.
const MARGIN: f64 = 0.96;

#[derive(Clone)]
pub(super) struct Search<'a> {
    terrain: &'a Terrain,
    aim: &'a Aim,
    /// The terrain, less the floor that no listener can get near.
    servable: Rc<Terrain>,
    spacing: Rc<Spacing<'a>>,
    setting: Setting,
    /// The stations that stand already. They are the first of `spots`, and never change.
    standing: &'a [Station],
    spots: Vec<Spot>,
    samples: Vec<(Vec<Sample>, Rc<[Tile]>)>,
    /// The share of the floor that the rule may find to be lost.
    allowed_share: f64,
    /// The floor that the forecast may expect to be lost.
    allowed_m2: f64,
    /// The forecast's loss over the rule's, at the last verdict.
    bias: f64,
    /// The guards beyond the ends of rows. The forecast does not know what they are for, so they stay.
    backstops: Vec<Coord>,
    rng: StdRng,
}

impl<'a> Search<'a> {
    pub(super) fn new(
        terrain: &'a Terrain,
        design: Design,
        aim: &'a Aim,
        standing: &'a [Station],
        seed: u64,
    ) -> Self {
        let servable = Rc::new(terrain.within_reach(design.range_m));
        let samples = |turn| tiled(servable.samples(PITCH * design.range_m, turn));
        let spot = |it: &Station| Spot::new(coord(it.place()), it.colour.map(usize::from));
        let spots = Vec::from_iter(standing.iter().map(spot));
        let colours = spots.iter().filter_map(|it| it.colour).max().unwrap_or(0) + 1;
        let allowed_share = servable.allowed_loss(aim, design.range_m);
        let invite_m = Odds::new(&design, aim.down_share).usual_m();
        Search {
            spacing: Spacing::new(terrain, &servable, invite_m, aim.down_share).into(),
            terrain,
            aim,
            setting: Setting {
                design,
                down_share: aim.down_share,
                colours,
                thin_m2: 0.0,
                in_pairs: false,
            },
            standing,
            spots,
            samples: (0..SAMPLE_SETS).map(samples).collect(),
            allowed_share,
            allowed_m2: allowed_share * servable.floor.area_m2(),
            servable,
            bias: 1.0,
            backstops: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
        }
    }

    /// So many listeners, evenly spaced and in their colours.
    fn listeners(&self, count: usize, earlier: &[(Coord, f64)]) -> Vec<Spot> {
        let places = self.spacing.places(count, earlier);
        let given = colours::share_out(&places, self.setting.colours, self.setting.design.range_m);
        Vec::from_iter(zip(places, given).map(|(at, it)| Spot::new(at, Some(it))))
    }

    /// A rough fence with so many colours. A lone guard often wins little, so they start in rows.
    ///
    /// Where deaf posts need two covers, a lone guard even does harm: the listeners near it raise less,
    /// and it is then all that covers their posts. So guards are first placed in pairs.
    pub(super) fn drafted(&self, colours: u8) -> Self {
        let (mut draft, design) = (self.clone(), &self.setting.design);
        (draft.setting.colours, draft.setting.in_pairs) = (colours.into(), is_shielded(design));
        let listeners = draft.listeners(self.spacing.count(0.75 * self.allowed_share), &[]);
        draft.spots.clone_from(&listeners);
        draft.backstops = draft.servable.backstops(&draft.fence());
        let mut least = f64::INFINITY;
        for offset_m in OFFSETS.map(|it| it * design.reach_m) {
            // Covers must reach two ranges out, which takes several rows if they are short.
            let rows = 1..=(1.5 * design.range_m / offset_m).round().max(1.0) as u8;
            let around = |nth| self.servable.around(f64::from(nth) * offset_m);
            let rows = MultiPolygon::from_iter(rows.flat_map(around));
            draft.try_guards(&listeners, &rows, &mut least);
        }
        (draft.spots).extend(draft.backstops.iter().map(|&at| Spot::new(at, None)));
        draft.balance(9);
        if std::mem::take(&mut draft.setting.in_pairs) {
            for nth in draft.free() {
                if let Spot {
                    at, colour: None, ..
                } = draft.spots[nth]
                {
                    let way = offset(1.0, &mut draft.rng)
                        .try_normalize()
                        .unwrap_or_default();
                    let at = self.terrain.footing(at + way * 0.3 * design.range_m);
                    draft.spots.push(Spot::new(at, None));
                }
            }
        }
        draft
    }

    /// Tries guards ever closer along `rows`, and keeps any draft that promises to end with fewer
    /// stations than `least`.
    fn try_guards(&mut self, listeners: &[Spot], rows: &MultiPolygon, least: &mut f64) {
        let mut spacing_m = self.setting.design.reach_m;
        while spacing_m > 0.4 * self.setting.design.range_m {
            let guards = along(rows, spacing_m, 0.5).into_iter();
            let guards = guards.map(|at| Spot::new(self.terrain.footing(at), None));
            let spots = Vec::from_iter(listeners.iter().copied().chain(guards));
            if spots.len() as f64 > *least {
                break;
            }
            let lost_m2 = self.forecast(spots.clone()).lost_m2();
            let served = (1.0 - lost_m2 / self.servable.floor.area_m2()).max(1e-3);
            let excess = (lost_m2 / self.allowed_m2).max(1.0);
            let promise = spots.len() as f64 * excess.powf(0.3) / served;
            if promise < *least {
                (*least, self.spots) = (promise, spots);
            }
            spacing_m *= 0.8;
        }
    }

    /// Gives a new fence the listeners with which it loses what is allowed, and each guard that wins
    /// more than another of those would.
    fn balance(&mut self, rounds: usize) {
        for round in (0..rounds).rev() {
            if round % 3 == 1 {
                self.recount();
            }
            let (mut forecast, share_m2) =
                (self.wary_forecast(self.spots.clone()), self.share_m2());
            let price_m2 = forecast.listener_m2().clamp(share_m2, DEAREST * share_m2);
            let price_m2 = price_m2 * if self.setting.in_pairs { 2.0 } else { 1.0 };
            self.thin(&mut forecast, self.guards(), price_m2, f64::INFINITY);
            self.spots = forecast.standing();
            self.spots = self.thickened(forecast, price_m2, 0.0).standing();
            let mut forecast = self.wary_forecast(self.spots.clone());
            let heat_m2 = share_m2 * round as f64 / rounds as f64;
            self.shake(&mut forecast, self.guards().repeat(8), heat_m2);
            self.spots = forecast.standing();
        }
    }

    /// Spaces more listeners or fewer. Where covers are what lacks, more would not help.
    fn recount(&mut self) {
        let forecast = self.forecast(self.spots.clone());
        let guards = self.spots.iter().copied().filter(|it| it.colour.is_none());
        let count = (self.spots.len() - guards.clone().count()) as f64;
        let before_m2 = self.lost_share() * self.servable.floor.area_m2();
        let more = (before_m2 - self.allowed_m2) / forecast.listener_m2().max(1.0);
        let more = (more.clamp(-0.05 * count, 0.1 * count) + 0.3).round();
        let listeners = self.listeners((count + more) as usize, &forecast.invitations());
        let spots = listeners.into_iter().chain(guards).collect();
        let before = std::mem::replace(&mut self.spots, spots);
        let won_m2 = before_m2 - self.lost_share() * self.servable.floor.area_m2();
        if more >= 0.0 && won_m2 < more * self.share_m2() {
            self.spots = before;
        }
    }

    /// Those that a new fence may move or lose.
    fn guards(&self) -> Vec<usize> {
        Vec::from_iter(self.free().filter(|&it| {
            self.spots[it].colour.is_none() && !self.backstops.contains(&self.spots[it].at)
        }))
    }

    /// The share of the floor that the forecast expects to be lost.
    fn lost_share(&self) -> f64 {
        let of = |it: &(Vec<Sample>, Rc<[Tile]>)| {
            Forecast::new(self.setting, self.spots.clone(), it.1.clone())
        };
        let lost_m2: f64 = self.samples.iter().map(|it| of(it).lost_m2()).sum();
        lost_m2 / SAMPLE_SETS as f64 / self.servable.floor.area_m2()
    }

    /// The same by the rule. It alone knows that cells of one colour take each other's callers.
    pub(super) fn judged_loss(&mut self) -> f64 {
        1.0 - self.verdict(&self.fence(), 2).served_share
    }

    /// Whether a draft that loses this share loses more than refining can win back.
    pub(super) fn is_hopeless(&self, lost_share: f64) -> bool {
        lost_share > 1.5 * (1.0 - self.aim.served_share)
    }

    pub(super) fn refine(&mut self) {
        self.allow(MARGIN - 0.02);
        self.balance(6);
    }

    /// Goes on until the rule finds the aim met, or no nearer. If it is met with much to spare,
    /// one more attempt tries to spend that.
    pub(super) fn finish(mut self) -> Result<Laid> {
        let mut kept: Option<(bool, Fence, Verdict)> = None;
        let mut shortfalls = 0;
        for attempt in 0..8 {
            let has_gaps = self.close_gaps() || self.shield() && self.close_gaps();
            let fence = self.fence();
            let verdict = self.verdict(&fence, 1);
            let spent = (1.0 - verdict.served_share) / self.allowed_share;
            let is_met = spent <= 1.0 && !has_gaps;
            if let Some((true, met, _)) = &kept {
                if is_met && fence.stations.len() < met.stations.len() {
                    kept = Some((is_met, fence, verdict));
                }
                break;
            }
            kept = Some((is_met, fence, verdict));
            let is_hopeless = self.is_hopeless(self.lost_share());
            if is_met && spent > MARGIN - 0.15 || attempt > 1 && is_hopeless {
                break;
            }
            shortfalls += u8::from(spent > 1.0);
            self.allow(MARGIN - 0.04 * f64::from(shortfalls.max(1)));
            self.improve(if is_hopeless { 6 } else { 2 });
        }
        let (is_met, mut fence, mut verdict) = kept.expect("there was an attempt");
        // Floor that cannot be served must not keep the rest from being hidden.
        if !is_met && self.servable.leak(&fence).is_some() && self.shield() {
            fence = self.fence();
            verdict = self.verdict(&fence, 1);
        }
        fence.validate()?;
        ensure!(
            verdict.served_share > 0.5,
            "no fence was found that serves half of the floor: allow more colours or reach, or finer steps"
        );
        if self.servable.floor.area_m2() < self.terrain.floor.area_m2() - 1.0 {
            verdict = self.judge(self.terrain, &fence, 1);
        }
        let unserved = self.terrain.unserved(&fence);
        Ok(Laid {
            meets_aim: verdict.served_share >= self.aim.served_share && unserved.area_m2() == 0.0,
            fence,
            verdict,
            unserved,
        })
    }

    /// The draft as it would be laid, with the guards that join its pieces.
    fn fence(&self) -> Fence {
        let design = self.setting.design;
        let places = Vec::from_iter(self.spots.iter().map(|it| (it.at, it.colour.is_some())));
        let mut new = self.spots[self.standing.len()..].to_vec();
        let guards = self.terrain.bridges(&places, design.reach_m);
        new.extend(guards.into_iter().map(|at| Spot::new(at, None)));
        // A short fence may have lost every listener of some colour.
        let used = BTreeSet::from_iter(self.spots.iter().filter_map(|it| it.colour));
        let number = |it: usize| if self.standing.is_empty() { used.range(..it).count() } else { it } as u8;
        let order = walking_order(&Vec::from_iter(new.iter().map(|it| place(it.at))));
        let ids = self.standing.iter().map(|it| it.id + 1).max().unwrap_or(0)..;
        let station = |(nth, id): (usize, _)| {
            Station::new(id, place(new[nth].at), new[nth].colour.map(number))
        };
        let new = order.into_iter().zip(ids).map(station);
        Fence::new(design, self.standing.iter().copied().chain(new).collect())
    }

    /// It draws a trial's failures, divided by `haste`.
    fn judge(&self, terrain: &Terrain, fence: &Fence, haste: usize) -> Verdict {
        let mut trial = Trial::of_standing(fence, self.aim.down_share);
        trial.laid_within_m = TOLERANCE * fence.design.range_m;
        trial.layings = trial.layings.div_ceil(haste);
        terrain.try_fence(fence, &trial)
    }

    /// Has the rule judge the draft's `fence`, and notes how far out the forecast was.
    fn verdict(&mut self, fence: &Fence, haste: usize) -> Verdict {
        let verdict = self.judge(&self.servable, fence, haste);
        self.bias = (self.lost_share() / (1.0 - verdict.served_share).max(1e-9)).clamp(0.5, 2.0);
        verdict
    }

    /// Allows the forecast what the rule would find to be `margin` of the aim's loss.
    fn allow(&mut self, margin: f64) {
        self.allowed_m2 = margin * self.bias * self.allowed_share * self.servable.floor.area_m2();
    }

    /// Makes it worth a station that the rule's gaps are served, and nudges the stations about
    /// them. Most are slivers of the rim, between two samples. Returns whether any is left.
    fn close_gaps(&mut self) -> bool {
        for _ in 0..4 {
            let unserved = self.servable.unserved(&self.fence());
            let corners = |it: Vec<Place>| {
                Vec::from_iter(it.iter().step_by(it.len().div_ceil(4)).copied().map(coord))
            };
            let gaps = Vec::from_iter(unserved.outlines().flat_map(corners));
            if gaps.is_empty() {
                return false;
            }
            let stake_m2 = (5.0 * self.share_m2()) as f32;
            let more = gaps.iter().map(|&at| Sample {
                at,
                area_m2: 0.0,
                stake_m2,
            });
            for samples in &mut self.samples {
                *samples = tiled(samples.0.iter().copied().chain(more.clone()).collect());
            }
            let near_m = 1.3 * self.setting.design.range_m;
            let is_near = |it: &usize| {
                gaps.iter()
                    .any(|&gap| apart_m(gap, self.spots[*it].at) < near_m)
            };
            let near = Vec::from_iter(self.free().filter(is_near));
            let mut forecast = self.wary_forecast(self.spots.clone());
            self.shake(&mut forecast, near.repeat(30), 0.0);
            self.spots = forecast.standing();
        }
        self.plug_gaps()
    }

    /// Where the forecast is wrong about a cell no nudge helps, so each gap gets a listener if the
    /// rule finds that of use. Returns whether any gap is left.
    fn plug_gaps(&mut self) -> bool {
        let mut left = self.servable.unserved(&self.fence());
        for _ in 0..5 {
            let count = self.spots.len();
            for outline in left.outlines() {
                let at =
                    coord(outline[0]) + offset(0.4 * self.setting.design.range_m, &mut self.rng);
                self.spots.push(self.listener(self.terrain.footing(at)));
            }
            match (self.spots.len() > count).then(|| self.servable.unserved(&self.fence())) {
                Some(now) if now.area_m2() < left.area_m2() => left = now,
                _ => self.spots.truncate(count),
            }
        }
        left.area_m2() > 0.0
    }

    /// A muffled listener asks for no more covers than `k` needs, so lost power would show deaf posts
    /// the rovers of a few cells. Adds guards there and beyond the ends of rows, and returns whether it did.
    fn shield(&mut self) -> bool {
        let before = self.spots.len();
        for _ in 0..12 {
            let fence = self.fence();
            let mut guards = self.servable.shields(&fence, &self.spacing.dead_ends);
            if guards.is_empty() {
                guards = self.servable.backstops(&fence);
            }
            if guards.is_empty() {
                break;
            }
            (self.spots).extend(guards.into_iter().map(|at| Spot::new(at, None)));
        }
        self.spots.len() > before
    }

    /// A listener at `at`, in the colour that is freest there.
    fn listener(&self, at: Coord) -> Spot {
        let others = (self.spots.iter()).filter_map(|it| Some((it.colour?, apart_m(it.at, at))));
        Spot::new(at, Some(colours::freest(self.setting.colours, others)))
    }

    /// The stations that may change.
    fn free(&self) -> Range<usize> {
        self.standing.len()..self.spots.len()
    }

    /// One station's share of the allowed loss.
    fn share_m2(&self) -> f64 {
        self.allowed_m2 / self.spots.len().max(1) as f64
    }

    fn forecast(&mut self, spots: Vec<Spot>) -> Forecast {
        self.samples.rotate_left(1);
        Forecast::new(self.setting, spots, self.samples[0].1.clone())
    }

    /// A forecast that also weighs the aim's disasters, at places all along the floor.
    fn wary_forecast(&mut self, spots: Vec<Spot>) -> Forecast {
        self.samples.rotate_left(1);
        let setting = Setting {
            thin_m2: THIN * self.share_m2(),
            ..self.setting
        };
        let mut forecast = Forecast::new(setting, spots, self.samples[0].1.clone());
        let rim = self.samples[0].0.iter().filter(|it| it.area_m2 == 0.0);
        let disasters = self.aim.disasters.iter().copied().cycle();
        let sites = disasters.zip(rim.step_by(5).map(|it| it.at)).collect();
        let partings = Partings::new(self.servable.clone(), self.setting, forecast.spots(), sites);
        forecast.weigh(partings, PARTING * self.share_m2());
        forecast
    }

    /// Adds or takes away single stations, until the draft loses about what is allowed.
    fn improve(&mut self, rounds: usize) {
        for _ in 0..rounds {
            // The stations have not settled on these samples yet, so their loss is a fair one.
            let mut forecast = self.wary_forecast(self.spots.clone());
            let spare_m2 = self.allowed_m2 - forecast.lost_m2();
            if spare_m2 >= 0.0 {
                self.thin(
                    &mut forecast,
                    self.free().collect(),
                    f64::INFINITY,
                    spare_m2,
                );
            } else {
                // In a good fence the last station wins about eight shares.
                forecast = self.thickened(forecast, 12.0 * self.share_m2(), -spare_m2);
            }
            let mut free = Vec::from_iter(self.standing.len()..forecast.spots().len());
            free.retain(|&it| forecast.spots()[it].stands);
            self.shake(&mut forecast, free.repeat(3), 0.0);
            self.spots = forecast.standing();
        }
    }

    /// Tries to move each of `stations`, and keeps a move that costs under about `heat_m2`.
    fn shake(&mut self, forecast: &mut Forecast, stations: Vec<usize>, heat_m2: f64) {
        for station in stations {
            let spot = forecast.spots()[station];
            let stride = spot.colour.map_or(0.85, |_| 0.5);
            let at = spot.at
                + offset(
                    stride * self.rng.random_range(0.2..1.0) * forecast.leash_m(station),
                    &mut self.rng,
                );
            if !forecast.may_move(station, at) || !self.terrain.may_stand(at) {
                continue;
            }
            let new = Spot { at, ..spot };
            if spot.colour.is_none() && forecast.is_crowded(station, at) {
                continue;
            }
            // A listener must gain more than the gaps between samples give, or its row goes uneven.
            let most_m2 = match spot.colour.is_some() {
                true => -LEAST_GAIN * self.share_m2(),
                false => heat_m2 * self.rng.random::<f64>(),
            };
            if forecast.glance(station, new) <= most_m2 + GLANCE * self.share_m2()
                && forecast.change(station, new, most_m2) > most_m2
            {
                forecast.undo();
            }
        }
    }

    /// Takes away the cheapest of `stations` that win under `worth_m2`, until there is no floor to spare.
    fn thin(
        &self,
        forecast: &mut Forecast,
        stations: Vec<usize>,
        worth_m2: f64,
        mut spare_m2: f64,
    ) {
        let most = forecast.spots().len().div_ceil(10);
        for (price_m2, station) in cheapest(forecast, stations, most) {
            // It may have become dearer, because a neighbour has gone.
            let cost_m2 = toggle(forecast, station);
            if cost_m2 > spare_m2.min(worth_m2) || cost_m2 > 1.2 * price_m2.max(0.0) + 1.0 {
                forecast.undo();
            } else {
                spare_m2 -= cost_m2.max(0.0);
            }
        }
    }

    /// Tries new stations near the worst floor, and keeps those that win `worth_m2`. While the draft
    /// loses `over_m2` too much, less will do.
    fn thickened(&mut self, last: Forecast, worth_m2: f64, mut over_m2: f64) -> Forecast {
        let thin_m2 = THIN * self.share_m2();
        let tiles = zip(&*self.samples[0].1, last.costs()).map(|(it, &m2)| (it.middle, m2.into()));
        let cells = last.thin_cells().map(|(at, thin)| (at, thin * thin_m2));
        let costs: Vec<(Coord, f64)> = tiles.chain(cells).collect();
        let weights = costs.iter().map(|it| it.1 * it.1);
        let Ok(by_cost) = WeightedIndex::new(weights) else {
            return last;
        };
        let (range_m, reach_m) = (self.setting.design.range_m, self.setting.design.reach_m);
        let (count, mut spots) = (self.spots.len(), self.spots.clone());
        for nth in 0..(count / 2).max(40) {
            let poor = costs[self.rng.sample(&by_cost)].0;
            let mut near = |radius_m| self.terrain.footing(poor + offset(radius_m, &mut self.rng));
            let new = if nth % 4 == 0 {
                let at = near(0.6 * range_m);
                self.listener(at)
            } else {
                Spot::new(near(0.85 * reach_m), None)
            };
            spots.push(new.toggled());
        }
        let candidates = Vec::from_iter(count..spots.len());
        let mut forecast = self.wary_forecast(spots);
        let most = count.div_ceil(10).max(4);
        for (price_m2, station) in cheapest(&mut forecast, candidates, most) {
            let gain_m2 = -toggle(&mut forecast, station);
            let worth_m2 = if over_m2 > 0.0 {
                self.share_m2()
            } else {
                worth_m2
            };
            if gain_m2 < worth_m2 || gain_m2 < -0.8 * price_m2 {
                forecast.undo();
            } else {
                over_m2 -= gain_m2;
            }
        }
        forecast
    }
}

/// Takes a station away, or puts it up, and returns the cost.
fn toggle(forecast: &mut Forecast, station: usize) -> f64 {
    forecast.change(station, forecast.spots()[station].toggled(), f64::INFINITY)
}

/// The `most` of `stations` that cost least to toggle alone, with those costs.
fn cheapest(forecast: &mut Forecast, stations: Vec<usize>, most: usize) -> Vec<(f64, usize)> {
    let mut prices = Vec::from_iter(stations.into_iter().map(|station| {
        let price_m2 = toggle(forecast, station);
        forecast.undo();
        (price_m2, station)
    }));
    prices.sort_by(|a, b| a.0.total_cmp(&b.0));
    prices.truncate(most);
    prices
}

fn tiled(mut samples: Vec<Sample>) -> (Vec<Sample>, Rc<[Tile]>) {
    (samples.clone(), tiles(&mut samples).into())
}
