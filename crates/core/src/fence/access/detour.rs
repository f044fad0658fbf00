//! How news passes a stretch of listeners that are down, as after a flood.
//!
//! Often one guard alone reaches both shores, and it needs a quarter of all slots. So the stations round
//! the gap leave the waves, and each works out the same new turns for all of them, from the same list
//! of who is down. That list comes from fixed stations alone.
//!
//! A detour has few speakers, so it bears less than the waves do. It is taken only where they are too slow.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::fence::Index;
use crate::fence::timetable::CYCLE;
use crate::fence::timetable::Layout;

/// In rovers' ranges. Listeners that are down so near each other are one gap.
const ADJOINING: f64 = 1.3;

/// In reaches. The waves step over a narrower gap.
const NARROWEST: f64 = 0.5;

/// In reaches. A row of listeners so near a gap carries the waves past it.
const FLANK: f64 = 1.0;

/// In reaches. Stations so near a gap take part in its detour.
const SHORE: f64 = 1.6;

/// In reaches: from a speaker of the detour to another in its slot, and to one of the waves. Nearer ones
/// would often do outward, but the same turns played backward must carry rows inward.
const APART: [f64; 2] = [1.5, 1.4];

/// The share of their range over which a listener's first turns are sure to hand its rows on.
const FIRST_TURNS: f64 = 0.9;

/// One that has no speaker so near gets a slot of its own in every so many. Those within two reaches give that up.
const SLOTS_A_HANDOVER: usize = 16;

/// The turns of `station` in a cycle, if it is near a gap that the waves do not pass at the `least_pace`.
pub(super) fn detour(
    layout: &Layout,
    station: Index,
    root: Option<Index>,
    down: &[Index],
    least_pace: usize,
) -> Option<u64> {
    let shore_m = SHORE * layout.fence().design.reach_m;
    let gap = widest_gap(layout, station, down)?;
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
    let root = root.filter(|it| all.contains(it));
    let is_source = |it: Index| match root {
        Some(root) => it == root || !is_ashore(&it) && layout.links(root).contains(&it),
        None => layout.rank(it) <= layout.rank(all[0]),
    };
    let node = |(&it, links)| Node {
        links,
        station: it,
        turns: layout.turns(it),
        is_listener: layout.colour(it).is_some(),
        hears_root: root.is_some_and(|root| layout.links(root).contains(&it)),
        pieces: u32::MAX * u32::from(is_source(it)),
    };
    let mut nodes = Vec::from_iter(all.iter().zip(links).map(node));
    if pace_of_waves(layout, &nodes, ashore, [down, &gap], root.unwrap_or(all[0])) >= least_pace {
        return None;
    }
    for cycle in 0..2 {
        flow(layout, &mut nodes, ashore, cycle > 0);
    }
    (0..ashore).fold(0, |taken, it| {
        taken | give_turns(layout, &mut nodes, ashore, it, taken)
    });
    Some(nodes[own].turns)
}

/// The pieces that two cycles bring to each listener of the first `ashore` nodes, if the nearest takes the turns
/// of each that is `down`, as it does with no detour.
fn pace_of_waves(
    layout: &Layout,
    nodes: &[Node],
    ashore: usize,
    [down, gap]: [&[Index]; 2],
    launcher: Index,
) -> usize {
    let mut turns = Vec::from_iter(nodes.iter().map(|it| it.turns));
    for &gone in down {
        let is_near =
            |&it: &usize| layout.apart_m(gone, nodes[it].station) < layout.fence().design.reach_m;
        let claim = |&it: &usize| {
            (
                layout.unlikeness_m(gone, nodes[it].station) as u64,
                nodes[it].station,
            )
        };
        if let Some(heir) = (0..ashore).filter(is_near).min_by_key(claim) {
            turns[heir] |= layout.turns(gone);
        }
    }
    // The launch has brought every piece to those that hear the `launcher`. But the proposer may be an acceptor
    // further back, so none beyond the `gap` counts.
    let is_launched = |it: &Node| {
        let ends = [launcher, it.station];
        let apart_m = layout.apart_m(launcher, it.station);
        let is_between = |&gone: &Index| ends.iter().all(|&it| layout.apart_m(gone, it) < apart_m);
        layout.links(launcher).contains(&it.station) && !gap.iter().any(is_between)
    };
    let mut pieces = Vec::from_iter(
        nodes
            .iter()
            .map(|it| it.pieces.max(u32::MAX * u32::from(is_launched(it)))),
    );
    for slot in 0..2 * CYCLE {
        let mut gains = vec![None; nodes.len()];
        for speaker in (0..nodes.len()).filter(|&it| turns[it] >> (slot % CYCLE) & 1 == 1) {
            for &it in nodes[speaker].links.iter().chain([&speaker]) {
                gains[it] = Some(gains[it].is_none() && pieces[speaker] > pieces[it]);
            }
        }
        (pieces.iter_mut().zip(gains))
            .for_each(|(held, gain)| *held += u32::from(gain == Some(true)));
    }
    let listeners = (0..ashore).filter(|&it| nodes[it].is_listener);
    listeners.map(|it| pieces[it]).min().unwrap_or(u32::MAX) as usize
}

/// The flow gives no turn to a listener that passes nothing outward, but its rows must still go in. If no speaker
/// hears its first turns, it takes slots that are not `taken` by its like from the first `free` nodes. Returns them.
fn give_turns(layout: &Layout, nodes: &mut [Node], free: usize, nth: usize, taken: u64) -> u64 {
    let (fence, station) = (layout.fence(), nodes[nth].station);
    let (path_m, reach_m) = (
        |it: &Node| fence.path_m(it.station, station),
        fence.design.reach_m,
    );
    let first_m = FIRST_TURNS * (fence.design.ladder()).range_m(layout.first_turns_step(station));
    let takes_rows = |it: &Node| it.turns.count_ones() > 3 && path_m(it) < first_m;
    if !nodes[nth].is_listener || nodes.iter().any(takes_rows) {
        return 0;
    }
    let nearest_m = |nodes: &[Node], bit: u64| {
        let speakers = nodes.iter().filter(|it| it.turns & bit != 0);
        speakers
            .map(|it| path_m(it) as u64)
            .min()
            .unwrap_or(u64::MAX)
    };
    // The waves beyond the shore cannot give way, so they count first.
    let quiet = |&bit: &u64| {
        let waves_m = nearest_m(&nodes[free..], bit).min((2.0 * reach_m) as u64);
        (taken & bit == 0, waves_m, nearest_m(&nodes[..free], bit))
    };
    let quietest = |first: usize| {
        (first..first + SLOTS_A_HANDOVER)
            .map(|slot| 1 << slot)
            .max_by_key(quiet)
    };
    let turns: u64 = (0..CYCLE)
        .step_by(SLOTS_A_HANDOVER)
        .filter_map(quietest)
        .sum();
    for other in &mut nodes[..free] {
        if layout.apart_m(other.station, station) < 2.0 * reach_m {
            other.turns &= !turns;
        }
    }
    nodes[nth].turns |= turns;
    turns
}

struct Node {
    station: Index,
    links: Vec<usize>,
    turns: u64,
    is_listener: bool,
    hears_root: bool,
    /// How much it holds of an endless message from the centre.
    pieces: u32,
}

/// Plays one cycle, and chooses the turns of the first `free` nodes so that the oldest piece moves first.
/// Once `is_settled`, a guard that passed nothing on is no longer waited for.
fn flow(layout: &Layout, nodes: &mut [Node], free: usize, is_settled: bool) {
    let matters =
        |(nth, it): (usize, &Node)| it.is_listener || nth < free && (!is_settled || it.turns != 0);
    let matters = Vec::from_iter(nodes.iter().enumerate().map(matters));
    nodes[..free].iter_mut().for_each(|it| it.turns = 0);
    for bit in (0..CYCLE).map(|slot| 1 << slot) {
        let mut speakers =
            Vec::from_iter((free..nodes.len()).filter(|&it| nodes[it].turns & bit != 0));
        // For each that is reached, whether it gains a piece.
        let mut gains = vec![None; nodes.len()];
        let mut keen = Vec::from_iter(0..free);
        loop {
            for speaker in speakers.drain(..) {
                let least_m = APART[usize::from(speaker >= free)] * layout.fence().design.reach_m;
                keen.retain(|&it| {
                    // Played backward, two of the root's neighbours would deafen it, however far apart they are.
                    layout.apart_m(nodes[it].station, nodes[speaker].station) >= least_m
                        && !(nodes[it].hears_root && nodes[speaker].hears_root)
                });
                for &it in nodes[speaker].links.iter().chain([&speaker]) {
                    gains[it] =
                        Some(gains[it].is_none() && nodes[speaker].pieces > nodes[it].pieces);
                }
            }
            let worth = |speaker: usize| -> i128 {
                let change = |&it: &usize| {
                    let is_behind = nodes[speaker].pieces > nodes[it].pieces;
                    let change = gains[it].map_or(is_behind.into(), |it| -i128::from(it));
                    (change * i128::from(matters[it]))
                        << (2 * 56_u32.saturating_sub(nodes[it].pieces))
                };
                (nodes[speaker].links.iter().chain([&speaker]))
                    .map(change)
                    .sum()
            };
            let Some((1.., best)) = keen.iter().map(|&it| (worth(it), it)).max() else {
                break;
            };
            nodes[best].turns |= bit;
            speakers.push(best);
        }
        for (node, gain) in nodes.iter_mut().zip(gains) {
            node.pieces += u32::from(gain == Some(true));
        }
    }
}

/// Of the gaps on whose shores `station` stands.
pub(super) fn widest_gap(layout: &Layout, station: Index, down: &[Index]) -> Option<Vec<Index>> {
    let design = layout.fence().design;
    let near_m = SHORE * design.reach_m;
    let mut left = Vec::from_iter(
        down.iter()
            .copied()
            .filter(|&it| layout.colour(it).is_some()),
    );
    let (mut widest, mut widest_m) = (None, NARROWEST * design.reach_m);
    while let Some(gap) = take_row(layout, &mut left) {
        let from = |&at: &Index| gap.iter().map(move |&it| layout.apart_m(it, at));
        let across_m = gap.iter().flat_map(from).fold(0.0, f64::max);
        let is_near = gap.iter().any(|&it| layout.apart_m(it, station) < near_m);
        if across_m > widest_m && is_near && !is_flanked(layout, &gap, across_m, down) {
            (widest, widest_m) = (Some(gap), across_m);
        }
    }
    widest
}

/// Whether one unbroken row of listeners passes all of a `gap`, as a floor does the relays of one beside it
/// that are still in their crates. The waves go along that row, and a detour would only break them.
fn is_flanked(layout: &Layout, gap: &[Index], across_m: f64, down: &[Index]) -> bool {
    let design = layout.fence().design;
    // A shore is further than that from the gap's other end.
    let near_m = across_m.min(FLANK * design.reach_m);
    let is_near = |it: Index, at: Index| layout.apart_m(it, at) < near_m;
    let listeners = (0..layout.shape().colours).flat_map(|it| layout.open(it));
    let up = listeners.copied().filter(|it| !down.contains(it));
    let mut left = Vec::from_iter(up.filter(|&it| gap.iter().any(|&at| is_near(it, at))));
    let rows = Vec::from_iter(core::iter::from_fn(|| take_row(layout, &mut left)));
    let adjoins = |it, at| layout.apart_m(it, at) < ADJOINING * design.range_m;
    let is_shore = |row: &&Vec<Index>| gap.iter().any(|&at| row.iter().any(|&it| adjoins(it, at)));
    // On a bend one shore of a flood may curl round it, and still not lead to the other.
    let has_two_shores = rows.iter().filter(is_shore).count() > 1;
    let mut flanks = rows.iter().filter(|row| !(has_two_shores && is_shore(row)));
    flanks.any(|row| gap.iter().all(|&at| row.iter().any(|&it| is_near(it, at))))
}

/// Takes one of the listeners that are `left`, and all that adjoin it.
pub(super) fn take_row(layout: &Layout, left: &mut Vec<Index>) -> Option<Vec<Index>> {
    let (mut row, mut nth) = (vec![left.pop()?], 0);
    let adjoining_m = ADJOINING * layout.fence().design.range_m;
    while let Some(&at) = row.get(nth) {
        row.extend(left.extract_if(.., |it| layout.apart_m(*it, at) < adjoining_m));
        nth += 1;
    }
    Some(row)
}

#[test]
fn a_shore_that_curls_round_a_gap_flanks_it_only_if_there_is_no_other() {
    use crate::fence::{Design, Fence, Station};

    let gap = (1..8).map(|it| (150 * it, 0));
    let bend = (0..5).map(|it| (0, 150 * it));
    let places = gap.chain(bend).chain((1..5).map(|it| (150 * it, 600)));
    for other_shore in [None, Some((1_200, 0))] {
        let station = |(id, (x, y)): (u16, (i32, i32))| {
            let (x_m, y_m) = (x.into(), y.into());
            Station::new(id, crate::Place { x_m, y_m }, Some(id as u8))
        };
        let stations = (0..).zip(places.clone().chain(other_shore)).map(station);
        let layout = Layout::new(Fence::new(Design::default(), stations.collect()), 1);
        let gap = Vec::from_iter(0..7);
        assert_eq!(
            is_flanked(&layout, &gap, 900.0, &gap),
            other_shore.is_none()
        );
    }
}
