"""A mock modem that sends only pulses, on a pseudo-terminal, and a mock gpsd."""

import datetime
import json
import os
import select
import socket
import time
import tty
from collections.abc import Callable, Iterator

from fleet import Fleet, Json, SetupError, free_port

START, GPS_AHEAD = 1_800_000_000, 18 - 315_964_800


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def frame(body: bytes) -> bytes:
    parts = (body + crc32c(body).to_bytes(4, "little")).split(b"\0")
    return b"\0" + b"".join(bytes([len(it) + 1]) + it for it in parts) + b"\0"


def unframe(data: bytes) -> bytes:
    out = b""
    while data:
        out += data[1 : data[0]] + (b"\0" if data[0] < 255 else b"")
        data = data[data[0] :]
    return out[:-5]


def numbers(data: bytes) -> Iterator[int]:
    value = shift = 0
    for byte in data:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield value
            value = shift = 0


def tpv(device: str, second: int) -> Json:
    at = datetime.datetime.fromtimestamp(START + second, datetime.UTC)
    stamp = at.strftime("%Y-%m-%dT%H:%M:%S.000Z")
    return {"class": "TPV", "device": device, "mode": 3, "time": stamp, "lat": 37.5, "lon": -110.5}


def errors(fleet: Fleet, reports: Callable[[int], list[Json]], pulses: int) -> dict[int, int]:
    """gpsd says `reports(n)` 0.2 s after pulse n. Returns each named pulse's error in seconds."""
    modem, port = os.openpty()
    tty.setraw(port)
    gpsd = socket.create_server(("127.0.0.1", free_port()))
    clients: list[socket.socket] = []
    heard = bytearray()
    line = ["station", fleet.folders[0], "--modem", os.ttyname(port), "--baud", 4_000_000]
    fleet.procs[0] = fleet.spawn("0", [*line, "--gpsd", f"127.0.0.1:{gpsd.getsockname()[1]}"])
    if not select.select([modem], [], [], 15)[0]:
        raise SetupError((fleet.home / "logs" / "0.log").read_text())

    def wait(seconds: float) -> None:
        end = time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0:
            for it in select.select([modem, gpsd.fileno()], [], [], left)[0]:
                if it == modem:
                    heard.extend(os.read(modem, 65536))
                else:
                    clients.append(gpsd.accept()[0])

    for count in range(1, pulses + 1):
        os.write(modem, frame(bytes([7, count])) + frame(bytes([1, 0])))
        wait(0.2)
        for client in clients[-1:]:
            client.sendall("".join(json.dumps(it) + "\r\n" for it in reports(count)).encode())
        wait(0.8)
    messages = map(unframe, bytes(heard).split(b"\0"))
    named = [list(numbers(it[1:])) for it in messages if it[:1] == b"\5"]
    return {count: second - (START + count + GPS_AHEAD) for count, second in named}
