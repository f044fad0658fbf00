"""A proxy that can freeze, and a reader of a station's events."""

from __future__ import annotations

import json
import socket
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from camp import a_port
from fleet import Json, connect


class Proxy:
    """Passes TCP from its `port` to another on loopback, while `is_open` is set."""

    def __init__(self, to: int) -> None:
        self.port, self.to, self.is_open = a_port(), to, threading.Event()
        self.is_open.set()
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            near, _ = self.listener.accept()
            with suppress(OSError):
                far = socket.create_connection(("127.0.0.1", self.to))
                for pair in ((near, far), (far, near)):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._copy, args=pair, daemon=True).start()

    def _copy(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while (data := source.recv(65536)) and self.is_open.wait():
                sink.sendall(data)
        self.is_open.wait()
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def events(folder: Path, start: str, silence: float) -> Iterator[tuple[str, str, Json]]:
    """Each event's name, id and data, until the stream ends or is silent for so long."""
    with suppress(OSError), connect(folder / "api.sock", silence) as sock:
        sock.sendall(f"GET /v1/events?from={start} HTTP/1.0\r\n\r\n".encode())
        fields: dict[str, str] = {}
        for line in sock.makefile():
            if line == "\n" and "data" in fields:
                yield fields["event"], fields["id"], json.loads(fields.pop("data"))
            name, _, value = line.rstrip().partition(": ")
            fields[name] = value
