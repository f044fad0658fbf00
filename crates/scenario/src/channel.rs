//! What a receiver makes of transmissions that overlap.
//!
//! A **strength** is a received power, over the least that a receiver decodes in silence.

use quiet_mesh_core::FULL_RANGE;
use quiet_mesh_core::fence::PATH_LOSS_EXPONENT;
use serde::{Deserialize, Serialize};

/// A frame must be 1 dB over the noise and all else together. ns-3's 802.15.4 then decodes 99%.
const CAPTURE: f32 = 1.259;

/// So that rounding loses no lone frame at the very end of its range.
const ROUNDING: f32 = 1.0001;

/// The rule of the air, for stations and posts alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Channel {
    /// A frame is received if no other transmission is in range.
    #[default]
    Collisions,
    /// Powers add, and a frame that stands out of their sum is received, as on real radios. Covers
    /// hide no rover there: `journal/hiding-where-powers-add.md`.
    Sinr,
}

impl Channel {
    /// What posts learn on [`Self::Sinr`], in the words of every command.
    pub const SINR_EXPOSURE: &str = "Where powers add, the shape is not hidden. A plain packet radio \
        decodes the rovers near it, so it learns which ground they are on, where they are dense, \
        and which are down. A software radio also \
        measures their strength, and so how far off each is. Neither can read a frame, or learns a \
        tally, a sum or the coordinator.";

    /// Whether [`Self::Sinr`] decodes a frame of this `strength`, which is part of a `total`.
    #[inline]
    pub fn decodes(strength: f32, total: f32) -> bool {
        ROUNDING * strength >= 1.0 + CAPTURE * (total - strength)
    }

    /// What a share of the range, in a plan's units, does to a strength.
    pub fn gain(range: u16) -> f32 {
        match range {
            // Rovers with no fence send little else, and a power costs more than adding it up.
            FULL_RANGE => 1.0,
            _ => (f32::from(range) / f32::from(FULL_RANGE)).powf(PATH_LOSS_EXPONENT as f32),
        }
    }
}
