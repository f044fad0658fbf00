//! `simulate`, `cluster`, `fault` and `demo`, as a user runs them.

#[path = "../common/mod.rs"]
mod common;
mod epochs;
mod falsified;
mod faults;
mod hiding;
mod launcher;
mod moved;
mod options;
mod parity;
mod running;
mod workbench;
