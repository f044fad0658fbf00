//! What base camp keeps of its fleet for good, and what follows from that.

mod database;
mod reports;
mod summary;
mod timeline;

pub use database::History;
pub use reports::{Latest, Mark, Record, Reports};
pub use summary::Day;
pub(crate) use summary::{Departure, Summary};
pub use timeline::{Census, Decided, Moment, Period, Span, Timeline};
