//! What a station saves before it votes, and how it gets that back.

use alloc::vec::Vec;

use super::Node;
use crate::account::Account;
use crate::basics::IS_SMALL;
use crate::chain::{Disk, Header};
use crate::snapshot::claim::OWNED_LATELY;
use crate::snapshot::count;
use crate::storage::store::load;
use crate::storage::voter::Recovery;
use crate::{Record, Run, Store, StoreError, Time};

impl Node {
    /// What a fixed station's next entry will say of its disk. It is sound again once it has saved a proposal.
    pub fn voters_disk(&self) -> Option<Disk> {
        let (voter, next_run) = (&self.account.voter, self.now.map_or(0, Time::next_run));
        (self.fleet.index_of(self.id)).map(|_| voter.fixed_disk(self.fleet.link(), next_run))
    }

    /// Takes the last [`Record::Mark`] that the driver has kept apart from the store, or none, in place of the
    /// store's own. Only such a copy shows that a store is old. Call it first of all after each start.
    ///
    /// The driver syncs that copy after the store, and before it reports the write.
    pub fn recall_mark(&mut self, copy: Option<&[u8]>) {
        self.account.voter.recall(copy);
    }

    /// Says that the write in flight is in the store, and its mark is kept. The vote then waits for no second copy.
    pub fn vote_early(&mut self) {
        let run = self.account.saver.release_vote();
        self.cast_vote(run);
    }

    /// Votes in the run under way, if that is the one whose proposal is `saved` and marked.
    pub(super) fn cast_vote(&mut self, saved: Option<Run>) {
        if let Some((carrier, run)) = self.carrier.as_mut().zip(self.playing)
            && saved == Some(run)
        {
            carrier.cast_vote();
        }
    }

    /// Whether a fixed station is among its epoch's voters, or among earlier ones that still have the vote.
    pub fn has_vote(&self) -> bool {
        let (link, last) = (self.fleet.link(), self.last_commit());
        let earlier = last
            .map(|it| it.voters)
            .filter(|it| it.is_fixed && it.epoch <= link.number);
        earlier
            .into_iter()
            .chain([link.electorate()])
            .any(|it| link.is_among(it, self.id))
    }

    /// Whether it has held a proposal of its own epoch. That may have committed, and only a descendant can read it.
    pub fn has_held_own_proposal(&self) -> bool {
        self.held_headers().any(|it| it.epoch == self.fleet.epoch())
    }

    fn held_headers(&self) -> impl Iterator<Item = &Header> {
        let Account {
            snapshot, voter, ..
        } = &self.account;
        snapshot.header().into_iter().chain(&voter.replica)
    }

    /// The run of its newest proposal, if the voters whom a forced vote has replaced have made that since the forced
    /// vote was due. They were then still a quorum. Ask as an epoch begins, since the next proposal ends the evidence.
    pub fn run_beside_forced_vote(&self) -> Option<Run> {
        let link = self.fleet.link();
        let last = self.held_headers().max_by_key(|it| link.version(it))?;
        let is_forced = link.begins_era() && link.floor == link.oldest_voters();
        (is_forced && last.epoch < link.number && last.run >= link.start.run).then_some(last.run)
    }

    /// When a fixed voter's disk was last not sound.
    pub(crate) fn last_recovery(&self) -> Option<Recovery> {
        self.account.voter.recovery.filter(|_| !IS_SMALL)
    }

    /// Notes whether a fixed station ends a run without what it has voted for, and so begins the next without. A
    /// backup may yet make it sound.
    pub(super) fn note_unsound_disk(&mut self) {
        let run = self.keys.run() + self.fleet.rest();
        let command = self.command.map(|it| it.serial);
        if matches!(self.voters_disk(), Some(Disk::Behind { .. })) {
            self.account.voter.recovery = Some(Recovery { run, command });
        }
    }

    /// Saves the proposal of the run under way, once, if the station votes and holds that.
    pub(super) fn save_proposal(&mut self) {
        let is_due = self.proposal_saved != self.playing && !self.lacks_named_command();
        let playing = self.playing.filter(|_| is_due);
        let Some((carrier, run)) = self.carrier.as_deref().zip(playing) else {
            return;
        };
        let (timing, account) = (self.fleet.timing(), &mut self.account);
        let asked_ns = match self.now {
            Some(Time::At { run: now, slot }) if now == run => timing.ns_at(slot),
            _ => timing.ns_at(timing.cutoff_slot),
        };
        self.is_save_due = asked_ns + timing.save_ns() <= timing.ns_at(timing.cutoff_slot);
        match (
            (carrier.sealed_header()).and_then(|it| Some((it, carrier.replica()?))),
            carrier.proposal(),
        ) {
            (Some((header, replica)), _) => {
                let (link, command) = (self.fleet.link(), self.command.map(|it| it.serial));
                // New hardware has no mark either, but no run waits for a rover on its account.
                if link.is_among(header.voters, self.id) {
                    (account.voter).note_recovery(
                        link,
                        Recovery { run, command },
                        &mut account.saver,
                    );
                }
                account.save_replica(header, &replica);
            }
            (None, Some(proposal)) if self.fleet.may_vote(self.id) => account.vote_for(proposal),
            (None, Some(proposal)) => {
                self.is_save_due = account.is_logging(run) || account.saver.has_failed();
                // So long after its last commit, a claim can name this entry only by its snapshot.
                if run >= count(account.committed) + OWNED_LATELY - 1 {
                    account.save_proposal(proposal);
                }
            }
            (None, None) => return,
        }
        self.proposal_saved = playing;
    }

    pub(super) fn load_voter(
        &mut self,
        store: &dyn Store,
        has_run: bool,
    ) -> Result<(), StoreError> {
        let blank = || Record::Mark.encode(&crate::storage::voter::MarkRecord::default());
        let mark = store.get(Record::Mark)?.or((!has_run).then(blank));
        self.recall_mark(mark.as_deref());
        self.pass_on_replica(load::<Vec<u8>>(store, Record::Replica)?.as_deref());
        self.last_header = self.account.voter.replica;
        if !IS_SMALL {
            let recovery = &mut self.account.voter.recovery;
            *recovery = load(store, Record::Recovery)?.max(*recovery);
        }
        Ok(())
    }

    /// Gives a new carrier the `replica` that the station has. One that it cannot read is as good as lost.
    pub(super) fn pass_on_replica(&mut self, replica: Option<&[u8]>) {
        let both = self.carrier.as_mut().zip(replica);
        self.account.voter.replica = both.and_then(|(carrier, it)| carrier.hold_replica(it));
    }
}
