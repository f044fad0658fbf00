//! A station's own inputs. The [`intake`] numbers each [`input`] and takes it once, and the [`ledger`]
//! sums them. The [`index`] says which a disk has taken, and with a client's [`receipt`] that tells
//! an input's [`fate`].

pub(crate) mod fate;
pub(crate) mod holdings;
pub(crate) mod index;
pub(crate) mod input;
pub(crate) mod intake;
pub(crate) mod ledger;
pub(crate) mod notes;
pub(crate) mod receipt;
