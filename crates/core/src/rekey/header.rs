//! What a courier's frame says before its payload.

use super::Serial;

/// Random bytes come first. They choose the pieces, and keep apart two senders' frames of one slot.
const RANDOM_LEN: usize = 6;
pub(super) const HEADER_LEN: usize = RANDOM_LEN + 10;

#[derive(Clone, Copy)]
pub(super) struct Header {
    pub serial: Serial,
    pub content: Content,
}

#[derive(Clone, Copy)]
pub(super) enum Content {
    /// Pieces of an announcement of `len` bytes.
    Pieces { len: u16 },
    /// The roll of the stations that have it, from this byte on.
    Roll { offset: u16 },
}

impl Header {
    /// Writes the header over `bytes`, which are random.
    pub fn write(self, bytes: &mut [u8; HEADER_LEN]) {
        let (is_roll, number) = match self.content {
            Content::Pieces { len } => (0, len),
            Content::Roll { offset } => (1, offset),
        };
        bytes[2] = bytes[2] & !1 | is_roll;
        bytes[RANDOM_LEN..][..8].copy_from_slice(&self.serial.to_le_bytes());
        bytes[RANDOM_LEN + 8..].copy_from_slice(&number.to_le_bytes());
    }

    pub fn read(bytes: &[u8; HEADER_LEN]) -> Option<Self> {
        let (serial, rest) = bytes[RANDOM_LEN..].split_first_chunk()?;
        let content = match (bytes[2] & 1, u16::from_le_bytes(*rest.first_chunk()?)) {
            (0, 0) => return None,
            (0, len) => Content::Pieces { len },
            (_, offset) => Content::Roll { offset },
        };
        let serial = Serial::from_le_bytes(*serial);
        Some(Header { serial, content })
    }
}

/// 23 random bits of a header: the number of the frame's first piece.
pub(super) fn draw(bytes: &[u8; HEADER_LEN]) -> u32 {
    u32::from_le_bytes([bytes[0], bytes[1], bytes[2] >> 1, 0])
}
