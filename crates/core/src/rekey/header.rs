//! What a courier's frame says before its payload.

use super::Serial;
use crate::wire::pieces::HEADER_LEN;

/// Random bytes come first, to keep apart two senders' frames of one slot.
const RANDOM_LEN: usize = HEADER_LEN - 11;

#[derive(Clone, Copy)]
pub(super) struct Header {
    pub serial: Serial,
    pub content: Content,
}

#[derive(Clone, Copy)]
pub(super) enum Content {
    /// Pieces of an announcement of `len` bytes, whose signature the sender has checked.
    Pieces { len: u16 },
    /// The same from a sender that is still gathering them.
    Hearsay { len: u16 },
    /// The roll of the stations that have it, from this byte on.
    Roll { offset: u16 },
}

impl Header {
    /// Writes the header over `bytes`, which are random.
    pub fn write(self, bytes: &mut [u8; HEADER_LEN]) {
        let (kind, number) = match self.content {
            Content::Pieces { len } => (0, len),
            Content::Hearsay { len } => (1, len),
            Content::Roll { offset } => (2, offset),
        };
        let fields = [
            &[kind][..],
            &self.serial.to_le_bytes(),
            &number.to_le_bytes(),
        ];
        bytes[RANDOM_LEN..].copy_from_slice(&fields.concat());
    }

    pub fn read(bytes: &[u8; HEADER_LEN]) -> Option<Self> {
        let (kind, rest) = bytes[RANDOM_LEN..].split_first()?;
        let (serial, rest) = rest.split_first_chunk()?;
        let content = match (kind, u16::from_le_bytes(*rest.first_chunk()?)) {
            (0, len @ 1..) => Content::Pieces { len },
            (1, len @ 1..) => Content::Hearsay { len },
            (2, offset) => Content::Roll { offset },
            _ => return None,
        };
        let serial = Serial::from_le_bytes(*serial);
        Some(Header { serial, content })
    }
}
