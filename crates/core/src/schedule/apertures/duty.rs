//! What a station does about an open aperture, which follows from its own place alone.

use super::ApertureRules;
use super::aperture::Aperture;
use super::site::{Site, VERGE};
use super::tuning::ApertureTuning;
use crate::basics::vector::Vector;
use crate::{FULL_RANGE, Place, Role};

/// In ranges: how far from its anchor a station is still taken to stand there exactly.
const NEAR_FLOOR: f64 = 0.15;

/// What one station does in the slots of one packing. The default is to sleep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ApertureDuty {
    /// The id of the aperture at whose level it speaks, at full range.
    pub contends: Option<u32>,
    /// Otherwise it covers with this range, in parts of [`FULL_RANGE`], unless that is 0.
    pub cover: u16,
    /// Otherwise it listens, if it is inside an open aperture.
    pub listens: bool,
}

impl ApertureDuty {
    /// The duty when the apertures behind both duties are open: no cover may touch either.
    pub(super) fn and(self, other: ApertureDuty) -> ApertureDuty {
        if self == ApertureDuty::default() {
            return other;
        }
        ApertureDuty {
            contends: self.contends.or(other.contends),
            cover: self.cover.min(other.cover),
            listens: self.listens || other.listens,
        }
    }
}

/// A station's place, as the schedule sees it.
///
/// Apertures lie along the middle of the floor. A station that is off it contends and listens as
/// if it stood at the nearest point, its anchor, so no aperture need be spent on the verges.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Standpoint {
    place: Vector,
    pub(super) anchor: Vector,
    off_m: f64,
}

impl Standpoint {
    /// None if the station keeps off the air.
    pub(super) fn new(rules: &ApertureRules, role: Role, place: Place) -> Option<Self> {
        let (site, place) = (&rules.site, Vector::from(place));
        if role == Role::Retired {
            return None;
        }
        let taken = |floor_m| rules.tuning.width_m(floor_m, site.range_m);
        (rules.surveyed).nearest(place, &|floor_m| floor_m, VERGE * site.range_m)?;
        let (anchor, off_m) = rules.smoothed.nearest(place, &taken, f64::INFINITY)?;
        Some(Standpoint {
            place,
            anchor,
            off_m,
        })
    }

    /// The duty while `aperture` is the only one open.
    pub(super) fn duty(
        &self,
        aperture: &Aperture,
        site: &Site,
        tuning: &ApertureTuning,
    ) -> ApertureDuty {
        let mut near_m = aperture.distance_m(self.anchor, 0.0);
        if self.off_m > 0.0 && near_m > 0.0 {
            // Other stations off the floor listen beside the aperture, so the cover stops there.
            near_m = aperture.distance_m(self.place, self.off_m);
        }
        let near = near_m / site.range_m;
        if near > tuning.cover_zone {
            return ApertureDuty::default();
        }
        let cover = match tuning.fixed_cover {
            None if site.cover_backoff * near < site.shortest_cover => 0.0,
            None => site.cover_backoff * near,
            Some(fixed) if near > fixed => fixed,
            Some(_) => 0.0,
        };
        let throw_m = tuning.throw * site.range_m;
        // Inside a bend, two neighbours' anchors lie farther apart than they do. Near the floor
        // that is little, and allowing for it would show the speaker's edge.
        let stretch_m = (self.off_m - NEAR_FLOOR * site.range_m).max(0.0);
        let reaches = aperture.is_within(throw_m + stretch_m, self.anchor);
        ApertureDuty {
            contends: reaches.then_some(aperture.id),
            cover: (cover * f64::from(FULL_RANGE)) as u16,
            listens: near == 0.0,
        }
    }
}
