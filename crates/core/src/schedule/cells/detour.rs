//! How news passes a stretch of listeners that are down, as after a flood.
//!
//! Often one guard alone reaches both shores, and it needs a quarter of all slots. So the stations round
//! the gap leave the waves, and each works out the same new turns for all of them, from the same list
//! of who is down. That list comes from fixed stations alone.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use super::Layout;
use crate::fence::Index;
use crate::fleet::cells::CYCLE;

/// In rovers' ranges. Listeners that are down so near each other are one gap.
const ADJOINING: f64 = 1.3;

/// In reaches. The waves step over a narrower gap.
const NARROWEST: f64 = 0.5;

/// In reaches. Stations so near a gap take part in its detour.
const SHORE: f64 = 1.2;

/// The turns of `station` in a cycle, if it is near a gap.
pub(super) fn detour(layout: &Layout, station: Index, down: &[Index]) -> Option<u64> {
    let shore_m = SHORE * layout.fence().design.reach_m;
    let gap = widest_gap(layout, station, down, shore_m)?;
    let is_up = |it: &Index| !down.contains(it);
    let is_ashore = |&it: &Index| gap.iter().any(|&at| layout.apart_m(it, at) < shore_m);
    let stations = 0..layout.shape().stations as Index;
    let mut all = Vec::from_iter(stations.filter(is_up).filter(is_ashore));
    all.sort_by_key(|&it| layout.rank(it));
    let (own, ashore) = (all.iter().position(|&it| it == station)?, all.len());

    // Their neighbours keep to the waves. Not all know which of those are down, so none counts as down.
    let mut numbers = BTreeMap::from_iter(all.iter().copied().zip(0..));
    for nth in 0..ashore {
        for &other in layout.links(all[nth]).iter().filter(|it| !is_ashore(it)) {
            numbers.entry(other).or_insert_with(|| {
                all.push(other);
                all.len() - 1
            });
        }
    }
    let links = |&it: &Index| {
        let others = layout.links(it).iter();
        Vec::from_iter(others.filter_map(|it| numbers.get(it).copied()))
    };
    let links = Vec::from_iter(all.iter().map(links));
    let waves = Vec::from_iter(all.iter().map(|&it| layout.turns(it)));
    let source = (0..all.len()).min_by_key(|&it| layout.rank(all[it]))?;
    let is_source = |it: usize| it == source || layout.rank(all[it]) < layout.rank(all[0]);
    Some(flow(&links, ashore, &waves, is_source)[own])
}

/// Plays endless pieces outward from the sources. In each slot the first `free` stations are matched to
/// the neighbours that they are furthest ahead of, and the others keep their `turns`. Returns those of
/// the second cycle, when the flow has settled.
fn flow(
    links: &[Vec<usize>],
    free: usize,
    turns: &[u64],
    is_source: impl Fn(usize) -> bool,
) -> Vec<u64> {
    let count = links.len();
    let mut pieces = vec![0_i32; count];
    let mut new = vec![0_u64; free];
    for slot in 0..2 * CYCLE {
        let bit = 1 << (slot % CYCLE);
        (0..count)
            .filter(|&it| is_source(it))
            .for_each(|it| pieces[it] = 1 + slot as i32 / 3);
        let mut speakers = Vec::from_iter((free..count).filter(|&it| turns[it] & bit != 0));
        // What each station gains in this slot, and whether anything reaches it.
        let (mut gains, mut is_reached) = (vec![0; count], vec![false; count]);
        loop {
            for speaker in speakers.drain(..) {
                for &it in links[speaker].iter().chain([&speaker]) {
                    gains[it] = (pieces[speaker] - pieces[it]).max(0) * i32::from(!is_reached[it]);
                    is_reached[it] = true;
                }
            }
            let worth = |speaker: usize| -> i32 {
                let gain = |&it: &usize| match is_reached[it] {
                    true => -gains[it].pow(POWER),
                    false => (pieces[speaker] - pieces[it]).max(0).pow(POWER),
                };
                links[speaker].iter().chain([&speaker]).map(gain).sum()
            };
            let keen = (0..free).map(|it| (worth(it), Reverse(new[it].count_ones()), it));
            let Some((1.., _, best)) = keen.max() else {
                break;
            };
            new[best] |= bit * u64::from(slot >= CYCLE);
            speakers.push(best);
        }
        (pieces.iter_mut().zip(gains)).for_each(|(it, gain)| *it += gain.min(1));
    }
    new
}
const POWER: u32 = 2;

/// Of the gaps that are within `near_m` of `station`.
fn widest_gap(layout: &Layout, station: Index, down: &[Index], near_m: f64) -> Option<Vec<Index>> {
    let design = layout.fence().design;
    let mut left = Vec::from_iter(
        down.iter()
            .copied()
            .filter(|&it| layout.colour(it).is_some()),
    );
    let (mut widest, mut widest_m) = (None, NARROWEST * design.reach_m);
    while let Some(first) = left.pop() {
        let (mut gap, mut nth, mut across_m) = (vec![first], 0, 0.0_f64);
        while let Some(&at) = gap.get(nth) {
            let adjoins = |it: &mut Index| layout.apart_m(*it, at) < ADJOINING * design.range_m;
            gap.extend(left.extract_if(.., adjoins));
            across_m = (gap.iter().map(|&it| layout.apart_m(it, at))).fold(across_m, f64::max);
            nth += 1;
        }
        if across_m > widest_m && gap.iter().any(|&it| layout.apart_m(it, station) < near_m) {
            (widest, widest_m) = (Some(gap), across_m);
        }
    }
    widest
}
