//! Changes of the fleet.

mod ancestors;

pub use ancestors::Ancestors;
