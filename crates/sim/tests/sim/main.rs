//! The simulator, and the protocol played in it.

mod algorithms;
mod announcements;
mod book;
mod census;
mod changeovers;
mod crowds;
mod fence;
mod fleets;
mod floors;
mod gaps;
mod healing;
mod learned;
mod loads;
mod log;
mod lost_runs;
mod medium;
mod notices;
mod orders;
mod repeats;
mod roots;
mod rosters;
mod season;
mod sinr;
mod tap;
mod terrain;
mod theft;
