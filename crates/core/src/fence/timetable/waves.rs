//! The order in which fixed stations pass news along the fence.
//!
//! Speakers stand in **waves** that move one long hop outward in each slot. Every wave falls on other
//! stations than the one before it, so one that fails in mid-run costs little. Played
//! backward, the waves move inward. They follow from the fence alone.

use alloc::vec::Vec;

use crate::Place;
use crate::fence::Index;

/// The slots after which the waves repeat. A station's turns are the bits of one word.
pub(crate) const CYCLE: usize = u64::BITS as usize;

/// How many waves pass a place in a cycle. It is odd, so no two slots have the waves in one place.
const WAVES: u64 = 27;

/// In slots a hop. Slower waves would be too few to carry a load, so on a slower radio news waits for a later one.
const SLOWEST: u64 = 4;

/// In reaches, from one wave to the next.
const WAVELENGTH: f64 = 2.0;

/// The share of its hearers that a speaker may have in common with another of its slot.
const SHARED: f64 = 0.22;

/// In reaches: how much nearer a wave a station must stand to be chosen over one with a turn fewer.
const FAIRNESS: f64 = 0.1;

/// The same for a guard over a listener. It stands off the floor, so it reaches less far along it.
const OFF_THE_FLOOR: f64 = 0.15;

/// A station that falls behind so many turns a cycle comes ever sooner, since it may alone hold a blob.
const FEWEST_TURNS: f64 = 2.0;

/// The same for one that has just heard the wave over one that has not, and so would end it.
const UNHEARD: f64 = 0.5;

/// In reaches. A longer link is not counted on.
const LINK: f64 = 0.9;

pub(super) struct Waves {
    /// Bit `i` is set if the station speaks in slot `i` of an outward cycle.
    pub turns: Vec<u64>,
    /// How far each station is from the centre, along the fence.
    pub depths_m: Vec<f64>,
    /// The same from the middle, which is the centre unless no listener is near it.
    pub from_middle_m: Vec<f64>,
    /// The slots in which news goes from the centre to the furthest.
    pub crossing: usize,
    /// The pieces that two cycles bring to 99% of the listeners, with nothing lost.
    pub pace: usize,
}

impl Waves {
    /// A radio that needs `turnaround` slots to pass a frame on gets waves that much slower.
    pub fn new(
        (places, links): (&[Place], &[Vec<Index>]),
        is_guard: impl Fn(usize) -> bool,
        reach_m: f64,
        turnaround: u64,
    ) -> Waves {
        let (from_middle_m, sides) = from_the_middle(places, LINK * reach_m);
        // News starts and ends at the root, which is a listener. Between two floors there is none.
        let listeners = (0..places.len()).filter(|&it| !is_guard(it));
        let nearest = listeners.min_by_key(|&it| from_middle_m[it].to_bits());
        let (depths_m, sides) = match nearest.filter(|&it| from_middle_m[it] > LINK * reach_m) {
            None => (from_middle_m.clone(), sides),
            Some(centre) => {
                let depths_m = distances(places, LINK * reach_m, centre);
                let is_behind =
                    |(out, depth): (&f64, &f64)| *out > depth.max(from_middle_m[centre]);
                let sides = from_middle_m.iter().zip(&depths_m).map(is_behind).collect();
                (depths_m, sides)
            }
        };
        let wavelength_m = WAVELENGTH * reach_m;
        let slowness = turnaround.min(SLOWEST);
        let hop_m = wavelength_m * ((WAVES / slowness) | 1) as f64 / CYCLE as f64;
        let mut turns = vec![0u64; places.len()];
        let hearers = |it: usize| links[it].iter().map(|&it| usize::from(it));
        // The speakers that reach each station.
        let mut heard: Vec<Vec<usize>> = vec![Vec::new(); places.len()];
        for slot in 0..CYCLE {
            let cost = |&station: &usize| {
                // The two sides' waves leave the centre by turns, or each would crowd out the other's.
                let front_m = slot as f64 * hop_m + f64::from(sides[station]) * wavelength_m / 2.0;
                let off_m = libm::remainder(depths_m[station] - front_m, wavelength_m);
                let is_fed = match heard[station][..] {
                    [it] if depths_m[it] < depths_m[station] => true,
                    _ => depths_m[station] < LINK * reach_m,
                };
                let had = f64::from(turns[station].count_ones());
                let owed = (FEWEST_TURNS * slot as f64 / CYCLE as f64 - had).max(0.0);
                let handicap = FAIRNESS * had
                    + OFF_THE_FLOOR * f64::from(is_guard(station))
                    + UNHEARD * f64::from(!is_fed);
                (off_m.abs() + (handicap - owed * owed / 2.0) * reach_m) as i64
            };
            let mut keen = Vec::from_iter(0..places.len());
            keen.sort_by_cached_key(cost);
            heard.iter_mut().for_each(Vec::clear);
            for station in keen {
                let rivals = || hearers(station).flat_map(|it| &heard[it]);
                let jams = |&rival: &usize| {
                    let shared = rivals().filter(|&&it| it == rival).count();
                    shared as f64 > SHARED * links[rival].len().min(links[station].len()) as f64
                };
                if heard[station].is_empty() && !rivals().any(jams) {
                    hearers(station).for_each(|it| heard[it].push(station));
                    turns[station] |= 1 << slot;
                }
            }
        }
        let deepest_m = depths_m.iter().copied().fold(0.0, f64::max);
        let crossing = libm::ceil(deepest_m / hop_m) as usize;

        // Each piece of an endless message is passed on in its order.
        let source = |&it: &f64| 2 * CYCLE * usize::from(it < LINK * reach_m);
        let mut pieces = Vec::from_iter(depths_m.iter().map(source));
        for slot in 0..crossing + 2 * CYCLE {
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
            depths_m,
            from_middle_m,
            crossing: crossing * (2 * turnaround - slowness) as usize / slowness as usize,
            pace: pieces.get(pieces.len() / 100).copied().unwrap_or(0),
        }
    }
}

/// The middle is half way between the two stations that are furthest apart along the fence. A station's
/// side is that of the nearer one.
fn from_the_middle(places: &[Place], link_m: f64) -> (Vec<f64>, Vec<bool>) {
    let from = |station| distances(places, link_m, station);
    let least = |key: &dyn Fn(usize) -> f64| {
        let stations = (0..places.len()).min_by(|&a, &b| key(a).total_cmp(&key(b)));
        stations.expect("a fence has a station")
    };
    let furthest = |distances_m: &[f64]| least(&|it| -distances_m[it]);
    let one_end = from(furthest(&from(0)));
    let other_end = from(furthest(&one_end));
    let sides = one_end.iter().zip(&other_end).map(|(a, b)| a < b);
    (
        from(least(&|it| one_end[it].max(other_end[it]))),
        sides.collect(),
    )
}

/// Dijkstra's. A gap counts ten times over, so a fence in several parts has finite distances.
fn distances(places: &[Place], link_m: f64, from: usize) -> Vec<f64> {
    let mut distances_m = vec![f64::INFINITY; places.len()];
    distances_m[from] = 0.0;
    let mut left = Vec::from_iter(0..places.len());
    while let Some(nth) =
        (0..left.len()).min_by(|&a, &b| distances_m[left[a]].total_cmp(&distances_m[left[b]]))
    {
        let nearest = left.swap_remove(nth);
        for &other in &left {
            let apart_m = places[nearest].distance(places[other]);
            let way_m = if apart_m <= link_m { 1.0 } else { 10.0 } * apart_m;
            distances_m[other] = distances_m[other].min(distances_m[nearest] + way_m);
        }
    }
    distances_m
}
