//! The announcements that a station passes on, and those that have reached it.

use alloc::vec::Vec;

use super::blob_buffer::BlobBuffer;
use crate::carrier::Command;
use crate::chain::Candidate;
use crate::fence::frames::{Kind, Label};
use crate::snapshot::hash;
use crate::{Fleet, Run, Serial};

/// A label's key has a rank above so many bits of the announcement's hash.
const HASH_BITS: u32 = 20;

#[derive(Clone, Default)]
pub(super) struct Announcements {
    /// The root is asked whether it has the first.
    pub outgoing: Vec<Announcement>,
    /// The others that the last run brought.
    pub arrived: Vec<Vec<u8>>,
    /// The greatest rank among those.
    arrived_rank: Option<u64>,
    /// What the first is.
    pub command: Option<Command>,
}

#[derive(Clone)]
pub(super) struct Announcement {
    pub label: Label,
    pub bytes: Vec<u8>,
}

/// What a run needs to know of a station's first announcement.
#[derive(Clone, Copy, Default)]
pub(super) struct Holding {
    /// 0 for none.
    pub tag: u16,
    /// Whether it could not vote for that, or abstains.
    pub lacks_keys: bool,
    /// See [`Announcements::lags`]. It could not name the change that the others hold, so it leaves the proposal to them.
    pub lags: bool,
}

impl Announcements {
    pub fn announce(&mut self, announcements: &[(Serial, &[u8])]) {
        let labelled = |&(serial, bytes): &(_, &[u8])| Announcement {
            label: label_of(serial, bytes),
            bytes: bytes.into(),
        };
        self.outgoing = announcements.iter().map(labelled).collect();
    }

    /// Its command and the tag of that, if a proposal of `run` may name it.
    pub fn due_after(&self, fleet: &Fleet, run: Run) -> Option<(u16, Candidate)> {
        Some((
            tag_of(&self.outgoing.first()?.bytes),
            self.command?.due_after(fleet, run)?,
        ))
    }

    pub fn end_run(&mut self, blob_buffer: &BlobBuffer) {
        let is_new = |it: &(u64, Vec<u8>)| self.outgoing.iter().all(|own| own.bytes != it.1);
        let (keys, arrived): (Vec<_>, _) =
            blob_buffer.whole(Kind::Announcement).filter(is_new).unzip();
        (self.arrived_rank, self.arrived) = (keys.first().map(|it| it >> HASH_BITS), arrived);
    }

    /// Whether the last run brought one that goes before its own, and it has not taken that up, as when its disk hangs.
    pub fn lags(&self) -> bool {
        self.arrived_rank > self.outgoing.first().map(|it| it.label.key >> HASH_BITS)
    }
}

/// The lowest `turn` goes first on the air. Only its top 20 bits count.
fn label_of(turn: Serial, announcement: &[u8]) -> Label {
    let [rank, hash] = [!turn, hash(&announcement)].map(|it| it >> (u64::BITS - HASH_BITS));
    Kind::Announcement.label(rank << HASH_BITS | hash)
}

/// It is never 0.
pub(super) fn tag_of(announcement: &[u8]) -> u16 {
    (hash(&announcement) as u16).max(1)
}
