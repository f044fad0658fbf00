use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use mio::net::{TcpStream, UnixStream};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recv, send, sockopt};

use crate::{Address, with_short_path};

/// The least room that a read is given.
const READ_BYTES: usize = 4096;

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

/// A non-blocking socket of either kind, with a buffer each way.
pub struct Connection {
    outlet: Arc<Outlet>,
    input: Vec<u8>,
    filled: usize,
    /// What the next [`Self::flush`] sends.
    pub output: Vec<u8>,
}

/// The sending half of a [`Connection`], which any thread may drain.
pub struct Outlet {
    socket: OwnedFd,
    state: Mutex<Sending>,
}

struct Sending {
    bytes: Vec<u8>,
    token: Token,
    watching: bool,
}

impl Connection {
    /// Registers a non-blocking stream socket for reading under `token`.
    pub fn new(socket: impl Into<OwnedFd>, registry: &Registry, token: Token) -> io::Result<Self> {
        let socket = socket.into();
        registry.register(
            &mut SourceFd(&socket.as_raw_fd()),
            token,
            Interest::READABLE,
        )?;
        let state = Mutex::new(Sending {
            bytes: Vec::new(),
            token,
            watching: false,
        });
        Ok(Connection {
            outlet: Arc::new(Outlet { socket, state }),
            input: Vec::new(),
            filled: 0,
            output: Vec::new(),
        })
    }

    /// As [`Self::new`], and has the socket send small messages at once and give up on a machine
    /// that lost power without closing.
    pub fn over_tcp(stream: TcpStream, registry: &Registry, token: Token) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, Duration::from_secs(5))?;
        sockopt::set_tcp_keepintvl(&stream, Duration::from_secs(2))?;
        sockopt::set_tcp_user_timeout(&stream, 15_000)?;
        Self::new(stream, registry, token)
    }

    /// Starts to connect. A failure may show only on a later read or flush.
    pub fn to(address: &Address, registry: &Registry, token: Token) -> io::Result<Self> {
        match address {
            Address::Unix(dir) if dir.is_dir() => {
                Self::to(&Address::of_channel(dir), registry, token)
            }
            Address::Unix(path) => {
                let stream = with_short_path(path, |path| UnixStream::connect(path))?;
                Self::new(stream, registry, token)
            }
            Address::Tcp(address) => Self::over_tcp(TcpStream::connect(*address)?, registry, token),
        }
    }

    /// Has the socket raise `token` from now on.
    pub fn rename(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let mut state = self.outlet.lock();
        state.token = token;
        self.outlet.watch(&state, registry)
    }

    /// Reads once. The other end's closing is an error.
    pub fn receive(&mut self) -> io::Result<Received> {
        if self.input.len() < self.filled + READ_BYTES {
            self.input.resize(2 * self.filled + READ_BYTES, 0);
        }
        let room = &mut self.input[self.filled..];
        match recv(&self.outlet.socket, &mut *room, RecvFlags::empty()) {
            Ok((0, _)) => Err(io::Error::new(
                ErrorKind::UnexpectedEof,
                "the connection was closed",
            )),
            Ok((count, _)) => {
                self.filled += count;
                Ok(match count < room.len() {
                    true => Received::All,
                    false => Received::Part,
                })
            }
            Err(Errno::AGAIN) => Ok(Received::Nothing),
            Err(error) => Err(error.into()),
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
        self.stage().drain(registry)
    }

    /// Moves the output to the outlet, for the caller to drain.
    pub fn stage(&mut self) -> &Arc<Outlet> {
        let staged = &mut self.outlet.lock().bytes;
        match staged.is_empty() {
            true => std::mem::swap(staged, &mut self.output),
            false => staged.append(&mut self.output),
        }
        &self.outlet
    }

    /// How many bytes the socket has not taken yet.
    pub fn backlog(&self) -> usize {
        self.output.len() + self.outlet.lock().bytes.len()
    }
}

impl Outlet {
    /// Sends what was staged, as [`Connection::flush`] does.
    pub fn drain(&self, registry: &Registry) -> io::Result<()> {
        let mut state = self.lock();
        while !state.bytes.is_empty() {
            match send(&self.socket, &state.bytes, SendFlags::NOSIGNAL) {
                Ok(count) => drop(state.bytes.drain(..count)),
                Err(Errno::AGAIN) => break,
                Err(error) => return Err(error.into()),
            }
        }
        // Watching for room all the time would wake this end whenever the other one reads.
        if state.watching == state.bytes.is_empty() {
            state.watching = !state.watching;
            self.watch(&state, registry)?;
        }
        Ok(())
    }

    fn watch(&self, state: &Sending, registry: &Registry) -> io::Result<()> {
        let interest = match state.watching {
            true => Interest::READABLE | Interest::WRITABLE,
            false => Interest::READABLE,
        };
        registry.reregister(
            &mut SourceFd(&self.socket.as_raw_fd()),
            state.token,
            interest,
        )
    }

    fn lock(&self) -> MutexGuard<'_, Sending> {
        self.state.lock().expect("nothing panics under this lock")
    }
}
