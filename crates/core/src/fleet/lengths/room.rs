//! The room that a run gives an entry and a bundle of orders.

use crate::wire::bits::number_len;
use crate::{Field, FieldKind};

pub(crate) const COMMIT_LAG_BITS: u32 = 8;

/// What the census's term takes, beyond a class's `input_bits`.
pub(crate) const TERM_BITS: usize = 1;

/// The width of the number that tells two starts of a rover apart.
pub(crate) const SALT_BITS: u32 = 31;

/// What an entry and a row say of the inputs that each tally is made of.
pub(crate) const MAKEUP_BITS: u32 = 2;

/// A claim with nothing but its salt.
const SALTED_BITS: u32 = SALT_BITS + 1;

/// The room for the lags of a rover that has missed a few runs.
const SHORT_LAG_BITS: u32 = 12;

/// The room that an order takes beyond its text.
pub(crate) const ORDER_OVERHEAD: usize = 16;

/// The most stations whose orders one run carries.
pub(crate) const MAX_SENDERS: usize = 4;

/// The most bytes that an order has beyond its text.
const MAX_OVERHEAD: usize = 25;

/// The longest result that is passed on. With the number of runs held, it bounds a station's memory.
pub(crate) const MAX_RESULT_LEN: usize = 16 * 1024;

/// The most bits that an entry takes.
pub(crate) fn entry_room(fields: &[Field]) -> usize {
    let longest = |field: &Field| number_len(field.stored_max().into(), field.bits);
    let memos = || fields.iter().filter(|it| it.kind == FieldKind::Memo);
    let (all, memo_bits): (u32, u32) =
        (fields.iter().map(longest).sum(), memos().map(longest).sum());
    let long_lags = number_len(u32::MAX.into(), u32::BITS)
        + number_len((1 << COMMIT_LAG_BITS) - 1, COMMIT_LAG_BITS);
    let without_memos = long_lags + (all - memo_bits + memos().count() as u32).max(SALTED_BITS);
    1 + without_memos.max(SHORT_LAG_BITS + all) as usize
        + MAKEUP_BITS as usize * tallies(fields).count()
}

/// The places of the tallies among `fields`.
pub(crate) fn tallies(fields: &[Field]) -> impl Iterator<Item = usize> {
    (0..fields.len()).filter(|&it| fields[it].kind == FieldKind::Tally)
}

/// The most bytes that postcard makes of a bundle, in a class with room for `order_bytes`.
pub(crate) fn bundle_room(order_bytes: usize) -> usize {
    let room = order_bytes + ORDER_OVERHEAD;
    1 + room + room / ORDER_OVERHEAD * (MAX_OVERHEAD - ORDER_OVERHEAD)
}
