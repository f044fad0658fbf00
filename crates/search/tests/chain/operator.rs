//! The operator makes the story's next epoch.

use quiet_mesh_core::chain::{Electorate, Epoch, Header, Membership, Start, TooFewLeft};
use quiet_mesh_core::quorum_of;
use quiet_mesh_search::chain::{Chain, Change, Holder};

use crate::story::{Broken::*, Story, members};

const IDS: usize = 8;

impl Story {
    pub fn first_epoch(&self) -> Epoch {
        let membership = |id| {
            (self.ids(self.rosters[0]).any(|it| it == id)).then_some(Membership {
                since: 0,
                gap: Default::default(),
            })
        };
        let quorum = quorum_of(self.rosters[0].count_ones() as usize) as u16;
        Epoch {
            fixed: Vec::new(),
            number: 0,
            start: Start {
                run: 0,
                ns: 0,
                period_ns: self.period(0),
            },
            season: 0,
            floor: Electorate {
                epoch: 0,
                is_fixed: false,
                quorum,
                crates_age: 0,
            },
            rovers: (0..IDS as u16).map(membership).collect(),
        }
    }

    fn period(&self, epoch: usize) -> u64 {
        1 + u64::from(self.is_marked(epoch, '+'))
    }

    /// The epoch after those that were `made`, for one who has seen `committed`.
    pub fn next_epoch(
        &self,
        made: &[Epoch],
        start_ns: i128,
        committed: Option<&Header>,
    ) -> Result<Epoch, TooFewLeft> {
        let index = made.len();
        let known = if self.breaks(NumberGivenTwice) {
            &made[..1]
        } else {
            made
        };
        let chain = Chain::new(known.to_vec());
        let mut rovers = vec![None; IDS];
        for machine in members(self.rosters[index]) {
            let first_in = (0..known.len()).find(|&it| self.rosters[it] >> machine & 1 == 1);
            rovers[usize::from(self.id(machine))] =
                Some(first_in.map_or(Holder::New, |it| Holder::AsIn(it as u32)));
        }
        let is_released = self.is_marked(index, '~');
        let change = Change {
            rovers,
            start: Start {
                run: chain.last().start.run,
                ns: start_ns,
                period_ns: self.period(index),
            },
            ruled_out: Vec::from_iter((0..index as u32).filter(|_| self.is_marked(index, '?'))),
            season: if self.is_marked(index, '*') {
                chain.next_season()
            } else {
                0
            },
            is_new_era: self.is_marked(index, '!')
                || is_released
                || self.breaks(NoOldQuorum)
                || self.breaks(AnyRosterMayFollow),
        };
        let mut epoch = chain.next(&change, committed)?;
        if self.breaks(AnyRosterMayFollow) {
            epoch.floor = chain.last().floor;
        }
        if is_released && !self.breaks(ReleasedEpochsNeedOwnQuorum) {
            epoch.floor.quorum = self.quorum_for_all_before(index);
        }
        let mut rovers = Vec::from_iter(epoch.rovers.iter().map(|it| it.cloned()));
        for membership in rovers.iter_mut().flatten() {
            if self.breaks(NewHardwareHasOldVotes) {
                membership.since = 0;
            }
            if is_released || self.breaks(ReturningHardwareHasAllVotes) {
                membership.gap = Default::default();
            }
        }
        epoch.rovers = rovers.into_iter().collect();
        Ok(epoch)
    }

    /// So many of an epoch's rovers include a quorum of each earlier roster, even of one that was taken back.
    fn quorum_for_all_before(&self, epoch: usize) -> u16 {
        let own = self.rosters[epoch];
        let needed = |other: &u8| {
            quorum_of(other.count_ones() as usize) as u32 + (own & !other).count_ones()
        };
        self.rosters[..=epoch].iter().map(needed).max().unwrap() as u16
    }
}
