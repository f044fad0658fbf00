//! The gate: how far a rover must reach to be heard exactly where its listener is.
//!
//! Ground that no guard surely covers is *bare*. The *hole* is the bare ground that the listener's
//! call reaches. Bare ground is bounded by arcs that bulge into it, so the furthest point of the
//! hole is a corner, and the nearest point of other bare ground is a corner or the foot of an arc.
//! Nothing is sampled.

use alloc::vec::Vec;

use super::ladder::{Ladder, Rung};
use crate::basics::vector::{Disc, Vector};

/// A set of a cell's guards.
pub(super) type Guards = u64;

/// A point counts as covered only this far inside a cover, so that rounding leaves it bare.
const HAIR_M: f64 = 1e-4;

/// A cell, with its listener at the origin.
pub(super) struct Cell {
    /// What each guard surely covers.
    covers: Vec<Disc>,
    /// What the call surely reaches.
    call_m: f64,
    /// What it may reach.
    call_at_most_m: f64,
    /// Where a cover's edge crosses the call's, and one point of the call's edge for a start.
    rim: Vec<Corner>,
    /// Where the edges of two covers cross, within the call.
    inner: Vec<Corner>,
    /// The same, beyond it.
    outer: Vec<Corner>,
}

struct Corner {
    place: Vector,
    /// The guards whose edges make it.
    made_by: Guards,
    covered_by: Guards,
}

impl Cell {
    pub fn new(covers: Vec<Disc>, call_m: f64, call_at_most_m: f64) -> Cell {
        let corner = |place, made_by| Corner {
            place,
            made_by,
            covered_by: covering(&covers, place),
        };
        let call = Disc {
            centre: Vector(0.0, 0.0),
            radius_m: call_m,
        };
        let mut rim = vec![corner(Vector(call_m, 0.0), 0)];
        let mut corners = Vec::new();
        for (a, cover) in covers.iter().enumerate() {
            rim.extend(crossings(cover, &call).map(|it| corner(it, 1 << a)));
            for (b, other) in covers[..a].iter().enumerate() {
                corners.extend(crossings(cover, other).map(|it| corner(it, 1 << a | 1 << b)));
            }
        }
        let (inner, outer) = (corners.into_iter()).partition(|it| call.is_within(0.0, it.place));
        Cell {
            covers,
            call_m,
            call_at_most_m,
            rim,
            inner,
            outer,
        }
    }

    /// The lowest step at which a rover within `error_m` of `fix` reaches all of the hole, if it
    /// reaches no other bare ground there.
    pub fn speaking_rung(
        &self,
        up: Guards,
        fix: Vector,
        error_m: f64,
        ladder: &Ladder,
    ) -> Option<Rung> {
        if bare(&self.rim, up).next().is_some() {
            return None;
        }
        let furthest = bare(&self.inner, up).map(|it| (it - fix).dot(it - fix));
        let rung = ladder.reaching(libm::sqrt(furthest.reduce(f64::max)?) + error_m)?;
        let discs = [
            Disc {
                centre: fix,
                radius_m: rung.at_most_m + error_m,
            },
            Disc {
                centre: Vector(0.0, 0.0),
                radius_m: self.call_at_most_m,
            },
        ];
        (!self.spills(up, &discs)).then_some(rung)
    }

    /// Whether a disc that holds the hole holds other bare ground too.
    fn spills(&self, up: Guards, discs: &[Disc]) -> bool {
        let spills_over = |cover: &Disc, disc: &Disc| {
            let foot = cover.centre + (disc.centre - cover.centre).unit() * cover.radius_m;
            disc.is_within(0.0, foot)
                && foot.dot(foot) >= self.call_m * self.call_m
                && covering(&self.covers, foot) & up == 0
        };
        let mut live = (self.covers.iter().enumerate()).filter(|(guard, _)| up >> guard & 1 == 1);
        bare(&self.outer, up).any(|corner| discs.iter().any(|it| it.is_within(0.0, corner)))
            || live.any(|(_, cover)| discs.iter().any(|it| spills_over(cover, it)))
    }
}

/// The corners of the bare ground, while only these guards are up.
fn bare(corners: &[Corner], up: Guards) -> impl Iterator<Item = Vector> {
    let is_bare = move |it: &&Corner| (it.made_by & !up) | (it.covered_by & up) == 0;
    corners.iter().filter(is_bare).map(|it| it.place)
}

fn covering(covers: &[Disc], place: Vector) -> Guards {
    let bit = |cover: &Disc| Guards::from(cover.is_within(-HAIR_M, place));
    covers
        .iter()
        .rev()
        .fold(0, |set, cover| set << 1 | bit(cover))
}

/// Where the edges of two discs cross.
fn crossings(a: &Disc, b: &Disc) -> impl Iterator<Item = Vector> {
    let gap = b.centre - a.centre;
    let (apart, radius) = (gap.length(), a.radius_m);
    let along = (apart * apart + radius * radius - b.radius_m * b.radius_m) / (2.0 * apart);
    let (middle, across) = (
        a.centre + gap.unit() * along,
        radius * radius - along * along,
    );
    let half = (across >= 0.0).then(|| gap.unit().left() * libm::sqrt(across));
    half.into_iter()
        .flat_map(move |half| [middle + half, middle - half])
}
