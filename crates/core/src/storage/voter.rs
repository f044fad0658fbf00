//! What a fixed station saves before it votes, and what it knows of its disk.
//!
//! [`Record::Replica`] is part of the log, and no vote is cast until both copies of that have it. So the
//! copy beside the identity has the station's last vote. A start that takes any other, or finds none, is behind.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::chain::{Disk, Epoch, Header};
use crate::storage::saver::Saver;
use crate::storage::store::{encode, load};
use crate::{Record, Run, Store, StoreError, Write};

/// [`Record::Replica`].
#[derive(Serialize, Deserialize)]
enum Kept {
    /// The station has never voted.
    Blank,
    /// It may have lost votes, and has this proposal, or no bytes. With no bound they may be as late as its next start.
    Behind(Option<Loss>, Vec<u8>),
    /// A sealed proposal. Each has the same length, so the time of its save shows nothing of the rovers.
    Held(Vec<u8>),
}

/// Votes that are lost, and that matter, were in no later epoch than this, and before this run.
pub(crate) type Loss = (u32, Run);

#[derive(Clone, Default, Hash)]
pub(crate) struct Voter {
    /// As in [`Kept::Behind`].
    behind: Option<Loss>,
    /// Its original may be voting.
    pub is_copy: bool,
    /// The run of the newest snapshot that it has saved.
    pub newest: Option<Run>,
    pub votes: Votes,
}

/// What a station notes of its votes after each run, apart from both copies of the log.
#[derive(Clone, Copy, Default, Hash, Serialize, Deserialize)]
pub(crate) struct Votes {
    /// The last run whose vote has had its sync.
    pub last: Option<Run>,
    /// From this run on, all were for proposals that were [idle](crate::carrier::Carrier::is_idle).
    idle_from: Option<Run>,
}

/// What a station saves once, before it could first vote, so that a store without it is known to be a lost one.
pub fn first_replica(store: &dyn Store) -> Result<Write, StoreError> {
    let blank = || encode(Record::Replica, &Kept::Blank);
    Ok(Vec::from_iter(
        store.get(Record::Replica)?.is_none().then(blank),
    ))
}

/// What a start adds to the log that it has `taken`, unless the copy `beside` the identity has the same replica.
pub fn doubt_replica(taken: &dyn Store, beside: &dyn Store) -> Result<Write, StoreError> {
    let bytes = match load(taken, Record::Replica)? {
        _ if taken.get(Record::Replica)? == beside.get(Record::Replica)? => return Ok(Vec::new()),
        Some(Kept::Held(bytes) | Kept::Behind(_, bytes)) => bytes,
        Some(Kept::Blank) | None => Vec::new(),
    };
    Ok(vec![encode(Record::Replica, &Kept::Behind(None, bytes))])
}

impl Voter {
    /// Has the carrier `hold` what the store has. If that is gone, so are its votes `until` this start.
    pub fn load(
        store: &dyn Store,
        (has_run, until): (bool, Loss),
        hold: impl FnOnce(&[u8]) -> Option<Header>,
    ) -> Result<Self, StoreError> {
        let mut voter = Voter::default();
        match load(store, Record::Replica)? {
            None => voter.behind = has_run.then_some(until),
            Some(Kept::Blank) => {}
            Some(Kept::Behind(earlier, bytes)) => {
                voter.behind = earlier.or(Some(until));
                voter.note_held(hold(&bytes), until);
            }
            Some(Kept::Held(bytes)) => voter.note_held(hold(&bytes), until),
        }
        Ok(voter)
    }

    /// Takes the `header` that a new carrier has read from the replica. With none, that is as good as lost.
    pub fn note_held(&mut self, header: Option<Header>, until: Loss) {
        match header {
            Some(header) => self.newest = self.newest.max(Some(header.run)),
            None => self.behind = self.behind.or(Some(until)),
        }
    }

    /// Notes that it may have voted in `run`.
    pub fn note_vote(&mut self, run: Run, is_idle: bool) {
        let from = self.votes.idle_from.unwrap_or(run);
        self.votes.idle_from = Some(if is_idle { from } else { run + 1 });
    }

    /// Takes the `votes` that were noted before this start. They `are_all` if none can have followed.
    pub fn recall(&mut self, mut votes: Votes, are_all: bool, until: Loss) {
        if votes.last > self.newest {
            // Both copies were put back.
            self.behind.get_or_insert(until);
        }
        votes.idle_from.take_if(|_| !are_all);
        if let Some((behind, from)) = self.behind.as_mut().zip(votes.idle_from) {
            behind.1 = behind.1.min(from);
        }
        self.votes = votes;
    }

    /// Has later starts know since when it is behind, though their keys have moved on.
    pub fn note_loss(&self, replica: Option<Vec<u8>>, saver: &mut Saver) {
        if self.behind.is_some() {
            let kept = Kept::Behind(self.behind, replica.unwrap_or_default());
            saver.save_record_later(encode(Record::Replica, &kept));
        }
    }

    pub fn note_blank(&mut self, saver: &mut Saver) {
        self.behind = None;
        saver.save_record_later(encode(Record::Replica, &Kept::Blank));
    }

    /// What its entry in `run` says. No vote from before the floor of its `epoch` still matters.
    pub fn disk(&self, epoch: &Epoch, run: Run) -> Disk {
        let idle = |until| run.saturating_sub(until).try_into().unwrap_or(u16::MAX);
        match self.behind {
            _ if self.is_copy => Disk::Copied,
            Some((lost_in, until)) if lost_in >= epoch.floor.epoch => Disk::Behind(idle(until)),
            _ => Disk::Sound,
        }
    }

    /// Saves a `replica` that is the proposal of `run`. The vote follows the sync.
    pub fn save(&mut self, run: Run, replica: Vec<u8>, saver: &mut Saver) {
        saver.save_record(encode(Record::Replica, &Kept::Held(replica)));
        saver.vote_after(run);
        (self.behind, self.is_copy) = (None, false);
        self.newest = Some(run);
    }
}
