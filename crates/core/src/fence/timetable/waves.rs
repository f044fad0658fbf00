//! The order in which fixed stations pass news along the fence.
//!
//! Speakers stand in **waves** that move one long hop outward in each slot. Every wave falls on other
//! stations than the one before it, so one that fails in mid-run costs little. Played
//! backward, the waves move inward. They follow from the fence alone.
//!
//! Each slot goes to the speakers that are worth most to their hearers, and a hearer counts the more the less
//! it has heard from that side. So the few behind a junction get their share. See `journal/quick-crossings.md`.

use alloc::collections::BinaryHeap;
use alloc::vec::Vec;

use crate::Place;
use crate::fence::Index;

/// The slots after which the waves repeat. A station's turns are the bits of one word.
pub(crate) const CYCLE: usize = u64::BITS as usize;

/// How many waves pass a place in a cycle. It is odd, so no two slots have the waves in one place.
const WAVES: u64 = 27;

/// The same for those that go through the centre. Their hops are shorter, which lets news go against them sooner.
const THROUGH_WAVES: u64 = 23;

/// A fence that the root mostly reaches measures a greater pace, but rovers hear only the waves.
pub(super) const BEST_PACE: usize = 2 * WAVES as usize;

/// Where the first wave starts moves the pace by a tenth, and a guard in the middle that stands far off the floor
/// can cost a third. So waves that are slower than this are tried again from a listener, so many reaches ahead.
const GOOD_PACE: usize = 43;
const OTHER_STARTS: [f64; 4] = [0.5, 1.0, 1.5, 2.0];

/// The pace is a mean over so many pairs of cycles. Behind a junction news waits, which one pair would take for slowness.
const PACED: usize = 3;

/// In slots a hop. Slower waves would be too few to carry a load, so on a slower radio news waits for a later one.
const SLOWEST: u64 = 4;

/// In reaches, from one wave to the next.
const WAVELENGTH: f64 = 2.0;

/// A hearer's worth falls by this share with each frame that it has had from the same side.
const SATIATION: f64 = 0.14;

/// Rows go inward uncoded, so a frame that is jammed there costs so many times as much.
const INWARD: f64 = 4.0;

/// The worth of a side from which a hearer needs nothing.
const IDLE: f64 = 0.02;

/// A speaker's worth falls by these powers of e: for each reach that it stands from a wave, for each turn that
/// it has had, for a guard, which reaches less far along the floor, and if it has not just heard the wave.
const OFF_THE_WAVE: f64 = 1.5;
const FAIRNESS: f64 = 0.2;
const OFF_THE_FLOOR: f64 = 0.5;
const UNHEARD: f64 = 0.5;

/// A station that falls behind so many turns a cycle comes ever sooner, since it may alone hold a blob.
const FEWEST_TURNS: f64 = 2.0;

/// In reaches. A longer link may be the only one across the neck of a bend, and could not carry a load.
const BROAD_LINK: f64 = 0.5;

/// In reaches. A longer link is not counted on.
const LINK: f64 = 0.9;

pub(super) struct Waves {
    /// Bit `i` is set if the station speaks in slot `i` of an outward cycle.
    pub turns: Vec<u64>,
    /// The same in waves that go from one end right through the centre, which the others hardly let a load cross.
    pub through_turns: Vec<u64>,
    /// How far each station is from the centre, along the fence.
    pub depths_m: Vec<f64>,
    /// The same from the middle, which need not be the centre. Slots are given out in this order, and rovers go by
    /// the counts that their class has stored. So it must never change for a fence.
    pub from_middle_m: Vec<f64>,
    /// The slots in which news goes from the centre to the furthest.
    pub crossing: usize,
    /// The pieces that two cycles bring to 99% of the listeners, with nothing lost.
    pub pace: usize,
}

impl Waves {
    /// A radio that needs `turnaround` slots to pass a frame on gets waves that much slower.
    pub fn new(
        fence: (&[Place], &[Vec<Index>]),
        is_guard: impl Fn(usize) -> bool,
        reach_m: f64,
        turnaround: u64,
    ) -> Waves {
        let waves = |start| Waves::with(start, fence, &is_guard, reach_m, turnaround);
        let better = |best: Waves, &start| match (best.pace < GOOD_PACE).then(|| waves(start)) {
            Some(other) if other.pace > best.pace => other,
            _ => best,
        };
        let first = waves(0.0);
        let (places, links) = fence;
        let listeners = (0..places.len()).filter(|&it| !is_guard(it));
        let end = listeners.max_by_key(|&it| first.depths_m[it].to_bits());
        let from_end_m = distances(
            places,
            [BROAD_LINK, LINK].map(|it| it * reach_m),
            end.unwrap_or(0),
        );
        let from_end = Vec::from_iter(from_end_m.iter().map(|it| it / reach_m));
        let (sides, moves) = (
            vec![false; places.len()],
            [0.0, hop(THROUGH_WAVES, turnaround)],
        );
        Waves {
            through_turns: give_turns(links, &from_end, &sides, &is_guard, moves),
            from_middle_m: first.from_middle_m.clone(),
            ..OTHER_STARTS.iter().fold(first, better)
        }
    }

    fn with(
        start: f64,
        (places, links): (&[Place], &[Vec<Index>]),
        is_guard: &impl Fn(usize) -> bool,
        reach_m: f64,
        turnaround: u64,
    ) -> Waves {
        let link_m = LINK * reach_m;
        let (middle, sides) = middle(places, link_m, |it| start > 0.0 && is_guard(it));
        let from_middle_m = distances(places, [link_m; 2], middle);
        // News starts and ends at the root, which is a listener. Between two floors there is none.
        let listeners = (0..places.len()).filter(|&it| !is_guard(it));
        let nearest = listeners.min_by_key(|&it| from_middle_m[it].to_bits());
        let (centre, sides) = match nearest.filter(|&it| from_middle_m[it] > link_m) {
            None => (middle, sides),
            Some(centre) => {
                let depths_m = distances(places, [link_m; 2], centre);
                let is_behind =
                    |(out, depth): (&f64, &f64)| *out > depth.max(from_middle_m[centre]);
                (
                    centre,
                    from_middle_m.iter().zip(&depths_m).map(is_behind).collect(),
                )
            }
        };
        let depths_m = distances(places, [BROAD_LINK * reach_m, link_m], centre);
        let (slowness, hop) = (turnaround.min(SLOWEST), hop(WAVES, turnaround));
        let depths = Vec::from_iter(depths_m.iter().map(|it| it / reach_m));
        let turns = give_turns(links, &depths, &sides, is_guard, [start, hop]);
        let hearers = |it: usize| links[it].iter().map(|&it| usize::from(it));
        let deepest_m = depths_m.iter().copied().fold(0.0, f64::max);
        let crossing = libm::ceil(deepest_m / reach_m / hop) as usize;

        // Each piece of an endless message is passed on in its order.
        let source = |&it: &f64| PACED * 2 * CYCLE * usize::from(it < LINK * reach_m);
        let mut pieces = Vec::from_iter(depths_m.iter().map(source));
        for slot in 0..crossing + PACED * 2 * CYCLE {
            let mut gains = vec![None; places.len()];
            for speaker in (0..places.len()).filter(|&it| turns[it] >> (slot % CYCLE) & 1 == 1) {
                for it in hearers(speaker) {
                    gains[it] = Some(gains[it].is_none() && pieces[speaker] > pieces[it]);
                }
            }
            (pieces.iter_mut().zip(gains))
                .for_each(|(held, gain)| *held += usize::from(gain == Some(true)));
        }
        let mut pieces = Vec::from_iter(
            (0..places.len())
                .filter(|&it| !is_guard(it))
                .map(|it| pieces[it]),
        );
        pieces.sort_unstable();
        Waves {
            turns,
            through_turns: Vec::new(),
            depths_m,
            from_middle_m,
            crossing: crossing * (2 * turnaround - slowness) as usize / slowness as usize,
            pace: pieces.get(pieces.len() / 100).map_or(0, |it| it / PACED),
        }
    }
}

/// The reaches that each of so many `waves` a cycle moves in a slot.
fn hop(waves: u64, turnaround: u64) -> f64 {
    WAVELENGTH * ((waves / turnaround.min(SLOWEST)) | 1) as f64 / CYCLE as f64
}

/// For stations so many reaches deep, and waves that have a `start` and move a `hop` of reaches in each slot.
fn give_turns(
    links: &[Vec<Index>],
    depths: &[f64],
    sides: &[bool],
    is_guard: impl Fn(usize) -> bool,
    [start, hop]: [f64; 2],
) -> Vec<u64> {
    let (all, hearers) = (0..links.len(), |it: usize| {
        links[it].iter().map(|&it| usize::from(it))
    });
    // From further in, or from further out on either side of the centre.
    let side = |speaker: usize, hearer: usize| {
        usize::from(depths[speaker] > depths[hearer]) << u8::from(sides[speaker])
    };
    let mut worths = vec![[IDLE; 3]; links.len()];
    for (it, worths) in worths.iter_mut().enumerate() {
        worths[0] += f64::from(depths[it] > 0.7);
        let feeders =
            hearers(it).filter(|&other| depths[other] > depths[it] + 0.6 && !is_guard(other));
        feeders.for_each(|other| worths[side(other, it)] = INWARD);
    }
    // For each station, how many speakers reach it, and the last of them.
    let (mut turns, mut heard) = (vec![0u64; links.len()], vec![(0, 0); links.len()]);
    for slot in 0..CYCLE {
        let fitness = |it: usize| {
            // The two sides' waves leave the centre by turns, or each would crowd out the other's.
            let front = start + slot as f64 * hop + f64::from(sides[it]) * WAVELENGTH / 2.0;
            let is_fed =
                depths[it] < LINK || matches!(heard[it], (1, from) if depths[from] < depths[it]);
            let had = f64::from(turns[it].count_ones());
            let owed = (FEWEST_TURNS * slot as f64 / CYCLE as f64 - had).max(0.0);
            let handicap = OFF_THE_WAVE * libm::remainder(depths[it] - front, WAVELENGTH).abs()
                + FAIRNESS * had
                + OFF_THE_FLOOR * f64::from(is_guard(it))
                + UNHEARD * f64::from(!is_fed);
            libm::exp(3.0 * owed * owed * owed - handicap)
        };
        let fitness = Vec::from_iter(all.clone().map(fitness));
        // The bits of positive numbers are in their order.
        let worth = |speaker: usize, heard: &[(u8, usize)]| {
            let change = |it: usize| match heard[it] {
                (0, _) => worths[it][side(speaker, it)],
                (1, other) => -worths[it][side(other, it)],
                _ => 0.0,
            };
            let worth = fitness[speaker] * hearers(speaker).map(change).sum::<f64>();
            (heard[speaker].0 == 0 && worth > 0.0).then_some((worth.to_bits(), speaker))
        };
        heard.fill((0, 0));
        let mut keen = BinaryHeap::from_iter(all.clone().filter_map(|it| worth(it, &heard)));
        while let Some(was @ (_, speaker)) = keen.pop() {
            match worth(speaker, &heard) {
                Some(now) if now >= was => {
                    hearers(speaker).for_each(|it| heard[it] = (2.min(heard[it].0 + 1), speaker));
                    (heard[speaker], turns[speaker]) = ((2, speaker), turns[speaker] | 1 << slot);
                }
                now => keen.extend(now),
            }
        }
        for (it, &(_, speaker)) in heard.iter().enumerate().filter(|it| it.1.0 == 1) {
            worths[it][side(speaker, it)] *= 1.0 - SATIATION;
        }
    }
    turns
}

/// The middle is half way between the two stations that are furthest apart along the fence. A station's
/// side is that of the nearer one.
fn middle(places: &[Place], link_m: f64, is_shunned: impl Fn(usize) -> bool) -> (usize, Vec<bool>) {
    let from = |station| distances(places, [link_m; 2], station);
    let least = |key: &dyn Fn(usize) -> f64| {
        let stations = (0..places.len()).min_by(|&a, &b| key(a).total_cmp(&key(b)));
        stations.expect("a fence has a station")
    };
    let furthest = |distances_m: &[f64]| least(&|it| -distances_m[it]);
    let one_end = from(furthest(&from(0)));
    let other_end = from(furthest(&one_end));
    let sides = one_end.iter().zip(&other_end).map(|(a, b)| a < b);
    let off_m =
        |it: usize| one_end[it].max(other_end[it]) + f64::from(is_shunned(it)) * link_m / 2.0;
    (least(&off_m), sides.collect())
}

/// The lengths of the best ways, by Dijkstra's. They shun links over `broad_m`. A gap over `link_m` counts ten
/// times its length, so a fence in several parts has finite distances.
fn distances(places: &[Place], [broad_m, link_m]: [f64; 2], from: usize) -> Vec<f64> {
    // Each way's cost, and its length.
    let mut ways = vec![(f64::INFINITY, 0.0); places.len()];
    ways[from].0 = 0.0;
    let mut left = Vec::from_iter(0..places.len());
    while let Some(nth) = (0..left.len()).min_by_key(|&it| ways[left[it]].0.to_bits()) {
        let nearest = left.swap_remove(nth);
        let (cost, length_m) = ways[nearest];
        for &other in &left {
            let apart_m = places[nearest].distance(places[other]);
            let hop_m = if apart_m <= link_m { 1.0 } else { 10.0 } * apart_m;
            let cost = cost
                + if apart_m <= broad_m || apart_m > link_m {
                    1.0
                } else {
                    3.0
                } * hop_m;
            if cost < ways[other].0 {
                ways[other] = (cost, length_m + hop_m);
            }
        }
    }
    ways.into_iter().map(|it| it.1).collect()
}
