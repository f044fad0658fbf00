//! The bytes inside a frame.

pub(crate) mod bits;
pub(crate) mod blob;
pub(crate) mod column;
pub(crate) mod frame;
#[cfg(test)]
pub(crate) mod golden;
pub(crate) mod header;
pub(crate) mod layout;
pub(crate) mod mix;
pub(crate) mod parity;
pub(crate) mod rows;
pub(crate) mod sample;
pub(crate) mod widths;
