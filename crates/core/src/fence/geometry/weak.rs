//! Finds weak ground exactly: ground under `k` covers or fewer, which `k` failures can bare.
//!
//! Weak ground is bounded by arcs, and lies outside their circles. So its furthest point from any
//! place is a crossing of two circles. Its nearest is a crossing, the foot of an arc, or the place
//! itself. To test those points is to test all. The listener stands at the origin.

use alloc::vec::Vec;

use crate::basics::vector::{Disc, Vector};

/// A point this near a cover's edge counts as outside, so that rounding counts against closure.
const HAIR_M: f64 = 1e-4;

pub(super) const ORIGIN: Vector = Vector(0.0, 0.0);

/// The points that decide, for any subset of some covers.
pub(super) struct Witnesses {
    points: Vec<Vector>,
    /// The covers over each point, as bits.
    covers: Vec<u32>,
    /// So many points at the front lie on the ring that parts the hole from other weak ground.
    on_ring: usize,
    /// The rest ascend by their covers, and those with at most so many end here.
    ends: [u16; 33],
    /// The bits of all covers.
    all: u32,
}

impl Witnesses {
    /// Each of `covers` comes with its bit. Distances can later be taken from the origin and from
    /// `speakers`, to weak ground within `extent_m` of the origin.
    pub fn new(
        covers: &[(u32, Disc)],
        ring_m: f64,
        extent_m: f64,
        speakers: impl Iterator<Item = Vector>,
    ) -> Witnesses {
        let ring = Disc {
            centre: ORIGIN,
            radius_m: ring_m,
        };
        let mut points = Vec::with_capacity((covers.len() + 4).pow(2));
        points.push(Vector(ring_m, 0.0));
        for &(_, cover) in covers {
            points.extend(crossings(ring, cover).into_iter().flatten());
        }
        let on_ring = points.len();
        let mut keep = |point: Vector| {
            if point.is_within(extent_m, ORIGIN) {
                points.push(point);
            }
        };
        for (nth, &(_, cover)) in covers.iter().enumerate() {
            for &(_, other) in &covers[..nth] {
                if let Some([one, another]) = crossings(cover, other) {
                    keep(one);
                    keep(another);
                }
            }
        }
        for speaker in speakers.chain([ORIGIN]) {
            keep(speaker);
            for (_, cover) in covers {
                if speaker.is_within(cover.radius_m, cover.centre) {
                    keep(cover.centre + (speaker - cover.centre).unit() * cover.radius_m);
                }
            }
        }
        let mut over = vec![0; points.len()];
        for &(bit, cover) in covers {
            let radius_m = cover.radius_m - HAIR_M;
            for (over, point) in over.iter_mut().zip(&points) {
                *over |= bit * u32::from(point.is_within(radius_m, cover.centre));
            }
        }
        // Most points lie under far more covers than can be down, and a counting sort puts those last.
        let (mut ends, mut next) = ([0; 33], on_ring as u16);
        over[on_ring..]
            .iter()
            .for_each(|it: &u32| ends[it.count_ones() as usize] += 1);
        ends.iter_mut()
            .for_each(|it| (*it, next) = (next, next + *it));
        let mut sorted = (points.clone(), over.clone());
        for (&point, &over) in points.iter().zip(&over).skip(on_ring) {
            let end = &mut ends[over.count_ones() as usize];
            (sorted.0[usize::from(*end)], sorted.1[usize::from(*end)]) = (point, over);
            *end += 1;
        }
        Witnesses {
            points: sorted.0,
            covers: sorted.1,
            on_ring,
            ends,
            all: covers.iter().fold(0, |all, it| all | it.0),
        }
    }

    /// The points under at most `k` of the covers `up`, or nothing if weak ground meets the ring.
    pub fn weak(&self, up: u32, k: u8) -> Option<impl Iterator<Item = Vector>> {
        let is_weak = move |over: &u32| (over & up).count_ones() <= k.into();
        let is_closed = !self.covers[..self.on_ring].iter().any(is_weak);
        let most = (self.all & !up).count_ones() as usize + usize::from(k);
        let range = self.on_ring..self.ends[most.min(32)].into();
        let batches = (self.points[range.clone()].chunks(64)).zip(self.covers[range].chunks(64));
        // A branch for each point would be guessed wrong so often that it took most of the time.
        let weak = batches.flat_map(move |(points, covers)| {
            let mark = |marks: u64, over| marks << 1 | u64::from(is_weak(over));
            let mut marks = covers.iter().rfold(0, mark);
            core::iter::from_fn(move || {
                let point = points.get(marks.trailing_zeros() as usize)?;
                marks &= marks - 1;
                Some(*point)
            })
        });
        is_closed.then_some(weak)
    }
}

fn crossings(a: Disc, b: Disc) -> Option<[Vector; 2]> {
    let between = b.centre - a.centre;
    let squared = between.dot(between);
    let a_squared = a.radius_m * a.radius_m;
    // Both are shares of the way between the centres, and neither is a number if those coincide.
    let along = 0.5 + (a_squared - b.radius_m * b.radius_m) / (2.0 * squared);
    let across_squared = a_squared / squared - along * along;
    (across_squared >= 0.0).then(|| {
        let (foot, across) = (a.centre + between * along, libm::sqrt(across_squared));
        [across, -across].map(|it| foot + between.left() * it)
    })
}

/// A disc that a station surely covers, if it was surveyed at `at` and stands within `error_m` of
/// that, and its cover goes `share` of the true way to the origin.
///
/// However the survey is off, the true cover's edge passes the origin at nearly the same distance.
/// So a smaller disc that is drawn towards the origin loses almost nothing there, where it counts.
pub(super) fn surely_covered(at: Vector, error_m: f64, share: f64) -> Option<Disc> {
    let apart_m = at.length();
    let drawn_m = (4.0 * error_m).min(apart_m / 2.0);
    // The station is worst placed on the rim of its error, this far outward of `at`.
    let squares = drawn_m * drawn_m + error_m * error_m;
    let outward_m = (drawn_m * drawn_m / (share * share) - squares) / (2.0 * drawn_m);
    let outward_m = outward_m.clamp(-error_m, error_m);
    let radius_m = share * (apart_m + outward_m) - libm::sqrt(squares + 2.0 * drawn_m * outward_m);
    (radius_m > HAIR_M).then(|| Disc {
        centre: at * (1.0 - drawn_m / apart_m),
        radius_m,
    })
}
