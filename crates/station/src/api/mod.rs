//! The client API: HTTP and JSON on a Unix socket, one request to a connection.
//!
//! [`server`] is the transport. It makes a [`call`] of each request, which [`handlers`] answers.

mod alarms;
mod batteries;
mod call;
mod cause;
mod events;
#[cfg(test)]
mod fuzz;
mod handlers;
mod http;
mod journal;
mod listener;
mod lobby;
mod metrics;
mod orders;
mod recall;
mod records;
mod recovery;
mod room;
mod server;
mod status;
mod stopped;
mod turns;

pub(crate) use server::Server;
pub use stopped::{StoppedLog, read_history};

const OPENAPI: &str = include_str!("../../openapi.json");
