//! What a scenario may say of its fence.

use serde::{Deserialize, Serialize};

use crate::placer::Region;

/// What a station does in a fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum FenceDuty {
    /// It has a cell, in which it hears rovers.
    Listener,
    /// It only covers and passes frames on.
    Guard,
}

/// What a listener hears while its cell is open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FenceRule {
    /// It attenuates what it hears, so covers go past it and leave no hole.
    #[default]
    Muffled,
    /// It hears as far as a rover does. That takes a third more relays, and posts that are a little
    /// deaf can beat it (`journal/thin-fence-muffled-listeners.md`). Choose it if no attenuator can
    /// be put before a receiver.
    Plain,
}

/// What a scenario says about its relays, beyond their places. Each has a default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelaySettings {
    /// What a listener hears.
    pub rule: Option<FenceRule>,
    /// Whether the reach and `bears` default to those of the thin fence. One that stands and does not say
    /// was laid before there was one, and its relays may reach no further than they had to then.
    pub thin: Option<bool>,
    /// The relays that may lose power round an open cell, with its rovers still hidden.
    pub k: Option<u8>,
    /// Rovers are hidden from posts that are this much deafer than they are. The muffled rule never has less than its default.
    pub deaf_db: Option<f64>,
    /// The share of the relays that may be down, with nearly all of the floor still served.
    pub bears: Option<f64>,
    /// The fewest colours that a new fence gets.
    pub colours: Option<u8>,
    /// How far a relay should be heard. Its radio and region may allow less.
    pub relay_range_m: Option<f64>,
    /// A relay is never further than this from its surveyed place.
    pub survey_error_m: Option<f64>,
    /// Whose limits the relays must keep.
    pub region: Option<Region>,
    /// The tallest mast that they may have.
    pub mast_m: Option<f64>,
    /// How far the radio's lowest power lies below the one that spans a rover's range.
    pub power_span_db: Option<f64>,
    /// Stands for the `fleet move` that has kept the old ground, so that only its repeat lets that go.
    pub unfinished_move: Option<u32>,
    /// Whether the plain rule orders a third caller, where `k` is 2.
    pub spare_caller: Option<bool>,
}
