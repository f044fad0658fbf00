//! The announcements that a station passes on, and those that have reached it.

use alloc::vec::Vec;

use super::blob_buffer::BlobBuffer;
use crate::carrier::Command;
use crate::chain::Named;
use crate::fence::frames::{Kind, Label};
use crate::snapshot::hash;
use crate::{Fleet, Run, Serial};

#[derive(Clone, Default)]
pub(super) struct Announcements {
    /// The root is asked whether it has the first.
    pub outgoing: Vec<Announcement>,
    /// The others that the last run brought.
    pub arrived: Vec<Vec<u8>>,
    /// What the first is.
    pub command: Option<Command>,
}

#[derive(Clone)]
pub(super) struct Announcement {
    pub label: Label,
    pub bytes: Vec<u8>,
}

impl Announcements {
    pub fn announce(&mut self, announcements: &[(Serial, &[u8])]) {
        let labelled = |&(serial, bytes): &(_, &[u8])| Announcement {
            label: label_of(serial, bytes),
            bytes: bytes.into(),
        };
        self.outgoing = announcements.iter().map(labelled).collect();
    }

    /// The tag and the name of its command, if a proposal of `run` may name that.
    pub fn due_after(&self, fleet: &Fleet, run: Run) -> Option<(u16, Named)> {
        Some((
            tag_of(&self.outgoing.first()?.bytes),
            self.command?.due_after(fleet, run)?,
        ))
    }

    pub fn end_run(&mut self, blob_buffer: &BlobBuffer) {
        let whole = blob_buffer
            .whole(Kind::Announcement)
            .map(|(_, bytes)| bytes);
        let is_new = |bytes: &Vec<u8>| self.outgoing.iter().all(|own| own.bytes != *bytes);
        self.arrived = whole.filter(is_new).collect();
    }
}

/// A serial begins with 20 bits of its epoch's number. The lower goes first.
pub(super) fn label_of(serial: Serial, announcement: &[u8]) -> Label {
    Kind::Announcement.label(!serial >> 44 << 20 | hash(&announcement) >> 44)
}

/// It is never 0.
pub(super) fn tag_of(announcement: &[u8]) -> u16 {
    (hash(&announcement) as u16).max(1)
}
