//! The room that a run on a fence gives to what rovers seal.

use super::room::{MAX_SENDERS, TERM_BITS, bundle_room};
use super::rows::RowSize;
use crate::algorithms::BID_BITS;
use crate::{Class, Fleet, MAX_FIELDS, TAG_LEN};

/// The cipher of rows needs 20 bits.
const LEAST_VALUES_LEN: usize = 3;

/// What a proposal needs for each row's runs and its share of claims, if rovers often restart.
const OPEN_ROW_BITS: usize = 12;

/// What a proposal needs for its head and its columns' codes.
const HEAD_LEN: usize = 96;

/// The room in a state for its run and season, the census's incumbency and the lengths of the others.
pub(crate) const STATE_HEAD_LEN: usize = 32;

/// The epoch and the run that a state names to the relays.
const PAGE_LEN: usize = 8;

/// Receipts and bundles are padded to multiples of these.
pub(crate) const RECEIPTS_STEP: usize = 128;
pub(crate) const BUNDLE_STEP: usize = 32;

/// The most that a bundle gains as it is sealed: a run, a sender, padding, a tag and a length.
const BUNDLE_SEAL_LEN: usize = 10 + BUNDLE_STEP + TAG_LEN;

/// Handovers may lengthen a proposal by its room divided by this, which the spread has time for.
const HANDOVERS_SHARE: usize = 8;

/// The room for 10 to 20 handovers. A small fleet's launch and blobs have that to spare.
const LEAST_HANDOVERS_LEN: usize = 160;

/// In bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SealedLengths {
    /// One rover's values, with any tail.
    pub values: usize,
    /// The part of the longest row that is for its lags and its claim.
    pub open: usize,
    pub usual_row: usize,
    pub longest_row: usize,
    /// With no more receipts than a run's senders leave.
    pub state: usize,
    /// The most that its receipts may take. They then leave no room for orders.
    pub receipts: usize,
    /// The longest, or 0 with no room for orders.
    pub bundle: usize,
    /// A state and a run's bundles.
    pub enclosures: usize,
    pub proposal: usize,
    /// The part of that which is for the rows' salts.
    pub salts: usize,
    /// What it needs more if an algorithm's state has not come: each row of the last run, with an alias and a length.
    pub displaced: usize,
    /// What it needs more if no rover has read the last run: each row of that, and a bit for its alias.
    pub unread: usize,
    /// What the snapshot's handovers may add to a proposal.
    pub handovers: usize,
}

impl Fleet {
    /// Whether its sealed rows have a makeup and a check. Short ones have not, nor the very widest.
    pub(crate) fn has_tails(&self) -> bool {
        self.sealed_lengths().values > self.class().values_len()
    }

    pub(crate) fn row_size(&self) -> RowSize {
        (self.timetable()).map_or(RowSize::Full, |it| it.load().row_size)
    }

    pub(crate) fn sealed_lengths(&self) -> SealedLengths {
        self.class().sealed_lengths(self.row_size())
    }
}

impl Class {
    /// The bytes of one rover's values, before they are sealed.
    pub(crate) fn values_len(&self) -> usize {
        ((self.input_bits + TERM_BITS).div_ceil(8)).clamp(LEAST_VALUES_LEN, 4 * MAX_FIELDS)
    }

    pub(crate) fn sealed_lengths(&self, size: RowSize) -> SealedLengths {
        let (values, open) = (size.sealed_len(self.values_len()), size.open_len());
        let with_orders = |len: usize| if self.order_bytes > 0 { len } else { 0 };
        let receipts = with_orders(2 * RECEIPTS_STEP);
        let state = PAGE_LEN + STATE_HEAD_LEN + self.state_bytes + receipts + TAG_LEN;
        let bundles = |count| with_orders(bundle_room(self.order_bytes) + count * BUNDLE_SEAL_LEN);
        let enclosures = state + bundles(MAX_SENDERS);
        let bits = self.rovers() * (8 * values + OPEN_ROW_BITS) + self.stations - self.rovers();
        let salts = self.rovers() * size.salt_len();
        let proposal = HEAD_LEN + bits.div_ceil(8) + salts + enclosures;
        SealedLengths {
            values,
            open,
            // After a morning's start every row has a salt.
            usual_row: values + 1 + size.salt_len() / 2,
            longest_row: values + open + with_orders(BID_BITS as usize / 8),
            state,
            receipts: receipts + bundles(MAX_SENDERS),
            bundle: bundles(1),
            enclosures,
            proposal,
            salts,
            displaced: self.state_bytes.min(1) * self.rovers() * (values + 3),
            unread: self.rovers() * values + self.rovers().div_ceil(8),
            handovers: (proposal / HANDOVERS_SHARE).max(LEAST_HANDOVERS_LEN),
        }
    }
}
