//! The channel's end of a [trunk](super::Trunk), and the stations that it carries.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use mio::{Registry, Token};
use quiet_mesh_radio::wire::{self, WireError};
use quiet_mesh_radio::{Connection, Outlet, Received};
use serde::{Deserialize, Serialize};

/// The most bytes of one station in one message.
const MAX_PIECE: usize = 1 << 16;

/// What goes along a trunk, either way. The number is one station's connection, and is not reused.
#[derive(Serialize, Deserialize)]
pub(super) enum Piece<'a> {
    Open(u64),
    Bytes(u64, #[serde(with = "serde_bytes")] &'a [u8]),
    Close(u64),
}

impl Piece<'_> {
    pub fn encode_bytes(branch: u64, bytes: &[u8], output: &mut Vec<u8>) {
        for chunk in bytes.chunks(MAX_PIECE) {
            wire::encode(&Piece::Bytes(branch, chunk), output);
        }
    }

    /// Hands `take` each piece that has come along `connection`.
    pub fn receive(connection: &mut Connection, mut take: impl FnMut(Piece)) -> io::Result<()> {
        let broken = |error: WireError| io::Error::other(error);
        loop {
            let received = connection.receive()?;
            let (input, mut used) = (connection.buffers().0, 0);
            while let Some((piece, length)) =
                wire::decode(&input[used..], 2 * MAX_PIECE).map_err(broken)?
            {
                take(piece);
                used += length;
            }
            connection.consume(used);
            if received == Received::Nothing {
                return Ok(());
            }
        }
    }
}

/// A station's connection to the channel.
pub(crate) enum Link {
    Socket(Connection),
    Branch(Branch),
}

/// One station's share of a trunk. Dropping it closes the station's connection.
pub(crate) struct Branch {
    number: u64,
    trunk: Arc<Outlet>,
    token: Arc<AtomicUsize>,
    input: Vec<u8>,
    output: Vec<u8>,
}

/// A trunk, and the token by which the server knows each of its branches.
pub(super) struct TrunkEnd {
    pub connection: Connection,
    branches: HashMap<u64, Weak<AtomicUsize>>,
}

/// What a trunk brings for one station.
pub(super) enum News<'a> {
    Opened(Link),
    Bytes(&'a [u8]),
    Closed,
}

impl TrunkEnd {
    pub fn new(connection: Connection) -> Self {
        TrunkEnd {
            connection,
            branches: HashMap::new(),
        }
    }

    /// Hands `take` what has come, and returns whether the trunk is still there. A new branch gets
    /// the token after `last`.
    pub fn receive(&mut self, last: &mut Token, mut take: impl FnMut(Token, News)) -> bool {
        let (trunk, branches) = (self.connection.stage().clone(), &mut self.branches);
        let token_of = |it: &Weak<AtomicUsize>| Some(Token(it.upgrade()?.load(Ordering::Relaxed)));
        let received = Piece::receive(&mut self.connection, |piece| match piece {
            Piece::Open(number) => {
                last.0 += 1;
                let token = Arc::new(AtomicUsize::new(last.0));
                if let Some(old) = branches.insert(number, Arc::downgrade(&token)) {
                    token_of(&old)
                        .into_iter()
                        .for_each(|it| take(it, News::Closed));
                }
                let branch = Branch {
                    number,
                    trunk: trunk.clone(),
                    token,
                    input: Vec::new(),
                    output: Vec::new(),
                };
                take(*last, News::Opened(Link::Branch(branch)));
            }
            Piece::Bytes(number, bytes) => {
                if let Some(token) = branches.get(&number).and_then(token_of) {
                    take(token, News::Bytes(bytes));
                }
            }
            Piece::Close(number) => {
                if let Some(token) = branches.remove(&number).as_ref().and_then(token_of) {
                    take(token, News::Closed);
                }
            }
        });
        if received.is_err() {
            for token in branches.values().filter_map(token_of) {
                take(token, News::Closed);
            }
        }
        received.is_ok()
    }
}

impl Link {
    /// Reads once. A branch is [fed](Self::feed) instead.
    pub fn receive(&mut self) -> io::Result<Received> {
        match self {
            Link::Socket(connection) => connection.receive(),
            Link::Branch(_) => Ok(Received::Nothing),
        }
    }

    pub fn feed(&mut self, bytes: &[u8]) {
        if let Link::Branch(branch) = self {
            branch.input.extend_from_slice(bytes);
        }
    }

    /// As [`Connection::buffers`].
    pub fn buffers(&mut self) -> (&[u8], &mut Vec<u8>) {
        match self {
            Link::Socket(connection) => connection.buffers(),
            Link::Branch(branch) => (&branch.input, &mut branch.output),
        }
    }

    pub fn consume(&mut self, count: usize) {
        match self {
            Link::Socket(connection) => connection.consume(count),
            Link::Branch(branch) => drop(branch.input.drain(..count)),
        }
    }

    pub fn rename(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        match self {
            Link::Socket(connection) => connection.rename(registry, token)?,
            Link::Branch(branch) => branch.token.store(token.0, Ordering::Relaxed),
        }
        Ok(())
    }

    /// Moves the output to an outlet. Returns that, unless it is a trunk's.
    pub fn stage(&mut self) -> Option<&Arc<Outlet>> {
        match self {
            Link::Socket(connection) => Some(connection.stage()),
            Link::Branch(Branch {
                number,
                trunk,
                output,
                ..
            }) => {
                trunk.append(|staged| Piece::encode_bytes(*number, output, staged));
                output.clear();
                None
            }
        }
    }

    /// How many bytes have yet to leave the channel.
    pub fn backlog(&self) -> usize {
        match self {
            Link::Socket(connection) => connection.backlog(),
            Link::Branch(branch) => branch.output.len() + branch.trunk.backlog(),
        }
    }
}

impl Drop for Branch {
    fn drop(&mut self) {
        (self.trunk).append(|staged| wire::encode(&Piece::Close(self.number), staged));
    }
}
