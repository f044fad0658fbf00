//! What a voter saves before it votes, and what it knows of its own votes. [`Mark`] has the rule.

use serde::{Deserialize, Serialize};

use crate::chain::{Disk, Epoch, Header, Mark, Version};
use crate::storage::saver::Saver;
use crate::storage::store::encode;
use crate::{Record, Run, Serial};

/// The value of [`Record::Mark`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MarkRecord {
    /// What the station has last voted for.
    pub mark: Mark,
    /// The [folder](crate::Node::move_into) in which that is so. A copy cannot know what its original has done since.
    pub home: Option<u64>,
}

/// The value of [`Record::Recovery`]. The link estimates have a copy, which outlives a store that is put back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// The last in which the disk was not sound.
    pub run: Run,
    /// The command that the station held then.
    pub command: Option<Serial>,
}

#[derive(Clone, Default)]
pub(crate) struct Voter {
    /// None if it is lost, or is another folder's.
    record: Option<MarkRecord>,
    home: Option<u64>,
    /// The first run that this start was up for. Any vote that it knows nothing of was earlier.
    up_from: Option<Run>,
    /// That of the replica which a fixed station has saved, while it can read that.
    pub replica: Option<Header>,
    pub recovery: Option<Recovery>,
}

impl core::hash::Hash for Voter {
    fn hash<H: core::hash::Hasher>(&self, state: &mut H) {
        (self.record, self.replica).hash(state);
    }
}

impl Voter {
    /// Takes the `bytes` of [`Record::Mark`]. A damaged one is as good as none.
    pub fn recall(&mut self, bytes: Option<&[u8]>) {
        self.record = bytes.and_then(|it| Record::Mark.decode(it).ok());
    }

    pub fn move_into(&mut self, home: u64) {
        self.home = Some(home);
        (self.record).take_if(|it| it.home.is_some_and(|it| it != home));
    }

    /// Takes the first reading of the clock, which has this `next_run`.
    pub fn wake(&mut self, next_run: Run) {
        self.up_from = Some(self.up_from.map_or(next_run, |it| it.min(next_run)));
    }

    pub fn forget_mark(&mut self) {
        self.record = None;
    }

    /// A station that was up before an era's first run has cast no vote in it, and earlier ones are given up.
    pub fn mark(&self, epoch: &Epoch) -> Option<Mark> {
        let is_new = epoch.begins_era() && self.up_from.is_some_and(|it| it <= epoch.start.run);
        (self.record.map(|it| it.mark)).or(is_new.then(Mark::default))
    }

    /// Records any mark that it has only by the era, for the starts that come after the first run.
    pub fn join_era(&mut self, epoch: &Epoch, saver: &mut Saver) {
        if let Some(mark) = self.mark(epoch).filter(|_| self.record.is_none()) {
            self.save_mark(mark, saver);
        }
    }

    /// What it enters in `run`, beside the snapshot that it has `held`. That is None if its store is known to be old.
    pub fn disk(&self, epoch: &Epoch, run: Run, held: Option<Option<Version>>) -> Disk {
        let Some(mark) = self.mark(epoch) else {
            return Disk::Unmarked;
        };
        match held.map_or(mark.without_snapshot(epoch), |it| mark.disk(epoch, it)) {
            Disk::Behind { .. }
                if mark.may_have_entered(epoch, run, self.up_from.unwrap_or(run)) =>
            {
                Disk::Unmarked
            }
            disk => disk,
        }
    }

    /// The same for a fixed station.
    pub fn fixed_disk(&self, epoch: &Epoch, run: Run) -> Disk {
        self.disk(epoch, run, Some(self.replica.map(|it| epoch.version(&it))))
    }

    /// Records the `recovery`, if a fixed voter that is about to save a proposal has no sound disk.
    pub fn note_recovery(&mut self, epoch: &Epoch, recovery: Recovery, saver: &mut Saver) {
        if self.fixed_disk(epoch, recovery.run) != Disk::Sound {
            saver.save_record(encode(Record::Recovery, self.recovery.insert(recovery)));
        }
    }

    /// Marks the proposal with this `header`, which must be in the same write. The vote follows the sync.
    pub fn vote(&mut self, header: &Header, saver: &mut Saver) {
        self.save_mark(Mark::of(header), saver);
        saver.vote_after(header.run);
    }

    fn save_mark(&mut self, mark: Mark, saver: &mut Saver) {
        let home = self.home;
        let record = self.record.insert(MarkRecord { mark, home });
        saver.save_record(encode(Record::Mark, record));
    }
}
