//! The bytes of the fence's frames. Each kind is a type that implements [`Frame`], and that alone knows its
//! fields and their widths. The README beside this file says how to add a field.
//!
//! A frame's body is its sender's [`Sign`], then the fields of its type, then zeros. No field names the
//! type, since the block does.

mod acceptors;
mod ask;
mod blob_share;
mod cell;
mod crossings;
mod exchange;
mod format;
mod frame;
mod naming;
mod roll_call;
mod rows;
mod sign;
mod signers;
#[cfg(test)]
mod tests;

pub use acceptors::{Locked, Offer};
pub(crate) use ask::Ask;
pub(crate) use blob_share::{BlobShare, Kind, Label};
pub use cell::Borrowed;
pub(crate) use cell::{
    Acknowledgement, Admission, Call, CallRequests, CellBlob, ECHOED, Echo, Entry, Halves,
    Invitation, Knock,
};
pub(crate) use crossings::{
    Cargo, Decision, Delivery, Gathered, Lacked, Piece, RetryRequest, Rousing, Summons, TextId,
    row_room,
};
pub(crate) use exchange::{Exchanged, Stock};
pub use format::ACCEPTORS;
pub(crate) use format::{Format, PASSES};
pub(crate) use frame::{Frame, Incoming, Outgoing};
pub use naming::Name;
pub(crate) use naming::{Down, Heard, Holdings, NamedList, Naming, RaiseAndNaming};
pub use roll_call::Reply;
pub(crate) use roll_call::{Raise, RollAnswer, Verdict};
pub(crate) use rows::{ASKS, BATTERY_TURNS, ListSize, Row, RowList, RowNumbers};
pub use sign::Sign;
pub(crate) use signers::{Bitmap, Count, Signers, VOTER_ENTRY, VoterEntries, on_page};
