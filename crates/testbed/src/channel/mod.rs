//! The Quiet Mesh channel process, which plays the air for station processes.
//!
//! A [`Channel`] alone knows where the stations are. It collects their plans, applies the channel
//! rule, carries the frames that somebody hears, and writes the tap. It holds no key.
//!
//! The `conductor` moves the clock, the `flow` carries each block's frames in causal order, and
//! the `endpoints` talk to the stations. The `server` owns the sockets. Over several machines a
//! channel is cut into shards, each of which serves one `territory` and talks to its `peers`.

mod admission;
mod block;
mod calendar;
mod conductor;
mod config;
mod endpoints;
mod flow;
mod folder;
mod pace;
mod peers;
mod process;
mod recorder;
mod refusals;
mod resolver;
mod senders;
mod server;
mod steering;
mod territory;
mod trace;

pub use config::Config;
pub(crate) use process::{raise_descriptor_limit, thread_states};
pub use server::Channel;
