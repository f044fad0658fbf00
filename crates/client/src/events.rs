//! The station's stream of events.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use crate::transport::{connect, parse};
use crate::{Client, Error, Problem, RunReport};

/// Each run's report as it ends, and again if the station learns its result later.
#[derive(Debug)]
pub struct RunEvents {
    stream: BufReader<UnixStream>,
    /// What has arrived of the next event, or of the response's head.
    block: Vec<u8>,
    cursor: String,
}

impl Client {
    /// Follows the runs from a run's number, or from an earlier [`RunEvents::cursor`].
    pub fn run_events(&self, from: &str) -> Result<RunEvents, Error> {
        let mut stream = connect(&self.socket, self.timeout)?;
        let query = String::from_iter(form_urlencoded::byte_serialize(from.as_bytes()));
        // The answer to HTTP/1.0 has no chunks.
        let request = format!("GET /v1/events?from={query} HTTP/1.0\r\n\r\n");
        (stream.write_all(request.as_bytes())).map_err(Error::NoAnswer)?;
        Ok(RunEvents {
            stream: BufReader::new(stream),
            block: Vec::new(),
            cursor: from.to_owned(),
        })
    }
}

impl RunEvents {
    /// Where to go on after the reports that were returned. It holds across restarts.
    pub fn cursor(&self) -> &str {
        &self.cursor
    }

    /// The next report, or none after a silence of `wait`, which must not be zero.
    pub fn next(&mut self, wait: Duration) -> Result<Option<RunReport>, Error> {
        (self.stream.get_ref().set_read_timeout(Some(wait))).map_err(Error::NoAnswer)?;
        loop {
            match self.stream.read_until(b'\n', &mut self.block) {
                Ok(0) => return Err(Error::NoAnswer(ErrorKind::UnexpectedEof.into())),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                Err(error) => return Err(Error::NoAnswer(error)),
                Ok(_) if self.block.ends_with(b"\n\n") || self.block.ends_with(b"\r\n\r\n") => {}
                Ok(_) => continue,
            }
            let block = std::mem::take(&mut self.block);
            let block = String::from_utf8_lossy(&block);
            let field = |name| block.lines().find_map(|line| line.strip_prefix(name));
            if field("HTTP/1.0 ").is_some_and(|status| !status.starts_with("200")) {
                (self.stream.read_to_end(&mut self.block)).map_err(Error::NoAnswer)?;
                return Err(parse::<Problem>(&self.block)?.into());
            }
            if let [Some("run"), Some(id), Some(data)] = ["event: ", "id: ", "data: "].map(field) {
                let report = parse(data.as_bytes())?;
                self.cursor = id.to_owned();
                return Ok(Some(report));
            }
        }
    }
}
