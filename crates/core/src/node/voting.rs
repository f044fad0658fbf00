//! What a station saves before it votes, and how a fixed station gets that back.

use super::Node;
use crate::chain::Disk;
use crate::snapshot::claim::OWNED_LATELY;
use crate::snapshot::count;
use crate::storage::voter::{Loss, Voter, Votes};
use crate::{Store, StoreError, Time};

impl Node {
    /// What a fixed station's next entry will say of its disk. It is sound again once it has saved a proposal.
    pub fn voters_disk(&self) -> Option<Disk> {
        let next_run = self.now.map_or(0, Time::next_run);
        (self.fleet.index_of(self.id)).map(|_| self.account.voter.disk(self.fleet.link(), next_run))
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

    /// Says that a store which had no [`first_replica`](crate::first_replica) at this start has lost none.
    pub fn vouch_for_no_vote(&mut self) {
        self.account.voter.note_blank(&mut self.account.saver);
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
            carrier.sealed_header().and_then(|_| carrier.replica()),
            carrier.proposal(),
        ) {
            (Some(replica), _) => account.save_replica(run, replica),
            (None, Some(proposal)) if self.fleet.may_vote(self.id) => {
                account.save_proposal(proposal)
            }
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
        let (until, carrier) = (self.latest_vote(), self.carrier.as_mut());
        self.account.voter = Voter::load(store, (has_run, until), |it| {
            self.last_header = carrier?.hold_replica(it);
            self.last_header
        })?;
        self.note_loss();
        Ok(())
    }

    /// Takes the `votes` that an earlier start has `noted_at` that time.
    pub(super) fn recall_votes(&mut self, votes: Votes, noted_at: Option<Time>) {
        let (until, slot) = (self.latest_vote(), self.fleet.timing().cutoff_slot);
        let run = until.1 - 1;
        (self.account.voter).recall(votes, noted_at >= Some(Time::At { run, slot }), until);
        self.note_loss();
    }

    fn note_loss(&mut self) {
        if self.fleet.index_of(self.id).is_some() {
            let replica = self.carrier.as_ref().and_then(|it| it.replica());
            (self.account.voter).note_loss(replica, &mut self.account.saver);
        }
    }

    /// Gives a new carrier the `replica` of the last.
    pub(super) fn pass_on_replica(&mut self, replica: Option<&[u8]>) {
        if let Some(bytes) = replica {
            let header = self.carrier.as_mut().and_then(|it| it.hold_replica(bytes));
            let until = self.latest_vote();
            self.account.voter.note_held(header, until);
        }
    }

    /// A bound on any that it has cast. Keys move on with each run, and outlive the store.
    fn latest_vote(&self) -> Loss {
        let run = self.keys.run();
        (self.fleet.epoch(), run - run % self.fleet.rest() + 1)
    }
}
