//! Every command's arguments and printing.

mod arguments;
pub mod audit;
pub mod bind;
pub mod camp;
pub mod check;
pub mod client;
pub mod fleet;
pub mod generate;
mod meter;
pub mod plan;
pub mod search;
pub mod stand_in;
pub mod station;
mod terminal;
