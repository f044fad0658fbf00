//! The fence's laws of speaking and its deputies' lock, on every case.

mod laws;
mod lock;
