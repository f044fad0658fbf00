//! What a station does in the fence.

use serde::{Deserialize, Deserializer, Serialize};

/// The most spares that work at one place.
pub const MAX_SPARES: usize = 2;

/// What a station does in the fence. Announcements number these in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FenceDuty {
    /// It covers, and passes frames on.
    Guard,
    /// It has a cell, in which rovers speak to it. It guards the cells round it too.
    Listener,
    /// It covers and calls along with the guard or listener at its very place, so that rovers stay
    /// hidden if that one loses power. It takes no turns.
    Spare,
}

/// The files of earlier releases say only whether a relay listens.
pub(super) fn of_any_release<'de, D: Deserializer<'de>>(from: D) -> Result<FenceDuty, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Stored {
        Listens(bool),
        Duty(FenceDuty),
    }
    if !from.is_human_readable() {
        return FenceDuty::deserialize(from);
    }
    Ok(match Stored::deserialize(from)? {
        Stored::Listens(true) => FenceDuty::Listener,
        Stored::Listens(false) => FenceDuty::Guard,
        Stored::Duty(duty) => duty,
    })
}
