"""The gateway may only read `input` and `order`, as 0.11.0's manual allows. Its broker closes the
connection at a denied PUBLISH, as MQTT lets it. A proxy before Mosquitto plays that part.
With CONTROL=1 it denies nothing."""

import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import suppress

from broker import Base
from camp import a_port
from fleet import Fleet, case

PUBLISH = 3


def packets(sock: socket.socket) -> Iterator[tuple[bytes, bytes]]:
    stream = sock.makefile("rb")
    while len(head := stream.read(2)) == 2:
        while head[-1] & 128 and (more := stream.read(1)):
            head += more
        yield head, stream.read(sum((it & 127) << 7 * nth for nth, it in enumerate(head[1:])))


def copy(source: socket.socket, sink: socket.socket, denies: bool) -> None:
    with suppress(OSError):
        for head, body in packets(source):
            topic = body[2 : 2 + int.from_bytes(body[:2], "big")]
            if denies and head[0] >> 4 == PUBLISH and topic.endswith((b"/input", b"/order")):
                break
            sink.sendall(head + body)
    for it in (source, sink):
        with suppress(OSError):
            it.shutdown(socket.SHUT_RDWR)


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, port = fleet.rovers[3], a_port()
    with Base(fleet) as camp:

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                broker = socket.create_connection(("127.0.0.1", camp.port))
                threading.Thread(target=copy, args=[broker, self.request, False]).start()
                copy(self.request, broker, not control)

        server = socketserver.ThreadingTCPServer(("127.0.0.1", port), Handler)
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        places = ["--mqtt", f"127.0.0.1:{port}", "--listen", f"127.0.0.1:{a_port()}"]
        camp.gateways[id] = fleet.spawn("gateway", ["gateway", fleet.folders[id], *places])
        own = f"quiet-mesh/station/{id}"
        fleet.until(lambda: (f"{own}/online", True) in camp.heard, "no gateway")
        camp.publish(f"{own}/input", {"add": 5, "key": "a"})
        camp.play(0, 4, pause=2)
        is_right = camp.comes(lambda: 4 in camp.results() and camp.fate("a") == "counted", 20)
        return (
            is_right,
            f"results {camp.results()}, fate {camp.fate('a')}, alarms {camp.alarms(id)}",
        )


case(play, rovers=6)
