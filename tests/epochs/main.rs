//! Keys and epochs in a fleet of real station processes.

mod advice;
mod breaks;
#[path = "../common/mod.rs"]
mod common;
mod erasure;
mod fence;
mod field;
mod fleet;
mod forced;
mod hiding;
mod interrupted;
mod lost_files;
mod mishaps;
mod missed;
mod moves;
mod old_fence;
mod old_folders;
mod old_rows;
mod open;
mod over_the_air;
mod periods;
mod repeats;
mod reports;
mod restore;
mod rests;
mod routine;
mod stolen;
mod stragglers;
mod succession;
mod theft;
mod twins;
mod unasked;
mod upgrade;
mod voters;
mod wrong_clock;
