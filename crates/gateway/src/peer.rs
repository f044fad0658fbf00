//! Which user of this machine is at the other end of a connection over loopback.

use std::net::SocketAddr;

/// The kernel's table can skip a line while other sockets come and go.
const READINGS: usize = 3;

/// Whether the socket from `peer` to `local` is of the gateway's own user, or of root. Those can
/// read its store anyway.
pub(crate) fn is_owner(peer: SocketAddr, local: SocketAddr) -> bool {
    let plain = |it: SocketAddr| (it.ip().to_canonical(), it.port());
    let ends = [peer, local].map(plain);
    let tables = [procfs::net::tcp, procfs::net::tcp6].repeat(READINGS);
    let mut sockets = tables.into_iter().flat_map(|read| read()).flatten();
    // A socket that has been closed has no inode, and is listed as root's.
    let socket = sockets
        .find(|it| it.inode != 0 && [it.local_address, it.remote_address].map(plain) == ends);
    socket.is_some_and(|it| [0, rustix::process::geteuid().as_raw()].contains(&it.uid))
}
