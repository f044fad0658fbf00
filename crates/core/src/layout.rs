//! The values of a store's [records](crate::Record), for a program that writes a store of its own.

pub use crate::book::handovers::Handover;
pub use crate::book::orders::Moment;
pub use crate::book::rows::{Name, RowSalt};
pub use crate::storage::lineage::{Head, Lineage};
pub use crate::storage::log::passed_over::list_passed_over;
pub use crate::storage::log::records::{Given, Key, Logged, Session, State};
pub use crate::storage::log::{Gap, Log, Stint, Writer};
