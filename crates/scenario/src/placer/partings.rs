//! The odds that a disaster parts a draft's network, kept up to date as single stations change.
//!
//! A fence that only serves its floor has so few guards that a flood often leaves none in reach of
//! both sides.

use std::rc::Rc;

use geo::Coord;

use super::Disaster;
use super::draft::{Setting, Spot};
use super::terrain::{Terrain, apart_m, inverted, within};

/// A way round a disaster is looked for this far beyond its edge, as a share of the reach.
const DETOUR: f64 = 0.8;
/// The listeners this far beyond its edge must stay joined, in rovers' ranges.
const SHORE: f64 = 2.0;
/// Pairs that fail together are not weighed, so a lone hinge counts as down at least so often.
const LEAST_DOWN: f64 = 0.1;

#[derive(Clone, Copy)]
struct Node {
    spot: Spot,
    /// The nearest place of the floor.
    foot: Coord,
}

pub(super) struct Partings {
    terrain: Rc<Terrain>,
    setting: Setting,
    nodes: Vec<Node>,
    sites: Vec<(Disaster, Coord)>,
    /// The stations near each site, and the reverse.
    near: Vec<Vec<usize>>,
    sites_of: Vec<Vec<usize>>,
    chances: Vec<f64>,
    /// What the last change overwrote.
    undo: Option<(usize, Node, Vec<f64>)>,
}

impl Partings {
    pub(super) fn new(
        terrain: Rc<Terrain>,
        setting: Setting,
        spots: &[Spot],
        sites: Vec<(Disaster, Coord)>,
    ) -> Self {
        let widest_m = sites.iter().map(|it| it.0.radius_m()).fold(0.0, f64::max);
        let places = spots.iter().map(|it| it.at).enumerate();
        let radius_m = widest_m + DETOUR * setting.design.reach_m;
        let near = within(sites.iter().map(|it| it.1), places, radius_m);
        let sites_of = inverted(&near, spots.len());
        let node = |&spot: &Spot| Node {
            spot,
            foot: terrain.foot(spot.at),
        };
        let mut it = Partings {
            nodes: Vec::from_iter(spots.iter().filter(|_| !sites.is_empty()).map(node)),
            terrain,
            setting,
            sites,
            near,
            sites_of,
            chances: Vec::new(),
            undo: None,
        };
        it.chances = (0..it.sites.len()).map(|site| it.chance(site)).collect();
        it
    }

    /// Returns the change in the sum of all sites' chances. A listener's moves are too short to count.
    /// If it cannot come under `most`, nothing is changed and it is infinite.
    pub(super) fn change(&mut self, station: usize, spot: Spot, most: f64) -> f64 {
        self.undo = None;
        if self.sites.is_empty()
            || spot.colour.is_some() && spot.stands == self.nodes[station].spot.stands
        {
            return 0.0;
        }
        let chances = self.sites_of[station].iter().map(|&it| self.chances[it]);
        if most < -chances.sum::<f64>() {
            return f64::INFINITY;
        }
        let foot = self.terrain.foot(spot.at);
        let old = std::mem::replace(&mut self.nodes[station], Node { spot, foot });
        let (mut before, mut change) = (Vec::new(), 0.0);
        for &site in &self.sites_of[station] {
            let chance = self.chance(site);
            before.push(self.chances[site]);
            change += chance - std::mem::replace(&mut self.chances[site], chance);
        }
        self.undo = Some((station, old, before));
        change
    }

    pub(super) fn undo(&mut self) {
        if let Some((station, node, chances)) = self.undo.take() {
            self.nodes[station] = node;
            (self.sites_of[station].iter().zip(chances))
                .for_each(|(&site, it)| self.chances[site] = it);
        }
    }

    /// It is 1 if the disaster alone parts the listeners round it, and else the chance that a
    /// station on which they hang is down.
    fn chance(&self, site: usize) -> f64 {
        let (disaster, middle) = self.sites[site];
        let design = &self.setting.design;
        let near = self.near[site].iter().map(|&it| &self.nodes[it]);
        let spared =
            near.filter(|it| it.spot.stands && !disaster.strikes(middle, it.spot.at, it.foot));
        let spared = Vec::from_iter(spared.map(|it| &it.spot));
        if spared.len() > 64 {
            return 0.0;
        }
        let (mut links, mut shore) = ([0_u64; 64], 0_u64);
        let link_m = design.reach_m - 2.0 * super::TOLERANCE * design.range_m;
        for (a, it) in spared.iter().enumerate() {
            let is_near = apart_m(it.at, middle) < disaster.radius_m() + SHORE * design.range_m;
            shore |= u64::from(is_near && it.colour.is_some()) << a;
            for (b, other) in spared[..a].iter().enumerate() {
                let gap = it.at - other.at;
                let is_link = u64::from(gap.x * gap.x + gap.y * gap.y < link_m * link_m);
                links[a] |= is_link << b;
                links[b] |= is_link << a;
            }
        }
        // The stations that passed the search on, if it reached all of the shore. No other is a hinge.
        let ways_without = |gone: u64| {
            let shore = shore & !gone;
            let (mut reached, mut done, mut ways) = (shore & shore.wrapping_neg(), gone, 0_u64);
            while shore & !reached != 0 && reached & !done != 0 {
                let next = (reached & !done).ilog2();
                ways |= u64::from(links[next as usize] & !reached != 0) << next;
                reached |= links[next as usize];
                done |= 1 << next;
            }
            (shore & !reached == 0).then_some(ways)
        };
        ways_without(0).map_or(1.0, |ways| {
            let is_alone = |it: &usize| !self.setting.in_pairs || spared[*it].colour.is_some();
            let is_hinge = |it: &usize| ways >> it & 1 != 0 && ways_without(1 << it).is_none();
            (0..spared.len()).filter(is_alone).filter(is_hinge).count() as f64
                * self.setting.down_share.max(LEAST_DOWN)
        })
    }
}
