//! An epoch's name on the air: its number, and when it was made.

/// Orders a fleet's announcements. A later one has a higher serial.
pub type Serial = u64;

/// The bits of a [`Serial`] that hold the time at which its epoch was made. The rest hold its number.
const ISSUED_BITS: u32 = 44;

/// The highest number that a [`Serial`] has room for.
pub const MAX_EPOCH: u32 = (Serial::MAX >> ISSUED_BITS) as u32;

/// That of an `epoch` which was made at this time.
pub fn serial_of(epoch: u32, issued_ms: u64) -> Serial {
    (Serial::from(epoch) << ISSUED_BITS) | (issued_ms % (1 << ISSUED_BITS))
}

pub(crate) fn number_of(serial: Serial) -> u32 {
    (serial >> ISSUED_BITS) as u32
}

pub(crate) fn issued_ms_of(serial: Serial) -> u64 {
    serial % (1 << ISSUED_BITS)
}
