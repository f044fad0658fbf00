//! What a fleet on apertures is provisioned with.

use core::fmt;
use core::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::ground::{Ground, GroundError};
use crate::Place;

/// The least and the greatest [`Site::longest_link`]. A listener must be inside an aperture whose
/// far corners the speaker reaches, so no spacing of the cuts serves a link much longer.
pub const LINK_BOUNDS: RangeInclusive<f64> = 0.6..=0.9;

/// How far from the floor a station still takes part, in ranges.
pub(super) const VERGE: f64 = 2.0;

/// The longest ground, in ranges. Every station lays the apertures of all of it for each run.
const MAX_LENGTH: f64 = 8_000.0;

/// The ground, and all else that the aperture schedule needs beyond a run's key.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// The floor that apertures are laid on.
    pub ground: Ground,
    /// The radios' range at full power.
    pub range_m: f64,
    /// Draws the lasting mask. It must be random, and outlive epochs: a rival who hears one mesh
    /// under many secrets averages the mask away.
    pub secret: [u8; 32],
    /// What every cover's range is multiplied by: 1 on open ground. See [`advised_cover_backoff`].
    pub cover_backoff: f64,
    /// The longest link that apertures must carry, as a share of the range. A shorter one needs
    /// fewer cuts, which hides more.
    #[serde(default = "released_link")]
    pub longest_link: f64,
    /// The reach of the radio's lowest power, as a share of the range. A station that would need a
    /// shorter cover sends none, since a longer one would jam the listeners.
    #[serde(default)]
    pub shortest_cover: f64,
}

/// A site that was stored without a bound keeps the hiding that it had.
fn released_link() -> f64 {
    0.8
}

/// A site that apertures cannot run on.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum SiteError {
    /// The ground is at fault.
    #[error(transparent)]
    Ground(#[from] GroundError),
    /// The range is not a positive number.
    #[error("`range_m` is {0}, but must be a positive number of metres")]
    Range(f64),
    /// The back-off is out of range.
    #[error("`cover_backoff` is {0}, but must be above 0 and at most 1")]
    Backoff(f64),
    /// The bound on links is out of range.
    #[error("`longest_link` is {0}, but must be from {least} to {most}", least = LINK_BOUNDS.start(), most = LINK_BOUNDS.end())]
    Link(f64),
    /// The ground is this many ranges long, which is too many.
    #[error("the ground is {0:.0} times as long as the range, but may be {MAX_LENGTH} at most")]
    Long(f64),
}

impl Site {
    /// Checks the ground, the range, the back-off and the bound on links.
    pub fn validate(&self) -> Result<(), SiteError> {
        self.ground.validate()?;
        if !(self.range_m > 0.0 && self.range_m.is_finite()) {
            return Err(SiteError::Range(self.range_m));
        }
        if !(self.cover_backoff > 0.0 && self.cover_backoff <= 1.0) {
            return Err(SiteError::Backoff(self.cover_backoff));
        }
        if !LINK_BOUNDS.contains(&self.longest_link) {
            return Err(SiteError::Link(self.longest_link));
        }
        match self.ground.length_m() / self.range_m {
            ranges if ranges > MAX_LENGTH => Err(SiteError::Long(ranges)),
            _ => Ok(()),
        }
    }

    /// Whether a station with this fix takes part: it is within two ranges of the floor.
    pub fn is_on_ground(&self, place: Place) -> bool {
        self.ground.distance_m(place) < VERGE * self.range_m
    }
}

impl fmt::Debug for Site {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Site").finish_non_exhaustive()
    }
}

/// The [`Site::cover_backoff`] for terrain where the logarithm of a link's range has deviation
/// `shadowing`. A cover then overshoots into the aperture on about one path in a hundred.
pub fn advised_cover_backoff(shadowing: f64) -> f64 {
    libm::exp(-2.33 * shadowing)
}
