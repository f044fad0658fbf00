//! The fence's laws of speaking and its acceptors' lock, on every case.

mod laws;
mod lock;
