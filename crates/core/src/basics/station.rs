use serde::{Deserialize, Serialize};

/// A station's place on the roster, from 0.
pub type StationId = u16;

/// The largest roster.
pub const MAX_STATIONS: usize = 20_000;

/// What a roster place is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Enters an input, relays and votes.
    Rover,
    /// Held by a rover of an earlier epoch, so that the other ids keep their meaning.
    Retired,
    /// Stands at a public place in the fence, covers, and passes frames on. It has no input and
    /// no vote.
    Relay,
}
