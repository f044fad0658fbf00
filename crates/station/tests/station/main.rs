//! Real daemons on threads, with real folders, sockets and a real channel.

mod alarms;
mod api;
mod cache;
mod changeover;
mod clock;
mod disk;
mod epochs;
mod events;
mod fates;
mod fixture;
mod golden;
mod identity;
mod lockstep;
mod openapi;
mod orders;
mod relays;
mod replays;
mod runs;
mod script;
mod slow_algorithm;
mod stalled_clock;
mod store;
mod upgrade;
mod wrong_clock;
mod wrong_clock_traces;
mod wrong_clock_twins;
