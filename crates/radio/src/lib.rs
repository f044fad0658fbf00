//! A Quiet Mesh station's radio interface, and the protocols of the channel process.
//!
//! A station implements [`Host`], and drives the [`Radio`] that a [`Driver`] makes. An [`Address`]
//! is the driver for the channel process, with which it speaks the [`wire`] protocol. Whoever runs
//! the channel steers it through [`control`]. [`modem`] has the driver for a serial line.

#![warn(missing_docs)]

mod address;
mod connection;
pub mod control;
mod driver;
mod interface;
pub mod modem;
pub mod wire;

pub use address::{Address, with_short_path};
pub use connection::{Connection, Outlet, Received};
pub use interface::{Driver, LinkState, Radio};
pub use mio;
pub use quiet_mesh_core::{Fix, Host, Planning};
pub use wire::{PublicFleet, Spot};
