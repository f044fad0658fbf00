//! The values of a store's [records](crate::Record), for a program that writes a store of its own.

pub use crate::snapshot::handovers::Handover;
pub use crate::snapshot::orders::Moment;
pub use crate::snapshot::rows::{Name, RowSalt};
pub use crate::storage::lineage::{Head, Lineage};
pub use crate::storage::log::forgotten::Forgotten;
pub use crate::storage::log::key::Key;
pub use crate::storage::log::loss::{Listed, ListedKey, Loss, Trace};
pub use crate::storage::log::makeup::Makeup;
pub use crate::storage::log::passed_over::list_passed_over;
pub use crate::storage::log::records::{Given, Logged, Session, State};
pub use crate::storage::log::{Gap, Log, Stint, Writer};
pub use crate::storage::voter::MarkRecord;
