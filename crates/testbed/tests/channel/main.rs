//! The channel and the station's driver, over real sockets, with a toy protocol in the stations.

mod admission;
mod faults;
mod fence;
mod fixture;
mod playing;
mod shards;
mod timekeeping;
mod toy;
mod turns;
