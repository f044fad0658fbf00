//! The bytes inside a frame of gossip.

pub(crate) mod frame;
#[cfg(test)]
mod golden;
pub(crate) mod header;
pub(crate) mod layout;
pub(crate) mod parity;
pub(crate) mod rows;
pub(crate) mod sample;
pub(crate) mod widths;
