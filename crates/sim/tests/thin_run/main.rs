//! Whole runs on the thin fence.

mod air;
mod floors;
mod runs;
