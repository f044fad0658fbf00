//! The numbers that shape the aperture schedule.

use serde::{Deserialize, Serialize};

/// In ranges: the floor from which apertures keep to a strip, and that strip's width.
pub(super) const VERY_WIDE: f64 = 0.7;
const STRIP: f64 = 0.1;

/// Lengths are in ranges. Every station of a fleet must use the same tuning, so stations only ever
/// use [`ApertureTuning::for_links`]. Other values are for the audit's controls and experiments.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ApertureTuning {
    /// The mean step between the cuts where apertures start, and between those where they end.
    pub spacing: f64,
    /// The shortest aperture.
    pub shortest: f64,
    /// The longest aperture.
    pub longest: f64,
    /// The widest aperture. On a wider floor it takes the middle.
    pub widest: f64,
    /// The deviation of the slope of an aperture's ends.
    pub tilt: f64,
    /// The deviation of a lasting field that is added to that slope.
    pub lasting_tilt: f64,
    /// The deviation of an aperture's own term in the logarithm of its weight.
    pub own_mask: f64,
    /// The same for the smooth field that is drawn for each run.
    pub run_mask: f64,
    /// The same for the smooth field that is drawn from the site's secret.
    pub lasting_mask: f64,
    /// The share of an aperture's length that follows a smooth field of the run.
    pub run_length: f64,
    /// The share that follows a lasting field. The rest is its own draw.
    pub lasting_length: f64,
    /// The packings of a run, of which each slot draws one. Each aperture is sure of one of them.
    pub packings: usize,
    /// A packing holds one of these numbers of tickets, each as likely.
    pub tickets: [u8; 8],
    /// It keeps them for this many of a run's 32 stages.
    pub ticket_stages: u64,
    /// The least distance between two open apertures.
    pub gap: f64,
    /// A contender is at most this far from every corner.
    pub throw: f64,
    /// An end faces the point this much further along the line. That gives a bend's outer rim a
    /// cover opposite, but moves a corner out of the reach of long links.
    pub facing: f64,
    /// A station covers if it is at most this far from an open aperture.
    pub cover_zone: f64,
    /// A control that leaks: every cover has this range, and stations nearer than that keep quiet.
    pub fixed_cover: Option<f64>,
    /// A control that leaks: all the open apertures of a slot have one level.
    pub shared_level: bool,
}

impl ApertureTuning {
    /// The tuning that stations use on a site with this [bound](super::Site::longest_link).
    ///
    /// A link needs a cut between its listener and the limit of its speaker's throw. Every cut is
    /// an edge that two posts may see, so they lie as far apart as that allows. For the longest
    /// links a speaker may fall just short of a far corner, which shows less than more cuts would.
    pub fn for_links(longest_link: f64) -> Self {
        let excess = (longest_link - 0.8).max(0.0);
        let spacing = 0.7 * (0.97 - longest_link);
        ApertureTuning {
            spacing,
            shortest: 0.72,
            longest: 1.28,
            widest: 0.48,
            tilt: 0.02,
            lasting_tilt: 0.0,
            own_mask: 2.0,
            run_mask: 0.7,
            lasting_mask: 0.4,
            run_length: 0.7,
            lasting_length: 0.3,
            packings: ((18.0 / spacing) as usize).max(256),
            tickets: [0, 0, 1, 1, 2, 4, 8, 16],
            ticket_stages: 8,
            gap: 2.0,
            throw: 1.0 + 0.5 * excess,
            facing: 0.7 - 6.0 * excess,
            cover_zone: 1.4,
            fixed_cover: None,
            shared_level: false,
        }
    }

    /// How much of a floor this wide apertures take. On a very wide one a speaker's own edge shows
    /// whatever they take, so they keep to a strip whose corners long links can reach.
    pub(super) fn width_m(&self, floor_m: f64, range_m: f64) -> f64 {
        match floor_m > VERY_WIDE * range_m {
            true => STRIP * range_m,
            false => floor_m.min(self.widest * range_m),
        }
    }

    /// A control that leaks: the same tuning with all weights equal, and no smooth field.
    pub fn without_masks(self) -> Self {
        ApertureTuning {
            own_mask: 0.0,
            run_mask: 0.0,
            lasting_mask: 0.0,
            run_length: 0.0,
            tickets: [1; 8],
            lasting_length: 0.0,
            ..self
        }
    }
}
