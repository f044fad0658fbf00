//! One client's socket, from its request to the end of its response.

use std::io::{ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use mio::net::UnixStream;
use quiet_mesh_core::Run;

use super::call::{Call, FateQuery};
use super::http::{self, CONTINUE, Failure, Parsed, Response};

/// How long a client may take to send its request, and again to read the response.
pub(super) const PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Connection {
    pub stream: UnixStream,
    pub phase: Phase,
    pub deadline: Instant,
}

pub(super) enum Phase {
    Reading {
        bytes: Vec<u8>,
        continued: bool,
    },
    /// For the disk's thread, which answers under the connection's ticket.
    Saving {
        /// For an input that came with no key.
        issued_key: Option<String>,
    },
    Watching(Watch),
    Writing(Vec<u8>),
    Closed,
}

/// A question that the end of a run may answer.
pub(super) enum Watch {
    Run(Run),
    Fate(FateQuery),
}

impl Connection {
    pub fn new(stream: UnixStream) -> Self {
        Connection {
            stream,
            phase: Phase::Reading {
                bytes: Vec::new(),
                continued: false,
            },
            deadline: Instant::now() + PATIENCE,
        }
    }

    /// Reads what has arrived, and returns the call once it is whole. [`http::parse`] refuses a
    /// request past the limits, which bounds this loop and the buffer.
    pub fn read(&mut self) -> Option<Result<Call, Failure>> {
        let Phase::Reading { bytes, continued } = &mut self.phase else {
            return None;
        };
        let mut chunk = [0; 1024];
        loop {
            match self.stream.read(&mut chunk) {
                Ok(0) => return Some(Err(http::bad_request("the request is cut short"))),
                Ok(count) => bytes.extend(&chunk[..count]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                Err(error) => return Some(Err(http::bad_request(error))),
            }
            match http::parse(bytes) {
                Ok(Parsed::Whole(request)) => return Some(Call::of(&request)),
                Ok(Parsed::Partial { expects_continue }) => {
                    if expects_continue && !std::mem::replace(continued, true) {
                        // A client that does not get this sends its body anyway, or times out.
                        let _ = self.stream.write(CONTINUE);
                    }
                }
                Err(failure) => return Some(Err(failure)),
            }
        }
    }

    pub fn enter(&mut self, phase: Phase, at_most: Duration) {
        (self.phase, self.deadline) = (phase, Instant::now() + at_most);
    }

    pub fn respond(&mut self, response: Result<Response, Failure>) {
        let bytes = response.unwrap_or_else(Response::from).into_bytes();
        self.enter(Phase::Writing(bytes), PATIENCE);
        self.write();
    }

    pub fn write(&mut self) {
        let Phase::Writing(bytes) = &mut self.phase else {
            return;
        };
        while !bytes.is_empty() {
            match self.stream.write(bytes) {
                Ok(count) => drop(bytes.drain(..count)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(_) => break,
            }
        }
        self.phase = Phase::Closed;
    }
}
