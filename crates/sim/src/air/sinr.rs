//! Adds up the powers that arrive in a slot, and finds the frames that stand out.

use quiet_mesh_core::{FULL_RANGE, Plan, StationId};
use quiet_mesh_scenario::Channel;

use super::reach::{Hop, Reach};
use super::strengths::Strengths;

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
