//! Adds up the powers that arrive in a slot, and finds the frames that stand out.

use std::ops::Range;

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
    senders: Vec<Sender<'a>>,
    /// Room for those that count in one slot.
    counted: Vec<usize>,
    /// By rank.
    totals: Vec<f32>,
}

struct Sender<'a> {
    plan: &'a Plan,
    word: u64,
    /// The first rank that it reaches, and its strength at each from there on.
    first: usize,
    band: &'a [f32],
}

impl<'a> Sum<'a> {
    /// None unless powers add.
    pub fn new(reach: &'a Reach, plans: &'a [Option<&'a Plan>]) -> Option<Self> {
        let strengths = reach.strengths.as_ref()?;
        Some(Sum {
            totals: vec![0.0; strengths.ranks.len()],
            senders: Vec::new(),
            counted: vec![0; plans.len()],
            offset: None,
            strengths,
            reach,
            plans,
        })
    }

    /// Adds up what arrives at the `ranks` in a slot.
    fn turn_to(&mut self, offset: usize, ranks: Range<usize>) {
        if self.offset.replace(offset).map(|it| it / 64) != Some(offset / 64) {
            self.senders.clear();
            for (&plan, &(first, ref band)) in self.plans.iter().zip(&self.strengths.bands) {
                if let Some(plan) = plan
                    && let Some(&word @ 1..) = plan.transmit.get(offset / 64)
                {
                    self.senders.push(Sender {
                        plan,
                        word,
                        first,
                        band,
                    });
                }
            }
        }
        // Who transmits is a toss of a coin, so this takes no branch.
        let mut count = 0;
        for (nth, it) in self.senders.iter().enumerate() {
            let reaches = (it.first < ranks.end) & (ranks.start < it.first + it.band.len());
            self.counted[count] = nth;
            count += usize::from(reaches & (it.word >> (offset % 64) & 1 == 1));
        }
        self.totals[ranks.clone()].fill(0.0);
        for it in self.counted[..count].iter().map(|&it| &self.senders[it]) {
            let from = it.first.max(ranks.start);
            let power = self.strengths.radio.power(range(it.plan, offset));
            let band = &it.band[from - it.first..];
            add(&mut self.totals[from..ranks.end], power, band);
        }
    }

    /// The ranks that hold all who may decode a speaker.
    fn audience(&self, speaker: usize) -> Range<usize> {
        let (stations, posts) = self.strengths.ranks.split_at(self.plans.len());
        let (mut start, mut end) = (usize::MAX, 0);
        for (hops, ranks) in [(&self.reach.hearers, stations), (&self.reach.posts, posts)] {
            for rank in hops[speaker].iter().map(|it| ranks[usize::from(it.end)]) {
                (start, end) = (start.min(rank), end.max(rank + 1));
            }
        }
        start.min(end)..end
    }

    /// Makes `chosen` the stations and then the posts that decode a frame, and counts the stations.
    /// A station whose link `loses` the frame is left out.
    pub fn receivers(
        &mut self,
        (offset, speaker): (usize, usize),
        is_last_in_slot: bool,
        loses: impl Fn(StationId) -> bool,
        chosen: &mut Vec<u16>,
    ) -> usize {
        if self.offset != Some(offset) {
            match is_last_in_slot {
                true => self.turn_to(offset, self.audience(speaker)),
                false => self.turn_to(offset, 0..self.totals.len()),
            }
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
