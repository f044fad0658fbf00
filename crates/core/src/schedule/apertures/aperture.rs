//! One aperture: the floor between two cross-sections.

use super::ground::CentreLine;
use super::tuning::ApertureTuning;
use crate::Place;
use crate::basics::vector::{Disc, Vector};

/// A stretch of floor in which, while it is open, everyone hears the same frames.
#[derive(Clone, Debug)]
pub struct Aperture {
    /// Its number among all the apertures of its run.
    pub id: u32,
    /// How strongly it competes for a place in a packing.
    pub weight: f64,
    pub(super) middle: Vector,
    /// From the middle to either end.
    pub(super) half_length_m: f64,
    /// The direction across it, and how far that way the bent floor lies from the middle.
    across: Vector,
    half_width_m: f64,
    ends: [End; 2],
}

#[derive(Clone, Copy, Debug)]
struct End {
    centre: Vector,
    outward: Vector,
    half_width_m: f64,
}

/// Where an aperture's end cuts a centre line.
#[derive(Clone, Copy)]
pub(super) struct Cut {
    /// The distance from the line's start, in ranges.
    pub along: f64,
    /// The end's slope against a square cut.
    pub tilt: f64,
}

impl Aperture {
    pub(super) fn new(
        id: u32,
        weight: f64,
        line: &CentreLine,
        cuts: [Cut; 2],
        tuning: &ApertureTuning,
        range_m: f64,
    ) -> Self {
        let taken_m = |floor_m| tuning.width_m(floor_m, range_m);
        let facing_m = tuning.facing * range_m / 2.0;
        let ends = [(cuts[0], -1.0), (cuts[1], 1.0)].map(|(cut, way)| {
            let (centre, width_m) = line.at(cut.along * range_m);
            let heading = line.heading(cut.along * range_m + way * facing_m, facing_m);
            let slanted = heading + heading.left() * cut.tilt;
            End {
                centre,
                outward: slanted.unit() * way,
                half_width_m: taken_m(width_m) / 2.0 * slanted.length(),
            }
        });
        let chord = ends[1].centre - ends[0].centre;
        let (start, across) = (ends[0].centre, chord.unit().left());
        let (mut right_m, mut left_m) = (0f64, 0f64);
        for share in [0.0, 0.25, 0.5, 0.75, 1.0] {
            let along_m = (cuts[0].along + share * (cuts[1].along - cuts[0].along)) * range_m;
            let (centre, width_m) = line.at(along_m);
            let (aside_m, half_m) = ((centre - start).dot(across), taken_m(width_m) / 2.0);
            (right_m, left_m) = (right_m.min(aside_m - half_m), left_m.max(aside_m + half_m));
        }
        Aperture {
            id,
            weight,
            middle: start + chord * 0.5 + across * ((left_m + right_m) / 2.0),
            half_length_m: chord.length() / 2.0,
            across,
            // The samples above can miss a little of a bend.
            half_width_m: (left_m - right_m) * 0.51,
            ends,
        }
    }

    /// Its corners, in order round it.
    pub fn corners(&self) -> [Place; 4] {
        [(0, -1.0), (0, 1.0), (1, -1.0), (1, 1.0)].map(|(end, side): (usize, f64)| {
            let end = self.ends[end];
            (end.centre + end.outward.left() * (side * end.half_width_m)).into()
        })
    }

    /// A disc that holds it.
    pub(super) fn disc(&self) -> Disc {
        Disc {
            centre: self.middle,
            radius_m: self.half_length_m + self.half_width_m,
        }
    }

    /// The distance from `place` to the aperture, once that is `widen_m` wider on each side. It is
    /// 0 inside.
    pub(super) fn distance_m(&self, place: Vector, widen_m: f64) -> f64 {
        let past_ends = self.ends.iter().filter_map(|end| {
            let offset = place - end.centre;
            let out_m = offset.dot(end.outward);
            let aside_m = offset.dot(end.outward.left()).abs() - end.half_width_m - widen_m;
            (out_m > 0.0).then(|| Vector(out_m, aside_m.max(0.0)).length())
        });
        past_ends.reduce(f64::min).unwrap_or_else(|| {
            let aside_m = (place - self.middle).dot(self.across).abs();
            (aside_m - self.half_width_m - widen_m).max(0.0)
        })
    }

    /// Whether every corner is within `throw_m` of `place`.
    pub(super) fn is_within(&self, throw_m: f64, place: Vector) -> bool {
        let offsets = self.corners().map(|corner| Vector::from(corner) - place);
        offsets.iter().all(|&it| it.dot(it) <= throw_m * throw_m)
    }

    /// Whether the discs that span the two apertures' lengths are nearer than `gap_m`.
    pub(super) fn clashes(&self, other: &Aperture, gap_m: f64) -> bool {
        let offset = other.middle - self.middle;
        let least_m = self.half_length_m + gap_m + other.half_length_m;
        offset.dot(offset) < least_m * least_m
    }
}
