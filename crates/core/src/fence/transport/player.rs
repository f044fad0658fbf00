//! What a station is in one run. A parked rover plays a relay, which it gives its row.

use alloc::vec::Vec;

use super::announcements::Holding;
use super::blob_buffer::BlobBuffer;
use super::relay::Relay;
use super::rover::Rover;
use super::spread::Text;
use crate::fence::Index;
use crate::wire::sums::Sums;
use crate::{Discard, Received};

#[derive(Clone, Hash)]
#[expect(clippy::large_enum_variant, reason = "its round is boxed")]
pub(super) enum Player {
    Relay(Relay),
    Rover(Rover),
}

/// Does the same with either player.
macro_rules! either {
    ($player:expr, $it:ident => $work:expr) => {
        match $player {
            Player::Relay($it) => $work,
            Player::Rover($it) => $work,
        }
    };
}

impl Player {
    pub fn rover(&self) -> Option<&Rover> {
        match self {
            Player::Relay(_) => None,
            Player::Rover(it) => Some(it),
        }
    }

    pub fn relay(&self) -> Option<&Relay> {
        match self {
            Player::Relay(it) => Some(it),
            Player::Rover(_) => None,
        }
    }

    /// Begins the window with what the player of the `run` has learned of its cells.
    pub fn go_on_from(&mut self, run: &Player) {
        match (self, run) {
            (Player::Relay(it), Player::Relay(run)) => it.go_on_from(run),
            (Player::Rover(it), Player::Rover(run)) => it.go_on_from(run),
            _ => unreachable!("a station has one role in a run"),
        }
    }

    pub fn blob_buffer_mut(&mut self) -> &mut BlobBuffer {
        match self {
            Player::Relay(it) => it.blob_buffer_mut(),
            Player::Rover(it) => &mut it.blob_buffer,
        }
    }

    pub fn tag_announcement(&mut self, holding: Holding) {
        match self {
            Player::Relay(it) => it.tag_announcement(holding),
            Player::Rover(it) => it.announcement = holding.tag,
        }
    }

    pub fn hear(&mut self, offset: usize, body: &[u8], of: &dyn Received) -> Result<(), Discard> {
        match self {
            Player::Relay(it) => it.hear_of(offset, body, of),
            Player::Rover(it) => it.hear(body),
        }
    }

    /// The fixed station that speaks at `offset`, or the listener that a rover speaks to.
    pub fn near(&self, offset: usize) -> Option<Index> {
        match self {
            Player::Relay(it) => Some(it.station()),
            Player::Rover(it) => it.listener_at(offset),
        }
    }

    pub fn frame(&self, offset: usize, body: &mut [u8]) -> Option<()> {
        either!(self, it => it.frame(offset, body))
    }

    pub fn binding(&self) -> Option<u64> {
        either!(self, it => it.binding())
    }

    pub fn text(&self) -> Option<&Text> {
        either!(self, it => it.text())
    }

    /// What it has of the window's rows, by generation.
    pub fn sums(&self) -> Vec<&Sums> {
        either!(self, it => it.sums().collect())
    }

    pub fn is_decided(&self) -> bool {
        either!(self, it => it.is_decided())
    }

    /// None at the root, and with no word of it.
    pub fn root_has_announcement(&self) -> Option<bool> {
        either!(self, it => it.root_has_announcement())
    }
}
