//! One HTTP exchange on a connection of its own.

use std::io::{self, ErrorKind, Read, Write};
use std::marker::PhantomData;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use quiet_mesh_private::{MEMORY, folder_in_memory};
use quiet_mesh_radio::with_short_path;
use serde::de::DeserializeOwned;
use ureq_proto::client::state::RecvResponse;
use ureq_proto::client::{Call, RecvResponseResult, SendRequestResult};
use ureq_proto::http::{Request, StatusCode, header};

use crate::{Error, Problem, spare_socket};

/// Room for a request's head, apart from its target.
const HEADER_BYTES: usize = 256;

/// A request that has been sent. One thread can have many under way, and poll their descriptors.
#[derive(Debug)]
pub struct Pending<T> {
    stream: UnixStream,
    call: Call<RecvResponse>,
    answer: PhantomData<fn() -> T>,
}

impl<T> Pending<T> {
    pub(crate) fn send(
        socket: &Path,
        method_and_target: &str,
        body: &str,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let mut stream = connect(socket, timeout)?;
        let (call, request) = encode(method_and_target, body.as_bytes()).map_err(malformed)?;
        match stream.write_all(&request) {
            // A station that refuses a request early closes, and its reason can still be read.
            Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(Error::NoAnswer(error)),
            _ => Ok(Pending {
                stream,
                call,
                answer: PhantomData,
            }),
        }
    }

    pub(crate) fn body(mut self) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        let read = self.stream.read_to_end(&mut bytes);
        match decode(self.call, &bytes).map_err(malformed)? {
            Some((StatusCode::OK, body)) => Ok(body),
            Some((_, body)) => Err(parse::<Problem>(&body)?.into()),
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
pub(crate) fn connect(socket: &Path, timeout: Duration) -> Result<UnixStream, Error> {
    let open = || {
        let stream = with_short_path(socket, |path| mio::net::UnixStream::connect(path))
            .or_else(|error| connect_to_spare(socket).ok_or(error))?;
        let stream = UnixStream::from(stream);
        stream.set_nonblocking(false)?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        Ok(stream)
    };
    open().map_err(|cause| Error::Unreachable {
        socket: socket.into(),
        cause,
    })
}

/// A station is run by its folder's owner, or by root.
fn connect_to_spare(socket: &Path) -> Option<mio::net::UnixStream> {
    let folder = socket.with_file_name(".").metadata().ok()?;
    [folder.uid(), 0].into_iter().find_map(|user| {
        let memory = folder_in_memory(MEMORY.as_ref(), user).ok()?;
        mio::net::UnixStream::connect(memory.join(spare_socket(&folder))).ok()
    })
}

/// A request's bytes, and the call that reads its response.
fn encode(
    method_and_target: &str,
    body: &[u8],
) -> Result<(Call<RecvResponse>, Vec<u8>), Box<dyn std::error::Error>> {
    let (method, target) = method_and_target.split_once(' ').ok_or("no method")?;
    let request = (Request::builder().method(method))
        .uri(format!("http://station{target}"))
        .header(header::CONTENT_TYPE, "application/json")
        .header(header::CONTENT_LENGTH, body.len());
    let mut call = Call::new(request.body(())?)?;
    call.force_send_body();
    let mut call = call.proceed();
    let mut bytes = vec![0; HEADER_BYTES + target.len() + body.len()];
    let mut len = call.write(&mut bytes)?;
    let call = match call.proceed()? {
        Some(SendRequestResult::RecvResponse(call)) => Some(call),
        Some(SendRequestResult::SendBody(mut call)) => {
            len += call.write(body, &mut bytes[len..])?.1;
            call.proceed()
        }
        _ => None,
    };
    bytes.truncate(len);
    Ok((call.ok_or("the request is too long")?, bytes))
}

/// The status code and the body, if the whole response is there.
fn decode(
    mut call: Call<RecvResponse>,
    bytes: &[u8],
) -> Result<Option<(StatusCode, Vec<u8>)>, ureq_proto::Error> {
    let (head_len, Some(head)) = call.try_response(bytes, false)? else {
        return Ok(None);
    };
    let Some(RecvResponseResult::RecvBody(mut call)) = call.proceed() else {
        return Ok(Some((head.status(), Vec::new())));
    };
    let mut body = vec![0; bytes.len()];
    let (_, body_len) = call.read(&bytes[head_len..], &mut body)?;
    body.truncate(body_len);
    Ok(call.can_proceed().then_some((head.status(), body)))
}

pub(crate) fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(json).map_err(malformed)
}

fn malformed(cause: impl ToString) -> Error {
    Error::Malformed(cause.to_string())
}
