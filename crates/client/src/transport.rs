//! One HTTP exchange on a connection of its own.

use std::io::{self, ErrorKind, Read, Write};
use std::marker::PhantomData;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use quiet_mesh_radio::with_short_path;
use serde::de::DeserializeOwned;

use crate::{Error, Problem};

/// A request that has been sent. One thread can have many under way, and poll their descriptors.
#[derive(Debug)]
pub struct Pending<T> {
    stream: UnixStream,
    answer: PhantomData<fn() -> T>,
}

impl<T> Pending<T> {
    pub(crate) fn send(
        socket: &Path,
        method_and_target: &str,
        body: &str,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let mut stream = connect(socket, timeout).map_err(|cause| Error::Unreachable {
            socket: socket.into(),
            cause,
        })?;
        let request = format!(
            "{method_and_target} HTTP/1.1\r\nHost: station\r\nContent-Type: application/json\r\n\
             Content-Length: {}\r\n\r\n{body}",
            body.len()
        );
        match stream.write_all(request.as_bytes()) {
            // A station that refuses a request early closes, and its reason can still be read.
            Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(Error::NoAnswer(error)),
            _ => Ok(Pending {
                stream,
                answer: PhantomData,
            }),
        }
    }

    pub(crate) fn body(mut self) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        let read = self.stream.read_to_end(&mut bytes);
        match split(&bytes)? {
            Some((200, body)) => Ok(body.to_vec()),
            Some((_, body)) => Err(parse::<Problem>(body)?.into()),
            None => Err(Error::NoAnswer(match read {
                Ok(_) => io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection"),
                Err(error) if error.kind() == ErrorKind::WouldBlock => ErrorKind::TimedOut.into(),
                Err(error) => error,
            })),
        }
    }
}

impl<T: DeserializeOwned> Pending<T> {
    /// Blocks until the answer is here.
    pub fn finish(self) -> Result<T, Error> {
        parse(&self.body()?)
    }
}

impl<T> AsFd for Pending<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

/// A blocking connect would hang for ever on the full backlog of a stopped station.
fn connect(socket: &Path, timeout: Duration) -> io::Result<UnixStream> {
    let stream = with_short_path(socket, |path| mio::net::UnixStream::connect(path))?;
    let stream = UnixStream::from(stream);
    stream.set_nonblocking(false)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.set_write_timeout(Some(timeout))?;
    Ok(stream)
}

/// The status code and the body, if the whole response is there.
fn split(bytes: &[u8]) -> Result<Option<(u16, &[u8])>, Error> {
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head) = response.parse(bytes).map_err(malformed)? else {
        return Ok(None);
    };
    let length = (response.headers.iter())
        .find(|header| header.name.eq_ignore_ascii_case("content-length"))
        .ok_or_else(|| malformed("it has no length"))?;
    let length: usize = parse(length.value)?;
    Ok(response.code.zip(bytes[head..].get(..length)))
}

fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(json).map_err(malformed)
}

fn malformed(cause: impl ToString) -> Error {
    Error::Malformed(cause.to_string())
}
