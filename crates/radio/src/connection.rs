use std::io::{self, ErrorKind, Read, Write};

use mio::event::Source;
use mio::net::{TcpStream, UnixStream};
use mio::{Interest, Registry, Token};

use crate::{Address, with_short_path};

/// The least room that a read is given.
const READ_BYTES: usize = 4096;

/// A non-blocking socket of either kind.
pub trait Stream: Read + Write + Source + Send {}

impl<T: Read + Write + Source + Send> Stream for T {}

/// What one read brought.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Received {
    /// No bytes were waiting.
    Nothing,
    /// All the bytes that were waiting. The other end may have closed after them.
    All,
    /// As many bytes as there was room for.
    Part,
}

/// A non-blocking socket with a buffer each way.
pub struct Connection {
    stream: Box<dyn Stream>,
    token: Token,
    watching_writes: bool,
    input: Vec<u8>,
    filled: usize,
    /// What the next [`Self::flush`] sends.
    pub output: Vec<u8>,
}

impl Connection {
    /// Registers `stream` for reading under `token`.
    pub fn new(mut stream: Box<dyn Stream>, registry: &Registry, token: Token) -> io::Result<Self> {
        registry.register(&mut stream, token, Interest::READABLE)?;
        Ok(Connection {
            stream,
            token,
            watching_writes: false,
            input: Vec::new(),
            filled: 0,
            output: Vec::new(),
        })
    }

    /// Starts to connect. A failure may show only on a later read or flush.
    pub fn to(address: &Address, registry: &Registry, token: Token) -> io::Result<Self> {
        let stream: Box<dyn Stream> = match address {
            Address::Unix(dir) if dir.is_dir() => {
                return Self::to(&Address::of_channel(dir), registry, token);
            }
            Address::Unix(path) => Box::new(with_short_path(path, |at| UnixStream::connect(at))?),
            Address::Tcp(address) => {
                let stream = TcpStream::connect(*address)?;
                tune_tcp(&stream)?;
                Box::new(stream)
            }
        };
        Self::new(stream, registry, token)
    }

    /// Takes over a connection that a listener accepted.
    pub fn accepted(stream: TcpStream, registry: &Registry, token: Token) -> io::Result<Self> {
        tune_tcp(&stream)?;
        Self::new(Box::new(stream), registry, token)
    }

    /// Has the socket raise `token` from now on.
    pub fn rename(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        (self.token, self.watching_writes) = (token, false);
        registry.reregister(&mut self.stream, token, Interest::READABLE)
    }

    /// Reads once. The other end's closing is an error.
    pub fn receive(&mut self) -> io::Result<Received> {
        if self.input.len() < self.filled + READ_BYTES {
            self.input.resize(2 * self.filled + READ_BYTES, 0);
        }
        match self.stream.read(&mut self.input[self.filled..]) {
            Ok(0) => Err(io::Error::new(
                ErrorKind::UnexpectedEof,
                "the connection was closed",
            )),
            Ok(count) => {
                self.filled += count;
                Ok(match self.filled < self.input.len() {
                    true => Received::All,
                    false => Received::Part,
                })
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(Received::Nothing),
            Err(error) => Err(error),
        }
    }

    /// The bytes that were received and not yet consumed, and the output, to answer them into.
    pub fn buffers(&mut self) -> (&[u8], &mut Vec<u8>) {
        (&self.input[..self.filled], &mut self.output)
    }

    /// Drops the first `count` received bytes.
    pub fn consume(&mut self, count: usize) {
        self.input.copy_within(count..self.filled, 0);
        self.filled -= count;
    }

    /// Sends as much output as the socket takes. The token becomes ready when it would take more.
    pub fn flush(&mut self, registry: &Registry) -> io::Result<()> {
        while !self.output.is_empty() {
            match self.stream.write(&self.output) {
                Ok(count) => drop(self.output.drain(..count)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        // Watching for room all the time would wake this end whenever the other one reads.
        if self.watching_writes == self.output.is_empty() {
            self.watching_writes = !self.watching_writes;
            let interest = match self.watching_writes {
                true => Interest::READABLE | Interest::WRITABLE,
                false => Interest::READABLE,
            };
            registry.reregister(&mut self.stream, self.token, interest)?;
        }
        Ok(())
    }
}

/// Sends small messages at once, and gives up on a machine that lost power without closing.
fn tune_tcp(stream: &TcpStream) -> io::Result<()> {
    use rustix::net::sockopt;
    use std::time::Duration;

    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, Duration::from_secs(5))?;
    sockopt::set_tcp_keepintvl(stream, Duration::from_secs(2))?;
    sockopt::set_tcp_user_timeout(stream, 15_000)?;
    Ok(())
}
