//! Keys, the seal around every frame, and the encryption of an epoch for all but the retired.

pub(crate) mod broadcast;
pub(crate) mod erased;
#[cfg(test)]
pub(crate) mod golden;
pub(crate) mod keys;
mod numerals;
pub(crate) mod ratchet;
pub(crate) mod readers;
pub(crate) mod rows;
pub(crate) mod salts;
pub(crate) mod seal;
pub(crate) mod secrets;
mod short_siv;
pub(crate) mod square;
pub(crate) mod stack;
pub(crate) mod window;
