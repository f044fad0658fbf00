"""A real station, on a mock modem that has only a pulse, and Debian's gpsd under gpsfake.

The test passes gpsd's lines on, and gives a pulse after each second's, so nothing rests on timing.
"""

import calendar
import json
import os
import pty
import signal
import socket
import subprocess
import sys
import threading
import time
import tty
from collections.abc import Callable
from datetime import datetime
from functools import reduce
from operator import xor
from pathlib import Path
from typing import Any

PERIOD = 600
START = calendar.timegm((2026, 3, 1, 12, 5, 0))
ROLLOVER = 1024 * 7 * 86400
PATIENCE = 600
WATCH = '?WATCH={"enable":true,"json":true};\r\n'


def gps_second(unix: int) -> int:
    return unix - 315_964_800 + 18


def quiet_mesh(line: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.argv[1], *line.split()], capture_output=True, text=True, check=False)


def report(line: str) -> Any:
    done = quiet_mesh(f"{line} --json")
    assert done.stdout, done.stderr
    return json.loads(done.stdout)


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def encode(message: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in message:
        crc = reduce(lambda it, _: it >> 1 ^ 0x82F63B78 * (it & 1), range(8), crc ^ byte)
    parts = (message + (crc ^ 0xFFFFFFFF).to_bytes(4, "little")).split(b"\0")
    return b"\0" + b"".join(bytes([len(it) + 1]) + it for it in parts) + b"\0"


def sentence(unix: int, has_fix: bool) -> str:
    status, mode = "AA" if has_fix else "VN"
    layout = f"GPRMC,%H%M%S.00,{status},3824.0000,N,11048.0000,W,0.0,0.0,%d%m%y,,,{mode}"
    body = time.strftime(layout, time.gmtime(unix))
    return f"${body}*{reduce(xor, body.encode()):02X}\r\n"


def gpsd_says(start: int, has_fix: bool = True) -> list[bytes]:
    """What gpsd tells a watcher of a receiver that counts half a minute from `start`."""
    Path("receiver.log").write_text("".join(sentence(start + it, has_fix) for it in range(30)))
    line = ["gpsfake", "-1", "-q", "-p", "-c", "0.02", "-r", WATCH, "receiver.log"]
    # gpsfake does not wait for a gpsd that a busy machine holds up.
    for _ in range(10):
        done = subprocess.run(line, capture_output=True, check=False)
        if done.stdout.count(b'"TPV"') >= 10:
            return done.stdout.splitlines(keepends=True)
    sys.exit(f"gpsfake does not work: {done}")


class Bench:
    """The modem's end of the line, and gpsd's end of the socket."""

    def __init__(self, port: int) -> None:
        self.port, self.pulses = port, 0
        self.gpsd: socket.socket | None = None
        # The modem's clock is right at first, but nothing vouches for it.
        self.second = gps_second(START)
        os.read(port, 1)
        threading.Thread(target=self.keep_alive, daemon=True).start()
        self.slots = report("status fleet/station-0")["slots_per_run"]

    def keep_alive(self) -> None:
        while os.write(self.port, encode(b"\5\0")):
            time.sleep(1)

    def tell(self, message: bytes) -> bytes:
        """Returns all that the station says before it answers a later `WantFrame`."""
        os.write(self.port, encode(message) + encode(b"\3\0"))
        said = b""
        while encode(b"\2\0\0") not in said:
            said += os.read(self.port, 4096)
        return said

    def pulse(self, second: int = 0) -> bool:
        """Says whether the station named the pulse, which it may only as `second`."""
        self.pulses += 1
        said, answer = self.tell(b"\7" + varint(self.pulses)), b"\5" + varint(self.pulses)
        if is_named := any(it[1:].startswith(answer) for it in said.split(b"\0")[1:]):
            assert second and encode(answer + varint(second)) in said
            self.second = second
        # Every second of this test is between runs.
        self.tell(b"\1\1\1" + varint(self.second // PERIOD) + varint(self.slots))
        return is_named

    def play(self, lines: list[bytes]) -> list[bool]:
        named = []
        for line in lines:
            assert self.gpsd
            self.gpsd.sendall(line)
            if (fix := json.loads(line))["class"] == "TPV":
                utc = datetime.fromisoformat(fix.get("time", "1980-01-06T00:00Z"))
                named.append(self.pulse(gps_second(int(utc.timestamp())) + 1))
        return named or [self.pulse()]

    def play_until(self, lines: list[bytes], holds: Callable[[], bool]) -> None:
        while self.play(lines) and not holds():
            pass

    def expect_alarm(self, lines: list[bytes], words: str) -> None:
        print("awaiting the alarm:", words, flush=True)
        self.play_until(lines, lambda: words in str(report("status fleet/station-0")["alarms"]))
        assert quiet_mesh("submit fleet/station-0 --add 1 --timeout 1").returncode != 0

    def expect_time(self, lines: list[bytes], key: str) -> None:
        print("awaiting the time:", key, flush=True)
        submit = f"submit fleet/station-0 --add 1 --key {key} --timeout 1 --json"
        while self.play(lines) and (ack := quiet_mesh(submit)).returncode != 0:
            pass
        assert json.loads(ack.stdout)["first_run"] == gps_second(START) // PERIOD + 1, ack


def check(bench: Bench, server: socket.socket) -> None:
    bench.expect_alarm([], "Connection refused")
    server.listen()
    for key in ("first", "again"):
        bench.pulse()
        bench.gpsd = server.accept()[0]
        bench.gpsd.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        bench.expect_alarm([], "it reports nothing")
        assert bench.gpsd.recv(100).decode() == WATCH
        bench.expect_alarm(gpsd_says(START + ROLLOVER), "too far ahead")
        # gpsd itself mends a rollover into the past.
        bench.expect_time(right := gpsd_says(START - ROLLOVER * (key == "again")), key)
        if key == "first":
            assert not any(bench.play(right[::2])), "reports that are out of step"
            bench.expect_alarm(gpsd_says(START + 86400), "leapt")
            bench.expect_alarm(gpsd_says(START - 86400), "behind")
            bench.expect_time(right, "mended")
            bench.expect_alarm(gpsd_says(START, has_fix=False), "it has no fix")
        bench.gpsd.close()
        bench.pulse()
    server.close()
    bench.expect_alarm([], "Connection refused")


if __name__ == "__main__":
    signal.signal(signal.SIGALRM, lambda *_: sys.exit("it never happened"))
    signal.alarm(PATIENCE)
    quiet_mesh("generate canyon --stations 8 --faults 0 --fence none --out mesh").check_returncode()
    report(f"provision mesh --out fleet --unfenced --first-run {gps_second(START) // PERIOD}")
    near, far = pty.openpty()
    tty.setraw(far)
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        options = ["--modem", os.ttyname(far), "--gpsd", "{}:{}".format(*server.getsockname())]
        with subprocess.Popen([sys.argv[1], "station", "fleet/station-0", *options]) as station:
            try:
                check(Bench(near), server)
            finally:
                station.terminate()
