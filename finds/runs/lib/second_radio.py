"""Usage: second_radio.py PORT CHANNEL_PORT SEAT

The channel refuses a second process with one id, which real air does not. This proxy seats a copy
in the place of station SEAT, which must be off. It changes one byte of the hello, and no frame.
"""

import select
import socket
import sys
from contextlib import suppress

ID_OFFSET = 6  # After the length, the kind of message and the version.


def relay(station: socket.socket, channel: socket.socket, seat: int) -> None:
    other = {station: channel, channel: station}
    for sock in other:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    channel.sendall(station.recv(ID_OFFSET + 1, socket.MSG_WAITALL)[:ID_OFFSET] + bytes([seat]))
    while ready := select.select(list(other), [], [], 300)[0]:
        for sock in ready:
            if not (data := sock.recv(1 << 16)):
                return
            other[sock].sendall(data)


def main(port: int, channel_port: int, seat: int) -> None:
    with socket.create_server(("127.0.0.1", port)) as server:
        server.settimeout(600)
        while True:
            with (
                server.accept()[0] as station,
                suppress(OSError),
                socket.create_connection(("127.0.0.1", channel_port)) as channel,
            ):
                relay(station, channel, seat)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
