//! What one frame carries of a blob.

use serde::Serialize;

use super::format::{Format, KEY};
use crate::wire::bits::{BitReader, BitWriter, Malformed};
use crate::wire::blob::Share;

const KIND: u32 = 3;

/// What a blob holds. The greatest is the most urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(crate) enum Kind {
    Results,
    Orders,
    State,
    /// A rover's copy, which serves only a recovery.
    Snapshot,
    Announcement,
    /// One urgent order.
    Urgent,
    /// A relay's copy, for acceptors that lack it.
    Replica,
}

/// Names a blob. Of one kind, the greatest key goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(crate) struct Label {
    pub kind: Kind,
    pub key: u64,
}

/// A sum of some of one blob's pieces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct BlobShare {
    pub label: Label,
    pub share: Share,
}

impl Kind {
    pub(super) const ALL: [Kind; 7] = [
        Kind::Results,
        Kind::Orders,
        Kind::State,
        Kind::Snapshot,
        Kind::Announcement,
        Kind::Urgent,
        Kind::Replica,
    ];

    pub fn label(self, key: u64) -> Label {
        let key = key % (1 << KEY);
        Label { kind: self, key }
    }
}

impl BlobShare {
    /// The bits before its bytes.
    pub(super) const HEAD: u32 = KIND + KEY + Share::HEAD;

    pub(super) fn emit(&self, bits: &mut BitWriter) {
        bits.put(self.label.kind as u64, KIND);
        bits.put(self.label.key, KEY);
        self.share.write(bits);
    }

    pub(super) fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let kind = Kind::ALL.get(bits.take(KIND)? as usize);
        Ok(BlobShare {
            label: kind.ok_or(Malformed::OutOfRange)?.label(bits.take(KEY)?),
            share: Share::read(bits, format.blob_piece_len)?,
        })
    }
}
