//! Whose vote a new epoch must allow for.

use alloc::vec::Vec;

use super::{Electorate, Epoch, Header};
use crate::{Run, StationId};

/// The whole runs between handing a station an announcement and that epoch's first run.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// Those to allow.
    pub runs: Run,
    /// Those of them for which it must have the air to itself.
    pub alone: Run,
    /// The fewest with which a station passes on one that was forced on it.
    pub forced: Run,
}

/// An epoch that might never commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the voters of epoch {epoch} may still have the vote, so keep {lacking} more of them for now"
)]
pub struct TooFewLeft {
    /// Its voters may have the vote.
    pub epoch: u32,
    /// The new epoch is this many short of their quorum.
    pub lacking: usize,
}

impl Epoch {
    /// Takes its parent's `floor`, or the voters of any snapshot that a station has `committed` since. A later
    /// snapshot only lets more be changed.
    ///
    /// The voters of `earlier` epochs, the parent's among them, may have got the vote too. It returns those that
    /// still may, and fails unless this epoch keeps a quorum of each, and of its floor.
    pub fn take_voters(
        &mut self,
        floor: Electorate,
        mut earlier: Vec<Electorate>,
        committed: Option<&Header>,
    ) -> Result<Vec<Electorate>, TooFewLeft> {
        let seen = committed.map(|it| it.joining.unwrap_or(it.voters));
        self.floor = seen.filter(|it| it.rank() >= floor.rank()).unwrap_or(floor);
        // The voters of an epoch that the fleet has left can no longer get the vote.
        let reached = committed.map_or(0, |it| it.epoch);
        earlier.retain(|it| it.rank() > self.floor.rank() && it.epoch >= reached);
        let first_fixed = seen.filter(|it| {
            it.is_fixed && !self.floor.is_fixed && reached >= floor.epoch && !self.fixed.is_empty()
        });
        for &voters in [self.floor].iter().chain(&earlier).chain(&first_fixed) {
            if let margin @ ..0 = self.margin(voters, 0..self.rovers.ids() as StationId) {
                let (epoch, lacking) = (voters.epoch, margin.unsigned_abs());
                return Err(TooFewLeft { epoch, lacking });
            }
        }
        Ok(earlier)
    }
}
