//! Adds up the powers that arrive in a slot, and finds the frames that stand out.

use quiet_mesh_core::{FULL_RANGE, Place, Plan, StationId};
use quiet_mesh_scenario::{Channel, Impairments, Mesh};

use super::reach::{Hop, Reach, cut};

/// Each station's strength at each receiver: the stations, and then the posts.
///
/// Receivers are ranked along the ground, so that those of one sender lie together, and adding it
/// to a slot is one pass of vector arithmetic.
#[derive(Clone, Debug)]
pub(crate) struct Strengths {
    ranks: Vec<usize>,
    /// By station: the first rank that it reaches, and its strength at each from there on.
    bands: Vec<(usize, Vec<f32>)>,
    radio: Impairments,
}

impl Strengths {
    pub fn of(mesh: &Mesh, cuts: &[Vec<StationId>]) -> Self {
        let ranks = ranks(&[&mesh.stations[..], &mesh.posts].concat());
        let mut rows = Vec::from_iter(cut(mesh.arrivals(), cuts).into_iter().map(|row| {
            Vec::from_iter((row.iter()).map(|it| (ranks[usize::from(it.station)], it.strength())))
        }));
        for (paths, &rank) in mesh.post_arrivals().iter().zip(&ranks[rows.len()..]) {
            (paths.iter()).for_each(|it| rows[usize::from(it.station)].push((rank, it.strength())));
        }
        let band = |row: Vec<(usize, f32)>| {
            let ranks = row.iter().map(|it| it.0);
            let first = ranks.clone().min().unwrap_or(0);
            let mut band = vec![0.0; ranks.max().map_or(0, |last| last + 1 - first)];
            row.iter().for_each(|it| band[it.0 - first] = it.1);
            (first, band)
        };
        Strengths {
            bands: rows.into_iter().map(band).collect(),
            radio: mesh.impairments,
            ranks,
        }
    }

    /// That of a station's full power at a receiver.
    pub fn at(&self, station: usize, receiver: usize) -> f32 {
        let (first, band) = &self.bands[station];
        *(band.get(self.ranks[receiver].wrapping_sub(*first))).unwrap_or(&0.0)
    }
}

fn ranks(places: &[Place]) -> Vec<usize> {
    let mut order = Vec::from_iter(0..places.len());
    // The place that is furthest from any other is at an end of the ground.
    for _ in 0..2 {
        let end = order.last().map_or(Place::default(), |&it| places[it]);
        order.sort_by_cached_key(|&it| places[it].distance(end).to_bits());
    }
    let mut ranks = vec![0; places.len()];
    (0..).zip(order).for_each(|(rank, it)| ranks[it] = rank);
    ranks
}

/// One slot of a block at a time.
pub(super) struct Sum<'a> {
    reach: &'a Reach,
    strengths: &'a Strengths,
    plans: &'a [Option<&'a Plan>],
    offset: Option<usize>,
    /// The stations that are on the air in the slot's word.
    senders: Vec<(usize, &'a Plan)>,
    /// By rank.
    totals: Vec<f32>,
}

impl<'a> Sum<'a> {
    /// None unless powers add.
    pub fn new(reach: &'a Reach, plans: &'a [Option<&'a Plan>]) -> Option<Self> {
        let strengths = reach.strengths.as_ref()?;
        Some(Sum {
            totals: vec![0.0; strengths.ranks.len()],
            senders: Vec::new(),
            offset: None,
            strengths,
            reach,
            plans,
        })
    }

    fn turn_to(&mut self, offset: usize) {
        if self.offset.replace(offset).map(|it| it / 64) != Some(offset / 64) {
            let plans = (0..)
                .zip(self.plans)
                .filter_map(|it| Some((it.0, (*it.1)?)));
            let sends = |plan: &Plan| plan.transmit.get(offset / 64).is_some_and(|&it| it != 0);
            self.senders = plans.filter(|it| sends(it.1)).collect();
        }
        self.totals.fill(0.0);
        for &(id, plan) in self.senders.iter().filter(|it| bit(&it.1.transmit, offset)) {
            let (first, band) = &self.strengths.bands[id];
            let power = self.strengths.radio.power(range(plan, offset));
            add(&mut self.totals[*first..], power, band);
        }
    }

    /// Makes `chosen` the stations and then the posts that decode a frame, and counts the stations.
    /// A station whose link `loses` the frame is left out.
    pub fn receivers(
        &mut self,
        (offset, speaker): (usize, usize),
        loses: impl Fn(StationId) -> bool,
        chosen: &mut Vec<u16>,
    ) -> usize {
        if self.offset != Some(offset) {
            self.turn_to(offset);
        }
        let range = self.plans[speaker].map_or(0, |it| range(it, offset));
        let power = self.strengths.radio.power(range);
        let decodes = |receiver: usize, gain: f32| {
            let total = self.totals[self.strengths.ranks[receiver]];
            let strength = power * self.strengths.at(speaker, receiver);
            Channel::decodes(gain * strength, gain * total)
        };
        let in_range =
            |hops: &'a [Hop]| hops.iter().filter(|it| it.needs <= range).map(|it| it.end);
        chosen.clear();
        chosen.extend(in_range(&self.reach.hearers[speaker]).filter(|&id| {
            let plan = self.plans[usize::from(id)];
            let plan = plan.filter(|it| bit(&it.listen, offset) && !bit(&it.transmit, offset));
            plan.is_some_and(|plan| match bit(&plan.muffled, offset) {
                true => decodes(id.into(), Channel::gain(plan.hearing)),
                false => decodes(id.into(), 1.0),
            }) && !loses(id)
        }));
        let (listeners, posts) = (chosen.len(), in_range(&self.reach.posts[speaker]));
        chosen.extend(posts.filter(|&it| decodes(self.plans.len() + usize::from(it), 1.0)));
        listeners
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add(totals: &mut [f32], power: f32, strengths: &[f32]) {
    for (total, strength) in totals.iter_mut().zip(strengths) {
        *total += power * strength;
    }
}

fn range(plan: &Plan, offset: usize) -> u16 {
    *plan.ranges.get(offset).unwrap_or(&FULL_RANGE)
}

fn bit(mask: &[u64], offset: usize) -> bool {
    (mask.get(offset / 64)).is_some_and(|it| it >> (offset % 64) & 1 == 1)
}
