//! The client API: HTTP and JSON on a Unix socket, one request to a connection.

mod call;
mod connection;
#[cfg(test)]
mod fuzz;
mod http;
mod journal;
mod listener;
mod metrics;
mod records;
mod server;
mod status;

pub(crate) use server::Server;

const OPENAPI: &str = include_str!("../../openapi.json");
