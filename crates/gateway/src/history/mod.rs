//! What base camp keeps of its fleet for good, and what follows from that.

mod camp;
mod database;
mod dating;
mod editions;
mod known;
mod merge;
mod moment;
mod records;
mod reports;
mod summary;
#[cfg(test)]
mod tests;
mod timeline;

pub(crate) use database::CURSOR;
pub use database::History;
pub(crate) use editions::NO_RUN;
pub(crate) use known::Known;
pub use merge::Merged;
pub use moment::Moment;
pub(crate) use records::{Backlog, Claim};
pub use records::{Mark, Record};
pub use reports::{Latest, Reports};
pub use summary::Day;
pub(crate) use summary::{Departure, Summary};
pub use timeline::{Census, Decided, Period, Span, Timeline};
