//! A table's positions, and the signs that they are not what their author meant.

pub mod degrees;
pub mod frame;
pub mod precision;
pub mod runs;
pub mod summaries;
mod twice;
pub mod units;
