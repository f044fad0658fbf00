//! Whole runs on the fence.

mod air;
mod floors;
mod runs;
