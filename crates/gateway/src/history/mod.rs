//! What base camp keeps of its fleet for good, and what follows from that.

mod database;
mod summary;
mod timeline;

pub use database::History;
pub use summary::Day;
pub(crate) use summary::{Departure, Summary};
pub use timeline::{Census, Decided, Moment, Period, Span, Timeline};
