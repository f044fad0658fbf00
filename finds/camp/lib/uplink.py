"""A link to the broker that can fail as a power cut does, with no word to the broker."""

import socket
import threading
from contextlib import suppress

from camp import a_port


class Uplink:
    def __init__(self, broker: int) -> None:
        self.port, self.broker = a_port(), broker
        self.passes_ends = True
        self.held: list[socket.socket] = []
        self.server = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        for _ in range(1000):
            near = self.server.accept()[0]
            far = socket.create_connection(("127.0.0.1", self.broker))
            self.held += [near, far]
            for ends in [(near, far), (far, near)]:
                threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        if self.passes_ends:
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)
