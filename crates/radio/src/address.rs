use std::fs::File;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{fmt, io};

/// The longest path that a Unix socket's address holds.
const MAX_SOCKET_PATH: usize = 107;

/// Where a channel listens: `HOST:PORT`, or the path of its Unix socket or of its folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// A Unix socket, or a channel's folder.
    Unix(PathBuf),
    /// A TCP port.
    Tcp(SocketAddr),
}

impl Address {
    /// The name of the stations' socket in a channel's folder.
    pub const SOCKET: &str = "air.sock";

    /// The stations' socket of the channel whose folder is `dir`.
    pub fn of_channel(dir: &Path) -> Self {
        Address::Unix(dir.join(Self::SOCKET))
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.contains('/') || !text.contains(':') {
            return Ok(Address::Unix(text.into()));
        }
        let found = text
            .to_socket_addrs()
            .map_err(|error| format!("`{text}` is not a HOST:PORT that resolves: {error}"))?;
        // `localhost` has both kinds of address, and the channel's default is IPv4.
        let best = found.min_by_key(SocketAddr::is_ipv6);
        best.map(Address::Tcp)
            .ok_or_else(|| format!("`{text}` has no address"))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Address::Unix(path) => path.display().fmt(f),
            Address::Tcp(address) => address.fmt(f),
        }
    }
}

/// Calls `open` with a name for `path` that fits a Unix socket's address, however deep its folder.
pub fn with_short_path<T>(path: &Path, open: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    match (path.parent(), path.file_name()) {
        (Some(folder), Some(name)) if path.as_os_str().len() > MAX_SOCKET_PATH => {
            let folder = File::open(folder)?;
            open(&Path::new(&format!("/proc/self/fd/{}", folder.as_raw_fd())).join(name))
        }
        _ => open(path),
    }
}
