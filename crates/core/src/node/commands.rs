//! A node's part in a change of its fleet: it carries the announcement, and votes only for one that it holds.

use alloc::vec::Vec;

use super::Node;
use crate::carrier::Command;
use crate::chain::Header;
use crate::{Serial, StationId};

impl Node {
    /// On a fence, passes these announcements on to every station, in each run until the next call.
    /// Where others pass on another, that with the lowest serial goes first.
    pub fn announce(&mut self, announcements: &[(Serial, &[u8])]) {
        (self.carrier.iter_mut()).for_each(|it| it.announce(announcements));
    }

    /// The others that the last run on a fence has brought. Nothing has checked them.
    pub fn take_announcements(&mut self) -> Vec<Vec<u8>> {
        (self.carrier.as_mut()).map_or(vec![], |it| it.take_announcements())
    }

    /// The stations that a fence's run, or else its last, has heard to hold an `announcement`. A relay knows of no rover.
    pub fn holders(&self, announcement: &[u8]) -> Vec<StationId> {
        (self.carrier.as_ref()).map_or(vec![], |it| it.holders(announcement))
    }

    /// Says which command the first announcement is.
    pub(crate) fn hold_command(&mut self, command: Option<Command>) {
        self.command = command;
        (self.carrier.iter_mut()).for_each(|it| it.hold_command(command));
    }

    /// The command that the last proposal of this epoch names, of those that the station has heard or saved.
    pub(crate) fn named(&self) -> Option<Serial> {
        let header = self.proposal_header().or(self.last_header);
        let header = header.or(self.account.snapshot.header().copied());
        Some(
            header
                .filter(|it| it.epoch == self.fleet.epoch())?
                .command?
                .serial,
        )
    }

    /// The header of the last proposal that it has seen decided since it started, from that very moment.
    pub(crate) fn decided(&self) -> Option<Header> {
        let is_decided = self.active().is_some_and(|it| it.is_decided());
        (self.proposal_header().filter(|_| is_decided)).or(self.last_commits[0])
    }

    /// Whether it is a voter, and the proposal of the run under way names a command that it has no keys from. It
    /// then saves nothing, so a commit shows that a quorum can go on, and hardware that is shut out has no vote.
    pub(super) fn lacks_named_command(&self) -> bool {
        let held = self.command.filter(|it| it.has_keys).map(|it| it.serial);
        let named = self.proposal_header().and_then(|it| it.begins());
        named.is_some_and(|it| Some(it.serial) != held)
            && self.fleet.may_vote(self.id)
            && !self.active().is_some_and(|it| it.is_decided())
    }

    pub(super) fn proposal_header(&self) -> Option<Header> {
        let carrier = self.active()?;
        (carrier.sealed_header()).or_else(|| carrier.proposal()?.snapshot.header().copied())
    }
}
