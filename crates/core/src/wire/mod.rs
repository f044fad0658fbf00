//! Bits, numbers and long messages, as any frame holds them.

pub(crate) mod bits;
pub(crate) mod blob;
pub(crate) mod column;
#[cfg(test)]
pub(crate) mod golden;
pub(crate) mod mix;
